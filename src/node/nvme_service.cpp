#include "node/nvme_service.hpp"

#include <spdlog/spdlog.h>

#include "io/endpoint_text.hpp"

namespace symblock {

Result<std::unique_ptr<NvmeService>> NvmeService::start(const ClusterConfig& config,
                                                        const ControllerConfig& controller,
                                                        uint64_t incarnation, MapStore& store,
                                                        MapConfirmation& confirmation) {
  const NvmeConfig& nvme = *controller.nvme;
  auto threads = start_thread_group("nvme", nvme.thread_count, kFrontEndReactorOptions);
  if (!threads) return tl::unexpected(threads.error());
  std::unique_ptr<NvmeService> service(new NvmeService(std::move(*threads)));
  // The NBD server closes the sessions under the controller's own name when it starts.
  const FrontEndOptions options{
      .cluster_id = config.cluster_id,
      .control_endpoints = make_client_config(config).controller_endpoints,
      .owner_name = controller.name + "/nvme",
      .owner_node_name = controller.name,
      .owner_incarnation = incarnation,
      .credential = config.credential};
  const auto create_gateway = [&](UringReactor& reactor, uint32_t index) {
    service->gateways_[index] = std::make_unique<nvme::Gateway>(
        reactor, store,
        nvme::GatewayOptions{options, static_cast<uint16_t>(index),
                             static_cast<uint16_t>(nvme.thread_count), &confirmation});
    return Result<void>();
  };
  return run_on_threads(service->threads_, create_gateway)
      .and_then([&] { return service->listen(nvme.endpoint); })
      .map([&] {
        spdlog::info("serving NVMe/TCP at {}", format_endpoint_text(nvme.endpoint));
        return std::move(service);
      });
}

std::vector<const RequestMetrics*> NvmeService::list_metrics() {
  std::vector<const RequestMetrics*> metrics(threads_.size());
  for (size_t index = 0; index < metrics.size(); ++index) {
    metrics[index] = &gateways_[index]->get_metrics();
  }
  return metrics;
}

// All queues of an association come from one address, and must reach one thread.
Result<void> NvmeService::listen(const Endpoint& endpoint) {
  std::vector<UringReactor::AcceptTarget> targets;
  targets.reserve(threads_.size());
  for (size_t index = 0; index < threads_.size(); ++index) {
    targets.push_back({&threads_[index]->get_reactor(),
                       std::bind_front(&nvme::Gateway::accept_connection, gateways_[index].get())});
  }
  Result<void> result;
  threads_.front()->run_and_wait([&] {
    result = threads_.front()
                 ->get_reactor()
                 .listen_by_address(endpoint, std::move(targets))
                 .map([this](auto listener) { listeners_[0] = std::move(listener); });
  });
  return result;
}

Endpoint get_advertised_nvme_endpoint(const ControllerConfig& controller) {
  if (!controller.nvme) return {};
  const auto& [address, port] = controller.nvme->endpoint;
  if (!controller.nvme->advertised_address.empty())
    return {controller.nvme->advertised_address, port};
  return {address == "0.0.0.0" || address == "::" ? controller.control_endpoint.host : address,
          port};
}

}  // namespace symblock
