// A write that spans slices is interrupted at each of its parts' requests.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "map/data_loss.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

constexpr uint64_t kBlockCount = 2 * kBlocksPerExtent + 2;
// Three parts are staged, three are confirmed, four are applied, and three are unlocked.
constexpr int kPartRequestCount = 13;
// The anchor's own part has been sent to be applied.
constexpr int kSecondApplyIndex = 7;

void destroy_caches(Scenario& scenario, uint64_t block) {
  const Slice slice = scenario.get_slice(block);
  for (const auto& copy : {slice.home, slice.mirror}) {
    if (copy) scenario.destroy_node(scenario.get_node(copy->shard));
  }
  scenario.start_all();
}

// Traps the part request that follows `request_count` others.
FrameTrap& trap_part_request(Scenario& scenario, int request_count) {
  return scenario.add_trap([request_count](const Frame& frame) mutable {
    return frame.header.type == MessageType::kPartRequest && request_count-- == 0;
  });
}

void check_surviving_parts(Scenario& scenario, const RequestPointer& old_write) {
  scenario.run_for(2 * kFailureTimeout);
  scenario.wait_for_redundancy();
  const auto map = scenario.get_map();
  scenario.accept_loss(scenario.volume);
  std::set<bool> states;
  for (const uint64_t index : {uint64_t{0}, uint64_t{1}, kBlockCount - 2, kBlockCount - 1}) {
    const uint64_t block = kBlock + index;
    if (is_range_lost(*map, scenario.get_key(block), *map->find_volume(scenario.volume.id)))
      continue;
    const RequestPointer read = scenario.submit(1, kRead, block);
    scenario.wait_for(read);
    states.insert(std::ranges::equal(
        read->data, ByteSpan(old_write->data).subspan(index * kBlockSize, kBlockSize)));
  }
  if (states.size() > 1) throw SimulationFailure("a write is partial");
  scenario.finish_scenario();
}

// Loses the anchor at the given part request, and then calls `add_fault`.
void interrupt_request(Scenario& scenario, RequestType type, int request_count,
                       const std::function<void()>& add_fault) {
  scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
  const RequestPointer old_write = scenario.submit(0, kWrite, kBlock, kBlockCount);
  scenario.wait_for(old_write);
  scenario.flush(0);
  scenario.run_for(kShortDelay);
  FrameTrap& trap = trap_part_request(scenario, request_count);
  scenario.submit(0, type, kBlock, kBlockCount);
  scenario.wait_for_trap(trap);
  scenario.restart_host(0);
  destroy_caches(scenario, kBlock);
  scenario.release_trap(trap);
  add_fault();
  check_surviving_parts(scenario, old_write);
}

ClusterOptions make_staged_write_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 8;
  options.control.base_slice_count = 32;
  options.shard_cache_size = size_t{16} << 20;
  return options;
}

class StagedWrite : public testing::TestWithParam<int> {};

TEST_P(StagedWrite, IsAtomicOutsideTheLostRanges) {
  for (const RequestType type : {kWrite, kTrim}) {
    run_scenario(
        {}, [type](Scenario& scenario) { interrupt_request(scenario, type, GetParam(), [] {}); },
        make_staged_write_options());
  }
}

// Release 0.3.0 has left locks that do not show whether their write was confirmed.
TEST_P(StagedWrite, WithoutTentativeLocksIsAtomicOutsideTheLostRanges) {
  missing_rule = "orphan_needs_confirmed_lock";
  run_scenario(
      {}, [](Scenario& scenario) { interrupt_request(scenario, kWrite, GetParam(), [] {}); },
      make_staged_write_options());
  missing_rule = {};
}

INSTANTIATE_TEST_SUITE_P(AtEachPart, StagedWrite, testing::Range(0, kPartRequestCount));

TEST(OrphanedWrite, HasNoTentativeLockOnceAPartIsApplied) {
  // Without the rule, no lock is confirmed, and this is the request for the last part.
  const auto script = [](Scenario& scenario) { interrupt_request(scenario, kWrite, 6, [] {}); };
  run_scenario("confirm_locks_before_applying", script, make_staged_write_options());
}

TEST(OrphanedWrite, IsAtomicAfterAFaultOfItsNewCoordinator) {
  for (const bool is_second_loss : {false, true}) {
    const auto script = [is_second_loss](Scenario& scenario) {
      interrupt_request(scenario, kWrite, kSecondApplyIndex, [&] {
        FrameTrap& trap = scenario.add_trap(
            match_part_at(PartOperation::kLockAndApply, kBlock + kBlockCount - 1));
        // The last part is not sent if it was lost with the anchor.
        scenario.run_until([&] { return !trap.held_streams.empty(); }, 4 * kFailureTimeout);
        trap.is_armed = false;
        if (is_second_loss) {
          destroy_caches(scenario, kNextBlock);
        } else {
          scenario.get_home(kNextBlock).kill();
          scenario.start_all();
        }
        scenario.run_for(kFailureTimeout);
        scenario.release_trap(trap);
      });
    };
    run_scenario({}, script, make_staged_write_options());
  }
}

// The anchor has confirmed only the first of the other three locks. That lock's home applies the
// second part, and is lost before the third.
TEST(OrphanedWrite, WithTentativeLocksIsAtomicAfterTheLossOfItsNewCoordinator) {
  for (const RequestType type : {kWrite, kTrim}) {
    const auto script = [type](Scenario& scenario) {
      scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
      const RequestPointer old_write = scenario.submit(0, kWrite, kBlock, kBlockCount);
      scenario.wait_for(old_write);
      scenario.flush(0);
      scenario.run_for(kShortDelay);
      FrameTrap& confirmation_trap = scenario.add_trap(
          match_part_at(PartOperation::kConfirmLock, kNextBlock + kBlocksPerExtent));
      FrameTrap& apply_trap =
          scenario.add_trap(match_part_at(PartOperation::kLockAndApply, kBlock + kBlockCount - 1));
      scenario.submit(0, type, kBlock, kBlockCount);
      scenario.wait_for_trap(confirmation_trap);
      scenario.run_for(kShortDelay);
      scenario.restart_host(0);
      destroy_caches(scenario, kBlock);
      // The last part is not sent if it was lost with the anchor.
      scenario.run_until([&] { return !apply_trap.held_streams.empty(); }, 4 * kFailureTimeout);
      apply_trap.is_armed = false;
      scenario.run_for(kShortDelay);
      destroy_caches(scenario, kNextBlock);
      check_surviving_parts(scenario, old_write);
    };
    run_scenario("orphan_confirms_locks", script, make_staged_write_options());
  }
}

TEST(OrphanedWrite, CompletesAroundAStagedBlockThatIsDamagedOnBothReplicas) {
  const auto script = [](Scenario& scenario) {
    FrameTrap& trap = scenario.add_trap(match_part_frames(PartOperation::kReadStaged));
    interrupt_request(scenario, kWrite, kSecondApplyIndex, [&] {
      constexpr uint32_t kIndex = 5;
      scenario.wait_for_trap(trap);
      trap.is_armed = true;
      scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
      scenario.get_checker().allow_block_damage({scenario.volume.id, kNextBlock + kIndex});
      for (SimulatedNode& node : scenario.get_nodes()) {
        node.cut_power();
        if (node.is_controller()) continue;
        node.corrupt_stored_block(
            {scenario.volume.id, make_auxiliary_block(kNextBlock, kFirstStagedIndex) + kIndex});
      }
      trap.is_armed = false;
      scenario.release_trap(trap);
      scenario.start_all();
      scenario.wait_for_probe("controller.payload_damaged");
    });
  };
  run_scenario({}, script, make_staged_write_options());
}

// The writes lie within these blocks, each of which starts as a slice of its own.
constexpr uint64_t kFirstSmallBlock = kBlock - 2;
constexpr uint64_t kSmallBlockCount = 6;

// Destroys the caches, kills the home or changes the slice of a random block.
void disturb_small_slice(Scenario& scenario) {
  Random& random = scenario.get_world().get_random();
  const uint64_t block = kFirstSmallBlock + random.draw_below(kSmallBlockCount);
  const RoutingKey key = scenario.get_key(block);
  const Slice slice = scenario.get_slice(block);
  ControlPort& port = scenario.get_replica(0).get_control_port();
  const uint64_t fault_index = random.draw_below(6);
  if (fault_index < 2) {
    destroy_caches(scenario, block);
  } else if (fault_index == 2 && slice.home) {
    scenario.get_home(block).kill();
    scenario.start_all();
  } else {
    port.propose(random.draw_value(
        {make_forced_swap(key), make_forced_merge(key), make_forced_split({key})}));
  }
}

void spread_small_slices(Scenario& scenario) {
  Random& random = scenario.get_world().get_random();
  for (uint64_t block = kFirstSmallBlock; block < kFirstSmallBlock + kSmallBlockCount; ++block) {
    const RoutingKey key = scenario.get_key(block);
    ControlPort& port = scenario.get_replica(0).get_control_port();
    port.propose(make_forced_split({key}));
    scenario.run_for(3 * kShortDelay);
    for (int count = random.draw_between(0, 2); count > 0; --count) {
      SimulatedNode& node = random.draw_element(scenario.get_nodes());
      if (!node.is_controller()) continue;
      port.propose(make_forced_copy(key, scenario.get_shard(node)));
      scenario.run_for(3 * kShortDelay);
      port.propose(make_forced_swap(key));
      scenario.run_for(kShortDelay);
    }
  }
  scenario.wait_for_redundancy();
}

// A write of up to 1 MiB has all parts of a step in flight together.
TEST(PipelinedWrite, IsAtomicThroughSliceChangesAndLosses) {
  const auto script = [](Scenario& scenario) {
    Random& random = scenario.get_world().get_random();
    scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
    spread_small_slices(scenario);
    for (int round = 0; round < 8; ++round) {
      scenario.write(0, kFirstSmallBlock, kSmallBlockCount);
      scenario.flush(0);
      FrameTrap& trap = trap_part_request(scenario, random.draw_between(0, 24));
      for (size_t host_index = random.draw_between(1U, 3U); host_index-- > 0;) {
        const uint64_t first_index = random.draw_below(3);
        scenario.submit(host_index, random.draw_chance(0.2) ? kTrim : kWrite,
                        kFirstSmallBlock + first_index,
                        kSmallBlockCount - first_index - random.draw_below(2));
      }
      scenario.run_until([&] { return !trap.held_streams.empty(); }, kShortDelay);
      trap.is_armed = false;
      scenario.run_for(random.draw_duration(10us, 2ms));
      disturb_small_slice(scenario);
      // This one interrupts a successor.
      FrameTrap& second_trap = trap_part_request(scenario, random.draw_between(0, 24));
      scenario.run_until([&] { return !second_trap.held_streams.empty(); }, kFailureTimeout);
      second_trap.is_armed = false;
      if (random.draw_chance(0.7)) disturb_small_slice(scenario);
      scenario.run_for(random.draw_duration(1ms, kFailureTimeout));
      scenario.run_for(kShortDelay);
      scenario.end_faults();
      scenario.run_for(kFailureTimeout);
      scenario.wait_for_redundancy();
      if (!summarize_health(*scenario.get_map()).lost_volumes.empty()) {
        scenario.accept_loss(scenario.volume);
      }
      scenario.wait_for_requests();
      scenario.read_back(scenario.volume);
    }
    scenario.finish_scenario();
  };
  ClusterOptions options = make_staged_write_options();
  options.shard_cache_size = size_t{2} << 20;
  options.control.base_slice_count = 8;
  run_scenario({}, script, options);
}

// The successor loads no data for the lost part, which follows one that it sends in a pipeline.
TEST(ResumedWrite, SendsNoDataOfALostLastPart) {
  const auto script = [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
    while (
        has_copy_on_node(scenario.get_slice(), scenario.get_slice(kNextBlock).mirror->shard.node)) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
    }
    scenario.split_slice();
    FrameTrap& trap = scenario.add_trap(match_part_frames(PartOperation::kLockAndApply));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock - 1, kBlocksPerExtent);
    scenario.wait_for_trap(trap);
    scenario.restart_host(0);
    destroy_caches(scenario, kNextBlock);
    scenario.wait_until("the lost slice has a new home", [&] {
      const Slice slice = scenario.get_slice(kNextBlock);
      return slice.loss_version != 0 && slice.home;
    });
    scenario.get_home().kill();
    scenario.start_all();
    scenario.run_for(2 * kFailureTimeout);
    scenario.wait_for_redundancy();
    scenario.accept_loss(scenario.volume);
    const RequestPointer read = scenario.submit(1, kRead, kBlock - 1, 2);
    scenario.wait_for(read);
    Scenario::require(std::ranges::equal(read->data, ByteSpan(write->data).first(2 * kBlockSize)),
                      "the data of both surviving parts");
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_staged_write_options());
}

TEST(ResumedWrite, FailsIfItHasSkippedALostPart) {
  const auto script = [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
    while (
        has_copy_on_node(scenario.get_slice(), scenario.get_slice(kNextBlock).mirror->shard.node)) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
    }
    scenario.split_slice();
    FrameTrap& trap = scenario.add_trap(match_part_frames(PartOperation::kLockAndApply));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock - 1, kBlocksPerExtent);
    scenario.wait_for_trap(trap);
    // The host repeats the write only after another home has finished the intent.
    const auto reactors = scenario.get_host(0).get_process().get_reactors();
    for (const auto& reactor : reactors) reactor->set_paused(true);
    scenario.get_home(kBlock - 1).kill();
    destroy_caches(scenario, kNextBlock);
    scenario.start_all();
    scenario.run_for(2 * kFailureTimeout);
    scenario.wait_for_redundancy();
    scenario.run_for(2 * kFailureTimeout);
    for (const auto& reactor : reactors) reactor->set_paused(false);
    scenario.wait_for(write, EIO);
  };
  EXPECT_EQ(run_script(script, make_staged_write_options(), 1), "");
  EXPECT_NE(run_script(script, make_staged_write_options(), 1, "fail_duplicate_with_lost_part"),
            "");
}

TEST(StagedPart, IsUnlockedIfItsAnchorFailsBeforeTheIntent) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMirrorRecord, home.get_host()));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    scenario.run_for(kShortDelay);
    scenario.destroy_node(home);
    scenario.wait_for(write);
    scenario.finish_scenario();
  };
  run_scenario("commit_lock_before_staging", script, make_scenario_options(), RuleKind::kLiveness);
}

TEST(StagedPart, OfAReplacedCoordinatorIsRefused) {
  const auto script = [](Scenario& scenario) {
    FrameTrap& trap = scenario.add_trap(match_part_frames(PartOperation::kStage));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    scenario.swap_slice();
    scenario.run_for(3 * kShortDelay);
    scenario.release_trap(trap);
    scenario.run_for(kShortDelay);
    scenario.wait_for(write);
    scenario.finish_scenario();
  };
  run_on_both_transports("refuse_stale_parts", script, make_scenario_options(),
                         RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
