// P7: flushes and FUA during slice changes, takeovers and losses. Each script ends with the loss of
// every cache, after which the history checker requires what a response had promised.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "map/slice_transitions.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

ClusterOptions make_six_controller_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 6;
  return options;
}

std::array<SimulatedNode*, 2> get_holders(Scenario& scenario, uint64_t block) {
  return {&scenario.get_home(block), &scenario.get_node(scenario.get_slice(block).mirror->shard)};
}

TEST(Flush, CoversTheWritesOfOtherHostsAndOfClosedSessions) {
  run_scenario("flush_destages", [](Scenario& scenario) {
    for (uint64_t extent = 0; extent < 8; ++extent) {
      scenario.write(extent % 2, extent * kBlocksPerExtent + kBlock, 2);
    }
    scenario.restart_host(0);
    scenario.wait_for_hosts();
    scenario.flush(2);
    scenario.lose_all_caches();
  });
}

TEST(Flush, FollowsASliceThatSwapsToAShardThatHasAnswered) {
  run_scenario("flush_follows_slices", [](Scenario& scenario) {
    const SimulatedNode& home = scenario.get_home(kNextBlock);
    FrameTrap& trap =
        scenario.add_trap(match_frames(MessageType::kShardFlush, {}, home.get_host()));
    RequestPointer flush;
    // A home that is the coordinator sends itself no frame.
    for (int count = 0; trap.held_streams.empty(); ++count) {
      Scenario::require(count < 64, "a coordinator other than the home");
      scenario.write(0, kNextBlock);
      flush = scenario.submit_flush(1);
      scenario.run_for(kShortDelay);
    }
    scenario.wait_for_trap(trap);
    scenario.propose(make_forced_swap(scenario.get_key(kNextBlock)));
    scenario.wait_until("the slice has swapped",
                        [&] { return &scenario.get_home(kNextBlock) != &home; });
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.wait_for(flush);
    scenario.lose_all_caches();
  });
}

enum class FlushedSliceChange : uint8_t { kSwap, kMove, kSplit, kMerge, kTakeover, kRestart };

void change_slice(Scenario& scenario, FlushedSliceChange change, uint64_t block) {
  const RoutingKey key = scenario.get_key(block);
  const Slice initial = scenario.get_slice(block);
  const auto holders = get_holders(scenario, block);
  if (change == FlushedSliceChange::kMove) {
    const auto target = std::ranges::find_if(scenario.get_nodes(), [&](const SimulatedNode& node) {
      return std::ranges::count(holders, &node) == 0;
    });
    scenario.propose(make_forced_copy(key, scenario.get_shard(*target)));
    // The copy may need the stream that is held.
    scenario.run_until([&] { return scenario.get_slice(block).mirror != initial.mirror; },
                       2 * kShortDelay);
  }
  if (change == FlushedSliceChange::kSwap || change == FlushedSliceChange::kMove)
    scenario.propose(make_forced_swap(key));
  if (change == FlushedSliceChange::kSplit) scenario.propose(make_forced_split({key}));
  if (change == FlushedSliceChange::kMerge) scenario.propose(make_forced_merge(key));
  if (change == FlushedSliceChange::kTakeover) scenario.destroy_node(*holders[0]);
  if (change == FlushedSliceChange::kRestart) {
    for (SimulatedNode* holder : holders) holder->kill();
    scenario.start_all();
  }
  scenario.wait_until("the slice changes", [&] { return scenario.get_slice(block) != initial; });
}

void move_all_homes(Scenario& scenario, ShardId target) {
  const MapPointer map = scenario.get_map();
  for (const Slice& slice : map->get_slices()) {
    const auto get_slice = [&] { return scenario.get_map()->get_slice(slice.first_key); };
    if (slice.home->shard == target) continue;
    if (slice.mirror->shard != target) scenario.propose(make_forced_copy(slice.first_key, target));
    scenario.wait_until("the target is the mirror",
                        [&] { return get_slice().mirror->shard == target; });
    scenario.propose(make_forced_swap(slice.first_key));
    scenario.wait_until("the target is the home",
                        [&] { return get_slice().home->shard == target; });
  }
}

class ChangeDuringFlush : public testing::TestWithParam<FlushedSliceChange> {};

// A host may pick any home as the coordinator, unless one shard is the home of every slice.
TEST_P(ChangeDuringFlush, LosesNoCoveredWrite) {
  for (const MessageType delayed_type :
       {MessageType::kShardFlush, MessageType::kPoolWrite, MessageType::kPoolReply}) {
    for (const auto& [block, is_home_coordinator] :
         {std::pair(kBlock, true), std::pair(kBlock, false), std::pair(kNextBlock + 1, false)}) {
      SCOPED_TRACE(fmt::format("message type {}, block {}, is_home_coordinator {}",
                               static_cast<int>(delayed_type), block, is_home_coordinator));
      run_scenario({}, [&](Scenario& scenario) {
        if (is_home_coordinator) {
          move_all_homes(scenario, scenario.get_shard(scenario.get_home()));
          scenario.refresh_host_maps();
        }
        if (GetParam() == FlushedSliceChange::kMerge) {
          change_slice(scenario, FlushedSliceChange::kSplit, block);
          scenario.wait_until("the slice is split", [&] {
            return scenario.get_slice(block).first_key == scenario.get_key(block);
          });
        }
        scenario.write(0, block - 1, 2);
        FrameTrap& trap = scenario.add_trap(match_frames(delayed_type));
        const RequestPointer flush = scenario.submit_flush(1);
        scenario.wait_until("a frame is trapped", [&] { return !trap.held_streams.empty(); });
        change_slice(scenario, GetParam(), block);
        if (!scenario.run_until([&] { return flush->is_complete; }, 2 * kShortDelay)) {
          scenario.release_trap(trap);
        }
        scenario.wait_for(flush);
        scenario.lose_all_caches();
      });
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Flush, ChangeDuringFlush,
                         testing::Values(FlushedSliceChange::kSwap, FlushedSliceChange::kMove,
                                         FlushedSliceChange::kSplit, FlushedSliceChange::kMerge,
                                         FlushedSliceChange::kTakeover,
                                         FlushedSliceChange::kRestart),
                         [](const testing::TestParamInfo<FlushedSliceChange>& parameter) {
                           return (std::array{"Swap", "Move", "Split", "Merge", "Takeover",
                                              "Restart"})
                               .at(parameter.index);
                         });

// Host 0 is isolated with the former home. Its flush must not succeed for the write of host 1.
void flush_after_successors_write(Scenario& scenario) {
  scenario.wait_until("the slice has a mirror",
                      [&] { return scenario.get_slice().mirror.has_value(); });
  scenario.write(1);
  scenario.submit_flush(0);
  scenario.run_for(5 * kFailureTimeout);
  scenario.lose_all_caches();
}

// By its own map the isolated controller is the home of every slice, and needs no other's reply.
TEST(Flush, IsolatedHomeDoesNotAnswerForItsSuccessorsWrites) {
  run_scenario("confirm_flushes", [](Scenario& scenario) {
    const SimulatedNode& home = scenario.get_home();
    move_all_homes(scenario, scenario.get_shard(home));
    scenario.run_for(kFailureTimeout);
    scenario.flush(0);
    scenario.cut_off({home.get_host(), "host-1"});
    scenario.wait_for_eviction(home);
    flush_after_successors_write(scenario);
  });
}

// Its slices are clean and have no mirror, so they get new homes without its knowledge.
TEST(Flush, IsolatedHomeWithoutMirrorsDoesNotAnswerForItsSuccessorsWrites) {
  run_scenario("pool_confirms_flushes", [](Scenario& scenario) {
    const SimulatedNode& home = scenario.get_home();
    for (SimulatedNode* node : {&scenario.get_mirror(), &scenario.get_spare_node()}) {
      node->kill();
      scenario.wait_for_eviction(*node);
      scenario.run_for(5 * kFailureTimeout);
    }
    scenario.poll_until("every slice is clean", [&] {
      const MapPointer map = scenario.get_map();
      return std::ranges::all_of(
          map->get_slices(), [](const Slice& slice) { return slice.home && !slice.may_be_dirty; });
    });
    scenario.flush(0);
    scenario.cut_off({home.get_host(), "host-1"});
    scenario.start_all();
    scenario.wait_for_eviction(home);
    flush_after_successors_write(scenario);
  });
}

// By their own map, the two isolated controllers are the home and the mirror of every slice.
TEST(Flush, IsolatedPairDoesNotAnswerForTheWritesOfItsSyncingCopy) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    const SimulatedNode& mirror = scenario.get_mirror();
    const ShardId mirror_shard = scenario.get_shard(mirror);
    move_all_homes(scenario, scenario.get_shard(home));
    const MapPointer map = scenario.get_map();
    for (const Slice& slice : map->get_slices()) {
      if (slice.mirror->shard == mirror_shard) continue;
      scenario.propose(make_forced_copy(slice.first_key, mirror_shard));
      scenario.wait_until("the slice has the common mirror", [&] {
        return scenario.get_map()->get_slice(slice.first_key).mirror->shard == mirror_shard;
      });
    }
    home.set_proposals_held(true);
    scenario.start_copy(scenario.get_spare_node());
    scenario.run_for(kFailureTimeout);
    scenario.flush(0);
    scenario.cut_off({home.get_host(), mirror.get_host(), "host-1"});
    const Slice slice = scenario.get_slice();
    scenario.propose(make_in_sync_transition(slice.first_key, slice.epoch));
    scenario.wait_for_eviction(home);
    scenario.wait_for_eviction(mirror);
    flush_after_successors_write(scenario);
  };
  run_scenario("syncing_copy_confirms_flushes", script, make_six_controller_options());
}

TEST(Flush, ContinuesAfterTheHomeHasLostItsMirrorConnection) {
  run_scenario("flush_follows_restarted_home", [](Scenario& scenario) {
    FrameTrap& record = scenario.add_trap(match_frames(MessageType::kMirrorRecord));
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.wait_for_trap(record);
    const StreamId mirror_stream = *record.held_streams.begin();
    scenario.release_trap(record);
    scenario.wait_for(write);
    FrameTrap& destage = scenario.add_trap(match_frames(MessageType::kPoolWrite));
    const RequestPointer flush = scenario.submit_flush(1);
    scenario.wait_for_trap(destage);
    scenario.get_network().reset_connection(mirror_stream);
    if (!scenario.run_until([&] { return flush->is_complete; }, 2 * kShortDelay)) {
      scenario.release_trap(destage);
    }
    scenario.wait_for(flush);
    scenario.lose_all_caches();
  });
}

TEST(Flush, DoesNotWaitForAnotherVolumeInTheSameMessage) {
  run_scenario({}, [](Scenario& scenario) {
    const Volume dirty_volume = scenario.volume;
    scenario.write(0);
    scenario.use_new_volume(WritePolicy::kWriteBack);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kPoolWrite));
    const RequestPointer dirty_flush = make_request(kFlush, dirty_volume, 0, 0);
    scenario.get_host(0).submit(dirty_flush);
    scenario.flush(0);
    Scenario::require(!dirty_flush->is_complete, "no reply to the flush of the dirty volume");
    scenario.wait_for_trap(trap);
    scenario.release_trap(trap);
    scenario.wait_for(dirty_flush);
    scenario.lose_all_caches();
  });
}

TEST(Flush, EveryControllerCoordinatesFlushesOfOneVolume) {
  run_scenario({}, [](Scenario& scenario) {
    const auto coordinators = std::make_shared<std::set<const SimulatedReactor*>>();
    scenario.add_trap([coordinators](const Frame& frame) {
      if (frame.header.type == MessageType::kShardFlush) coordinators->insert(frame.stream.source);
      return false;
    });
    for (int count = 0; count < 64; ++count) {
      scenario.flush(0);
      scenario.run_for(kShortDelay);
    }
    Scenario::require(coordinators->size() == 3, "flushes at all three controllers");
  });
}

TEST(Flush, WaitsForAnAcknowledgedRecordThatTheNewHomeHasNotCommitted) {
  const auto script = [](Scenario& scenario) {
    scenario.get_mirror().set_proposals_held(true);
    scenario.write(0);
    scenario.destroy_node(scenario.get_home());
    const std::array replicas{&scenario.get_replica(0), &scenario.get_replica(1)};
    for (SimulatedNode* replica : replicas) {
      replica->get_disks().front().get_options() = {.min_delay = 5 * kShortDelay,
                                                    .max_delay = 5 * kShortDelay};
    }
    scenario.flush(1);
    for (SimulatedNode* replica : replicas) replica->get_disks().front().get_options() = {};
    scenario.lose_all_caches();
  };
  run_scenario("flush_awaits_inherited", script);
  run_scenario("flush_finds_inherited", script);
}

TEST(Flush, WaitsForAnOfflineRange) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0, kNextBlock);
    for (SimulatedNode* holder : get_holders(scenario, kNextBlock)) holder->kill();
    const RequestPointer flush = scenario.submit_flush(1);
    if (!scenario.run_until([&] { return flush->is_complete; }, 5 * kFailureTimeout)) {
      scenario.start_all();
    }
    scenario.wait_for(flush);
    scenario.lose_all_caches();
  };
  run_scenario("flush_awaits_offline_ranges", script, make_six_controller_options());
}

TEST(Flush, FailsIfACoveredWriteIsLostMeanwhile) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0, kNextBlock);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kPoolWrite));
    const RequestPointer flush = scenario.submit_flush(1);
    scenario.wait_for_trap(trap);
    for (SimulatedNode* holder : get_holders(scenario, kNextBlock)) scenario.destroy_node(*holder);
    scenario.start_all();
    scenario.wait_for_requests();
    const RequestPointer later_flush = scenario.submit_flush(2);
    scenario.wait_for_requests();
    scenario.lose_all_caches();
    Scenario::require(flush->error == EIO && later_flush->error == EIO, "EIO for both flushes");
  };
  run_scenario("flush_fails_after_loss", script, make_six_controller_options());
}

TEST(Flush, SecondFlushCoversABlockThatWasRewrittenDuringTheFirst) {
  run_scenario("clean_only_destaged_version", [](Scenario& scenario) {
    scenario.write(0);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kPoolReply));
    scenario.submit_flush(1);
    scenario.wait_for_trap(trap);
    scenario.write(0);
    const RequestPointer flush = scenario.submit_flush(2);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.wait_for(flush);
    scenario.lose_all_caches();
  });
}

TEST(Flush, CompletesWhileItsBlockIsAlwaysDirtyAgain) {
  run_scenario("flush_destages", [](Scenario& scenario) {
    DiskOptions& disk = scenario.get_replica(0).get_disks().front().get_options();
    disk = {.min_delay = kShortDelay, .max_delay = kShortDelay};
    scenario.write(0);
    const RequestPointer flush = scenario.submit_flush(1);
    scenario.poll_until("the flush completes", [&] {
      scenario.submit(0, kWrite);
      return flush->is_complete;
    });
    scenario.wait_for(flush);
    disk = {};
    scenario.restart_host(0);
    scenario.lose_all_caches();
  });
}

TEST(Flush, OnlyABatteryBackedVolumeIsAnsweredWithoutTwoDisks) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  for (const WritePolicy policy : {WritePolicy::kWriteBack, WritePolicy::kBatteryBacked}) {
    const auto script = [policy](Scenario& scenario) {
      scenario.use_new_volume(policy);
      scenario.write(0);
      scenario.get_replica(0).kill();
      const std::array requests{scenario.submit_flush(1), scenario.submit_fua_write(2, kNextBlock)};
      scenario.run_for(5 * kFailureTimeout);
      for (const RequestPointer& request : requests) {
        Scenario::require(request->is_complete == (policy == WritePolicy::kBatteryBacked),
                          "a response only with the battery-backed policy");
      }
      scenario.finish_scenario();
    };
    run_scenario({}, script, options);
  }
}

TEST(Fua, WriteSurvivesWithinASliceAndAcrossSlices) {
  for (const uint64_t block_count : {1, 2}) {
    run_scenario("fua_awaits_pool", [block_count](Scenario& scenario) {
      scenario.wait_for(scenario.submit_fua_write(0, kBlock, block_count));
      scenario.lose_all_caches();
    });
  }
}

// Swaps the first block's slice while frames of `delayed_type` are in transit.
void retry_fua_write(Scenario& scenario, uint64_t block_count, MessageType delayed_type) {
  const std::string home = scenario.get_home().get_host();
  FrameTrap& trap = scenario.add_trap(delayed_type == MessageType::kPartRequest
                                          ? match_part_frames(PartOperation::kLockAndApply, home)
                                          : match_frames(delayed_type, home));
  const RequestPointer write = scenario.submit_fua_write(0, kBlock, block_count);
  scenario.wait_for_trap(trap);
  scenario.swap_slice();
  if (!scenario.run_until([&] { return write->is_complete; }, 2 * kShortDelay)) {
    scenario.release_trap(trap);
  }
  scenario.wait_for(write);
  scenario.lose_all_caches();
}

TEST(Fua, RetryIsNotAnsweredFromTheCaches) {
  run_scenario("fua_awaits_pool",
               [](Scenario& scenario) { retry_fua_write(scenario, 1, MessageType::kPoolWrite); });
}

TEST(Fua, RetryAcrossSlicesWaitsForThePartsOfTheResumedIntent) {
  run_scenario("flush_fua_duplicate",
               [](Scenario& scenario) { retry_fua_write(scenario, 2, MessageType::kPartRequest); });
}

}  // namespace
}  // namespace symblock::simulation
