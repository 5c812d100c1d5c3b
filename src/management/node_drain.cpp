#include "management/node_drain.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/units.hpp"
#include "management/cluster_status.hpp"
#include "management/command_error.hpp"
#include "management/description.hpp"
#include "map/drain_transitions.hpp"

namespace symblock {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kDrainPollInterval = std::chrono::milliseconds(100);
constexpr Duration kProgressTimeout = std::chrono::seconds(60);
constexpr uint64_t kMaxPoolPercentAfterDrain = 90;

size_t count_remaining_copies(const ClusterMap& map, const std::vector<std::string>& names) {
  size_t count = 0;
  for (const std::string& name : names) {
    const Node* node = map.find_node(name);
    if (node == nullptr) continue;
    if (!node->is_draining)
      throw CommandError(ECANCELED, "{} was resumed before it was drained", name);
    count += count_node_copies(map, *node);
  }
  return count;
}

// Returns the size of one replica of all acknowledged data. Every dirty block counts as a new one.
uint64_t estimate_stored_bytes(const ClusterStatus& status) {
  const std::optional<uint64_t> used_bytes = status.estimate_used_bytes();
  if (!used_bytes)
    throw CommandError(EAGAIN, "no pool node with replicas has reported its used space");
  return *used_bytes + status.sum_metric(NodeRole::kController, &ShardSample::dirty_bytes);
}

// Copies among the nodes of another role are no progress for the drain of `names`.
uint64_t sum_copy_rates(const ClusterStatus& status, const std::vector<std::string>& names) {
  uint64_t rate = 0;
  for (const NodeRole role : {NodeRole::kController, NodeRole::kPool}) {
    const auto has_copies = [&](const std::string& name) {
      const Node* node = status.map->find_node(name);
      return node != nullptr && node->role == role && count_node_copies(*status.map, *node) != 0;
    };
    if (std::ranges::any_of(names, has_copies)) rate += status.get_copy_rate(role);
  }
  return rate;
}

void require_nodes(ClusterConnection& connection, const NodeSelection& nodes) {
  const MapPointer map = connection.fetch_confirmed_map();
  for (const std::string& name : nodes.names) require_node(*map, name, nodes.role);
}

}  // namespace

void check_pool_space(const ClusterStatus& status, const std::vector<std::string>& names) {
  for (const Node* node : status.map->list_up_nodes(NodeRole::kPool)) {
    if (status.find_metrics(node->id) == nullptr && !node->is_draining &&
        std::ranges::count(names, node->name) == 0) {
      throw CommandError(
          EAGAIN,
          "pool node {} is unresponsive, so the remaining capacity is unknown; repeat the command "
          "once it is up or down",
          node->name);
    }
  }
  const uint32_t replica_count = status.map->settings.pool_replica_count;
  const uint64_t remaining_capacity = replica_count * status.compute_capacity_bytes(names);
  const uint64_t used_bytes = replica_count * estimate_stored_bytes(status);
  if (used_bytes > remaining_capacity / 100 * kMaxPoolPercentAfterDrain) {
    throw CommandError(
        ENOSPC,
        "the pool must store {}, which is more than {}% of the {} that {}; "
        "add a pool node first",
        format_size(used_bytes), kMaxPoolPercentAfterDrain, format_size(remaining_capacity),
        names.empty() ? "its nodes have" : "would remain without " + format_name_list(names));
  }
}

void drain_nodes(ClusterConnection& connection, const NodeDrain& drain) {
  require_nodes(connection, drain.nodes);
  start_drains(connection, drain.nodes.names);
  if (!drain.returns_at_once) wait_for_drains(connection, drain.nodes.names);
}

void resume_nodes(ClusterConnection& connection, const NodeSelection& nodes) {
  require_nodes(connection, nodes);
  for (const std::string& name : nodes.names) {
    connection.apply_change({.operation = AdminOperation::kResumeNode, .name = name});
  }
}

Node remove_node(ClusterConnection& connection, NodeRole role, const std::string& name,
                 bool accept_data_loss, bool is_powered_off) {
  Node node = require_node(*connection.fetch_confirmed_map(), name, role);
  const Result<AdminReply> reply =
      connection.send_request({.operation = AdminOperation::kRemoveNode,
                               .name = name,
                               .accept_data_loss = accept_data_loss,
                               .is_powered_off = is_powered_off});
  if (!reply && reply.error().code == ENOTEMPTY) {
    throw GuardError({"--accept-data-loss"}, "{}", reply.error().message);
  }
  if (!reply && reply.error().code == EHOSTUNREACH) {
    throw GuardError({"--powered-off"}, "{}", reply.error().message);
  }
  require_success(reply);
  return node;
}

void start_drains(ClusterConnection& connection, const std::vector<std::string>& names) {
  const ClusterStatus status = require_success(fetch_status(connection));
  // A dry run, so that the refusal of one node leaves no other draining.
  MapEditor editor(status.map);
  for (const std::string& name : names) require_success(drain_node(editor, name));
  const bool is_pool_drained = std::ranges::any_of(names, [&](const std::string& name) {
    return status.map->find_node(name)->role == NodeRole::kPool;
  });
  if (is_pool_drained) check_pool_space(status, names);
  for (const std::string& name : names) {
    connection.apply_change({.operation = AdminOperation::kDrainNode, .name = name});
  }
  if (!is_pool_drained) return;
  // Of concurrent drains, at least the last to commit sees the others here.
  try {
    check_pool_space(require_success(fetch_status(connection)), names);
  } catch (const CommandError&) {
    for (const std::string& name : names) {
      if (status.map->find_node(name)->is_draining) continue;
      connection.apply_change({.operation = AdminOperation::kResumeNode, .name = name});
    }
    throw;
  }
}

void wait_for_drains(ClusterConnection& connection, const std::vector<std::string>& names) {
  const size_t initial_count = count_remaining_copies(*connection.get_map(), names);
  size_t lowest_count = initial_count;
  auto progress_time = Clock::now();
  for (;; std::this_thread::sleep_for(kDrainPollInterval)) {
    const ClusterStatus status = require_success(fetch_status(connection));
    const size_t count = count_remaining_copies(*status.map, names);
    if (count == 0) return;
    const uint64_t copy_rate = sum_copy_rates(status, names);
    if (count < lowest_count || copy_rate != 0) progress_time = Clock::now();
    lowest_count = std::min(lowest_count, count);
    connection.report_progress(fmt::format("Draining {}: {} of {} slice copies left, copying {}/s",
                                           format_name_list(names), count, initial_count,
                                           format_size(copy_rate)));
    if (Clock::now() - progress_time > kProgressTimeout) {
      throw CommandError(
          ETIMEDOUT, "no progress for {}, with {} slice copies left; the drain continues\n  {}",
          format_duration(kProgressTimeout), count, fmt::join(status.list_risks(), "\n  "));
    }
  }
}

}  // namespace symblock
