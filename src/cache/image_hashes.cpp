#include "cache/image_hashes.hpp"

#include "base/checksum.hpp"
#include "cache/slot_arena.hpp"

namespace symblock {
namespace {

// Shows that image_hash belongs to the slot's current block.
uint64_t compute_image_check(const StoredSlot& slot) {
  return compute_hash(get_value_bytes(slot.identity)) ^ slot.checksum;
}

// Calls `visit(StoredSlot&, MutableByteSpan block)`.
void for_each_stored_block(MutableByteSpan region, const auto& visit) {
  const std::span<StoredSlot> slots = locate_slots(region);
  const MutableByteSpan blocks = region.last(slots.size() * kBlockSize);
  for (size_t index = 0; index < slots.size(); ++index) {
    const SlotState state = slots[index].tag.get_kind();
    if (state == SlotState::kPending || is_dirty_state(state)) {
      visit(slots[index], blocks.subspan(index * kBlockSize, kBlockSize));
    }
  }
}

}  // namespace

void store_image_hashes(MutableByteSpan region) {
  for_each_stored_block(region, [](StoredSlot& slot, ByteSpan block) {
    slot.image_hash = compute_hash(block);
    // The hash of a damaged block would reject the repaired one in an image that 0.4.0 saves.
    slot.image_check = compute_checksum(block) == slot.checksum ? compute_image_check(slot) : 0;
  });
}

size_t invalidate_replaced_blocks(MutableByteSpan region) {
  size_t count = 0;
  for_each_stored_block(region, [&](const StoredSlot& slot, MutableByteSpan block) {
    if (slot.image_check != compute_image_check(slot)) return;
    // One flipped bit of the hash must not cost an intact block.
    if (std::popcount(slot.image_hash ^ compute_hash(block)) <= 1 ||
        compute_checksum(block) != slot.checksum) {
      return;
    }
    std::ranges::fill(block, std::byte{0xdb});
    ++count;
  });
  return count;
}

}  // namespace symblock
