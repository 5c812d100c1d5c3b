// One pool shard's storage on a real disk, without the network.
#pragma once

#include <random>

#include "io/uring_reactor.hpp"
#include "pool/pool_store.hpp"
#include "synthetic_file.hpp"

namespace symblock::pool {

using Clock = std::chrono::steady_clock;

double get_elapsed_seconds(Clock::time_point start);
double get_heap_size();

class BenchmarkStore {
 public:
  // Prints the time and the memory that opening takes, unless the file is empty.
  BenchmarkStore(const std::string& path, uint64_t capacity, const PoolOptions& options,
                 uint64_t synthetic_extent_count = 0);
  ~BenchmarkStore();

  // Starts commits and background work.
  void start_store();

 protected:
  // Runs the event loop until `is_done`, and returns the elapsed seconds.
  double run_until(const std::function<bool()>& is_done);
  double run_tasks(uint32_t count, const std::function<Task<>()>& start_task);
  // Describes the CPU time of the event loop's steps in the last run.
  std::string describe_steps();
  void append_block(uint64_t block);
  static uint32_t get_base_index(uint64_t block) {
    return block / kBlocksPerExtent % kBaseSliceCount;
  }

  std::unique_ptr<UringReactor> reactor = UringReactor::create({.max_poll_time = {}}).value();
  std::unique_ptr<SyntheticFile> file;
  Scheduler scheduler{*reactor, std::chrono::milliseconds(20)};
  ShardMetrics metrics;
  PoolOptions options;
  PoolStore store{*file, scheduler, metrics, options};
  MapPointer map;
  std::mt19937_64 random{std::random_device()()};
  static inline WriteVersion version = kFirstVersion;

 private:
  std::unique_ptr<Registration> timer_;
  std::unique_ptr<Registration> hook_;
  std::array<std::byte, kBlockSize> block_{};
  uint32_t checksum_ = 0;
  std::deque<std::clock_t> step_times_;
};

}  // namespace symblock::pool
