#include "io/reactor_thread.hpp"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>
#include <ctime>
#include <future>

namespace symblock {

Result<std::unique_ptr<ReactorThread>> ReactorThread::start(const std::string& name,
                                                            const UringOptions& options) {
  return UringReactor::create(options).map([&](std::unique_ptr<UringReactor> reactor) {
    return std::unique_ptr<ReactorThread>(new ReactorThread(std::move(reactor), name));
  });
}

ReactorThread::ReactorThread(std::unique_ptr<UringReactor> reactor, const std::string& name)
    : reactor_(std::move(reactor)) {
  // The new thread inherits the mask, so it has no interval in which it could take a signal.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_signals = [&] {
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  };
  thread_ = std::jthread([this, short_name = name.substr(0, 15)] {
    pthread_setname_np(pthread_self(), short_name.c_str());
    reactor_->run_until_stopped();
  });
}

ReactorThread::~ReactorThread() { reactor_->stop(); }

void ReactorThread::run_and_wait(const Reactor::Task& task) const {
  const auto packaged_task = std::make_shared<std::packaged_task<void()>>(std::cref(task));
  std::future<void> future = packaged_task->get_future();
  reactor_->post([packaged_task] { (*packaged_task)(); });
  future.get();  // Rethrows the task's exception, such as that of a thread that could not start.
}

Duration ReactorThread::read_cpu_time() {
  clockid_t clock{};
  timespec time{};
  if (pthread_getcpuclockid(thread_.native_handle(), &clock) == 0) clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace symblock
