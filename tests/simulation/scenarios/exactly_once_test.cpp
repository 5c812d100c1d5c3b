// Retries, delayed duplicates, closed sessions, and writes that span slices.
#include <gtest/gtest.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "controller/replication/peer_messages.hpp"
#include "map/pool_placement.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"
#include "wire/pool_messages.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// Leaves a write of host 0 on its way to a forwarding controller, and returns that trap.
FrameTrap& trap_forwarded_write(Scenario& scenario, RequestPointer& write) {
  const std::string home = scenario.get_home().get_host();
  scenario.get_network().block("host-1", home);
  FrameTrap& trap = scenario.add_trap([home](const Frame& frame) {
    return match_frames(MessageType::kIoRequest, "host-1")(frame) &&
           *frame.stream.destination_host != home &&
           load_value<IoRequest>(frame.body.data()).operation == IoOperation::kWrite;
  });
  write = scenario.submit(0, kWrite);
  scenario.wait_for_trap(trap);
  return trap;
}

std::function<bool(const Frame&)> match_parts(PartOperation operation,
                                              const SimulatedNode& destination) {
  return match_part_frames(operation, {}, destination.get_host());
}

TEST(ExactlyOnce, WriteThatAForwarderDeliversLateIsNotAppliedAgain) {
  run_on_both_transports("refuse_duplicates", [](Scenario& scenario) {
    RequestPointer write;
    FrameTrap& trap = trap_forwarded_write(scenario, write);
    scenario.get_network().unblock("host-1", scenario.get_home().get_host());
    scenario.wait_for(write);
    scenario.write(0);
    scenario.release_trap(trap);
    scenario.finish_scenario();
  });
}

TEST(ExactlyOnce, WriteThatFailedForLackOfSpaceIsNotAppliedLater) {
  const auto script = [](Scenario& scenario) {
    // Otherwise that node would replace the full one.
    scenario.run_admin_request({.operation = AdminOperation::kDrainNode,
                                .name = scenario.get_spare_node(NodeRole::kPool).get_name()});
    scenario.write(1);
    DiskOptions& disk = scenario.get_replica(0).get_disks().front().get_options();
    disk = {.write_error_probability = 1, .error_code = ENOSPC};
    scenario.wait_for(scenario.submit_flush(1), ENOSPC);
    RequestPointer write;
    FrameTrap& trap = trap_forwarded_write(scenario, write);
    scenario.get_network().unblock("host-1", scenario.get_home().get_host());
    scenario.wait_for(write, ENOSPC);
    disk = {};
    scenario.run_for(20 * kFailureTimeout);
    scenario.write(1);
    scenario.swap_slice();
    scenario.release_trap(trap);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_scenario_options();
  options.may_fill_file_system = true;
  run_on_both_transports("client.cancel_failed_writes", script, options);
}

TEST(ExactlyOnce, DuplicateFromBeforeALossIsRefusedOnceTheLossIsAccepted) {
  // Each of refuse_before_loss and refuse_before_copy suffices.
  run_on_both_transports({}, [](Scenario& scenario) {
    const std::array holders{&scenario.get_home(), &scenario.get_mirror()};
    scenario.get_network().block("host-1", scenario.get_mirror().get_host());
    RequestPointer write;
    FrameTrap& trap = trap_forwarded_write(scenario, write);
    for (const SimulatedNode* holder : holders) {
      scenario.get_network().unblock("host-1", holder->get_host());
    }
    scenario.wait_for(write);
    for (SimulatedNode* holder : holders) scenario.destroy_node(*holder);
    scenario.start_all();
    scenario.wait_for(scenario.submit(1, kRead), EIO);
    // Slices are declared lost in several map versions, and get their new homes afterward.
    scenario.wait_until("every slice has a home", [&] {
      const MapPointer map = scenario.get_map();
      const Slice* slice = &map->get_slice(0);
      while (slice->home && slice->last_key != UINT64_MAX)
        slice = &map->get_slice(slice->last_key + 1);
      return slice->home.has_value();
    });
    scenario.accept_loss(scenario.volume);
    scenario.write(1);
    scenario.release_trap(trap);
    scenario.finish_scenario();
  });
}

TEST(ExactlyOnce, WriteOfARestartedHostsPreviousSessionIsRefused) {
  run_on_both_transports("refuse_closed_sessions", [](Scenario& scenario) {
    RequestPointer write;
    FrameTrap& trap = trap_forwarded_write(scenario, write);
    scenario.restart_host(0);
    scenario.open_volume(scenario.get_host(0), scenario.volume);
    scenario.write(0);
    scenario.write(0);
    scenario.release_trap(trap);
    scenario.finish_scenario();
  });
}

FrameTrap& trap_write_of_closed_session(Scenario& scenario) {
  RequestPointer write;
  FrameTrap& trap = trap_forwarded_write(scenario, write);
  scenario.restart_host(0);
  scenario.wait_for_hosts();
  scenario.write(1);
  return trap;
}

TEST(ExactlyOnce, ClosedSessionIsRefusedByTheSlicesNextHome) {
  run_on_both_transports("refuse_closed_sessions", [](Scenario& scenario) {
    FrameTrap& trap = trap_write_of_closed_session(scenario);
    scenario.swap_slice();
    scenario.release_trap(trap);
    scenario.finish_scenario();
  });
  // After a move, each of refuse_closed_sessions and refuse_before_copy suffices.
  run_on_both_transports({}, [](Scenario& scenario) {
    FrameTrap& trap = trap_write_of_closed_session(scenario);
    scenario.move_slice(scenario.get_spare_node());
    scenario.release_trap(trap);
    scenario.finish_scenario();
  });
}

TEST(ExactlyOnce, PausedHostCannotWriteAfterItsSessionIsClosed) {
  run_on_both_transports("refuse_closed_sessions", [](Scenario& scenario) {
    scenario.write(0);
    SimulatedHost& host = scenario.get_host(0);
    host.get_process().set_paused(true);
    const RequestPointer write = scenario.submit(0, kWrite);
    const size_t close_index = scenario.get_checker().begin_session_close(host.get_session_id());
    scenario.run_admin_request(
        {.operation = AdminOperation::kCloseSessions, .ids = {host.get_session_id()}});
    scenario.get_checker().end_session_close(close_index);
    scenario.write(1);
    host.get_process().set_paused(false);
    scenario.run_for(kShortDelay);
    scenario.read(1);
    scenario.wait_for(write, ESHUTDOWN);
    scenario.restart_host(0);
    scenario.finish_scenario();
  });
}

TEST(ExactlyOnce, RetryFindsTheCompletionRecordOfACleanSliceInThePool) {
  run_on_both_transports("load_completions", [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    scenario.read(0);
    FrameTrap& reply = scenario.add_trap(match_frames(MessageType::kIoReply, {}, "host-1"));
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.wait_for_trap(reply);
    scenario.get_host(0).get_process().set_paused(true);
    scenario.read(1);
    scenario.destroy_node(scenario.get_home());
    scenario.write(1);
    scenario.read(1);
    scenario.get_host(0).get_process().set_paused(false);
    scenario.wait_for(write);
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
  });
}

// Returns a trap with a duplicate of a write to kBlock that is answered and overwritten. The
// session's watermark has dropped all its completion records in that slice.
FrameTrap& trap_duplicate_without_record(Scenario& scenario) {
  scenario.split_slice();
  scenario.read(0);
  RequestPointer write;
  FrameTrap& trap = trap_forwarded_write(scenario, write);
  scenario.get_network().unblock("host-1", scenario.get_home().get_host());
  scenario.wait_for(write);
  scenario.write(0, kBlock - 1);
  scenario.write(1);
  return trap;
}

TEST(ExactlyOnce, NewCopyRefusesADuplicateWhoseRecordWasDropped) {
  run_on_both_transports("refuse_before_copy", [](Scenario& scenario) {
    FrameTrap& trap = trap_duplicate_without_record(scenario);
    scenario.move_slice(scenario.get_spare_node());
    scenario.read(1);
    scenario.release_trap(trap);
    scenario.finish_scenario();
  });
}

TEST(ExactlyOnce, ForwarderRefusesADuplicateThatIsOlderThanTheMirror) {
  run_on_both_transports("refuse_before_mirror", [](Scenario& scenario) {
    FrameTrap& trap = trap_duplicate_without_record(scenario);
    scenario.start_copy(scenario.get_spare_node());
    scenario.wait_until("the copy is in sync", [&] { return !scenario.get_slice().syncing; });
    scenario.run_for(kShortDelay);
    FrameTrap& second_hop = scenario.add_trap([](const Frame& frame) {
      return frame.header.type == MessageType::kIoRequest &&
             load_value<IoRequest>(frame.body.data()).hop_count == 1;
    });
    scenario.release_trap(trap);
    scenario.run_for(kShortDelay);
    scenario.swap_slice();
    scenario.run_for(kShortDelay);
    scenario.release_trap(second_hop);
    scenario.finish_scenario();
  });
}

TEST(ExactlyOnce, HomeThatLoadsFromThePoolRefusesADuplicateWhoseRecordWasDropped) {
  const auto script = [](Scenario& scenario) {
    FrameTrap& trap = trap_duplicate_without_record(scenario);
    const std::array holders{&scenario.get_home(), &scenario.get_mirror()};
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    for (SimulatedNode* holder : holders) scenario.destroy_node(*holder);
    scenario.read(1);
    scenario.release_trap(trap);
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
  };
  // With one survivor, the other slice's records would bring it the watermark.
  ClusterOptions options = make_scenario_options();
  options.controller_count = 5;
  run_on_both_transports("refuse_before_copy", script, options);
}

TEST(ExactlyOnce, StopSendsNoMetadataOfSessionsThatDidNotWriteToASlice) {
  ClusterOptions options = make_scenario_options();
  options.host_count = 8;
  options.control.base_slice_count = 64;
  const auto script = [](Scenario& scenario) {
    for (size_t index = 0; index < 8; ++index) scenario.write(index);
    size_t other_slice_write_count = 0;
    scenario.add_trap([&](const Frame& frame) {
      other_slice_write_count += frame.header.type == MessageType::kPoolWrite &&
                                 load_value<PoolWriteRequest>(frame.body.data()).slice_key !=
                                     scenario.get_slice().first_key;
      return false;
    });
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    Scenario::require(other_slice_write_count == 0, "pool writes only for the written slice");
    scenario.empty_caches();
    scenario.finish_scenario();
  };
  run_on_both_transports({}, script, options);
}

TEST(ExactlyOnce, SessionsOpenedTogetherHaveDifferentIds) {
  ClusterOptions options = make_scenario_options();
  options.host_count = 8;
  const auto script = [](Scenario& scenario) {
    for (size_t index = 0; index < 8; ++index) scenario.restart_host(index);
    scenario.wait_for_hosts();
    for (size_t index = 0; index < 8; ++index) scenario.write(index, index);
    scenario.finish_scenario();
  };
  run_on_both_transports("map.unique_session_ids", script, options);
}

TEST(SpanningWrite, NoPartIsVisibleUntilAllAreWritten) {
  run_on_both_transports("wait_for_locks", [](Scenario& scenario) {
    FrameTrap& trap =
        scenario.add_trap(match_parts(PartOperation::kLockAndApply, scenario.get_home(kNextBlock)));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    scenario.submit(1, kRead, kBlock);
    scenario.run_for(kShortDelay);
    scenario.submit(1, kRead, kNextBlock);
    scenario.run_for(kShortDelay);
    scenario.finish_scenario();
  });
}

TEST(SpanningWrite, CompletesBeforeTheCloseOfItsSessionReturns) {
  run_with_both_write_kinds("control.close_barrier", [&](std::string_view rule) {
    run_on_both_transports(rule, [](Scenario& scenario) {
      FrameTrap& trap = scenario.add_trap(
          match_parts(PartOperation::kLockAndApply, scenario.get_home(kNextBlock)));
      scenario.submit(0, kWrite, kBlock, 2);
      scenario.wait_for_trap(trap);
      scenario.restart_host(0);
      scenario.run_for(3 * kShortDelay);
      const bool was_closed_early = scenario.get_host(0).is_ready();
      if (was_closed_early) scenario.write(0, kNextBlock);
      scenario.release_trap(trap);
      scenario.wait_for_hosts();
      scenario.read(1, kBlock);
      scenario.read(1, kNextBlock);
      scenario.write(0, kNextBlock);
      scenario.finish_scenario();
      Scenario::require(!was_closed_early, "that the close waits for the intent");
    });
  });
}

TEST(SpanningWrite, DelayedPartOfAReplacedCoordinatorIsRefused) {
  const auto script = [](Scenario& scenario) {
    FrameTrap& trap =
        scenario.add_trap(match_parts(PartOperation::kLockAndApply, scenario.get_home(kNextBlock)));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    scenario.swap_slice();
    scenario.run_for(2 * kShortDelay);
    scenario.submit(1, kWrite, kNextBlock);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.run_for(kShortDelay);
    scenario.wait_for(write);
    scenario.finish_scenario();
  };
  run_with_both_write_kinds("refuse_stale_parts", [&](std::string_view rule) {
    run_on_both_transports(rule, script, make_scenario_options(), RuleKind::kLiveness);
  });
}

TEST(SpanningWrite, ResumedIntentDoesNotRewriteAnUnlockedPart) {
  run_on_both_transports("apply_only_under_anchor_lock", [](Scenario& scenario) {
    SimulatedNode& coordinator = scenario.get_home();
    const SimulatedNode& participant = scenario.get_home(kNextBlock);
    FrameTrap& unlock = scenario.add_trap(match_parts(PartOperation::kUnlock, participant));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(unlock);
    coordinator.get_process().set_paused(true);
    scenario.release_trap(unlock);
    scenario.submit(1, kWrite, kNextBlock);
    scenario.run_for(kShortDelay);
    scenario.destroy_node(coordinator);
    scenario.restart_host(0);
    scenario.finish_scenario();
  });
}

void delay_part_of_lost_intent(Scenario& scenario, bool is_accepted_first) {
  // Without mirrors the held stream carries only the part, and no slice gets a new epoch.
  scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
  FrameTrap& trap =
      scenario.add_trap(match_parts(PartOperation::kLockAndApply, scenario.get_home(kNextBlock)));
  const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
  scenario.wait_for_trap(trap);
  for (const size_t index : {0, 1}) scenario.destroy_node(scenario.get_replica(index));
  scenario.start_all();
  scenario.wait_for(write, EIO);
  if (is_accepted_first) scenario.restore_volume(scenario.volume);
  const RequestPointer rewrite = scenario.submit(1, kWrite, kNextBlock);
  scenario.wait_for(rewrite);
  scenario.release_trap(trap);
  scenario.run_for(kShortDelay);
  if (!is_accepted_first) scenario.restore_volume(scenario.volume);
  const RequestPointer read = scenario.submit(1, kRead, kNextBlock);
  scenario.wait_for(read);
  // The history checker lets a failed write take effect at any time.
  if (read->data != rewrite->data) throw SimulationFailure("a lost write replaced a later one");
  scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
  scenario.finish_scenario();
}

TEST(SpanningWrite, DelayedPartOfAnIntentThatThePoolLostIsRefused) {
  run_with_both_write_kinds("refuse_lost_parts", [&](std::string_view rule) {
    run_on_both_transports(rule, [](Scenario& scenario) {
      // kNextBlock must survive the loss, so it needs a replica on the third pool node.
      while (find_pool_replica(scenario.get_map()->get_base_slice(scenario.get_key(kNextBlock)),
                               scenario.get_shard(scenario.get_spare_node(NodeRole::kPool))) ==
             nullptr) {
        scenario.use_new_volume(WritePolicy::kWriteBack);
      }
      delay_part_of_lost_intent(scenario, /*is_accepted_first=*/false);
    });
  });
  run_on_both_transports({}, [](Scenario& scenario) {
    delay_part_of_lost_intent(scenario, /*is_accepted_first=*/true);
  });
}

TEST(SpanningWrite, LockOnTheReplicaThatSurvivedALossDoesNotReturn) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 6;
  const auto script = [](Scenario& scenario) {
    const auto list_replicas = [&](uint64_t block) {
      return scenario.get_map()->get_base_slice(scenario.get_key(block)).pool_replicas;
    };
    // The anchor's base slice must survive.
    while (find_pool_replica(scenario.get_map()->get_base_slice(scenario.get_key()),
                             list_replicas(kNextBlock)[1].shard) != nullptr) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
    }
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    FrameTrap& unlock =
        scenario.add_trap(match_parts(PartOperation::kUnlock, scenario.get_home(kNextBlock)));
    scenario.write(0, kBlock, 2);
    scenario.wait_for_trap(unlock);
    for (SimulatedNode& node : scenario.get_nodes()) node.set_proposals_held(!node.is_controller());
    SimulatedNode& survivor = scenario.get_node(list_replicas(kNextBlock)[0].shard);
    survivor.kill();
    scenario.wait_for_eviction(survivor);
    scenario.release_trap(unlock);
    scenario.run_for(kFailureTimeout);
    for (const PoolReplica& replica : list_replicas(kNextBlock)) {
      if (replica.state != ReplicaState::kRetained) {
        scenario.destroy_node(scenario.get_node(replica.shard));
      }
    }
    scenario.destroy_node(scenario.get_home(kNextBlock));
    scenario.start_all();
    for (SimulatedNode& node : scenario.get_nodes()) node.set_proposals_held(false);
    scenario.wait_for(scenario.submit(1, kRead, kNextBlock), EIO);
    scenario.restore_volume(scenario.volume);
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
  };
  run_on_both_transports({}, script, options);
  missing_rule = "release_lost_locks";
  run_on_both_transports("skip_locks_before_loss", script, options, RuleKind::kLiveness);
  missing_rule = {};
}

TEST(SpanningWrite, ResumedPartDoesNotOverwriteARangeWhoseLossWasAccepted) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 6;
  const auto script = [](Scenario& scenario) {
    const auto list_copies = [&] {
      const Slice anchor = scenario.get_slice();
      const Slice part = scenario.get_slice(kNextBlock);
      return std::array{anchor.mirror->shard.node, anchor.home->shard.node, part.home->shard.node,
                        part.mirror->shard.node};
    };
    for (auto nodes = list_copies(); std::set(nodes.begin(), nodes.end()).size() < 4;
         nodes = list_copies()) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
    }
    const std::string anchor_host = scenario.get_home().get_host();
    FrameTrap& last_part =
        scenario.add_trap(match_part_at(PartOperation::kLockAndApply, kNextBlock));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(last_part);
    FrameTrap& reply = scenario.add_trap(
        match_frames(MessageType::kIoReply, scenario.get_home(kNextBlock).get_host(), anchor_host));
    scenario.release_trap(last_part);
    scenario.wait_for_trap(reply);
    // The write is acknowledged, but the anchor's mirror never sees the unlock.
    FrameTrap& unlock = scenario.add_trap(match_frames(MessageType::kMirrorRecord, anchor_host));
    scenario.release_trap(reply);
    scenario.wait_for(write);
    scenario.wait_for_trap(unlock);

    FrameTrap& parts = scenario.add_trap([](const Frame& frame) {
      return match_frames(MessageType::kPartRequest)(frame) &&
             load_value<PartHeader>(frame.body.data() + sizeof(IoRequest)).operation ==
                 PartOperation::kLockAndApply;
    });
    const auto nodes = list_copies();
    for (const NodeId node : std::span(nodes).subspan(1)) {
      scenario.destroy_node(scenario.get_node(ShardId{node, 0}));
    }
    scenario.start_all();
    scenario.wait_for(scenario.submit(1, kRead, kNextBlock), EIO);
    scenario.wait_until("every loss is known", [&] {
      return std::ranges::all_of(scenario.get_map()->get_slices(),
                                 [](const Slice& slice) { return slice.home.has_value(); });
    });
    scenario.accept_loss(scenario.volume);
    const RequestPointer rewrite = scenario.submit(1, kWrite, kNextBlock);
    scenario.run_for(kFailureTimeout);
    scenario.release_trap(parts);
    scenario.wait_for(rewrite);
    scenario.read(2);
    scenario.read(2, kNextBlock);
    scenario.finish_scenario();
  };
  run_on_both_transports("skip_lost_parts", script, options);
  run_with_unstaged_writes([&] { run_on_both_transports({}, script, options); });
}

TEST(SpanningWrite, RecoveryKeepsTheLockOfATrimThatReachedThePool) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 6;
  const auto script = [](Scenario& scenario) {
    constexpr uint64_t kLastBlock = kNextBlock + kBlocksPerExtent;
    const auto is_separate = [&](uint64_t block) {
      const Slice part = scenario.get_slice(kNextBlock);
      return !has_copy_on_node(scenario.get_slice(block), part.home->shard.node) &&
             !has_copy_on_node(scenario.get_slice(block), part.mirror->shard.node);
    };
    while (!is_separate(kBlock) || !is_separate(kLastBlock)) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
    }
    for (const uint64_t block : {kNextBlock, kLastBlock}) scenario.write(0, block);
    SimulatedNode& home = scenario.get_home(kNextBlock);
    SimulatedNode& mirror = scenario.get_node(scenario.get_slice(kNextBlock).mirror->shard);

    // The lock is logged between two trims, and none commits. A new epoch sends both to the pool.
    FrameTrap& reply =
        scenario.add_trap(match_frames(MessageType::kPoolReply, {}, home.get_host()));
    scenario.submit(0, kTrim, kNextBlock + 1);
    scenario.run_for(kShortDelay);
    scenario.submit(1, kTrim, kBlock, kBlocksPerExtent + 2);
    scenario.run_for(kShortDelay);
    scenario.propose(make_forced_split({scenario.get_key(kLastBlock - 1)}));
    scenario.run_for(3 * kShortDelay);
    FrameTrap& parts = scenario.add_trap(match_frames(MessageType::kPartRequest));
    home.kill();
    scenario.destroy_node(mirror);
    scenario.release_trap(reply);
    scenario.start_all();
    scenario.wait_until("the slice has recovered", [&] {
      const Slice slice = scenario.get_slice(kNextBlock);
      return slice.home && !slice.may_be_dirty;
    });
    scenario.submit(2, kRead, kNextBlock);
    scenario.run_for(4 * kShortDelay);
    scenario.submit(2, kRead, kLastBlock);
    scenario.run_for(kShortDelay);
    scenario.release_trap(parts);
    scenario.finish_scenario();
  };
  run_with_both_write_kinds("share_before_write_through", [&](std::string_view rule) {
    run_on_both_transports(rule, script, options);
  });
}

TEST(SpanningWrite, MissingPayloadIsALossInsteadOfZeros) {
  run_on_both_transports("require_payload", [](Scenario& scenario) {
    scenario.write(0, kNextBlock);
    scenario.get_checker().allow_pool_loss(scenario.get_key());
    FrameTrap& trap =
        scenario.add_trap(match_parts(PartOperation::kLockAndApply, scenario.get_home(kNextBlock)));
    const std::string_view rule = std::exchange(test_hooks.disabled_rule, "store_payload");
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    test_hooks.disabled_rule = rule;
    scenario.destroy_node(scenario.get_home());
    scenario.wait_for_requests();
    scenario.submit(1, kRead, kNextBlock);
    scenario.wait_for_requests();
    scenario.check_history();
    scenario.wait_for(scenario.submit(1, kRead), EIO);
    scenario.start_all();
    scenario.restore_volume(scenario.volume);
    scenario.finish_scenario();
  });
}

TEST(SpanningWrite, VisitsOneSliceTwice) {
  ClusterOptions options = make_scenario_options();
  options.control.base_slice_count = 2;
  options.shard_cache_size = size_t{16} << 20;
  options.disk_size = uint64_t{256} << 20;
  const auto script = [](Scenario& scenario) {
    const auto get_slice_key = [&](uint64_t extent) {
      return scenario.get_slice(extent * kBlocksPerExtent).first_key;
    };
    // Slices A, B, A and B, in which one write runs A, B, A and the other B, A, B.
    uint64_t extent = 0;
    while (get_slice_key(extent) == get_slice_key(extent + 1) ||
           get_slice_key(extent) != get_slice_key(extent + 2) ||
           get_slice_key(extent + 1) != get_slice_key(extent + 3)) {
      ++extent;
    }
    const uint64_t first_block = extent * kBlocksPerExtent + kBlock;
    for (uint64_t index = 0; index < 6; ++index) {
      scenario.submit(index % 3, kWrite, first_block + index % 2 * kBlocksPerExtent - index,
                      kBlocksPerExtent + 2 + index);
    }
    scenario.wait_for_requests();
    scenario.finish_scenario();
  };
  run_on_both_transports({}, script, options);
}

}  // namespace
}  // namespace symblock::simulation
