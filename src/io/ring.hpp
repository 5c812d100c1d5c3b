// An io_uring with its receive buffers.
#pragma once

#include <liburing.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "io/receive_buffers.hpp"
#include "io/receive_scheduler.hpp"
#include "io/uring_reactor.hpp"

namespace symblock {

class Ring {
 public:
  static Result<std::unique_ptr<Ring>> create(const UringOptions& options);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring();

  // Returns an entry for an io_uring_prep_* call. `tag` is below kReceiveTag. With a null
  // `target`, the completion is dropped.
  io_uring_sqe* add_operation(CompletionTarget* target, unsigned tag = 0);
  void add_receive(CompletionTarget& target, int descriptor, bool is_multishot);
  void cancel_operation(CompletionTarget& target, unsigned tag);

  // Submits the added operations.
  void submit_operations();
  // Submits, and collects completions, waiting up to `timeout` if there are none.
  void collect_completions(Duration timeout);
  [[nodiscard]] bool has_completions() const { return next_index_ < completions_.size(); }
  // Whether collect_completions would find something. Makes no system call.
  [[nodiscard]] bool has_kernel_events() const;
  void dispatch_completions();
  // Returns the bytes that `target` has received in completions that are not dispatched yet.
  size_t count_undispatched_bytes(const CompletionTarget& target);
  // Waits for the only operation of `target` and drops its completion. Others stay collected.
  void discard_completion(const CompletionTarget& target);

  // `flags` are those of a successful receive.
  [[nodiscard]] MutableByteSpan get_received_bytes(uint32_t flags, size_t size) const {
    return buffers_->get_bytes(flags >> IORING_CQE_BUFFER_SHIFT, size);
  }
  void release_receive_buffer(uint32_t flags) {
    buffers_->release_buffer(flags >> IORING_CQE_BUFFER_SHIFT);
  }

 private:
  struct Completion {
    uint64_t user_data = 0;
    int result = 0;
    uint32_t flags = 0;
  };

  explicit Ring(std::unique_ptr<ReceiveBuffers> buffers) : buffers_(std::move(buffers)) {}
  void enable_ring();
  void copy_completions();

  io_uring ring_{};
  bool is_initialized_ = false;
  bool is_enabled_ = false;
  // Copied out of the ring, so that a callback can wait for further completions.
  std::vector<Completion> completions_;
  size_t next_index_ = 0;
  ReceiveScheduler receive_scheduler_;
  std::unique_ptr<ReceiveBuffers> buffers_;
};

}  // namespace symblock
