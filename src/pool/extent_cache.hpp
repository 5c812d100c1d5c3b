// Edits extents, keeps their summaries and the segments' live counts current, and evicts the least
// recently used. It does no I/O: PageLoader reads pages, and append_snapshots writes them.
#pragma once

#include "map/cluster_map.hpp"
#include "pool/block_versions.hpp"
#include "pool/overwritten_blocks.hpp"
#include "pool/pool_options.hpp"
#include "pool/segment_table.hpp"
#include "shard/stored_block_counts.hpp"

namespace symblock::pool {

// The copies of a page in the log, and in the space that is kept for two checkpoints.
inline constexpr int64_t kReservedPageSize = int64_t{3} * kPageCopyCount * kSlotSize;

// Sums over the directory entries.
struct ExtentTotals {
  int64_t block_count = 0;          // Without discarded directories.
  int64_t data_block_count = 0;     // Also without auxiliary blocks.
  int64_t history_block_count = 0;  // With discarded directories, and the slots of trim pages.
  int64_t pageable_count = 0;       // With their history pages.
  int64_t inline_size = 0;   // The bytes of the other extents and of the summaries in a checkpoint.
  int64_t inline_count = 0;  // Those extents.
  int64_t delta_count = 0;
  int64_t delta_size = 0;          // Of their entries.
  int64_t excess_entry_count = 0;  // Their entries beyond half of the most that stay inline.
  int64_t tombstone_size = 0;      // An upper bound of the usable bytes that tombstones take.
  // The trim index is the part of the index that histories and clones' tombstones need beyond one
  // page per smallest pageable number of blocks. It counts as live data.
  int64_t trim_page_size = 0;    // Its expected pages, at kReservedPageSize each.
  int64_t trim_inline_size = 0;  // Its extents without any block, in two checkpoints.
};

class ExtentCache {
 public:
  ExtentCache(SegmentTable& segments, const PoolOptions& options);

  // `map` is at least as new as every entry, and stays valid until the next call.
  void set_map(const ClusterMap& map) { map_ = &map; }
  // Returns the cuts that decide which older versions the extent keeps.
  [[nodiscard]] SnapshotCuts get_cuts(const ExtentKey& key) const;
  // Whether the extent's tombstones hide a parent's blocks, and so are never collected.
  [[nodiscard]] bool keeps_tombstones(const ExtentKey& key) const;
  // Whether only clones read the extent, which therefore keeps no version outside of its cuts.
  [[nodiscard]] bool is_purged(const ExtentKey& key) const;
  // Whether the extent cannot become resident before the first set_map. Pruning is not logged, so
  // an older map would drop entries that a snapshot needs, or restore those whose slots are reused.
  [[nodiscard]] bool is_awaiting_map(const CachedExtent& extent) const;

  [[nodiscard]] const ExtentTotals& get_totals() const { return totals_; }
  OverwrittenBlocks& get_overwritten_blocks() { return overwritten_blocks_; }
  [[nodiscard]] const OverwrittenBlocks& get_overwritten_blocks() const {
    return overwritten_blocks_;
  }
  // Since the caller last cleared them. Auxiliary blocks do not count.
  BlockCountChanges& get_block_count_changes() { return block_count_changes_; }
  // Also counts a fraction of a page for each extent that is close to needing one, so that no new
  // block raises the result by much.
  [[nodiscard]] uint64_t count_expected_pages() const {
    return totals_.pageable_count + totals_.excess_entry_count / (max_inline_entry_count_ / 2 + 1);
  }
  // The memory of the directories, the summaries and the extents without pages.
  [[nodiscard]] uint64_t estimate_unevictable_bytes() const {
    constexpr int64_t kInlineExtentSize = 200;  // Beside its bytes in a checkpoint.
    constexpr int64_t kDirectoryEntrySize = 75;
    return totals_.inline_size + totals_.inline_count * kInlineExtentSize +
           totals_.pageable_count * kDirectoryEntrySize;
  }
  // In pages. Pinned extents may exceed it.
  [[nodiscard]] size_t get_capacity() const { return capacity_; }
  [[nodiscard]] size_t get_dirty_count() const { return dirty_page_count_; }
  // An extent with few entries stays resident, and is stored inline by checkpoints. So does an
  // auxiliary one, which is short-lived and which the recovery of a slice lists.
  [[nodiscard]] bool is_pageable(const CachedExtent& extent) const {
    return !is_auxiliary_block(extent.key.first_block) &&
           extent.contents.get_block_count() + extent.contents.get_tombstones().size() +
                   extent.get_history().size() >
               max_inline_entry_count_;
  }

  // Returns an upper bound of the pages that the resident `extent`, or a null one, gains by a trim
  // that moves `moved_count` entries into its history.
  [[nodiscard]] uint32_t estimate_trim_pages(const CachedExtent* extent,
                                             uint32_t moved_count) const;

  // Adds the extent if it is missing. It is neither evicted nor erased until unpin_extent.
  CachedExtent& pin_extent(ExtentDirectory& directory, const ExtentKey& key);
  void unpin_extent(CachedExtent& extent);

  // Defers the operation unless the extent is resident.
  void apply_operation(CachedExtent& extent, const BlockOperation& operation);
  // Makes the extent resident, prunes its history, and applies its deferred operations.
  void install_contents(CachedExtent& extent, Extent contents, HistoryEntries history = {});
  // Likewise for an extent without a page, with the contents that the replay has restored.
  void install_restored_contents(CachedExtent& extent);
  // Empties the extent and forgets its page. If it is counted and not resident, its blocks' slots
  // leak: they stay counted until their segments are collected.
  void clear_extent(CachedExtent& extent);
  [[nodiscard]] bool has_leaked_slots() const { return has_leaked_slots_; }
  void discard_directory(ExtentDirectory& directory) {
    directory.is_discarded = true;
    totals_.block_count -= directory.block_count;
    totals_.data_block_count -= directory.data_block_count;
  }

  // These require a resident extent.
  // Also those of the history. Keeps those that hide older data.
  void collect_tombstones(CachedExtent& extent, WriteVersion floor);
  // Drops the entries that no snapshot needs.
  void prune_history(CachedExtent& extent);
  void set_pages(CachedExtent& extent, const PageLocation& page,
                 std::vector<HistoryPage> history_pages = {});
  void count_slots(CachedExtent& extent);
  // Whether its next snapshot may be a delta instead of a page.
  [[nodiscard]] bool can_store_delta(const CachedExtent& extent) const;

  // Replaces the stored delta of `entry`, which is that of `key`. A new page removes it.
  void set_delta(ExtentDirectory& directory, const ExtentKey& key, DirectoryEntry& entry,
                 ByteSpan delta);

  // During a replay all operations are deferred, since a later snapshot may be their base.
  // These restore a snapshot that includes the groups up to `sequence`.
  void restore_page(ExtentDirectory& directory, DirectoryEntry& entry, PageListing listing,
                    uint64_t sequence);
  void restore_inline(CachedExtent& extent, Extent contents, HistoryEntries history,
                      uint64_t sequence);
  void end_replay() { is_replaying_ = false; }
  [[nodiscard]] bool is_replaying() const { return is_replaying_; }

  // Returns extents whose pages should be written now, until they have `max_count` pages.
  [[nodiscard]] std::vector<CachedExtent*> list_writeback_extents(size_t max_count) const;
  // Returns false if it stopped at `max_count` evictions.
  bool evict_extents(size_t max_count);

 private:
  // Calls `edit(DirectoryEntry&)`, and then updates the summary from the contents.
  void edit_extent(CachedExtent& extent, auto&& edit);
  // `sign` is 1 to add the entry to the sums, and -1 to subtract it.
  void update_totals(ExtentDirectory& directory, const ExtentKey& key, const DirectoryEntry& entry,
                     int64_t sign);
  void add_trim_index(ExtentDirectory& directory, int64_t page_size, int64_t inline_size);
  VersionSummary& edit_summary(const CachedExtent& extent, DirectoryEntry& entry) const;
  void update_summary(const CachedExtent& extent, DirectoryEntry& entry,
                      uint32_t collectable_count) const;
  void assign_entries(CachedExtent& extent, const ExpandedExtent& entries);
  // Applies `operation`, unless it is null, and prunes the blocks of `range`.
  void edit_versions(CachedExtent& extent, IndexRange range, const BlockOperation* operation);
  // Adjusts the live counts after `operation`, which may be null, has changed a block's entries.
  void replace_versions(const CachedExtent& extent, uint32_t index, const VersionList& previous,
                        const VersionList& next, const BlockOperation* operation);
  void finish_installation(CachedExtent& extent);
  [[nodiscard]] bool keeps_overwritten_blocks(const BlockOperation& operation) const;
  size_t& get_page_count(const CachedExtent::Queue& queue) {
    return &queue == &dirty_queue_ ? dirty_page_count_ : clean_page_count_;
  }
  void replace_page(const DirectoryEntry& entry, const PageLocation& previous_page,
                    const PageLocation& next_page);
  void replace_slot(const DirectoryEntry& entry, uint32_t previous_slot, uint32_t next_slot);
  void put_blocks(CachedExtent& extent, const BlockOperation& operation);
  void keep_overwritten_blocks(const CachedExtent& extent, const BlockOperation& operation);

  SegmentTable& segments_;
  const ClusterMap* map_ = nullptr;
  size_t capacity_;
  size_t max_inline_entry_count_;
  uint64_t max_delta_memory_;
  bool is_replaying_ = true;
  bool has_leaked_slots_ = false;
  uint64_t last_replayed_sequence_ = 0;
  OverwrittenBlocks overwritten_blocks_{segments_};
  ExtentTotals totals_;
  BlockCountChanges block_count_changes_;
  // The loaded, pageable and unpinned extents, least recently used first.
  CachedExtent::Queue clean_queue_;
  CachedExtent::Queue dirty_queue_;
  size_t clean_page_count_ = 0;
  size_t dirty_page_count_ = 0;
};

// Holds pins until it is destroyed.
class ExtentPins {
 public:
  explicit ExtentPins(ExtentCache& cache) : cache_(cache) {}
  ExtentPins(const ExtentPins&) = delete;
  ExtentPins& operator=(const ExtentPins&) = delete;
  ~ExtentPins() {
    for (CachedExtent* extent : extents_) cache_.unpin_extent(*extent);
  }

  CachedExtent& pin_extent(ExtentDirectory& directory, const ExtentKey& key) {
    return *extents_.emplace_back(&cache_.pin_extent(directory, key));
  }
  [[nodiscard]] std::span<CachedExtent* const> get_extents() const { return extents_; }

 private:
  ExtentCache& cache_;
  std::vector<CachedExtent*> extents_;
};

}  // namespace symblock::pool
