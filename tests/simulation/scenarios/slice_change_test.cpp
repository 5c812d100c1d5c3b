// Swaps, moves, splits and merges: a fault at each of their steps, and hosts that missed them.
#include <gtest/gtest.h>

#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

enum class Change : uint8_t { kSwap, kMove, kSplit, kMerge };
enum class Victim : uint8_t { kHome, kMirror, kTarget, kAll };
enum class Fault : uint8_t { kDestroy, kPause, kRestart };

struct Interruption {
  Change change;
  Victim victim;
  Fault fault;

  friend std::ostream& operator<<(std::ostream& stream, const Interruption& value) {
    return stream
           << std::array{"Swap", "Move", "Split", "Merge"}.at(static_cast<size_t>(value.change))
           << std::array{"Destroys", "Pauses", "Restarts"}.at(static_cast<size_t>(value.fault))
           << std::array{"Home", "Mirror", "Target", "All"}.at(static_cast<size_t>(value.victim));
  }
};

std::vector<Interruption> list_interruptions() {
  std::vector<Interruption> interruptions;
  for (const Change change : {Change::kSwap, Change::kMove, Change::kSplit, Change::kMerge}) {
    for (const Fault fault : {Fault::kDestroy, Fault::kPause}) {
      interruptions.push_back({change, Victim::kHome, fault});
      interruptions.push_back({change, Victim::kMirror, fault});
      if (change == Change::kMove) interruptions.push_back({change, Victim::kTarget, fault});
    }
    interruptions.push_back({change, Victim::kAll, Fault::kRestart});
  }
  return interruptions;
}

// Proposes the change, and returns the condition that holds once the map shows its end.
std::function<bool()> start_change(Scenario& scenario, Change change) {
  const RoutingKey key = scenario.get_key();
  const Slice initial = scenario.get_slice();
  if (change == Change::kSwap || change == Change::kMove) {
    const ShardId target = scenario.get_shard(scenario.get_spare_node());
    scenario.propose(change == Change::kSwap ? make_forced_swap(key)
                                             : make_forced_copy(key, target));
    return [&scenario, initial] { return scenario.get_slice().mirror != initial.mirror; };
  }
  scenario.propose(change == Change::kSplit ? make_forced_split({key}) : make_forced_merge(key));
  return [&scenario, initial] { return scenario.get_slice().first_key != initial.first_key; };
}

// One write lies on each side of the split key, and one crosses it.
void submit_requests(Scenario& scenario) {
  scenario.submit(0, kWrite, kBlock - 2);
  scenario.submit(1, kWrite, kBlock - 1, 2);
  scenario.submit(2, kWrite, kBlock);
  scenario.submit(2, kRead, kBlock - 2, 3);
}

// A step is a map version or a frame of the mirror protocol. Returns false if the change and its
// requests finish in fewer than `step_count` steps.
bool run_steps(Scenario& scenario, Change change, uint32_t step_count) {
  const auto frame_count = std::make_shared<uint32_t>();
  scenario.get_frame_tap().add_observer([frame_count](const Frame& frame) {
    const MessageType type = frame.header.type;
    *frame_count += type >= MessageType::kActivate && type <= MessageType::kPartRequest;
  });
  const MapVersion first_version = scenario.get_map()->version;
  const auto is_due = [&] {
    return *frame_count + scenario.get_map()->version - first_version >= step_count;
  };
  const auto is_changed = start_change(scenario, change);
  submit_requests(scenario);
  scenario.wait_until("the slice has changed", [&] { return is_due() || is_changed(); });
  if (is_due()) return true;
  submit_requests(scenario);
  return scenario.run_until(is_due, kShortDelay);
}

class InterruptedChange : public testing::TestWithParam<Interruption> {};

TEST_P(InterruptedChange, KeepsThePromisesAtEveryStep) {
  const Interruption interruption = GetParam();
  uint32_t step_count = 0;
  bool is_interrupted = true;
  const auto script = [&](Scenario& scenario) {
    scenario.write(0, kBlock - 3, 4);
    if (interruption.change == Change::kMerge) scenario.split_slice();
    std::vector victims{&scenario.get_home(), &scenario.get_mirror(), &scenario.get_spare_node()};
    if (interruption.victim != Victim::kAll)
      victims = {victims[static_cast<size_t>(interruption.victim)]};
    is_interrupted = run_steps(scenario, interruption.change, step_count);
    for (SimulatedNode* victim : victims) {
      if (interruption.fault == Fault::kDestroy) scenario.destroy_node(*victim);
      if (interruption.fault == Fault::kPause) victim->get_process().set_paused(true);
      if (interruption.fault == Fault::kRestart) victim->kill();
    }
    if (interruption.fault == Fault::kRestart) scenario.start_all();
    scenario.wait_for_requests();
    scenario.read_back(scenario.volume);
    submit_requests(scenario);
    scenario.finish_scenario();
  };
  for (; is_interrupted; ++step_count) {
    ASSERT_EQ(run_script(script, make_scenario_options(), 1), "")
        << "after " << step_count << " steps";
  }
  EXPECT_GT(step_count, 10);
}

INSTANTIATE_TEST_SUITE_P(SliceChange, InterruptedChange, testing::ValuesIn(list_interruptions()),
                         testing::PrintToStringParamName());

TEST(SliceChange, SplitWaitsForALockThatCrossesItsKey) {
  const auto script = [](uint64_t delayed_block, Scenario& scenario) {
    FrameTrap& trap = scenario.add_trap(match_part_at(PartOperation::kLockAndApply, delayed_block));
    scenario.submit(0, kWrite, kBlock - 1, 3);
    scenario.wait_for_trap(trap);
    scenario.propose(make_forced_split({scenario.get_key()}));
    scenario.run_until([&] { return scenario.get_slice().first_key == scenario.get_key(); },
                       kFailureTimeout);
    for (const uint64_t block : {kBlock, kNextBlock}) {
      scenario.submit(1, kRead, block);
      scenario.run_for(kShortDelay);
    }
    scenario.finish_scenario();
    Scenario::require(scenario.get_slice().first_key == scenario.get_key(), "a completed split");
  };
  run_scenario("split_awaits_records", std::bind_front(script, kBlock - 1));
  run_with_unstaged_writes(
      [&] { run_scenario("split_awaits_records", std::bind_front(script, kNextBlock)); });
}

TEST(SliceChange, DelayedRequestsOfAStaleHostFollowTheSlice) {
  ClusterOptions options = make_scenario_options();
  options.map_history_length = 2;
  const auto script = [](Scenario& scenario) {
    scenario.write(0, kBlock - 1, 2);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kIoRequest, "host-1"));
    scenario.submit(0, kWrite, kBlock - 1, 2);
    scenario.submit(0, kRead, kBlock - 1, 2);
    scenario.wait_for_trap(trap);
    Process& stale_host = scenario.get_host(0).get_process();
    stale_host.set_paused(true);
    scenario.split_slice();
    scenario.move_slice(scenario.get_spare_node());
    scenario.write(1, kBlock - 1, 2);
    scenario.release_trap(trap);
    scenario.run_for(kShortDelay);
    scenario.write(1, kBlock - 1, 2);
    while (scenario.get_slice().first_key == scenario.get_key()) {
      scenario.propose(make_forced_merge(scenario.get_key()));
      scenario.wait_for_quiescence();
    }
    stale_host.set_paused(false);
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

TEST(SliceChange, LockThatGrowsAfterAMergeIsDeletedFromThePool) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 4;
  const auto script = [](Scenario& scenario) {
    const RoutingKey key = scenario.get_key();
    scenario.propose(make_forced_split({key - 1, key}));
    scenario.wait_for_quiescence();
    // While the children copy to a new mirror, their records go through to the pool.
    scenario.get_home().set_proposals_held(true);
    scenario.propose([key, target = scenario.get_shard(scenario.get_uninvolved_node())](
                         MapEditor& editor) -> Result<void> {
      for (const RoutingKey child_key : {key - 2, key - 1, key}) {
        Slice& slice = editor.edit_slice(child_key);
        slice.retained.push_back(*std::exchange(slice.mirror, std::nullopt));
        slice.syncing = CacheCopy{target, slice.epoch};
      }
      return {};
    });
    scenario.wait_for_probe("controller.copy_completed");
    FrameTrap& trap = scenario.add_trap(match_part_frames(
        PartOperation::kLockAndApply, {}, scenario.get_home(kNextBlock).get_host()));
    scenario.submit(0, kWrite, kBlock - 2, 4);
    scenario.wait_for_trap(trap);
    scenario.get_home().set_proposals_held(false);
    scenario.wait_for_redundancy();
    scenario.propose(make_forced_merge(key));
    scenario.wait_until("the slices are merged",
                        [&] { return scenario.get_slice().first_key != key; });
    // The anchor's new home repeats the parts.
    scenario.propose(make_forced_swap(key - 2));
    scenario.run_for(3 * kShortDelay);
    scenario.release_trap(trap);
    scenario.run_for(kShortDelay);
    scenario.empty_caches();
    scenario.finish_scenario();
  };
  run_with_both_write_kinds("expose_replaced_lock", [&](std::string_view rule) {
    run_scenario(rule, script, options, RuleKind::kLiveness);
  });
}

// Trims 70 slices of one block each from `first_block` on, which are more than a cache has blocks.
void trim_small_slices(Scenario& scenario, uint64_t first_block) {
  constexpr uint64_t kSliceCount = 70;
  scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
  std::vector<uint64_t> split_blocks;
  for (uint64_t block = first_block + 1; block < first_block + kSliceCount; ++block) {
    if (block % kBlocksPerExtent != 0) split_blocks.push_back(block);
  }
  for (const uint64_t block : split_blocks) {
    const RoutingKey key = scenario.get_key(block);
    scenario.propose(make_forced_split({key}));
    scenario.wait_until("the slice is split",
                        [&] { return scenario.get_slice(block).first_key == key; });
  }
  scenario.write(0, first_block + 1);
  scenario.wait_for(scenario.submit(0, kTrim, first_block, kSliceCount));
  scenario.finish_scenario();
}

ClusterOptions make_small_cache_options() {
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = size_t{256} << 10;
  return options;
}

TEST(SliceChange, TrimWithMoreLocksThanItsHomeHasSlotsCompletes) {
  const auto script = [](Scenario& scenario) { trim_small_slices(scenario, 0); };
  run_scenario({}, script, make_small_cache_options());
}

TEST(SliceChange, TrimWithMoreLocksThanTheMirrorOfTwoHomesHasSlotsCompletes) {
  const auto script = [](Scenario& scenario) {
    const ShardId mirror = scenario.get_slice().mirror->shard;
    const auto has_same_mirror = [&] {
      return scenario.get_slice(kNextBlock).mirror->shard == mirror;
    };
    if (!has_same_mirror())
      scenario.propose(make_forced_copy(scenario.get_key(kNextBlock), mirror));
    scenario.wait_until("both slices have the same mirror", has_same_mirror);
    trim_small_slices(scenario, kNextBlock - 35);
  };
  run_scenario({}, script, make_small_cache_options());
}

}  // namespace
}  // namespace symblock::simulation
