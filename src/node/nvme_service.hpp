#pragma once

#include <memory>

#include "config/cluster_config.hpp"
#include "node/thread_group.hpp"
#include "nvme/gateway.hpp"

namespace symblock {

// A controller's NVMe/TCP target, with its threads and its listener.
class NvmeService {
 public:
  // `controller.nvme` is set. `store` and `confirmation` outlive the service.
  static Result<std::unique_ptr<NvmeService>> start(const ClusterConfig& config,
                                                    const ControllerConfig& controller,
                                                    uint64_t incarnation, MapStore& store,
                                                    MapConfirmation& confirmation);
  // Returns one entry per thread.
  [[nodiscard]] std::vector<const RequestMetrics*> list_metrics();

 private:
  explicit NvmeService(ThreadGroup threads)
      : threads_(std::move(threads)), gateways_(threads_), listeners_(threads_) {}
  Result<void> listen(const Endpoint& endpoint);

  ThreadGroup threads_;
  PerThread<nvme::Gateway> gateways_;
  PerThread<Registration> listeners_;  // Only the first thread has one.
};

// Returns the endpoint that discovery lists for the controller, whose port is 0 if it has none.
Endpoint get_advertised_nvme_endpoint(const ControllerConfig& controller);

}  // namespace symblock
