#include "node/crash_guard.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <string_view>

#include "base/resource_shortage.hpp"

namespace symblock {
namespace {

// The guard runs after threads have died at arbitrary points, so it allocates nothing and takes no
// locks.
struct GuardState {
  int process_descriptor = -1;
  uint16_t control_port = 0;
  alignas(64) std::array<std::byte, size_t{128} << 10> stack{};
};

std::atomic<CrashHandler*> crash_handler;

// Returns a bound on the open descriptors that is usually far below the open-file limit.
int get_descriptor_table_size() {
  constexpr std::string_view kLabel = "FDSize:\t";
  std::array<char, 1024> status{};
  const int descriptor = ::open("/proc/self/status", O_RDONLY | O_CLOEXEC);
  if (::read(descriptor, status.data(), status.size() - 1) <= 0) return getdtablesize();
  const std::string_view text(status.data());
  int size = 0;
  std::from_chars(text.begin() + text.find(kLabel) + kLabel.size(), text.end(), size);
  return size;
}

bool is_listener(int descriptor) {
  int is_accepting = 0;
  socklen_t size = sizeof is_accepting;
  getsockopt(descriptor, SOL_SOCKET, SO_ACCEPTCONN, &is_accepting, &size);
  return is_accepting != 0;
}

// sockaddr_in has its port at the same offset as sockaddr_in6.
bool has_local_port(int descriptor, uint16_t port) {
  sockaddr_in6 address{};
  socklen_t size = sizeof address;
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
  return address.sin6_family != AF_UNIX && ntohs(address.sin6_port) == port;
}

// A descriptor without FD_CLOEXEC was inherited, and other processes may still use its socket.
void shut_down_socket(int descriptor) {
  if (fcntl(descriptor, F_GETFD) == FD_CLOEXEC) shutdown(descriptor, SHUT_RDWR);
}

int run_guard(void* argument) {
  const auto& state = *static_cast<const GuardState*>(argument);
  // The guard shares the thread-local storage of the thread that created it. Until that thread is
  // dead it makes only calls that cannot fail, and so leave errno alone.
  setsid();  // A signal to the node's process group must not kill the guard too.
  prctl(PR_SET_NAME, "symblock-guard");
  pollfd process{.fd = state.process_descriptor, .events = POLLIN};
  while (syscall(SYS_ppoll, &process, 1, nullptr, nullptr, 0) != 1) {
  }

  const int table_size = get_descriptor_table_size();
  for (int descriptor = 0; descriptor < table_size; ++descriptor) {
    if (is_listener(descriptor)) shut_down_socket(descriptor);
  }
  for (int descriptor = 0; descriptor < table_size; ++descriptor) {
    if (has_local_port(descriptor, state.control_port)) shut_down_socket(descriptor);
  }
  for (int descriptor = 0; descriptor < table_size; ++descriptor) shut_down_socket(descriptor);
  if (CrashHandler* handler = crash_handler) handler->handle_crash();
  close_range(0, UINT32_MAX, 0);
  return 0;
}

}  // namespace

void set_crash_handler(CrashHandler* handler) { crash_handler = handler; }

Result<void> start_crash_guard(uint16_t control_port) {
  static GuardState state;
  SYMBLOCK_CHECK(state.process_descriptor < 0);
  state.control_port = control_port;
  // Readable once every thread has exited, so nothing writes to the cache after the guard wakes.
  state.process_descriptor = static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0));

  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const bool has_started =
      state.process_descriptor >= 0 &&
      clone(run_guard, state.stack.end(), CLONE_VM | CLONE_FILES | SIGCHLD, &state) > 0;
  const int code = errno;
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (has_started) return {};
  return make_error(code, "cannot start the crash guard process: {}", describe_spawn_error(code));
}

}  // namespace symblock
