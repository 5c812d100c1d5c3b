#include "io/ring.hpp"

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <system_error>

#include "base/resource_shortage.hpp"

namespace symblock {
namespace {

constexpr uint32_t kMinCompletionQueueSize = 256;
constexpr uint64_t kTagMask = 7;

uint64_t encode_user_data(const CompletionTarget* target, unsigned tag) {
  return reinterpret_cast<uint64_t>(target) | tag;
}

CompletionTarget* decode_target(uint64_t user_data) {
  return reinterpret_cast<CompletionTarget*>(user_data & ~kTagMask);
}

tl::unexpected<Error> make_setup_error(int code) {
  const char* advice =
      "symblock needs Linux 6.1 or newer, with io_uring allowed by the sysctl "
      "kernel.io_uring_disabled and by any seccomp profile";
  if (code == ENOMEM) {
    advice =
        "each instance needs locked memory, so raise that limit (ulimit -l, or LimitMEMLOCK in "
        "systemd)";
  } else if (is_resource_shortage(code)) {
    return make_error(code, "cannot set up io_uring: {}", describe_system_error(code));
  }
  return make_error(code, "cannot set up io_uring: {}; {}", std::generic_category().message(code),
                    advice);
}

void check_enter_result(int result) {
  // EEXIST means that a second thread has used a reactor that is bound to the first.
  SYMBLOCK_CHECK(result != -EEXIST);
  // The kernel could not allocate a request. The operations stay queued for the next call.
  if (result == -EAGAIN || result == -ENOMEM) [[unlikely]] {
    return report_resource_shortage(ENOMEM, "submit operations to io_uring");
  }
  SYMBLOCK_CHECK(result >= 0 || result == -ETIME || result == -EINTR || result == -EBUSY);
}

}  // namespace

Result<std::unique_ptr<Ring>> Ring::create(const UringOptions& options) {
  auto buffers = ReceiveBuffers::create(options.receive_buffer_count, options.receive_buffer_size);
  if (!buffers) return tl::unexpected(buffers.error());
  std::unique_ptr<Ring> ring(new Ring(std::move(*buffers)));
  io_uring_params parameters{};
  // The thread that enables a single-issuer ring becomes its issuer.
  parameters.flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_R_DISABLED |
                     IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_TASKRUN_FLAG;
  // The queues count as locked memory. The kernel keeps completions that overflow.
  parameters.cq_entries = std::max(2 * options.receive_buffer_count, kMinCompletionQueueSize);
  int result = io_uring_queue_init_params(parameters.cq_entries / 8, &ring->ring_, &parameters);
  if (result < 0) return make_setup_error(-result);
  ring->is_initialized_ = true;
  io_uring_buf_reg registration = ring->buffers_->get_registration();
  result = io_uring_register_buf_ring(&ring->ring_, &registration, 0);
  if (result < 0) return make_setup_error(-result);
  return ring;
}

Ring::~Ring() {
  if (!is_initialized_) return;
  // Closing a ring is asynchronous, so the buffers are withdrawn first. On another thread than the
  // bound one this fails, but then nothing runs the deferred receives either.
  io_uring_unregister_buf_ring(&ring_, 0);
  io_uring_queue_exit(&ring_);
}

io_uring_sqe* Ring::add_operation(CompletionTarget* target, unsigned tag) {
  while (io_uring_sq_space_left(&ring_) == 0) {
    submit_operations();
    copy_completions();
  }
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  entry->user_data = encode_user_data(target, tag);
  return entry;
}

void Ring::add_receive(CompletionTarget& target, int descriptor, bool is_multishot) {
  io_uring_sqe* entry = add_operation(&target, kReceiveTag);
  io_uring_prep_recv(entry, descriptor, nullptr, 0, 0);
  if (is_multishot) entry->ioprio |= IORING_RECV_MULTISHOT;
  entry->flags |= IOSQE_BUFFER_SELECT;
  entry->buf_group = 0;
}

void Ring::cancel_operation(CompletionTarget& target, unsigned tag) {
  io_uring_prep_cancel64(add_operation(nullptr), encode_user_data(&target, tag), 0);
}

void Ring::enable_ring() {
  if (std::exchange(is_enabled_, true)) return;
  // liburing 2.3 does not export io_uring_enable_rings.
  SYMBLOCK_CHECK(io_uring_register(ring_.ring_fd, IORING_REGISTER_ENABLE_RINGS, nullptr, 0) == 0);
}

void Ring::submit_operations() {
  enable_ring();
  if (io_uring_sq_ready(&ring_) != 0) check_enter_result(io_uring_submit(&ring_));
}

bool Ring::has_kernel_events() const {
  const unsigned flags = std::atomic_ref(*ring_.sq.kflags).load(std::memory_order_relaxed);
  return (flags & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0 ||
         io_uring_cq_ready(&ring_) != 0;
}

void Ring::collect_completions(Duration timeout) {
  enable_ring();
  if (timeout > Duration::zero()) {
    __kernel_timespec time{timeout / std::chrono::seconds(1),
                           (timeout % std::chrono::seconds(1)).count()};
    io_uring_cqe* first_entry = nullptr;
    check_enter_result(io_uring_submit_and_wait_timeout(&ring_, &first_entry, 1, &time, nullptr));
  } else if (io_uring_sq_ready(&ring_) != 0) {
    check_enter_result(io_uring_submit_and_get_events(&ring_));
  }
  copy_completions();
  // One system call runs only a few dozen deferred receives. Collecting the whole backlog lets more
  // messages share each send (journal/event-loop.md).
  while (completions_.size() < buffers_->get_max_count() && has_kernel_events()) {
    const size_t previous_count = completions_.size();
    check_enter_result(io_uring_get_events(&ring_));
    copy_completions();
    if (completions_.size() == previous_count) break;
  }
}

void Ring::copy_completions() {
  unsigned head = 0;
  unsigned count = 0;
  const io_uring_cqe* entry = nullptr;
  io_uring_for_each_cqe(&ring_, head, entry) {
    __builtin_prefetch(decode_target(entry->user_data));
    completions_.push_back({entry->user_data, entry->res, entry->flags});
    ++count;
  }
  io_uring_cq_advance(&ring_, count);
}

void Ring::dispatch_completions() {
  while (next_index_ < completions_.size()) {
    const Completion completion = completions_[next_index_++];
    CompletionTarget* target = decode_target(completion.user_data);
    if (target == nullptr) continue;
    if (const unsigned tag = completion.user_data & kTagMask; tag == kReceiveTag) {
      receive_scheduler_.dispatch_completion(*target, completion.result, completion.flags);
    } else {
      target->handle_completion(tag, completion.result, completion.flags);
    }
  }
  completions_.clear();
  next_index_ = 0;
  buffers_->finish_batch(receive_scheduler_.has_starved_targets());
  receive_scheduler_.dispatch_starved();
}

size_t Ring::count_undispatched_bytes(const CompletionTarget& target) {
  copy_completions();
  while (io_uring_cq_has_overflow(&ring_)) {
    check_enter_result(io_uring_get_events(&ring_));
    copy_completions();
  }
  size_t size = 0;
  for (const Completion& completion : std::span(completions_).subspan(next_index_)) {
    if (completion.user_data == encode_user_data(&target, kReceiveTag))
      size += std::max(completion.result, 0);
  }
  return size;
}

void Ring::discard_completion(const CompletionTarget& target) {
  for (size_t index = next_index_;; ++index) {
    while (index == completions_.size()) collect_completions(std::chrono::seconds(1));
    if (decode_target(completions_[index].user_data) == &target) {
      completions_[index].user_data = 0;
      return;
    }
  }
}

}  // namespace symblock
