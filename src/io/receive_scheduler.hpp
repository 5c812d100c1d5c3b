// Decides in which batch each receive completion is handled. A target's completions stay in order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <queue>
#include <tuple>
#include <vector>

#include "io/completion_target.hpp"

namespace symblock {

class ReceiveScheduler {
 public:
  // Handles the completion at once, unless its target has low priority or found no free buffer.
  void add_completion(CompletionTarget& target, int result, uint32_t flags);
  // Handles one batch's share of the low-priority completions.
  void dispatch_deferred();
  // Lets the targets that found no free buffer receive again, in turn.
  void dispatch_starved(size_t free_buffer_count);

  [[nodiscard]] bool has_completions() const { return !deferred_.empty() || !starved_.empty(); }

 private:
  struct Completion {
    CompletionTarget* target = nullptr;
    int result = 0;
    uint32_t flags = 0;
  };

  // Whether it has low priority, its rank, and the target.
  using StarvedTarget = std::tuple<bool, uint64_t, CompletionTarget*>;

  void dispatch_completion(const Completion& completion);

  std::deque<Completion> deferred_;
  std::priority_queue<StarvedTarget, std::vector<StarvedTarget>, std::greater<>> starved_;
  uint64_t last_rank_ = 0;
};

}  // namespace symblock
