// The ceiling's shards and hosts, on connections that the caller has opened.
#pragma once

#include <chrono>
#include <vector>

#include "transport.hpp"

namespace symblock::ceiling {

inline constexpr size_t kMaxPartnerCount = 7;
inline constexpr Duration kWarmupTime = std::chrono::seconds(2);

struct Options {
  size_t shard_count = 0;
  size_t host_thread_count = 0;
  size_t host_count = 0;
  size_t queue_depth = 4096;  // Per host thread.
  double ops_per_second = 0;
  double seconds = 0;
  bool confirms_reads = false;
  bool is_busy_polling = false;
  Timestamp start_time{};
  Timestamp measurement_time{};
  Timestamp end_time{};
};

struct Worker {
  Transport transport;
  std::vector<size_t> partner_indexes;
  std::vector<int64_t> latencies_ns;
  double cpu_seconds = 0;
};

inline Timestamp get_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

void raise_open_file_limit();
// Each returns at options.end_time.
void run_shard(Worker& worker, const Options& options);
void run_hosts(Worker& worker, const Options& options, uint64_t seed);
// Prints one line of JSON, and returns the exit status.
int print_results(const std::vector<Worker>& shards, const std::vector<Worker>& host_threads,
                  double seconds);

}  // namespace symblock::ceiling
