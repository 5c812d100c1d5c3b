// Moves the live blocks and index pages of one segment to the end of the log.
#pragma once

#include "pool/index_sweeper.hpp"
#include "pool/log_writer.hpp"

namespace symblock::pool {

class SegmentCollection {
 public:
  // `buffer` has the size of a segment.
  SegmentCollection(const SegmentTable& segments, PoolIndex& index, uint32_t segment,
                    MutableByteSpan buffer);

  // Also lists the extents that the slots name.
  Task<int> read_segment(File& file);
  // Lists the extents of slots with corrupt headers, at the cost of reading the whole index.
  Task<> search_index(IndexSweeper& sweeper);
  [[nodiscard]] const std::vector<ExtentId>& get_extent_ids() const { return extent_ids_; }

  // Chooses what relocate_slots appends, and returns an upper bound of the slots that it takes, or
  // 0 if nothing is left. The listed extents are resident.
  uint64_t plan_relocation();
  // Includes corrupt blocks. Returns the number of blocks.
  size_t relocate_slots(LogWriter& log, bool is_cold);
  // Those that relocate_slots has marked as damaged.
  [[nodiscard]] const std::vector<StoredBlock>& get_damaged_blocks() const {
    return damaged_blocks_;
  }

 private:
  [[nodiscard]] bool contains_slot(uint32_t slot) const {
    return slot >= first_slot_ && slot < end_slot_;
  }
  [[nodiscard]] bool contains_page(const CachedExtent& extent) const;
  [[nodiscard]] const std::byte* get_slot_bytes(uint32_t slot) const;

  PoolIndex& index_;
  uint32_t first_slot_;
  uint32_t end_slot_;
  MutableByteSpan buffer_;
  std::vector<ExtentId> extent_ids_;
  std::vector<ExtentId> page_ids_;
  std::vector<StoredBlock> blocks_;  // plan_relocation removes the dead ones.
  std::vector<CachedExtent*> planned_pages_;
  std::vector<StoredBlock> damaged_blocks_;
};

}  // namespace symblock::pool
