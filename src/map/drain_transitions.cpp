#include "map/drain_transitions.hpp"

#include <algorithm>
#include <cerrno>
#include <set>

#include "map/node_transitions.hpp"
#include "map/pool_placement.hpp"

namespace symblock {
namespace {

constexpr size_t kNodesPerSlowDrain = 8;

template <typename Predicate>
size_t count_domains(const ClusterMap& map, NodeRole role, Predicate predicate) {
  std::set<std::string_view> domains;
  for (const Node* node : map.list_up_nodes(role)) {
    if (predicate(*node)) domains.insert(node->failure_domain);
  }
  return domains.size();
}

Result<void> check_redundant_drain(const ClusterMap& map, const Node& node) {
  return check_drain_targets(map, node,
                             node.role == NodeRole::kPool ? map.settings.pool_replica_count : 2);
}

}  // namespace

std::string_view get_drain_reason_name(DrainReason reason) {
  if (reason == DrainReason::kSlow) return "slow";
  if (reason == DrainReason::kFileSystemFull) return "file_system_full";
  return reason == DrainReason::kShutdown ? "shutdown" : "administrator";
}

size_t count_node_copies(const ClusterMap& map, const Node& node) {
  if (node.role == NodeRole::kController) {
    return std::ranges::count_if(
        map.get_slices(), [&](const Slice& slice) { return has_copy_on_node(slice, node.id); });
  }
  return std::ranges::count_if(map.base_slices, [&](const auto& base) {
    return std::ranges::any_of(base->pool_replicas, make_node_predicate(node.id));
  });
}

size_t count_up_domains(const ClusterMap& map, NodeRole role) {
  return count_domains(map, role, [](const Node&) { return true; });
}

size_t count_target_domains(const ClusterMap& map, NodeRole role, NodeId excluded_id) {
  return count_domains(map, role, [=](const Node& target) {
    return target.id != excluded_id && !target.is_draining;
  });
}

Result<void> check_drain_targets(const ClusterMap& map, const Node& node, uint32_t copy_count) {
  const size_t domain_count = count_target_domains(map, node.role, node.id);
  if (domain_count >= copy_count) return {};
  return make_error(EBUSY,
                    "{} cannot be drained: the other {} that are up and not draining are in {} "
                    "failure domains, and {} copies need {}",
                    node.name, node.role == NodeRole::kPool ? "pool nodes" : "controllers",
                    domain_count, copy_count == 2 ? "two" : "three", copy_count);
}

Result<void> drain_node(MapEditor& editor, std::string_view name) {
  if (const Node* node = editor.get_map().find_node(name)) {
    if (auto result = check_redundant_drain(editor.get_map(), *node); !result) return result;
  }
  return set_node_draining(editor, name, true);
}

bool is_drained_as_slow(const Node* node) {
  return node != nullptr && node->is_draining && node->drain_reason == DrainReason::kSlow;
}

std::vector<const Node*> list_undrained_nodes(const ClusterMap& map, std::span<const NodeId> ids) {
  std::vector<const Node*> nodes;
  for (const NodeId id : ids) {
    if (map.is_node_up(id) && !map.find_node(id)->is_draining) nodes.push_back(map.find_node(id));
  }
  return nodes;
}

Result<void> check_slow_drain(const ClusterMap& map, NodeId id) {
  if (!map.is_node_up(id)) return make_error(ESTALE, "node {} is down", id);
  const Node& node = *map.find_node(id);
  const std::vector<const Node*> peers = map.list_up_nodes(node.role);
  const size_t drained_count = std::ranges::count_if(peers, is_drained_as_slow);
  if (node.is_draining || map.settings.is_stopping ||
      drained_count >= std::max<size_t>(1, peers.size() / kNodesPerSlowDrain)) {
    return make_error(EBUSY, "node {} is not to be drained now", id);
  }
  return check_redundant_drain(map, node);
}

Result<void> drain_slow_node(MapEditor& editor, NodeId id, bool is_backoff_reset) {
  return check_slow_drain(editor.get_map(), id).map([&] {
    Node node = *editor.get_map().find_node(id);
    node.is_draining = true;
    node.drain_reason = DrainReason::kSlow;
    node.slow_drain_count = is_backoff_reset ? 1 : node.slow_drain_count + 1;
    editor.put_node(node);
  });
}

Result<void> resume_slow_node(MapEditor& editor, NodeId id) {
  const Node* node = editor.get_map().find_node(id);
  if (!is_drained_as_slow(node)) return make_error(ESTALE, "node {} is not drained as slow", id);
  return set_node_draining(editor, node->name, false);
}

bool is_drained_as_full(const Node* node) {
  return node != nullptr && node->is_draining &&
         (node->drain_reason == DrainReason::kFileSystemFull ||
          node->drain_reason == DrainReason::kAdministratorAndFull);
}

bool is_drained_by_administrator(const Node* node) {
  return node != nullptr && node->is_draining &&
         (node->drain_reason == DrainReason::kAdministrator ||
          node->drain_reason == DrainReason::kAdministratorAndFull);
}

Result<void> drain_full_node(MapEditor& editor, NodeId id) {
  const ClusterMap& map = editor.get_map();
  if (!map.is_node_up(id) || is_drained_as_full(map.find_node(id))) {
    return make_error(ESTALE, "node {} is down or drained as full", id);
  }
  Node node = *map.find_node(id);
  node.drain_reason = is_drained_by_administrator(&node) ? DrainReason::kAdministratorAndFull
                                                         : DrainReason::kFileSystemFull;
  node.is_draining = true;
  editor.put_node(node);
  // The new pool epoch starts the merges and rebuilds that have waited for this node.
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    const BaseSlice& base = *map.base_slices[index];
    if (!are_all_replicas_in_sync(base) &&
        std::ranges::any_of(base.pool_replicas, make_node_predicate(id))) {
      editor.edit_pool_placement(index);
    }
  }
  return {};
}

Result<void> resume_full_node(MapEditor& editor, NodeId id) {
  const Node* node = editor.get_map().find_node(id);
  if (!is_drained_as_full(node)) return make_error(ESTALE, "node {} is not drained as full", id);
  Node resumed = *node;
  resumed.is_draining = is_drained_by_administrator(node);
  resumed.drain_reason = DrainReason::kAdministrator;
  editor.put_node(resumed);
  return {};
}

Result<void> retain_unwritable_replicas(MapEditor& editor, ShardId shard) {
  const ClusterMap& map = editor.get_map();
  if (!map.is_node_up(shard.node) || !map.find_node(shard.node)->is_draining) {
    return make_error(ESTALE, "node {} is down or not draining", shard.node);
  }
  if (auto result = check_drain_targets(map, *map.find_node(shard.node)); !result) return result;
  const auto is_in_sync_peer = [&](const PoolReplica& replica) {
    return replica.shard != shard && replica.state == ReplicaState::kInSync;
  };
  std::vector<size_t> indexes;
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    const BaseSlice& base = *map.base_slices[index];
    const PoolReplica* own = find_pool_replica(base, shard);
    if (own != nullptr && is_active(*own) &&
        std::ranges::any_of(base.pool_replicas, is_in_sync_peer)) {
      indexes.push_back(index);
    }
  }
  if (indexes.empty()) return make_error(ESTALE, "node {} has no redundant replica", shard.node);
  evict_pool_replicas(editor, shard.node, indexes);
  return {};
}

}  // namespace symblock
