// Host 0 is a library process that stops with a write in flight, and host 1 is its successor.
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/delayed_write.hpp"
#include "simulation/scenarios/hot_range.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// Hosts with the same `library_id` are queues of one process.
void start_library(Scenario& scenario, size_t host_index, WriterId library_id = 0) {
  scenario.get_host(host_index).enable_library_mode(library_id != 0 ? library_id : host_index + 1);
  scenario.restart_host(host_index);
  scenario.open_volume(scenario.get_host(host_index), scenario.volume);
}

// Leaves a write of the paused host 0 in the network.
FrameTrap& delay_write(Scenario& scenario, bool is_forwarded) {
  start_library(scenario, 0);
  scenario.write(0);
  const std::string host = scenario.get_host(0).get_name();
  const std::string home = scenario.get_home().get_host();
  if (is_forwarded) scenario.get_network().block(host, home);
  FrameTrap& trap = scenario.add_trap([=](const Frame& frame) {
    return match_frames(MessageType::kIoRequest, host)(frame) &&
           (*frame.stream.destination_host != home) == is_forwarded &&
           load_value<IoRequest>(frame.body.data()).operation == IoOperation::kWrite;
  });
  scenario.submit(0, kWrite);
  scenario.wait_for_trap(trap);
  scenario.get_host(0).get_process().set_paused(true);
  return trap;
}

RequestPointer submit_successor_write(Scenario& scenario, uint64_t block) {
  record_process_end(scenario);
  start_library(scenario, 1);
  return scenario.submit(1, kWrite, block);
}

TEST(LibraryRestart, DelayedWriteDoesNotReplaceTheSuccessors) {
  for (const bool is_forwarded : {false, true}) {
    run_on_both_transports("confirm_senders", [is_forwarded](Scenario& scenario) {
      FrameTrap& trap = delay_write(scenario, is_forwarded);
      scenario.wait_for(submit_successor_write(scenario, kBlock));
      scenario.release_trap(trap);
      scenario.run_for(kShortDelay);
      scenario.restart_host(0);
      scenario.finish_scenario();
    });
  }
}

// The ended process has only relayed times of the home, which then restarts with another clock.
TEST(LibraryRestart, RelayedTimeIsNoEvidenceAfterALaterWriteOrARestart) {
  for (const bool is_restarted : {false, true}) {
    run_scenario("confirm_senders", [is_restarted](Scenario& scenario) {
      SimulatedNode& home = scenario.get_home();
      start_library(scenario, 0);
      scenario.get_network().block("host-1", home.get_host());
      for (uint64_t extent = 1; extent < 32; ++extent) {
        scenario.write(2, extent * kBlocksPerExtent);
        scenario.write(0, kNextBlock);
      }
      FrameTrap& trap = scenario.add_trap([&](const Frame& frame) {
        return match_frames(MessageType::kIoRequest, "host-1")(frame) &&
               *frame.stream.destination_host != home.get_host() &&
               load_value<IoRequest>(frame.body.data()).shard_time != 0;
      });
      scenario.submit(0, kWrite);
      scenario.wait_for_trap(trap);
      scenario.get_host(0).get_process().set_paused(true);
      scenario.wait_for(submit_successor_write(scenario, kBlock));
      if (is_restarted) {
        scenario.destroy_node(home);
        scenario.wait_for_eviction(home);
        home.start();
        scenario.wait_for_quiescence();
        if (&scenario.get_mirror() == &home) scenario.swap_slice();
        if (&scenario.get_home() != &home) scenario.move_slice(home);
      }
      scenario.release_trap(trap);
      scenario.run_for(kShortDelay);
      scenario.restart_host(0);
      scenario.finish_scenario();
    });
  }
}

TEST(LibraryRestart, DelayedPartDoesNotReplaceTheSuccessorsWrite) {
  for (const bool is_coordinator_destroyed : {false, true}) {
    // A takeover undoes a write whose parts are not all staged.
    const std::string_view rule = is_coordinator_destroyed ? "" : "confirm_senders";
    run_on_both_transports(rule, [=](Scenario& scenario) {
      start_library(scenario, 0);
      FrameTrap& trap = scenario.add_trap(
          match_frames(MessageType::kPartRequest, {}, scenario.get_home(kNextBlock).get_host()));
      scenario.submit(0, kWrite, kBlock, 2);
      scenario.wait_for_trap(trap);
      scenario.get_host(0).get_process().set_paused(true);
      const RequestPointer write = submit_successor_write(scenario, kNextBlock);
      scenario.run_for(kShortDelay);
      if (is_coordinator_destroyed) {
        scenario.destroy_node(scenario.get_home());
      } else {
        scenario.release_trap(trap);
      }
      scenario.wait_for(write);
      scenario.restart_host(0);
      scenario.finish_scenario();
    });
  }
}

TEST(LibraryRestart, DelayedWriteDoesNotReplaceThatOfAnOlderSession) {
  for (const bool is_library : {false, true}) {
    for (const bool is_forwarded : {false, true}) {
      run_on_both_transports("confirm_senders", [=](Scenario& scenario) {
        if (is_library) start_library(scenario, 1);
        FrameTrap& trap = delay_write(scenario, is_forwarded);
        record_process_end(scenario);
        scenario.write(1);
        scenario.release_trap(trap);
        scenario.run_for(kShortDelay);
        scenario.restart_host(0);
        scenario.finish_scenario();
      });
    }
  }
}

TEST(LibraryRestart, DelayedWriteDoesNotReplaceATrimThatSkipsItsEmptyExtent) {
  run_on_both_transports("listing_is_write", [](Scenario& scenario) {
    start_library(scenario, 0);
    scenario.read(0);  // Gets the home's shard_time.
    FrameTrap& trap = add_write_trap(scenario);
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.get_host(0).get_process().set_paused(true);
    record_process_end(scenario);
    scenario.wait_for(scenario.submit(1, kTrim, 0, kMaxRequestSize / kBlockSize + 1));
    scenario.release_trap(trap);
    scenario.run_for(kShortDelay);
    scenario.restart_host(0);
    scenario.finish_scenario();
  });
}

void write_hot_block(Scenario& scenario, size_t host_index) {
  for (int count = 0; count < 20; ++count) {
    for (int index = 0; index < 3; ++index) scenario.submit(host_index, kWrite);
    scenario.wait_for_requests();
    scenario.run_for(kShortDelay);
  }
}

// The block count of a write that no write of its last block covers.
constexpr uint64_t kUncoveredBlockCount = 2;

RequestPointer submit_write_up_to(Scenario& scenario, uint64_t last_block, uint64_t block_count) {
  return scenario.submit(0, kWrite, last_block + 1 - block_count, block_count);
}

// Holds the next write or confirmation of host 0.
FrameTrap& add_write_message_trap(Scenario& scenario) {
  const std::string host = scenario.get_host(0).get_name();
  return scenario.add_trap([host](const Frame& frame) {
    return match_frames(MessageType::kWriteConfirmation, host)(frame) ||
           (match_frames(MessageType::kIoRequest, host)(frame) &&
            load_value<IoRequest>(frame.body.data()).operation == IoOperation::kWrite);
  });
}

// Returns the trap of the confirmation of a write of host 0 that host 1 has overtaken.
FrameTrap& delay_racing_write(Scenario& scenario, uint64_t block, uint64_t block_count = 1) {
  scenario.write(0, block);
  submit_write_up_to(scenario, block, block_count);
  FrameTrap& write_trap = add_write_trap(scenario);
  scenario.wait_for_trap(write_trap);
  scenario.write(1, block);
  scenario.release_trap(write_trap);
  FrameTrap& trap = add_write_message_trap(scenario);
  scenario.wait_for_trap(trap);
  return trap;
}

// Ends host 0, whose write `trap` holds until host 1 has written kBlock.
void write_after_process_end(Scenario& scenario, FrameTrap& trap) {
  scenario.get_host(0).get_process().set_paused(true);
  record_process_end(scenario);
  scenario.write(1);
  scenario.release_trap(trap);
  scenario.run_for(2 * kShortDelay);
  scenario.restart_host(0);
  scenario.finish_scenario();
}

TEST(LibraryRestart, RaceForAnotherBlockDoesNotExemptAHotBlock) {
  const auto script = [](Scenario& scenario) {
    scenario.release_trap(delay_racing_write(scenario, 0));
    write_hot_block(scenario, 0);
    FrameTrap& trap = add_write_trap(scenario);
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    write_after_process_end(scenario, trap);
  };
  run_scenario({}, script, make_hot_range_options(2));
}

// Holds a write of host 0 to `block` and each of its later messages during `action`, and returns
// their number.
uint32_t count_write_messages(Scenario& scenario, uint64_t block,
                              const std::function<void()>& action, uint64_t block_count = 1) {
  const RequestPointer write = submit_write_up_to(scenario, block, block_count);
  uint32_t message_count = 0;
  FrameTrap* trap = &add_write_message_trap(scenario);
  while (!write->is_complete) {
    Scenario::require(++message_count < 10, "a write that does not starve");
    scenario.wait_for_trap(*trap);
    action();
    scenario.release_trap(*trap);
    trap = &add_write_message_trap(scenario);
    scenario.run_for(kShortDelay);
  }
  scenario.release_trap(*trap);
  return message_count;
}

// The trims begin or end in the write's extent, or are far from it.
TEST(LibraryRestart, LongTrimOfOtherBlocksCausesNoRefusal) {
  constexpr uint64_t kTrimBlockCount = kMaxRequestSize / kBlockSize + 1;
  constexpr uint64_t kWrittenBlock = kTrimBlockCount + 2 * kBlocksPerExtent;
  for (const uint64_t first_block :
       {uint64_t{0}, kWrittenBlock - kTrimBlockCount, kWrittenBlock + 1}) {
    const auto script = [=](Scenario& scenario) {
      for (const size_t host_index : {1, 0}) scenario.write(host_index, kWrittenBlock);
      const auto trim_blocks = [&] {
        scenario.wait_for(scenario.submit(1, kTrim, first_block, kTrimBlockCount));
      };
      Scenario::require(count_write_messages(scenario, kWrittenBlock, trim_blocks) <= 2 &&
                            test_hooks.probe_counts["client.write_unconfirmed"] == 0,
                        "one attempt and at most one challenge");
    };
    run_scenario({}, script, make_slow_write_options());
  }
}

TEST(LibraryRestart, SoleWriterOfOtherBlocksCausesOnlyOneChallenge) {
  const auto script = [](Scenario& scenario) {
    const auto write_other_block = [&] { scenario.write(1, kBlock - 1); };
    write_other_block();
    Scenario::require(count_write_messages(scenario, kBlock, write_other_block) <= 2,
                      "at most one challenge");
  };
  run_scenario({}, script, make_slow_write_options());
}

void write_against_new_sessions(uint64_t block_count, Scenario& scenario) {
  const auto write_in_new_session = [&] {
    start_library(scenario, 1);
    const RequestPointer write = scenario.submit(1, kWrite);
    scenario.run_until([&] { return write->is_complete; }, kShortDelay);
  };
  Scenario::require(count_write_messages(scenario, kBlock, write_in_new_session, block_count) == 2,
                    "one attempt and one challenge");
  scenario.finish_scenario();
}

TEST(LibraryRestart, NewSessionsDoNotStarveAWriteOfTheirBlocks) {
  run_scenario({}, std::bind_front(write_against_new_sessions, 1), make_slow_write_options());
}

TEST(LibraryRestart, NewSessionsDoNotStarveAWriteThatTheyOverlapPartly) {
  run_scenario({}, std::bind_front(write_against_new_sessions, kUncoveredBlockCount),
               make_slow_write_options());
}

TEST(LibraryRestart, LockOfTheSameProcessCausesNoRefusal) {
  run_scenario({}, [](Scenario& scenario) {
    for (const size_t host_index : {0, 1}) {
      start_library(scenario, host_index, 1);
      scenario.write(host_index, kBlock, 2);
    }
    scenario.write(1, kNextBlock);  // Gets the shard_time of the second home.
    const uint64_t& challenge_count = test_hooks.probe_counts["controller.write_challenged"];
    const uint64_t initial_challenge_count = challenge_count;
    FrameTrap& trap = scenario.add_trap(
        match_frames(MessageType::kPartRequest, {}, scenario.get_home(kNextBlock).get_host()));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    const uint64_t& refusal_count = test_hooks.probe_counts["client.write_unconfirmed"];
    const uint64_t initial_count = refusal_count;
    scenario.submit(1, kWrite, kBlock, 2);
    scenario.submit(1, kWrite, kBlock);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.wait_for_requests();
    scenario.write(1, kNextBlock);
    Scenario::require(refusal_count == initial_count, "no refusal");
    Scenario::require(challenge_count == initial_challenge_count + 2,
                      "challenges only of the two writes across slices");
    scenario.finish_scenario();
  });
}

// The hosts have written the hot block only one after the other.
TEST(LibraryRestart, SuccessorsWriteDoesNotFollowADelayedLeader) {
  const auto script = [](Scenario& scenario) {
    for (const size_t host_index : {1, 0}) write_hot_block(scenario, host_index);
    // The next writes wait for the combining interval of this one.
    scenario.write(0);
    FrameTrap& trap = add_write_trap(scenario);
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.get_host(0).get_process().set_paused(true);
    record_process_end(scenario);
    const RequestPointer write = scenario.submit(1, kWrite);
    scenario.run_for(2ms);
    scenario.release_trap(trap);
    scenario.wait_for(write);
    scenario.restart_host(0);
    scenario.finish_scenario();
  };
  run_scenario("leader_with_other_writers_conflicts", script, make_hot_range_options(2));
}

TEST(LibraryRestart, RacingWriteDoesNotReplaceThatOfANewSession) {
  for (const bool is_slice_swapped : {false, true}) {
    const auto script = [=](Scenario& scenario) {
      FrameTrap& trap = delay_racing_write(scenario, kBlock, kUncoveredBlockCount);
      scenario.get_host(0).get_process().set_paused(true);
      if (is_slice_swapped) scenario.swap_slice();
      scenario.wait_for(submit_successor_write(scenario, kBlock));
      if (is_slice_swapped) scenario.swap_slice();
      scenario.run_for(kShortDelay);
      scenario.release_trap(trap);
      scenario.run_for(kShortDelay);
      scenario.restart_host(0);
      scenario.finish_scenario();
    };
    run_scenario({}, script);
  }
}

TEST(LibraryRestart, RacingWriteDoesNotReplaceThatOfANewSessionWithEvidence) {
  run_scenario("queue_behind_held_writes", [](Scenario& scenario) {
    FrameTrap& trap = delay_racing_write(scenario, kBlock, kUncoveredBlockCount);
    start_library(scenario, 1);
    scenario.read(1);  // Gets the home's shard_time.
    write_after_process_end(scenario, trap);
  });
}

TEST(LibraryRestart, RacingWriteDoesNotReplaceThatOfAnOlderSession) {
  const auto script = [](Scenario& scenario) {
    write_after_process_end(scenario, delay_racing_write(scenario, kBlock));
  };
  run_scenario("queue_behind_held_writes", script);
}

TEST(LibraryRestart, RacingWriteDoesNotReplaceThatOfAnOlderSessionToSomeOfItsBlocks) {
  const auto script = [](Scenario& scenario) {
    write_after_process_end(scenario, delay_racing_write(scenario, kBlock, kUncoveredBlockCount));
  };
  run_scenario("queue_behind_held_writes", script);
}

TEST(LibraryRestart, WriteThatMetTwoMovesDoesNotReplaceThatOfAnOlderSession) {
  const auto script = [](bool has_evidence, Scenario& scenario) {
    scenario.write(0);
    submit_write_up_to(scenario, kBlock, kUncoveredBlockCount);
    FrameTrap* trap = &add_write_message_trap(scenario);
    scenario.wait_for_trap(*trap);
    for (int count = 0; count < 2; ++count) {
      scenario.get_host(0).get_process().set_paused(true);
      scenario.swap_slice();
      scenario.run_for(kShortDelay);
      scenario.release_trap(*trap);
      scenario.run_for(kShortDelay);
      trap = &add_write_message_trap(scenario);
      scenario.get_host(0).get_process().set_paused(false);
      scenario.run_for(kShortDelay);
      scenario.wait_for_trap(*trap);
    }
    if (has_evidence) scenario.read(1);
    write_after_process_end(scenario, *trap);
  };
  run_scenario({}, std::bind_front(script, false), make_slow_write_options());
  run_scenario("queue_behind_held_writes", std::bind_front(script, true),
               make_slow_write_options());
}

TEST(LibraryRestart, RacingWriteWithASlowRoundTripIsSentOnce) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const auto overtake_write = [&] {
      scenario.submit(1, kWrite);
      scenario.run_for(150ms);
    };
    Scenario::require(
        count_write_messages(scenario, kBlock, overtake_write, kUncoveredBlockCount) == 2,
        "one attempt and one challenge");
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_slow_write_options());
}

TEST(LibraryRestart, RunningProcessConfirmsItsOvertakenWrite) {
  run_on_both_transports({}, [](Scenario& scenario) {
    FrameTrap& trap = delay_write(scenario, false);
    const RequestPointer write = scenario.get_host(0).get_pending_requests().back();
    start_library(scenario, 1);
    scenario.write(1);
    scenario.release_trap(trap);
    scenario.get_host(0).get_process().set_paused(false);
    scenario.wait_for(write);
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
