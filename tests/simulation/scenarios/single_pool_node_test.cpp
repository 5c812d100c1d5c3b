// With one pool node left, reads and plain writes must work.
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/part_frames.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

constexpr const char* kReplyDescription = "a reply without the stopped pool node";

ClusterOptions make_two_pool_options(uint32_t controller_count) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = controller_count;
  options.pool_count = 2;
  return options;
}

void evict_node(Scenario& scenario, SimulatedNode& node) {
  node.kill();
  scenario.wait_for_eviction(node);
}

bool are_requests_answered(Scenario& scenario) {
  return scenario.run_until([&] { return scenario.get_host(0).get_pending_requests().empty(); },
                            5s);
}

// The recovery and the history are checked first, so that an expected failure hides neither.
void require_replies(Scenario& scenario) {
  const bool were_answered = are_requests_answered(scenario);
  scenario.finish_scenario();
  Scenario::require(were_answered, kReplyDescription);
}

// Seed 1 must show the known issue, and no seed another failure.
void expect_only_missing_replies(const std::function<void(Scenario&)>& script,
                                 const ClusterOptions& options) {
  expect_known_failure(kReplyDescription, script, options);
  for (uint64_t seed = 2; seed <= get_seed_count(); ++seed) {
    const std::string failure = run_script(script, options, seed);
    EXPECT_TRUE(failure.empty() || failure.ends_with(kReplyDescription))
        << "seed " << seed << ": " << failure;
  }
}

// Expects that `rule` keeps the deletions of `script` from waiting in the log at all.
void check_without_deferral(std::string_view rule, const std::function<void(Scenario&)>& script,
                            const ClusterOptions& options) {
  run_scenario({}, script, options);
  missing_rule = "commit_independent_records";
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_NE(run_script(script, options, 1, rule), "");
  missing_rule = {};
}

TEST(SinglePoolNode, DeletedVolumeFreesTheCaches) {
  const auto script = [](Scenario& scenario) {
    const Volume kept_volume = scenario.volume;
    // An older dirty block keeps the home's clean version from releasing the mirror's blocks.
    for (uint64_t extent = 0; extent < 16; ++extent) scenario.write(0, extent * kBlocksPerExtent);
    scenario.use_new_volume(WritePolicy::kWriteBack);
    evict_node(scenario, scenario.get_replica(1));
    uint64_t write_count = 0;
    while (are_requests_answered(scenario))
      scenario.submit(0, kWrite, write_count++ * kBlocksPerExtent);
    scenario.restart_host(0);
    scenario.wait_for_hosts();
    scenario.run_admin_request({.operation = AdminOperation::kDeleteVolumes,
                                .names = {scenario.volume.name},
                                .purges = true});
    scenario.volume = kept_volume;
    for (uint64_t extent = 0; extent < write_count * 3 / 4; ++extent) {
      scenario.write(1, extent * kBlocksPerExtent + 1);
    }
    scenario.finish_scenario();
  };
  run_scenario("drop_deleted_blocks", script, make_two_pool_options(2), RuleKind::kLiveness);
}

// Expected to fail: a recovering home serves nothing until it has destaged to two replicas.
TEST(SinglePoolNode, RestartedControllersServeReads) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.flush(0);
    evict_node(scenario, scenario.get_replica(1));
    scenario.write(0, kBlock - 1);
    const std::array nodes{&scenario.get_home(), &scenario.get_mirror()};
    for (SimulatedNode* node : nodes) node->kill();
    for (SimulatedNode* node : nodes) node->start();
    scenario.submit(0, kRead);
    scenario.submit(0, kWrite, kBlock - 2);
    require_replies(scenario);
  };
  expect_only_missing_replies(script, make_two_pool_options(2));
}

// The mirror has missed a write that went through to the pool, and is the only copy that is left.
TEST(SinglePoolNode, OldCopyServesNoReplacedBlock) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& mirror = scenario.get_mirror();
    scenario.get_home().set_proposals_held(true);
    mirror.kill();
    scenario.write(0);
    evict_node(scenario, scenario.get_replica(1));
    scenario.destroy_node(scenario.get_home());
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (node.is_controller() && !node.is_running()) node.start();
    }
    scenario.submit(0, kRead);
    are_requests_answered(scenario);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_two_pool_options(3));
}

// Expected to fail: a recovering home resumes no intent until it has destaged to two replicas.
TEST(SinglePoolNode, WriteAcrossSlicesSurvivesARestartOfAllControllers) {
  const auto script = [](Scenario& scenario) {
    evict_node(scenario, scenario.get_replica(1));
    FrameTrap& trap = scenario.add_trap(match_part_at(PartOperation::kLockAndApply, kNextBlock));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    for (const auto action : {&SimulatedNode::kill, &SimulatedNode::start}) {
      for (SimulatedNode& node : scenario.get_nodes()) {
        if (node.is_controller()) (node.*action)();
      }
    }
    scenario.release_trap(trap);
    scenario.submit(0, kRead, kNextBlock);
    require_replies(scenario);
  };
  expect_only_missing_replies(script, make_two_pool_options(3));
}

// The former home recovers alone, and so drops a write that only its mirror has shared. That mirror
// returns before the recovery ends, and must not take the write's next attempt for a duplicate.
TEST(SinglePoolNode, ReturningMirrorDropsAWriteThatTheRecoveryHasDropped) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& replica = scenario.get_replica(1);
    evict_node(scenario, replica);
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    FrameTrap& ack = scenario.add_trap(
        match_frames(MessageType::kMirrorAck, mirror.get_host(), home.get_host()));
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(ack);
    for (SimulatedNode* node : {&home, &mirror}) {
      scenario.get_network().block(scenario.get_host(0).get_name(), node->get_host());
      node->kill();
    }
    home.start();
    scenario.wait_until("the slice is recovering",
                        [&] { return scenario.get_slice().is_recovering; });
    mirror.start();
    scenario.run_for(kFailureTimeout);
    replica.start();
    scenario.wait_until("the slice has a mirror",
                        [&] { return scenario.get_slice().mirror.has_value(); });
    scenario.destroy_node(home);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_two_pool_options(2));
}

void submit_sector_write(Scenario& scenario) {
  scenario.get_host(0).submit(
      make_request(kWrite, scenario.volume, kBlock * kBlockSize, kSectorSize));
}

// The mirror's log has a trim, and the pool has a later write of that block.
TEST(SinglePoolNode, TrimInAnOldCopyErasesNoLaterWrite) {
  const auto script = [](Scenario& scenario) {
    scenario.trim(0);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    home.set_proposals_held(true);
    mirror.kill();
    scenario.wait_for(scenario.submit_fua_write(0));
    evict_node(scenario, scenario.get_replica(1));
    evict_node(scenario, home);
    mirror.start();
    submit_sector_write(scenario);
    are_requests_answered(scenario);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_two_pool_options(3));
}

// The former home has committed two writes that the new home has only logged. The new home fails
// when it has sent only the first one intact.
TEST(SinglePoolNode, InterruptedResyncRestoresNoOlderBlock) {
  const auto script = [](Scenario& scenario) {
    evict_node(scenario, scenario.get_replica(1));
    scenario.write(0);
    scenario.run_for(1s);
    SimulatedNode& former_home = scenario.get_home();
    SimulatedNode& new_home = scenario.get_mirror();
    // Neither record announces the other's commit.
    new_home.get_process().set_paused(true);
    for (int count = 0; count < 2; ++count) {
      scenario.submit(0, kWrite);
      scenario.run_for(2ms);
    }
    new_home.get_process().set_paused(false);
    are_requests_answered(scenario);
    scenario.read(1);
    evict_node(scenario, former_home);
    const RoutingKey key = scenario.get_slice().first_key;
    const auto record_count = std::make_shared<int>(0);
    scenario.add_trap([&scenario, key, record_count](const Frame& frame) {
      if (match_frames(MessageType::kMirrorRecord)(frame) &&
          load_value<RoutingKey>(frame.body.data()) == key && ++*record_count == 2) {
        flip_frame_bit(scenario.get_network(), frame, size_t{8} * kBlockSize);
      }
      return false;
    });
    former_home.start();
    scenario.run_until([&] { return *record_count >= 2; }, 1s);
    scenario.run_for(1ms);
    evict_node(scenario, new_home);
    submit_sector_write(scenario);
    are_requests_answered(scenario);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_two_pool_options(2));
}

// Expected to fail: the retained copy resyncs only after the new home's inherited records have
// committed, which needs two replicas.
TEST(SinglePoolNode, RestartedControllerBecomesAMirrorAgain) {
  const auto script = [](Scenario& scenario) {
    evict_node(scenario, scenario.get_replica(1));
    scenario.write(0);
    SimulatedNode& mirror = scenario.get_mirror();
    mirror.kill();
    scenario.submit(0, kWrite);
    scenario.wait_for_eviction(mirror);
    scenario.run_for(1s);
    mirror.start();
    require_replies(scenario);
  };
  expect_only_missing_replies(script, make_two_pool_options(2));
}

// Expected to fail for the same reason.
TEST(SinglePoolNode, RestartedControllerBecomesAMirrorBehindATrim) {
  const auto script = [](Scenario& scenario) {
    scenario.get_replica(1).get_process().set_paused(true);
    scenario.submit(1, kTrim, kBlock - 1);
    scenario.run_for(kShortDelay);
    evict_node(scenario, scenario.get_replica(1));
    SimulatedNode& mirror = scenario.get_mirror();
    evict_node(scenario, mirror);
    mirror.start();
    scenario.submit(0, kWrite);
    require_replies(scenario);
  };
  expect_only_missing_replies(script, make_two_pool_options(2));
}

// Expected to fail: a trim commits only with two replicas, and keeps its blocks locked until then.
TEST(SinglePoolNode, BlockOfAnInterruptedTrimServesReadsAndWrites) {
  for (const RequestType type : {kRead, kWrite}) {
    const auto script = [type](Scenario& scenario) {
      scenario.write(0);
      scenario.get_replica(1).get_process().set_paused(true);
      scenario.submit(1, kTrim, kBlock, 2);
      scenario.run_for(kShortDelay);
      evict_node(scenario, scenario.get_replica(1));
      scenario.submit(0, type);
      require_replies(scenario);
    };
    SCOPED_TRACE(type == kRead ? "read" : "write");
    expect_only_missing_replies(script, make_two_pool_options(2));
  }
}

TEST(SinglePoolNode, WriteAcrossSlicesSurvivesAMove) {
  const auto script = [](Scenario& scenario) {
    evict_node(scenario, scenario.get_replica(1));
    scenario.write(0, kBlock, 2);
    for (int move_count = 0; move_count < 8 && are_requests_answered(scenario); ++move_count) {
      for (int count = 0; count < 16; ++count) scenario.submit(0, kWrite, kBlock, 2);
      scenario.get_home().get_control_port().propose_urgently(make_forced_swap(scenario.get_key()));
    }
    require_replies(scenario);
  };
  ClusterOptions options = make_two_pool_options(3);
  options.shard_cache_size = size_t{16} << 20;
  run_scenario({}, script, options);
  check_without_deferral("delete_unstored_blocks", script, options);
}

// Holds a write across slices for `duration`, and then stops a pool node.
void stop_pool_node_during_write(Duration duration, Scenario& scenario) {
  FrameTrap& trap = scenario.add_trap(match_part_frames(PartOperation::kLockAndApply));
  scenario.submit(0, kWrite, kBlock, 2);
  scenario.wait_for_trap(trap);
  scenario.run_for(duration);
  scenario.get_replica(1).kill();
  scenario.release_trap(trap);
  scenario.run_for(kShortDelay);
  for (const uint64_t block : {kBlock, kNextBlock}) scenario.submit(0, kWrite, block);
  require_replies(scenario);
}

ClusterOptions make_short_age_options() {
  ClusterOptions options = make_two_pool_options(3);
  options.controller.max_dirty_age = 50ms;
  options.control.mark_idle_timeout = 60s;
  return options;
}

TEST(SinglePoolNode, WriteAcrossSlicesSurvivesAPassByAge) {
  const auto script = std::bind_front(stop_pool_node_during_write, 28ms);
  run_scenario({}, script, make_short_age_options());
  check_without_deferral("keep_new_payloads", script, make_short_age_options());
}

TEST(SinglePoolNode, WriteAcrossSlicesSurvivesItsDestage) {
  const auto script = std::bind_front(stop_pool_node_during_write, 120ms);
  run_scenario({}, script, make_short_age_options());
  EXPECT_NE(run_script(script, make_short_age_options(), 1, "commit_independent_records"), "");
}

TEST(SinglePoolNode, WaitingFuaWritesDelayNoLargeRequestOfAnotherVolume) {
  const auto script = [](Scenario& scenario) {
    const Volume other_volume = scenario.volume;
    const SimulatedNode& home = scenario.get_home();
    scenario.use_new_volume(WritePolicy::kWriteBack);
    evict_node(scenario, scenario.get_replica(1));
    // Together they exceed a host's limit of buffered bytes at that controller.
    for (uint64_t extent = 0, write_count = 0; write_count < 300; ++extent) {
      const uint64_t block = extent % (scenario.volume.size / kExtentSize) * kBlocksPerExtent;
      if (&scenario.get_home(block) != &home) continue;
      scenario.submit_fua_write(0, block, kBlocksPerExtent);
      ++write_count;
    }
    scenario.run_for(1s);
    scenario.volume = other_volume;
    scenario.write(0, 0, kBlocksPerExtent);
    scenario.wait_for(scenario.submit(0, kRead, 0, kBlocksPerExtent));
  };
  ClusterOptions options = make_two_pool_options(3);
  options.shard_cache_size = size_t{1} << 30;
  options.disk_size = uint64_t{2} << 30;
  options.client = {};
  EXPECT_EQ(run_script(script, options, 1), "");
}

// Expected to fail: only a map change voids the shutdown markers that the pool node has requested.
TEST(SinglePoolNode, PlainWritesContinueAfterAShutdownWithoutTheDatabase) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
    scenario.write(0);
    SimulatedNode& replica = scenario.get_replica(1);
    replica.shut_down();
    scenario.wait_until("the pool node exits", [&] { return !replica.is_running(); });
    scenario.submit(0, kWrite);
    require_replies(scenario);
  };
  expect_only_missing_replies(script, make_two_pool_options(3));
}

}  // namespace
}  // namespace symblock::simulation
