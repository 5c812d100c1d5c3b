#include "io/turn_queue.hpp"

#include <utility>

namespace symblock {
namespace {

// About 2 ms of small requests. Fewer would spend more time on the sends to other nodes.
constexpr size_t kTurnsPerBatch = 48;
// The reply to a request needs a round trip to the mirror, which takes about this many batches.
constexpr uint64_t kCorkBatchCount = 3;
// Changing between the two kinds of receive costs a cancellation per socket.
constexpr uint64_t kBacklogBatchCount = 16;

}  // namespace

void TurnQueue::Member::leave_queue() {
  hook_.unlink();
  is_corked_ = false;
}

void TurnQueue::record_input(Member& member, Timestamp time) {
  if (std::exchange(member.input_batch_number_, batch_number_) == batch_number_) return;
  if (member.is_waiting() || (++input_count_ <= kTurnsPerBatch && !has_members())) return;
  member.input_time_ = time;
  member.is_corked_ = true;
  corked_.push_back(member);
}

void TurnQueue::uncork_first() {
  Member& member = corked_.front();
  corked_.pop_front();
  waiting_.push_back(member);
  member.is_corked_ = false;
  member.handle_turn();
}

void TurnQueue::finish_batch(Timestamp time) {
  while (!corked_.empty() &&
         corked_.front().input_batch_number_ + kCorkBatchCount <= batch_number_) {
    uncork_first();
  }
  for (size_t count = 0; count < kTurnsPerBatch && has_members(); ++count) {
    Member& member = get_first();
    member.leave_queue();
    member.handle_turn();
  }
  delay_ = has_members() ? time - get_first().input_time_ : Duration();
  input_count_ = 0;
  ++batch_number_;
  if (has_members()) backlog_end_number_ = batch_number_ + kBacklogBatchCount;
}

}  // namespace symblock
