#include "management/polling.hpp"

#include <csignal>
#include <thread>

#include "management/command_error.hpp"

namespace symblock {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(10);

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, number);
  return signals;
}

}  // namespace

bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

bool wait_interruptibly(const std::function<bool()>& condition, Duration timeout) {
  return wait_until(
      [&condition] {
        if (consume_termination_signal()) throw CommandError("interrupted by a signal");
        return condition();
      },
      timeout);
}

void block_termination_signals() {
  const sigset_t signals = get_termination_signals();
  sigprocmask(SIG_BLOCK, &signals, nullptr);
}

bool consume_termination_signal() {
  const sigset_t signals = get_termination_signals();
  const timespec no_wait{};
  return sigtimedwait(&signals, nullptr, &no_wait) > 0;
}

}  // namespace symblock
