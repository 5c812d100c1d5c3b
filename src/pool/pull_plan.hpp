// Decides what a replica must store and erase to agree with the listing of another.
#pragma once

#include "pool/pool_index.hpp"

namespace symblock::pool {

// Operations that bring some extents up to date, to be committed together.
struct PullChanges {
  std::vector<LogOperation> removals;
  std::vector<StoredBlock> blocks;  // With the source's slots.
  std::vector<KeyRange> erased_completion_ranges;
  std::vector<RecordHeader> completions;
  uint64_t new_block_count = 0;

  // Without `completions`.
  [[nodiscard]] uint64_t count_slots() const;
  [[nodiscard]] Duration estimate_cost() const {
    return std::ssize(blocks) * kBlockCost + std::ssize(removals) * kExtentCost;
  }
  void append_changes(const PullChanges& other);
  PullChanges take_first_blocks(size_t max_count);
};

struct ListedExtent {
  ExtentKey key;
  std::span<const BlockRun> runs;
  HistoryEntries history;
};

// Compares one extent, which stays resident for the life of this object.
//
// An erasure is always committed together with the source's entry below it, even if the replica has
// that entry: a replay prunes with a later map, and may have dropped it by then.
class ExtentPlanner {
 public:
  // `source_floor` is the source's complete_floor. See PullOptions for `is_reverting`.
  ExtentPlanner(PoolIndex& index, uint32_t base_index, const ListedExtent& listed,
                WriteVersion source_floor, bool is_reverting);

  void plan_newest_entries(PullChanges& changes) const;
  // Call it once those changes are applied. One block's changes belong in one commit.
  void plan_history(uint32_t index, PullChanges& changes) const;

 private:
  [[nodiscard]] HistoryEntries get_own_history() const {
    return own_extent_ == nullptr ? HistoryEntries() : own_extent_->get_history();
  }
  // Returns the block's newest entry after the erasures, or none if it must be stored again.
  BlockEntry plan_newest_erasures(uint32_t index, std::vector<BlockRun>& erased_runs,
                                  PullChanges& changes) const;
  void add_removal(OperationType type, const BlockRun& run, PullChanges& changes) const;
  void add_removal(OperationType type, uint32_t index, WriteVersion version,
                   PullChanges& changes) const;
  void add_block(uint32_t index, BlockEntry entry, PullChanges& changes) const;

  uint32_t base_index_;
  ListedExtent listed_;
  WriteVersion source_floor_;
  bool is_reverting_;
  SnapshotCuts cuts_;
  bool keeps_tombstones_;  // A tombstone then differs from no entry, as data does.
  bool is_purged_;         // It has no newest entries of its own, only those of its cuts.
  WriteVersion own_floor_;
  const CachedExtent* own_extent_;
  ExpandedExtent own_entries_;
  ExpandedExtent source_entries_;
};

}  // namespace symblock::pool
