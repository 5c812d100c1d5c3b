// One shard's copy of a slice: its committed blocks and its log of uncommitted records.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cache/shard_cache.hpp"

namespace symblock {

inline constexpr Timestamp kNoDestageDeadline = Timestamp::max();

// What a process knows of the newest shutdown markers of a range (map/shutdown_markers.hpp).
struct MarkerVersions {
  WriteVersion started_version = 0;  // The pool may have this one, for a part of the range.
  WriteVersion stored_version = 0;   // The pool has at least this one, for all of the range.
  WriteVersion resumed_version = 0;  // This process has proposed to void those up to this one.
};

class CachedSlice {
 public:
  // Creates an empty copy.
  CachedSlice(ShardCache& cache, RoutingKey first_key, RoutingKey last_key);

  // Returns the copies that the previous process left in `cache`, ordered by key. Their dirty
  // blocks are in no particular order. Call once, before any other use of `cache`.
  static std::vector<std::unique_ptr<CachedSlice>> recover_slices(ShardCache& cache);

  [[nodiscard]] RoutingKey get_first_key() const { return range_.first_key; }
  [[nodiscard]] RoutingKey get_last_key() const { return range_.last_key; }
  [[nodiscard]] bool is_in_range(const BlockAddress& address) const {
    const RoutingKey key = get_routing_key(address.volume_id, address.block_index);
    return key >= range_.first_key && key <= range_.last_key;
  }
  // The newest record that this copy and a witness both have. 0 while the copy is incomplete.
  [[nodiscard]] WriteVersion get_shared_version() const { return range_.shared_version; }
  [[nodiscard]] WriteVersion get_last_version() const { return last_version_; }
  // Every record up to this version is committed.
  [[nodiscard]] WriteVersion get_commit_version() const {
    return log_.empty() ? last_version_ : log_.front().header.version - 1;
  }
  // No version up to this one is dirty or preserved, except for control blocks.
  [[nodiscard]] WriteVersion get_clean_version() const {
    const WriteVersion commit_version = get_commit_version();
    return dirty_.empty() ? commit_version : std::min(commit_version, dirty_.front().version - 1);
  }
  [[nodiscard]] size_t get_dirty_count() const { return dirty_index_.get_block_count(); }
  // The dirty and the logged blocks, without auxiliary ones.
  [[nodiscard]] size_t count_unstored_blocks() const {
    return dirty_index_.get_data_block_count() + logged_block_count_;
  }
  [[nodiscard]] const DirtyBlockIndex& get_dirty_index() const { return dirty_index_; }
  [[nodiscard]] SlotArena& get_arena() const { return cache_.arena; }
  [[nodiscard]] RecordList& get_log() { return log_; }
  // Oldest version first, with the preserved ones.
  [[nodiscard]] const SlotList& get_dirty_slots() const { return dirty_; }
  [[nodiscard]] SlotList& get_dirty_slots() { return dirty_; }
  // Control blocks stay cached until they are deleted, and do not count as dirty.
  [[nodiscard]] std::vector<ControlCell> list_control_cells() const;
  // Returns the committed version of a block of this slice, if it is cached.
  [[nodiscard]] std::optional<WriteVersion> find_version(const BlockAddress& address) const;
  // Returns the committed, preserved or logged slot that has this version of a block, or null.
  [[nodiscard]] Slot* find_slot(const BlockAddress& address, WriteVersion version);
  // Whether `slot` is preserved, and either no snapshot has it or a newer dirty version replaces it
  // in all of them. Other copies may have dropped it.
  [[nodiscard]] bool is_obsolete(const Slot& slot) const;
  // When the slice's next destage by age is due. A mirror has it too, so it outlasts a move.
  [[nodiscard]] Timestamp get_destage_deadline() const { return destage_deadline_; }
  void set_destage_deadline(Timestamp deadline) { destage_deadline_ = deadline; }
  [[nodiscard]] MarkerVersions& get_markers() { return markers_; }

  // Appends a record. `fill_block(uint32_t index, MutableByteSpan block)` writes one of its blocks
  // and returns the checksum. Clean blocks may be evicted before it runs.
  LogRecord& append(const RecordHeader& header, auto&& fill_block) {
    LogRecord& record = cache_.records.acquire();
    for (uint32_t index = 0; index < header.get_data_block_count(); ++index) {
      Slot& slot = allocate_slot({header.volume_id, header.first_block + index}, header.version);
      slot.checksum = fill_block(index, cache_.arena.get_data(slot));
      cache_.arena.store_slot(slot, SlotState::kPending);
      record.slots.push_back(slot);
    }
    link_record(record, header, cache_.cells.store_record(CellKind::kLogRecord, header));
    return record;
  }
  LogRecord& append(const RecordView& record);

  // Also raises the last version, for a copy that is complete without any record.
  void raise_shared_version(WriteVersion version);
  // Loads what the next commit needs into the CPU's cache, for the slice that `get_slice` returns
  // for each element. The slices' misses overlap, because each stage runs on all of them in turn.
  static void prefetch_commits(const auto& elements, auto get_slice) {
    for (const auto stage : {&CachedSlice::prefetch_record, &CachedSlice::prefetch_record_parts,
                             &CachedSlice::prefetch_replaced_slot}) {
      for (const auto& element : elements) {
        const CachedSlice* slice = std::invoke(get_slice, element);
        if (slice != nullptr && !slice->log_.empty()) (slice->*stage)();
      }
    }
  }
  // Commits the oldest record of its blocks. They are clean if the pool has them. Preserves the
  // dirty versions that it replaces and that ShardCache::volume_cuts retain.
  void commit_record(LogRecord& record, bool is_in_pool);
  // Applies a deletion. Auxiliary blocks that have been written since then stay.
  void delete_blocks(const RecordHeader& header);
  void truncate_log(WriteVersion last_version);
  // Removes `record` from the log without applying it.
  void release_record(LogRecord& record);

  // Adds blocks and completions that are already committed elsewhere. Takes constant time per
  // block if they arrive newest first.
  void add_committed(const RecordView& record);
  // As add_committed, for an allocated slot that has the contents of `block`.
  void add_committed_slot(Slot& slot, const ListedBlock& block);
  // Returns the control blocks, and then the dirty blocks, oldest first.
  [[nodiscard]] std::vector<ListedBlock> list_blocks() const;
  // Keeps only the dirty and control blocks that another copy's list_blocks has at the same
  // version, and takes back such blocks of dropped copies. A crash meanwhile loses none of those.
  void keep_listed_blocks(std::span<const ListedBlock> blocks);
  // For an incomplete copy. Takes back a dropped copy's slot of `block` if `may_reclaim` is true,
  // and releases the other dropped versions of that address.
  void reclaim_dropped_block(const ListedBlock& block, bool may_reclaim);
  // Caches a block that is not cached and was read from the pool.
  void add_clean(const BlockAddress& address, ByteSpan block, uint32_t checksum);
  // May release `slot`.
  void mark_clean(Slot& slot);
  // For a mirror. Nothing reads its clean blocks, so they are the first to be evicted. Returns
  // false if it has stopped after `max_count` blocks.
  bool mark_clean_through(WriteVersion version, size_t max_count = SIZE_MAX);
  void release_clean_slots();
  // The pool may have lost the blocks below `version`, so none of them stays cached as clean.
  void set_pool_loss_version(WriteVersion version);

  // Moves the keys from `key` on to a new copy. It drops a record with blocks on both sides, which
  // only a copy that was rolled back can have.
  std::unique_ptr<CachedSlice> split_at(RoutingKey key);
  // Takes over the contents of the next range, whose copy must then be destroyed.
  void merge_next(CachedSlice& next);
  // Drops the contents and leaves an incomplete copy. The arena releases the blocks later.
  void clear();
  // Drops the contents and frees the range. The copy must then be destroyed.
  void discard();
  // Releases up to `max_count` dropped blocks of this range, and returns whether none is left. A
  // lookup in the arena would find them, and so would a recovery, so a complete copy has none.
  bool release_dropped_slots(size_t max_count = SIZE_MAX);

 private:
  friend class CacheRecovery;

  struct ControlEntry {
    CellTable::Handle handle;
    ControlCell value;
  };

  CachedSlice(ShardCache& cache, CellTable::Handle handle);

  // Sets `field` in range_ and in the stored cell.
  void store_range_field(uint64_t SliceCell::* field, uint64_t value);
  Slot& allocate_slot(const BlockAddress& address, WriteVersion version);
  void link_record(LogRecord& record, const RecordHeader& header, CellTable::Handle cell);
  void prefetch_record() const;
  void prefetch_record_parts() const;
  void prefetch_replaced_slot() const;
  void preserve_replaced_blocks(const RecordHeader& header, SnapshotCuts cuts);
  void publish_slot(Slot& slot, bool is_clean);
  void release_dirty_slot(Slot& slot);
  void drop_slots();
  // Whether the arena may have slots of `address` that belong to a dropped copy. If so, it has no
  // dirty one of this copy.
  [[nodiscard]] bool may_have_dropped_versions(const BlockAddress& address) const {
    return has_dropped_slots_ && !dirty_index_.has_block(address);
  }
  void release_dropped_versions(const BlockAddress& address);
  // Takes back the dropped slot of `block`. Returns null if there is none.
  Slot* reclaim_listed_slot(const ListedBlock& block);
  void insert_dirty_slot(Slot& slot);
  // Returns null for an address outside the range.
  [[nodiscard]] Slot* find_dirty_slot(const BlockAddress& address) const;
  // Frees the cell of the block's previous version, or `handle` if that is newer.
  void add_control_cell(CellTable::Handle handle);
  void keep_clean_slot(Slot& slot);

  ShardCache& cache_;
  Cell* cell_;
  SliceCell range_;                 // What cell_ has, unless the file is damaged.
  bool has_dropped_slots_ = false;  // The arena may have some in the range.
  RecordList log_;
  size_t logged_block_count_ = 0;  // Without auxiliary blocks.
  WriteVersion last_version_ = 0;
  MarkerVersions markers_;
  WriteVersion pool_loss_version_ = 0;
  SlotList dirty_;
  DirtyBlockIndex dirty_index_;
  SlotList clean_;
  std::map<BlockAddress, ControlEntry> control_cells_;
  Timestamp destage_deadline_ = kNoDestageDeadline;
  CellTable::Handle handle_;
  BlockAddress last_inserted_address_{};  // Of the dirty blocks that were not the newest.
};

// Each writes a record in its wire format and returns the address after it.
std::byte* encode_record(std::byte* output, const SlotArena& arena, const LogRecord& record);
std::byte* encode_slot(std::byte* output, const SlotArena& arena, const Slot& slot);
std::byte* encode_control_cell(std::byte* output, const ControlCell& cell);
// As encode_record, without the blocks.
std::byte* encode_record_prefix(std::byte* output, const LogRecord& record);

inline constexpr size_t kEncodedSlotSize = RecordHeader{.block_count = 1}.get_encoded_size();

}  // namespace symblock
