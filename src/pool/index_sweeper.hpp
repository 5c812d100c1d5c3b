// Work that visits many extents, in steps of bounded length.
#pragma once

#include <functional>

#include "pool/page_loader.hpp"

namespace symblock::pool {

class IndexSweeper {
 public:
  using Visitor = std::function<void(CachedExtent&)>;

  IndexSweeper(Scheduler& scheduler, PoolIndex& index, PageLoader& loader)
      : scheduler_(scheduler), index_(index), loader_(loader) {}

  // Loads and visits every extent that exists throughout the call. Retries pages that fail.
  Task<> visit_extents(Visitor visit);
  // Applies the replica's deferred operations and removes its deleted volumes. On success, its
  // directory is exact and, with `loads_tombstones`, its extents with tombstones are resident until
  // the caller next suspends.
  Task<bool> update_directory(uint32_t base_index, bool loads_tombstones = false);

  // Starts releasing discarded replicas, deleted volumes, the histories of deleted snapshots, and
  // the tombstones up to the floors.
  void start_sweep();
  // A replay may apply a put again that only a tombstone rejects, so a checkpoint must have all.
  void set_checkpointing(bool is_checkpointing) { is_checkpointing_ = is_checkpointing; }
  // Whether deleted volumes or discarded replicas may still have live slots.
  [[nodiscard]] bool has_obsolete_extents() const;
  // The same for only the volumes, which the map no longer has.
  [[nodiscard]] bool has_purged_volumes() const {
    return swept_volume_count_ != index_.get_deleted_volume_count();
  }

 private:
  Task<> visit_replicas(std::map<uint32_t, Replica>::iterator& next_replica, const Visitor& visit);
  Task<> sweep_replicas();
  Task<> release_discarded_directories();
  Task<> clear_extents(const ExtentPins& pins);
  Task<> remove_deleted_volumes(Replica& replica);
  Task<> prune_histories(Replica& replica);
  Task<> collect_tombstones(Replica& replica);
  [[nodiscard]] bool can_collect_tombstones(const Replica& replica) const;
  // Loads the extents, and waits for the CPU time to edit them. Returns false if a page fails.
  Task<bool> prepare_step(const ExtentPins& pins);

  Scheduler& scheduler_;
  PoolIndex& index_;
  PageLoader& loader_;
  bool is_sweeping_ = false;
  bool is_checkpointing_ = false;
  uint32_t next_base_index_ = 0;
  // PoolIndex::get_deleted_volume_count at the start of the current and the last complete pass.
  uint64_t sweeping_volume_count_ = 0;
  uint64_t swept_volume_count_ = 0;
};

}  // namespace symblock::pool
