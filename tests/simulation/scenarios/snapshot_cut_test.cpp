// The cut gives a snapshot one instant, whatever map versions the homes have.
#include <gtest/gtest.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/snapshot_table.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/hot_range.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scripted_cut.hpp"
#include "simulation/scenarios/scripted_writer.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;
using enum SnapshotState;

void run_cut_scenario(std::string_view rule,
                      const std::function<void(Scenario&, ScriptedCut&)>& script,
                      const ClusterOptions& options = make_cut_options(),
                      RuleKind rule_kind = RuleKind::kSafety) {
  const auto run_and_check = [&](Scenario& scenario) {
    ScriptedCut cut(scenario);
    cut.separate_slices();
    script(scenario, cut);
    cut.finish();
  };
  run_scenario(rule, run_and_check, options, rule_kind);
}

// Host 1 writes kBlock after host 0's write of kNextBlock, unless that one has to wait.
void submit_dependent_writes(Scenario& scenario, uint64_t first_block = kBlock) {
  scenario.submit(0, kWrite, kNextBlock);
  scenario.run_for(4 * kShortDelay);
  scenario.submit(1, kWrite, first_block, kNextBlock - first_block);
  scenario.run_for(4 * kShortDelay);
}

bool is_arbiter_ping(const Frame& frame) {
  return frame.header.type == MessageType::kIoRequest &&
         load_value<IoRequest>(frame.body.data()).operation == IoOperation::kPing &&
         frame.stream.source->get_host().starts_with("controller");
}

void require_write_within(Scenario& scenario, Duration timeout) {
  const RequestPointer write = scenario.submit(0, kWrite);
  if (!scenario.run_until([&] { return write->is_complete; }, timeout)) {
    throw SimulationFailure("timeout: the write still waits for the arbiter");
  }
}

TEST(SnapshotCut, HomeThatLacksTheCutLogsNoLaterWrite) {
  const auto script = [](Scenario& scenario, ScriptedCut& cut) {
    cut.choose_arbiter(scenario.get_home(kNextBlock));
    cut.submit();
    cut.suspend();
    scenario.write(1);
    cut.freeze_map(scenario.get_home());
    cut.resume();
    cut.wait_for_state(kCut);
    scenario.run_for(kShortDelay);
    submit_dependent_writes(scenario);
  };
  run_cut_scenario("gate_before_cut", script);
  run_cut_scenario("ping_follows_arrival", script);
  ClusterOptions options = make_cut_options();
  options.datagrams = {};
  options.has_datagram_traps = true;
  run_cut_scenario("gate_before_cut", script, options);
}

TEST(SnapshotCut, HomeThatHasTheCutWaitsForTheArbiter) {
  const auto script = [](Scenario& scenario, ScriptedCut& cut) {
    cut.choose_arbiter(scenario.get_home());
    cut.submit();
    cut.suspend();
    scenario.write(0, kNextBlock);
    cut.freeze_map(scenario.get_home());
    cut.resume();
    cut.wait_for_state(kCut);
    scenario.poll_until("the other home has the cut", [&] {
      return scenario.get_home(kNextBlock).get_map()->version >= cut.get_snapshot().cut_version;
    });
    submit_dependent_writes(scenario);
  };
  run_cut_scenario("gate_after_cut", script);
  ClusterOptions options = make_cut_options();
  options.datagrams = {};
  options.has_datagram_traps = true;
  run_cut_scenario("gate_after_cut", script, options);
}

TEST(SnapshotCut, WaitsForAHomeThatLacksThePreparation) {
  run_cut_scenario("control.barrier_before_cut", [](Scenario& scenario, ScriptedCut& cut) {
    cut.choose_arbiter(scenario.get_home(kNextBlock));
    cut.submit();
    cut.freeze_map(scenario.get_home());
    cut.try_to_reach(kCut);
    scenario.run_for(kShortDelay);
    submit_dependent_writes(scenario);
  });
}

TEST(SnapshotCut, HomeThatLacksTheCloseAddsNoWrite) {
  run_cut_scenario("even_version_after_cut", [](Scenario& scenario, ScriptedCut& cut) {
    cut.choose_arbiter(scenario.get_home());
    cut.submit();
    cut.wait_for_state(kCut);
    cut.suspend();
    cut.freeze_map(scenario.get_home());
    cut.resume();
    cut.wait_for_state(kCached);
    scenario.run_for(kShortDelay);
    submit_dependent_writes(scenario);
  });
}

TEST(SnapshotCut, AnchorThatLacksTheCutStoresNoLaterIntent) {
  run_cut_scenario("gate_intents", [](Scenario& scenario, ScriptedCut& cut) {
    scenario.split_slice();
    scenario.write(1, kBlock - 1, 2);
    cut.choose_arbiter(scenario.get_home(kNextBlock));
    cut.submit();
    cut.suspend();
    cut.freeze_map(scenario.get_home());
    cut.freeze_map(scenario.get_mirror());
    cut.resume();
    cut.wait_for_state(kCut);
    scenario.run_for(kShortDelay);
    submit_dependent_writes(scenario, kBlock - 1);
  });
}

// The anchor has applied its own part of `request`.
FrameTrap& delay_second_part(Scenario& scenario, const RequestPointer& request) {
  FrameTrap& trap = scenario.add_trap(match_part_at(PartOperation::kLockAndApply, kNextBlock));
  scenario.get_host(0).submit(request);
  scenario.wait_for_trap(trap);
  return trap;
}

RequestPointer make_spanning_request(Scenario& scenario, RequestType type = kWrite) {
  return make_request(type, scenario.volume, kBlock * kBlockSize + kSectorSize, kBlockSize);
}

TEST(SnapshotCut, HasAllOfAWriteWhosePartFollowsTheCut) {
  for (const std::string_view rule :
       {"odd_version_for_earlier_intent", "close_awaits_intents", "control.barrier_before_close"}) {
    run_cut_scenario(rule, [](Scenario& scenario, ScriptedCut& cut) {
      delay_second_part(scenario, make_spanning_request(scenario));
      cut.submit();
      cut.try_to_reach(kCached);
      scenario.run_for(kShortDelay);
    });
  }
}

TEST(SnapshotCut, HasAllOfAnUnalignedTrimWhosePartFollowsTheCut) {
  run_cut_scenario("odd_version_for_earlier_intent", [](Scenario& scenario, ScriptedCut& cut) {
    delay_second_part(scenario, make_spanning_request(scenario, kTrim));
    cut.submit();
    cut.wait_for_state(kCut);
    cut.suspend();
    scenario.end_faults();
    const SnapshotHandle snapshot = cut.wait_for_answer();
    scenario.read_back(snapshot);
    scenario.refresh_host_maps();
    const RequestPointer read =
        snapshot.make_request(kRead, kBlock * kBlockSize + kSectorSize, kBlockSize);
    scenario.get_host(1).submit(read);
    scenario.wait_for(read);
    // The history checker cannot attribute zeros to a trim.
    if (read->data != ByteVector(kBlockSize)) throw SimulationFailure("a partial trim");
  });
}

TEST(SnapshotCut, HasAllOfTheLargestWrite) {
  ClusterOptions options = make_cut_options();
  options.shard_cache_size = 128 << 20;
  options.disk_size = 512 << 20;
  const auto script = [](Scenario& scenario) {
    ScriptedCut cut(scenario);
    delay_second_part(scenario,
                      make_request(kWrite, scenario.volume, kBlock * kBlockSize, kMaxRequestSize));
    cut.submit();
    cut.wait_for_state(kCut);
    cut.suspend();
    cut.finish();
    Scenario::require(test_hooks.probe_counts["controller.part_applied_after_cut"] >= 32,
                      "that all but the first part follow the cut");
  };
  EXPECT_EQ(run_script(script, options, 1), "");
}

TEST(SnapshotCut, HasAllOfAnIntentThatIsResumedAfterTheCut) {
  run_cut_scenario("odd_version_for_earlier_intent", [](Scenario& scenario, ScriptedCut& cut) {
    cut.choose_arbiter(scenario.get_home(kNextBlock));
    delay_second_part(scenario, make_spanning_request(scenario));
    cut.submit();
    cut.wait_for_state(kCut);
    scenario.destroy_node(scenario.get_home());
    cut.wait_for_answer();
  });
}

TEST(SnapshotCut, HasAllOfAWriteThatSpansAnAbortAndTheNextCut) {
  run_cut_scenario("odd_version_for_earlier_intent", [](Scenario& scenario, ScriptedCut& cut) {
    delay_second_part(scenario, make_spanning_request(scenario));
    cut.submit();
    cut.wait_for_state(kCut);
    scenario.write(1, kNextBlock + 1);
    const MapVersion prepare_version = cut.get_snapshot().prepare_version;
    scenario.propose([prepare_version](MapEditor& editor) {
      abort_cut(editor, prepare_version);
      return Result<void>();
    });
    scenario.wait_until("the cut is repeated",
                        [&] { return cut.get_snapshot().prepare_version != prepare_version; });
    cut.wait_for_state(kCut);
    cut.suspend();
  });
}

// Its second part is merged with a write from after the cut, so the snapshot must lack it.
FrameTrap& store_earlier_intent_after_cut(Scenario& scenario, ScriptedCut& cut) {
  cut.choose_arbiter(scenario.get_home(kNextBlock));
  FrameTrap& stage_trap = scenario.add_trap(match_part_at(PartOperation::kStage, kNextBlock));
  scenario.get_host(0).submit(make_spanning_request(scenario));
  scenario.wait_for_trap(stage_trap);
  cut.submit();
  cut.wait_for_state(kCut);
  scenario.run_for(kShortDelay);
  scenario.write(1, kNextBlock + 1);
  scenario.write(1, kNextBlock);
  FrameTrap& part_trap = scenario.add_trap(match_part_frames(PartOperation::kLockAndApply));
  scenario.release_trap(stage_trap);
  scenario.wait_for_trap(part_trap);
  return part_trap;
}

TEST(SnapshotCut, LacksAWriteWhoseIntentFollowsTheCut) {
  run_cut_scenario("intent_record_decides_cut", store_earlier_intent_after_cut);
}

TEST(SnapshotCut, LacksAResumedWriteWhoseIntentFollowsTheCut) {
  run_cut_scenario("resume_with_record_version", [](Scenario& scenario, ScriptedCut& cut) {
    store_earlier_intent_after_cut(scenario, cut);
    scenario.destroy_node(scenario.get_home());
    cut.wait_for_answer();
  });
}

TEST(SnapshotCut, RetryAfterTheCutChangesNoContents) {
  run_cut_scenario({}, [](Scenario& scenario, ScriptedCut& cut) {
    cut.choose_arbiter(scenario.get_home(kNextBlock));
    FrameTrap& trap = scenario.add_trap(match_frames(
        MessageType::kIoReply, scenario.get_home().get_host(), scenario.get_host(0).get_name()));
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    cut.submit();
    cut.wait_for_state(kCut);
    cut.suspend();
    scenario.write(1);
    scenario.get_network().reset_connection(*trap.held_streams.begin());
    scenario.release_trap(trap);
    scenario.wait_for_probe("controller.duplicate");
  });
}

TEST(SnapshotCut, ClosesOnlyAfterItsRecordsHaveCommitted) {
  run_cut_scenario("close_awaits_records", [](Scenario& scenario, ScriptedCut& cut) {
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMirrorRecord));
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    cut.submit();
    if (cut.try_to_reach(kCached)) {
      scenario.run_admin_request(
          cut.wait_for_answer().make_command(AdminOperation::kFlushSnapshots));
    }
    scenario.release_trap(trap);
    scenario.wait_for(write);
    scenario.read_back(cut.wait_for_answer());
    scenario.empty_caches();
  });
}

TEST(SnapshotCut, HeldWriteKeepsItsPositionAtTheGate) {
  run_cut_scenario({}, [](Scenario& scenario, ScriptedCut& cut) {
    cut.choose_arbiter(scenario.get_home(kNextBlock));
    ScriptedWriter writer(scenario, 0);
    cut.submit();
    cut.suspend();
    const RequestPointer held_write = writer.submit_held_write(writer.make_write(kBlock - 1, 2));
    FrameTrap& trap = scenario.add_trap(is_arbiter_ping);
    cut.resume();
    cut.wait_for_state(kCut);
    cut.suspend();
    const uint64_t challenge_count = test_hooks.probe_counts["controller.write_challenged"];
    writer.confirm();
    scenario.wait_for_trap(trap);
    writer.end();
    const RequestPointer later_write = scenario.submit(1, kWrite);
    scenario.run_for(kShortDelay);
    Scenario::require(!later_write->is_complete &&
                          scenario.get_home().get_metrics()[0].held_write_count == 1 &&
                          test_hooks.probe_counts["controller.write_challenged"] == challenge_count,
                      "a held write and a later one at the gate");
    scenario.release_trap(trap);
    scenario.wait_for(later_write);
    check_newest_write(scenario, later_write);
  });
}

TEST(SnapshotCut, CoveredWriteIsOnTheSideOfTheWriteThatCoversIt) {
  for (const SnapshotState state : {kPreparing, kCut}) {
    run_cut_scenario({}, [state](Scenario& scenario, ScriptedCut& cut) {
      cut.choose_arbiter(scenario.get_home(kNextBlock));
      ScriptedWriter writer(scenario, 0);
      const RequestPointer covered_write = writer.submit_held_write(writer.make_write());
      cut.submit();
      cut.wait_for_state(state);
      cut.suspend();
      scenario.write(1);
      scenario.wait_for(covered_write);
      Scenario::require(test_hooks.probe_counts["controller.write_covered"] == 1,
                        "a covered write");
      scenario.write(0, kNextBlock);
    });
  }
}

// Each host alternates between the hot block and one of its own, and waits for each reply.
TEST(SnapshotCut, CombinedWritesShareTheSideOfTheirLeader) {
  ClusterOptions options = make_hot_range_options(5);
  options.controller.combining_interval = 2ms;
  options.host_count = 6;
  const auto script = [](Scenario& scenario) {
    make_range_hot(scenario, kWrite);
    for (int round = 0; round < 4; ++round) {
      ScriptedCut cut(scenario);
      cut.submit();
      const uint64_t forwarded_count = test_hooks.probe_counts["controller.request_forwarded"];
      while (!cut.is_answered()) {
        for (const bool is_hot : {true, false}) {
          for (size_t index = 0; index < scenario.get_hosts().size(); ++index) {
            scenario.submit(index, kWrite, is_hot ? kBlock : kNextBlock + index);
          }
          scenario.wait_for_requests();
        }
      }
      Scenario::require(test_hooks.probe_counts["controller.request_forwarded"] > forwarded_count,
                        "leaders during the cut");
      scenario.read_back(cut.wait_for_answer());
    }
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

TEST(SnapshotCut, EvictionOfTheArbiterReleasesTheWrites) {
  const auto script = [](Scenario& scenario, ScriptedCut& cut) {
    cut.choose_arbiter(scenario.get_home(kNextBlock));
    cut.submit();
    cut.suspend();
    cut.get_arbiter().kill();
    scenario.wait_for_eviction(cut.get_arbiter());
    require_write_within(scenario, 1s);
  };
  run_cut_scenario("map.eviction_aborts_cut", script, make_cut_options(), RuleKind::kLiveness);
}

TEST(SnapshotCut, HomeThatCannotReachTheArbiterAbortsIt) {
  const auto script = [](Scenario& scenario, ScriptedCut& cut) {
    cut.choose_arbiter(scenario.get_home(kNextBlock));
    cut.submit();
    cut.suspend();
    scenario.add_trap(is_arbiter_ping);
    require_write_within(scenario, 3s);
  };
  run_cut_scenario("abort_cut_after_wait", script, make_cut_options(), RuleKind::kLiveness);
}

TEST(SnapshotCut, WritesOfOtherVolumesPassNoGate) {
  run_cut_scenario({}, [](Scenario& scenario, ScriptedCut& cut) {
    const Volume other = scenario.create_volume("other", 16 * kExtentSize, WritePolicy::kWriteBack);
    scenario.open_volume(scenario.get_host(0), other);
    cut.submit();
    cut.suspend();
    for (uint64_t offset = 0; offset < other.size; offset += kExtentSize) {
      scenario.get_host(0).submit(make_request(kWrite, other, offset, kBlockSize));
    }
    scenario.read(1);
    scenario.wait_for_requests();
    Scenario::require(test_hooks.probe_counts["controller.write_awaits_arbiter"] == 0,
                      "no request at the gate");
  });
}

TEST(SnapshotCut, CreationFailsWhileASliceStaysOffline) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    ScriptedCut cut(scenario);
    cut.submit();
    SimulatedNode& mirror = scenario.get_mirror();
    scenario.get_home().kill();
    mirror.kill();
    Scenario::require(
        scenario.run_until([&] { return cut.is_answered(); }, kSnapshotCreationTimeout + 5s) &&
            scenario.get_map()->snapshots->empty(),
        "that the planner erases the snapshot");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_scenario_options(), 1), "");
}

enum class CutFault : uint8_t {
  kHomeCrash,
  kArbiterCrash,
  kArbiterPause,
  kPlannerCrash,
  kSwap,
  kMove,
  kSplit,
  kDatabaseOutage
};

void inject_cut_fault(Scenario& scenario, const ScriptedCut& cut, CutFault fault) {
  SimulatedNode& arbiter = scenario.get_node(cut.get_snapshot().arbiter);
  ControlPort& proposer = scenario.get_nodes().back().get_control_port();
  const auto end_later = [&](const std::function<void()>& end_fault) {
    scenario.get_world().schedule(4 * kFailureTimeout, end_fault);
  };
  bool& is_available = scenario.get_environment().database.get_options().is_available;
  switch (fault) {
    case CutFault::kHomeCrash:
      return scenario.destroy_node(scenario.get_home());
    case CutFault::kArbiterCrash:
      arbiter.kill();
      return arbiter.start();
    case CutFault::kArbiterPause:
      arbiter.get_process().set_paused(true);
      return end_later([&arbiter] { arbiter.get_process().set_paused(false); });
    case CutFault::kPlannerCrash:
      return scenario
          .get_node(scenario.get_map()->list_up_nodes(NodeRole::kController).front()->name)
          .kill();
    case CutFault::kSwap:
      return proposer.propose(make_forced_swap(scenario.get_key()));
    case CutFault::kMove:
      return proposer.propose(
          make_forced_copy(scenario.get_key(), scenario.get_shard(scenario.get_spare_node())));
    case CutFault::kSplit:
      return proposer.propose(make_forced_split({scenario.get_key()}));
    case CutFault::kDatabaseOutage:
      is_available = false;
      return end_later([&is_available] { is_available = true; });
  }
}

class SnapshotCutFault : public testing::TestWithParam<CutFault> {};

TEST_P(SnapshotCutFault, LeavesOneInstantAtEachStep) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 4;
  for (const SnapshotState state : {kPreparing, kCut, kCached}) {
    const auto script = [state](Scenario& scenario) {
      ScriptedCut cut(scenario);
      cut.submit();
      bool has_fault = false;
      // Dependent writes of two hosts, of which every third spans slices.
      for (uint64_t index = 0; !has_fault || !cut.is_answered(); ++index) {
        const RequestPointer write =
            scenario.submit(index % 2, kWrite, kBlock - 1 + index % 3, index % 3 == 1 ? 2 : 1);
        scenario.wait_until("the write completes", [&] {
          return write->is_complete || (!has_fault && cut.has_reached(state));
        });
        if (cut.has_reached(state) && !std::exchange(has_fault, true)) {
          inject_cut_fault(scenario, cut, GetParam());
        }
        scenario.wait_for_requests();
        scenario.run_for(index < 50 ? 0ms : 5ms);
      }
      scenario.run_for(5 * kFailureTimeout);
      cut.finish();
    };
    run_scenario({}, script, options);
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, SnapshotCutFault,
                         testing::Values(CutFault::kHomeCrash, CutFault::kArbiterCrash,
                                         CutFault::kArbiterPause, CutFault::kPlannerCrash,
                                         CutFault::kSwap, CutFault::kMove, CutFault::kSplit,
                                         CutFault::kDatabaseOutage));

}  // namespace
}  // namespace symblock::simulation
