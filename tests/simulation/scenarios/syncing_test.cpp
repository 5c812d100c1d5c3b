// Copying a slice to a new mirror.
#include <gtest/gtest.h>

#include "simulation/cluster/cache_damage.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

ClusterOptions make_prompt_destage_options() {
  ClusterOptions options = make_scenario_options();
  options.controller.max_dirty_age = 20ms;
  return options;
}

void promote_copy(Scenario& scenario, const SimulatedNode& target) {
  scenario.wait_until("the copy is the mirror", [&] {
    return scenario.get_slice().mirror && &scenario.get_mirror() == &target;
  });
  scenario.destroy_node(scenario.get_home());
  scenario.wait_for_home(target);
}

// Resets the connection once `target` has the whole copy. Returns the trap of the next connection.
// `extend_stream` runs while the end of the copy is in transit.
FrameTrap& break_copy_stream(
    Scenario& scenario, SimulatedNode& target, const std::function<void()>& extend_stream = [] {}) {
  const std::string home = scenario.get_home().get_host();
  FrameTrap& copy_end = scenario.add_trap(match_frames(MessageType::kSyncEnd));
  scenario.start_copy(target);
  scenario.wait_for_trap(copy_end);
  extend_stream();
  FrameTrap& acknowledgement =
      scenario.add_trap(match_frames(MessageType::kMirrorAck, target.get_host(), home));
  scenario.release_trap(copy_end);
  scenario.wait_for_trap(acknowledgement);
  scenario.run_for(2ms);
  FrameTrap& reconnection =
      scenario.add_trap(match_frames(MessageType::kHello, home, target.get_host()));
  scenario.get_network().reset_connection(*acknowledgement.held_streams.begin());
  scenario.release_trap(acknowledgement);
  return reconnection;
}

TEST(Syncing, FinishedCopyWitnessesWritesBeforeItIsInSync) {
  run_scenario("syncing_copy_is_witness", [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& target = scenario.get_spare_node();
    home.set_proposals_held(true);
    scenario.start_copy(target);
    scenario.wait_for_probe("controller.copy_completed");
    scenario.get_network().block(home.get_host(), target.get_host());
    scenario.submit(0, kWrite);
    scenario.run_for(kShortDelay);
    home.set_proposals_held(false);
    promote_copy(scenario, target);
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Syncing, DelayedCopyOfABlockDoesNotHideItsSuccessor) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& target = scenario.get_spare_node();
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kSyncRecords));
    scenario.start_copy(target);
    scenario.wait_for_trap(trap);
    // A trim reaches the pool and leaves the caches at once.
    scenario.submit(0, kTrim);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.wait_for_requests();
    promote_copy(scenario, target);
    scenario.read(1);
    scenario.finish_scenario();
  });
}

// Trims kBlock and writes other blocks while its copy's frame of `held_type` is in transit.
void change_block_during_fetch(Scenario& scenario, MessageType held_type) {
  scenario.write(0);
  SimulatedNode& target = scenario.get_spare_node();
  FrameTrap& trap = scenario.add_trap(match_frames(held_type));
  scenario.start_copy(target);
  scenario.wait_for_trap(trap);
  scenario.trim(0);
  scenario.write(0, 0, 8);
  scenario.write(0, 0, 8);
  scenario.release_trap(trap);
  promote_copy(scenario, target);
  scenario.read(1);
  scenario.finish_scenario();
}

TEST(Syncing, FetchedBlockDoesNotUndoATrimThatOvertookIt) {
  run_scenario("skip_changed_blocks", [](Scenario& scenario) {
    change_block_during_fetch(scenario, MessageType::kCopyBlock);
  });
}

TEST(Syncing, FetchedBlockDoesNotUndoATrimThatWasLoggedBeforeItsList) {
  constexpr size_t kNewerBlockCount = 8;
  ClusterOptions options = make_scenario_options();
  options.controller.step_block_count = 1;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.write(0, 0, kNewerBlockCount);
    SimulatedNode& target = scenario.get_spare_node();
    FrameTrap& first_read = scenario.add_trap(match_frames(MessageType::kCopyRead));
    scenario.start_copy(target);
    scenario.wait_for_trap(first_read);
    FrameTrap& pool_write = scenario.add_trap(match_frames(MessageType::kPoolWrite));
    const RequestPointer trim = scenario.submit(0, kTrim);
    scenario.wait_for_trap(pool_write);
    FrameTrap& last_block = scenario.add_trap([count = size_t{0}](const Frame& frame) mutable {
      return match_frames(MessageType::kCopyBlock)(frame) && ++count > kNewerBlockCount;
    });
    scenario.release_trap(first_read);
    scenario.wait_for_trap(last_block);
    scenario.release_trap(pool_write);
    scenario.wait_for(trim);
    scenario.write(0, 0);
    scenario.run_for(kShortDelay);
    scenario.release_trap(last_block);
    promote_copy(scenario, target);
    scenario.read(1);
    scenario.finish_scenario();
  };
  run_scenario("skip_logged_blocks", script, options);
}

TEST(Syncing, SlotIsReusedBeforeItIsFetched) {
  run_scenario(
      {}, [](Scenario& scenario) { change_block_during_fetch(scenario, MessageType::kCopyRead); });
}

TEST(Syncing, HomeRepairsADamagedBlockInsteadOfItsFetch) {
  run_scenario("verify_fetched_blocks", [](Scenario& scenario) {
    scenario.write(0);
    corrupt_cached_block(scenario.get_home(), {scenario.volume.id, kBlock});
    SimulatedNode& former_mirror = scenario.get_mirror();
    SimulatedNode& target = scenario.get_spare_node();
    scenario.start_copy(target);
    promote_copy(scenario, target);
    // Its dropped copy could otherwise repair the new home's.
    corrupt_cached_block(former_mirror, {scenario.volume.id, kBlock});
    scenario.finish_scenario();
  });
}

TEST(Syncing, HomeSendsTheBlocksWhoseFetchTimesOut) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& target = scenario.get_spare_node();
    const FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kCopyBlock));
    scenario.start_copy(target);
    promote_copy(scenario, target);
    Scenario::require(!trap.held_streams.empty(), "a held fetch");
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Syncing, RestartedCopyDropsWhatTheBrokenStreamDelivered) {
  run_scenario("clear_at_sync_begin", [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& target = scenario.get_spare_node();
    FrameTrap& reconnection = break_copy_stream(scenario, target);
    scenario.trim(0);
    scenario.release_trap(reconnection);
    promote_copy(scenario, target);
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Syncing, RecordsOfABrokenStreamDoNotKeepTheCopyFromRestarting) {
  ClusterOptions options = make_scenario_options();
  options.controller.destage_threshold = 1;
  const auto script = [](Scenario& scenario) {
    // The last write takes the cache from below the limit of a home to above that of a mirror.
    for (uint64_t block = 0; block < 88; block += 8) scenario.write(0, block, 8);
    const auto write_last_blocks = [&] {
      scenario.submit(0, kWrite, 88, 22);
      scenario.run_for(kShortDelay);
    };
    SimulatedNode& target = scenario.get_spare_node();
    scenario.release_trap(break_copy_stream(scenario, target, write_last_blocks));
    promote_copy(scenario, target);
    scenario.finish_scenario();
  };
  run_scenario("clear_stalled_copy", script, options, RuleKind::kLiveness);
}

TEST(Syncing, PartialCopyIsNeverPromoted) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kSyncRecords, home.get_host()));
    scenario.destroy_node(scenario.get_mirror());
    scenario.wait_for_trap(trap);
    home.kill();
    scenario.wait_for_eviction(home);
    scenario.release_trap(trap);
    const RequestPointer read = scenario.submit(1, kRead);
    scenario.run_for(10 * kFailureTimeout);
    Scenario::require(!read->is_complete && !scenario.get_slice().home, "an offline slice");
    scenario.finish_scenario();
  });
}

TEST(Syncing, MirrorThatMissedItsEvictionDiscardsItsDirtyBlocks) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 2;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& mirror = scenario.get_mirror();
    scenario.cut_off({mirror.get_host()});
    scenario.write(0);
    scenario.wait_until("the slice is clean", [&] { return !scenario.get_slice().may_be_dirty; });
    scenario.get_network().heal();
    promote_copy(scenario, mirror);
    scenario.read(1);
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

TEST(Syncing, CopyCarriesCompletionRecords) {
  run_scenario("copy_completions", [](Scenario& scenario) {
    scenario.read(0);
    FrameTrap& reply = scenario.add_trap(match_frames(MessageType::kIoReply, {}, "host-1"));
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.wait_for_trap(reply);
    scenario.get_host(0).get_process().set_paused(true);
    scenario.read(1);
    scenario.write(1);
    scenario.read(1);
    SimulatedNode& target = scenario.get_spare_node();
    scenario.start_copy(target);
    promote_copy(scenario, target);
    scenario.get_host(0).get_process().set_paused(false);
    scenario.wait_for(write);
    scenario.finish_scenario();
  });
}

TEST(Syncing, SliceMovesWhileItsBlocksAreDestaged) {
  const auto script = [](Scenario& scenario) {
    for (int round = 0; round < 6; ++round) {
      for (uint64_t block = 0; block < 40; ++block) scenario.submit(block % 3, kWrite, block);
      scenario.move_slice(scenario.get_spare_node());
      scenario.read_back(scenario.volume);
    }
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_prompt_destage_options());
}

TEST(Syncing, HomeThatSkippedTheVersionThatDroppedItDiscardsItsBlocks) {
  run_scenario("discard_on_new_since_epoch", [](Scenario& scenario) {
    const auto assign_home = [&](const SimulatedNode& node) {
      scenario.propose([key = scenario.get_key(),
                        shard = scenario.get_shard(node)](MapEditor& editor) -> Result<void> {
        editor.edit_slice(key).home = CacheCopy{shard, editor.get_map().version};
        return {};
      });
      scenario.wait_for_home(node);
    };
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    SimulatedReactor& shard = *home.get_process().get_reactors().front();
    shard.set_paused(true);
    assign_home(scenario.get_spare_node());
    scenario.refresh_host_maps();
    scenario.write(1);
    assign_home(home);
    scenario.run_for(5ms);
    shard.set_paused(false);
    scenario.read(1);
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
  });
}

SimulatedNode& get_planner(Scenario& scenario) {
  return scenario.get_node(
      ShardId{scenario.get_map()->list_up_nodes(NodeRole::kController)[0]->id, 0});
}

// Starts a copy that the planner has no part in, and holds its report on the way there.
FrameTrap& trap_copy_report(Scenario& scenario) {
  SimulatedNode& planner = get_planner(scenario);
  while (&scenario.get_home() == &planner || &scenario.get_mirror() == &planner) {
    scenario.use_new_volume(WritePolicy::kWriteBack);
  }
  scenario.write(0);
  FrameTrap& trap = scenario.add_trap(
      match_frames(MessageType::kSliceReports, scenario.get_home().get_host(), planner.get_host()));
  scenario.start_copy(scenario.get_uninvolved_node(&planner));
  scenario.wait_for_trap(trap);
  return trap;
}

ClusterOptions make_forwarding_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 6;
  return options;
}

TEST(SliceReports, PlannerCommitsAnotherHomesCopy) {
  const auto script = [](Scenario& scenario) {
    scenario.release_trap(trap_copy_report(scenario));
    scenario.run_for(kFailureTimeout);
    Scenario::require(!scenario.get_slice().syncing, "that the copy is in sync before the timeout");
    scenario.finish_scenario();
  };
  run_scenario("", script, make_forwarding_options());
}

TEST(SliceReports, HomeReportsItsCopyAgainIfThePlannerFails) {
  const auto script = [](Scenario& scenario) {
    trap_copy_report(scenario);
    get_planner(scenario).kill();
    scenario.wait_until("the copy is in sync", [&] { return !scenario.get_slice().syncing; });
    scenario.finish_scenario();
  };
  run_scenario("control.resubmit_forwarded_reports", script, make_forwarding_options(),
               RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
