#include "node/nbd_service.hpp"

#include <spdlog/spdlog.h>

#include "io/endpoint_text.hpp"
#include "node/loopback_user.hpp"
#include "node/vhost_service.hpp"

namespace symblock {

Result<std::unique_ptr<NbdService>> NbdService::start(const ClusterConfig& config,
                                                      const NbdConfig& nbd, const std::string& name,
                                                      uint64_t incarnation, MapStore& store,
                                                      const MapConfirmation* confirmation) {
  return start(FrontEndOptions{.cluster_id = config.cluster_id,
                               .control_endpoints = make_client_config(config).controller_endpoints,
                               .owner_name = name,
                               .owner_node_name = incarnation != 0 ? name : "",
                               .owner_incarnation = incarnation,
                               .credential = config.credential,
                               .client_hosts = config.nbd_hosts,
                               .trusts_loopback = config.trusts_loopback_nbd,
                               .map_confirmation = confirmation},
               nbd, store, kFrontEndReactorOptions);
}

Result<std::unique_ptr<NbdService>> NbdService::start(const ClientConfig& config,
                                                      const NbdConfig& nbd, MapStore& store) {
  return start(FrontEndOptions{.cluster_id = config.cluster_id,
                               .control_endpoints = config.controller_endpoints,
                               .owner_name = config.host_name,
                               .credential = config.credential,
                               .trusts_loopback = false},
               nbd, store, UringOptions());
}

Result<std::unique_ptr<NbdService>> NbdService::start(FrontEndOptions options, const NbdConfig& nbd,
                                                      MapStore& store,
                                                      const UringOptions& reactor_options) {
  options.check_loopback_client = [server = nbd.endpoint](const Endpoint& client) {
    return check_loopback_user(client, server);
  };
  auto threads = start_thread_group("nbd", nbd.thread_count, reactor_options);
  if (!threads) return tl::unexpected(threads.error());
  std::unique_ptr<NbdService> service(
      new NbdService(std::move(*threads), store, std::move(options)));
  if (auto listening = service->listen(nbd.endpoint); !listening) {
    return tl::unexpected(listening.error());
  }
  spdlog::info("serving NBD at {}", format_endpoint_text(nbd.endpoint));
  return service;
}

NbdService::NbdService(ThreadGroup threads, MapStore& store, FrontEndOptions options)
    : server_(store, std::move(options)),
      threads_(std::move(threads)),
      workers_(threads_),
      listeners_(threads_) {}

NbdService::~NbdService() {
  if (vhost_ == nullptr) return;
  vhost_->remove_sockets();
  (void)run_on_threads(threads_, [this](UringReactor& /*reactor*/, uint32_t index) {
    listeners_[index].reset();
    return Result<void>();
  });
  (void)run_on_threads(threads_, [this](UringReactor& /*reactor*/, uint32_t index) {
    workers_[index].reset();
    vhost_->remove_worker(index);
    return Result<void>();
  });
}

Result<void> NbdService::serve_vhost_user(FileDescriptor directory) {
  vhost_ = std::make_unique<VhostService>(threads_, std::move(directory));
  (void)run_on_threads(threads_, [this](UringReactor& /*reactor*/, uint32_t index) {
    vhost_->add_worker(index, workers_[index]->get_own_access(),
                       workers_[index]->get_shared_metrics());
    return Result<void>();
  });
  const ClusterAccess& cluster = workers_[0]->get_own_access();
  return vhost_->create_sockets(cluster.get_store(), cluster.get_host_name());
}

std::vector<const RequestMetrics*> NbdService::list_metrics() {
  std::vector<const RequestMetrics*> metrics(threads_.size());
  for (size_t index = 0; index < metrics.size(); ++index) {
    metrics[index] = &workers_[index]->get_metrics();
  }
  return metrics;
}

// The endpoint is bound before any worker exists. A worker closes the open sessions of its name,
// which a second process with the same configuration must not do.
Result<void> NbdService::listen(const Endpoint& endpoint) {
  const auto get_worker = [this](size_t index) -> NbdServer::Worker& {
    if (!workers_[index]) workers_[index] = server_.add_worker(threads_[index]->get_reactor());
    return *workers_[index];
  };
  std::vector<UringReactor::AcceptTarget> targets;
  targets.reserve(threads_.size());
  for (size_t index = 0; index < threads_.size(); ++index) {
    targets.push_back({&threads_[index]->get_reactor(),
                       [get_worker, index](std::unique_ptr<Connection> connection) {
                         get_worker(index).accept(std::move(connection));
                       }});
  }
  Result<void> result;
  threads_.front()->run_and_wait([&] {
    result = threads_.front()
                 ->get_reactor()
                 .listen_round_robin(endpoint, std::move(targets))
                 .map([this](auto listener) { listeners_[0] = std::move(listener); });
  });
  if (!result) return result;
  return run_on_threads(threads_, [&](UringReactor& /*reactor*/, uint32_t index) {
    get_worker(index);
    return Result<void>();
  });
}

}  // namespace symblock
