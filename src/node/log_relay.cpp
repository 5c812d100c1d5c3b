#include "node/log_relay.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "base/file_descriptor.hpp"
#include "base/files.hpp"
#include "node/stderr_writer.hpp"

namespace symblock {
namespace {

void copy_input_to_stderr() {
  StderrWriter writer;
  std::array<char, 65536> buffer{};
  for (ssize_t size = 0; (size = read(STDIN_FILENO, buffer.data(), buffer.size())) > 0;) {
    writer.queue_text({buffer.data(), static_cast<size_t>(size)});
  }
}

}  // namespace

Result<void> start_log_relay() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_file_error("create", "a pipe");
  const FileDescriptor reader(descriptors[0]);
  const FileDescriptor writer(descriptors[1]);
  const pid_t pid = fork();
  if (pid < 0) return make_file_error("start", "the log relay process");
  if (pid > 0) {
    SYMBLOCK_CHECK(dup2(writer.get(), STDERR_FILENO) >= 0);
    return {};
  }
  // A signal to the process group is for the parent, whose last lines must still be copied.
  for (const int number : {SIGINT, SIGTERM, SIGPIPE, SIGXFSZ}) std::signal(number, SIG_IGN);
  prctl(PR_SET_NAME, "symblock-log");
  SYMBLOCK_CHECK(dup2(reader.get(), STDIN_FILENO) >= 0);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  copy_input_to_stderr();
  _exit(0);
}

}  // namespace symblock
