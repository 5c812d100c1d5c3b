// Samples the nodes' metrics and this machine's CPU times once per window of the measured phase.
#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "bench/cluster_admin.hpp"

namespace symblock::bench {

struct ResourceSample {
  Timestamp time{};
  Duration process_cpu_time{};
  uint64_t steal_ticks = 0;
  uint64_t total_ticks = 0;
  // The nodes that answered.
  std::map<NodeId, NodeMetrics> controllers;
  std::map<NodeId, NodeMetrics> pool_nodes;
};

class ResourceMonitor {
 public:
  // Without `samples_cluster`, only this machine is sampled.
  ResourceMonitor(ClusterAdmin& admin, bool samples_cluster)
      : admin_(admin), samples_cluster_(samples_cluster) {}

  // The nodes' part arrives while the admin client is polled.
  void request_sample();
  // Waits briefly for missing replies.
  std::vector<ResourceSample> collect_samples();

 private:
  ClusterAdmin& admin_;
  bool samples_cluster_;
  // Each is shared with its request until the reply.
  std::vector<std::shared_ptr<ResourceSample>> samples_;
};

// Returns the report's fields cpu_us_per_op, steal_fraction and balance. `samples` are one window
// apart, except for the last, and there are at least two. The nodes serve `part_count` times
// `operations_per_second`.
nlohmann::ordered_json summarize_resources(const std::vector<ResourceSample>& samples,
                                           double operations_per_second, uint32_t part_count);

// Returns the sum of a gauge over the controllers, or null if none answered.
nlohmann::ordered_json sum_controller_gauge(const ResourceSample& sample,
                                            uint64_t ShardSample::* gauge);

}  // namespace symblock::bench
