// Finds and damages the slots on a pool node's disk, whether or not they are live.
#pragma once

#include <vector>

#include "pool/log_format.hpp"
#include "simulation/engine/disk.hpp"

namespace symblock {

struct StoredSlot {
  uint32_t slot = 0;
  pool::SlotHeader header;

  [[nodiscard]] bool is_page() const { return header.address == BlockAddress(); }
};

// `offset` is a multiple of 32, so the value lies in one disk block.
template <typename Value>
Value read_disk_value(const simulation::Disk& disk, uint64_t offset) {
  return load_value<Value>(&disk.get_block(offset - offset % kBlockSize)[offset % kBlockSize]);
}

// Lists those of blocks and of index pages.
inline std::vector<StoredSlot> list_stored_slots(const simulation::Disk& disk) {
  std::vector<StoredSlot> slots;
  const uint64_t end_offset = disk.list_allocated_offsets().back();
  for (uint32_t slot = 0; pool::get_slot_offset(slot) < end_offset; ++slot) {
    const auto header = read_disk_value<pool::SlotHeader>(disk, pool::get_slot_offset(slot));
    if (header.version != 0) slots.push_back({slot, header});
  }
  return slots;
}

inline pool::PageHeader read_page_header(const simulation::Disk& disk, uint32_t slot) {
  return read_disk_value<pool::PageHeader>(disk,
                                           pool::get_slot_offset(slot) + sizeof(pool::SlotHeader));
}

inline void corrupt_slot(simulation::Disk& disk, uint32_t slot) {
  disk.corrupt_byte(pool::get_slot_offset(slot) + pool::kSlotSize / 2, std::byte{1});
}

}  // namespace symblock
