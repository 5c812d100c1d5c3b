// Numbers a session's writes, so that no volume can block another's IDs.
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

// Window 0 is shared by all volumes, so that nodes normally keep one watermark per session. While
// it is full, a volume takes the lowest free window for as long as it has unanswered writes there.
class RequestIdAllocator {
 public:
  // With a `shared_window_size` of 0, window 0 is like the others.
  explicit RequestIdAllocator(uint64_t max_window_size, uint64_t shared_window_size = 0);

  // Returns 0 if the volume's window is full and no lower one is free.
  uint64_t try_allocate_id(VolumeId volume_id);
  // Returns whether any volume may now use the window of `request_id`.
  bool mark_answered(uint64_t request_id);
  // The volume that has the window of the unanswered `request_id` takes another for its next IDs.
  void retire_window(uint64_t request_id);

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
  bool has_shared_window_;
  std::vector<Window> windows_;
  tsl::robin_map<VolumeId, uint32_t, IntegerHash> window_indexes_;  // For each volume's next ID.
  std::priority_queue<uint32_t, std::vector<uint32_t>, std::greater<>> free_indexes_;
};

}  // namespace symblock
