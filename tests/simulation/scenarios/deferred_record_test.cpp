// With one pool node left, a record that waits for a second delays only those of its own blocks.
#include <gtest/gtest.h>

#include <random>

#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/part_frames.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

ClusterOptions make_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 4;
  options.pool_count = 2;
  options.shard_cache_size = size_t{16} << 20;
  options.control.mark_idle_timeout = 600s;
  return options;
}

// Scenario::propose needs a third pool node.
void swap_slice(Scenario& scenario, uint64_t block) {
  SimulatedNode& home = scenario.get_home(block);
  home.get_control_port().propose_urgently(make_forced_swap(scenario.get_key(block)));
  scenario.wait_until("the swap", [&] { return &scenario.get_home(block) != &home; });
}

// Returns a request that is logged, and then loses its second replica.
RequestPointer submit_at_pool_failure(Scenario& scenario,
                                      const std::function<RequestPointer()>& submit_request) {
  SimulatedNode& replica = scenario.get_replica(1);
  replica.get_process().set_paused(true);
  RequestPointer request = submit_request();
  scenario.run_for(kShortDelay);
  replica.kill();
  scenario.wait_for_eviction(replica);
  return request;
}

RequestPointer submit_waiting_trim(Scenario& scenario) {
  scenario.write(0, kBlock - 3, 5);
  return submit_at_pool_failure(scenario, [&] { return scenario.submit(0, kTrim, kBlock - 3); });
}

TEST(DeferredRecord, TrimDelaysNoWriteOfOtherBlocks) {
  const auto script = [](Scenario& scenario) {
    const RequestPointer trim = submit_waiting_trim(scenario);
    const RequestPointer overlapping_write = scenario.submit(1, kWrite, kBlock - 3, 2);
    for (int round = 0; round < 3; ++round) {
      scenario.write(0, kBlock - 1);
      scenario.write(0, kBlock, 2);
      scenario.read(0, kBlock - 1);
      scenario.run_for(3 * kShortDelay);
      swap_slice(scenario, kBlock);
    }
    Scenario::require(!trim->is_complete && !overlapping_write->is_complete,
                      "that the trim and the write of its block wait");
    scenario.finish_scenario();
    scenario.lose_all_caches();
  };
  run_scenario("commit_independent_records", script, make_options(), RuleKind::kLiveness);
  for (const char* rule : {"order_overlapping_records", "mirror_keeps_waiting_records"}) {
    EXPECT_NE(run_script(script, make_options(), 1, rule), "") << rule;
  }
}

TEST(DeferredRecord, FuaWriteAcrossSlicesHoldsNoLock) {
  const auto script = [](Scenario& scenario) {
    const RequestPointer write =
        submit_at_pool_failure(scenario, [&] { return scenario.submit_fua_write(0, kBlock, 2); });
    for (const uint64_t block : {kBlock, kNextBlock}) scenario.read(1, block);
    scenario.write(1, kNextBlock);
    Scenario::require(!write->is_complete, "that the FUA write waits for a second disk");
    scenario.finish_scenario();
    scenario.lose_all_caches();
  };
  run_scenario("cache_waiting_fua_write", script, make_options(), RuleKind::kLiveness);
  EXPECT_NE(run_script(script, make_options(), 1, "flush_cached_parts"), "");
}

TEST(DeferredRecord, MirrorKeepsTheBlocksOfAWaitingFuaWrite) {
  const auto script = [](Scenario& scenario) {
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kPoolWrite));
    scenario.submit_fua_write(0);
    scenario.wait_for_trap(trap);
    SimulatedNode& replica = scenario.get_replica(1);
    replica.kill();
    scenario.wait_for_eviction(replica);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.read(1);
    scenario.run_for(1s);
    scenario.destroy_node(scenario.get_home());
    scenario.finish_scenario();
    scenario.empty_caches();
    scenario.finish_scenario();
  };
  run_scenario("mirror_keeps_cached_fua", script, make_options());
}

// A controller and a pool node fail together, as if they shared a machine.
TEST(DeferredRecord, WriteAcrossSlicesSurvivesAMachineFailure) {
  for (const uint64_t failed_block : {kBlock, kNextBlock}) {
    const auto script = [&](Scenario& scenario) {
      FrameTrap& trap = scenario.add_trap(match_part_at(PartOperation::kLockAndApply, kNextBlock));
      const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
      scenario.wait_for_trap(trap);
      scenario.get_replica(1).kill();
      scenario.get_home(failed_block).kill();
      scenario.release_trap(trap);
      scenario.wait_for(write);
      scenario.write(1, kBlock, 2);
      scenario.write(1, kNextBlock);
      scenario.read(0);
      scenario.finish_scenario();
      scenario.empty_caches();
      scenario.finish_scenario();
    };
    run_scenario("commit_independent_records", script, make_options(), RuleKind::kLiveness);
  }
}

// The write of a volume without a dirty mark stores its locks in the pool.
TEST(DeferredRecord, LockThatThePoolReturnsAfterALossIsReleased) {
  const auto script = [](Scenario& scenario) {
    const auto get_part_mirror = [&] {
      return &scenario.get_node(scenario.get_slice(kNextBlock).mirror->shard);
    };
    do {
      scenario.volume = scenario.create_volume(
          fmt::format("volume-{}", scenario.get_map()->settings.next_volume_id), 4 * kExtentSize,
          WritePolicy::kWriteBack);
    } while (&scenario.get_home() == &scenario.get_home(kNextBlock) ||
             &scenario.get_home() == get_part_mirror());
    for (SimulatedHost& host : scenario.get_hosts()) scenario.open_volume(host, scenario.volume);
    for (SimulatedNode& node : scenario.get_nodes()) node.set_proposals_held(true);
    FrameTrap& trap = scenario.add_trap(match_part_at(PartOperation::kLockAndApply, kNextBlock));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    for (SimulatedNode& node : scenario.get_nodes()) node.set_proposals_held(false);
    scenario.get_replica(1).kill();
    scenario.release_trap(trap);
    scenario.wait_for(write);
    scenario.read(1, kNextBlock);
    scenario.run_for(10 * kShortDelay);
    for (SimulatedNode* node : {get_part_mirror(), &scenario.get_home(kNextBlock)}) {
      scenario.destroy_node(*node);
    }
    scenario.end_faults();
    scenario.accept_loss(Volume(*scenario.get_map()->find_volume(scenario.volume.id)));
    scenario.finish_scenario();
  };
  run_scenario("release_lost_locks", script, make_options(), RuleKind::kLiveness);
}

// The addresses of a deferred deletion are in use again when the slice moves.
TEST(DeferredRecord, DeletionSparesANewerLock) {
  const auto script = [](Scenario& scenario) {
    for (const bool is_first : {true, false}) {
      FrameTrap& trap =
          scenario.add_trap(match_part_at(PartOperation::kStage, kNextBlock + kBlocksPerExtent));
      const RequestPointer write = scenario.submit(0, kWrite, kBlock, kBlocksPerExtent + 2);
      scenario.wait_for_trap(trap);
      if (is_first) scenario.get_replica(1).kill();
      for (int count = 0; count < 3; ++count) {
        scenario.run_for(kShortDelay);
        swap_slice(scenario, kNextBlock);
      }
      scenario.release_trap(trap);
      scenario.wait_for(write);
      scenario.read(1, kNextBlock);
    }
    scenario.finish_scenario();
  };
  for (const char* rule : {"delete_only_older_blocks", "load_newest_lock"}) {
    run_scenario(rule, script, make_options());
  }
}

// Overlapping requests of each kind continue while a pool node fails, and slices change homes.
TEST(DeferredRecord, RandomRequestsKeepTheirOrder) {
  const auto script = [](bool has_sector_requests, Scenario& scenario) {
    std::mt19937_64 random(scenario.get_environment().options.seed);
    const auto submit_requests = [&] {
      for (int count = 0; count < 6; ++count) {
        const uint64_t block = kBlock - 8 + random() % 16;
        const uint64_t block_count = 1 + random() % 4;
        const uint64_t kind = random() % 16;
        if (kind == 0) {
          scenario.submit_fua_write(count % 2, block, block_count);
        } else if (kind >= 13 && has_sector_requests) {
          const uint64_t offset = block * kBlockSize + random() % 8 * kSectorSize;
          scenario.get_host(count % 2).submit(make_request(
              kind == 13 ? kTrim : kWrite, scenario.volume, offset, block_count * kSectorSize));
        } else {
          scenario.submit(count % 2,
                          kind == 1  ? kTrim
                          : kind < 9 ? kWrite
                                     : kRead,
                          block, block_count);
        }
        scenario.run_for(random() % 400 * 1us);
      }
    };
    const auto change_home = [&] {
      const uint64_t block = kBlock + random() % 2;
      if (!scenario.get_slice(block).mirror) return;
      SimulatedNode& home = scenario.get_home(block);
      if (!home.is_running()) return;
      if (random() % 3 != 0) {
        return home.get_control_port().propose_urgently(make_forced_swap(scenario.get_key(block)));
      }
      std::vector nodes{&home};
      SimulatedNode& mirror = scenario.get_node(scenario.get_slice(block).mirror->shard);
      if (random() % 2 == 0) nodes.push_back(&mirror);
      for (SimulatedNode* node : nodes) {
        node->kill();
        scenario.run_for(random() % 2 * 20ms);
      }
      for (SimulatedNode* node : nodes) {
        scenario.run_for(random() % 100 * 1ms);
        node->start();
      }
    };
    for (int round = 0; round < 3; ++round) {
      SimulatedNode& replica = scenario.get_replica(random() % 2);
      const uint64_t failure_step = random() % 4;
      for (uint64_t step = 0; step < 12; ++step) {
        submit_requests();
        if (step == failure_step) replica.get_process().set_paused(true);
        if (step == failure_step + 1) replica.kill();
        if (random() % 2 == 0) change_home();
        if (step > failure_step) scenario.run_for(random() % 200 * 1ms);
      }
      scenario.finish_scenario();
    }
    if (random() % 2 == 0) scenario.empty_caches();
    scenario.lose_all_caches();
  };
  for (const uint32_t controller_count : {2, 4}) {
    ClusterOptions options = make_options();
    options.controller_count = controller_count;
    for (const bool has_sector_requests : {false, true}) {
      run_scenario({}, std::bind_front(script, has_sector_requests), options);
    }
  }
}

}  // namespace
}  // namespace symblock::simulation
