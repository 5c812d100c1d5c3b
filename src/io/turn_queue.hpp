// Keeps batches short when many low-priority sockets are busy. Each then waits for its turn after a
// receive, so their backlog stays in the kernel, where it coalesces, and other sockets are served
// in every batch (journal/takeover-stall.md).
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/intrusive_list.hpp"
#include "base/types.hpp"

namespace symblock {

class TurnQueue {
 public:
  class Member {
   public:
    virtual ~Member() = default;
    // Called when is_waiting or is_corked has become false.
    virtual void handle_turn() = 0;

    // The socket must not receive.
    [[nodiscard]] bool is_waiting() const { return hook_.is_linked(); }
    // The socket should not send yet, so that the replies to one receive share a send.
    [[nodiscard]] bool is_corked() const { return is_corked_; }

   protected:
    void leave_queue();

   private:
    friend class TurnQueue;

    ListHook hook_;
    uint64_t input_batch_number_ = 0;
    Timestamp input_time_{};
    size_t input_size_ = 0;  // Since its last turn.
    bool is_corked_ = false;
  };

  // Whether members should receive once at a time, because they are likely to wait after it.
  [[nodiscard]] bool is_backlogged() const { return batch_number_ < backlog_end_number_; }
  [[nodiscard]] bool has_members() const { return !corked_.empty() || !waiting_.empty(); }
  // Returns how long the first member had waited at the end of the last batch.
  [[nodiscard]] Duration get_delay() const { return delay_; }

  // `member` has received `size` bytes. It may be waiting afterwards, unless it has more input.
  void record_input(Member& member, size_t size, bool has_more_input, Timestamp time);
  // Gives the next members their turn.
  void finish_batch(Timestamp time);

 private:
  using MemberList = IntrusiveList<Member, &Member::hook_>;

  Member& get_first() { return waiting_.empty() ? corked_.front() : waiting_.front(); }
  void uncork_first();

  MemberList waiting_;  // Ahead of corked_.
  MemberList corked_;
  size_t input_count_ = 0;  // The members that have received in this batch.
  Duration delay_{};
  uint64_t batch_number_ = 1;
  uint64_t backlog_end_number_ = 0;
};

}  // namespace symblock
