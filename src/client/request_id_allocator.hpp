// Numbers a session's writes. No two volumes share a window, so neither can block the other's IDs.
#pragma once

#include <tsl/robin_map.h>

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/hash.hpp"
#include "base/types.hpp"
#include "client/request_id_window.hpp"

namespace symblock {

// A volume has a window only while it has unanswered writes, and takes the lowest free one. So the
// number of watermarks that nodes store follows the session's concurrency, not its volume count.
class RequestIdAllocator {
 public:
  explicit RequestIdAllocator(uint64_t max_window_size) : max_window_size_(max_window_size) {}

  // Returns 0 if the volume's window is full and no lower one is free.
  uint64_t try_allocate_id(VolumeId volume_id);
  // Returns whether the window of `request_id` has become free.
  bool mark_answered(uint64_t request_id);

  // `request_id` is unanswered.
  [[nodiscard]] uint64_t get_watermark(uint64_t request_id) const {
    return windows_[get_window_index(request_id)].ids.get_watermark();
  }

 private:
  struct Window {
    RequestIdWindow ids;
    VolumeId volume_id = 0;
  };

  uint64_t max_window_size_;
  std::vector<Window> windows_;
  tsl::robin_map<VolumeId, uint32_t, IntegerHash> window_indexes_;  // For each volume's next ID.
  std::priority_queue<uint32_t, std::vector<uint32_t>, std::greater<>> free_indexes_;
};

}  // namespace symblock
