// In a full pool, a write fails if it would replace a block that a snapshot holds.
#include <gtest/gtest.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "block/storage_limits.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// Nothing ages out of the caches.
ClusterOptions make_snapshot_space_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.disk_size = kMinPoolShardCapacity;
  options.may_fill_pool = true;
  return options;
}

// Writes from block 0 until the pool is full, and returns the number of written blocks.
uint64_t write_until_full(Scenario& scenario) {
  for (uint64_t block = 0;; block += 16) {
    const RequestPointer write = scenario.submit(0, kWrite, block, 16);
    scenario.wait_until("the write completes", [&] { return write->is_complete; });
    if (write->error != ENOSPC) continue;
    scenario.flush(0);
    scenario.run_for(kShortDelay);
    Scenario::require(scenario.get_replica(0).get_metrics().front().pool_full_shard_count == 1,
                      "a full shard");
    return block;
  }
}

void require_refusal(Scenario& scenario, const RequestPointer& request) {
  scenario.wait_until("the request completes", [&] { return request->is_complete; });
  if (request->error != ENOSPC) throw SimulationFailure("a full pool has accepted a new block");
}

void run_full_pool_scenario(std::string_view rule, const std::function<void(Scenario&)>& script) {
  const auto fill_and_run = [&](Scenario& scenario) {
    write_until_full(scenario);
    script(scenario);
    scenario.flush(0);
    for (const uint64_t block : {kBlock, kNextBlock}) scenario.read(1, block);
  };
  const ClusterOptions options = make_snapshot_space_options();
  // As if the pool had filled between a creation's check and its cut.
  missing_rule = "control.refuse_snapshot_in_full_pool";
  EXPECT_EQ(run_script(fill_and_run, options, 1), "");
  EXPECT_EQ(run_script(fill_and_run, options, 1, rule), "a full pool has accepted a new block");
  missing_rule = {};
}

TEST(SnapshotSpace, FullPoolRefusesACreationAndKeepsTakingOverwrites) {
  const auto script = [](Scenario& scenario) {
    write_until_full(scenario);
    std::optional<int> error;
    scenario.submit_admin_request(
        {.operation = AdminOperation::kCreateSnapshots, .names = {scenario.volume.name + "@full"}},
        [&](const Result<AdminReply>& reply) { error = reply ? 0 : reply.error().code; });
    scenario.wait_until("the command completes", [&] { return error.has_value(); });
    Scenario::require(error == ENOSPC && scenario.get_map()->snapshots->empty(), "a refusal");
    scenario.write(0);
  };
  EXPECT_EQ(run_script(script, make_snapshot_space_options(), 1), "");
}

TEST(SnapshotSpace, OverwritesFillThePoolAndADeletionReturnsAllSpace) {
  const auto script = [](Scenario& scenario) {
    const ShardMetrics& metrics = scenario.get_replica(0).get_metrics().front();
    const uint64_t block_count = metrics.capacity_bytes / kBlockSize * 2 / 3 / 16 * 16;
    for (uint64_t block = 0; block < block_count; block += 16) scenario.write(0, block, 16);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    const uint64_t overwritten_count = write_until_full(scenario);
    Scenario::require(overwritten_count < block_count &&
                          metrics.pool_snapshot_bytes == overwritten_count * kBlockSize,
                      "that the snapshot holds each overwritten block");
    scenario.write(0, 0, 16);
    // The trim frees nothing.
    scenario.wait_for(scenario.submit(0, kTrim, block_count - 16, 16));
    require_refusal(scenario, scenario.submit(0, kWrite, block_count - 16));
    scenario.read_back(snapshot);

    scenario.delete_snapshot(snapshot);
    scenario.wait_for_snapshot_space();
    Scenario::require(metrics.used_bytes == (block_count - 16) * kBlockSize,
                      "that only the volume's blocks are stored");
    scenario.run_for(kShortDelay);
    for (uint64_t block = 0; block < block_count; block += 16) scenario.write(0, block, 16);
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_snapshot_space_options(), 1), "");
}

TEST(SnapshotSpace, DirtyBlockOfASnapshotHasNoSpaceForItsSuccessor) {
  run_full_pool_scenario("shared_block_needs_space", [](Scenario& scenario) {
    scenario.write(0);
    scenario.create_snapshot(scenario.volume);
    require_refusal(scenario, scenario.submit(0, kWrite));
  });
}

TEST(SnapshotSpace, TrimOfAPartOfABlockNeedsSpace) {
  for (const uint64_t length : {kSectorSize, 2 * kBlockSize}) {
    run_full_pool_scenario("partial_trim_needs_space", [length](Scenario& scenario) {
      scenario.create_snapshot(scenario.volume);
      const RequestPointer trim =
          make_request(kTrim, scenario.volume, kBlock * kBlockSize + kSectorSize, length);
      scenario.get_host(0).submit(trim);
      require_refusal(scenario, trim);
    });
  }
}

TEST(SnapshotSpace, CutBetweenASpaceCheckAndItsWrite) {
  run_full_pool_scenario("repeat_space_check_after_cut", [](Scenario& scenario) {
    FrameTrap& trap = scenario.add_trap(
        match_frames(MessageType::kPoolReply, {}, scenario.get_home().get_host()));
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.run_for(2ms);
    scenario.wait_for_trap(trap);
    scenario.create_snapshot(scenario.volume);
    scenario.release_trap(trap);
    require_refusal(scenario, write);
  });
}

TEST(SnapshotSpace, CutBetweenASpaceCheckAndItsIntent) {
  run_full_pool_scenario("repeat_intent_after_cut", [](Scenario& scenario) {
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kWriteChallenge));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    scenario.submit_snapshot_creation({scenario.volume}, "cut", [](const auto&) {});
    scenario.wait_until("the anchor has the cut", [&] {
      return !scenario.get_home().get_map()->get_cuts(scenario.volume.id).empty();
    });
    scenario.run_for(1ms);
    scenario.release_trap(trap);
    require_refusal(scenario, write);
  });
}

}  // namespace
}  // namespace symblock::simulation
