#include "client/request_id_allocator.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"

namespace symblock {

uint64_t RequestIdAllocator::try_allocate_id(VolumeId volume_id) {
  if (!is_rule_enabled("request_ids_per_volume")) volume_id = 0;
  uint32_t current_index = kMaxRequestIdWindow;
  if (const auto entry = window_indexes_.find(volume_id); entry != window_indexes_.end()) {
    current_index = entry->second;
    RequestIdWindow& ids = windows_[current_index].ids;
    if (!ids.is_full()) return ids.allocate_id();
  }
  const uint32_t index =
      free_indexes_.empty() ? static_cast<uint32_t>(windows_.size()) : free_indexes_.top();
  if (index >= current_index) return 0;
  if (free_indexes_.empty()) {
    windows_.push_back({{index, std::min(max_window_size_, get_window_size(index))}});
  } else {
    free_indexes_.pop();
  }
  window_indexes_[volume_id] = index;
  windows_[index].volume_id = volume_id;
  return windows_[index].ids.allocate_id();
}

bool RequestIdAllocator::mark_answered(uint64_t request_id) {
  const uint32_t index = get_window_index(request_id);
  Window& window = windows_[index];
  window.ids.mark_answered(request_id);
  if (!window.ids.is_empty()) return false;
  const auto entry = window_indexes_.find(window.volume_id);
  if (entry != window_indexes_.end() && entry->second == index) window_indexes_.erase(entry);
  free_indexes_.push(index);
  return true;
}

}  // namespace symblock
