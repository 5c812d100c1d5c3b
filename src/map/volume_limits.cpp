#include "map/volume_limits.hpp"

#include <fmt/format.h>

#include <cerrno>

#include "base/units.hpp"
#include "map/catalog_transitions.hpp"

namespace symblock {

VolumeLimits apply_limit_change(VolumeLimits limits, const LimitChange& change) {
  limits.max_iops = change.max_iops.value_or(limits.max_iops);
  limits.max_bandwidth = change.max_bandwidth.value_or(limits.max_bandwidth);
  limits.burst_nanoseconds = change.burst_nanoseconds.value_or(limits.burst_nanoseconds);
  limits.weight = change.weight.value_or(limits.weight);
  return limits;
}

Result<void> check_limits(const VolumeLimits& limits) {
  if (limits.max_iops > kMaxIopsLimit) {
    return make_error(EINVAL, "the IOPS limit {} exceeds the maximum of {}", limits.max_iops,
                      kMaxIopsLimit);
  }
  if (limits.max_bandwidth != 0 &&
      (limits.max_bandwidth < kMinBandwidthLimit || limits.max_bandwidth > kMaxBandwidthLimit)) {
    return make_error(EINVAL, "the bandwidth limit of {} per second is not from {} to {}",
                      format_size(limits.max_bandwidth), format_size(kMinBandwidthLimit),
                      format_size(kMaxBandwidthLimit));
  }
  if (limits.burst_nanoseconds > static_cast<uint64_t>(kMaxBurst.count())) {
    return make_error(EINVAL, "the burst exceeds the maximum of {}", format_duration(kMaxBurst));
  }
  if (limits.weight == 0 || limits.weight > kMaxVolumeWeight) {
    return make_error(EINVAL, "the weight {} is not from 1 to {}", limits.weight, kMaxVolumeWeight);
  }
  return {};
}

std::string format_limit_options(const LimitChange& change) {
  std::string text;
  if (change.max_iops) text += fmt::format(" --max-iops {}", *change.max_iops);
  if (change.max_bandwidth) text += " --max-bandwidth " + format_exact_size(*change.max_bandwidth);
  if (change.burst_nanoseconds) {
    const uint64_t nanoseconds = std::min<uint64_t>(*change.burst_nanoseconds, INT64_MAX);
    text += " --burst " + format_duration(Duration(nanoseconds));
  }
  if (change.weight) text += fmt::format(" --weight {}", *change.weight);
  return text;
}

Result<void> set_volume_limits(MapEditor& editor, std::span<const std::string> names,
                               const LimitChange& change) {
  if (auto result = check_limits(apply_limit_change({}, change)); !result) return result;
  return get_volumes(editor.get_map(), names).map([&](std::vector<Volume> volumes) {
    for (Volume& volume : volumes) {
      volume.limits = apply_limit_change(volume.limits, change);
      volume.limits.version = editor.get_map().version;
      editor.put_volume(volume);
    }
  });
}

EntryTable<VolumeId, VolumeLimits> index_volume_limits(const ClusterMap& map,
                                                       const ClusterMap* previous) {
  using Table = PersistentMap<VolumeId, VolumeLimits>;
  auto old_table = previous != nullptr ? previous->volume_limits : nullptr;
  std::shared_ptr<Table> table;
  map.volumes->for_each_change(
      find_table(previous, &ClusterMap::volumes), [&](VolumeId id, const Volume* volume) {
        const bool is_listed = volume != nullptr && (volume->limits.has_rate_limit() ||
                                                     volume->limits.weight != kDefaultVolumeWeight);
        const VolumeLimits* old_limits = old_table != nullptr ? old_table->find_value(id) : nullptr;
        if (old_limits == nullptr ? !is_listed : is_listed && *old_limits == volume->limits) return;
        if (table == nullptr) table = std::make_shared<Table>(old_table ? *old_table : Table());
        is_listed ? table->insert_or_assign(id, volume->limits) : table->erase(id);
      });
  if (table == nullptr) return old_table;
  return table->empty() ? nullptr : table;
}

}  // namespace symblock
