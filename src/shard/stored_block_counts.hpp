// The blocks that a pool shard stores of each volume, for its control loop.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <unordered_map>

#include "base/types.hpp"

namespace symblock {

// The key under which the blocks that only a volume's snapshots need are counted.
constexpr VolumeId get_history_key(VolumeId id) { return id | VolumeId{1} << 63; }

using BlockCountChanges = std::unordered_map<VolumeId, int64_t>;

class StoredBlockCounts {
 public:
  // Applies and clears `changes`. It never waits: during a read they remain for the next call.
  void try_apply_changes(BlockCountChanges& changes) {
    if (changes.empty()) return;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    for (const auto& [id, change] : changes) {
      int64_t& count = counts_[id];
      count += change;
      if (count == 0) counts_.erase(id);
    }
    changes = BlockCountChanges();  // Frees the buckets too, which clear would visit each time.
  }

  // Only for the thread that applies the changes.
  [[nodiscard]] uint64_t get_count(VolumeId id) const {
    const auto entry = counts_.find(id);
    return entry == counts_.end() ? 0 : entry->second;
  }

  void add_counts_to(std::map<VolumeId, uint64_t>& sums) const {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, count] : counts_) sums[id] += count;
  }

 private:
  mutable std::mutex mutex_;
  std::unordered_map<VolumeId, int64_t> counts_;
};

}  // namespace symblock
