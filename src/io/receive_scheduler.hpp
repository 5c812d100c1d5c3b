// Makes the receives that found no free buffer take turns.
#pragma once

#include <cstdint>
#include <vector>

#include "io/completion_target.hpp"

namespace symblock {

class ReceiveScheduler {
 public:
  // Handles the completion at once, unless its target found no free buffer.
  void dispatch_completion(CompletionTarget& target, int result, uint32_t flags);
  // Handles the others, whose targets then receive again. Call it once the buffers are released.
  void dispatch_starved();
  [[nodiscard]] bool has_starved_targets() const { return !starved_targets_.empty(); }

 private:
  std::vector<CompletionTarget*> starved_targets_;
  uint64_t last_rank_ = 0;
};

}  // namespace symblock
