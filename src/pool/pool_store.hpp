// A pool shard's storage: the log, its index, space accounting, checkpoints and garbage collection.
#pragma once

#include <set>
#include <utility>

#include "base/log_limiter.hpp"
#include "base/result.hpp"
#include "pool/file_allocator.hpp"
#include "pool/host_activity.hpp"
#include "pool/index_sweeper.hpp"
#include "pool/log_writer.hpp"
#include "pool/monitored_file.hpp"
#include "pool/paced_file.hpp"
#include "pool/pool_options.hpp"
#include "shard/control_port.hpp"

namespace symblock::pool {

// Extents, by base index, in which a block failed its checksum or could not be read.
using SuspectExtents = std::set<ExtentId>;

class SegmentCollection;

class PoolStore {
 public:
  PoolStore(File& file, Scheduler& scheduler, ShardMetrics& metrics, const PoolOptions& options);

  // Returns the disk ID.
  Task<Result<uint64_t>> open(uint64_t cluster_id, uint32_t shard_index);
  // Starts checkpoints and garbage collection, which wait for the first map.
  void set_map(MapPointer map);
  // Runs after each batch of events.
  void flush();
  void handle_tick();

  File& get_file() { return file_; }
  // For transfers that no host waits for.
  File& get_background_file() { return background_file_; }
  HostActivity& get_host_activity() { return host_activity_; }
  PoolIndex& get_index() { return index_; }
  PageLoader& get_loader() { return loader_; }
  IndexSweeper& get_sweeper() { return sweeper_; }
  LogWriter& get_log() { return log_; }
  [[nodiscard]] uint64_t get_slot_count() const { return segments_.get_slot_count(); }
  [[nodiscard]] const SegmentTable& get_segments() const { return segments_; }

  // The largest append for which has_space becomes true.
  [[nodiscard]] uint64_t get_max_append_slot_count() const;
  // Whether an append can be made now. Otherwise a commit or garbage collection will allow it.
  [[nodiscard]] bool has_space(uint64_t slot_count, bool is_urgent) const;
  // Also waits for the CPU time of the append.
  Task<> wait_for_space(uint64_t slot_count, Duration cost = {});
  // Afterward a restart reads no metadata that was written before the call.
  Task<> wait_for_new_checkpoint();
  // The blocks of volumes, and the space of the trim index (ExtentTotals), which every limit counts
  // like them.
  [[nodiscard]] uint64_t count_data_blocks() const;
  // One replica's part of them.
  [[nodiscard]] uint64_t count_replica_blocks(const Replica& replica) const;
  // Whether the number of live blocks may grow by `block_count`. Urgent writes and auxiliary blocks
  // have a reserve.
  [[nodiscard]] bool can_grow(uint64_t block_count, bool is_urgent) const;
  // The limit beside partial replicas, which may take all that can_grow allows.
  [[nodiscard]] bool can_store_promised_blocks(uint64_t block_count) const;
  // Whether only the trim index may keep can_grow from allowing `block_count`, and the log has its
  // headroom, or garbage collection can still restore that.
  [[nodiscard]] bool can_grow_beside_trim_index(uint64_t block_count) const;
  // Whether garbage collection runs for lack of free segments.
  [[nodiscard]] bool is_space_short() const;
  [[nodiscard]] bool is_almost_full() const;
  // Whether the index's memory, and not the file, limits the capacity.
  [[nodiscard]] bool is_limited_by_memory() const {
    return get_usable_slot_count() == get_memory_block_limit();
  }
  // Whether hosts may only overwrite.
  [[nodiscard]] bool is_full() const;
  // An upper bound of the share of the file that tombstones make unusable.
  [[nodiscard]] uint64_t get_tombstone_percent() const {
    return index_.get_cache().get_totals().tombstone_size * 100 / file_.get_size();
  }
  // The blocks of volumes that the controllers may reserve. Never 0, so that overwrites keep a
  // usable share of the caches.
  [[nodiscard]] uint64_t count_reservable_data_blocks() const;
  // The same, together with the payloads of intents.
  [[nodiscard]] uint64_t count_reservable_blocks() const;

  // The overwritten blocks that may stay without stopping garbage collection.
  [[nodiscard]] uint64_t get_overwritten_block_limit() const;

  // The scrubber then repairs the block from another replica.
  void report_damaged_block(const StoredBlock& block) {
    suspect_extents_.insert(get_extent_id(block));
  }
  SuspectExtents take_suspect_extents() { return std::exchange(suspect_extents_, {}); }
  [[nodiscard]] const SuspectExtents& get_suspect_extents() const { return suspect_extents_; }
  // Appends what empties the replica's extents whose pages are lost.
  void drop_lost_extents(uint32_t base_index);

  // Raises the fields of a replica's state. Appends one operation if any changes.
  void raise_state(uint32_t base_index, const StoredReplicaState& minimum);

 private:
  [[nodiscard]] uint64_t get_checkpoint_slot_count() const;
  [[nodiscard]] uint64_t get_checkpoint_slot_count(uint64_t page_count) const;
  [[nodiscard]] uint64_t get_checkpoint_interval() const;
  [[nodiscard]] uint64_t get_reserved_slot_count() const;
  [[nodiscard]] uint64_t get_headroom_slot_count() const;
  // The slots that `page_count` index pages take, with the reserve for two checkpoints.
  [[nodiscard]] uint64_t get_index_slot_count(uint64_t page_count) const;
  [[nodiscard]] uint64_t get_trim_index_slot_count() const;
  // The live blocks that max_index_memory_bytes allows if the others are as sparse as the stored.
  [[nodiscard]] uint64_t get_memory_block_limit() const;
  // With auxiliary blocks.
  [[nodiscard]] uint64_t count_live_blocks() const;
  [[nodiscard]] uint64_t get_usable_slot_count(uint64_t page_count) const;
  // With the index pages that a few more blocks would need. Writes are admitted by this count.
  [[nodiscard]] uint64_t get_usable_slot_count() const;
  // Both count only the blocks of volumes.
  [[nodiscard]] uint64_t count_blocks_below(uint64_t percent) const;
  [[nodiscard]] bool is_usage_above(uint64_t percent) const;

  [[nodiscard]] uint64_t get_max_group_slot_count() const;
  [[nodiscard]] bool should_pace_log() const;
  [[nodiscard]] bool should_pace_background() const;
  [[nodiscard]] bool has_background_space() const;
  [[nodiscard]] bool can_write_pages() const;
  [[nodiscard]] bool should_write_pages() const;

  void publish_usage();
  Task<> write_pages();
  void shrink_cache();
  Task<> count_live_slots();
  void raise_restart_reserve();
  void start_maintenance();
  Task<> run_checkpoint();
  Task<> run_collection(uint32_t segment);
  // Appends one pass of at most `slot_count` slots. Returns false if a page fails, or if history
  // pages find no space.
  Task<bool> relocate_parts(SegmentCollection& collection, uint64_t slot_count);
  // Returns false if the segment still has live slots.
  Task<bool> relocate_segment(uint32_t segment, SegmentCollection& collection);
  Task<> probe_disk();

  MonitoredFile file_;
  Scheduler& scheduler_;
  ShardMetrics& metrics_;
  const PoolOptions& options_;
  HostActivity host_activity_{scheduler_};
  PacedFile background_file_{file_, [this] { return should_pace_background(); }};
  PacedFile log_file_{file_, [this] { return should_pace_log(); }};
  SegmentTable segments_;
  PoolIndex index_;
  PageLoader loader_;
  IndexSweeper sweeper_;
  LogWriter log_;
  FileAllocator allocator_{
      background_file_,
      scheduler_,
      segments_,
      log_,
      host_activity_,
      options_.is_file_preallocated ? std::nullopt : std::optional(10 * options_.failure_timeout)};

  bool is_started_ = false;
  bool is_checkpointing_ = false;
  bool is_checkpoint_requested_ = false;
  bool is_writing_pages_ = false;
  uint64_t restart_slot_count_ = 0;  // Kept free for the writes after a restart.
  uint32_t collection_count_ = 0;
  uint32_t reading_collection_count_ = 0;
  std::optional<BufferPool> segment_buffers_;  // Once the log is open.
  uint64_t tick_count_ = 0;
  // Victims are chosen only after a commit or a tick, because that scans many segments.
  bool is_maintenance_due_ = false;
  uint64_t maintained_slot_count_ = 0;
  // LogWriter::get_committed_slot_count at the last checkpoint; negative after a replay.
  int64_t checkpointed_slot_count_ = 0;
  uint64_t counted_failure_count_ = 0;
  Timestamp next_probe_time_;
  LogLimiter read_error_log_limiter_;
  SuspectExtents suspect_extents_;
};

}  // namespace symblock::pool
