#include "etcd/etcd_process.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <csignal>

#include "base/file_descriptor.hpp"
#include "base/files.hpp"

namespace symblock {
namespace {

// Earlier versions lack --pre-vote, the /v3 gateway path and Ed25519 certificates.
constexpr int kMinMinorVersion = 4;
constexpr std::string_view kVersionPrefix = "etcd Version: 3.";
constexpr std::string_view kProgramDescription = "etcd (Debian's package is etcd-server)";

std::vector<char*> make_argument_pointers(CommandLine& command) {
  std::vector<char*> pointers(command.size() + 1);
  std::ranges::transform(command, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

// Allocates nothing, so it may follow a fork.
void execute_arguments(const std::vector<char*>& arguments) {
  std::array<char*, 1> empty_environment{};
  execvpe(arguments.front(), arguments.data(), empty_environment.data());
}

}  // namespace

Result<void> execute_etcd_command(CommandLine command) {
  execute_arguments(make_argument_pointers(command));
  return make_file_error("execute", kProgramDescription);
}

Result<int> query_etcd_minor_version() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_file_error("create", "a pipe");
  const FileDescriptor reader(descriptors[0]);
  const EtcdProcess process({"etcd", "--version"}, FileDescriptor(descriptors[1]).get());
  std::string line;
  for (char character = 0; read(reader.get(), &character, 1) == 1 && character != '\n';) {
    line += character;
  }
  if (line.empty()) return make_error(ENOENT, "cannot execute {}", kProgramDescription);
  int minor_version = 0;
  if (line.starts_with(kVersionPrefix)) {
    std::from_chars(line.data() + kVersionPrefix.size(), line.data() + line.size(), minor_version);
  }
  if (minor_version >= kMinMinorVersion) return minor_version;
  return make_error(ENOTSUP, "'etcd --version' prints {:?}; expected 3.{} or a later 3.x", line,
                    kMinMinorVersion);
}

EtcdProcess::EtcdProcess(CommandLine command, int output_descriptor) {
  const std::vector<char*> arguments = make_argument_pointers(command);
  const pid_t parent_pid = getpid();
  pid_ = fork();
  if (pid_ != 0) return;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid &&
      dup2(output_descriptor, STDOUT_FILENO) >= 0) {
    execute_arguments(arguments);
  }
  _exit(127);
}

EtcdProcess::~EtcdProcess() {
  if (has_exited()) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool EtcdProcess::has_exited() {
  if (pid_ > 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = -1;
  return pid_ < 0;
}

}  // namespace symblock
