#include "io/turn_queue.hpp"

#include <algorithm>
#include <utility>

namespace symblock {
namespace {

// About 2 ms of small requests. Fewer would spend more time on the sends to other nodes.
constexpr size_t kTurnsPerBatch = 48;
// A turn's input grows with the backlog, so a batch also ends once its members' previous turns had
// this size (journal/overload.md). One turn counts as at most the second size.
constexpr size_t kMaxBatchSize = size_t{256} << 10;
constexpr size_t kMaxTurnSize = kMaxBatchSize / 4;
// The reply to a request needs a round trip to the mirror, which takes about this many batches.
constexpr uint64_t kCorkBatchCount = 3;
// Changing between the two kinds of receive costs a cancellation per socket.
constexpr uint64_t kBacklogBatchCount = 16;

}  // namespace

void TurnQueue::Member::leave_queue() {
  hook_.unlink();
  is_corked_ = false;
}

void TurnQueue::record_input(Member& member, size_t size, bool has_more_input, Timestamp time) {
  member.input_size_ = std::min(member.input_size_ + size, kMaxTurnSize);
  if (has_more_input || member.is_waiting()) return;
  if (std::exchange(member.input_batch_number_, batch_number_) == batch_number_ ||
      (++input_count_ <= kTurnsPerBatch && !has_members())) {
    member.input_size_ = 0;
    return;
  }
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
  size_t size = 0;
  for (size_t count = 0; count < kTurnsPerBatch && size < kMaxBatchSize && has_members(); ++count) {
    Member& member = get_first();
    size += std::exchange(member.input_size_, 0);
    member.leave_queue();
    member.handle_turn();
  }
  delay_ = has_members() ? time - get_first().input_time_ : Duration();
  input_count_ = 0;
  ++batch_number_;
  if (has_members()) backlog_end_number_ = batch_number_ + kBacklogBatchCount;
}

}  // namespace symblock
