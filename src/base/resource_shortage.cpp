#include "base/resource_shortage.hpp"

#include <fmt/core.h>

#include <cerrno>
#include <chrono>
#include <cstdio>
#include <map>
#include <mutex>
#include <new>
#include <system_error>
#include "base/log_limiter.hpp"

namespace symblock {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kRetentionTime = std::chrono::seconds(5);

// Returns "" if `code` is not a shortage.
std::string_view get_resource_name(int code) {
  switch (code) {
    case EMFILE:
      return "file descriptors (ulimit -n, or LimitNOFILE in systemd)";
    case ENFILE:
      return "the machine's file descriptors (sysctl fs.file-max)";
    case ENOMEM:
      return "memory (free RAM, ulimit -v, or MemoryMax in systemd)";
    case ENOBUFS:
      return "kernel memory for sockets (sysctl net.ipv4.tcp_mem)";
    case EADDRNOTAVAIL:
      return "ephemeral ports (sysctl net.ipv4.ip_local_port_range) or source addresses";
    default:
      return {};
  }
}

std::string format_error(int code, std::string_view resource) {
  const std::string text = std::generic_category().message(code);
  return resource.empty() ? text : fmt::format("{}: out of {}", text, resource);
}

void write_to_stderr(std::string_view line) {
  std::fputs(fmt::format("symblock: {}\n", line).c_str(), stderr);
}

struct ShortageState {
  std::mutex mutex;
  void (*logger)(std::string_view) = write_to_stderr;
  std::map<int, LogLimiter> log_limiters;  // By errno value.
  int last_code = 0;
  Clock::time_point expiry_time;
};

// Never destroyed, because an application may exit while the library's threads run.
ShortageState& get_state() {
  static auto* const state = new ShortageState;
  return *state;
}

}  // namespace

bool is_resource_shortage(int code) { return !get_resource_name(code).empty(); }

std::string describe_system_error(int code) {
  // From bind, EADDRNOTAVAIL means a wrong address.
  return format_error(code, code == EADDRNOTAVAIL ? "" : get_resource_name(code));
}

std::string describe_spawn_error(int code) {
  if (code != EAGAIN) return describe_system_error(code);
  return format_error(code, "threads (ulimit -u, or TasksMax in systemd) or memory for a stack");
}

std::string describe_exception(const std::exception& exception) {
  if (dynamic_cast<const std::bad_alloc*>(&exception) != nullptr) {
    return describe_system_error(ENOMEM);
  }
  // Only std::thread throws this code.
  const auto* error = dynamic_cast<const std::system_error*>(&exception);
  if (error != nullptr && error->code() == std::errc::resource_unavailable_try_again) {
    return fmt::format("cannot start a thread: {}", describe_spawn_error(EAGAIN));
  }
  return exception.what();
}

void report_resource_shortage(int code, std::string_view operation) {
  if (!is_resource_shortage(code)) return;
  ShortageState& state = get_state();
  std::unique_lock lock(state.mutex);
  const Clock::time_point now = Clock::now();
  state.last_code = code;
  state.expiry_time = now + kRetentionTime;
  if (!state.log_limiters[code].try_acquire(now.time_since_epoch())) return;
  const auto logger = state.logger;
  lock.unlock();
  logger(fmt::format("cannot {}: {}", operation, format_error(code, get_resource_name(code))));
}

std::string get_recent_resource_shortage() {
  ShortageState& state = get_state();
  const std::scoped_lock lock(state.mutex);
  return std::string(Clock::now() < state.expiry_time ? get_resource_name(state.last_code) : "");
}

void set_resource_shortage_logger(void (*logger)(std::string_view line)) {
  ShortageState& state = get_state();
  const std::scoped_lock lock(state.mutex);
  state.logger = logger;
}

}  // namespace symblock
