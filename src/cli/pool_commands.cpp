#include <algorithm>
#include <thread>

#include "base/units.hpp"
#include "cli/command.hpp"
#include "cli/node_commands.hpp"
#include "management/command_error.hpp"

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
Json wait_for_scrub(ClusterConnection& connection, const ClusterStatus& initial, const Node& node,
                    ProgressPrinter& progress) {
  for (;; std::this_thread::sleep_for(kScrubPollInterval)) {
    const ClusterStatus status = require_success(fetch_status(connection));
    if (!status.map->is_node_up(node.id) ||
        status.map->find_node(node.id)->incarnation != node.incarnation) {
      throw CommandError("{} failed during its scrub", node.name);
    }
    const NodeMetrics* metrics = status.find_metrics(node.id);
    if (metrics == nullptr) continue;
    Json row = describe_scrub(node, *initial.find_metrics(node.id), *metrics);
    if (row["is_complete"]) return row;
    progress.report_progress(fmt::format("{}: {} of about {} scrubbed", node.name,
                                         format_size(row["scrubbed_bytes"]),
                                         format_size(metrics->total.used_bytes)));
  }
}

void scrub_pool(ClusterConnection& connection, const std::string& name, bool is_json) {
  const ClusterStatus initial = require_success(fetch_status(connection));
  std::vector<const Node*> nodes = list_nodes(*initial.map, NodeRole::kPool);
  std::erase_if(nodes, [](const Node* node) { return !node->is_up; });
  if (!name.empty()) nodes = {&require_node(*initial.map, name, NodeRole::kPool)};
  for (const Node* node : nodes) {
    if (initial.find_metrics(node->id) != nullptr) continue;
    throw CommandError("{} is {}", node->name, initial.get_node_state(*node));
  }
  connection.apply_change({.operation = AdminOperation::kScrubPool, .name = name});
  ProgressPrinter progress;
  Json rows = Json::array();
  uint64_t unrepairable_count = 0;
  for (const Node* node : nodes) {
    rows.push_back(wait_for_scrub(connection, initial, *node, progress));
    rows.back().erase("is_complete");
    unrepairable_count += rows.back()["unrepairable_blocks"].get<uint64_t>();
  }
  print_rows(rows,
             {{"POOL NODE", "name"},
              {"SCRUBBED", "scrubbed_bytes"},
              {"REPAIRED BLOCKS", "repaired_blocks"},
              {"UNREPAIRABLE BLOCKS", "unrepairable_blocks"}},
             is_json);
  if (unrepairable_count > 0) {
    throw CommandError("{} damaged blocks have no intact replica; the nodes' logs list them",
                       unrepairable_count);
  }
}

}  // namespace

void add_pool_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "pool", "Manage pool nodes");
  add_node_commands(noun, NodeRole::kPool, client);
  const auto name = std::make_shared<std::string>();
  add_client_command(noun, "scrub", "Verify every stored block, and repair the damaged ones",
                     client,
                     [name, &client](ClusterConnection& connection) {
                       scrub_pool(connection, *name, client.is_json);
                     })
      .add_option("NAME", *name, "The pool node (default: all that are up)");
}

}  // namespace symblock
