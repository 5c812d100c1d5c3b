// A home orders the writes that it has refused by the times of those refusals.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/delayed_write.hpp"
#include "simulation/scenarios/expected_failure.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

constexpr size_t kHostCount = 8;

// Each host keeps writing at kBlock for a second, and each has another round trip time.
void check_attempts_per_write(Scenario& scenario, bool is_fua) {
  const auto submit_write = [&](size_t host_index) {
    return is_fua ? scenario.submit_fua_write(host_index) : scenario.submit(host_index, kWrite);
  };
  for (size_t index = 0; index < kHostCount; ++index) {
    scenario.write(index);
    scenario.get_network().set_link_speed(scenario.get_host(index).get_name(), 5ms + index * 4ms,
                                          0);
  }
  const uint64_t& refusal_count = test_hooks.probe_counts["client.write_confirmed"];
  const uint64_t initial_count = refusal_count;
  uint64_t write_count = 0;
  for (int round = 0; round < 200; ++round) {
    submit_write(write_count++ % kHostCount);
    scenario.run_for(5ms);
  }
  scenario.wait_for_requests();
  const uint64_t repeated_count = refusal_count - initial_count;
  scenario.finish_scenario();
  if (repeated_count > write_count * 11 / 10) {
    throw SimulationFailure(
        fmt::format("timeout: {} refusals of {} writes", repeated_count, write_count));
  }
}

ClusterOptions make_shared_block_options() {
  ClusterOptions options = make_slow_write_options();
  options.host_count = kHostCount;
  return options;
}

TEST(RefusedWrite, WritesOfASharedBlockAreRepeatedAboutOnce) {
  const auto script = [](Scenario& scenario) { check_attempts_per_write(scenario, false); };
  run_scenario("order_refused_writes", script, make_shared_block_options(), RuleKind::kLiveness);
}

// Expected to fail: a FUA write is never covered.
TEST(RefusedWrite, FuaWritesOfASharedBlockAreRepeatedAboutOnce) {
  const auto script = [](Scenario& scenario) { check_attempts_per_write(scenario, true); };
  expect_known_failure("refusals of", script, make_shared_block_options());
}

struct HeldWrite {
  RequestPointer request;
  FrameTrap* trap = nullptr;
};

// Returns a write of host 1 that was refused once, and whose second attempt is in the network.
HeldWrite hold_second_attempt(Scenario& scenario) {
  for (const size_t host_index : {1, 0}) scenario.write(host_index);
  FrameTrap& trap = scenario.add_trap([](const Frame& frame) {
    return frame.header.type == MessageType::kIoRequest &&
           load_value<IoRequest>(frame.body.data()).refusal_time != 0;
  });
  const RequestPointer request = scenario.submit(1, kWrite);
  scenario.wait_for_trap(trap);
  return {request, &trap};
}

void release_covered_write(Scenario& scenario, const HeldWrite& write) {
  scenario.release_trap(*write.trap);
  scenario.wait_for_probe("controller.write_covered");
}

TEST(RefusedWrite, EndedProcessesWriteCoversNoWriteOfItsSuccessor) {
  const auto script = [](Scenario& scenario) {
    for (const size_t host_index : {1, 0}) scenario.write(host_index);
    FrameTrap& ended_trap = add_write_trap(scenario);
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(ended_trap);
    scenario.get_host(0).get_process().set_paused(true);
    record_process_end(scenario);
    const RequestPointer write = scenario.submit(1, kWrite);
    FrameTrap& first_trap = add_write_trap(scenario, 1);
    scenario.wait_for_trap(first_trap);
    scenario.release_trap(first_trap);
    FrameTrap& second_trap = add_write_trap(scenario, 1);
    scenario.wait_for_trap(second_trap);
    scenario.release_trap(ended_trap);
    scenario.run_for(kShortDelay);
    scenario.release_trap(second_trap);
    scenario.wait_for(write);
    scenario.restart_host(0);
    scenario.finish_scenario();
  };
  run_scenario("confirm_covering_sender", script, make_slow_write_options());
}

TEST(RefusedWrite, CoveredWriteIsStoredIfTheCoveringOneIsLostWithItsHome) {
  const auto script = [](Scenario& scenario) {
    const HeldWrite write = hold_second_attempt(scenario);
    scenario.read(0);  // Gets a shard_time after the refusal.
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMirrorRecord));
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.get_host(0).get_process().set_paused(true);
    release_covered_write(scenario, write);
    scenario.run_for(kShortDelay);
    Scenario::require(!write.request->is_complete, "no reply before the mirror has both records");
    scenario.destroy_node(scenario.get_home());
    scenario.wait_for(write.request);
    scenario.read(1);
    scenario.restart_host(0);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_slow_write_options());
}

TEST(RefusedWrite, CoveredWriteIsAsDurableAsAnyOther) {
  for (const WritePolicy policy : {WritePolicy::kWriteBack, WritePolicy::kWriteThrough}) {
    const auto script = [policy](Scenario& scenario) {
      scenario.use_new_volume(policy);
      const HeldWrite write = hold_second_attempt(scenario);
      scenario.read(0);
      scenario.write(0);
      release_covered_write(scenario, write);
      scenario.wait_for(write.request);
      if (policy == WritePolicy::kWriteBack) scenario.flush(1);
      scenario.lose_all_caches();
    };
    run_scenario({}, script, make_slow_write_options());
  }
}

TEST(RefusedWrite, WriteOfAnEarlierEpochCoversNone) {
  const auto script = [](Scenario& scenario) {
    const HeldWrite write = hold_second_attempt(scenario);
    scenario.read(0);
    scenario.write(0);
    scenario.get_host(1).get_process().set_paused(true);
    for (int count = 0; count < 2; ++count) {
      scenario.swap_slice();
      scenario.run_for(kShortDelay);
    }
    scenario.release_trap(*write.trap);
    scenario.get_host(1).get_process().set_paused(false);
    scenario.wait_for(write.request);
    Scenario::require(test_hooks.probe_counts["controller.write_covered"] == 0, "no covered write");
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_slow_write_options());
}

}  // namespace
}  // namespace symblock::simulation
