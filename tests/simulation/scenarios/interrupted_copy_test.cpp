// One replica has an interrupted write, and the source of a rebuild is destroyed.
#include <gtest/gtest.h>

#include "pool/shard_context.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

ClusterOptions make_paged_copy_options() {
  ClusterOptions options = make_scenario_options();
  options.pool.max_compared_extent_count = 1;
  return options;
}

// Writes the `block_count` blocks up to kBlock, and a later extent of their base slice, to the
// pool.
void fill_base_slice(Scenario& scenario, uint64_t block_count) {
  scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
  for (uint64_t block = kNextBlock - block_count; block < kNextBlock; block += 8) {
    scenario.write(1, block, std::min<uint64_t>(8, kNextBlock - block));
  }
  const auto get_base_index = [&](uint64_t block) {
    return scenario.get_map()->get_base_index(scenario.get_key(block));
  };
  uint64_t block = 2 * kBlocksPerExtent;
  while (get_base_index(block) != get_base_index(kBlock)) block += kBlocksPerExtent;
  scenario.write(1, block);
}

// Leaves a write of the paused host 0 on the first replica only. That one is destroyed once its
// replacement has stored its first batch, and the other replica returns.
RequestPointer interrupt_write_and_copy(Scenario& scenario, uint64_t block_count) {
  SimulatedNode& source = scenario.get_replica(0);
  SimulatedNode& failed = scenario.get_replica(1);
  scenario.read(0);
  FrameTrap& pool_write = scenario.add_trap([&](const Frame& frame) {
    return match_frames(MessageType::kPoolWrite, {}, failed.get_host())(frame) &&
           frame.body.size() > block_count * kBlockSize;
  });
  RequestPointer write = scenario.submit(0, kWrite, kBlock, block_count);
  scenario.wait_for_trap(pool_write);
  scenario.get_host(0).get_process().set_paused(true);
  scenario.run_for(kShortDelay);

  const SimulatedNode& replacement = scenario.get_spare_node(NodeRole::kPool);
  FrameTrap& next_page = scenario.add_trap([&replacement](const Frame& frame) {
    return match_frames(MessageType::kReplicaCompare, replacement.get_host())(frame) &&
           replacement.get_metrics().front().pool_copied_bytes != 0;
  });
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (node.is_controller()) scenario.destroy_node(node);
  }
  failed.kill();
  scenario.wait_for_trap(next_page);
  scenario.destroy_node(source);
  scenario.start_all();
  scenario.release_trap(pool_write);
  scenario.release_trap(next_page);
  return write;
}

void overwrite_and_retry(Scenario& scenario, const RequestPointer& write) {
  scenario.read(1, kBlock);
  scenario.read(1, kNextBlock);
  scenario.write(1);
  scenario.read(1);
  scenario.get_host(0).get_process().set_paused(false);
  scenario.wait_for(write);
  scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
  scenario.finish_scenario();
}

TEST(InterruptedCopy, KeepsNoWriteWithoutItsCompletionRecord) {
  const auto script = [](Scenario& scenario) {
    fill_base_slice(scenario, kBlocksPerExtent);
    overwrite_and_retry(scenario, interrupt_write_and_copy(scenario, 1));
  };
  run_scenario("pool.copy_group_completions", script, make_paged_copy_options());
}

TEST(InterruptedCopy, KeepsNoIntentWithoutItsPayload) {
  const auto script = [](Scenario& scenario) {
    // In block order, the lock and the intent would complete the copy's first batch.
    uint64_t block_count = 1;
    while (pool::estimate_slot_count(block_count + 3, pool::kStateOperationCount) <
           kBlocksPerExtent) {
      ++block_count;
    }
    fill_base_slice(scenario, block_count);
    overwrite_and_retry(scenario, interrupt_write_and_copy(scenario, 2));
  };
  run_scenario({}, script, make_paged_copy_options());
}

TEST(InterruptedCopy, RetainedReplicaDoesNotReviveAWriteThatAReadHasMissed) {
  run_scenario("pool.await_replacement", [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    scenario.write(0);
    SimulatedNode& source = scenario.get_replica(0);
    SimulatedNode& failed = scenario.get_replica(1);
    SimulatedNode& replacement = scenario.get_spare_node(NodeRole::kPool);
    FrameTrap& trap =
        scenario.add_trap(match_frames(MessageType::kPoolWrite, {}, source.get_host()));
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.run_for(kShortDelay);
    replacement.set_proposals_held(true);
    failed.kill();
    scenario.destroy_node(scenario.get_home());
    scenario.restart_host(0);
    scenario.run_for(5 * kFailureTimeout);
    scenario.submit(1, kRead);
    scenario.run_for(5 * kFailureTimeout);
    scenario.destroy_node(source);
    scenario.wait_for_eviction(source);
    replacement.set_proposals_held(false);
    scenario.destroy_node(scenario.get_home());
    scenario.start_all();
    scenario.read(1);
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
