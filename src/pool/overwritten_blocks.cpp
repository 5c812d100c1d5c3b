#include "pool/overwritten_blocks.hpp"

namespace symblock::pool {

void OverwrittenBlocks::add_block(const StoredBlock& block) {
  if (!is_enabled_ || !slots_.try_emplace({block.address, block.version}, block.slot).second)
    return;
  segments_.add_live_slot(block.slot);
  new_blocks_.emplace_back(block).slot = kNoSlot;
}

bool OverwrittenBlocks::contains_block(const StoredBlock& block) const {
  return block.slot != kNoSlot && find_slot(block) == block.slot;
}

uint32_t OverwrittenBlocks::find_slot(const StoredBlock& block) const {
  const auto entry = slots_.find({block.address, block.version});
  return entry == slots_.end() ? kNoSlot : entry->second;
}

void OverwrittenBlocks::move_block(const StoredBlock& block, uint32_t slot) {
  const auto entry = slots_.find({block.address, block.version});
  if (entry == slots_.end()) return;
  segments_.add_live_slot(slot);
  segments_.remove_live_slot(std::exchange(entry->second, slot));
}

void OverwrittenBlocks::release_block(const StoredBlock& block) {
  if (const auto entry = slots_.extract({block.address, block.version})) {
    segments_.remove_live_slot(entry.mapped());
  }
}

void OverwrittenBlocks::release_segment(uint32_t segment) {
  absl::erase_if(slots_, [&](const auto& entry) {
    const bool is_in_segment = entry.second / segments_.get_slots_per_segment() == segment;
    if (is_in_segment) segments_.remove_live_slot(entry.second);
    return is_in_segment;
  });
}

void OverwrittenBlocks::add_untracked_replica(uint32_t base_index) {
  untracked_base_indexes_.insert(base_index);
  segments_.set_keeps_old_segments(true);
}

void OverwrittenBlocks::add_rolled_back_replica(uint32_t base_index) {
  add_untracked_replica(base_index);
  rolled_back_indexes_.insert(base_index);
}

void OverwrittenBlocks::remove_untracked_replica(uint32_t base_index) {
  untracked_base_indexes_.erase(base_index);
  rolled_back_indexes_.erase(base_index);
  segments_.set_keeps_old_segments(!untracked_base_indexes_.empty());
}

}  // namespace symblock::pool
