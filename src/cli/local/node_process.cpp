#include "cli/local/node_process.hpp"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>

#include "base/resource_shortage.hpp"
#include "cli/local/lock_file.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

constexpr size_t kLogTailLineCount = 3;
constexpr off_t kMaxLogTailSize = 16384;

struct SpawnContext {
  const char* directory = nullptr;
  char* const* arguments = nullptr;
  int input_descriptor = -1;
  int log_descriptor = -1;
  int pid_descriptor = -1;
};

// Runs between fork and exec, so it makes only async-signal-safe calls. Returns only on failure.
void execute_child(const SpawnContext& context) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (setsid() < 0 || chdir(context.directory) != 0 ||
      dup2(context.input_descriptor, STDIN_FILENO) < 0 ||
      dup2(context.log_descriptor, STDOUT_FILENO) < 0 ||
      dup2(context.log_descriptor, STDERR_FILENO) < 0 ||
      close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) != 0 ||
      fcntl(context.pid_descriptor, F_SETFD, 0) != 0 ||
      fcntl(context.pid_descriptor, F_SETLK, &lock) != 0) {
    return;
  }
  for (const int number : {SIGINT, SIGTERM, SIGCHLD, SIGPIPE}) std::signal(number, SIG_DFL);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execv(context.arguments[0], context.arguments);
}

// Returns the child's pid once it has called exec, and so holds its lock.
pid_t fork_child(const SpawnContext& context) {
  std::array<int, 2> pipe_descriptors{};
  if (pipe2(pipe_descriptors.data(), O_CLOEXEC) != 0) {
    throw CommandError("cannot create a pipe: {}", describe_system_error(errno));
  }
  const FileDescriptor reader(pipe_descriptors[0]);
  FileDescriptor writer(pipe_descriptors[1]);
  const pid_t pid = fork();
  if (pid == 0) {
    execute_child(context);
    const int error = errno;
    _exit(write(writer.get(), &error, sizeof error) < 0 ? 2 : 1);
  }
  int error = errno;
  writer = {};
  if (pid < 0 || TEMP_FAILURE_RETRY(read(reader.get(), &error, sizeof error)) != 0) {
    throw CommandError("cannot run {}: {}", context.arguments[0], describe_spawn_error(error));
  }
  return pid;
}

}  // namespace

NodeProcess::NodeProcess(const std::filesystem::path& directory, const std::string& name)
    : directory_(directory),
      pid_path_(directory / "run" / (name + ".pid")),
      log_path_(directory / "logs" / (name + ".log")) {}

void NodeProcess::spawn(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
  std::filesystem::create_directories(pid_path_.parent_path());
  std::filesystem::create_directories(log_path_.parent_path());
  const FileDescriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor log = open_private_file(log_path_, O_WRONLY | O_APPEND);
  const FileDescriptor pid_file = open_private_file(pid_path_, O_WRONLY | O_TRUNC);
  log_offset_ = lseek(log.get(), 0, SEEK_END);
  const pid_t pid =
      fork_child({directory_.c_str(), pointers.data(), input.get(), log.get(), pid_file.get()});
  dprintf(pid_file.get(), "%d\n", pid);
}

bool NodeProcess::is_exiting() const {
  const std::optional<pid_t> pid = find_lock_holder();
  if (!pid) return false;
  std::ifstream status(fmt::format("/proc/{}/status", *pid));
  std::string word;
  while (status >> word && word != "ShdPnd:") {
  }
  uint64_t pending_signals = 0;
  status >> std::hex >> pending_signals;
  return !status || (pending_signals & (uint64_t{1} << (SIGKILL - 1))) != 0;
}

void NodeProcess::send_signal(int signal_number) const {
  const std::optional<pid_t> pid = find_lock_holder();
  if (!pid) return;
  // The descriptor is unaffected by pid reuse. It is the node's if the node still holds the lock.
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
  if (process.is_open() && find_lock_holder() == pid) {
    syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0);
  }
}

std::optional<pid_t> NodeProcess::read_last_pid() const {
  pid_t pid = 0;
  if (std::ifstream(pid_path_) >> pid) return pid;
  return find_lock_holder();
}

std::string NodeProcess::read_log_tail() const {
  std::ifstream log(log_path_, std::ios::ate);
  log.seekg(std::max<off_t>(log_offset_, log.tellg() - kMaxLogTailSize));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  std::string text;
  for (const std::string& line : lines) text += "\n  " + line;
  return text;
}

std::optional<pid_t> NodeProcess::find_lock_holder() const {
  if (!std::filesystem::exists(pid_path_)) return std::nullopt;
  const FileDescriptor pid_file = open_private_file(pid_path_, O_RDONLY);
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  SYMBLOCK_CHECK(fcntl(pid_file.get(), F_GETLK, &lock) == 0);
  if (lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

}  // namespace symblock
