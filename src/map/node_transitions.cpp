#include "map/node_transitions.hpp"

#include <cerrno>
#include <utility>

#include "base/test_hooks.hpp"
#include "map/catalog_transitions.hpp"
#include "map/cluster_version.hpp"
#include "map/drain_transitions.hpp"
#include "map/failure_domains.hpp"
#include "map/interim_homes.hpp"
#include "map/map_check.hpp"
#include "map/nvme_transitions.hpp"
#include "map/pool_placement.hpp"
#include "map/replica_verification.hpp"
#include "map/rollback.hpp"
#include "map/slice_transitions.hpp"
#include "map/witnesses.hpp"

namespace symblock {
namespace {

Result<Node> get_node(const ClusterMap& map, std::string_view name) {
  if (const Node* node = map.find_node(name)) return *node;
  return make_error(ENOENT, "node {:?} is not in the cluster", name.substr(0, kMaxNameSize));
}

std::vector<RoutingKey> select_slices_on_node(const MapEditor& editor, NodeId id) {
  return editor.select_slices([id](const Slice& slice) { return has_copy_on_node(slice, id); });
}

bool is_on_node(const std::optional<CacheCopy>& copy, NodeId id) {
  return copy && copy->shard.node == id;
}

void evict_cached_copy(MapEditor& editor, RoutingKey first_key, NodeId id) {
  const Slice& current = editor.get_map().get_slice(first_key);
  const auto is_unreported = [id](const CacheCopy& copy) {
    return copy.shard.node == id && copy.shared_version == 0;
  };
  if (std::ranges::any_of(current.retained, is_unreported) && !is_on_node(current.syncing, id)) {
    return;
  }

  if (has_interim_home(current)) return remove_interim_home(editor, first_key);
  Slice& slice = editor.edit_slice(first_key);
  if (is_on_node(slice.home, id)) {
    retain_copy(slice, slice.home);
    slice.home = std::exchange(slice.mirror, std::nullopt);
    slice.is_recovering = false;
  } else if (is_on_node(slice.mirror, id)) {
    retain_copy(slice, slice.mirror);
    // A copy that was going to replace the mirror still can.
    if (!is_on_node(slice.syncing, id)) return;
  }
  slice.syncing.reset();
  // The node may return with an older cache, so it reports again.
  for (CacheCopy& copy : slice.retained) {
    if (copy.shard.node == id) copy.shared_version = 0;
  }
}

// Drops the copies of node `id` that started to serve after the map version `kept_version`.
void drop_retained_copies(MapEditor& editor, NodeId id, bool may_still_serve,
                          MapVersion kept_version = 0) {
  const auto has_newer_copy = [=](const Slice& slice) {
    return has_copy_if(slice, [=](const CacheCopy& copy) {
      return copy.shard.node == id && get_complete_epoch(copy) > kept_version;
    });
  };
  for (const RoutingKey key : editor.select_slices(has_newer_copy))
    drop_retained_copy(editor, key, id, may_still_serve);
  editor.edit_settings().cache_loss_version = editor.get_map().version;
}

// A retained copy is needed until it is dropped: the slice's other cache may be erased or damaged.
Result<void> remove_cached_copies(MapEditor& editor, const Node& node, bool accept_data_loss,
                                  bool may_still_serve) {
  const ClusterMap& map = editor.get_map();
  size_t serving_count = 0;
  size_t copy_count = 0;
  for (const Slice& slice : map.get_slices()) {
    serving_count += is_on_node(slice.home, node.id) || is_on_node(slice.mirror, node.id) ||
                     is_on_node(slice.syncing, node.id);
    copy_count += has_copy_on_node(slice, node.id);
  }
  if (serving_count != 0) {
    return make_error(EBUSY, "controller {:?} is up and has {} slices: drain or stop it first",
                      node.name, serving_count);
  }
  if (copy_count != 0 && !accept_data_loss) {
    return make_error(
        ENOTEMPTY,
        "controller {:?} may have the only intact copy of {} dirty slices: "
        "start it, wait until they are mirrored or destaged, or remove it with --accept-data-loss",
        node.name, copy_count);
  }
  if (may_still_serve) {
    if (auto result = check_other_witnesses(map, node); !result) return result;
  }
  drop_retained_copies(editor, node.id, may_still_serve);
  return {};
}

void close_node_sessions(MapEditor& editor, NodeId id) {
  close_sessions(editor, [id](const Session& session) { return session.owner_node == id; });
}

}  // namespace

Result<void> check_admission(const ClusterMap& map, const Node& node) {
  if (auto result = check_node_version(node, map.settings.cluster_version); !result) return result;
  if (auto domain = choose_failure_domain(map, node); !domain)
    return tl::unexpected(domain.error());
  const Node* known = map.find_node(node.name);
  if (known == nullptr) return check_node(node);
  if (known->role != node.role) {
    return make_error(EINVAL, "node {:?} is in the cluster with another role", node.name);
  }
  if (!has_predecessor_exited(map, *known, node)) {
    if (auto result = check_other_witnesses(map, *known); !result) return result;
  }
  if (known->storage_id != node.storage_id) return check_node(node);
  if (known->shard_count != node.shard_count) {
    return make_error(EINVAL, "node {:?} has {} shards, but its storage was formatted for {}",
                      node.name, node.shard_count, known->shard_count);
  }
  return check_node(node);
}

Result<void> admit_node(MapEditor& editor, Node node, const StorageEvidence& evidence) {
  const ClusterMap& map = editor.get_map();
  if (auto result = check_admission(map, node); !result) return result;
  const Node* known = map.find_node(node.name);
  const bool is_same_process = known != nullptr && known->incarnation == node.incarnation;
  if (is_same_process && known->is_up) {
    return make_error(EALREADY, "node {:?} has been admitted", node.name);
  }

  const bool is_storage_new = known == nullptr || known->storage_id != node.storage_id;
  const bool may_still_serve = known != nullptr && !has_predecessor_exited(map, *known, node);
  if (map.settings.cluster_version < kClusterVersion5) node.machine_id = 0;
  node.id = known == nullptr ? editor.edit_settings().next_node_id++ : known->id;
  node.is_up = true;
  node.nvme_first_controller_id = choose_nvme_lease(map, node);
  node.failure_domain = choose_failure_domain(map, node).value();
  node.drain_reason = is_same_process ? known->drain_reason : DrainReason::kAdministrator;
  node.drain_version = known == nullptr ? 0 : known->drain_version;
  node.is_draining = is_same_process ? known->is_draining : is_drained_by_administrator(known);
  node.is_shutting_down = is_same_process && known->is_shutting_down;
  // It needs only the writes that it has missed, so its replacements stop copying.
  node.is_restarting = node.role == NodeRole::kPool && !is_storage_new &&
                       is_rule_enabled("pool.await_returned_node");
  if (!is_storage_new) node.shard_usages = known->shard_usages;
  node.slow_drain_count = is_same_process ? known->slow_drain_count : 0;
  node.start_version = is_same_process ? known->start_version : map.version;
  std::vector<uint32_t> rolled_back_indexes;
  node.cache_modified_version = node.rollback_version = 0;
  node.checked_version = known == nullptr ? map.version : known->checked_version;
  bool is_earlier_final_state = false;
  if (!is_storage_new) {
    const bool is_modified =
        !is_same_process && known->cache_change_times.opened != node.cache_change_times.found;
    rolled_back_indexes = list_rolled_back_indexes(*known, node);
    const bool is_rolled_back =
        !rolled_back_indexes.empty() || (is_modified && known->marks_final_state);
    node.cache_modified_version = known->cache_modified_version;
    node.rollback_version = known->rollback_version;
    // A copy takes acknowledged writes only in the process that had it at its get_complete_epoch.
    is_earlier_final_state = (is_modified || is_rolled_back) && !is_same_process &&
                             evidence.exit_map_version != 0 &&
                             node.sequence_numbers.front().start_version < known->start_version;
    // The cache of an earlier release has no sequence numbers of pool replies.
    if (node.marks_final_state && !known->marks_final_state)
      editor.edit_settings().cache_loss_version = map.version;
    if (!is_earlier_final_state && (is_modified || is_rolled_back)) {
      if (is_modified) node.cache_modified_version = map.version;
      if (is_rolled_back) node.rollback_version = map.version;
      if (node.role == NodeRole::kController)
        editor.edit_settings().cache_loss_version = map.version;
    }
  }
  const Node predecessor = known == nullptr ? Node() : *known;
  node.unreachable_peer = 0;
  if (known != nullptr && known->is_up && is_rule_enabled("map.evict_on_restart")) {
    if (node.role == NodeRole::kPool && map.settings.is_stopping) {
      retain_pool_replicas(editor, node.id);
    } else {
      evict_node(editor, node.id);
    }
  }
  editor.put_node(node);
  if (node.role == NodeRole::kPool) {
    for (const uint32_t index : rolled_back_indexes) {
      distrust_pool_replicas(editor, {node.id, index});
    }
    if (!is_storage_new && !is_same_process && !evidence.has_exact_record) {
      mark_unverified_replicas(editor, predecessor, node,
                               std::max(evidence.recorded_version, predecessor.start_version));
    }
    admit_pool_replicas(editor, node.id, is_storage_new, may_still_serve);
  } else if (is_storage_new) {
    if (predecessor.id != 0) drop_retained_copies(editor, node.id, may_still_serve);
  } else {
    if (is_earlier_final_state) {
      drop_retained_copies(editor, node.id, may_still_serve, evidence.exit_map_version);
    }
    // Reports are refused while a node is down, and a new epoch makes its shards repeat them.
    for (const RoutingKey key : select_slices_on_node(editor, node.id)) {
      remove_interim_home(editor, key);
      if (!map.get_slice(key).home) editor.edit_slice(key);
      resync_retained_copy(editor, key, node);
    }
  }
  return {};
}

void evict_node(MapEditor& editor, NodeId id, NodeId unreachable_peer) {
  Node node = *editor.get_map().find_node(id);
  SYMBLOCK_CHECK(node.is_up);
  node.is_up = false;
  node.unreachable_peer = unreachable_peer;
  node.is_restarting = node.is_restarting && node.is_shutting_down;
  editor.put_node(node);
  close_node_sessions(editor, id);
  if (node.role == NodeRole::kPool) {
    evict_pool_replicas(editor, id);
    return;
  }
  for (const RoutingKey key : select_slices_on_node(editor, id)) evict_cached_copy(editor, key, id);
}

Result<void> set_node_draining(MapEditor& editor, std::string_view name, bool is_draining) {
  return get_node(editor.get_map(), name).map([&](Node node) {
    // A controller that is about to exit stays drained until its restart.
    const bool is_exiting = node.role == NodeRole::kController && node.is_shutting_down;
    const DrainReason reason = is_drained_as_full(&node) ? DrainReason::kAdministratorAndFull
                                                         : DrainReason::kAdministrator;
    node.is_draining = is_draining || is_exiting;
    node.drain_reason = is_draining ? reason : DrainReason::kShutdown;
    editor.put_node(node);
  });
}

Result<void> remove_node(MapEditor& editor, std::string_view name, bool accept_data_loss,
                         bool is_powered_off) {
  return get_node(editor.get_map(), name).and_then([&](const Node& node) -> Result<void> {
    if (node.is_up && !node.is_draining) {
      return make_error(EBUSY, "node {:?} is up: drain or stop it first", node.name);
    }
    Result<void> result =
        node.role == NodeRole::kPool
            ? remove_pool_replicas(editor, node.id, accept_data_loss, !is_powered_off)
            : remove_cached_copies(editor, node, accept_data_loss, !is_powered_off);
    return result.map([&] {
      close_node_sessions(editor, node.id);
      editor.erase_node(node.id);
    });
  });
}

void stop_cluster(MapEditor& editor) {
  ClusterSettings& settings = editor.edit_settings();
  settings.is_stopping = true;
  settings.stop_version = editor.get_map().version;
  const auto is_mirrored = [](const Slice& slice) { return slice.mirror || slice.syncing; };
  for (const RoutingKey key : editor.select_slices(is_mirrored))
    remove_mirrors(editor.edit_slice(key));
}

}  // namespace symblock
