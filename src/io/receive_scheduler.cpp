#include "io/receive_scheduler.hpp"

#include <cerrno>

namespace symblock {
namespace {

// About 1 ms of small requests, each with its reply (journal/request-path.md).
constexpr size_t kMaxDeferredCountPerBatch = 96;

}  // namespace

void ReceiveScheduler::add_completion(CompletionTarget& target, int result, uint32_t flags) {
  if (target.has_low_priority) {
    deferred_.push_back({&target, result, flags});
  } else {
    dispatch_completion({&target, result, flags});
  }
}

void ReceiveScheduler::dispatch_deferred() {
  for (size_t count = kMaxDeferredCountPerBatch; count > 0 && !deferred_.empty(); --count) {
    dispatch_completion(deferred_.front());
    deferred_.pop_front();
  }
}

void ReceiveScheduler::dispatch_completion(const Completion& completion) {
  CompletionTarget& target = *completion.target;
  if (completion.result != -ENOBUFS) {
    target.starvation_rank_ = 0;
    target.handle_completion(kReceiveTag, completion.result, completion.flags);
    return;
  }
  // One busy target can take every buffer, so one that got nothing in its turn keeps its rank.
  if (target.starvation_rank_ == 0) target.starvation_rank_ = ++last_rank_;
  starved_.emplace(target.has_low_priority, target.starvation_rank_, &target);
}

void ReceiveScheduler::dispatch_starved(size_t free_buffer_count) {
  for (size_t count = (free_buffer_count + 1) / 2; count > 0 && !starved_.empty(); --count) {
    auto* target = std::get<CompletionTarget*>(starved_.top());
    starved_.pop();
    target->handle_completion(kReceiveTag, -ENOBUFS, 0);
  }
}

}  // namespace symblock
