#pragma once

#include <cstdint>

namespace symblock {

// The tag of Ring::add_receive's completions. No other operation may use it.
inline constexpr unsigned kReceiveTag = 7;

// Stays alive until all of its operations have completed or the ring has been destroyed.
class CompletionTarget {
 public:
  virtual ~CompletionTarget() = default;
  // `tag` is the value given to Ring::add_operation. `result` and `flags` are the CQE's.
  virtual void handle_completion(unsigned tag, int result, uint32_t flags) = 0;

 private:
  friend class ReceiveScheduler;

  uint64_t starvation_rank_ = 0;  // Not 0 if it has received nothing since it found no buffer.
};

}  // namespace symblock
