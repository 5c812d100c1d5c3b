#include "client/request_id_allocator.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"

namespace symblock {

RequestIdAllocator::RequestIdAllocator(uint64_t max_window_size, uint64_t shared_window_size)
    : max_window_size_(max_window_size), has_shared_window_(shared_window_size != 0) {
  if (has_shared_window_) windows_.push_back({{0, shared_window_size}});
}

uint64_t RequestIdAllocator::try_allocate_id(VolumeId volume_id) {
  if (has_shared_window_ && !windows_[0].ids.is_full()) return windows_[0].ids.allocate_id();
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
  if (has_shared_window_ && index == 0) return !window.ids.is_full();
  if (!window.ids.is_empty()) return false;
  retire_window(request_id);
  free_indexes_.push(index);
  return true;
}

void RequestIdAllocator::retire_window(uint64_t request_id) {
  const uint32_t index = get_window_index(request_id);
  const auto entry = window_indexes_.find(windows_[index].volume_id);
  if (entry != window_indexes_.end() && entry->second == index) window_indexes_.erase(entry);
}

}  // namespace symblock
