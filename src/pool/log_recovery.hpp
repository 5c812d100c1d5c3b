// Formats a pool shard's file, or rebuilds the index from it.
#pragma once

#include "base/result.hpp"
#include "pool/pool_index.hpp"

namespace symblock::pool {

struct OpenedLog {
  Superblock superblock;
  LogPosition end;
  uint64_t replayed_slot_count = 0;
  std::vector<StoredBlock> unreadable_blocks;  // Of the last group.
};

// `initial` has the expected cluster, shard and size, and is stored if the file is empty. Fills the
// empty `segments` and `index`, and leaves everything that they describe durable.
Task<Result<OpenedLog>> open_log(File& file, Superblock initial, SegmentTable& segments,
                                 PoolIndex& index);

}  // namespace symblock::pool
