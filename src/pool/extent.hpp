// The index of one extent: a version and a slot per stored block, and runs of tombstones.
#pragma once

#include <array>
#include <vector>

#include "pool/packed_entries.hpp"
#include "wire/io_messages.hpp"

namespace symblock::pool {

using ExpandedExtent = std::array<BlockEntry, kBlocksPerExtent>;

// Consecutive blocks with one version: in consecutive slots, or tombstones if `slot` is kNoSlot.
struct BlockRun {
  WriteVersion version = 0;
  uint32_t slot = kNoSlot;
  uint16_t first_index = 0;
  uint16_t block_count = 0;
};

// Appends the entry at `index` to `runs`, extending the last run if possible.
void append_to_runs(std::vector<BlockRun>& runs, uint32_t index, BlockEntry entry);
// `run` lies within the extent.
void expand_run(const BlockRun& run, ExpandedExtent& entries);

class Extent {
 public:
  [[nodiscard]] BlockEntry get_entry(uint32_t index) const;
  [[nodiscard]] ExpandedExtent expand_entries() const;
  // A hash of the versions of the blocks and tombstones, equal on replicas with equal contents.
  [[nodiscard]] uint64_t get_digest() const { return digest_; }
  [[nodiscard]] bool is_empty() const { return blocks_.size() == 0 && tombstones_.empty(); }

  [[nodiscard]] const BlockBitmap& get_bitmap() const { return bitmap_; }
  [[nodiscard]] size_t get_block_count() const { return blocks_.size(); }
  // One per set bit.
  [[nodiscard]] std::vector<BlockEntry> list_blocks() const { return blocks_.list_entries(); }
  [[nodiscard]] const std::vector<BlockRun>& get_tombstones() const { return tombstones_; }

  // `entry` has data, and the block has no tombstone.
  void set_block(uint32_t index, BlockEntry entry);
  void assign_entries(const ExpandedExtent& entries);

 private:
  BlockBitmap bitmap_;
  PackedEntries blocks_;  // One per set bit.
  std::vector<BlockRun> tombstones_;
  uint64_t digest_ = 0;
};

}  // namespace symblock::pool
