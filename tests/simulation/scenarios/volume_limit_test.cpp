// Rate limits hold for all hosts together, and delay nothing but their own volume's requests.
#include <gtest/gtest.h>

#include <numeric>

#include "simulation/scenarios/nbd_servers.hpp"
#include "wire/token_messages.hpp"

namespace symblock::simulation {
namespace {

constexpr Duration kLimitStepTime = 1ms;

ClusterOptions make_limit_options(uint32_t host_count) {
  ClusterOptions options = make_scenario_options();
  options.host_count = host_count;
  options.shard_cache_size = size_t{4} << 20;
  return options;
}

void set_limits(Scenario& scenario, const LimitChange& limits) {
  scenario.run_admin_request({.operation = AdminOperation::kSetVolumeLimits,
                              .names = {scenario.volume.name},
                              .limits = limits});
  scenario.refresh_host_maps();
  scenario.run_for(kShortDelay);
}

// Keeps reads of `block_count` blocks in flight. Returns each host's count of completed ones.
std::vector<uint64_t> run_readers(Scenario& scenario, Duration duration,
                                  const std::vector<size_t>& queue_depths,
                                  uint64_t block_count = 1) {
  std::vector<uint64_t> counts(queue_depths.size());
  for (size_t index = 0; index < queue_depths.size(); ++index) {
    counts[index] = scenario.get_host(index).get_pending_requests().size();
  }
  for (Duration time{0}; time < duration; time += kLimitStepTime) {
    for (size_t index = 0; index < queue_depths.size(); ++index) {
      while (scenario.get_host(index).get_pending_requests().size() < queue_depths[index]) {
        scenario.submit(index, RequestType::kRead, 0, block_count);
        ++counts[index];
      }
    }
    scenario.run_for(kLimitStepTime);
  }
  for (size_t index = 0; index < counts.size(); ++index) {
    counts[index] -= scenario.get_host(index).get_pending_requests().size();
  }
  return counts;
}

uint64_t sum_counts(const std::vector<uint64_t>& counts) {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

void require_count(uint64_t count, uint64_t expected_count, uint64_t tolerance_percent = 5) {
  const uint64_t tolerance = expected_count * tolerance_percent / 100;
  Scenario::require(count + tolerance >= expected_count && count <= expected_count + tolerance,
                    fmt::format("{} requests, not {}", expected_count, count));
}

SimulatedNode& get_token_server(Scenario& scenario) {
  return scenario.get_node(
      choose_token_server(*scenario.get_map(), scenario.volume.id, [](ShardId) { return true; }));
}

TEST(VolumeLimit, HoldsForAllHostsTogether) {
  struct Case {
    LimitChange limits;
    uint64_t block_count;
    uint64_t requests_per_second;
  };
  constexpr uint64_t kBandwidth = 320 * kBlockSize;
  for (const uint32_t host_count : {1, 16}) {
    for (const Case& entry : {Case{{.max_iops = 300}, 1, 300}, Case{{.max_iops = 10}, 1, 10},
                              Case{{.max_iops = 300, .max_bandwidth = kBandwidth}, 32, 10},
                              Case{{.max_iops = 100, .max_bandwidth = kBandwidth}, 2, 100}}) {
      const auto script = [&](Scenario& scenario) {
        set_limits(scenario, entry.limits);
        const std::vector<size_t> depths(host_count, 2);
        require_count(sum_counts(run_readers(scenario, 10s, depths, entry.block_count)),
                      10 * entry.requests_per_second);
        scenario.finish_scenario();
      };
      EXPECT_EQ(run_script(script, make_limit_options(host_count), 1), "") << host_count;
    }
  }
}

TEST(VolumeLimit, HostsShareItEquallyUpToTheirDemand) {
  const auto script = [](Scenario& scenario) {
    set_limits(scenario, {.max_iops = 900});
    for (const uint64_t count : run_readers(scenario, 2s, {4, 16, 64}))
      require_count(count, 600, 15);
    run_readers(scenario, 500ms, {4, 0, 0});
    require_count(run_readers(scenario, 1s, {4, 0, 0}).front(), 900);
  };
  run_scenario({}, script, make_limit_options(3));
}

TEST(VolumeLimit, IdleVolumeSavesItsBurst) {
  const auto script = [](Scenario& scenario) {
    set_limits(scenario, {.max_iops = 200, .burst_nanoseconds = 2'000'000'000});
    require_count(run_readers(scenario, 1s, {8}).front(), 600);
    require_count(run_readers(scenario, 1s, {8}).front(), 200);
    scenario.run_for(5s);
    require_count(run_readers(scenario, 1s, {8}).front(), 600);
  };
  run_scenario({}, script, make_limit_options(1));
}

TEST(VolumeLimit, TakeoverGrantsNoSecondBurst) {
  const auto script = [](Scenario& scenario) {
    set_limits(scenario, {.max_iops = 200, .burst_nanoseconds = 5'000'000'000});
    run_readers(scenario, 1s, {4, 4});
    scenario.destroy_node(get_token_server(scenario));
    require_count(sum_counts(run_readers(scenario, 5s, {4, 4})), 1000);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_limit_options(2));
  EXPECT_NE(run_script(script, make_limit_options(2), 1, "empty_buckets_after_failover"), "");
}

TEST(VolumeLimit, HostThatCannotReachTheTokenServerUsesAnother) {
  const auto script = [](Scenario& scenario) {
    set_limits(scenario, {.max_iops = 200});
    scenario.get_network().block(scenario.get_host(0).get_name(),
                                 get_token_server(scenario).get_host());
    scenario.write(0);
    require_count(run_readers(scenario, 5s, {4}).front(), 1000);
    scenario.finish_scenario();
  };
  run_scenario("client.replace_token_server", script, make_limit_options(1), RuleKind::kLiveness);
}

// Returns the last of more writes than a request ID window has, which take a second each.
RequestPointer submit_throttled_writes(Scenario& scenario) {
  set_limits(scenario, {.max_iops = 1});
  RequestPointer write;
  for (uint64_t block = 0; block < 100; ++block)
    write = scenario.submit(0, RequestType::kWrite, block);
  scenario.wait_for_probe("client.tokens_delayed");
  return write;
}

TEST(VolumeLimit, DelaysNoFlushAndNoOtherVolumeOfTheSession) {
  ClusterOptions options = make_limit_options(1);
  options.client.request_id_window = 64;
  const auto script = [](Scenario& scenario) {
    const Volume other_volume = scenario.volume;
    scenario.use_new_volume(WritePolicy::kWriteBack);
    submit_throttled_writes(scenario);
    scenario.flush(0);
    scenario.volume = other_volume;
    for (int index = 0; index < 200; ++index) scenario.write(0);
    Scenario::require(scenario.get_host(0).get_pending_requests().size() >= 98,
                      "that the throttled writes still wait");
  };
  run_scenario({}, script, options);
}

TEST(VolumeLimit, WaitingRequestsFollowAChange) {
  for (const uint64_t max_iops : {0, 10'000}) {
    const auto script = [&](Scenario& scenario) {
      submit_throttled_writes(scenario);
      set_limits(scenario, {.max_iops = max_iops});
      scenario.run_for(200ms);
      Scenario::require(scenario.get_host(0).get_pending_requests().empty(), "no waiting write");
      scenario.finish_scenario();
    };
    run_scenario({}, script, make_limit_options(1));
  }
}

TEST(VolumeLimit, WaitingRequestsEndWithTheirSession) {
  const auto script = [](Scenario& scenario) {
    const RequestPointer write = submit_throttled_writes(scenario);
    const SessionId session_id = scenario.get_host(0).get_session_id();
    scenario.get_checker().begin_session_close(session_id);
    scenario.run_admin_request({.operation = AdminOperation::kCloseSessions, .ids = {session_id}});
    scenario.wait_for(write, ESHUTDOWN);
  };
  run_scenario({}, script, make_limit_options(1));
}

// The home receives 128 MiB/s, and each host has 2 MiB of writes.
TEST(VolumeWeight, DividesASaturatedShard) {
  ClusterOptions options = make_limit_options(2);
  options.shard_cache_size = size_t{64} << 20;
  options.control.failure_timeout = options.controller.failure_timeout =
      options.pool.failure_timeout = 2s;
  options.client = {};
  for (const uint64_t block_count : {4, 32}) {
    const auto script = [&](Scenario& scenario) {
      const SimulatedNode& home = scenario.get_home();
      std::vector<std::pair<Volume, uint64_t>> targets;
      for (const uint32_t weight : {100, 200}) {
        scenario.use_new_volume(WritePolicy::kWriteBack);
        set_limits(scenario, {.weight = weight});
        uint64_t block = 0;
        while (&scenario.get_home(block) != &home) block += kBlocksPerExtent;
        targets.emplace_back(scenario.volume, block);
      }
      scenario.get_network().set_ingress_speed(home.get_host(), 128 << 20);
      std::array<uint64_t, 2> counts{};
      for (Duration time{0}; time < 800ms; time += kLimitStepTime) {
        if (time == 400ms) counts = {};
        for (size_t index = 0; index < targets.size(); ++index) {
          scenario.volume = targets[index].first;
          while (scenario.get_host(index).get_pending_requests().size() < 512 / block_count) {
            const uint64_t block = counts[index]++ * block_count % kBlocksPerExtent;
            scenario.submit(index, RequestType::kWrite, targets[index].second + block, block_count);
          }
        }
        scenario.run_for(kLimitStepTime);
      }
      require_count(counts[1], 2 * counts[0], 15);
    };
    EXPECT_EQ(run_script(script, options, 1), "");
    EXPECT_NE(run_script(script, options, 1, "weigh_credits"), "");
  }
}

bool has_open_attachment(const ClusterMap& map) {
  return std::ranges::any_of(*map.attachments,
                             [&](const auto& entry) { return !is_interrupted(map, entry.second); });
}

TEST(VolumeLimit, DelaysNoEndOfAnNbdConnection) {
  for (const bool sends_disconnect : {false, true}) {
    const auto script = [&](Scenario& scenario) {
      set_limits(scenario, {.max_iops = 1});
      NbdServers servers(scenario);
      nbd::RawClient& client = servers.open_export(0);
      for (uint64_t block = 0; block < 8; ++block) NbdServers::send_write(client, 'a', block);
      if (sends_disconnect) client.send_command(nbd::kCommandDisconnect, 0, 0);
      scenario.run_for(kShortDelay);
      client.close();
      scenario.run_for(1s);
      Scenario::require(!has_open_attachment(*scenario.get_map()), "the end of the attachment");
      servers.check_block(servers.open_export(0), sends_disconnect ? 'a' : 0, 7);
    };
    run_scenario({}, script, make_limit_options(1));
    EXPECT_EQ(run_script(script, make_limit_options(1), 1, "client.close_ignores_limit"),
              "script: expected the end of the attachment");
  }
}

}  // namespace
}  // namespace symblock::simulation
