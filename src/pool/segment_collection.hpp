// Moves the live blocks and index pages of one segment to the end of the log.
#pragma once

#include "pool/index_sweeper.hpp"
#include "pool/log_writer.hpp"

namespace symblock::pool {

class SegmentCollection {
 public:
  static constexpr int64_t kBlocksPerPart = 64;
  static constexpr int64_t kPagesPerPart = 16;

  // `buffer` has the size of a segment.
  SegmentCollection(Scheduler& scheduler, const SegmentTable& segments, PoolIndex& index,
                    uint32_t segment, MutableByteSpan buffer);

  // Both also list the blocks and pages that may be live, and return false if no slot is readable.
  Task<bool> read_segment(File& file);
  // Reads the whole segment instead if a read fails, or if dead slots may have blocks to keep.
  Task<bool> read_live_slots(File& file);
  [[nodiscard]] bool has_skipped_slots() const { return has_skipped_slots_; }
  [[nodiscard]] bool has_unreadable_slots() const { return !unreadable_slots_.empty(); }
  // Adds the listed blocks that untracked replicas may restore to the OverwrittenBlocks.
  Task<> track_overwritten_blocks(PageLoader& loader);
  // Lists those with corrupt slot headers, at the cost of reading the whole index. Requires
  // that no slot is skipped.
  Task<> search_index(IndexSweeper& sweeper);

  // A pass visits the listed blocks and pages in parts, and forgets the dead ones. Returns an upper
  // bound of the slots that it appends, or 0 if nothing is listed.
  uint64_t start_pass(uint64_t live_count);
  [[nodiscard]] bool has_part() const { return !blocks_.empty() || !page_ids_.empty(); }
  [[nodiscard]] std::vector<ExtentId> list_part_extents() const;
  // These two require that those extents are resident.
  // An upper bound of the slots for the part's history pages, which start_pass has not counted.
  [[nodiscard]] uint64_t count_unclaimed_slots() const;
  // Includes corrupt blocks. Returns the number of
  // blocks.
  size_t relocate_part(LogWriter& log, bool is_cold);
  // Those that relocate_part has marked as damaged, or has skipped as unreadable.
  [[nodiscard]] const std::vector<StoredBlock>& get_damaged_blocks() const {
    return damaged_blocks_;
  }

 private:
  // Reads the ascending `slots` into the buffer, and returns 0 or an errno value.
  Task<int> read_slots(File& file, std::span<const uint32_t> slots);
  Task<> list_slot_contents(std::vector<uint32_t> slots);
  [[nodiscard]] bool contains_slot(uint32_t slot) const {
    return slot >= first_slot_ && slot < end_slot_;
  }
  [[nodiscard]] bool contains_copy(const PageLocation& page) const;
  [[nodiscard]] std::vector<IndexRange> list_history_pages(const ExtentId& id) const;
  [[nodiscard]] bool contains_page(const ExtentId& id) const;
  void relocate_pages(LogWriter& log);
  void relocate_overwritten_block(LogWriter& log, const StoredBlock& block);
  [[nodiscard]] const std::byte* get_slot_bytes(uint32_t slot) const;

  Scheduler& scheduler_;
  const SegmentTable& segments_;
  PoolIndex& index_;
  uint32_t first_slot_;
  uint32_t end_slot_;
  MutableByteSpan buffer_;
  bool has_skipped_slots_ = false;
  std::set<uint32_t> unreadable_slots_;
  // The rest of the pass. Blocks come first.
  std::deque<StoredBlock> blocks_;
  std::set<ExtentId> page_ids_;
  // The next pass visits these again, in case their commit has failed.
  std::vector<StoredBlock> relocated_blocks_;
  std::set<ExtentId> relocated_page_ids_;
  std::vector<StoredBlock> damaged_blocks_;
};

}  // namespace symblock::pool
