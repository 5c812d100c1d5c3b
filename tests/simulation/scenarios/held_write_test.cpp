// The rules of hold and confirm, for writes within one slice. Host 0 has the writer that may have
// ended, and host 1 writes after that.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "map/slice_transitions.hpp"
#include "simulation/scenarios/delayed_write.hpp"
#include "simulation/scenarios/scripted_writer.hpp"
#include "wire/datagram_packet.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

uint64_t count_challenges() { return test_hooks.probe_counts["controller.write_challenged"]; }
uint64_t count_timeouts() { return test_hooks.probe_counts["controller.challenge_timeout"]; }

void run_slow_writes(std::string_view rule, const std::function<void(Scenario&)>& script,
                     RuleKind rule_kind = RuleKind::kSafety) {
  run_on_both_transports(rule, script, make_slow_write_options(), rule_kind);
}

void require_completion(Scenario& scenario, const RequestPointer& request, Duration timeout) {
  if (!scenario.run_until([&] { return request->is_complete; }, timeout)) {
    throw SimulationFailure("timeout: the request is still pending");
  }
  scenario.wait_for(request);
}

TEST(HeldWrite, SoleWriterIsChallengedOnlyWithoutEvidence) {
  run_slow_writes({}, [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    const RequestPointer write = writer.submit_held_write(writer.make_write());
    scenario.read(1);
    scenario.run_for(200ms);
    Scenario::require(!write->is_complete && count_timeouts() == 0, "a write that is still held");
    writer.confirm();
    scenario.wait_for(write);
    for (int count = 0; count < 10; ++count) scenario.wait_for(writer.submit_write());
    Scenario::require(count_challenges() == 1, "one challenge");
    scenario.finish_scenario();
  });
}

// The write was still in the front end's socket. Its session goes on sending other requests.
TEST(HeldWrite, EndedWriterReplacesNoWriteOfTheSameSession) {
  for (const std::string_view rule :
       {"confirm_senders", "identify_writers", "evidence_per_writer", "confirm_per_writer"}) {
    run_slow_writes(rule, [](Scenario& scenario) {
      ScriptedWriter ended_writer(scenario, 0);
      ScriptedWriter successor(scenario, 0);
      ended_writer.renew_evidence();
      successor.renew_evidence();
      const RequestPointer write = successor.submit_write();
      scenario.wait_for(write);
      const RequestPointer late_write = ended_writer.submit_write();
      for (int count = 0; count < 5; ++count) scenario.write(0, 0);
      scenario.run_for(kShortDelay);
      check_newest_write(scenario, write);
      ended_writer.end();
      scenario.wait_for(late_write, ECANCELED);
      check_newest_write(scenario, write);
      scenario.finish_scenario();
    });
  }
}

TEST(HeldWrite, EndedWriterReplacesNoWriteOfAnotherHome) {
  run_slow_writes("activation_is_conflict", [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    writer.renew_evidence();
    scenario.swap_slice();
    scenario.refresh_host_maps();
    const RequestPointer write = scenario.submit(1, kWrite);
    scenario.wait_for(write);
    scenario.swap_slice();
    scenario.refresh_host_maps();
    writer.submit_write();
    scenario.run_for(kShortDelay);
    check_newest_write(scenario, write);
  });
}

// Destroys the home, and returns once its mirror serves and the hosts know of that.
void fail_over_to_mirror(Scenario& scenario) {
  const SimulatedNode& mirror = scenario.get_mirror();
  scenario.destroy_node(scenario.get_home());
  scenario.wait_for_home(mirror);
  scenario.refresh_host_maps();
}

TEST(HeldWrite, EndedWriterReplacesNoWriteOfAFailedHome) {
  // As if the home had failed between a record and its barrier.
  missing_rule = "barrier_is_conflict";
  run_slow_writes("mirrored_record_is_conflict", [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    writer.renew_evidence();
    const RequestPointer write = scenario.submit(1, kWrite);
    scenario.wait_for(write);
    fail_over_to_mirror(scenario);
    writer.submit_write();
    scenario.run_for(kShortDelay);
    check_newest_write(scenario, write);
  });
  missing_rule = {};
}

TEST(HeldWrite, EndedWriterReplacesNoLongTrimOfAFailedHome) {
  run_slow_writes("barrier_is_conflict", [](Scenario& scenario) {
    // A shard with a home would record the listing itself.
    const auto is_on_mirror = [shard = scenario.get_slice().mirror->shard](const Slice& slice) {
      return slice.home->shard == shard;
    };
    scenario.propose([=](MapEditor& editor) -> Result<void> {
      for (const RoutingKey key : editor.select_slices(is_on_mirror)) {
        SYMBLOCK_CHECK(swap_home_and_mirror(editor, key));
      }
      return {};
    });
    scenario.poll_until("the mirror's shard has no home", [&] {
      return std::ranges::none_of(scenario.get_map()->get_slices(), is_on_mirror);
    });
    scenario.refresh_host_maps();
    ScriptedWriter writer(scenario, 0);
    writer.renew_evidence();
    const RequestPointer trim = scenario.submit(1, kTrim, 0, kMaxRequestSize / kBlockSize + 1);
    scenario.wait_for(trim);
    fail_over_to_mirror(scenario);
    writer.submit_write();
    scenario.run_for(4 * kShortDelay);
    check_newest_write(scenario, trim);
  });
}

// The writer answers no challenge.
TEST(HeldWrite, EvidenceOutlastsATakeoverAndTheNewMirror) {
  const auto script = [](Scenario& scenario) {
    scenario.write(1);
    ScriptedWriter writer(scenario, 0);
    writer.renew_evidence();
    fail_over_to_mirror(scenario);
    scenario.poll_until("the slice has a mirror",
                        [&] { return scenario.get_slice().mirror.has_value(); });
    require_completion(scenario, writer.submit_write(), 100ms);
    scenario.finish_scenario();
  };
  run_slow_writes("keep_evidence_valid", script, RuleKind::kLiveness);
}

TEST(HeldWrite, WriteWithoutAConflictQueuesBehindIt) {
  for (const uint64_t block_count : {1, 2}) {
    run_slow_writes("queue_behind_held_writes", [=](Scenario& scenario) {
      scenario.write(1);
      ScriptedWriter writer(scenario, 0);
      writer.submit_held_write(writer.make_write(kNextBlock - block_count, block_count));
      FrameTrap& trap = delay_confirmation(scenario, writer);
      const RequestPointer write = scenario.submit(1, kWrite);
      scenario.run_for(kShortDelay);
      scenario.release_trap(trap);
      scenario.wait_for_requests();
      check_newest_write(scenario, write);
      scenario.finish_scenario();
    });
  }
}

TEST(HeldWrite, EndedWriterCoversNoWriteOfItsSuccessor) {
  run_slow_writes("challenge_queued_writes", [](Scenario& scenario) {
    ScriptedWriter ended_writer(scenario, 0);
    ended_writer.renew_evidence();
    ScriptedWriter successor(scenario, 1);
    const RequestPointer write = successor.submit_held_write(successor.make_write());
    ended_writer.submit_write();
    scenario.run_for(kShortDelay);
    successor.confirm();
    scenario.wait_for(write);
    scenario.run_for(kShortDelay);
    check_newest_write(scenario, write);
  });
}

TEST(HeldWrite, ChallengeAndConfirmationBypassTheConnection) {
  ClusterOptions options = make_slow_write_options();
  options.datagrams = {};
  const auto script = [](Scenario& scenario) {
    // Without datagram traps, it holds only frames of the connection.
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kWriteConfirmation));
    ScriptedWriter writer(scenario, 0);
    for (int count = 0; count < 40; ++count) scenario.read(0);
    const RequestPointer write = writer.submit_held_write(writer.make_write());
    writer.confirm();
    require_completion(scenario, write, kShortDelay);
    scenario.run_for(100ms);
    Scenario::require(!test_hooks.probe_counts.contains("datagram.challenge_repeated"),
                      "an answered challenge is not repeated");
    scenario.release_trap(trap);
    scenario.finish_scenario();
  };
  run_scenario("datagram.send_challenges", script, options, RuleKind::kLiveness);
}

TEST(HeldWrite, ConnectionRepeatsTheChallengeOfALostDatagram) {
  ClusterOptions options = make_slow_write_options();
  options.datagrams = {};
  for (const PacketKind lost_kind : {PacketKind::kChallenge, PacketKind::kConfirmation}) {
    const auto script = [lost_kind](Scenario& scenario) {
      scenario.get_world().get_network().get_datagrams().set_filter([=](const Datagram& datagram) {
        return load_value<PacketHeader>(datagram.bytes.data()).kind != lost_kind;
      });
      for (int count = 0; count < 40; ++count) scenario.read(0);
      ScriptedWriter writer(scenario, 0);
      writer.answer_probes([] { return 1ms; });
      require_completion(scenario, writer.submit_write(), 100ms);
      Scenario::require(count_challenges() == 1 && count_timeouts() == 0, "one challenge");
      scenario.finish_scenario();
    };
    run_scenario("datagram.repeat_challenges", script, options, RuleKind::kLiveness);
  }
}

TEST(HeldWrite, NewEpochVoidsItsConfirmation) {
  run_slow_writes({}, [](Scenario& scenario) {
    ScriptedWriter silent_writer(scenario, 0);
    ScriptedWriter writer(scenario, 0);
    silent_writer.submit_held_write(silent_writer.make_write(kBlock - 2, 2));
    const RequestPointer write = writer.submit_held_write(writer.make_write(kBlock - 1, 2));
    writer.confirm();
    scenario.run_for(kShortDelay);
    scenario.swap_slice();
    scenario.run_for(kShortDelay);
    silent_writer.end();
    scenario.run_for(200ms);
    Scenario::require(!write->is_complete, "a second challenge");
    writer.confirm();
    scenario.wait_for(write);
    scenario.finish_scenario();
  });
}

// After a new epoch, the write of one sector waits for the rest of its block.
TEST(HeldWrite, ConfirmationOfAnEarlierChallengeIsIgnored) {
  const auto script = [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    const RequestPointer sector_write = writer.make_write();
    sector_write->length = kSectorSize;
    sector_write->data.resize(kSectorSize);
    writer.submit_held_write(sector_write);
    FrameTrap& confirmation_trap = delay_confirmation(scenario, writer);
    FrameTrap& read_trap = scenario.add_trap(match_frames(MessageType::kPoolRead));
    scenario.split_slice();
    scenario.wait_for_trap(read_trap);
    const RequestPointer write = scenario.submit(1, kWrite);
    scenario.run_for(kShortDelay);
    scenario.release_trap(read_trap);
    scenario.wait_for(write);
    scenario.run_for(kShortDelay);
    scenario.release_trap(confirmation_trap);
    scenario.run_for(kShortDelay);
    check_newest_write(scenario, write);
  };
  run_scenario("match_confirmation_to_challenge", script, make_slow_write_options());
}

TEST(HeldWrite, ForwarderRelaysItsChallenge) {
  run_on_both_transports({}, [](Scenario& scenario) {
    scenario.get_network().block(scenario.get_host(0).get_name(), scenario.get_home().get_host());
    ScriptedWriter writer(scenario, 0);
    const RequestPointer write = writer.submit_held_write(writer.make_write());
    scenario.run_for(kShortDelay);
    Scenario::require(!write->is_complete, "that the forwarder confirms nothing itself");
    writer.confirm();
    require_completion(scenario, write, kShortDelay);
    scenario.finish_scenario();
  });
}

TEST(HeldWrite, LongTrimListsItsEmptyExtent) {
  run_slow_writes("list_held_writes", [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    writer.submit_held_write(writer.make_write());
    FrameTrap& trap = delay_confirmation(scenario, writer);
    const RequestPointer trim = scenario.submit(1, kTrim, 0, kMaxRequestSize / kBlockSize + 1);
    scenario.wait_for(trim);
    scenario.release_trap(trap);
    scenario.wait_for_requests();
    check_newest_write(scenario, trim);
  });
}

TEST(CoveredWrite, DelaysNoWriteThatContainsIt) {
  for (const RequestType type : {kWrite, kTrim}) {
    const auto script = [type](Scenario& scenario) {
      ScriptedWriter writer(scenario, 0);
      const RequestPointer covered_write = writer.submit_held_write(writer.make_write());
      const RequestPointer write = scenario.submit(1, type, kBlock - 1, 2);
      require_completion(scenario, write, 4 * kShortDelay);
      require_completion(scenario, covered_write, kShortDelay);
      check_newest_write(scenario, write);
      scenario.finish_scenario();
    };
    run_slow_writes("cover_held_writes", script, RuleKind::kLiveness);
  }
}

TEST(CoveredWrite, HasNoByteOutsideTheCoveringOne) {
  for (const uint64_t length : {kSectorSize, kBlockSize}) {
    run_slow_writes("cover_only_contained_writes", [length](Scenario& scenario) {
      ScriptedWriter writer(scenario, 0);
      const uint64_t block_count = length == kBlockSize ? 2 : 1;
      writer.submit_held_write(writer.make_write(kNextBlock - block_count, block_count));
      scenario.get_host(1).submit(
          make_request(kWrite, scenario.volume, kBlock * kBlockSize, length));
      scenario.run_for(kShortDelay);
      writer.confirm();
      scenario.finish_scenario();
    });
  }
}

TEST(CoveredWrite, WithFuaIsFlushed) {
  for (const RequestType type : {kWrite, kTrim}) {
    run_slow_writes("flush_covered_write", [type](Scenario& scenario) {
      scenario.wait_for(scenario.submit_fua_write(1));
      ScriptedWriter writer(scenario, 0);
      const RequestPointer write = writer.make_write(kBlock, 1, type);
      write->is_fua = true;
      writer.submit_held_write(write);
      scenario.write(1);
      scenario.wait_for(write);
      scenario.lose_all_caches();
    });
  }
}

TEST(CoveredWrite, IsAsDurableAsAnyOther) {
  for (const WritePolicy policy : {WritePolicy::kWriteBack, WritePolicy::kWriteThrough}) {
    run_slow_writes({}, [policy](Scenario& scenario) {
      scenario.use_new_volume(policy);
      ScriptedWriter writer(scenario, 0);
      const RequestPointer write = writer.submit_held_write(writer.make_write());
      scenario.submit(1, kWrite);
      scenario.wait_for(write);
      if (policy == WritePolicy::kWriteBack) scenario.flush(0);
      scenario.lose_all_caches();
    });
  }
}

TEST(CoveredWrite, IsStoredIfTheCoveringOneIsLostWithItsHome) {
  const auto script = [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 1);
    const RequestPointer write = writer.submit_held_write(writer.make_write());
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMirrorRecord));
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.get_host(0).get_process().set_paused(true);
    scenario.run_for(kShortDelay);
    Scenario::require(test_hooks.probe_counts["controller.write_covered"] == 1, "a covered write");
    Scenario::require(!write->is_complete, "no reply before the mirror has both records");
    writer.answer_probes([] { return 0ms; });
    writer.confirm();
    scenario.destroy_node(scenario.get_home());
    scenario.wait_for(write);
    check_newest_write(scenario, write);
    scenario.restart_host(0);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_slow_write_options());
}

// Host 1 keeps writing the last of the two blocks of `write`.
void overlap_until_complete(Scenario& scenario, const RequestPointer& write, Duration timeout) {
  const Timestamp end_time = scenario.get_world().get_time() + timeout;
  while (!write->is_complete && scenario.get_world().get_time() < end_time) scenario.write(1);
}

TEST(ChallengeTimeout, SilentWriterDelaysOthersOnce) {
  for (const std::string_view rule : {"time_out_challenges", "await_silent_writer"}) {
    const auto script = [](Scenario& scenario) {
      ScriptedWriter writer(scenario, 0);
      const RequestPointer write = writer.submit_held_write(writer.make_write(kBlock - 1, 2));
      overlap_until_complete(scenario, write, 1s);
      if (count_timeouts() != 1) throw SimulationFailure("timeout: not exactly one");
      writer.answer_probes([] { return 0ms; });
      writer.confirm();
      scenario.wait_for(write);
      scenario.finish_scenario();
    };
    run_scenario(rule, script, make_slow_write_options(), RuleKind::kLiveness);
  }
}

TEST(ChallengeTimeout, SilentWriterKeepsNeitherTheCreditNorTheRequestIdsOfItsSession) {
  ClusterOptions options = make_slow_write_options();
  options.client.max_credit = kInitialCredit;
  options.client.request_id_window = 128;
  for (const std::string_view rule :
       {"time_out_challenges", "deny_challenges_of_silent_writer", "retire_id_windows"}) {
    const auto script = [](Scenario& scenario) {
      ScriptedWriter writer(scenario, 0);
      for (uint64_t block = 0; block < 64; ++block) writer.submit_write(block);
      scenario.run_for(kShortDelay);
      for (int count = 0; count < 200; ++count) {
        require_completion(scenario, scenario.submit(0, kWrite), 500ms);
      }
      writer.answer_probes([] { return 0ms; });
      writer.confirm();
      scenario.finish_scenario();
    };
    run_scenario(rule, script, options, RuleKind::kLiveness);
  }
}

TEST(ChallengeTimeout, SlowWriterDoesNotStarve) {
  const auto script = [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    writer.answer_probes([] { return 700ms; });
    const RequestPointer write = writer.submit_write(kBlock - 1, 2);
    overlap_until_complete(scenario, write, 4s);
    require_completion(scenario, write, 0s);
    scenario.finish_scenario();
  };
  run_scenario("double_challenge_timeout", script, make_slow_write_options(), RuleKind::kLiveness);
}

TEST(ChallengeTimeout, ClosedConnectionNeedsNone) {
  for (const uint64_t first_block : {kBlock - 1, kBlock}) {
    const auto script = [first_block](Scenario& scenario) {
      ScriptedWriter writer(scenario, 0);
      writer.submit_held_write(writer.make_write(first_block, 2));
      const RequestPointer write = scenario.submit(1, kWrite);
      scenario.get_host(0).kill();
      require_completion(scenario, write, 4 * kShortDelay);
      scenario.finish_scenario();
    };
    // A tick drops the other requests of a closed connection, except those of intents.
    run_slow_writes(first_block == kBlock ? "fail_challenges_at_close" : "", script,
                    RuleKind::kLiveness);
  }
}

TEST(HeldWrite, DelaysNoOtherWhileItWaitsForThePool) {
  const auto script = [](Scenario& scenario) {
    scenario.write(1);
    ScriptedWriter writer(scenario, 0);
    const RequestPointer write = writer.make_write(kBlock - 1, 2);
    write->is_fua = true;
    writer.submit_held_write(write);
    const std::array replicas{&scenario.get_replica(0), &scenario.get_replica(1)};
    for (SimulatedNode* replica : replicas) replica->kill();
    for (SimulatedNode* replica : replicas) scenario.wait_for_eviction(*replica);
    scenario.run_for(kShortDelay);
    writer.answer_probes([] { return 0ms; });
    writer.confirm();
    scenario.run_for(kShortDelay);
    scenario.write(1);
    scenario.finish_scenario();
  };
  run_scenario("waiting_write_leaves_queue", script, make_slow_write_options(),
               RuleKind::kLiveness);
}

// Each host keeps writing for a second, and each has another round trip time.
TEST(HeldWrite, WritesOfSharedBlocksAreSentOnceAndChallengedAtMostOnce) {
  constexpr size_t kHostCount = 8;
  ClusterOptions options = make_slow_write_options();
  options.host_count = kHostCount;
  for (const bool is_fua : {false, true}) {
    for (const uint64_t offset_count : {1, 3}) {
      const auto script = [=](Scenario& scenario) {
        for (size_t index = 0; index < kHostCount; ++index) {
          scenario.write(index);
          scenario.get_network().set_link_speed(scenario.get_host(index).get_name(),
                                                5ms + index * 4ms, 0);
        }
        constexpr uint64_t kWriteCount = 200;
        const uint64_t initial_count = count_challenges();
        for (uint64_t index = 0; index < kWriteCount; ++index) {
          const uint64_t block = kBlock - 1 - index % offset_count;
          is_fua ? scenario.submit_fua_write(index % kHostCount, block, 2)
                 : scenario.submit(index % kHostCount, kWrite, block, 2);
          scenario.run_for(5ms);
        }
        scenario.wait_for_requests();
        Scenario::require(count_challenges() - initial_count <= kWriteCount, "one challenge each");
        Scenario::require(test_hooks.probe_counts["client.write_unconfirmed"] == 0, "no refusal");
        scenario.finish_scenario();
      };
      run_scenario({}, script, options);
    }
  }
}

}  // namespace
}  // namespace symblock::simulation
