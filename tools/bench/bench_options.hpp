#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace symblock::bench {

// bench_command.cpp describes each option.
struct BenchOptions {
  // Exactly one of these three is set.
  std::string workload;
  std::string verify_path;
  std::string check_history_path;

  std::vector<std::string> workload_overrides;
  std::optional<uint32_t> host_count;
  std::optional<uint32_t> volume_count;
  std::optional<uint32_t> thread_count;
  std::optional<uint64_t> seed;
  double rate = 0;                                      // 0 measures saturation.
  std::vector<std::pair<double, double>> rate_changes;  // Measured seconds, and the new rate.
  double duration_seconds = 60;
  std::pair<uint32_t, uint32_t> part{0, 1};  // This process's index, and the process count.
  std::string log_volume_name;
  std::optional<double> start_unix_seconds;
  std::optional<uint32_t> warmup_seconds;
  double timeout_seconds = 60;
  uint32_t queue_depth = 4096;
  std::vector<std::string> nbd_uris;
  std::string nvme_address;
  std::string vhost_user_directory;
  std::string history_path;
  std::string keep_path;
  std::string progress_format = "text";
  bool reads_back = false;
  bool has_equal_checksums = false;
  bool removes_volumes = false;
  bool allows_errors = false;
  bool prints_json = false;

  // Whether each thread connects to each volume, and the server owns the sessions.
  [[nodiscard]] bool connects_per_volume() const {
    return !nbd_uris.empty() || !vhost_user_directory.empty();
  }
};

inline std::chrono::nanoseconds convert_seconds(double seconds) {
  return std::chrono::ceil<std::chrono::nanoseconds>(std::chrono::duration<double>(seconds));
}

}  // namespace symblock::bench
