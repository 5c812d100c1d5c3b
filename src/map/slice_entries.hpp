// The cluster map's entries for slices, their cached copies and their pool replicas.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/types.hpp"
#include "block/routing.hpp"
#include "map/node_entries.hpp"

namespace symblock {

// A shard's cached copy of a slice.
struct CacheCopy {
  ShardId shard;
  // The map version that added the copy. A shard discards what it held of the range before.
  MapVersion since_epoch = 0;
  // Only for a retained copy of a slice without a home: the newest write that the copy shared with
  // a witness, as reported by its shard. 0 until reported.
  WriteVersion shared_version = 0;
  MapVersion in_sync_epoch = 0;  // When it stopped syncing. See get_complete_epoch.

  friend bool operator==(const CacheCopy&, const CacheCopy&) = default;
};

struct Placement {
  ShardId home;
  ShardId mirror;

  friend bool operator==(const Placement&, const Placement&) = default;
};

// A range of routing keys and its cached copies. No node has two copies of one slice, except that
// the syncing copy may be a retained copy, or on another shard of the mirror's node.
struct Slice {
  static constexpr size_t kRequiredFieldCount = 15;

  RoutingKey first_key = 0;
  RoutingKey last_key = 0;
  MapVersion epoch = 0;  // The map version at which this entry last changed.
  // The home, the mirror and the syncing copy are on nodes that are up.
  std::optional<CacheCopy> home;
  std::optional<CacheCopy> mirror;   // In sync.
  std::optional<CacheCopy> syncing;  // Replaces the mirror once it is in sync.
  std::vector<CacheCopy> retained;   // Empty if there is a mirror or the slice is clean.
  bool may_be_dirty = false;
  // The home is a former retained copy. It serves nothing, destages, and marks the slice clean.
  bool is_recovering = false;
  // The map version at which every cached copy of this dirty range was last found destroyed.
  MapVersion loss_version = 0;
  // Requests that the home completes once no record or lock prevents it.
  std::vector<RoutingKey> split_keys;  // Ascending. Each is to start a new slice.
  bool merges_with_next = false;
  std::optional<Placement> target;  // Of a move that has steps left (map/move_transitions.hpp).
  // The retained copies may have dirty blocks that the pool has lost and the home has dropped as
  // clean. Reads wait, since a takeover would bring those blocks back.
  bool has_pre_loss_copies = false;
  // Shutdown markers up to this version are void (map/shutdown_markers.hpp).
  WriteVersion void_marker_version = 0;
  // The map version of its first interim home (map/interim_homes.hpp), or 0 once it is clean.
  MapVersion interim_version = 0;
  // Its last home or mirror was dropped, and may still run beside the other (map/witnesses.hpp).
  bool has_dropped_witness = false;

  friend bool operator==(const Slice&, const Slice&) = default;
};

enum class ReplicaState : uint8_t {
  kInSync,    // Takes writes and serves reads.
  kSyncing,   // Takes writes.
  kRetained,  // Gets no requests from homes.
};

// A disk that has returned after a crash, and may have been rolled back to a moment after its last
// record (map/replica_verification.hpp).
struct UnverifiedDisk {
  SequenceNumber found;             // Has the start version of the process that crashed.
  MapVersion recorded_version = 0;  // The record covers the replies from before this map version.

  friend bool operator==(const UnverifiedDisk&, const UnverifiedDisk&) = default;
};

// A replica that was unverified when it was merged.
struct MergeSource {
  ShardId shard;
  SequenceNumber found;
};

struct PoolReplica {
  static constexpr size_t kRequiredFieldCount = 8;

  ShardId shard;
  ReplicaState state = ReplicaState::kSyncing;
  // The map version that added the replica. A shard discards what it held of the range before.
  MapVersion since_epoch = 0;
  // The map version at which it stopped taking writes, if it is retained, or has been in sync and
  // is syncing again.
  MapVersion retained_epoch = 0;
  bool was_last_in_sync = false;   // Retained, and no write has been acknowledged without it.
  bool is_rolled_back = false;     // Retained, and counted as destroyed: its disk is an old copy.
  bool was_never_in_sync = false;  // Retained, and was an unfinished copy. See is_partial.
  std::optional<UnverifiedDisk> unverified{};  // Only if it is retained.
  // Retained, and two others have since served in sync without it. It only shortens a catch-up.
  bool is_outdated = false;
  // Unless it is in sync: it has all blocks of the snapshots with a lower cut_version.
  MapVersion durable_cut_limit = 0;

  friend bool operator==(const PoolReplica&, const PoolReplica&) = default;
};

// The cut versions from `first` to below `limit`.
struct CutRange {
  MapVersion first = 0;
  MapVersion limit = 0;

  friend bool operator==(const CutRange&, const CutRange&) = default;
};

struct BaseSlice {
  static constexpr size_t kRequiredFieldCount = 11;

  MapVersion pool_epoch = 0;  // The map version at which pool_replicas last changed.
  std::vector<PoolReplica> pool_replicas;
  std::vector<Slice> slices;  // Ordered by key, and covering the base slice's range.
  // Pool replicas whose disks were destroyed since the base slice last had two in sync.
  uint32_t destroyed_replica_count = 0;
  // The map version at which every pool replica of some data was last found destroyed.
  MapVersion pool_loss_version = 0;
  // The digest of the only replica that a new home has loaded from, until a retained one takes
  // writes or a replacement ends.
  std::optional<uint64_t> sole_replica_digest;
  // False from the eviction of one of two in-sync replicas, until a replica that is alone reports
  // that it runs. Meanwhile no single replica takes a write or confirms a read.
  bool may_use_sole_replica = true;
  // Of the last merge. The count is its destroyed_replica_count, plus the sources that have since
  // been found rolled back.
  std::vector<MergeSource> merge_sources{};
  uint32_t merge_destroyed_count = 0;
  // With sole_replica_digest: the replacement has no space, so a load copies nothing to it.
  bool loads_without_replacement = false;
  // The map version that ended the last pool epoch with two active replicas, or 0 if unknown.
  MapVersion writable_end_version = 0;
  // From the eviction of one of three in-sync replicas, until one that is in sync reports that it
  // runs. Meanwhile no write is acknowledged, so each of the three stays complete.
  bool has_three_complete_replicas = false;
  // A replica in destroyed_replica_count may still run and confirm requests (map/witnesses.hpp).
  bool has_dropped_witness = false;
  // The cuts up to pool_loss_version whose snapshots have survived every loss. Ascending.
  std::vector<CutRange> intact_cuts{};
};

// Whether `predicate` holds for the home, the mirror, the syncing copy or a retained copy.
template <typename Predicate>
bool has_copy_if(const Slice& slice, Predicate predicate) {
  return (slice.home && predicate(*slice.home)) || (slice.mirror && predicate(*slice.mirror)) ||
         (slice.syncing && predicate(*slice.syncing)) ||
         std::any_of(slice.retained.begin(), slice.retained.end(), predicate);
}

// Returns the map version from which `copy` recognizes duplicates. It lacks the completion records
// of requests that were answered earlier, so it must refuse writes in older frames.
constexpr MapVersion get_complete_epoch(const CacheCopy& copy) {
  return std::max(copy.since_epoch, copy.in_sync_epoch);
}

inline bool has_copy_on_node(const Slice& slice, NodeId node) {
  return has_copy_if(slice, [node](const CacheCopy& copy) { return copy.shard.node == node; });
}

// Returns the number of consecutive blocks, starting with the one at `key`, that lie in both
// `slice` and that block's extent.
constexpr uint32_t count_blocks_in_slice(const Slice& slice, RoutingKey key) {
  const RoutingKey last_extent_key = key | (kBlocksPerExtent - 1);
  return static_cast<uint32_t>(std::min(slice.last_key, last_extent_key) - key + 1);
}

// As count_blocks_in_slice, but also stops at a requested split, which no new record may cross.
constexpr uint32_t count_blocks_in_record(const Slice& slice, RoutingKey key) {
  const uint32_t block_count = count_blocks_in_slice(slice, key);
  const auto split_key = std::upper_bound(slice.split_keys.begin(), slice.split_keys.end(), key);
  return split_key == slice.split_keys.end()
             ? block_count
             : static_cast<uint32_t>(std::min<uint64_t>(block_count, *split_key - key));
}

}  // namespace symblock
