// Readiness of file descriptors that the reactor neither reads nor owns.
#include <poll.h>

#include "io/uring_loop.hpp"

namespace symblock {
namespace {

class PolledDescriptor final : public UringSocket, private CompletionTarget {
 public:
  PolledDescriptor(UringLoop& loop, int descriptor, Reactor::Task task)
      : loop_(loop), descriptor_(descriptor), task_(std::move(task)) {
    loop_.schedule_socket(*this);
  }

  void retire() { is_retired_ = true; }

  void add_operations() override {
    if (is_retired_) {
      if (is_polled_) loop_.get_ring().cancel_operation(*this, 0);
    } else if (!std::exchange(is_polled_, true)) {
      io_uring_prep_poll_multishot(loop_.get_ring().add_operation(this), descriptor_,
                                   POLLIN | POLLRDHUP);
    }
  }

  [[nodiscard]] bool has_operations() const override { return is_polled_; }

  void handle_completion(unsigned /*tag*/, int /*result*/, uint32_t flags) override {
    if ((flags & IORING_CQE_F_MORE) == 0) {
      is_polled_ = false;
      loop_.schedule_socket(*this);
    }
    if (is_retired_) return;
    loop_.record_input();
    task_();
  }

 private:
  UringLoop& loop_;
  const int descriptor_;
  const Reactor::Task task_;
  bool is_polled_ = false;
  bool is_retired_ = false;
};

class DescriptorWatch final : public Registration {
 public:
  DescriptorWatch(UringLoop& loop, int descriptor, Reactor::Task task)
      : loop_(loop),
        descriptor_(std::make_unique<PolledDescriptor>(loop, descriptor, std::move(task))) {}
  ~DescriptorWatch() override {
    descriptor_->retire();
    loop_.retire_socket(std::move(descriptor_));
  }

 private:
  UringLoop& loop_;
  std::unique_ptr<PolledDescriptor> descriptor_;
};

}  // namespace

std::unique_ptr<Registration> UringLoop::watch_descriptor(int descriptor, Task task) {
  return std::make_unique<DescriptorWatch>(*this, descriptor, std::move(task));
}

}  // namespace symblock
