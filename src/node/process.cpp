#include "node/process.hpp"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <mutex>
#include <system_error>

#include "base/machine_resources.hpp"
#include "base/resource_shortage.hpp"
#include "node/crash_guard.hpp"
#include "node/init_process.hpp"
#include "node/log_relay.hpp"
#include "node/log_sink.hpp"

namespace symblock {
namespace {

std::mutex termination_mutex;
Result<void> termination_result;

sigset_t get_awaited_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGHUP);
  return signals;
}

// The level is the one that SPDLOG_LEVEL names.
template <typename Sink>
void configure_logging(std::string_view node_name) {
  spdlog::set_default_logger(spdlog::create<Sink>(std::string(node_name)));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%f %n %l: %v");
  spdlog::set_level(spdlog::level::info);
  spdlog::cfg::load_env_levels();
  set_resource_shortage_logger([](std::string_view line) { spdlog::error("{}", line); });
}

}  // namespace

Result<void> initialize_etcd_process(std::string_view member_name) {
  if (auto forked = fork_from_init_process(); !forked) return forked;
  std::signal(SIGHUP, SIG_IGN);  // etcd and the helper processes inherit that.
  configure_logging<spdlog::sinks::stderr_sink_mt>(member_name);
  return start_log_relay();
}

Result<void> initialize_process(std::string_view node_name, uint16_t control_port) try {
  if (auto forked = fork_from_init_process(); !forked) return forked;
  raise_open_file_limit();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A write past the file size limit fails with EFBIG instead.
  const sigset_t signals = get_awaited_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return start_crash_guard(control_port).map([&] {
    configure_logging<NonBlockingSink>(node_name);
  });
} catch (const std::system_error& error) {
  const int code = error.code().value();
  return make_error(code, "cannot start the log's thread: {}", describe_spawn_error(code));
}

void register_as_io_flusher() {
  if (prctl(PR_SET_IO_FLUSHER, 1UL, 0UL, 0UL, 0UL) == 0) return;
  spdlog::warn(
      "PR_SET_IO_FLUSHER, which needs CAP_SYS_RESOURCE, failed: {}; a volume that is mounted on "
      "this machine can deadlock when memory is low",
      std::generic_category().message(errno));
}

void notify_ready() { sd_notify(/*unset_environment=*/0, "READY=1"); }

void terminate_with_error(const Error& error) {
  const std::scoped_lock lock(termination_mutex);
  if (termination_result) termination_result = tl::unexpected(error);
  request_termination();
}

void request_termination() { kill(getpid(), SIGTERM); }

Result<void> wait_for_termination() {
  const sigset_t signals = get_awaited_signals();
  while (true) {
    int signal_number = 0;
    SYMBLOCK_CHECK(sigwait(&signals, &signal_number) == 0);
    if (signal_number != SIGHUP) break;
    spdlog::warn("ignoring SIGHUP: a node reads its configuration only at its start");
  }
  const std::scoped_lock lock(termination_mutex);
  return termination_result;
}

}  // namespace symblock
