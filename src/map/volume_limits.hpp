// The rate limits and the weights of volumes (journal/volume-limits.md).
#pragma once

#include <optional>
#include <span>
#include <string>

#include "map/map_editor.hpp"

namespace symblock {

inline constexpr uint64_t kMaxIopsLimit = 100'000'000;
inline constexpr uint64_t kMinBandwidthLimit = uint64_t{64} << 10;
inline constexpr uint64_t kMaxBandwidthLimit = uint64_t{1} << 40;
inline constexpr Duration kMaxBurst = std::chrono::hours(1);
inline constexpr uint32_t kMaxVolumeWeight = 10'000;

// The fields of VolumeLimits to set. The others keep their values.
struct LimitChange {
  std::optional<uint64_t> max_iops;
  std::optional<uint64_t> max_bandwidth;
  std::optional<uint64_t> burst_nanoseconds;
  std::optional<uint32_t> weight;

  [[nodiscard]] bool empty() const {
    return !max_iops && !max_bandwidth && !burst_nanoseconds && !weight;
  }
};

VolumeLimits apply_limit_change(VolumeLimits limits, const LimitChange& change);
// Fails with EINVAL if a value is out of its range.
Result<void> check_limits(const VolumeLimits& limits);
// Returns the options of `volume set` for `change`, with a space before each.
std::string format_limit_options(const LimitChange& change);

// Edits nothing if it returns an error.
Result<void> set_volume_limits(MapEditor& editor, std::span<const std::string> names,
                               const LimitChange& change);

// Returns ClusterMap::volume_limits for `map`. `previous` may be null.
EntryTable<VolumeId, VolumeLimits> index_volume_limits(const ClusterMap& map,
                                                       const ClusterMap* previous);

}  // namespace symblock
