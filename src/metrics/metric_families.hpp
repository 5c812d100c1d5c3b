// Turns a process's counters and its map into Prometheus metrics. docs/monitoring.md lists them.
#pragma once

#include <prometheus/metric_family.h>

#include <functional>
#include <string>
#include <vector>

#include "admin/admin_messages.hpp"
#include "base/request_metrics.hpp"
#include "map/map_store.hpp"

namespace symblock {

// Read from the threads of the metrics server, which everything here outlives.
struct MetricSources {
  uint64_t cluster_id = 0;
  std::string node_name;
  const MapStore* store = nullptr;
  std::vector<const RequestMetrics*> nbd_threads;

  // Only for a controller or a pool node.
  const Node* node = nullptr;
  std::function<NodeMetrics()> read_node_metrics;
  std::vector<const RequestMetrics*> shards;
  std::vector<const RequestMetrics*> nvme_threads;
};

std::vector<prometheus::MetricFamily> collect_metric_families(const MetricSources& sources);

}  // namespace symblock
