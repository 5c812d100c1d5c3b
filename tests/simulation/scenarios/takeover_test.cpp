// Takeover, activation and restart.
#include <gtest/gtest.h>

#include <cerrno>

#include "map/node_transitions.hpp"
#include "map/slice_transitions.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

TEST(Takeover, IsolatedHomeServesNoStaleRead) {
  run_scenario("confirm_reads", [](Scenario& scenario) {
    scenario.write(0);
    const SimulatedNode& mirror = scenario.get_mirror();
    scenario.cut_off({scenario.get_home().get_host(), "host-1"});
    scenario.wait_for_home(mirror);
    scenario.write(1);
    scenario.submit(0, kRead);
    scenario.run_for(5 * kFailureTimeout);
    scenario.finish_scenario();
  });
}

TEST(Takeover, IsolatedHomeAndMirrorKeepTheSlice) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 5;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    scenario.read(0);
    const SimulatedNode& home = scenario.get_home();
    const SimulatedNode& mirror = scenario.get_mirror();
    scenario.cut_off({home.get_host(), mirror.get_host(), "host-1"});
    scenario.wait_for_eviction(home);
    scenario.wait_for_eviction(mirror);
    const RequestPointer write = scenario.submit(1, kWrite);
    scenario.run_for(5 * kFailureTimeout);
    scenario.read(0);
    Scenario::require(!write->is_complete, "that the write waits for a cached copy");
    scenario.finish_scenario();
  };
  run_scenario("map.await_last_copy", script, options);
}

TEST(Takeover, WriteIsAcknowledgedOnlyOnceTheMirrorHasIt) {
  run_scenario("commit_after_mirror", [](Scenario& scenario) {
    scenario.write(0);
    scenario.add_trap(match_frames(MessageType::kMirrorRecord));
    scenario.submit(0, kWrite);
    scenario.run_for(kShortDelay);
    scenario.destroy_node(scenario.get_home());
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Takeover, RecordLostWithAConnectionIsResent) {
  run_scenario("resend_at_activation", [](Scenario& scenario) {
    scenario.write(0);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMirrorRecord));
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.get_network().reset_connection(*trap.held_streams.begin());
    scenario.wait_for(write);
    scenario.destroy_node(scenario.get_home());
    scenario.read(1);
    scenario.finish_scenario();
  });
}

// Kills host 0 during a write that only the home has. Returns the trap that holds its record.
FrameTrap& interrupt_write(Scenario& scenario) {
  scenario.write(0);
  FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMirrorRecord));
  scenario.submit(0, kWrite);
  scenario.wait_for_trap(trap);
  scenario.get_host(0).kill();
  return trap;
}

TEST(Takeover, RecordThatOnlyTheFormerHomeHasNeverAppears) {
  run_scenario("truncate_at_activation", [](Scenario& scenario) {
    FrameTrap& trap = interrupt_write(scenario);
    scenario.swap_slice();
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.get_host(0).start();
    scenario.wait_for_hosts();
    scenario.read(1);
    scenario.destroy_node(scenario.get_home());
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Takeover, RecordThatOnlyARetainedCopyHasNeverAppears) {
  run_scenario("drop_unshared_records", [](Scenario& scenario) {
    // A split slice raises no version floor in the pool, which would reject the record too.
    scenario.split_slice();
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    interrupt_write(scenario);
    // Without a new mirror, the map keeps the former home's copy.
    mirror.set_proposals_held(true);
    home.kill();
    scenario.wait_for_home(mirror);
    scenario.get_host(0).start();
    scenario.wait_for_hosts();
    scenario.read(1);
    scenario.destroy_node(mirror);
    scenario.start_all();
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Takeover, HomeThatRestartsWithAnOlderCacheIsReplaced) {
  run_scenario("map.evict_on_restart", [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    const auto snapshot = home.take_storage_snapshot();
    scenario.write(0);
    // Otherwise the other nodes evict the old process before the new one is admitted.
    for (const SimulatedNode& node : scenario.get_nodes()) {
      if (&node != &home) scenario.get_network().block(node.get_host(), MemoryDatabase::kHost);
    }
    home.kill();
    home.roll_back_storage(snapshot);
    home.start();
    scenario.read(1);
    scenario.finish_scenario();
  });
}

// Kills both holders, and leaves the home's cache without the last write but with its change time.
// Returns the mirror.
SimulatedNode& roll_back_home(Scenario& scenario) {
  scenario.write(0);
  SimulatedNode& home = scenario.get_home();
  SimulatedNode& mirror = scenario.get_mirror();
  const auto snapshot = home.take_storage_snapshot();
  scenario.write(0);
  home.kill();
  mirror.kill();
  home.roll_back_file(snapshot);
  return mirror;
}

TEST(Takeover, OlderCacheWaitsForTheOtherHolder) {
  run_scenario("map.compare_change_times", [](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = roll_back_home(scenario);
    home.touch_cache();
    home.start();
    scenario.run_for(20 * kFailureTimeout);
    mirror.start();
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Takeover, OlderCacheThatRestartsWithTheOtherHolderIsNotChosen) {
  run_scenario("control.newest_retained_copy", [](Scenario& scenario) {
    roll_back_home(scenario);
    scenario.run_for(5 * kFailureTimeout);
    scenario.start_all();
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Takeover, HomeThatRestartsWithAnEmptyCacheIsReplaced) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    const SimulatedNode& mirror = scenario.get_mirror();
    scenario.destroy_node(home);
    home.start();
    scenario.wait_for_home(mirror);
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Takeover, WritesAfterAWarmRestartReplaceDestagedOnes) {
  run_scenario({}, [](Scenario& scenario) {
    for (int count = 0; count < 50; ++count) scenario.write(0);
    scenario.trim(0);
    scenario.write(0, kBlock - 1);
    for (SimulatedNode& node : scenario.get_nodes()) node.kill();
    scenario.start_all();
    scenario.read(1, kBlock - 1);
    scenario.write(0);
    scenario.wait_for_redundancy();
    scenario.empty_caches();
    scenario.finish_scenario();
  });
}

TEST(Takeover, WronglyEvictedHomeIsKeptUntilTheSliceHasTwoCopies) {
  run_scenario("map.retain_dropped_copies", [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    mirror.set_proposals_held(true);
    home.get_process().set_paused(true);
    scenario.wait_for_home(mirror);
    home.get_process().set_paused(false);
    scenario.wait_until("the former home is admitted again",
                        [&] { return home.is_admitted(*scenario.get_map()); });
    scenario.run_for(kFailureTimeout);
    scenario.destroy_node(mirror);
    mirror.start();
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Takeover, BrokenLinkEvictsOneEndAndReadmissionBacksOff) {
  ClusterOptions options = make_scenario_options();
  options.control.max_readmission_delay = 6s;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const SimulatedNode& home = scenario.get_home();
    const SimulatedNode& mirror = scenario.get_mirror();
    scenario.get_network().block(home.get_host(), mirror.get_host());
    const MapVersion first_version = scenario.get_map()->version;
    for (int count = 0; count < 120; ++count) {
      scenario.write(count % 2);
      const MapPointer map = scenario.get_map();
      Scenario::require(home.is_admitted(*map) || mirror.is_admitted(*map),
                        "that one end stays up");
      scenario.run_for(kFailureTimeout);
    }
    const MapVersion change_count = scenario.get_map()->version - first_version;
    Scenario::require(change_count < 120, fmt::format("few map changes, not {}", change_count));
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

TEST(Takeover, RepeatedReadmissionsDoNotPostponeTheRecoveryFromARetainedCopy) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 4;
  options.control.max_readmission_delay = options.control.min_readmission_delay;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const std::array holders{&scenario.get_home(), &scenario.get_mirror()};
    const SimulatedNode& flapping = scenario.get_spare_node();
    SimulatedNode& proposer = scenario.get_spare_node(NodeRole::kPool);
    for (SimulatedNode* holder : holders) holder->kill();
    for (const SimulatedNode* holder : holders) scenario.wait_for_eviction(*holder);
    holders[0]->start();
    const RequestPointer read = scenario.submit(1, kRead);
    const NodeId flapping_id = scenario.get_shard(flapping).node;
    scenario.poll_until("the read completes", [&] {
      if (flapping.is_admitted(*proposer.get_map())) {
        proposer.get_control_port().propose([flapping_id](MapEditor& editor) -> Result<void> {
          if (!editor.get_map().is_node_up(flapping_id)) return make_error(ESTALE, "it is down");
          evict_node(editor, flapping_id);
          return {};
        });
      }
      return read->is_complete;
    });
    scenario.wait_for(read);
    scenario.finish_scenario();
  };
  run_scenario("control.ignore_readmission", script, options, RuleKind::kLiveness);
}

TEST(Takeover, HostTriesAnotherForwarderWhenTheFirstCannotReachTheHome) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const std::string home = scenario.get_home().get_host();
    const MapVersion version = scenario.get_map()->version;
    scenario.get_network().block("host-1", home);
    FrameTrap& trap = scenario.add_trap([home](const Frame& frame) {
      return match_frames(MessageType::kIoRequest, {}, home)(frame) &&
             frame.stream.source->get_host().starts_with("controller");
    });
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.wait_for_probe("client.forwarder_timeout");
    scenario.wait_for(write);
    Scenario::require(scenario.get_map()->version == version, "a retry without a map change");
    scenario.write(1);
    scenario.release_trap(trap);
    scenario.finish_scenario();
  };
  // The first forwarder must not evict the home before the host's timeout.
  ClusterOptions options = make_scenario_options();
  options.client.silence_timeout = 20ms;
  run_scenario("refuse_duplicates", script, options);
}

TEST(Takeover, PowerLossOfAMachineWithAControllerAndAReplicaStallsNoWrite) {
  ClusterOptions options = make_scenario_options();
  options.has_shared_machines = true;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const std::string machine = scenario.get_replica(0).get_host();
    if (scenario.get_home().get_host() != machine && scenario.get_mirror().get_host() != machine) {
      scenario.start_copy(scenario.get_spare_node());
      scenario.wait_until("the copy is in sync", [&] { return !scenario.get_slice().syncing; });
    }
    // The database elects a new leader meanwhile.
    scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
    scenario.cut_power(machine);
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.run_for(2 * kFailureTimeout);
    scenario.get_network().set_isolated(MemoryDatabase::kHost, false);
    scenario.wait_for(write);
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

TEST(Takeover, ControllersFailOneAfterAnotherDownToOne) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 6;
  const auto script = [](Scenario& scenario) {
    for (uint32_t index = 0; index < 5; ++index) {
      for (uint64_t extent = 0; extent < 16; ++extent) {
        scenario.write(0, extent * kBlocksPerExtent + index);
      }
      scenario.destroy_node(scenario.get_nodes()[index]);
      scenario.wait_for_eviction(scenario.get_nodes()[index]);
      scenario.poll_until("every slice is mirrored or clean",
                          [&] { return scenario.is_mirrored_or_clean(); });
    }
    scenario.read_back(scenario.volume);
    scenario.destroy_node(scenario.get_nodes()[5]);
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

TEST(Takeover, SliceIsMarkedCleanOnlyOnceItIsDestaged) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 2;
  const auto script = [](Scenario& scenario) {
    for (uint64_t block = 0; block < 48; block += 12) scenario.write(0, block, 12);
    Disk& disk = scenario.get_replica(0).get_disks().front();
    disk.get_options() = {.min_delay = 10ms, .max_delay = 10ms};
    scenario.destroy_node(scenario.get_mirror());
    scenario.wait_until("the slice is clean", [&] { return !scenario.get_slice().may_be_dirty; });
    scenario.destroy_node(scenario.get_home());
    disk.get_options() = {};
    scenario.start_all();
    scenario.read_back(scenario.volume);
    scenario.check_history();
  };
  run_scenario("destage_before_clean", script, options);
}

TEST(Takeover, LateProposalDoesNotMarkADirtySliceClean) {
  run_scenario("map.conditional_on_epoch", [](Scenario& scenario) {
    const Slice earlier = scenario.get_slice();
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    home.set_proposals_held(true);
    mirror.kill();
    scenario.wait_for_eviction(mirror);
    scenario.propose(make_clean_transition(earlier.first_key, earlier.epoch));
    scenario.run_for(kFailureTimeout);
    scenario.destroy_node(home);
    scenario.start_all();
    scenario.read(1);
    scenario.finish_scenario();
  });
}

// Fills the caches of `volume`'s slices with dirty blocks, and leaves the writes in flight.
void submit_deep_queue(Scenario& scenario) {
  for (uint64_t index = 0; index < 600; ++index) {
    scenario.submit(index % 3, kWrite, index % 16 * kBlocksPerExtent + index / 16 * 4, 4);
  }
}

size_t count_down_nodes(const ClusterMap& map) {
  return std::ranges::count_if(*map.nodes, [](const auto& entry) { return !entry.second.is_up; });
}

TEST(Takeover, CrashWithFullCachesEvictsNoSecondNode) {
  run_scenario({}, [](Scenario& scenario) {
    submit_deep_queue(scenario);
    scenario.wait_for_probe("controller.request_needs_space");
    scenario.destroy_node(scenario.get_home());
    const bool has_cascade = scenario.run_until(
        [&] { return count_down_nodes(*scenario.get_map()) > 1; }, 10 * kFailureTimeout);
    Scenario::require(!has_cascade, "only one eviction");
    scenario.finish_scenario();
  });
}

TEST(Takeover, SlowMirrorLinkCausesBackPressureAndNoEviction) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.get_network().set_link_speed(scenario.get_mirror().get_host(), 1ms, 8 << 20);
    submit_deep_queue(scenario);
    const bool has_eviction = scenario.run_until(
        [&] { return count_down_nodes(*scenario.get_map()) > 0; }, 20 * kFailureTimeout);
    Scenario::require(!has_eviction, "no eviction");
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
