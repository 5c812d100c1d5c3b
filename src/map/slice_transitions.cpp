#include "map/slice_transitions.hpp"

#include <cerrno>
#include <utility>

#include "base/test_hooks.hpp"
#include "map/interim_homes.hpp"
#include "map/rollback.hpp"
#include "map/witnesses.hpp"

namespace symblock {
namespace {

tl::unexpected<Error> make_stale_error(RoutingKey first_key) {
  return make_error(ESTALE, "slice {:016x} has changed since the transition was proposed",
                    first_key);
}

bool is_current(const Slice& slice, RoutingKey first_key, MapVersion epoch) {
  return slice.first_key == first_key &&
         (slice.epoch == epoch || !is_rule_enabled("map.conditional_on_epoch"));
}

void drop_retained_copies(Slice& slice) {
  slice.retained.clear();
  slice.has_pre_loss_copies = slice.has_dropped_witness = false;
}

bool can_mirror_slice(const ClusterMap& map, const Slice& slice, const Node& node) {
  return !map.settings.is_stopping && has_complete_home(slice) && !slice.is_recovering &&
         node.role == NodeRole::kController && node.is_up &&
         node.failure_domain != map.find_node(slice.home->shard.node)->failure_domain;
}

}  // namespace

Transition make_in_sync_transition(RoutingKey first_key, MapVersion epoch) {
  return [=](MapEditor& editor) -> Result<void> {
    const Slice& current = editor.get_map().get_slice(first_key);
    if (!is_current(current, first_key, epoch) || !current.syncing) {
      return make_stale_error(first_key);
    }
    Slice& slice = editor.edit_slice(first_key);
    slice.mirror = std::exchange(slice.syncing, std::nullopt);
    slice.mirror->in_sync_epoch = slice.epoch;
    // Neither copy need know of a marker from an earlier epoch.
    if (is_rule_enabled("map.in_sync_voids_markers")) {
      slice.void_marker_version = get_first_write_version(epoch);
    }
    drop_retained_copies(slice);
    slice.may_be_dirty = true;
    return {};
  };
}

Transition make_clean_transition(RoutingKey first_key, MapVersion epoch) {
  return [=](MapEditor& editor) -> Result<void> {
    const Slice& current = editor.get_map().get_slice(first_key);
    if (!is_current(current, first_key, epoch) || !has_complete_home(current) || current.mirror) {
      return make_stale_error(first_key);
    }
    Slice& slice = editor.edit_slice(first_key);
    slice.may_be_dirty = false;
    slice.interim_version = 0;
    drop_retained_copies(slice);
    if (std::exchange(slice.is_recovering, false)) slice.home->since_epoch = slice.epoch;
    return {};
  };
}

Transition make_resumption_transition(RoutingKey first_key, MapVersion epoch,
                                      WriteVersion marker_version) {
  return [=](MapEditor& editor) -> Result<void> {
    const Slice& current = editor.get_map().get_slice(first_key);
    if (!is_current(current, first_key, epoch) || marker_version <= current.void_marker_version) {
      return make_stale_error(first_key);
    }
    editor.edit_slice(first_key).void_marker_version = marker_version;
    return {};
  };
}

Transition make_retained_report_transition(RoutingKey first_key, ShardId shard,
                                           uint64_t incarnation, WriteVersion shared_version) {
  return [=](MapEditor& editor) -> Result<void> {
    const Slice& slice = editor.get_map().get_slice(first_key);
    const Node* node = editor.get_map().find_node(shard.node);
    const auto copy = std::ranges::find(slice.retained, shard, &CacheCopy::shard);
    if (slice.first_key != first_key || slice.home || copy == slice.retained.end() ||
        copy->shared_version != 0 || !node->is_up || node->incarnation != incarnation) {
      return make_stale_error(first_key);
    }
    if (shared_version == 0) {
      drop_retained_copy(editor, first_key, shard.node, /*may_still_serve=*/false);
    } else {
      const auto copy_index = copy - slice.retained.begin();
      Slice& reported = editor.edit_slice(first_key);
      reported.retained[copy_index].shared_version = shared_version;
      reported.has_dropped_witness = false;
    }
    return {};
  };
}

bool can_add_syncing_copy(const ClusterMap& map, const Slice& slice, const Node& node) {
  return !slice.syncing && !has_copy_on_node(slice, node.id) && can_mirror_slice(map, slice, node);
}

bool is_sibling_of_mirror(const Slice& slice, ShardId shard) {
  return slice.mirror && slice.mirror->shard.node == shard.node && slice.mirror->shard != shard;
}

Result<void> add_syncing_copy(MapEditor& editor, RoutingKey first_key, ShardId shard) {
  const ClusterMap& map = editor.get_map();
  const Node* node = map.find_node(shard.node);
  const Slice& slice = map.get_slice(first_key);
  const bool is_sibling = !slice.syncing && is_sibling_of_mirror(slice, shard);
  if (node == nullptr || shard.index >= node->shard_count ||
      !(is_sibling || can_add_syncing_copy(map, slice, *node))) {
    return make_error(EINVAL, "slice {:016x} cannot get a syncing copy on shard {} of node {}",
                      first_key, shard.index, shard.node);
  }
  editor.edit_slice(first_key).syncing = CacheCopy{.shard = shard, .since_epoch = map.version};
  return {};
}

bool is_resyncing(const Slice& slice) {
  return slice.syncing &&
         std::ranges::count(slice.retained, slice.syncing->shard, &CacheCopy::shard) != 0;
}

void resync_retained_copy(MapEditor& editor, RoutingKey first_key, const Node& node) {
  const ClusterMap& map = editor.get_map();
  const Slice& slice = map.get_slice(first_key);
  const auto copy = std::ranges::find(slice.retained, node.id,
                                      [](const CacheCopy& entry) { return entry.shard.node; });
  if (copy == slice.retained.end() || is_copy_distrusted(map, *copy) || slice.has_pre_loss_copies ||
      node.is_draining || !can_mirror_slice(map, slice, node)) {
    return;
  }
  record_probe("map.retained_copy_resyncs");
  const CacheCopy syncing{.shard = copy->shard, .since_epoch = map.version};
  editor.edit_slice(first_key).syncing = syncing;
}

Transition make_copy_cancellation_transition(RoutingKey first_key, MapVersion epoch) {
  return [=](MapEditor& editor) -> Result<void> {
    if (!is_current(editor.get_map().get_slice(first_key), first_key, epoch)) {
      return make_stale_error(first_key);
    }
    editor.edit_slice(first_key).syncing.reset();
    return {};
  };
}

Result<void> swap_home_and_mirror(MapEditor& editor, RoutingKey first_key) {
  const Slice& current = editor.get_map().get_slice(first_key);
  if (!current.mirror || current.syncing) {
    return make_error(EBUSY, "slice {:016x} has no mirror or is being copied", first_key);
  }
  Slice& slice = editor.edit_slice(first_key);
  std::swap(slice.home, slice.mirror);
  return {};
}

void retain_copy(Slice& slice, std::optional<CacheCopy>& copy) {
  const bool is_last_copy = !slice.mirror;
  if (slice.may_be_dirty && (is_last_copy || is_rule_enabled("map.retain_dropped_copies"))) {
    slice.retained.push_back(*copy);
  }
  copy.reset();
  if (is_last_copy && !is_rule_enabled("map.await_last_copy")) {
    slice.may_be_dirty = false;
    slice.retained.clear();
  }
}

void remove_mirrors(Slice& slice) {
  if (slice.mirror) retain_copy(slice, slice.mirror);
  slice.syncing.reset();
}

void drop_retained_copy(MapEditor& editor, RoutingKey first_key, NodeId node,
                        bool may_still_serve) {
  remove_interim_home(editor, first_key);
  Slice& slice = editor.edit_slice(first_key);
  slice.has_dropped_witness = may_still_serve && may_have_serving_pair(slice) &&
                              !slice.has_dropped_witness &&
                              is_rule_enabled("map.record_dropped_witness");
  std::erase_if(slice.retained, [&](const CacheCopy& copy) { return copy.shard.node == node; });
  if (slice.retained.empty()) slice.has_pre_loss_copies = false;
}

}  // namespace symblock
