#pragma once

#include <cstdint>

#include "base/counter.hpp"

namespace symblock {

// Shows other threads that its owner waits for a disk. They measure the duration, because the
// owner's thread may be blocked.
class WaitIndicator {
 public:
  // Also ends the previous wait.
  void begin_wait() { wait_id_ = ++wait_count_; }
  void end_wait() { wait_id_ = 0; }
  // Thread-safe. Returns a different value for each wait, and 0 between waits.
  [[nodiscard]] uint64_t get_wait_id() const { return wait_id_; }

 private:
  Counter wait_id_;
  uint64_t wait_count_ = 0;
};

}  // namespace symblock
