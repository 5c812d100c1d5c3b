#include "io/uring_loop.hpp"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>
#include <ctime>

#include "base/files.hpp"
#include "base/wall_clock.hpp"

namespace symblock {
namespace {

constexpr Duration kMaxWaitTime = std::chrono::hours(1);
constexpr Duration kPublicationInterval = std::chrono::milliseconds(10);
// A shorter sched_yield does not count as contention.
constexpr Duration kMaxYieldTime = std::chrono::microseconds(50);

Timestamp read_clock() { return std::chrono::steady_clock::now().time_since_epoch(); }

long count_preemptions() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

}  // namespace

class UringLoop::RunningScope {
 public:
  explicit RunningScope(UringLoop& loop) : loop_(loop) {
    SYMBLOCK_CHECK(!std::exchange(loop.is_running_, true));
    loop.batch_time_ = read_clock();
  }
  RunningScope(const RunningScope&) = delete;
  RunningScope& operator=(const RunningScope&) = delete;
  ~RunningScope() { loop_.is_running_ = false; }

 private:
  UringLoop& loop_;
};

Result<std::unique_ptr<UringReactor>> UringReactor::create(const UringOptions& options) {
  Result<std::unique_ptr<Ring>> ring = Ring::create(options);
  if (!ring) return tl::unexpected(ring.error());
  FileDescriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event.is_open()) return make_file_error("create", "an eventfd");
  return std::make_unique<UringLoop>(options, std::move(*ring), std::move(event));
}

UringLoop::UringLoop(const UringOptions& options, std::unique_ptr<Ring> ring, FileDescriptor event)
    : options_(options),
      posted_tasks_(std::move(event)),
      ring_(std::move(ring)),
      polling_policy_(options.max_poll_time) {
  // Callers draw identifiers from this, so 32 bits of seed would collide across many processes.
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  random_.seed(seed);
}

// Tasks that never ran may own connections, which need the other members.
UringLoop::~UringLoop() { posted_tasks_.take_tasks(); }

Timestamp UringLoop::get_time() const { return is_running_ ? batch_time_ : read_clock(); }

uint64_t UringLoop::get_wall_time() const { return read_wall_clock(); }

std::unique_ptr<Registration> UringLoop::add_timer(Duration interval, Task task) {
  return timers_.add_timer(get_time(), interval, std::move(task));
}

std::unique_ptr<Registration> UringLoop::add_batch_hook(Task task) {
  return hooks_.add_hook(std::move(task));
}

std::unique_ptr<Alarm> UringLoop::create_alarm(Task task) {
  return timers_.create_alarm(std::move(task));
}

void UringLoop::post(Task task) { posted_tasks_.add_task(std::move(task)); }

void UringLoop::stop() {
  post([this] { is_stopped_ = true; });
}

void UringLoop::run_until_stopped() {
  const RunningScope scope(*this);
  finish_batch();
  while (!std::exchange(is_stopped_, false)) {
    wait_for_events(kMaxWaitTime);
    handle_batch();
  }
  ring_->submit_operations();
}

void UringLoop::run_once(Duration timeout) {
  const RunningScope scope(*this);
  finish_batch();
  wait_for_events(std::min(timeout, kMaxWaitTime));
  handle_batch();
  ring_->submit_operations();
}

bool UringLoop::has_pending_work() const {
  return ring_->has_completions() || posted_tasks_.has_tasks() || turn_queue_.has_members();
}

void UringLoop::wait_for_events(Duration timeout) {
  Timestamp time = read_clock();
  const Timestamp deadline = std::min(time + timeout, timers_.get_next_deadline());
  const Timestamp poll_deadline = std::min(deadline, polling_policy_.get_poll_deadline(time));
  const bool has_datagrams = datagram_input_.receive_datagrams(time);
  const auto is_ready = [&] { return has_datagrams || has_pending_work() || time >= deadline; };
  if (is_ready() || poll_deadline > time) {
    ring_->collect_completions(Duration::zero());
    if (is_ready()) return;
    if (poll_for_events(time, poll_deadline) || is_ready()) {
      return ring_->collect_completions(Duration::zero());
    }
  }
  datagram_input_.poll_sockets();
  ring_->collect_completions(posted_tasks_.begin_sleep() ? deadline - time : Duration::zero());
  posted_tasks_.end_sleep();
}

bool UringLoop::poll_for_events(Timestamp& time, Timestamp deadline) {
  const long preemption_count = count_preemptions();
  while (time < deadline) {
    sched_yield();
    const Timestamp previous_time = std::exchange(time, read_clock());
    // Time that an interrupt or the hypervisor took would be lost to a sleeping thread as well.
    if (time - previous_time > kMaxYieldTime && count_preemptions() != preemption_count) {
      polling_policy_.record_contention(time, time - previous_time);
      return false;
    }
    idle_poll_time_ += time - previous_time;
    if (datagram_input_.receive_datagrams(time) || ring_->has_kernel_events() ||
        posted_tasks_.has_tasks()) {
      return true;
    }
    // Submits the polls of sockets that have become idle.
    ring_->submit_operations();
  }
  return false;
}

void UringLoop::handle_batch() {
  batch_time_ = read_clock();
  direct_input_size_ = 0;
  // Input comes before timers, so that a timeout never fires for a reply that has arrived.
  ring_->dispatch_completions();
  if (datagram_input_.dispatch_datagrams(batch_time_)) has_input_ = true;
  if (posted_tasks_.has_tasks()) {
    has_input_ = true;
    for (Task& task : posted_tasks_.take_tasks()) std::exchange(task, nullptr)();
  }
  timers_.run_due_timers(batch_time_);
  finish_batch();
  if (std::exchange(has_input_, false)) polling_policy_.record_activity(batch_time_, read_clock());
  if (batch_time_ >= next_publication_time_) publish_busy_time();
}

void UringLoop::finish_batch() {
  hooks_.run_hooks();
  turn_queue_.finish_batch(batch_time_);
  if (!std::exchange(is_event_polled_, true)) {
    io_uring_prep_poll_multishot(ring_->add_operation(this), posted_tasks_.get_event_descriptor(),
                                 POLLIN);
  }
  // NOLINTNEXTLINE(modernize-loop-convert): a socket may append to the vector.
  for (size_t index = 0; index < scheduled_sockets_.size(); ++index) {
    scheduled_sockets_[index]->produce_output();
  }
  for (UringSocket* socket : scheduled_sockets_) {
    socket->is_scheduled_ = false;
    socket->add_operations();
  }
  scheduled_sockets_.clear();
  if (!datagram_output_.empty()) {
    ring_->submit_operations();  // A mirror can then work while this shard sends its replies.
    datagram_output_.send_datagrams();
  }
  if (retired_sockets_.empty()) return;
  // Destroying a listener's callback may retire further sockets.
  for (auto& socket : std::exchange(retired_sockets_, {})) {
    if (socket->has_operations()) retired_sockets_.push_back(std::move(socket));
  }
}

// Of the poll for posted tasks.
void UringLoop::handle_completion(unsigned /*tag*/, int /*result*/, uint32_t flags) {
  if ((flags & IORING_CQE_F_MORE) == 0) is_event_polled_ = false;
}

void UringLoop::publish_busy_time() {
  next_publication_time_ = batch_time_ + kPublicationInterval;
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const Duration cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  // Polling is measured in wall time, which may exceed its CPU time.
  idle_poll_time_ = std::min(idle_poll_time_, cpu_time - busy_time_.load());
  busy_time_ = cpu_time - idle_poll_time_;
}

void UringLoop::retire_socket(std::unique_ptr<UringSocket> socket) {
  schedule_socket(*socket);
  retired_sockets_.push_back(std::move(socket));
}

}  // namespace symblock
