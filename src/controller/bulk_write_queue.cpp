#include "controller/bulk_write_queue.hpp"

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {

bool BulkWriteQueue::is_dirty(const RecordHeader& header, uint32_t index) const {
  const Slot* slot = context_.cache.arena.find({header.volume_id, header.first_block + index});
  return slot != nullptr && slot->state == SlotState::kDirty && slot->version == header.version;
}

void BulkWriteQueue::add_record(const RecordHeader& header) {
  if (is_auxiliary_block(header.first_block) || !is_rule_enabled("destage_bulk_first")) return;
  if (records_.size() > context_.cache.arena.get_capacity() / kMaxSmallBlockCount) {
    records_.pop_front();
  }
  records_.push_back(header);
}

// A record stays in the queue until its last block is clean or overwritten.
bool BulkWriteQueue::start_passes() {
  constexpr size_t kMaxExaminedCount = 64;
  bool has_urgent_record = false;
  for (size_t count = std::min(records_.size(), kMaxExaminedCount); count > 0; --count) {
    const RecordHeader header = records_.front();
    records_.pop_front();
    const uint32_t last_index = header.block_count - 1;
    if (!is_dirty(header, last_index)) continue;
    const RoutingKey key = get_routing_key(header.volume_id, header.first_block);
    SliceHome* home = context_.slices.find_home(key);
    // The slice may have moved or been split since the write.
    if (home == nullptr || home->cache.get_last_key() - key < last_index) continue;
    records_.push_back(header);
    if (!home->is_destage_urgent()) continue;
    has_urgent_record = true;
    if (!home->get_destager().can_start_pass()) continue;
    std::vector<BlockAddress> blocks;
    for (uint32_t index = header.block_count; index-- > 0;) {
      if (is_dirty(header, index)) blocks.push_back({header.volume_id, header.first_block + index});
    }
    home->get_destager().start_pass(std::move(blocks));
  }
  // These passes may be stuck on a pool node, so they get no priority once writes wait for space.
  return has_urgent_record && context_.blocked_homes.empty();
}

}  // namespace symblock
