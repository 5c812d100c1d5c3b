#include "node/crash_guard.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/file_descriptor.hpp"

namespace symblock {
namespace {

FileDescriptor create_socket() {
  return FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
}

bool wait_for_input(const FileDescriptor& descriptor, int timeout_ms) {
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return poll(&request, 1, timeout_ms) == 1;
}

// The test keeps its own descriptors of the child's sockets, as io_uring keeps references. So only
// the guard can end the connection and the listener.
TEST(CrashGuard, ShutsDownTheSocketsOfAKilledProcessExceptInheritedOnes) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof address;
  const FileDescriptor listener = create_socket();
  ASSERT_EQ(bind(listener.get(), generic_address, address_size), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(getsockname(listener.get(), generic_address, &address_size), 0);
  std::array<int, 2> pair{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()), 0);
  const FileDescriptor inherited_reader(pair[0]);
  const FileDescriptor inherited_writer(pair[1]);
  const FileDescriptor peer = create_socket();
  ASSERT_EQ(connect(peer.get(), generic_address, address_size), 0);
  const FileDescriptor accepted(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));

  const pid_t pid = fork();
  if (pid == 0) {
    close(peer.get());
    if (start_crash_guard(ntohs(address.sin_port))) raise(SIGSTOP);
    _exit(1);
  }
  int status = 0;
  ASSERT_EQ(waitpid(pid, &status, WUNTRACED), pid);
  ASSERT_TRUE(WIFSTOPPED(status));
  EXPECT_FALSE(wait_for_input(peer, 100)) << "a pause is not a crash";

  kill(pid, SIGKILL);
  waitpid(pid, nullptr, 0);
  ASSERT_TRUE(wait_for_input(peer, 60'000));
  char byte = 0;
  EXPECT_EQ(read(peer.get(), &byte, 1), 0);
  EXPECT_EQ(connect(create_socket().get(), generic_address, address_size), -1);
  EXPECT_FALSE(wait_for_input(inherited_reader, 100));
}

}  // namespace
}  // namespace symblock
