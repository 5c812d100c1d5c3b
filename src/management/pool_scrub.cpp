#include "management/pool_scrub.hpp"

#include <algorithm>
#include <thread>

#include "base/units.hpp"
#include "management/command_error.hpp"
#include "management/node_description.hpp"

namespace symblock {
namespace {

constexpr Duration kScrubPollInterval = std::chrono::milliseconds(200);

// Returns what the node has scrubbed between the two readings of its counters.
Json describe_scrub(const Node& node, const NodeMetrics& before, const NodeMetrics& after) {
  const auto get_increase = [&](uint64_t ShardSample::* field) {
    return after.total.*field - before.total.*field;
  };
  const auto has_completed = [](const ShardSample& old_sample, const ShardSample& new_sample) {
    return new_sample.pool_scrub_count > old_sample.pool_scrub_count;
  };
  return {{"name", node.name},
          {"is_complete", std::ranges::equal(before.shards, after.shards, has_completed)},
          {"scrubbed_bytes", get_increase(&ShardSample::pool_scrubbed_bytes)},
          {"repaired_blocks", get_increase(&ShardSample::pool_repaired_block_count)},
          {"unrepairable_blocks", get_increase(&ShardSample::pool_unrepairable_block_count)}};
}

// `initial` was read before the scrub of `node` started.
Json wait_for_scrub(ClusterConnection& connection, const ClusterStatus& initial, const Node& node) {
  for (;; std::this_thread::sleep_for(kScrubPollInterval)) {
    const ClusterStatus status = require_success(fetch_status(connection));
    if (!status.map->is_node_up(node.id) ||
        status.map->find_node(node.id)->incarnation != node.incarnation) {
      throw CommandError(ECANCELED, "{} failed during its scrub", node.name);
    }
    const NodeMetrics* metrics = status.find_metrics(node.id);
    if (metrics == nullptr) continue;
    Json row = describe_scrub(node, *initial.find_metrics(node.id), *metrics);
    if (row["is_complete"]) return row;
    connection.report_progress(fmt::format("{}: {} of about {} scrubbed", node.name,
                                           format_size(row["scrubbed_bytes"]),
                                           format_size(metrics->total.used_bytes)));
  }
}

}  // namespace

Json scrub_pool(ClusterConnection& connection, const std::string& name) {
  const ClusterStatus initial = require_success(fetch_status(connection));
  std::vector<const Node*> nodes = list_nodes(*initial.map, NodeRole::kPool);
  std::erase_if(nodes, [](const Node* node) { return !node->is_up; });
  if (!name.empty()) nodes = {&require_node(*initial.map, name, NodeRole::kPool)};
  for (const Node* node : nodes) {
    if (initial.find_metrics(node->id) != nullptr) continue;
    throw CommandError(EAGAIN, "{} is {}", node->name, initial.get_node_state(*node));
  }
  connection.apply_change({.operation = AdminOperation::kScrubPool, .name = name});
  Json rows = Json::array();
  for (const Node* node : nodes) {
    rows.push_back(wait_for_scrub(connection, initial, *node));
    rows.back().erase("is_complete");
  }
  return rows;
}

}  // namespace symblock
