#include "metrics/metrics_server.hpp"

#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <spdlog/spdlog.h>

#include <cerrno>

#include "io/endpoint_text.hpp"

namespace symblock {
namespace {

class SourceCollector final : public prometheus::Collectable {
 public:
  explicit SourceCollector(MetricSources sources) : sources_(std::move(sources)) {}

  [[nodiscard]] std::vector<prometheus::MetricFamily> Collect() const override {
    return collect_metric_families(sources_);
  }

 private:
  MetricSources sources_;
};

class MetricsServer final : public Registration {
 public:
  // Throws if it cannot listen.
  MetricsServer(const std::string& address, MetricSources sources)
      : collector_(std::make_shared<SourceCollector>(std::move(sources))),
        exposer_({"listening_ports", address, "num_threads", "4", "request_timeout_ms", "2000"}) {
    exposer_.RegisterCollectable(collector_);
  }

 private:
  std::shared_ptr<SourceCollector> collector_;
  prometheus::Exposer exposer_;
};

}  // namespace

Result<std::unique_ptr<Registration>> start_metrics_server(const std::optional<Endpoint>& endpoint,
                                                           MetricSources sources) {
  if (!endpoint) return nullptr;
  const std::string address = format_endpoint_text(*endpoint);
  try {
    auto server = std::make_unique<MetricsServer>(address, std::move(sources));
    spdlog::info("serving metrics at http://{}/metrics", address);
    return server;
  } catch (const std::exception&) {
    return make_error(EADDRINUSE,
                      "cannot listen on metrics_listen = {}: the port is in use, or the address is "
                      "not this machine's",
                      address);
  }
}

}  // namespace symblock
