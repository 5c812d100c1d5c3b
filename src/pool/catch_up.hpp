// Follows the map: discards dropped replicas, and brings retained and syncing ones up to date.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "pool/replica_pull.hpp"

namespace symblock::pool {

// Returns the retained replicas that may have a write that this shard's replica lacks. Requires
// that none is in sync.
std::vector<ShardId> list_unmerged_replicas(const ShardContext& context, uint32_t base_index);

class CatchUp {
 public:
  explicit CatchUp(PullResources& resources) : resources_(resources), context_(resources.context) {}

  // `previous` is null if the shard was not serving.
  void handle_map(const ClusterMap* previous);
  void handle_tick();
  // Makes the replica compare itself with the others again before it asks to be in sync. Returns
  // false if it has asked already, or if the sole replica's digest relies on it for later loads.
  bool repeat_comparison(uint32_t base_index);
  // Call it after a load has read the replica. Fails, and corrects the map, if the load may show
  // what neither the replacement nor the map's sole_replica_digest covers.
  Task<PoolStatus> check_marked_digest(uint32_t base_index, MapVersion map_version);

 private:
  struct Job {
    MapVersion pool_epoch = 0;
    uint64_t repeat_count = 0;
    bool is_queued = false;
  };

  struct JobQueue {
    std::deque<uint32_t> base_indexes;
    uint32_t worker_count = 0;
  };

  void confirm_sole_replicas();
  Task<> renew_digests();
  void update_job(uint32_t base_index);
  void enqueue_job(JobQueue& queue, uint32_t base_index);
  Task<> prepare_replicas();
  Task<> discard_obsolete_replicas();
  Task<> drop_lost_extents();
  Task<> run_worker(JobQueue& queue);
  void handle_blocked_copy(uint32_t base_index);
  Task<PoolStatus> catch_up_replica(uint32_t base_index, MapVersion pool_epoch);
  // Returns nothing if the replica must wait for another pool epoch.
  [[nodiscard]] std::optional<std::vector<ShardId>> list_sources(uint32_t base_index) const;

  PullResources& resources_;
  ShardContext& context_;
  std::set<uint32_t> unprepared_indexes_;
  std::set<uint32_t> unconfirmed_indexes_;  // Of sole replicas without a proposed confirmation.
  std::set<uint32_t> purged_indexes_;  // Of sole replicas whose digest a purge may have changed.
  uint64_t deleted_volume_count_ = 0;
  bool is_renewing_ = false;
  bool is_preparing_ = false;
  bool is_discarding_ = false;
  bool is_dropping_ = false;
  std::map<uint32_t, Job> jobs_;  // Until the replica has caught up.
  // Copies may wait for space that only the end of a merge releases.
  JobQueue merge_queue_;
  JobQueue copy_queue_;
  std::vector<ReplicaReport> caught_up_replicas_;
  Timestamp next_proposal_time_{0};
};

}  // namespace symblock::pool
