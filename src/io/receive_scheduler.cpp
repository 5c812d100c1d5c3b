#include "io/receive_scheduler.hpp"

#include <algorithm>
#include <cerrno>

namespace symblock {

void ReceiveScheduler::dispatch_completion(CompletionTarget& target, int result, uint32_t flags) {
  if (result != -ENOBUFS) {
    target.starvation_rank_ = 0;
    target.handle_completion(kReceiveTag, result, flags);
    return;
  }
  // One busy target can take every buffer, so one that got nothing in its turn keeps its rank.
  if (target.starvation_rank_ == 0) target.starvation_rank_ = ++last_rank_;
  starved_targets_.push_back(&target);
}

void ReceiveScheduler::dispatch_starved() {
  std::ranges::sort(starved_targets_, {}, &CompletionTarget::starvation_rank_);
  for (CompletionTarget* target : starved_targets_) {
    target->handle_completion(kReceiveTag, -ENOBUFS, 0);
  }
  starved_targets_.clear();
}

}  // namespace symblock
