// A dirty slice whose only cached copy is on a controller that stays down.
#include <gtest/gtest.h>

#include "map/interim_homes.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

constexpr Duration kWaitTime = 10 * kFailureTimeout;

// The affected slice has `block` of `scenario.volume`, which is write-back.
class AbsentCopy {
 public:
  explicit AbsentCopy(Scenario& scenario, uint64_t block = kBlock)
      : scenario_(scenario),
        block_(block),
        clear_volume_(
            scenario.create_volume("clear", scenario.volume.size, WritePolicy::kWriteThrough)),
        holder_(scenario.get_home(block)) {
    for (SimulatedHost& host : scenario.get_hosts()) scenario.open_volume(host, clear_volume_);
    while (
        scenario.get_map()->get_slice(get_routing_key(clear_volume_.id, clear_block_)).first_key !=
        scenario.get_slice(block).first_key) {
      clear_block_ += kBlocksPerExtent;
    }
  }

  // The home crashes with its cache intact, and the mirror restarts with an empty one.
  void crash_holders() {
    SimulatedNode& mirror = scenario_.get_node(scenario_.get_slice(block_).mirror->shard);
    holder_.kill();
    scenario_.destroy_node(mirror);
    mirror.start();
  }

  void wait_for_interim_home() {
    scenario_.wait_until("an interim home",
                         [&] { return has_interim_home(scenario_.get_slice(block_)); });
    scenario_.refresh_host_maps();
  }

  void start_interim_home() {
    crash_holders();
    wait_for_interim_home();
  }

  // For a block of the write-through volume in the affected slice.
  RequestPointer submit_clear_request(size_t host_index, RequestType type) {
    const bool is_flush = type == kFlush;
    RequestPointer request = make_request(
        type, clear_volume_, is_flush ? 0 : clear_block_ * kBlockSize, is_flush ? 0 : kBlockSize);
    scenario_.get_host(host_index).submit(request);
    return request;
  }

  void use_clear_volume() {
    for (const RequestType type : {kRead, kWrite, kFlush, kRead, kTrim, kWrite}) {
      scenario_.wait_for(submit_clear_request(1, type));
    }
  }

  void finish_scenario() {
    scenario_.finish_scenario();
    scenario_.empty_caches();
    scenario_.read_back(clear_volume_);
    scenario_.finish_scenario();
  }

  SimulatedNode& get_holder() { return holder_; }

 private:
  Scenario& scenario_;
  uint64_t block_;
  Volume clear_volume_;
  SimulatedNode& holder_;
  uint64_t clear_block_ = 0;
};

ClusterOptions make_interim_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 4;
  return options;
}

void run_interim_scenario(std::string_view rule, const std::function<void(Scenario&)>& script,
                          RuleKind rule_kind = RuleKind::kSafety) {
  run_scenario(rule, script, make_interim_options(), rule_kind);
}

TEST(InterimHome, WriteThroughVolumeDoesNotWaitForTheAbsentCopy) {
  const auto script = [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0);
    scenario.wait_for(copy.submit_clear_request(0, kWrite));
    copy.crash_holders();
    copy.use_clear_volume();
    // A host that has rebooted closes its earlier session.
    scenario.run_admin_request({.operation = AdminOperation::kCloseSessions,
                                .ids = {scenario.get_host(2).get_session_id()}});
    scenario.restart_host(2);
    const HealthSummary summary = summarize_health(*scenario.get_map());
    Scenario::require(summary.health == Health::kOffline && summary.awaited_nodes.size() == 1,
                      "a status that names the absent controller");
    copy.finish_scenario();
  };
  run_interim_scenario("control.assign_interim_homes", script, RuleKind::kLiveness);
}

TEST(InterimHome, CopyThatNoVolumeNeedsIsDropped) {
  const auto script = [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.run_admin_request({.operation = AdminOperation::kSetVolumePolicy,
                                .names = {scenario.volume.name},
                                .policy = WritePolicy::kWriteThrough});
    std::vector<std::string> names;
    const MapPointer map = scenario.get_map();
    for (const auto& [id, volume] : *map->volumes) {
      if (volume.mark != DirtyMark::kClear) names.push_back(volume.name);
    }
    scenario.run_admin_request(
        {.operation = AdminOperation::kDeleteVolumes, .names = names, .purges = true});
    scenario.write(0, kBlock, 2);
    copy.crash_holders();
    scenario.poll_until("the cluster is healthy without the controller", [&] {
      return !scenario.get_map()->find_node(copy.get_holder().get_name())->is_up &&
             summarize_health(*scenario.get_map()).health == Health::kOk;
    });
    scenario.read(1);
    scenario.write(1);
    copy.finish_scenario();
  };
  run_interim_scenario("control.assign_interim_homes", script, RuleKind::kLiveness);
}

TEST(InterimHome, ReadOfAMarkedVolumeWaitsForTheAbsentCopy) {
  run_interim_scenario("withhold_marked_volumes", [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0);
    copy.start_interim_home();
    scenario.submit(1, kRead);
    scenario.run_for(kWaitTime);
    copy.finish_scenario();
  });
}

TEST(InterimHome, AllocationQueryDoesNotOmitTheAbsentBlocks) {
  ClusterOptions options = make_interim_options();
  options.client.min_listed_length = 1;
  const auto script = [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0);
    copy.start_interim_home();
    scenario.submit(1, kQueryAllocation, 0, kBlocksPerExtent);
    scenario.run_for(kWaitTime);
    copy.finish_scenario();
  };
  run_scenario("list_withheld_extents", script, options);
}

TEST(InterimHome, FlushOfAMarkedVolumeWaitsForTheAbsentCopy) {
  run_interim_scenario("flush_awaits_absent_copy", [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0);
    copy.start_interim_home();
    scenario.submit_flush(1);
    scenario.run_for(kWaitTime);
    copy.get_holder().erase_storage();
    scenario.lose_all_caches();
  });
}

TEST(InterimHome, FlushCompletesOnceTheCopyHasReturned) {
  run_interim_scenario({}, [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0);
    copy.start_interim_home();
    const RequestPointer flush = scenario.submit_flush(1);
    scenario.run_for(kWaitTime);
    copy.get_holder().start();
    scenario.wait_for(flush);
    scenario.lose_all_caches();
  });
}

TEST(InterimHome, WritesDoNotRaiseTheFloorAboveTheAbsentBlocks) {
  run_interim_scenario("no_floor_from_interim_home", [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0);
    copy.start_interim_home();
    copy.use_clear_volume();
    copy.finish_scenario();
  });
}

TEST(InterimHome, ShutdownStoresNoMarkerThatDiscardsTheAbsentCopy) {
  run_interim_scenario("no_marker_from_interim_home", [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0);
    copy.start_interim_home();
    scenario.poll_until("every node exits", [&] {
      for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
      return std::ranges::none_of(scenario.get_nodes(), &SimulatedNode::is_running);
    });
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (&node != &copy.get_holder()) node.start();
    }
    scenario.run_for(kWaitTime);
    copy.finish_scenario();
  });
}

TEST(InterimHome, MarkStaysSetWhileTheCopyIsAbsent) {
  run_interim_scenario("control.barrier_ignores_interim_homes", [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0);
    copy.start_interim_home();
    scenario.submit_admin_request({.operation = AdminOperation::kSetVolumePolicy,
                                   .names = {scenario.volume.name},
                                   .policy = WritePolicy::kWriteThrough},
                                  [](const Result<AdminReply>& /*reply*/) {});
    scenario.run_for(kWaitTime);
    copy.finish_scenario();
  });
}

// The copy has a write that never reached the pool, and that a read has since seen as absent.
TEST(InterimHome, ReturningCopyRevivesNoWriteOfAClearVolume) {
  run_interim_scenario("pool.filter_records_after_interim_home", [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0);
    scenario.add_trap(match_frames(MessageType::kPoolWrite, copy.get_holder().get_host()));
    copy.submit_clear_request(0, kWrite);
    scenario.run_for(kShortDelay);
    scenario.restart_host(0);
    copy.start_interim_home();
    scenario.wait_for_hosts();
    scenario.wait_for(copy.submit_clear_request(1, kRead));
    copy.finish_scenario();
  });
}

// Both are evicted while they are cut off with a host, whose reads they still confirm.
TEST(InterimHome, TwoAbsentCopiesGetNoInterimHome) {
  const auto script = [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.wait_for(copy.submit_clear_request(0, kWrite));
    scenario.write(0);
    SimulatedNode& mirror = scenario.get_mirror();
    scenario.cut_off(
        {copy.get_holder().get_host(), mirror.get_host(), scenario.get_host(0).get_name()});
    scenario.wait_for_eviction(copy.get_holder());
    scenario.wait_for_eviction(mirror);
    copy.submit_clear_request(1, kWrite);
    scenario.run_for(kWaitTime);
    copy.submit_clear_request(0, kRead);
    scenario.run_for(kShortDelay);
    copy.finish_scenario();
  };
  ClusterOptions options = make_interim_options();
  options.controller_count = 5;
  run_scenario("map.interim_home_needs_single_copy", script, options);
}

// The pool has the anchor's lock, and only the absent copy has the intent.
TEST(InterimHome, LockOfAMarkedVolumeIsNotUndone) {
  run_interim_scenario("skip_withheld_control_blocks", [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0, kBlock, 2);
    // The mark is clear for the lock, and set for the intent.
    for (const WritePolicy policy : {WritePolicy::kWriteThrough, WritePolicy::kWriteBack}) {
      scenario.run_admin_request({.operation = AdminOperation::kSetVolumePolicy,
                                  .names = {scenario.volume.name},
                                  .policy = policy});
    }
    FrameTrap& stage = scenario.add_trap(match_part_frames(PartOperation::kStage));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(stage);
    scenario.wait_until("the home has the mark", [&] {
      return may_cache_writes(*copy.get_holder().get_map()->find_volume(scenario.volume.id));
    });
    scenario.run_for(1ms);
    FrameTrap& part = scenario.add_trap(match_part_at(PartOperation::kLockAndApply, kNextBlock));
    scenario.release_trap(stage);
    scenario.wait_for_trap(part);
    copy.start_interim_home();
    scenario.run_for(kWaitTime);
    copy.finish_scenario();
  });
}

// Only the absent copy has the part's lock, so the part would count as written.
TEST(InterimHome, PartOfAMarkedVolumeWaitsForTheAbsentCopy) {
  run_interim_scenario("withhold_parts_of_marked_volumes", [](Scenario& scenario) {
    AbsentCopy copy(scenario, kNextBlock);
    scenario.write(0, kBlock, 2);
    FrameTrap& trap = scenario.add_trap(match_part_at(PartOperation::kLockAndApply, kNextBlock));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    copy.start_interim_home();
    scenario.run_for(kWaitTime);
    copy.finish_scenario();
  });
}

TEST(InterimHome, RemovalOfTheControllerLosesOnlyTheMarkedVolume) {
  run_interim_scenario({}, [](Scenario& scenario) {
    AbsentCopy copy(scenario);
    scenario.write(0);
    copy.start_interim_home();
    copy.use_clear_volume();
    const RequestPointer read = scenario.submit(0, kRead);
    scenario.run_admin_request({.operation = AdminOperation::kRemoveNode,
                                .name = copy.get_holder().get_name(),
                                .accept_data_loss = true});
    scenario.wait_for(read, EIO);
    copy.use_clear_volume();
  });
}

}  // namespace
}  // namespace symblock::simulation
