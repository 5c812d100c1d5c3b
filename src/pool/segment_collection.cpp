#include "pool/segment_collection.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {

SegmentCollection::SegmentCollection(const SegmentTable& segments, PoolIndex& index,
                                     uint32_t segment, MutableByteSpan buffer)
    : segments_(segments),
      index_(index),
      segment_(segment),
      first_slot_(segment * segments.get_slots_per_segment()),
      end_slot_(first_slot_ + segments.get_slots_per_segment()),
      buffer_(buffer) {}

Task<int> SegmentCollection::read_segment(File& file) {
  return read_bytes(file, get_slot_offset(first_slot_), buffer_);
}

size_t SegmentCollection::relocate_blocks(LogWriter& log, bool is_cold) {
  std::vector<StoredBlock> blocks = list_blocks_by_header();
  if (blocks.size() != segments_.get_live_count(segment_)) blocks = list_blocks_by_index();
  size_t count = 0;
  for (const StoredBlock& block : blocks) {
    // The index ignores the relocation of a deleted volume's block.
    index_.sweep_replica(index_.get_replica(block.base_index), false);
    if (!index_.is_current(block)) continue;
    const BlockData data = get_slot_contents(get_slot_bytes(block.slot), block);
    const BlockData stored_data = data.mark_if_damaged();
    if (stored_data.checksum != data.checksum) damaged_blocks_.push_back(block);
    log.append_relocation(block, stored_data, is_cold);
    ++count;
  }
  return count;
}

const std::byte* SegmentCollection::get_slot_bytes(uint32_t slot) const {
  return buffer_.data() + size_t{slot - first_slot_} * kSlotSize;
}

std::vector<StoredBlock> SegmentCollection::list_blocks_by_header() const {
  std::vector<StoredBlock> blocks;
  for (uint32_t slot = first_slot_; slot < end_slot_; ++slot) {
    const auto header = load_value<SlotHeader>(get_slot_bytes(slot));
    const StoredBlock block{header.address, header.version, slot, header.base_index};
    if (index_.is_current(block)) blocks.push_back(block);
  }
  return blocks;
}

// Finds the blocks whose slot headers are corrupt, at the cost of scanning the whole index.
std::vector<StoredBlock> SegmentCollection::list_blocks_by_index() const {
  record_probe("pool.collect_corrupt_header");
  const auto is_in_segment = [this](const auto& block) {
    return block.slot >= first_slot_ && block.slot < end_slot_;
  };
  std::vector<StoredBlock> blocks;
  for (const auto& [base_index, replica] : index_.get_replicas()) {
    for (const auto& [key, extent] : replica.extents) {
      if (std::ranges::any_of(extent.list_blocks(), is_in_segment)) {
        list_stored_blocks(base_index, key, extent, blocks);
      }
    }
  }
  std::erase_if(blocks, std::not_fn(is_in_segment));
  return blocks;
}

}  // namespace symblock::pool
