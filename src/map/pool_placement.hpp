// The map changes that place pool replicas. docs/pool.md describes the replica states.
#pragma once

#include <cstdint>
#include <vector>

#include "map/map_editor.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {

// Call after marking `node` down. Its replicas become retained, and replacements are named.
void evict_pool_replicas(MapEditor& editor, NodeId node);
// The same for the replicas of `node` in the base slices `indexes`. The node may be up.
void evict_pool_replicas(MapEditor& editor, NodeId node, const std::vector<size_t>& indexes);
// Retains the replicas of `node` and names no replacements. Call admit_pool_replicas afterward.
void retain_pool_replicas(MapEditor& editor, NodeId node);

// Call after marking `node` up; a new incarnation is evicted first. Its retained replicas catch up,
// unless `is_storage_new`, in which case they are dropped as destroyed. `may_still_serve` is as for
// drop_retained_copy.
void admit_pool_replicas(MapEditor& editor, NodeId node, bool is_storage_new,
                         bool may_still_serve = false);

// The file of `shard`, whose replicas are all retained, is an old copy. They count as destroyed,
// but stay listed: each catches up with a trusted replica, or is what remains after a loss.
void distrust_pool_replicas(MapEditor& editor, ShardId shard);
// The same for one base slice.
void distrust_pool_replica(MapEditor& editor, size_t base_index, ShardId shard);

// Makes requests for the base slice fail until an operator accepts the loss.
// The snapshots with a cut_version below `intact_cut_limit` are not affected.
void declare_pool_loss(MapEditor& editor, size_t base_index, MapVersion intact_cut_limit = 0);

// Returns the replica on `shard`, which must be listed, and raises the pool epoch.
PoolReplica& edit_pool_replica(MapEditor& editor, size_t base_index, ShardId shard);

// Whether the other replicas have every acknowledged write, and can serve without that of `shard`.
bool can_distrust_replica(const ClusterMap& map, const BaseSlice& base, ShardId shard);
// Treats one damaged replica like that of an old disk, if can_distrust_replica at `pool_epoch`.
Transition make_distrust_transition(ShardId shard, uint32_t base_index, MapVersion pool_epoch);

// Call before erasing `node`, which must be down or have no replicas. Drops its replicas as
// destroyed. Fails, without edits, if it has a replica and `accept_data_loss` is false, or if its
// process `may_still_serve` as a last witness (map/witnesses.hpp).
Result<void> remove_pool_replicas(MapEditor& editor, NodeId node, bool accept_data_loss,
                                  bool may_still_serve);

// Names missing replicas, and starts a bounded number of moves away from draining nodes and
// overloaded shards. Edits nothing if there is nothing to do.
void plan_pool_replicas(MapEditor& editor);

// Changes the target. Names the missing replicas, or chooses those above it.
Result<void> set_pool_replica_count(MapEditor& editor, uint32_t count);
// Whether `base` has more in-sync replicas than the target, and that of `shard` is to stay. The
// last one may have the only disk that works, so it is dropped only once another has stored the
// pool epoch, and reports that with make_caught_up_transition.
bool can_confirm_drop(const ClusterMap& map, const BaseSlice& base, ShardId shard);
Result<void> check_pool_replica_count(uint32_t count);

// Fails if the replicas of a base slice violate an invariant.
Result<void> check_pool_replicas(const ClusterMap& map);

// A shard's statement about its replica at `pool_epoch`.
struct ReplicaReport {
  uint32_t base_index = 0;
  MapVersion pool_epoch = 0;
  uint64_t digest = 0;  // Of its blocks. Required only to set or to check sole_replica_digest.
};

// Advances each replica whose pool epoch is unchanged: from retained to syncing, or to in sync if
// it is syncing or no replica is in sync. Fails with ESTALE if there is none. If the sole replica
// was destroyed, a merged one with another digest makes that a loss.
Transition make_caught_up_transition(ShardId shard, std::vector<ReplicaReport> replicas);

// Whether a merge with a retained replica would follow the destruction of the only in-sync one,
// while a syncing replica can end that state. The merge could revive an interrupted write that a
// new home has shown as absent, so the home waits for the syncing replica.
bool is_awaiting_replacement(const BaseSlice& base);

// A new home may find an interrupted write on the only replica that takes writes, and show it to
// hosts. The replica's digest must first be in the map, so that its destruction counts as a loss
// unless the other replicas have the same blocks.
bool needs_sole_replica_mark(const BaseSlice& base);
// Fails while a second replica is catching up, which the home then waits for. A replacement that
// has no space proposes it too, without a digest.
Transition make_sole_replica_transition(const ReplicaReport& report);
// A purge changes the digest of every replica, so one that is alone then records its own again.
bool can_renew_digest(const BaseSlice& base, ShardId shard);
Transition make_renewed_digest_transition(std::vector<ReplicaReport> sole_replicas);
// After such a replacement's mark, a home loads only while the sole replica has the map's digest.
bool needs_digest_check_at_load(const BaseSlice& base);
// The sole replica has another digest. The first one is recorded, and a later one voids it.
Transition make_changed_digest_transition(const ReplicaReport& sole_replica);
// Whether the sole replica was destroyed beside a replacement. The merging replica then reports its
// digest first, because the replacement's writes would change it.
bool needs_digest_before_merge(const BaseSlice& base);

// Whether homes must wait for BaseSlice::may_use_sole_replica, or for the end of
// has_three_complete_replicas. The remaining replicas may be on machines that are off, and the
// evicted ones can replace them only if they have not served.
bool is_placement_unconfirmed(const BaseSlice& base);
void confirm_pool_placement(MapEditor& editor, size_t base_index);
// Ends that wait for each of `replicas` whose pool epoch is unchanged.
Transition make_confirmation_transition(std::vector<ReplicaReport> replicas);

// Drops the syncing replica of a base slice that is fully redundant at the pool epoch of `target`.
Transition make_move_cancellation_transition(const ReplicaReport& target);
// Whether the partial replica on `shard` is a third one that the base slice can do without.
bool can_cancel_replacement(const ClusterMap& map, const BaseSlice& base, ShardId shard);
// Drops such replicas, because writes need their space.
Transition make_replacement_cancellation_transition(ShardId shard,
                                                    std::vector<ReplicaReport> replicas);

// An intent or a lock of the slice of `key` at `epoch`, written at `write_map_version`, is
// unusable. Declares its base slice lost, unless the slice has changed or a later loss covers that
// data.
Transition make_pool_loss_transition(RoutingKey key, MapVersion epoch, uint64_t write_map_version);

// For a replica whose full file system cannot store what the others have. Retains it if two are in
// sync. If it has failed to merge all the others, one of them does that instead.
Transition make_unwritable_replica_transition(ShardId shard, const ReplicaReport& replica);

}  // namespace symblock
