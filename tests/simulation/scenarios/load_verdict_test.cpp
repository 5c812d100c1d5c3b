// Load alone must neither evict nor drain a node. All machines are equal, and none has a fault.
#include <gtest/gtest.h>

#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// The product's timeouts.
ClusterOptions make_load_options(uint32_t host_count) {
  return {
      .controller_count = 6,
      .host_count = host_count,
      .shard_cache_size = size_t{64} << 20,
      .control = {.cluster_id = kClusterId, .base_slice_count = 64, .credential = kNodeCredential},
      .controller = {},
      .pool = {},
      .client = {}};
}

void limit_all_links(Scenario& scenario, uint64_t bytes_per_second) {
  for (const SimulatedNode& node : scenario.get_nodes()) {
    scenario.get_network().set_ingress_speed(node.get_host(), bytes_per_second);
  }
}

void require_no_verdict(const Scenario& scenario) {
  const MapPointer map = scenario.get_map();
  for (const auto& [id, node] : *map->nodes) {
    Scenario::require(node.is_up, "no eviction");
    Scenario::require(!node.is_draining, "no drain");
  }
}

// Host 0 keeps `queue_depth` writes to one extent outstanding, and host 1 uses all other extents.
void run_skewed_load(Scenario& scenario, size_t queue_depth, uint64_t block_count) {
  limit_all_links(scenario, 4 << 20);
  uint64_t write_count = 0;
  for (uint64_t step = 0; step < 40'000; ++step) {
    while (scenario.get_host(0).get_pending_requests().size() < queue_depth) {
      scenario.submit(0, kWrite, write_count++ * block_count % kBlocksPerExtent, block_count);
    }
    scenario.submit(1, kRead, (1 + step % 1000) * kBlocksPerExtent);
    scenario.run_for(125us);
    require_no_verdict(scenario);
  }
}

TEST(LoadVerdict, LogDrainsNoController) {
  const auto script = [](Scenario& scenario) { run_skewed_load(scenario, 16, 4); };
  EXPECT_EQ(run_script(script, make_load_options(2), 1), "");
}

TEST(LoadVerdict, BulkWriterDrainsNoController) {
  const auto script = [](Scenario& scenario) {
    run_skewed_load(scenario, 2, kBlocksPerExtent / 4);
  };
  EXPECT_EQ(run_script(script, make_load_options(2), 1), "");
}

// The hosts' initial credits exceed what 100 Mbit/s carry in a failure timeout.
TEST(LoadVerdict, HostsThatStartTogetherEvictNoController) {
  const auto script = [](Scenario& scenario) {
    limit_all_links(scenario, 12'500'000);
    for (size_t index = 0; index < 8 * scenario.get_hosts().size(); ++index) {
      scenario.submit(index / 8, kWrite, index % kBlocksPerExtent);
    }
    for (Duration time{0}; time < 5s; time += 5ms) {
      scenario.run_for(5ms);
      require_no_verdict(scenario);
    }
  };
  EXPECT_EQ(run_script(script, make_load_options(600), 1), "");
}

// Expected to fail: congestion notices postpone a verdict by only about 2 s.
TEST(LoadVerdict, LinkThatQueuesFourSecondsOfRequestsEvictsNoController) {
  constexpr uint64_t kHostCount = 64;
  constexpr uint64_t kWritesPerHost = 8;
  const auto script = [](Duration queue_time, Scenario& scenario) {
    scenario.get_network().set_ingress_speed(
        scenario.get_home().get_host(), kHostCount * kWritesPerHost * kBlockSize * 1s / queue_time);
    for (size_t index = 0; index < kHostCount * kWritesPerHost; ++index) {
      scenario.submit(index / kWritesPerHost, kWrite, index % kBlocksPerExtent);
    }
    for (Duration time{0}; time < 5s; time += 5ms) {
      scenario.run_for(5ms);
      require_no_verdict(scenario);
    }
  };
  const ClusterOptions options = make_load_options(kHostCount);
  EXPECT_EQ(run_script(std::bind_front(script, 1s), options, 1), "");
  expect_known_failure("no eviction", std::bind_front(script, 4s), options);
}

TEST(LoadVerdict, LinkThatQueuesOneSecondOfRequestsEvictsNoPoolNode) {
  constexpr uint64_t kWriteCount = 64;
  const auto script = [](Duration queue_time, Scenario& scenario) {
    scenario.get_network().set_ingress_speed(scenario.get_replica(0).get_host(),
                                             kWriteCount * kBlockSize * 1s / queue_time);
    for (size_t index = 0; index < kWriteCount; ++index)
      scenario.submit_fua_write(index / 8, index);
    for (Duration time{0}; time < 3s; time += 5ms) {
      scenario.run_for(5ms);
      require_no_verdict(scenario);
    }
  };
  const ClusterOptions options = make_load_options(kWriteCount / 8);
  EXPECT_EQ(run_script(std::bind_front(script, 250ms), options, 1), "");
  EXPECT_EQ(run_script(std::bind_front(script, 1s), options, 1), "");
}

// The simulator charges no CPU time, so this counts the listings that a shard may get in one batch.
TEST(LoadVerdict, LongTrimsSendFewListingsAtOnce) {
  constexpr uint64_t kLongBlockCount = kMaxRequestSize / kBlockSize + kBlocksPerExtent;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const std::string host = scenario.get_home().get_host();
    const auto listing_count = std::make_shared<size_t>(0);
    scenario.add_trap([listing_count, is_listing = match_frames(MessageType::kShardListExtents, {},
                                                                host)](const Frame& frame) {
      if (is_listing(frame)) ++*listing_count;
      return false;
    });
    scenario.add_trap(match_frames(MessageType::kPoolListExtents, host));
    for (uint64_t index = 0; index < 60; ++index) {
      scenario.submit(index % 3, kTrim, index % 30 * kLongBlockCount, kLongBlockCount);
    }
    scenario.run_for(kShortDelay);
    Scenario::require(*listing_count != 0 && *listing_count <= 12, "at most 4 listings per shard");
    scenario.end_faults();
    scenario.wait_for_requests();
    scenario.read(0);
  };
  EXPECT_EQ(run_script(script, make_scenario_options(), 1), "");
  EXPECT_EQ(run_script(script, make_scenario_options(), 1, "limit_listings"),
            "script: expected at most 4 listings per shard");
}

}  // namespace
}  // namespace symblock::simulation
