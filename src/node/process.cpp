#include "node/process.hpp"

#include <fcntl.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/resource.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <mutex>
#include <random>

#include "base/files.hpp"
#include "node/crash_guard.hpp"

namespace symblock {
namespace {

std::mutex termination_mutex;
Result<void> termination_result;

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

}  // namespace

void configure_logging(std::string_view node_name) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(std::string(node_name)));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%f %n %l: %v");
  spdlog::set_level(spdlog::level::info);
  spdlog::cfg::load_env_levels();
}

Result<void> initialize_process(std::string_view node_name, uint16_t control_port) {
  configure_logging(node_name);
  rlimit open_file_limit{};
  SYMBLOCK_CHECK(getrlimit(RLIMIT_NOFILE, &open_file_limit) == 0);
  open_file_limit.rlim_cur = open_file_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_file_limit);

  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A write past the file size limit fails with EFBIG instead.
  const sigset_t signals = get_termination_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return start_crash_guard(control_port);
}

void terminate_with_error(const Error& error) {
  const std::scoped_lock lock(termination_mutex);
  if (termination_result) termination_result = tl::unexpected(error);
  request_termination();
}

void request_termination() { kill(getpid(), SIGTERM); }

Result<void> wait_for_termination() {
  const sigset_t signals = get_termination_signals();
  int signal_number = 0;
  SYMBLOCK_CHECK(sigwait(&signals, &signal_number) == 0);
  const std::scoped_lock lock(termination_mutex);
  return termination_result;
}

Result<void> lock_file(const FileDescriptor& file, const std::filesystem::path& path) {
  return retry_while_locked([&]() -> Result<void> {
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) return {};
    if (errno != EWOULDBLOCK) return make_file_error("lock", path);
    return make_error(EWOULDBLOCK, "{} is locked by another process; is this node already running?",
                      path.string());
  });
}

Result<FileDescriptor> lock_data_directory(const std::filesystem::path& path) {
  if (auto created = create_private_directory(path); !created) {
    return tl::unexpected(created.error());
  }
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) return make_file_error("open the directory", path);
  return lock_file(directory, path).map([&directory] { return std::move(directory); });
}

uint64_t get_available_memory() {
  std::ifstream memory_information("/proc/meminfo");
  std::string word;
  while (memory_information >> word && word != "MemAvailable:") {
  }
  uint64_t kibibyte_count = 0;
  memory_information >> kibibyte_count;
  return kibibyte_count << 10;
}

uint64_t generate_identifier() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1, UINT64_MAX)(device);
}

}  // namespace symblock
