#include "node/init_process.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "base/resource_shortage.hpp"

namespace symblock {
namespace {

// Bounds the wait for processes that are not the node's, such as one that `docker exec` has left.
constexpr timespec kDescendantExitTimeout{.tv_sec = 10};

// Returns the wait status of `child`.
int forward_signals_until_exit(pid_t child, const sigset_t& signals) {
  while (true) {
    const int number = sigwaitinfo(&signals, nullptr);
    if (number > 0 && number != SIGCHLD) kill(child, number);
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (pid == child) return status;
    }
  }
}

void wait_for_descendants(const sigset_t& signals) {
  for (pid_t pid = 0; (pid = waitpid(-1, nullptr, WNOHANG)) >= 0;) {
    if (pid == 0 && sigtimedwait(&signals, nullptr, &kDescendantExitTimeout) < 0) return;
  }
}

}  // namespace

Result<void> fork_from_init_process() {
  if (getpid() != 1) return {};
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t child = fork();
  if (child > 0) {
    const int status = forward_signals_until_exit(child, all_signals);
    wait_for_descendants(all_signals);
    constexpr int kFirstSignalStatus = 128;
    _exit(WIFEXITED(status) ? WEXITSTATUS(status) : kFirstSignalStatus + WTERMSIG(status));
  }
  const int code = errno;
  // A terminal's SIGINT would otherwise arrive twice, and a second signal ends a node's drain.
  if (child == 0) setsid();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (child == 0) return {};
  return make_error(code, "cannot start the node's process: {}", describe_spawn_error(code));
}

}  // namespace symblock
