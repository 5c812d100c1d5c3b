// Tells the other shards of a controller which volumes this one need not flush.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/types.hpp"

namespace symblock {

// Any thread may call is_clean. Only the table's shard calls the rest. A collision evicts a volume.
class CleanVolumeTable {
 public:
  // Whether the shard has adopted exactly `map_version`, and the pool has every write of the volume
  // that its homes have acknowledged.
  [[nodiscard]] bool is_clean(VolumeId volume_id, MapVersion map_version) const {
    // In the other order, the entry could describe a later map that has moved a home away.
    const uint64_t entry = entries_[volume_id % kEntryCount].load();
    const Versions versions = versions_.load();
    return versions.adopted_version == map_version && entry == make_entry(volume_id, versions);
  }

  // Requires that no home has a dirty block or an inherited record of the volume.
  void add_volume(VolumeId volume_id) {
    entries_[volume_id % kEntryCount].store(make_entry(volume_id, versions_.load()),
                                            std::memory_order_release);
  }
  // Call it before a home acknowledges a write that is only in the caches.
  void remove_volume(VolumeId volume_id) {
    std::atomic<uint64_t>& entry = entries_[volume_id % kEntryCount];
    if (entry.load(std::memory_order_relaxed) != 0) entry = 0;
  }
  // A new home may have any volume's dirty blocks, so it empties the table.
  void adopt_map(MapVersion map_version, bool has_new_home) {
    const MapVersion home_version = versions_.load().home_version;
    versions_ = {map_version, has_new_home || home_version == 0 ? map_version : home_version};
  }

 private:
  static constexpr size_t kEntryCount = 16384;

  struct alignas(uint64_t) Versions {
    MapVersion adopted_version;
    MapVersion home_version;  // The map version that last emptied the table.
  };

  // Volume IDs have 40 bits, of which the entry's index has the lowest 14.
  static uint64_t make_entry(VolumeId volume_id, Versions versions) {
    return volume_id / kEntryCount << 32 | versions.home_version;
  }

  std::atomic<Versions> versions_{};
  std::array<std::atomic<uint64_t>, kEntryCount> entries_{};
};

}  // namespace symblock
