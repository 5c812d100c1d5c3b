#include "cache/dirty_block_cursor.hpp"

#include <iterator>

namespace symblock {

std::vector<ListedBlock> DirtyBlockCursor::list_next_blocks(size_t max_count) {
  const Slot* last_slot = nullptr;
  for (; !listed_blocks_.empty(); listed_blocks_.pop_back()) {
    last_slot = slice_.get_arena().find_dirty_slot(listed_blocks_.back());
    if (last_slot != nullptr) break;
    if (max_count-- == 0) return {};
  }
  std::vector<ListedBlock> blocks;
  const auto list_blocks = [&](auto position, const auto& end) {
    for (; position != end && blocks.size() < max_count; ++position) {
      blocks.push_back(slice_.get_arena().describe_slot(*position));
    }
    is_finished_ = position == end;
  };
  const SlotList& slots = slice_.get_dirty_slots();
  if (order_ == Order::kOldestFirst) {
    list_blocks(last_slot != nullptr ? std::next(slots.iterator_to(*last_slot)) : slots.begin(),
                slots.end());
  } else {
    list_blocks(
        std::reverse_iterator(last_slot != nullptr ? slots.iterator_to(*last_slot) : slots.end()),
        std::reverse_iterator(slots.begin()));
  }
  if (!is_finished_) listed_blocks_.insert(listed_blocks_.end(), blocks.begin(), blocks.end());
  return blocks;
}

}  // namespace symblock
