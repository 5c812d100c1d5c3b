// The rules of hold and confirm, for writes across slices. Host 0 has the writer that may have
// ended, and host 1 writes after that.
#include <gtest/gtest.h>

#include "map/data_loss.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/delayed_write.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scripted_writer.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

TEST(HeldPart, WriteIsChallengedAfterItsLastLock) {
  const auto script = [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    FrameTrap& trap = scenario.add_trap(match_part_frames(PartOperation::kStage));
    writer.submit_write(kBlock, 2);
    scenario.wait_for_trap(trap);
    scenario.run_for(kShortDelay);
    writer.confirm();
    const RequestPointer write = scenario.submit(1, kWrite, kNextBlock);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.wait_for(write);
    scenario.run_for(kShortDelay);
    check_newest_write(scenario, write, kNextBlock);
  };
  run_on_both_transports("confirm_after_last_lock", script, make_slow_write_options());
}

TEST(HeldPart, LockQueuesBehindAHeldWrite) {
  for (const uint64_t block : {kBlock, kNextBlock}) {
    const auto script = [block](Scenario& scenario) {
      ScriptedWriter writer(scenario, 0);
      writer.submit_held_write(writer.make_write(block));
      FrameTrap& trap = delay_confirmation(scenario, writer);
      const RequestPointer write = scenario.submit(1, kWrite, kBlock, 2);
      scenario.run_for(2 * kShortDelay);
      scenario.release_trap(trap);
      scenario.wait_for_requests();
      check_newest_write(scenario, write, block);
      scenario.finish_scenario();
    };
    run_on_both_transports("lock_queues_behind_held_writes", script, make_slow_write_options());
  }
}

TEST(HeldPart, EndedWriterReplacesNoneOfItsBlocks) {
  for (const uint64_t block : {kBlock, kNextBlock}) {
    const auto script = [block](Scenario& scenario) {
      ScriptedWriter writer(scenario, 0);
      writer.renew_evidence();
      const RequestPointer write = scenario.submit(1, kWrite, kBlock, 2);
      scenario.wait_for(write);
      writer.submit_write(block);
      scenario.run_for(kShortDelay);
      check_newest_write(scenario, write, block);
    };
    run_scenario("confirm_senders", script, make_slow_write_options());
  }
}

// With strict arrival order, the last part would wait behind a write that waits for the lock of the
// part before it.
TEST(HeldPart, PassesAWriteThatWaitsForItsOwnEarlierLock) {
  ClusterOptions options = make_slow_write_options();
  options.controller_count = 5;
  const auto script = [](Scenario& scenario) {
    constexpr uint64_t kLastBlock = kNextBlock + 1;
    const RoutingKey key = scenario.get_key(kLastBlock);
    scenario.propose(make_forced_split({key}));
    scenario.wait_until("the slice is split",
                        [&] { return scenario.get_slice(kLastBlock).first_key == key; });
    scenario.refresh_host_maps();
    FrameTrap& trap = scenario.add_trap(match_part_at(PartOperation::kStage, kLastBlock));
    scenario.submit(0, kWrite, kBlock, 3);
    scenario.wait_for_trap(trap);
    scenario.propose(make_forced_merge(key));
    scenario.wait_until("the slices are merged",
                        [&] { return scenario.get_slice(kLastBlock).first_key != key; });
    scenario.submit(1, kWrite, kNextBlock, 2);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.wait_for_requests();
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

TEST(HeldPart, SilentWriterBlocksReadsOnlyUntilTheTimeout) {
  const auto script = [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    const RequestPointer write = writer.submit_held_write(writer.make_write(kBlock, 2));
    scenario.read(1, kNextBlock);
    writer.end();
    scenario.wait_for(write, ECANCELED);
    const RequestPointer read = scenario.submit(1, kRead, kBlock, 2);
    scenario.wait_for(read);
    Scenario::require(read->data == ByteVector(read->data.size()), "no effect of the write");
    scenario.finish_scenario();
  };
  run_scenario("time_out_challenges", script, make_slow_write_options(), RuleKind::kLiveness);
}

TEST(HeldPart, OverlappingWritesOfAPausedProcessTimeOutTogether) {
  for (const uint64_t anchor_count : {1, 3}) {
    const auto script = [anchor_count](Scenario& scenario) {
      scenario.write(0, kBlock, 2);
      scenario.read(1);  // Its write is then no older than those of host 0.
      scenario.run_for(kShortDelay);
      FrameTrap& trap = add_write_trap(scenario);
      for (uint64_t index = 0; index < 3; ++index) {
        scenario.submit(0, kWrite, kBlock - index % anchor_count, 2 + index % anchor_count);
      }
      scenario.wait_for_trap(trap);
      scenario.run_for(kShortDelay);
      scenario.get_host(0).get_process().set_paused(true);
      scenario.release_trap(trap);
      scenario.run_for(kShortDelay);
      const RequestPointer write = scenario.submit(1, kWrite, kBlock, 2);
      if (!scenario.run_until([&] { return write->is_complete; }, 400ms)) {
        throw SimulationFailure("timeout: a wait for more than one challenge");
      }
      scenario.get_host(0).get_process().set_paused(false);
      scenario.finish_scenario();
    };
    run_scenario("time_out_writers_once", script, make_slow_write_options(), RuleKind::kLiveness);
  }
}

TEST(HeldPart, IsNotAppliedAfterTheLossOfAnUnconfirmedAnchor) {
  ClusterOptions options = make_slow_write_options();
  options.controller_count = 8;
  options.control.base_slice_count = 32;
  const auto script = [](Scenario& scenario) {
    ScriptedWriter writer(scenario, 0);
    const RequestPointer write = scenario.submit_fua_write(1, kNextBlock);
    scenario.wait_for(write);
    writer.submit_held_write(writer.make_write(kBlock, 2));
    const std::array holders{&scenario.get_home(), &scenario.get_mirror()};
    for (SimulatedNode* node : holders) scenario.destroy_node(*node);
    scenario.restart_host(0);
    scenario.start_all();
    scenario.run_for(2 * kFailureTimeout);
    scenario.wait_for_redundancy();
    scenario.accept_loss(scenario.volume);
    check_newest_write(scenario, write, kNextBlock);
    scenario.finish_scenario();
  };
  run_scenario("orphan_needs_confirmed_lock", script, options);
}

}  // namespace
}  // namespace symblock::simulation
