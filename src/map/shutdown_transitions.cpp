#include "map/shutdown_transitions.hpp"

#include <algorithm>
#include <cerrno>
#include <set>

#include "base/test_hooks.hpp"
#include "map/attachments.hpp"
#include "map/drain_transitions.hpp"
#include "map/interim_homes.hpp"
#include "map/node_transitions.hpp"
#include "map/pool_placement.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

template <typename Predicate>
size_t count_slices(const ClusterMap& map, Predicate predicate) {
  return std::ranges::count_if(map.get_slices(), predicate);
}

ShutdownStep wait_or_continue(size_t count, std::string_view description, ShutdownAction action,
                              bool needs_destage = false) {
  return count == 0 ? ShutdownStep{.action = action, .needs_destage = needs_destage}
                    : ShutdownStep{ShutdownAction::kWait, description, count};
}

bool are_all_controllers_shutting_down(const ClusterMap& map) {
  const std::vector<const Node*> controllers = map.list_up_nodes(NodeRole::kController);
  return !controllers.empty() && std::ranges::all_of(controllers, &Node::is_shutting_down);
}

// Nothing is evicted from a stopped cluster, so that its restart rebuilds nothing.
ShutdownStep plan_step_in_stopped_cluster(const ClusterMap& map) {
  const auto has_dirty_copy = [&](const Slice& slice) {
    return slice.may_be_dirty && has_copy_if(slice, [&](const CacheCopy& copy) {
             // An evicted controller may be running, and then returns to destage its copy.
             return map.is_node_up(copy.shard.node) ||
                    is_rule_enabled("map.shutdown_awaits_evicted");
           });
  };
  const auto can_be_cleaned = [&](const Slice& slice) {
    return has_dirty_copy(slice) &&
           count_active_replicas(map.get_base_slice(slice.first_key)) >= kMinPoolReplicaCount;
  };
  return wait_or_continue(count_slices(map, can_be_cleaned), "slices to be destaged",
                          ShutdownAction::kExit, count_slices(map, has_dirty_copy) != 0);
}

ShutdownStep plan_controller_step(const ClusterMap& map, const Node& node) {
  if (are_all_controllers_shutting_down(map)) return {ShutdownAction::kStopCluster};
  if (check_drain_targets(map, node)) {
    return wait_or_continue(count_node_copies(map, node), "slice copies to move",
                            ShutdownAction::kEvict);
  }
  const auto is_only_copy = [&](const Slice& slice) {
    return slice.may_be_dirty && !slice.mirror && !has_interim_home(slice) &&
           (slice.home ? slice.home->shard.node == node.id : has_copy_on_node(slice, node.id));
  };
  return wait_or_continue(count_slices(map, is_only_copy), "slices to be mirrored or destaged",
                          ShutdownAction::kEvict);
}

ShutdownStep plan_pool_step(const ClusterMap& map, const Node& node) {
  // Each controller commits its own kBegin, so the first may be followed by all the others, whose
  // stop can mark slices clean only with this node.
  std::vector<const Node*> controllers = map.list_up_nodes(NodeRole::kController);
  std::erase_if(controllers, [](const Node* controller) { return !controller->is_shutting_down; });
  if (!controllers.empty()) {
    size_t copy_count = 0;
    for (const Node* controller : controllers) copy_count += count_node_copies(map, *controller);
    return {ShutdownAction::kWait, "slice copies on controllers that shut down", copy_count};
  }
  std::set<std::string_view> remaining_domains;
  for (const Node* other : map.list_up_nodes(NodeRole::kPool)) {
    if (!other->is_shutting_down) remaining_domains.insert(other->failure_domain);
  }
  if (remaining_domains.empty()) return {.action = ShutdownAction::kExit, .needs_destage = true};
  const auto is_only_replica = [&](const auto& base) {
    return count_pool_replicas(*base, ReplicaState::kInSync) == 1 &&
           std::ranges::any_of(base->pool_replicas, [&](const PoolReplica& replica) {
             return replica.shard.node == node.id && replica.state == ReplicaState::kInSync;
           });
  };
  return wait_or_continue(std::ranges::count_if(map.base_slices, is_only_replica),
                          "base slices to get a second replica", ShutdownAction::kEvict,
                          remaining_domains.size() < kMinPoolReplicaCount);
}

void begin_shutdown(MapEditor& editor, Node node) {
  node.is_shutting_down = true;
  if (node.role == NodeRole::kPool) {
    // This node waits for second replicas, so their rebuild must not wait for another node.
    cancel_awaited_restarts(editor);
    node.is_restarting = true;
  } else if (!node.is_draining || node.drain_reason == DrainReason::kSlow) {
    node.is_draining = true;
    node.drain_reason = DrainReason::kShutdown;
  }
  editor.put_node(node);
}

// The node's partners have just answered it, so its eviction also confirms their replicas. Without
// etcd they could not do that themselves, and a merge might then skip their destaged blocks.
void evict_shut_down_node(MapEditor& editor, NodeId id) {
  const ClusterMap& map = editor.get_map();
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < map.base_slices.size(); ++index) {
    const BaseSlice& base = *map.base_slices[index];
    const auto replica = std::ranges::find_if(base.pool_replicas, make_node_predicate(id));
    if (replica != base.pool_replicas.end() && replica->state == ReplicaState::kInSync &&
        std::ranges::any_of(base.slices, &Slice::may_be_dirty)) {
      indexes.push_back(index);
    }
  }
  evict_node(editor, id);
  for (const uint32_t index : indexes) {
    const BaseSlice& base = *map.base_slices[index];
    if (count_pool_replicas(base, ReplicaState::kInSync) != 0 && is_placement_unconfirmed(base) &&
        is_rule_enabled("map.shutdown_confirms_replicas")) {
      confirm_pool_placement(editor, index);
    }
  }
}

}  // namespace

ShutdownStep plan_shutdown_step(const ClusterMap& map, const Node& node) {
  if (!node.is_up) {
    // The cache file backs these slices until a home has destaged or re-mirrored them.
    ShutdownStep step = wait_or_continue(
        count_slices(map, [&](const Slice& slice) { return has_copy_on_node(slice, node.id); }),
        "slices to be mirrored or destaged", ShutdownAction::kExit);
    step.needs_admission =
        std::ranges::any_of(map.get_slices(),
                            [&](const Slice& slice) {
                              return !has_complete_home(slice) && has_copy_on_node(slice, node.id);
                            }) &&
        is_rule_enabled("map.shutdown_readmits_evicted");
    return step;
  }
  if (map.settings.is_stopping) return plan_step_in_stopped_cluster(map);
  if (!node.is_shutting_down) return {ShutdownAction::kBegin};
  return node.role == NodeRole::kPool ? plan_pool_step(map, node) : plan_controller_step(map, node);
}

std::vector<NodeId> list_partner_nodes(const ClusterMap& map, const Node& node) {
  std::set<NodeId> ids;
  for (const Slice& slice : map.get_slices()) {
    if (!slice.home || !slice.mirror || !has_copy_on_node(slice, node.id)) continue;
    ids.insert({slice.home->shard.node, slice.mirror->shard.node});
  }
  for (const auto& base : map.base_slices) {
    const auto is_own = [&](const PoolReplica& replica) { return replica.shard.node == node.id; };
    if (std::ranges::none_of(base->pool_replicas, is_own)) continue;
    for (const PoolReplica& replica : base->pool_replicas) {
      if (is_active(replica)) ids.insert(replica.shard.node);
    }
  }
  ids.erase(node.id);
  return {ids.begin(), ids.end()};
}

Result<void> apply_shutdown_step(MapEditor& editor, NodeId id, ShutdownAction action) {
  const Node* node = editor.get_map().find_node(id);
  if (node == nullptr || plan_shutdown_step(editor.get_map(), *node).action != action) {
    return make_error(ESTALE, "the next shutdown step of node {} has changed", id);
  }
  if (action == ShutdownAction::kBegin) {
    begin_shutdown(editor, *node);
  } else if (action == ShutdownAction::kStopCluster) {
    record_probe("map.shutdown_stops_cluster");
    stop_cluster(editor);
    // This stop needs no restarts to end, only that no controller is shutting down anymore.
    editor.edit_settings().stop_version = 0;
  } else {
    SYMBLOCK_CHECK(action == ShutdownAction::kEvict);
    evict_shut_down_node(editor, id);
  }
  return {};
}

MapVersion get_last_use_version(const ClusterMap& map, NodeId pool_node) {
  const bool awaits_power_off =
      map.settings.is_stopping &&
      map.find_node(pool_node)->start_version <= map.settings.stop_version;
  const auto is_library = [](const Session& session) { return session.library_id != 0; };
  const auto is_connected = [&](const Attachment& attachment) {
    return !is_interrupted(map, attachment);
  };
  if (!awaits_power_off || std::ranges::any_of(std::views::values(*map.sessions), is_library) ||
      std::ranges::any_of(std::views::values(*map.attachments), is_connected)) {
    return map.version;
  }
  MapVersion version = 0;
  for (const auto& [id, receipt] : *map.receipts) {
    if (receipt.version > map.settings.stop_version) version = std::max(version, receipt.version);
  }
  return version;
}

bool is_confirmation_deferred(const BaseSlice& base, MapVersion last_use_version) {
  return last_use_version < base.pool_epoch &&
         std::ranges::none_of(base.slices, &Slice::may_be_dirty);
}

bool is_restart_awaited(const Node& node) {
  return node.is_restarting && !(node.is_up && node.is_shutting_down);
}

bool is_rebuild_postponed(const ClusterMap& map, const BaseSlice& base, const PoolReplica& own) {
  if (!is_active(own) || !is_partial(own) || base.destroyed_replica_count != 0) return false;
  const auto is_exiting_source = [&](const PoolReplica& replica) {
    const Node& node = *map.find_node(replica.shard.node);
    return replica.state == ReplicaState::kInSync && node.is_up && node.is_shutting_down;
  };
  if (std::ranges::any_of(base.pool_replicas, is_exiting_source) &&
      is_rule_enabled("map.rebuild_for_exiting_source")) {
    return false;
  }
  return std::ranges::any_of(base.pool_replicas, [&](const PoolReplica& replica) {
    const Node& node = *map.find_node(replica.shard.node);
    return is_restart_awaited(node) &&
           (node.is_up ? is_returning(map, base, replica) : !is_partial(replica));
  });
}

bool cancel_awaited_restarts(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  std::vector<Node> nodes;
  std::ranges::copy_if(std::views::values(*map.nodes), std::back_inserter(nodes),
                       is_restart_awaited);
  if (nodes.empty()) return false;
  // A new pool epoch makes the replacements examine their base slice again.
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    const BaseSlice& base = *map.base_slices[index];
    const auto is_postponed = [&](const PoolReplica& replica) {
      return is_rebuild_postponed(map, base, replica);
    };
    if (std::ranges::any_of(base.pool_replicas, is_postponed)) editor.edit_pool_placement(index);
  }
  for (Node& node : nodes) {
    node.is_restarting = false;
    editor.put_node(node);
  }
  return true;
}

}  // namespace symblock
