#include "map/affected_ranges.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "map/data_loss.hpp"
#include "map/interim_homes.hpp"
#include "map/pool_replicas.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {
namespace {

constexpr uint64_t kMaxExaminedSize = uint64_t{1} << 40;

// Returns the state that all slices have, as after a site's power loss.
std::optional<RangeState> find_common_state(const ClusterMap& map, const auto& get_state) {
  std::optional<RangeState> common_state;
  for (const auto& base : map.base_slices) {
    for (const Slice& slice : base->slices) {
      const RangeState state = get_state(*base, slice);
      if (std::exchange(common_state, state).value_or(state) != state) return std::nullopt;
    }
  }
  return common_state;
}

// Returns the first `max_count` ranges of the first `size` bytes for which `get_state` does not
// return kOnline. Unless all slices have one state, it examines only `max_examined_size` bytes.
std::vector<AffectedRange> collect_ranges(const ClusterMap& map, VolumeId volume_id, uint64_t size,
                                          uint64_t max_examined_size, size_t max_count,
                                          const auto& get_state) {
  if (const std::optional<RangeState> state = find_common_state(map, get_state)) {
    if (state == RangeState::kOnline) return {};
    return {{0, size, *state}};
  }
  std::vector<AffectedRange> ranges;
  const uint64_t end = std::min(size, max_examined_size);
  for (uint64_t offset = 0, length = 0; offset < end; offset += length) {
    const RoutingKey key = get_routing_key(volume_id, offset / kBlockSize);
    const Slice& slice = map.get_slice(key);
    length = std::min<uint64_t>(count_blocks_in_slice(slice, key) * kBlockSize, end - offset);
    const RangeState state = get_state(map.get_base_slice(key), slice);
    if (state == RangeState::kOnline) continue;
    if (!ranges.empty() && ranges.back().state == state &&
        ranges.back().offset + ranges.back().length == offset) {
      ranges.back().length += length;
    } else if (ranges.size() < max_count) {
      ranges.push_back({offset, length, state});
    } else {
      break;
    }
  }
  return ranges;
}

}  // namespace

std::vector<AffectedRange> list_affected_ranges(const ClusterMap& map, const Volume& volume,
                                                size_t max_count) {
  const auto get_state = [&volume](const BaseSlice& base, const Slice& slice) {
    if (is_pool_data_lost(base, volume)) return RangeState::kLostInPool;
    if (is_range_lost(get_range_losses(base, slice), get_ignored_losses(volume))) {
      return RangeState::kLostInCaches;
    }
    const bool is_served = slice.home && !slice.is_recovering &&
                           !needs_retained_copy(slice.interim_version, volume) &&
                           count_pool_replicas(base, ReplicaState::kInSync) != 0;
    return is_served ? RangeState::kOnline : RangeState::kWaiting;
  };
  return collect_ranges(map, volume.id, volume.size, kMaxExaminedSize, max_count, get_state);
}

// The pool loses whole base slices, so the next two find a range within about as many extents as
// there are base slices, and need no limit.
std::vector<AffectedRange> list_accepted_ranges(const ClusterMap& map, const Volume& volume,
                                                size_t max_count) {
  const AcceptedPoolLosses& losses = volume.accepted_pool_losses;
  if (losses.volume_size == 0) return {};
  const auto get_state = [&](const BaseSlice& base, const Slice& /*slice*/) {
    const bool is_accepted =
        base.pool_loss_version > losses.after_version && !is_pool_data_lost(base, volume);
    return is_accepted ? RangeState::kAcceptedInPool : RangeState::kOnline;
  };
  return collect_ranges(map, volume.id, losses.volume_size, UINT64_MAX, max_count, get_state);
}

bool has_unaccepted_pool_loss(const ClusterMap& map, const Volume& volume) {
  if (map.newest_losses.pool <= get_ignored_losses(volume).pool) return false;
  const auto get_state = [&volume](const BaseSlice& base, const Slice& /*slice*/) {
    return is_pool_data_lost(base, volume) ? RangeState::kLostInPool : RangeState::kOnline;
  };
  return !collect_ranges(map, volume.id, volume.size, UINT64_MAX, 1, get_state).empty();
}

bool is_inherited_extent_lost(const ClusterMap& map, const Volume& volume, uint64_t offset,
                              MapVersion first_version) {
  return std::ranges::any_of(volume.ancestors, [&](const Ancestor& ancestor) {
    return offset / kExtentSize * kExtentSize < ancestor.size &&
           is_snapshot_range_lost(
               map.get_base_slice(get_routing_key(ancestor.volume_id, offset / kBlockSize)),
               std::max(first_version, ancestor.cut.cut_version));
  });
}

bool has_inherited_loss(const ClusterMap& map, const Volume& volume, MapVersion first_version) {
  return std::ranges::any_of(volume.ancestors, [&](const Ancestor& ancestor) {
    const MapVersion cut_version = std::max(first_version, ancestor.cut.cut_version);
    const auto get_state = [&](const BaseSlice& base, const Slice& /*slice*/) {
      return is_snapshot_range_lost(base, cut_version) ? RangeState::kLostInPool
                                                       : RangeState::kOnline;
    };
    return map.newest_losses.pool >= cut_version &&
           !collect_ranges(map, ancestor.volume_id, ancestor.size, UINT64_MAX, 1, get_state)
                .empty();
  });
}

}  // namespace symblock
