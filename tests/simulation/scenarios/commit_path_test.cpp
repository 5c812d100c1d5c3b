// The messages and waits of a commit, and the full flush of controllers with many shards.
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

ClusterOptions make_many_shard_options(uint32_t shard_count = 4) {
  ClusterOptions options = make_scenario_options();
  options.min_controller_shard_count = options.max_controller_shard_count = shard_count;
  options.control.base_slice_count = 64;
  return options;
}

std::shared_ptr<size_t> count_frames(Scenario& scenario, MessageType type) {
  auto count = std::make_shared<size_t>();
  scenario.add_trap([count, type](const Frame& frame) {
    if (frame.header.type == type) ++*count;
    return false;
  });
  return count;
}

// Two hosts write one block in turn, and each flushes it.
double measure_requests_per_flush(uint32_t shard_count, std::string_view disabled_rule = {}) {
  constexpr int kFlushCount = 6;
  double request_count = 0;
  const auto script = [&](Scenario& scenario) {
    scenario.flush(2);
    const auto count = count_frames(scenario, MessageType::kShardFlush);
    for (int index = 0; index < kFlushCount; ++index) {
      scenario.write(index % 2);
      scenario.flush(index % 2);
    }
    request_count = static_cast<double>(*count) / kFlushCount;
    scenario.lose_all_caches();
  };
  EXPECT_EQ(run_script(script, make_many_shard_options(shard_count), 1, disabled_rule), "");
  return request_count;
}

TEST(ShardGroups, FullFlushSendsOneRequestPerControllerAndDirtyShard) {
  EXPECT_LE(measure_requests_per_flush(3), 3);
  EXPECT_LE(measure_requests_per_flush(8), 3);
  EXPECT_EQ(measure_requests_per_flush(8, "list_clean_shards"), 3 * 8 - 1);
}

TEST(ShardGroups, FlushCoversAShardThatWasClean) {
  const auto script = [](Scenario& scenario) {
    scenario.flush(1);
    scenario.write(0);
    scenario.write(0, 4 * kBlocksPerExtent - 1, 2);
    scenario.flush(1);
    scenario.lose_all_caches();
  };
  run_scenario("written_shard_is_not_clean", script, make_many_shard_options());
}

TEST(ShardGroups, FlushCoversACleanShardThatBecameTheHomeOfADirtyBlock) {
  const auto script = [](Scenario& scenario) {
    scenario.flush(1);
    scenario.write(0);
    scenario.run_for(1s);  // The mirror commits the write, so the new home inherits no record.
    scenario.swap_slice();
    scenario.run_for(kShortDelay);
    scenario.flush(1);
    scenario.lose_all_caches();
  };
  run_scenario("new_home_is_not_clean", script, make_many_shard_options());
}

// Returns the number of the last 8 commits whose blocks went to the pool before their flush.
size_t count_early_destages(const std::vector<uint64_t>& write_counts,
                            std::string_view disabled_rule = {}) {
  size_t early_count = 0;
  const auto script = [&](Scenario& scenario) {
    const auto count = count_frames(scenario, MessageType::kPoolWrite);
    for (size_t index = 0; index < 12; ++index) {
      *count = 0;
      for (uint64_t block = 0; block < write_counts[index % write_counts.size()]; ++block) {
        scenario.write(0, block);
      }
      scenario.run_for(1ms);
      if (index >= 4 && *count != 0) ++early_count;
      scenario.flush(0);
      Scenario::require(*count == 2, "one write to each replica per commit");
    }
    scenario.lose_all_caches();
  };
  EXPECT_EQ(run_script(script, make_scenario_options(), 1, disabled_rule), "");
  return early_count;
}

TEST(CommitPath, LastWriteOfARegularCommitStartsItsDestage) {
  EXPECT_EQ(count_early_destages({1}), 8);
  EXPECT_EQ(count_early_destages({3}), 8);
  EXPECT_EQ(count_early_destages({1, 3, 2}), 0);
  EXPECT_EQ(count_early_destages({1}, "predict_flushes"), 0);
}

// Returns the largest pool write of a flush of one extent beside reads, in blocks.
size_t measure_largest_flush_batch(std::string_view disabled_rule) {
  const auto max_size = std::make_shared<size_t>();
  const auto script = [&](Scenario& scenario) {
    scenario.write(0, 0, 128);
    scenario.add_trap([max_size](const Frame& frame) {
      if (frame.header.type == MessageType::kPoolWrite) {
        *max_size = std::max<size_t>(*max_size, frame.header.body_size);
      }
      return false;
    });
    for (int count = 0; count < 400; ++count) {
      scenario.submit(1, RequestType::kRead, count % 128);
      if (count == 300) scenario.submit_flush(0);
      scenario.run_for(200us);
    }
    scenario.wait_for_requests();
    scenario.lose_all_caches();
  };
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = size_t{8} << 20;
  EXPECT_EQ(run_script(script, options, 1, disabled_rule), "");
  return *max_size / kBlockSize;
}

TEST(CommitPath, BusyShardSendsAFlushInSmallBatches) {
  EXPECT_EQ(measure_largest_flush_batch({}), 16);
  EXPECT_GE(measure_largest_flush_batch("pace_flushes"), 64);
}

}  // namespace
}  // namespace symblock::simulation
