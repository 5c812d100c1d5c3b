// P7 with partial flushes. Host 0 is the sole writer. Most scripts end with the loss of every
// cache, after which the history checker requires what a response had promised.
#include <gtest/gtest.h>

#include <set>

#include "base/test_hooks.hpp"
#include "controller/durability/flush_coordinator.hpp"
#include "map/sole_writers.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/hot_range.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"
#include "wire/flush_listing.hpp"
#include "wire/request_range.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

ClusterOptions make_sole_writer_options(ClusterOptions options = make_scenario_options()) {
  options.controller_count = 6;
  options.client.sole_writer_flush_count = 1;
  options.client.sole_writer_request_interval = {};
  return options;
}

Volume get_current_volume(Scenario& scenario) {
  return *scenario.get_map()->find_volume(scenario.volume.id);
}

std::set<std::string> list_holder_hosts(Scenario& scenario, uint64_t block) {
  return {scenario.get_home(block).get_host(),
          scenario.get_node(scenario.get_slice(block).mirror->shard).get_host()};
}

// Returns a block, after kNextBlock's extent, that has no copy on the home or mirror of `block`.
uint64_t find_distant_block(Scenario& scenario, uint64_t block = kBlock) {
  const std::set<std::string> hosts = list_holder_hosts(scenario, block);
  for (uint64_t extent = 2; extent < scenario.volume.size / kExtentSize; ++extent) {
    if (std::ranges::none_of(list_holder_hosts(scenario, extent * kBlocksPerExtent),
                             [&](const std::string& host) { return hosts.contains(host); })) {
      return extent * kBlocksPerExtent;
    }
  }
  throw SimulationFailure("script: every block shares a controller with the given one");
}

// Writes `block` and flushes. Returns whether the flush was partial.
bool commit_block(Scenario& scenario, size_t host_index = 0, uint64_t block = kBlock) {
  const uint64_t count = test_hooks.probe_counts["controller.partial_flush"];
  scenario.write(host_index, block);
  scenario.flush(host_index);
  return test_hooks.probe_counts["controller.partial_flush"] != count;
}

void commit_until_partial(Scenario& scenario, size_t host_index = 0, uint64_t block = kBlock) {
  for (int count = 0; !commit_block(scenario, host_index, block); ++count) {
    Scenario::require(count < 1000, "a partial flush");
    scenario.run_for(kShortDelay);
  }
}

// Without any request of host 0.
void grant_sole_writer(Scenario& scenario) {
  const SessionId session_id = scenario.get_host(0).get_session_id();
  scenario.get_spare_node().get_control_port().request_sole_writers(
      {{scenario.volume.id, session_id}});
  scenario.wait_until("host 0 is the sole writer",
                      [&] { return is_sole_writer(get_current_volume(scenario), session_id); });
  scenario.run_for(kShortDelay);
}

void block_database(Scenario& scenario) {
  for (const SimulatedNode& node : scenario.get_nodes()) {
    scenario.get_network().block(node.get_host(), MemoryDatabase::kHost);
  }
}

TEST(SoleWriter, FlushAsksOnlyOneHomeAndItsMirror) {
  for (const uint32_t controller_count : {3, 12}) {
    const auto script = [](Scenario& scenario) {
      commit_until_partial(scenario);
      const auto hosts = std::make_shared<std::set<std::string>>();
      scenario.add_trap([hosts](const Frame& frame) {
        if (frame.header.type != MessageType::kShardFlush) return false;
        hosts->insert({frame.stream.source->get_host(), *frame.stream.destination_host});
        return false;
      });
      for (int count = 0; count < 16; ++count) commit_block(scenario);
      Scenario::require(*hosts == list_holder_hosts(scenario, kBlock), "two involved controllers");
      scenario.lose_all_caches();
    };
    ClusterOptions options = make_sole_writer_options();
    options.controller_count = controller_count;
    run_scenario("flush_destages", script, options);
  }
}

TEST(SoleWriter, FlushOfASplitExtentAsksOnlyTheWrittenSlices) {
  const auto script = [](Scenario& scenario) {
    scenario.split_slice();
    scenario.move_slice(scenario.get_spare_node());
    commit_until_partial(scenario, 0, 0);
    FrameTrap& trap = scenario.add_trap(
        match_frames(MessageType::kShardFlush, {}, scenario.get_home().get_host()));
    commit_block(scenario, 0, 0);
    Scenario::require(trap.held_streams.empty(), "no request to the home of the other slice");
    trap.is_armed = false;
    scenario.write(0, kBlock);
    commit_block(scenario, 0, 1);
    scenario.lose_all_caches();
  };
  run_scenario("flush_destages", script, make_sole_writer_options());
}

TEST(SoleWriter, MalformedListingIsRejected) {
  const auto decode_ranges = [](const std::vector<FlushedRange>& ranges, size_t extra_size = 0) {
    ByteVector payload(sizeof(FlushListingHeader));
    for (const FlushedRange& range : ranges) append_value(payload, range);
    payload.resize(payload.size() + extra_size);
    return decode_flush_listing(1, payload);
  };
  constexpr uint64_t kEndBlock = kMaxVolumeSize / kBlockSize;
  const std::vector<FlushedRange> ranges(kMaxFlushedExtentCount, {kEndBlock - 2, kEndBlock - 1});
  EXPECT_TRUE(decode_ranges(ranges));
  EXPECT_FALSE(decode_ranges(ranges, sizeof(FlushedRange)));
  EXPECT_FALSE(decode_ranges({{kEndBlock, kEndBlock}}));
  EXPECT_FALSE(decode_ranges({{kBlock, kNextBlock}}));
  EXPECT_FALSE(decode_ranges({{2, 1}}));
  EXPECT_FALSE(decode_ranges({{1, 1}}, 1));
  EXPECT_FALSE(decode_flush_listing(1, ByteVector(1)));
}

TEST(SoleWriter, FlushWithFuaIsFull) {
  const auto script = [](Scenario& scenario) {
    commit_until_partial(scenario);
    test_hooks.probe_counts.clear();
    const RequestPointer flush = make_request(kFlush, scenario.volume, 0, 0);
    flush->is_fua = true;
    scenario.get_host(0).submit(flush);
    scenario.wait_for(flush);
    Scenario::require(test_hooks.probe_counts["controller.partial_flush"] == 0, "a full flush");
  };
  run_scenario({}, script, make_sole_writer_options());
}

TEST(SoleWriter, FlushCoversMoreExtentsThanItCanList) {
  const auto script = [](Scenario& scenario) {
    commit_until_partial(scenario);
    const uint64_t distant_block = find_distant_block(scenario);
    for (uint64_t extent = 0, count = 0; count < kMaxFlushedExtentCount; ++extent) {
      if (&scenario.get_home(extent * kBlocksPerExtent) != &scenario.get_home()) continue;
      scenario.write(0, extent * kBlocksPerExtent);
      ++count;
    }
    commit_block(scenario, 0, distant_block);
    scenario.lose_all_caches();
  };
  run_scenario("client.flush_unlisted_extents", script, make_sole_writer_options());
}

TEST(SoleWriter, FlushCoversBothSlicesOfAWrite) {
  const auto script = [](Scenario& scenario) {
    commit_until_partial(scenario);
    scenario.write(0, kBlock, 2);
    scenario.flush(0);
    scenario.lose_all_caches();
  };
  run_scenario("flush_destages", script, make_sole_writer_options());
}

TEST(SoleWriter, NextFlushCoversAWriteThatCompletedDuringAFlush) {
  const auto script = [](Scenario& scenario) {
    commit_until_partial(scenario);
    FrameTrap& trap =
        scenario.add_trap(match_frames(MessageType::kPoolWrite, scenario.get_home().get_host()));
    scenario.write(0);
    const RequestPointer flush = scenario.submit_flush(0);
    scenario.wait_for_trap(trap);
    scenario.write(0, find_distant_block(scenario));
    scenario.release_trap(trap);
    scenario.wait_for(flush);
    scenario.flush(0);
    scenario.lose_all_caches();
  };
  run_scenario("client.keep_extents_written_during_flush", script, make_sole_writer_options());
}

TEST(SoleWriter, FirstFlushCoversEarlierWritesOfOthers) {
  const auto script = [](Scenario& scenario) {
    scenario.flush(0);
    scenario.write(1, find_distant_block(scenario));
    grant_sole_writer(scenario);
    commit_block(scenario);
    scenario.lose_all_caches();
  };
  run_scenario("full_flush_precedes_partial", script, make_sole_writer_options());
}

TEST(SoleWriter, FirstFlushCoversTheWritesOfABatteryBackedPeriod) {
  const auto script = [](Scenario& scenario) {
    const auto set_policy = [&](WritePolicy policy) {
      scenario.get_checker().begin_policy_change(scenario.volume.id);
      scenario.run_admin_request({.operation = AdminOperation::kSetVolumePolicy,
                                  .names = {scenario.volume.name},
                                  .policy = policy});
      scenario.get_checker().end_policy_change(scenario.volume.id);
    };
    commit_until_partial(scenario);
    set_policy(WritePolicy::kBatteryBacked);
    commit_block(scenario, 0, find_distant_block(scenario));
    set_policy(WritePolicy::kWriteBack);
    commit_block(scenario);
    scenario.lose_all_caches();
  };
  run_scenario("full_flush_precedes_partial", script, make_sole_writer_options());
}

TEST(SoleWriter, OtherSessionWritesDurablyWithoutTheDatabase) {
  for (const uint64_t block_count : {1, 2}) {
    const auto script = [block_count](Scenario& scenario) {
      const uint64_t distant_block = find_distant_block(scenario);
      commit_until_partial(scenario, 0, distant_block);
      block_database(scenario);
      scenario.write(1, kBlock, block_count);
      Scenario::require(commit_block(scenario, 0, distant_block), "a partial flush");
      scenario.lose_all_caches();
    };
    run_scenario(block_count == 1 ? "flush_excluded_write" : "flush_excluded_intent", script,
                 make_sole_writer_options());
  }
}

TEST(SoleWriter, FlushCoversAWriteThatWasLoggedBeforeTheGrant) {
  const auto script = [](Scenario& scenario) {
    const uint64_t distant_block = find_distant_block(scenario);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMirrorAck));
    const RequestPointer write = scenario.submit(1, kWrite);
    scenario.wait_for_trap(trap);
    grant_sole_writer(scenario);
    block_database(scenario);
    scenario.release_trap(trap);
    scenario.wait_for(write);
    commit_until_partial(scenario, 0, distant_block);
    scenario.lose_all_caches();
  };
  run_scenario({}, script, make_sole_writer_options());
}

// The first attempt is in the caches, but its flush has not reached the pool.
TEST(SoleWriter, RepeatedWriteOfAnotherSessionIsDurable) {
  const auto script = [](Scenario& scenario) {
    const uint64_t distant_block = find_distant_block(scenario);
    commit_until_partial(scenario, 0, distant_block);
    block_database(scenario);
    FrameTrap& request = scenario.add_trap(match_frames(MessageType::kIoRequest, "host-2"));
    const RequestPointer write = scenario.submit(1, kWrite);
    scenario.wait_for_trap(request);
    FrameTrap& destage =
        scenario.add_trap(match_frames(MessageType::kPoolWrite, scenario.get_home().get_host()));
    scenario.release_trap(request);
    scenario.wait_until("a frame is trapped", [&] { return !destage.held_streams.empty(); });
    scenario.get_network().reset_connection(*request.held_streams.begin());
    if (!scenario.run_until([&] { return write->is_complete; }, 2 * kShortDelay)) {
      scenario.release_trap(destage);
    }
    scenario.wait_for(write);
    Scenario::require(commit_block(scenario, 0, distant_block), "a partial flush");
    scenario.lose_all_caches();
  };
  run_scenario("flush_excluded_duplicate", script, make_sole_writer_options());
}

// Host 0's write overwrites that of host 1 in a combining shard, and is still unanswered.
TEST(SoleWriter, OtherSessionsWriteDoesNotFollowTheSoleWritersWrite) {
  const auto script = [](Scenario& scenario) {
    const uint64_t distant_block = find_distant_block(scenario, 0);
    make_range_hot(scenario, kWrite);
    grant_sole_writer(scenario);
    block_database(scenario);
    commit_until_partial(scenario, 0, distant_block);
    // Each host moves on to the next combining shard after this many requests.
    for (uint32_t count = 0; count < 5 * kFullGroupSize; ++count) {
      test_hooks.probe_counts.clear();
      const RequestPointer follower = scenario.submit(1, kWrite);
      scenario.run_for(1ms);
      FrameTrap& trap = scenario.add_trap([](const Frame& frame) {
        return match_frames(MessageType::kIoReply, {}, "host-1")(frame);
      });
      const RequestPointer leader = scenario.submit(0, kWrite);
      scenario.wait_for(follower);
      trap.is_armed = false;
      if (test_hooks.probe_counts["controller.write_combined"] != 0) break;
      scenario.release_trap(trap);
      scenario.wait_for(leader);
      scenario.flush(0);
    }
    commit_block(scenario, 0, distant_block);
    scenario.lose_all_caches();
  };
  missing_rule = "predict_flushes";  // It would destage the block early.
  run_scenario("refuse_excluded_followers", script,
               make_sole_writer_options(make_hot_range_options(6)));
  missing_rule = {};
}

TEST(SoleWriter, SecondWriterEndsItAndCachesItsWrites) {
  const auto script = [](Scenario& scenario) {
    commit_until_partial(scenario);
    const uint64_t distant_block = find_distant_block(scenario);
    scenario.write(1, distant_block);
    scenario.wait_until("the volume has no sole writer",
                        [&] { return get_current_volume(scenario).sole_writer_id == 0; });
    scenario.run_for(kShortDelay);
    test_hooks.probe_counts.clear();
    for (int count = 0; count < 64; ++count) {
      scenario.write(1, distant_block);
      Scenario::require(!commit_block(scenario), "a full flush");
      scenario.run_for(kShortDelay);
    }
    Scenario::require(test_hooks.probe_counts["controller.excluded_write_flushed"] == 0 &&
                          test_hooks.probe_counts["map.sole_writer_set"] == 0,
                      "no sole writer while two sessions write");
    scenario.lose_all_caches();
  };
  run_scenario({}, script, make_sole_writer_options());
}

TEST(SoleWriter, NewSessionTakesOverAndCoversItsPredecessorsWrites) {
  const auto script = [](Scenario& scenario) {
    commit_until_partial(scenario);
    scenario.write(0, find_distant_block(scenario));
    scenario.restart_host(0);
    scenario.wait_for_hosts();
    scenario.open_volume(scenario.get_host(0), scenario.volume);
    commit_until_partial(scenario);
    scenario.lose_all_caches();
  };
  ClusterOptions options = make_sole_writer_options();
  options.controller.min_sole_writer_duration = 100ms;
  run_scenario({}, script, options);
}

TEST(SoleWriter, OtherSessionWritesWithOnePoolNode) {
  const auto script = [](Scenario& scenario) {
    commit_until_partial(scenario);
    scenario.get_replica(0).kill();
    scenario.write(1);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_sole_writer_options();
  options.pool_count = 2;
  run_scenario("release_excluded_writes", script, options, RuleKind::kLiveness);
}

// Expected to fail: the write needs either two disks or the sole writer's revocation.
TEST(SoleWriter, OtherSessionWritesWithOnePoolNodeAndWithoutTheDatabase) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& replica = scenario.get_replica(0);
    commit_until_partial(scenario);
    replica.kill();
    scenario.wait_for_eviction(replica);
    scenario.run_for(kShortDelay);
    scenario.write(0);
    block_database(scenario);
    const RequestPointer write = scenario.submit(1, kWrite);
    const bool is_answered = scenario.run_until([&] { return write->is_complete; }, 5s);
    scenario.finish_scenario();
    Scenario::require(is_answered, "a reply without the database");
  };
  ClusterOptions options = make_sole_writer_options();
  options.pool_count = 2;
  expect_known_failure("a reply without the database", script, options);
}

// Host 0 and the two controllers of its block do not learn of the revocation in time.
void flush_after_missed_revocation(Scenario& scenario, bool is_mirror_isolated) {
  const uint64_t distant_block = find_distant_block(scenario);
  commit_until_partial(scenario);
  std::set<std::string> hosts{scenario.get_home().get_host()};
  if (is_mirror_isolated) hosts = list_holder_hosts(scenario, kBlock);
  hosts.insert("host-1");
  scenario.cut_off(hosts);
  scenario.write(1, distant_block);
  scenario.run_for(20 * kFailureTimeout);
  scenario.write(1, distant_block);
  scenario.submit_flush(0);
  scenario.run_for(5 * kFailureTimeout);
  scenario.lose_all_caches();
}

TEST(SoleWriter, RevocationWaitsForEveryHome) {
  run_scenario(
      "control.revoke_at_every_home",
      [](Scenario& scenario) { flush_after_missed_revocation(scenario, true); },
      make_sole_writer_options());
}

TEST(SoleWriter, IsolatedHomeDoesNotAnswerAFlushWithoutExtents) {
  run_scenario(
      "partial_flush_asks_a_home",
      [](Scenario& scenario) { flush_after_missed_revocation(scenario, false); },
      make_sole_writer_options());
}

// The mirror's reply brings the revocation. The script does not wait for the coordinator's report,
// and neither would the planner if that shard had no slice.
TEST(SoleWriter, FlushBecomesFullAtARevocation) {
  const auto script = [](Scenario& scenario) {
    const uint64_t distant_block = find_distant_block(scenario);
    commit_until_partial(scenario);
    scenario.write(0);
    const std::string coordinator = scenario.get_home().get_host();
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMapUpdate, {}, coordinator));
    scenario.get_network().block(MemoryDatabase::kHost, coordinator);
    scenario.propose([id = scenario.volume.id](MapEditor& editor) -> Result<void> {
      change_sole_writers(editor, {{id, 0}});
      remove_revoked_sole_writers(editor, editor.get_map().version);
      return {};
    });
    scenario.wait_until("the distant home knows of no sole writer", [&] {
      const MapPointer map = scenario.get_home(distant_block).get_map();
      return map->find_volume(scenario.volume.id)->sole_writer_id == 0;
    });
    scenario.write(1, distant_block);
    const RequestPointer flush = scenario.submit_flush(0);
    scenario.wait_for_probe("controller.partial_flush");
    scenario.release_trap(trap);
    scenario.wait_for(flush);
    scenario.lose_all_caches();
  };
  run_scenario("revoked_flush_becomes_full", script, make_sole_writer_options());
}

TEST(SoleWriter, FlushFollowsItsSliceThroughAMoveAndATakeover) {
  for (const bool is_takeover : {false, true}) {
    const auto script = [is_takeover](Scenario& scenario) {
      commit_until_partial(scenario);
      FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kPoolWrite));
      scenario.write(0);
      if (is_takeover) {
        scenario.destroy_node(scenario.get_home());
      } else {
        scenario.move_slice(scenario.get_spare_node());
      }
      const RequestPointer flush = scenario.submit_flush(0);
      if (!scenario.run_until([&] { return flush->is_complete; }, 2 * kShortDelay)) {
        scenario.release_trap(trap);
      }
      scenario.wait_for(flush);
      scenario.lose_all_caches();
    };
    run_scenario({}, script, make_sole_writer_options());
  }
}

}  // namespace
}  // namespace symblock::simulation
