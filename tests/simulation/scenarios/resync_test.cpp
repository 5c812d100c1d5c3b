// A controller that returns with its cache copies only what it has missed.
#include <gtest/gtest.h>

#include "simulation/cluster/cache_damage.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;
using enum MessageType;

constexpr uint64_t kResyncBlockCount = 8;
constexpr uint64_t kFirstBlock = kNextBlock - kResyncBlockCount;

// Keeps `home` from re-mirroring to the third controller, which would drop the retained copy.
void hold_remirroring(SimulatedNode& home) { home.set_proposals_held(true); }

void evict_by_cutoff(Scenario& scenario, SimulatedNode& node) {
  scenario.cut_off({node.get_host()});
  scenario.wait_for_eviction(node);
}

SimulatedNode& evict_mirror(Scenario& scenario) {
  SimulatedNode& mirror = scenario.get_mirror();
  hold_remirroring(scenario.get_home());
  evict_by_cutoff(scenario, mirror);
  return mirror;
}

void start_resync(Scenario& scenario, SimulatedNode& node) {
  scenario.get_network().heal();
  node.start();
  scenario.wait_until("the retained copy is syncing", [&] {
    const Slice slice = scenario.get_slice();
    return slice.syncing && slice.syncing->shard == scenario.get_shard(node);
  });
  Scenario::require(!scenario.get_slice().retained.empty(), "a retained copy");
}

void wait_for_mirror(Scenario& scenario, const SimulatedNode& node) {
  scenario.get_home().set_proposals_held(false);
  scenario.wait_until("the slice has a mirror", [&] { return !scenario.get_slice().syncing; });
  Scenario::require(&scenario.get_mirror() == &node, "that the returned node is the mirror");
}

// Ends the scenario with reads that only the cache of `node` and the pool can answer.
void read_through_mirror(Scenario& scenario, const SimulatedNode& node) {
  wait_for_mirror(scenario, node);
  scenario.destroy_node(scenario.get_home());
  scenario.wait_for_home(node);
  scenario.read(1);
  scenario.finish_scenario();
}

// Ends the scenario with a recovery from the retained copy.
void destroy_home_during_resync(Scenario& scenario) {
  scenario.run_for(kShortDelay);
  scenario.destroy_node(scenario.get_home());
  scenario.finish_scenario();
}

uint64_t count_synced_blocks(const SimulatedNode& node) {
  return node.get_metrics().front().synced_bytes / kBlockSize;
}

class ReturningController : public testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(ReturningController, CopiesNoBlock) {
  run_scenario({}, [](Scenario& scenario) {
    const auto [is_home, is_restart] = GetParam();
    scenario.write(0, kFirstBlock, kResyncBlockCount);
    // The mirror commits a record when it gets the next.
    scenario.write(0, 0);
    SimulatedNode& victim = is_home ? scenario.get_home() : scenario.get_mirror();
    SimulatedNode& survivor = is_home ? scenario.get_mirror() : scenario.get_home();
    hold_remirroring(survivor);
    if (is_restart) victim.kill();
    evict_by_cutoff(scenario, victim);
    scenario.wait_until("the third controller has the blocks",
                        [&] { return count_synced_blocks(survivor) >= kResyncBlockCount; });
    scenario.write(0);
    scenario.trim(0, kFirstBlock);
    const uint64_t synced_count = count_synced_blocks(survivor);
    start_resync(scenario, victim);
    wait_for_mirror(scenario, victim);
    Scenario::require(count_synced_blocks(survivor) == synced_count, "that no block is copied");
    read_through_mirror(scenario, victim);
  });
}

INSTANTIATE_TEST_SUITE_P(Resync, ReturningController,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST(Resync, DroppedCopyNeedsOnlyTheBlocksThatHaveChanged) {
  ClusterOptions options = make_scenario_options();
  // Each tick releases a block of the dropped copy.
  options.shard_cache_size = size_t{4} * kExtentSize;
  const auto script = [](Scenario& scenario) {
    for (uint64_t block = 0; block < kNextBlock; block += kResyncBlockCount) {
      scenario.write(0, block, kResyncBlockCount);
    }
    scenario.write(0, 0);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    SimulatedNode& spare = scenario.get_spare_node();
    scenario.start_copy(spare);
    wait_for_mirror(scenario, spare);
    scenario.write(0);
    const uint64_t synced_count = count_synced_blocks(home);
    scenario.start_copy(mirror);
    wait_for_mirror(scenario, mirror);
    Scenario::require(count_synced_blocks(home) - synced_count < kBlocksPerExtent / 4,
                      "that most blocks are kept");
    read_through_mirror(scenario, mirror);
  };
  run_scenario("resync.compare_versions", script, options);
}

TEST(Resync, DropsADirtyBlockThatWasOverwrittenInThePool) {
  run_scenario("clear_at_sync_begin", [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& mirror = evict_mirror(scenario);
    scenario.write(0);
    start_resync(scenario, mirror);
    read_through_mirror(scenario, mirror);
  });
}

TEST(Resync, DropsItsCleanBlocks) {
  run_scenario("resync.drop_clean_blocks", [](Scenario& scenario) {
    scenario.write(0);
    scenario.flush(0);
    scenario.run_for(kShortDelay);
    SimulatedNode& mirror = evict_mirror(scenario);
    scenario.write(0);
    start_resync(scenario, mirror);
    read_through_mirror(scenario, mirror);
  });
}

TEST(Resync, DropsALockThatWasReleased) {
  const auto script = [](Scenario& scenario) {
    scenario.split_slice();
    scenario.swap_slice();
    scenario.refresh_host_maps();
    // The anchor never learns that the part at kBlock is locked and written.
    FrameTrap& part_reply = scenario.add_trap(
        match_frames(kIoReply, scenario.get_home().get_host(), scenario.get_mirror().get_host()));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock - 1, 2);
    scenario.wait_for_trap(part_reply);
    SimulatedNode& mirror = evict_mirror(scenario);
    scenario.wait_for(write);
    scenario.read(1);
    start_resync(scenario, mirror);
    read_through_mirror(scenario, mirror);
  };
  run_with_both_write_kinds("resync.drop_control_blocks",
                            [&](std::string_view rule) { run_scenario(rule, script); });
}

TEST(Resync, DropsTheCompletionOfARecordThatWasNeverShared) {
  run_scenario("resync.drop_unshared_records", [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    hold_remirroring(scenario.get_mirror());
    FrameTrap& record = scenario.add_trap(match_frames(kMirrorRecord, home.get_host()));
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.wait_for_trap(record);
    scenario.get_host(0).get_process().set_paused(true);
    evict_by_cutoff(scenario, home);
    scenario.read(1);
    start_resync(scenario, home);
    wait_for_mirror(scenario, home);
    scenario.swap_slice();
    scenario.get_host(0).get_process().set_paused(false);
    scenario.wait_for(write);
    scenario.finish_scenario();
  });
}

TEST(Resync, ReplacesADamagedBlock) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& mirror = evict_mirror(scenario);
    Scenario::require(corrupt_cached_block(mirror, {scenario.volume.id, kBlock}) == 1,
                      "one cached version");
    start_resync(scenario, mirror);
    read_through_mirror(scenario, mirror);
  };
  // The repair of a kept block would wait for the destroyed home.
  run_scenario("resync.verify_kept_blocks", script, make_scenario_options(), RuleKind::kLiveness);
}

TEST(Resync, CopyStaysValidAsARetainedCopy) {
  for (const char* rule : {"resync.keep_retained_copy", "resync.keep_shared_records"}) {
    run_scenario(rule, [](Scenario& scenario) {
      scenario.write(0);
      SimulatedNode& mirror = evict_mirror(scenario);
      for (const MessageType type : {kCopyRead, kIoReply}) {
        scenario.add_trap(match_frames(type, mirror.get_host(), scenario.get_home().get_host()));
      }
      start_resync(scenario, mirror);
      destroy_home_during_resync(scenario);
    });
  }
}

// Evicts the home after a write that its mirror has not committed, and cannot write through.
SimulatedNode& evict_home_without_pool(Scenario& scenario) {
  scenario.write(0);
  SimulatedNode& home = scenario.get_home();
  hold_remirroring(scenario.get_mirror());
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (&node == &home || !node.is_controller()) node.kill();
  }
  scenario.wait_for_eviction(home);
  return home;
}

TEST(Resync, WaitsForTheRecordsThatOnlyTheRetainedCopyHasCommitted) {
  run_scenario("resync.await_commits", [](Scenario& scenario) {
    SimulatedNode& former_home = evict_home_without_pool(scenario);
    start_resync(scenario, former_home);
    destroy_home_during_resync(scenario);
  });
}

TEST(Resync, IsReplacedByAnotherCopyWhileItNeedsThePool) {
  const auto script = [](Scenario& scenario) {
    start_resync(scenario, evict_home_without_pool(scenario));
    scenario.get_home().set_proposals_held(false);
    scenario.wait_until("the slice has a mirror",
                        [&] { return scenario.get_slice().mirror.has_value(); });
    scenario.finish_scenario();
  };
  run_scenario("resync.cancel_when_stalled", script, make_scenario_options(), RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
