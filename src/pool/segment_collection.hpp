// Moves the live blocks of one segment to the end of the log.
#pragma once

#include "pool/log_writer.hpp"

namespace symblock::pool {

class SegmentCollection {
 public:
  // `buffer` has the size of a segment.
  SegmentCollection(const SegmentTable& segments, PoolIndex& index, uint32_t segment,
                    MutableByteSpan buffer);

  Task<int> read_segment(File& file);
  // Appends every live block, a corrupt one included, and returns their number.
  size_t relocate_blocks(LogWriter& log, bool is_cold);
  // Those that relocate_blocks has marked as damaged.
  [[nodiscard]] const std::vector<StoredBlock>& get_damaged_blocks() const {
    return damaged_blocks_;
  }

 private:
  [[nodiscard]] const std::byte* get_slot_bytes(uint32_t slot) const;
  [[nodiscard]] std::vector<StoredBlock> list_blocks_by_header() const;
  [[nodiscard]] std::vector<StoredBlock> list_blocks_by_index() const;

  const SegmentTable& segments_;
  PoolIndex& index_;
  uint32_t segment_;
  uint32_t first_slot_;
  uint32_t end_slot_;
  MutableByteSpan buffer_;
  std::vector<StoredBlock> damaged_blocks_;
};

}  // namespace symblock::pool
