// More requests than a machine's network can carry.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// The backlog takes the log's home 3.3 s to receive, and kShardBudget 0.3 s.
constexpr uint32_t kOverloadHostCount = 320;
constexpr uint32_t kQueueDepth = 64;
constexpr uint64_t kIngressBytesPerSecond = 24 << 20;
constexpr Duration kTimeout = 2s;
constexpr Duration kSpreadTimeout = 30s;
constexpr Duration kStepTime = 10ms;

ClusterOptions make_overload_options() {
  return {.controller_count = 4,
          .host_count = kOverloadHostCount,
          .shard_cache_size = size_t{64} << 20,
          .control = {.cluster_id = kClusterId,
                      .base_slice_count = 64,
                      .credential = kNodeCredential,
                      .failure_timeout = kTimeout},
          .controller = {.failure_timeout = kTimeout},
          .pool = {.failure_timeout = kTimeout},
          .client = {}};
}

size_t count_log_homes(const Scenario& scenario) {
  std::set<ShardId> homes;
  for (uint64_t block = 0; block < kBlocksPerExtent; ++block) {
    if (const auto home = scenario.get_slice(block).home) homes.insert(home->shard);
  }
  return homes.size();
}

// Runs one kStepTime, in which each host below kQueueDepth adds a write to the log.
void write_log(Scenario& scenario, uint64_t& log_position) {
  for (size_t index = 0; index < kOverloadHostCount; ++index) {
    if (scenario.get_host(index).get_pending_requests().size() == kQueueDepth) continue;
    scenario.submit(index, RequestType::kWrite, log_position++ % kBlocksPerExtent);
  }
  scenario.run_for(kStepTime);
}

TEST(Overload, LogThatFloodsItsHomeQueuesInTheHostsAndIsSpread) {
  const auto script = [](Scenario& scenario) {
    scenario.refresh_host_maps();
    for (const SimulatedNode& node : scenario.get_nodes()) {
      scenario.get_network().set_ingress_speed(node.get_host(), kIngressBytesPerSecond);
    }
    const std::string home_host = scenario.get_home().get_host();
    uint64_t log_position = 0;
    for (Duration time{0}; count_log_homes(scenario) == 1; time += kStepTime) {
      Scenario::require(scenario.get_network().get_ingress_delay(home_host) < kTimeout,
                        "a queue below the failure timeout");
      Scenario::require(time < kSpreadTimeout, "that a part of the log gets another home");
      write_log(scenario, log_position);
    }
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_overload_options(), 1), "");
  // Without credits, a gradual flood may end in the hosts' timeouts before the queue is that long.
  const auto burst_script = [&](Scenario& scenario) {
    for (size_t index = 0; index < kOverloadHostCount; ++index) scenario.write(index);
    for (size_t index = 0; index < size_t{kOverloadHostCount} * kQueueDepth; ++index) {
      scenario.submit(index % kOverloadHostCount, RequestType::kWrite, index % kBlocksPerExtent);
    }
    script(scenario);
  };
  EXPECT_EQ(run_script(burst_script, make_overload_options(), 1), "");
  // Held writes also slow the hosts, which keeps the queue just below the timeout without credits.
  masking_rule = "confirm_senders";
  EXPECT_EQ(run_script(burst_script, make_overload_options(), 1, "share_credits"),
            "script: expected a queue below the failure timeout");
  masking_rule = {};
}

TEST(Overload, FloodedHomeIsRelievedBeforeTheSecondRound) {
  ClusterOptions options = make_overload_options();
  options.host_count = 3;
  const auto script = [](Scenario& scenario) {
    const Duration round_interval = BalancerOptions().round_interval;
    // The planner needs three rounds first.
    scenario.run_for(
        scenario.get_world().get_random().draw_duration(3 * round_interval, 4 * round_interval));
    uint64_t log_position = 0;
    for (Duration time{0}; count_log_homes(scenario) < 4; time += kStepTime) {
      Scenario::require(time < round_interval * 3 / 2, "that the log has left its home");
      for (size_t index = 0; index < 80; ++index) {
        scenario.submit(index % 3, RequestType::kWrite, log_position++ % kBlocksPerExtent);
      }
      scenario.run_for(kStepTime);
    }
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
  options.control.planner.balancer.min_flood_rate = 10'000;
  EXPECT_EQ(run_script(script, options, 1), "script: expected that the log has left its home");
}

TEST(Overload, LogThatFloodsItsMirrorQueuesInTheHosts) {
  const auto script = [](Scenario& scenario) {
    scenario.refresh_host_maps();
    const std::string mirror_host = scenario.get_mirror().get_host();
    scenario.get_network().set_ingress_speed(mirror_host, kIngressBytesPerSecond);
    uint64_t sent_count = 0;
    scenario.add_trap([&](const Frame& frame) {
      if (frame.header.type == MessageType::kIoRequest && frame.body.size() > kBlockSize &&
          load_value<IoRequest>(frame.body.data()).timeout_count == 0 &&
          (load_value<IoRequest>(frame.body.data()).flags & kIoHasReservation) == 0) {
        ++sent_count;
      }
      return false;
    });
    uint64_t log_position = 0;
    for (Duration time{0}; time < 1s; time += kStepTime) write_log(scenario, log_position);
    uint64_t pending_count = 0;
    for (const SimulatedHost& host : scenario.get_hosts()) {
      pending_count += host.get_pending_requests().size();
    }
    const uint64_t unsent_count = log_position - std::min(log_position, sent_count);
    Scenario::require(unsent_count > pending_count / 2, "most of the backlog in the hosts");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_overload_options(), 1), "");
  EXPECT_EQ(run_script(script, make_overload_options(), 1, "share_credits"),
            "script: expected most of the backlog in the hosts");
}

// No flow exceeds its initial credit.
TEST(Overload, HostsWithManyVolumesQueueTheirBacklog) {
  const ClusterOptions options = make_overload_options();
  const auto script = [](Scenario& scenario) {
    const SimulatedNode& home = scenario.get_home();
    std::vector<std::pair<Volume, uint64_t>> targets;
    while (targets.size() < kQueueDepth / 4) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
      uint64_t block = 0;
      while (&scenario.get_home(block) != &home) block += kBlocksPerExtent;
      targets.emplace_back(scenario.volume, block);
    }
    scenario.refresh_host_maps();
    for (size_t index = 0; index < scenario.get_hosts().size(); ++index) {
      scenario.write(index, targets.back().second);
    }
    scenario.get_network().set_ingress_speed(home.get_host(), kIngressBytesPerSecond);
    for (const auto& [volume, block] : targets) {
      scenario.volume = volume;
      for (size_t index = 0; index < 4 * scenario.get_hosts().size(); ++index) {
        scenario.submit(index / 4, RequestType::kWrite, block + index % kBlocksPerExtent);
      }
    }
    for (Duration time{0}; time < kTimeout; time += kStepTime) {
      Scenario::require(scenario.get_network().get_ingress_delay(home.get_host()) < kTimeout,
                        "a queue below the failure timeout");
      scenario.run_for(kStepTime);
    }
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "connection_credits"),
            "script: expected a queue below the failure timeout");
}

// The home receives 64 MiB/s, so 1,024 writes queue for 64 ms, and the heavy volume's budget for 4.
TEST(Overload, HeavyVolumeKeepsItsBacklogOutOfALightVolumesPath) {
  ClusterOptions options = make_overload_options();
  options.host_count = 2;
  const auto script = [](Scenario& scenario) {
    scenario.get_network().get_options().socket_buffer_size = kMaxFlowCredit;
    const Volume light_volume = scenario.volume;
    const SimulatedNode& home = scenario.get_home();
    scenario.write(1);
    scenario.use_new_volume(WritePolicy::kWriteBack);
    uint64_t first_block = 0;
    while (&scenario.get_home(first_block) != &home) first_block += kBlocksPerExtent;
    scenario.get_network().set_ingress_speed(home.get_host(), 64 << 20);
    uint64_t write_count = 0;
    RequestPointer light_request;
    Duration submission_time{0};
    for (Duration time{0}; time < 500ms; time += 1ms) {
      while (scenario.get_host(0).get_pending_requests().size() < 1024) {
        scenario.submit(0, RequestType::kWrite, first_block + write_count++ % kBlocksPerExtent);
      }
      if (!light_request || light_request->is_complete) {
        light_request =
            make_request(RequestType::kWrite, light_volume, kBlock * kBlockSize, kBlockSize);
        scenario.get_host(1).submit(light_request);
        submission_time = time;
      }
      Scenario::require(time < 400ms || time - submission_time < 20ms, "a short latency");
      scenario.run_for(1ms);
    }
    Scenario::require(write_count > 7000, "that the heavy volume keeps its rate");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "limit_heavy_volumes"),
            "script: expected a short latency");
}

void require_free_space(SimulatedNode& controller) {
  const ShardMetrics& metrics = controller.get_metrics()[0];
  Scenario::require(metrics.used_bytes < metrics.capacity_bytes * 79 / 100, "free cache space");
}

// The pool takes 60 MiB/s, which is less than the writer sends.
TEST(Overload, BulkWriterLeavesCacheSpaceForSmallWrites) {
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = size_t{32} << 20;
  options.disk_size = uint64_t{512} << 20;
  options.control.failure_timeout = options.controller.failure_timeout =
      options.pool.failure_timeout = kTimeout;
  const auto script = [](Scenario& scenario) {
    for (const char* name : {"pool-1", "pool-2", "pool-3"}) {
      scenario.get_network().set_ingress_speed(scenario.get_node(name).get_host(), 40 << 20);
    }
    for (uint64_t extent = 0; extent < 400; ++extent) {
      scenario.submit(0, RequestType::kWrite, extent * kBlocksPerExtent, 64);
      scenario.wait_until("a write completes",
                          [&] { return scenario.get_host(0).get_pending_requests().size() < 32; });
      require_free_space(scenario.get_home());
      // The first burst may fill the fullest cache within one tick, before the throttle starts.
      if (extent < 300) continue;
      for (const char* name : {"controller-1", "controller-2", "controller-3"}) {
        require_free_space(scenario.get_node(name));
      }
    }
    scenario.end_faults();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "throttle_bulk_writes"),
            "script: expected free cache space");
}

struct CommitCounts {
  uint64_t commit_count = 0;
  uint64_t bulk_write_count = 0;
};

// For 500 ms, host 1 sends one FUA write at a time to `light_volume`, and host 0 keeps 8 writes of
// 256 KiB in flight to `scenario.volume`, from `next_extent` on.
CommitCounts run_commits(Scenario& scenario, const Volume& light_volume, uint64_t& next_extent) {
  constexpr Duration kStep = 100us;
  const uint64_t first_extent = next_extent;
  CommitCounts counts;
  RequestPointer commit;
  for (Duration time{0}; time < 500ms; time += kStep) {
    while (scenario.get_host(0).get_pending_requests().size() < 8) {
      scenario.submit(0, RequestType::kWrite, next_extent++ % 1024 * kBlocksPerExtent, 64);
    }
    if (!commit || commit->is_complete) {
      const Volume bulk_volume = std::exchange(scenario.volume, light_volume);
      commit = scenario.submit_fua_write(1, counts.commit_count++ % 16 * kBlocksPerExtent);
      scenario.volume = bulk_volume;
    }
    scenario.run_for(kStep);
  }
  counts.bulk_write_count = next_extent - first_extent;
  return counts;
}

// Each pool node receives 100 MiB/s, so the destage in flight queues ahead of the commits.
TEST(Overload, DestageOfABulkWriterYieldsToCommits) {
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = size_t{96} << 20;
  options.disk_size = uint64_t{1} << 30;
  options.control.base_slice_count = 256;
  options.control.failure_timeout = options.controller.failure_timeout =
      options.pool.failure_timeout = kTimeout;
  const auto measure_commits = [&](std::string_view disabled_rule) {
    CommitCounts counts;
    const auto script = [&](Scenario& scenario) {
      scenario.get_network().get_options().socket_buffer_size = kMaxFlowCredit;
      const Volume light_volume = scenario.volume;
      scenario.use_new_volume(WritePolicy::kWriteBack);
      for (const char* name : {"pool-1", "pool-2", "pool-3"}) {
        scenario.get_network().set_ingress_speed(scenario.get_node(name).get_host(), 100 << 20);
      }
      uint64_t next_extent = 0;
      run_commits(scenario, light_volume, next_extent);  // Fills the caches.
      counts = run_commits(scenario, light_volume, next_extent);
      scenario.end_faults();
    };
    EXPECT_EQ(run_script(script, options, 1, disabled_rule), "");
    return counts;
  };
  const CommitCounts limited = measure_commits({});
  const CommitCounts unlimited = measure_commits("destage_yields_to_commits");
  EXPECT_GT(limited.commit_count, 2 * unlimited.commit_count);
  EXPECT_GT(limited.bulk_write_count, unlimited.bulk_write_count * 9 / 10);
}

// A home sends up to the window that an empty mirror has granted. The mirror fills meanwhile.
TEST(Overload, FullMirrorRefusesDelayedRecordsAndGetsThemAgain) {
  const auto script = [](Scenario& scenario) {
    const uint64_t block_count = scenario.get_environment().options.get_max_write_block_count();
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    const auto fill_cache = [&](const SimulatedNode& node, size_t host_index) {
      for (uint64_t block = 0, write_count = 0; write_count < 10; block += kBlocksPerExtent) {
        const Slice slice = scenario.get_slice(block);
        // The mirror's own writes must not need the home's cache.
        if (&scenario.get_node(slice.home->shard) != &node ||
            (&node == &home ? &scenario.get_node(slice.mirror->shard) != &mirror
                            : &scenario.get_node(slice.mirror->shard) == &home)) {
          continue;
        }
        scenario.submit(host_index, RequestType::kWrite, block, block_count);
        ++write_count;
      }
      scenario.run_for(kShortDelay);
    };
    scenario.write(0);
    scenario.add_trap(match_frames(MessageType::kPoolWrite));
    FrameTrap& records = scenario.add_trap(
        match_frames(MessageType::kMirrorRecord, home.get_host(), mirror.get_host()));
    fill_cache(home, 0);
    fill_cache(mirror, 1);
    scenario.release_trap(records);
    scenario.wait_for_probe("mirror.cache_overflow");
    scenario.finish_scenario();
  };
  ClusterOptions options = make_scenario_options();
  options.control.base_slice_count = 32;
  run_scenario({}, script, options);
}

// The rest of the frame never arrives, and neither does the end of the connection.
TEST(Overload, KeepaliveFreesTheMemoryOfAHostThatLostPower) {
  const auto script = [](Scenario& scenario) {
    const auto has_admitted_memory = [&] {
      return scenario.get_home(0).get_metrics().front().admitted_bytes != 0;
    };
    scenario.write(0, 0);
    SimulatedHost& host = scenario.get_host(0);
    FrameTrap& trap = scenario.add_trap([&](const Frame& frame) {
      return match_frames(MessageType::kIoRequest, host.get_name())(frame) &&
             frame.body.size() > 12 * kBlockSize;
    });
    scenario.submit(0, RequestType::kWrite, 0, 12);
    scenario.wait_for_trap(trap);
    scenario.run_for(1ms);
    scenario.release_trap(trap);
    host.get_process().cut_power();
    host.kill();
    scenario.run_for(10 * kFailureTimeout);
    Scenario::require(has_admitted_memory(), "memory for the unfinished frame");
    scenario.poll_until("the memory is free", std::not_fn(has_admitted_memory));
  };
  run_scenario({}, script);
}

}  // namespace
}  // namespace symblock::simulation
