#pragma once

#include <cstdint>

#include "base/types.hpp"
#include "block/storage_limits.hpp"

namespace symblock {

// Work that does not fit into the `budget` of one event loop step continues after `pause`.
struct StepLimit {
  Duration budget = std::chrono::microseconds(250);
  Duration pause = std::chrono::microseconds(1);
};

// PoolOptions::page_delta_bytes per byte of the index cache.
inline constexpr uint64_t kPageDeltaCacheRatio = 2;

struct PoolOptions {
  // Bounds the wait for another replica. Retry intervals are fractions of it.
  Duration failure_timeout = std::chrono::milliseconds(500);
  // An idle shard writes its superblock this often, which detects a stalled disk.
  Duration disk_probe_interval = std::chrono::seconds(1);
  // The log written between two checkpoints, which a restart reads. Raised to 8 times the size of
  // a checkpoint but not above 3 GiB, and limited to 1/16 of the capacity.
  uint64_t checkpoint_interval_bytes = uint64_t{256} << 20;
  // Limit this shard's background copying from other replicas, and its scrubbing.
  uint64_t rebuild_bytes_per_second = uint64_t{400} << 20;
  uint64_t scrub_bytes_per_second = uint64_t{100} << 20;
  // The running time between the starts of automatic scrubs, summed over restarts.
  Duration scrub_interval = std::chrono::hours(7 * 24);
  // The number of differing extents that one comparison with another replica lists.
  uint32_t max_compared_extent_count = 32;
  uint32_t reply_page_size = kExtentSize;  // Lower only in tests.
  uint64_t index_cache_bytes = kDefaultIndexCacheSize;
  // Bounds the memory for the changes of index pages that are stored as deltas.
  uint64_t page_delta_bytes = kPageDeltaCacheRatio * kDefaultIndexCacheSize;
  // Bounds the part of the index that cannot be evicted. Near it, the shard's capacity falls.
  uint64_t max_index_memory_bytes = UINT64_MAX;
  // An extent with at most this many blocks and runs of tombstones gets no page.
  uint32_t max_inline_entry_count = 32;
  StepLimit step_limit;
  bool is_file_preallocated = false;  // Otherwise free segments return to the file system.
};

}  // namespace symblock
