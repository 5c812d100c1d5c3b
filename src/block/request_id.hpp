// The layout of a write's request ID: a window index in the high bits, and a counter.
#pragma once

#include <cstdint>

namespace symblock {

// Each window of a session has its own watermark, so an unanswered write blocks only its window.
inline constexpr uint32_t kWindowIndexShift = 48;
// The size of window 0, and the number of windows.
inline constexpr uint32_t kMaxRequestIdWindow = 16384;

constexpr uint32_t get_window_index(uint64_t request_id) {
  return static_cast<uint32_t>(request_id >> kWindowIndexShift);
}

constexpr uint64_t get_first_request_id(uint32_t window_index) {
  return uint64_t{window_index} << kWindowIndexShift | 1;
}

// The sizes add up to less than 10 * kMaxRequestIdWindow, which bounds a session's completion
// records in one table.
constexpr uint64_t get_window_size(uint32_t window_index) {
  return kMaxRequestIdWindow / (window_index + 1);
}

constexpr bool is_within_window(uint64_t request_id, uint64_t watermark) {
  const uint32_t window_index = get_window_index(request_id);
  return watermark >= get_first_request_id(window_index) && request_id >= watermark &&
         request_id - watermark < get_window_size(window_index);
}

}  // namespace symblock
