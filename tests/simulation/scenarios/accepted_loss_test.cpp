// Requests from before an accepted loss must not affect the hosts that attach after it.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"
#include "wire/io_messages.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// Returns a block whose slice shares no controller with those of kBlock and kNextBlock.
uint64_t find_unrelated_block(Scenario& scenario) {
  for (;; scenario.use_new_volume(WritePolicy::kWriteBack)) {
    for (uint64_t block = 0; block < uint64_t{32} * kBlocksPerExtent; block += kBlocksPerExtent) {
      std::set<NodeId> nodes;
      for (const uint64_t held_block : {kBlock, kNextBlock, block}) {
        const Slice slice = scenario.get_slice(held_block);
        nodes.insert({slice.home->shard.node, slice.mirror->shard.node});
      }
      if (nodes.size() == 6) return block;
    }
  }
}

void lose_block(Scenario& scenario, uint64_t lost_block) {
  const Slice lost_slice = scenario.get_slice(lost_block);
  for (const auto& copy : {lost_slice.home, lost_slice.mirror}) {
    scenario.destroy_node(scenario.get_node(copy->shard));
  }
  scenario.start_all();
  scenario.wait_until("every loss is known", [&] {
    return scenario.get_slice(lost_block).loss_version != lost_slice.loss_version &&
           std::ranges::all_of(scenario.get_map()->get_slices(),
                               [](const Slice& slice) { return slice.home.has_value(); });
  });
}

void lose_block_and_accept(Scenario& scenario, uint64_t lost_block) {
  lose_block(scenario, lost_block);
  scenario.accept_loss(scenario.volume);
}

TEST(AcceptedLoss, OlderTrimDoesNotAppearAfterARead) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 8;
  options.pool_count = 2;
  options.control.base_slice_count = 32;
  const auto script = [](Scenario& scenario) {
    const uint64_t lost_block = find_unrelated_block(scenario);
    scenario.write(0, lost_block);
    scenario.write(0);
    scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
    Process& replica = scenario.get_replica(0).get_process();
    replica.set_paused(true);
    scenario.submit(0, kTrim);
    scenario.run_for(kShortDelay);
    lose_block_and_accept(scenario, lost_block);
    const RequestPointer read = scenario.submit(1, kRead);
    scenario.run_for(4 * kFailureTimeout);
    replica.set_paused(false);
    scenario.wait_for(read);
    scenario.wait_for_redundancy();
    scenario.run_for(kFailureTimeout);
    const RequestPointer later_read = scenario.submit(1, kRead);
    scenario.wait_for(later_read);
    if (later_read->data != read->data) throw SimulationFailure("an old trim changed the block");
    scenario.finish_scenario();
  };
  run_scenario("await_records_before_recovery", script, options);
}

TEST(AcceptedLoss, DelayedPartOfAnOlderWriteDoesNotReplaceANewerWrite) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 8;
  options.control.base_slice_count = 32;
  const auto script = [](Scenario& scenario) {
    const uint64_t lost_block = find_unrelated_block(scenario);
    scenario.write(0, lost_block);
    scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
    FrameTrap& trap = scenario.add_trap(
        match_frames(MessageType::kPartRequest, {}, scenario.get_home(kNextBlock).get_host()));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_until("a part is trapped", [&] { return !trap.held_streams.empty(); });
    lose_block_and_accept(scenario, lost_block);

    const RequestPointer rewrite = scenario.submit(1, kWrite, kNextBlock);
    scenario.run_for(kFailureTimeout);
    scenario.release_trap(trap);
    scenario.wait_for(rewrite);
    scenario.run_for(kFailureTimeout);
    const RequestPointer read = scenario.submit(1, kRead, kNextBlock);
    scenario.wait_for(read);
    // The history checker lets a write take effect for as long as it is pending.
    if (read->data != rewrite->data) throw SimulationFailure("an old write replaced a newer one");
    scenario.finish_scenario();
  };
  run_scenario("client.await_writes_before_recovery", script, options);
}

// Interrupts a write of kBlock, the next extent and one more block, before that block's part.
// Compares the last two parts once the loss of the anchor, or of an unrelated block, is accepted.
void interrupt_write_by_loss(Scenario& scenario, bool is_anchor_lost, PartOperation operation) {
  constexpr uint64_t kLastBlock = kNextBlock + kBlocksPerExtent;
  uint64_t lost_block = 0;
  for (;; scenario.use_new_volume(WritePolicy::kWriteBack)) {
    lost_block = find_unrelated_block(scenario);
    if (is_anchor_lost) lost_block = kBlock;
    const Slice lost_slice = scenario.get_slice(lost_block);
    const NodeId last_home = scenario.get_slice(kLastBlock).home->shard.node;
    if (last_home != lost_slice.home->shard.node && last_home != lost_slice.mirror->shard.node)
      break;
  }
  scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
  FrameTrap& trap = scenario.add_trap(match_part_at(operation, kLastBlock));
  scenario.submit(0, kWrite, kBlock, kLastBlock - kBlock + 1);
  scenario.wait_until("a part is trapped", [&] { return !trap.held_streams.empty(); });
  lose_block_and_accept(scenario, lost_block);
  scenario.run_for(kShortDelay);
  scenario.release_trap(trap);
  scenario.end_faults();
  const auto is_written = [&](uint64_t block) {
    const RequestPointer read = scenario.submit(1, kRead, block);
    scenario.wait_for(read);
    return read->data != ByteVector(kBlockSize);
  };
  if (is_written(kNextBlock) != is_written(kLastBlock))
    throw SimulationFailure("a write is partial");
  Scenario::require(operation == PartOperation::kStage || is_written(kLastBlock),
                    "that a staged write completes");
  scenario.finish_scenario();
}

ClusterOptions make_large_cluster_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 8;
  options.control.base_slice_count = 32;
  options.shard_cache_size = size_t{8} << 20;
  return options;
}

TEST(AcceptedLoss, UnfinishedWriteCompletesIfItsAnchorSurvives) {
  for (const auto operation : {PartOperation::kStage, PartOperation::kLockAndApply}) {
    const auto script = [operation](Scenario& scenario) {
      interrupt_write_by_loss(scenario, /*is_anchor_lost=*/false, operation);
    };
    run_scenario({}, script, make_large_cluster_options());
  }
}

TEST(AcceptedLoss, UnfinishedWriteIsAtomicOutsideTheLostRangeOfItsAnchor) {
  for (const auto operation :
       {PartOperation::kStage, PartOperation::kLockAndApply, PartOperation::kUnlock}) {
    const auto script = [operation](Scenario& scenario) {
      interrupt_write_by_loss(scenario, /*is_anchor_lost=*/true, operation);
    };
    run_scenario(operation == PartOperation::kLockAndApply ? "stage_parts" : "", script,
                 make_large_cluster_options());
  }
}

TEST(AcceptedLoss, RangeWithALostPartIsUnchangedByASecondLoss) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 8;
  options.control.base_slice_count = 32;
  const auto script = [](Scenario& scenario) {
    find_unrelated_block(scenario);
    scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
    FrameTrap& trap = scenario.add_trap(match_part_frames(PartOperation::kLockAndApply));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_until("a part is trapped", [&] { return !trap.held_streams.empty(); });
    lose_block(scenario, kNextBlock);
    scenario.wait_until("the lost slice has a mirror",
                        [&] { return scenario.get_slice(kNextBlock).mirror.has_value(); });
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.wait_for(write, EIO);
    scenario.accept_loss(scenario.volume);
    scenario.read(1, kNextBlock);
    lose_block_and_accept(scenario, kNextBlock);
    scenario.finish_scenario();
  };
  run_with_both_write_kinds({},
                            [&](std::string_view rule) { run_scenario(rule, script, options); });
}

}  // namespace
}  // namespace symblock::simulation
