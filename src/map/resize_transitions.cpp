#include "map/resize_transitions.hpp"

#include <algorithm>
#include <cerrno>
#include <functional>
#include <utility>

#include "base/test_hooks.hpp"
#include "map/move_transitions.hpp"

namespace symblock {
namespace {

void merge_copy(CacheCopy& copy, const CacheCopy& next) {
  copy.in_sync_epoch = std::max(get_complete_epoch(copy), get_complete_epoch(next));
  // A holder that was killed before it adopted this version still has two pieces, and the older one
  // may not have been written since the newer one was added.
  copy.since_epoch = std::min(copy.since_epoch, next.since_epoch);
}

// Returns the number of slices after all requested splits.
size_t count_requested_slices(const ClusterMap& map) {
  size_t slice_count = 0;
  for (const Slice& slice : map.get_slices()) slice_count += 1 + slice.split_keys.size();
  return slice_count;
}

}  // namespace

Result<void> request_split(MapEditor& editor, RoutingKey first_key,
                           std::vector<RoutingKey> split_keys) {
  const BaseSlice& base = editor.get_map().get_base_slice(first_key);
  const Slice& current = editor.get_map().get_slice(first_key);
  if (split_keys.empty() || split_keys.front() <= current.first_key ||
      split_keys.back() > current.last_key ||
      std::ranges::adjacent_find(split_keys, std::greater_equal()) != split_keys.end()) {
    return make_error(EINVAL, "the split keys do not ascend inside slice {:016x}", first_key);
  }
  if (base.slices.size() + split_keys.size() > kMaxSlicesPerBaseSlice) {
    return make_error(ENOSPC, "the base slice of {:016x} would have more than {} slices", first_key,
                      kMaxSlicesPerBaseSlice);
  }
  if (count_requested_slices(editor.get_map()) - current.split_keys.size() + split_keys.size() >
      kMaxSliceCount) {
    return make_error(ENOSPC, "the map would have more than {} slices", kMaxSliceCount);
  }
  Slice& slice = editor.edit_slice(first_key);
  slice.split_keys = std::move(split_keys);
  slice.merges_with_next = false;
  return {};
}

bool can_merge_with_next(const ClusterMap& map, const Slice& slice) {
  if (slice.last_key == map.get_base_slice(slice.first_key).slices.back().last_key) return false;
  const Slice& next = map.get_slice(slice.last_key + 1);
  return is_steady(slice) && is_steady(next) && slice.home->shard == next.home->shard &&
         slice.mirror->shard == next.mirror->shard && slice.loss_version == next.loss_version;
}

Result<void> request_merge(MapEditor& editor, RoutingKey first_key) {
  if (!can_merge_with_next(editor.get_map(), editor.get_map().get_slice(first_key))) {
    return make_error(EINVAL, "slice {:016x} and the next one do not have the same copies",
                      first_key);
  }
  editor.edit_slice(first_key).merges_with_next = true;
  return {};
}

Transition make_split_transition(RoutingKey first_key, MapVersion epoch) {
  return [=](MapEditor& editor) -> Result<void> {
    if (editor.get_map().get_slice(first_key).epoch != epoch) {
      return make_error(ESTALE, "slice {:016x} has changed since its split was proposed",
                        first_key);
    }
    record_probe("map.slice_split");
    for (const RoutingKey key : std::exchange(editor.edit_slice(first_key).split_keys, {})) {
      editor.split_slice(key);
    }
    return {};
  };
}

Transition make_merge_transition(RoutingKey first_key, MapVersion epoch, MapVersion next_epoch) {
  return [=](MapEditor& editor) -> Result<void> {
    const ClusterMap& map = editor.get_map();
    const Slice& current = map.get_slice(first_key);
    if (current.epoch != epoch || map.get_slice(current.last_key + 1).epoch != next_epoch) {
      return make_error(ESTALE, "slice {:016x} has changed since its merge was proposed",
                        first_key);
    }
    record_probe("map.slices_merged");
    const Slice next = map.get_slice(current.last_key + 1);
    Slice& slice = editor.merge_slices(first_key);
    merge_copy(*slice.home, *next.home);
    merge_copy(*slice.mirror, *next.mirror);
    slice.void_marker_version = std::max(slice.void_marker_version, next.void_marker_version);
    slice.merges_with_next = next.merges_with_next;
    return {};
  };
}

}  // namespace symblock
