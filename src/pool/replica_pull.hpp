// Copies to this shard's replica what another replica has and it lacks. Rebuild, catch-up, merge
// and kPoolRecover all use it.
#pragma once

#include "pool/peer_links.hpp"

namespace symblock::pool {

// What the pulls of one shard share.
struct PullResources {
  ShardContext& context;
  PeerLinks& peers;
  RateLimiter limiter{context.scheduler, context.options.rebuild_bytes_per_second};
  uint32_t copying_count = 0;        // Pulls that hold listings and blocks in memory.
  uint64_t pending_block_count = 0;  // New blocks that they have fetched and not committed.
};

struct PullOptions {
  uint32_t base_index = 0;
  MapVersion pool_epoch = 0;  // The pull fails with kStale once the epoch changes.
  // The source is in sync and this replica takes no writes, so whatever it has beyond the source
  // was never acknowledged, and is removed.
  bool is_reverting = false;
  bool is_throttled = false;
  // The pull fails with kNoSpace instead of adding a block, a deletion or a completion record.
  bool is_comparison = false;
};

// On success, the replica durably has everything that `source` had accepted before the call. The
// last differences are from one instant and are committed together, if they fit in one append.
Task<PoolStatus> pull_replica(PullResources& resources, PullOptions options, ShardId source);

// Returns the other replicas that take writes, the in-sync ones first.
std::vector<ShardId> list_active_peers(const BaseSlice& base, ShardId own_shard);

}  // namespace symblock::pool
