// A pool with little bandwidth slows writes down. It neither ages dirty data nor starves commits.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/scenarios/expected_failure.hpp"

namespace symblock::simulation {
namespace {

constexpr Duration kSlowPoolAge = 10s;
constexpr uint64_t kMebibyte = uint64_t{1} << 20;

ClusterOptions make_slow_pool_options(uint32_t base_slice_count = 64) {
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = 128 * kMebibyte;
  options.disk_size = 1024 * kMebibyte;
  options.control.base_slice_count = base_slice_count;
  options.controller.max_dirty_age = kSlowPoolAge;
  options.control.mark_idle_timeout = std::chrono::hours(1);
  return options;
}

void set_disk_rate(SimulatedNode& node, uint64_t bytes_per_second) {
  node.get_disks().front().get_options().bytes_per_second = bytes_per_second;
}

void set_pool_rate(Scenario& scenario, uint64_t bytes_per_second) {
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (!node.is_controller()) set_disk_rate(node, bytes_per_second);
  }
}

uint64_t sum_shard_counter(Scenario& scenario, Counter ShardCounters<Counter>::* field) {
  uint64_t sum = 0;
  for (const SimulatedNode& node : scenario.get_nodes()) {
    if (!node.is_controller()) continue;
    for (const ShardMetrics& metrics : node.get_metrics()) sum += metrics.*field;
  }
  return sum;
}

struct WritePattern {
  size_t depth = 8;
  bool is_sequential = false;
};

// Writes `block_count` new blocks per request, until `duration` or `max_size` is reached. Requires
// that all of them are destaged within the age, and returns their size.
uint64_t write_and_check_age(Scenario& scenario, Duration duration, uint64_t max_size,
                             uint64_t block_count = 16, WritePattern pattern = {}) {
  constexpr uint64_t kExtentCount = 128;
  const auto run_step = [&](Duration step) {
    scenario.run_for(step);
    Scenario::require(sum_shard_counter(scenario, &ShardMetrics::overdue_bytes) == 0,
                      "no overdue data");
  };
  std::vector<RequestPointer> requests(pattern.depth);
  uint64_t request_count = 0;
  const auto is_pending = [](const RequestPointer& request) {
    return request && !request->is_complete;
  };
  const Timestamp end_time = scenario.get_world().get_time() + duration;
  do {
    for (RequestPointer& request : requests) {
      if (is_pending(request) || scenario.get_world().get_time() >= end_time ||
          request_count * block_count * kBlockSize >= max_size) {
        continue;
      }
      const uint64_t block = pattern.is_sequential || block_count > kBlocksPerExtent
                                 ? request_count * block_count
                                 : request_count % kExtentCount * kBlocksPerExtent +
                                       request_count / kExtentCount * block_count;
      request = scenario.submit(0, RequestType::kWrite, block, block_count);
      ++request_count;
    }
    if (std::ranges::none_of(requests, is_pending)) break;
    run_step(2ms);
  } while (true);
  const Duration age = scenario.get_environment().options.controller.max_dirty_age;
  for (Duration elapsed{}; elapsed < age; elapsed += 100ms) run_step(100ms);
  Scenario::require(sum_shard_counter(scenario, &ShardMetrics::dirty_bytes) == 0,
                    "no overdue data");
  return request_count * block_count * kBlockSize;
}

void expect_destage_within_age(const std::function<void(Scenario&)>& script,
                               std::string_view rule = "limit_dirty_blocks_by_rate",
                               const ClusterOptions& options = make_slow_pool_options()) {
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, rule), "script: expected no overdue data");
}

TEST(SlowPool, DestagesABurstFromIdleWithinTheAge) {
  expect_destage_within_age([](Scenario& scenario) {
    set_pool_rate(scenario, kMebibyte);
    write_and_check_age(scenario, 2s, 48 * kMebibyte);
  });
}

TEST(SlowPool, DestagesWritesAcrossSlicesWithinTheAge) {
  expect_destage_within_age([](Scenario& scenario) {
    set_pool_rate(scenario, 2 * kMebibyte);
    write_and_check_age(scenario, 2s, 80 * kMebibyte, 2 * kBlocksPerExtent);
  });
}

TEST(SlowPool, AdmitsSustainedWritesAtItsRate) {
  expect_destage_within_age([](Scenario& scenario) {
    set_pool_rate(scenario, kMebibyte);
    // Three disks store two replicas.
    Scenario::require(write_and_check_age(scenario, 20s, 64 * kMebibyte) > 30 * kMebibyte,
                      "that the disks stay busy");
  });
}

TEST(SlowPool, FollowsItsSlowestDisk) {
  expect_destage_within_age([](Scenario& scenario) {
    set_disk_rate(scenario.get_replica(0), kMebibyte);
    write_and_check_age(scenario, 8s, 48 * kMebibyte);
  });
}

TEST(SlowPool, ForgetsTheRateOfAnEarlierLoad) {
  expect_destage_within_age([](Scenario& scenario) {
    write_and_check_age(scenario, 2s, 32 * kMebibyte);
    scenario.run_for(15s);
    set_pool_rate(scenario, kMebibyte);
    write_and_check_age(scenario, 2s, 48 * kMebibyte);
  });
}

TEST(SlowPool, StartsALongPassEarly) {
  const auto script = [](Scenario& scenario) {
    set_pool_rate(scenario, kMebibyte);
    write_and_check_age(scenario, 40s, 128 * kMebibyte);
  };
  ClusterOptions options = make_slow_pool_options(2);
  options.controller.max_dirty_age = 30s;
  expect_destage_within_age(script, "start_long_passes_early", options);
}

// Sequential writes give few slices many dirty blocks, so their passes differ in size.
void run_sequential_writes(uint64_t bytes_per_second, Scenario& scenario) {
  set_pool_rate(scenario, bytes_per_second);
  write_and_check_age(scenario, 90s, 512 * kMebibyte, 16, {.depth = 64, .is_sequential = true});
}

TEST(SlowPool, DestagesSustainedSequentialWritesWithinTheAge) {
  ClusterOptions options = make_slow_pool_options(256);
  options.controller.max_dirty_age = 30s;
  expect_destage_within_age(std::bind_front(run_sequential_writes, 2 * kMebibyte),
                            "order_overdue_passes", options);
}

TEST(SlowPool, DestagesSustainedWritesToFewSlicesWithinTheAge) {
  ClusterOptions options = make_slow_pool_options(32);
  options.controller.max_dirty_age = 30s;
  expect_known_failure("no overdue data", std::bind_front(run_sequential_writes, kMebibyte),
                       options);
}

TEST(SlowPool, DestagesLittleOfABurstEarlyIfItIsFast) {
  const auto script = [](Scenario& scenario) {
    constexpr uint64_t kExtentCount = 48;
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      scenario.write(0, extent * kBlocksPerExtent, kBlocksPerExtent);
    }
    scenario.run_for(100ms);
    const uint64_t wait_count = sum_shard_counter(scenario, &ShardMetrics::pool_wait_count);
    Scenario::require(
        sum_shard_counter(scenario, &ShardMetrics::destaged_bytes) < kExtentCount * kExtentSize / 4,
        "that most blocks stay dirty");
    for (uint64_t step = 0; step < 600; ++step) {
      scenario.write(0, step % kExtentCount * kBlocksPerExtent, kBlocksPerExtent / 8);
      scenario.run_for(50ms);
    }
    Scenario::require(sum_shard_counter(scenario, &ShardMetrics::pool_wait_count) == wait_count,
                      "that no overwrite waits");
  };
  ClusterOptions options = make_slow_pool_options();
  options.controller.max_dirty_age = 30s;
  EXPECT_EQ(run_script(script, options, 1), "");
}

TEST(SlowPool, CachesWritesDuringAnOutageAndReportsTheirAge) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& replica = scenario.get_replica(0);
    replica.kill();
    for (uint64_t extent = 0; extent < 16; ++extent) {
      scenario.write(0, extent * kBlocksPerExtent, kBlocksPerExtent);
    }
    const auto count_overdue_bytes = [&] {
      return sum_shard_counter(scenario, &ShardMetrics::overdue_bytes);
    };
    scenario.run_for(kSlowPoolAge - 2s);
    Scenario::require(count_overdue_bytes() == 0, "no overdue data");
    scenario.run_for(5s);
    Scenario::require(count_overdue_bytes() == 16 * kExtentSize, "overdue data");
    scenario.end_faults();
    scenario.wait_until("the data is destaged", [&] { return count_overdue_bytes() == 0; });
  };
  ClusterOptions options = make_slow_pool_options();
  options.pool_count = 2;
  EXPECT_EQ(run_script(script, options, 1), "");
}

// A volume that writes at a fixed rate with up to 16 requests in flight, and flushes each second.
struct PeriodicFlusher {
  Volume volume;
  std::vector<RequestPointer> writes;
  RequestPointer flush;
  Timestamp flush_time{};
  uint64_t write_count = 0;
};

// The flushes demand twice the disks' rate.
void run_flush_overload(Duration max_flush_duration, Scenario& scenario) {
  constexpr size_t kVolumeCount = 60;
  constexpr Duration kWarmUpDuration = 6s;
  constexpr Duration kMeasuredDuration = 4s;
  std::vector<PeriodicFlusher> flushers;
  for (; flushers.size() < kVolumeCount; scenario.use_new_volume(WritePolicy::kWriteBack)) {
    flushers.push_back({scenario.volume});
  }
  const Volume commit_volume = scenario.volume;
  set_pool_rate(scenario, 6 * kMebibyte);
  const Timestamp start_time = scenario.get_world().get_time();
  RequestPointer commit = scenario.submit_flush(0);
  size_t commit_count = 0;
  uint64_t initial_size = 0;
  Duration longest_flush{};
  for (size_t step = 0; step * 2ms < kWarmUpDuration + kMeasuredDuration; ++step) {
    const Timestamp now = scenario.get_world().get_time();
    const bool is_measured = now - start_time >= kWarmUpDuration;
    if (!is_measured) initial_size = sum_shard_counter(scenario, &ShardMetrics::destaged_bytes);
    for (size_t index = 0; index < kVolumeCount; ++index) {
      PeriodicFlusher& flusher = flushers[index];
      scenario.volume = flusher.volume;
      std::erase_if(flusher.writes, [](const RequestPointer& write) { return write->is_complete; });
      // Once pacing has begun, the first volume's writes exceed its credit.
      const bool is_flooding = index == 0 && now - start_time >= kWarmUpDuration / 2;
      if (is_flooding ? flusher.writes.size() < 256
                      : (step + index) % 25 == 0 && flusher.writes.size() < 16) {
        flusher.writes.push_back(
            scenario.submit(1, RequestType::kWrite, flusher.write_count++ * 4 % 1024, 4));
      }
      if (flusher.flush && !flusher.flush->is_complete) {
        if (is_measured) longest_flush = std::max(longest_flush, now - flusher.flush_time);
      } else if (step % 500 == index * 8) {
        flusher.flush = scenario.submit_flush(1);
        flusher.flush_time = now;
      }
    }
    scenario.volume = commit_volume;
    if (commit->is_complete) {
      const bool is_finished = commit->type == RequestType::kFlush;
      commit_count += is_finished && is_measured ? 1 : 0;
      commit = is_finished ? scenario.submit(0, RequestType::kWrite) : scenario.submit_flush(0);
    }
    scenario.run_for(2ms);
  }
  const uint64_t size = sum_shard_counter(scenario, &ShardMetrics::destaged_bytes) - initial_size;
  Scenario::require(commit_count * 100ms >= kMeasuredDuration, "a commit per 100 ms");
  Scenario::require(longest_flush < max_flush_duration, "shorter flushes");
  // Two thirds of what three disks can store in two replicas.
  Scenario::require(size > 6 * kMebibyte * (kMeasuredDuration / 1s), "that the disks stay busy");
}

TEST(SlowPool, StarvesNoCommitWhileFlushesExceedItsRate) {
  ClusterOptions options = make_slow_pool_options();
  options.controller.max_dirty_age = 30s;
  const auto script = std::bind_front(run_flush_overload, 4s);
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "size_flush_window"),
            "script: expected a commit per 100 ms");
  EXPECT_EQ(run_script(script, options, 1, "pace_flushing_volumes"),
            "script: expected a commit per 100 ms");
  EXPECT_EQ(run_script(script, options, 1, "client.flush_overtakes"),
            "script: expected shorter flushes");
}

TEST(SlowPool, FinishesEachFlushWithin2SecondsAtTwiceItsRate) {
  ClusterOptions options = make_slow_pool_options();
  options.controller.max_dirty_age = 30s;
  expect_known_failure("shorter flushes", std::bind_front(run_flush_overload, 2s), options);
}

}  // namespace
}  // namespace symblock::simulation
