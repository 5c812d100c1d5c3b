// Dirty marks, changes of policy, and handles from before an accepted loss.
#include <gtest/gtest.h>

#include "map/data_loss.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

Volume get_volume(const Scenario& scenario) {
  return *scenario.get_map()->find_volume(scenario.volume.id);
}

void wait_for_mark(Scenario& scenario, DirtyMark mark) {
  scenario.wait_until("the mark changes", [&] { return get_volume(scenario).mark == mark; });
}

// As the planner does for an idle volume, but while the blocks are still dirty.
void begin_clearing(Scenario& scenario) {
  const MapVersion version = scenario.get_map()->version;
  scenario.propose([id = scenario.volume.id](MapEditor& editor) -> Result<void> {
    begin_clearing_marks(editor, {&id, 1});
    return {};
  });
  scenario.wait_until("clearing begins",
                      [&] { return get_volume(scenario).clearing_version > version; });
}

void clear_mark(Scenario& scenario) {
  begin_clearing(scenario);
  wait_for_mark(scenario, DirtyMark::kClear);
}

void set_policy(Scenario& scenario, WritePolicy policy) {
  scenario.get_checker().begin_policy_change(scenario.volume.id);
  scenario.run_admin_request({.operation = AdminOperation::kSetVolumePolicy,
                              .names = {scenario.volume.name},
                              .policy = policy});
  scenario.get_checker().end_policy_change(scenario.volume.id);
}

void check_no_loss(const Scenario& scenario) {
  if (has_unaccepted_loss(*scenario.get_map(), get_volume(scenario))) {
    throw SimulationFailure("false loss: the volume had no data in the lost caches");
  }
}

// Unlike Scenario::lose_all_caches, accepts no loss.
void cycle_site_power(Scenario& scenario) {
  for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
  scenario.get_network().heal();
  scenario.start_all();
  scenario.wait_for_redundancy();
}

TEST(DirtyMarks, IdleVolumeStaysOnlineThroughTheLossOfAllCaches) {
  ClusterOptions options = make_scenario_options();
  options.control.mark_idle_timeout = options.controller.max_dirty_age = 400ms;
  run_scenario(
      "",
      [](Scenario& scenario) {
        scenario.write(0, kBlock, 2);
        wait_for_mark(scenario, DirtyMark::kClear);
        cycle_site_power(scenario);
        scenario.read(1);
        scenario.finish_scenario();
      },
      options);
}

TEST(DirtyMarks, WriteToAnUnmarkedVolumeIsDurableWithoutTheDatabase) {
  run_scenario("write_through_policy", [](Scenario& scenario) {
    clear_mark(scenario);
    for (const SimulatedNode& node : scenario.get_nodes()) {
      scenario.get_network().block(node.get_host(), MemoryDatabase::kHost);
    }
    scenario.write(0, kBlock, 2);
    cycle_site_power(scenario);
    scenario.read(1);
    scenario.read(1, kNextBlock);
    scenario.finish_scenario();
    scenario.write(0);
    wait_for_mark(scenario, DirtyMark::kSet);
  });
}

TEST(DirtyMarks, UnmarkedVolumeIsWritableWithOnePoolNode) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  run_scenario(
      "",
      [](Scenario& scenario) {
        scenario.volume = scenario.create_volume("unmarked", kExtentSize, WritePolicy::kWriteBack);
        scenario.open_volume(scenario.get_host(0), scenario.volume);
        SimulatedNode& replica = scenario.get_replica(0);
        replica.kill();
        scenario.wait_for_eviction(replica);
        scenario.write(0);
        scenario.finish_scenario();
      },
      options);
}

TEST(DirtyMarks, FirstWriteSurvivesTheFailureOfOneOfTwoPoolNodes) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  const auto script = [](Scenario& scenario) {
    scenario.volume = scenario.create_volume("unmarked", kExtentSize, WritePolicy::kWriteBack);
    scenario.open_volume(scenario.get_host(0), scenario.volume);
    SimulatedNode& home = scenario.get_home();
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kPoolWrite, home.get_host()));
    const RequestPointer request = scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.get_replica(0).kill();
    scenario.wait_for(request);
    // No replica has the write, so the mirror must have kept it dirty.
    scenario.destroy_node(home);
    scenario.finish_scenario();
    scenario.empty_caches();
    scenario.read(0);
  };
  run_scenario("commit_once_marked", script, options, RuleKind::kLiveness);
}

// The mirror reports while it is not the home, and then inherits the dirty block.
void change_home_during_clearing(Scenario& scenario, const std::function<void()>& change_home) {
  scenario.write(0);
  FrameTrap& trap =
      scenario.add_trap(match_frames(MessageType::kPoolWrite, scenario.get_home().get_host()));
  begin_clearing(scenario);
  scenario.run_for(3 * kShortDelay);
  scenario.add_trap(match_frames(MessageType::kPoolWrite, scenario.get_mirror().get_host()));
  change_home();
  scenario.release_trap(trap);
  scenario.run_for(6 * kShortDelay);
  if (get_volume(scenario).mark == DirtyMark::kClear) {
    throw SimulationFailure("false mark: it is clear before the new home has stored the block");
  }
  scenario.lose_all_caches();
}

TEST(DirtyMarks, ClearingAwaitsTheNewHomeAfterASwap) {
  run_scenario("control.report_covers_epoch", [](Scenario& scenario) {
    change_home_during_clearing(scenario, [&] { scenario.swap_slice(); });
  });
}

TEST(DirtyMarks, ClearingAwaitsTheNewHomeAfterATakeover) {
  run_scenario("store_before_clearing", [](Scenario& scenario) {
    change_home_during_clearing(scenario, [&] {
      const SimulatedNode& mirror = scenario.get_mirror();
      scenario.get_home().kill();
      scenario.wait_for_home(mirror);
    });
  });
}

TEST(DirtyMarks, DuplicateIsRecognizedAfterClearingAndTheLossOfAllCaches) {
  run_scenario("store_volume_completions", [](Scenario& scenario) {
    scenario.read(0);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMirrorRecord));
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    FrameTrap& replies = scenario.add_trap(match_frames(MessageType::kIoReply, {}, "host-1"));
    scenario.release_trap(trap);
    scenario.wait_for_trap(replies);
    scenario.get_host(0).get_process().set_paused(true);
    scenario.read(1);
    scenario.write(1);
    clear_mark(scenario);
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    scenario.get_host(0).get_process().set_paused(false);
    scenario.finish_scenario();
  });
}

TEST(DirtyMarks, LostVolumeKeepsItsMarkUntilTheLossIsAccepted) {
  run_scenario("map.lost_volume_keeps_mark", [](Scenario& scenario) {
    scenario.write(0);
    cycle_site_power(scenario);
    begin_clearing(scenario);
    scenario.run_for(1s);
    scenario.wait_for(scenario.submit(1, kRead), EIO);
    scenario.accept_loss(scenario.volume);
    wait_for_mark(scenario, DirtyMark::kClear);
    scenario.finish_scenario();
  });
}

TEST(DirtyMarks, WriteBetweenAPowerFailureAndItsDeclaredLossDoesNotMarkTheVolume) {
  run_scenario("map.defer_marks_during_outage", [](Scenario& scenario) {
    scenario.write(0);
    clear_mark(scenario);
    const std::array holders{&scenario.get_home(), &scenario.get_mirror()};
    for (SimulatedNode* holder : holders) scenario.destroy_node(*holder);
    for (const SimulatedNode* holder : holders) scenario.wait_for_eviction(*holder);
    scenario.write(0, kNextBlock);
    scenario.run_for(500ms);
    scenario.start_all();
    scenario.wait_for_redundancy();
    check_no_loss(scenario);
    scenario.finish_scenario();
  });
}

TEST(DirtyMarks, WriteBetweenAPowerFailureAndTheEvictionsDoesNotMarkTheVolume) {
  run_scenario("control.confirm_before_marking", [](Scenario& scenario) {
    const NodeId planner = scenario.get_map()->list_up_nodes(NodeRole::kController).front()->id;
    while (has_copy_on_node(scenario.get_slice(), planner)) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
    }
    scenario.write(0);
    clear_mark(scenario);
    const std::array holders{&scenario.get_home(), &scenario.get_mirror()};
    for (SimulatedNode* holder : holders) holder->cut_power();
    scenario.submit(0, kWrite, kNextBlock);
    for (const SimulatedNode* holder : holders) scenario.wait_for_eviction(*holder);
    scenario.start_all();
    scenario.wait_for_redundancy();
    check_no_loss(scenario);
    scenario.finish_scenario();
  });
}

TEST(DirtyMarks, ChangeToWriteThroughStoresEarlierWrites) {
  run_scenario("", [](Scenario& scenario) {
    scenario.write(0, kBlock, 2);
    const RequestPointer concurrent_write = scenario.submit(1, kWrite, kBlock - 1, 3);
    set_policy(scenario, WritePolicy::kWriteThrough);
    cycle_site_power(scenario);
    scenario.wait_for(concurrent_write);
    scenario.finish_scenario();
  });
}

TEST(DirtyMarks, FlushCoversWritesFromUnderTheBatteryBackedPolicy) {
  run_scenario("", [](Scenario& scenario) {
    set_policy(scenario, WritePolicy::kBatteryBacked);
    scenario.write(0);
    scenario.flush(0);
    set_policy(scenario, WritePolicy::kWriteBack);
    scenario.flush(0);
    cycle_site_power(scenario);
    scenario.accept_loss(scenario.volume);
    scenario.finish_scenario();
  });
}

TEST(DirtyMarks, HandleFromBeforeAnAcceptedLossGetsErrors) {
  run_scenario("refuse_before_loss", [](Scenario& scenario) {
    const MapVersion open_version = scenario.get_map()->version;
    scenario.write(0);
    cycle_site_power(scenario);
    scenario.accept_loss(scenario.volume);
    for (const RequestType type : {kFlush, kRead, kWrite, kTrim, kQueryAllocation}) {
      const RequestPointer request =
          make_request(type, scenario.volume, 0, type == kFlush ? 0 : kBlockSize);
      request->volume.open_version = open_version;
      scenario.get_host(0).submit(request);
      scenario.wait_for_requests();
      if (request->error != EIO) throw SimulationFailure("stale handle: a request did not get EIO");
    }
    scenario.write(0);
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
