// Shards combine the equal requests of a hot range, and each block stays linearizable.
#include "simulation/scenarios/hot_range.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "base/test_hooks.hpp"
#include "wire/request_range.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// Returns the busiest controller's host operations over the mean, for 4,000 requests per second.
double measure_imbalance(Scenario& scenario, RequestType type) {
  std::vector<uint64_t> counts(scenario.get_environment().options.controller_count);
  const auto subtract_from_counters = [&] {
    auto count = counts.begin();
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller()) continue;
      *count = node.get_metrics()[0].host_operation_count - *count;
      ++count;
    }
  };
  subtract_from_counters();
  constexpr size_t kRequestCount = 900;
  for (size_t index = 0; index < kRequestCount; ++index) {
    scenario.submit(index % scenario.get_hosts().size(), type);
    scenario.run_for(250us);
  }
  scenario.wait_for_requests();
  subtract_from_counters();
  Scenario::require(std::reduce(counts.begin(), counts.end()) == kRequestCount,
                    "that each request is counted once");
  return static_cast<double>(std::ranges::max(counts) * counts.size()) / kRequestCount;
}

class HotRangeLoad : public testing::TestWithParam<RequestType> {};

TEST_P(HotRangeLoad, IsSpreadOnlyWhileItLasts) {
  ClusterOptions options = make_hot_range_options(8);
  options.controller.hot_range_rate = 1000;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    Scenario::require(measure_imbalance(scenario, GetParam()) > 1.25, "an imbalance at first");
    Scenario::require(measure_imbalance(scenario, GetParam()) <= 1.25, "a spread load");
    const uint64_t& forwarded_count = test_hooks.probe_counts["controller.request_forwarded"];
    uint64_t initial_count = 0;
    for (size_t index = 0; index < 30; ++index) {
      if (index == 20) initial_count = forwarded_count;
      scenario.submit(index % scenario.get_hosts().size(), GetParam());
      scenario.run_for(kShortDelay);
    }
    Scenario::require(forwarded_count == initial_count, "direct requests under a light load");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
}

TEST_P(HotRangeLoad, SurvivesACrashOfTheHomeOrOfACombiningShard) {
  for (const bool kills_home : {false, true}) {
    const auto script = [&](Scenario& scenario) {
      scenario.write(0);
      make_range_hot(scenario, GetParam());
      for (size_t index = 0; index < 40; ++index) {
        scenario.submit(index % scenario.get_hosts().size(), GetParam());
        scenario.run_for(100us);
        if (index == 20) (kills_home ? scenario.get_home() : scenario.get_spare_node()).kill();
      }
      scenario.wait_for_requests();
      scenario.finish_scenario();
    };
    run_on_both_transports("", script, make_hot_range_options(4));
  }
}

INSTANTIATE_TEST_SUITE_P(HotRange, HotRangeLoad, testing::Values(kRead, kWrite));

// A host uses the two combining shards in turn, each for kFullGroupSize requests.
TEST(HotRange, ReadNeverFollowsALeaderThatWasSentBeforeIt) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    make_range_hot(scenario, kRead);
    FrameTrap& trap =
        scenario.add_trap(match_frames(MessageType::kIoReply, scenario.get_home().get_host(),
                                       scenario.get_spare_node().get_host()));
    for (uint32_t count = 0; count <= kFullGroupSize; ++count) scenario.submit(0, kRead);
    scenario.wait_for_trap(trap);
    scenario.write(1);
    for (uint32_t count = 0; count <= kFullGroupSize; ++count) scenario.submit(2, kRead);
    scenario.run_for(2ms);
    scenario.finish_scenario();
  };
  run_on_both_transports("combine_only_earlier_requests", script, make_hot_range_options(3));
}

// Returns a write of host 0, and the trap that holds its first attempt.
std::pair<RequestPointer, FrameTrap&> submit_delayed_write(Scenario& scenario) {
  FrameTrap& trap =
      scenario.add_trap(match_frames(MessageType::kIoRequest, scenario.get_host(0).get_name()));
  const RequestPointer delayed_write = scenario.submit(0, kWrite);
  scenario.wait_for_trap(trap);
  return {delayed_write, trap};
}

TEST(HotRange, DelayedLeaderThatWasAppliedAnswersNoFollower) {
  const auto script = [](Scenario& scenario) {
    make_range_hot(scenario, kWrite);
    const auto [delayed_write, trap] = submit_delayed_write(scenario);
    scenario.wait_for(delayed_write);
    scenario.write(1);
    const RequestPointer follower = scenario.submit(2, kWrite);
    scenario.run_for(2ms);
    scenario.release_trap(trap);
    scenario.wait_for(follower);
    scenario.finish_scenario();
  };
  run_scenario("refuse_duplicate_leader", script, make_hot_range_options(2));
}

// The second attempt goes to the home, because the link to the only combiner has just failed. That
// link has recovered by the third.
TEST(HotRange, RepeatedWriteIsNotCombinedAfterItsLinkHasRecovered) {
  const auto script = [](Scenario& scenario) {
    make_range_hot(scenario, kWrite);
    const auto is_request = match_frames(MessageType::kIoRequest, scenario.get_host(0).get_name());
    scenario.add_trap([is_request, attempt_count = 0](const Frame& frame) mutable {
      return is_request(frame) &&
             load_value<IoRequest>(frame.body.data()).operation == IoOperation::kWrite &&
             ++attempt_count <= 2;
    });
    send_leaders_until_complete(scenario, kWrite, scenario.submit(0, kWrite));
    scenario.wait_for_requests();
    scenario.write(2);
    scenario.finish_scenario();
  };
  run_scenario("client.combine_only_first_attempts", script, make_hot_range_options(2));
}

TEST(HotRange, RepeatedWriteGetsACompletionRecord) {
  const auto script = [](Scenario& scenario) {
    // The repetition has another combining shard only if the first attempt ends a run of requests.
    for (uint32_t extra_count = 0; extra_count < 2 * kFullGroupSize; ++extra_count) {
      make_range_hot(scenario, kWrite);
      for (uint32_t count = 0; count < extra_count; ++count) scenario.write(0);
      const auto [delayed_write, trap] = submit_delayed_write(scenario);
      send_leaders_until_complete(scenario, kWrite, delayed_write);
      scenario.wait_for_requests();
      scenario.write(2);
      scenario.release_trap(trap);
      scenario.run_for(4 * kShortDelay);
      scenario.read(2);
    }
    scenario.finish_scenario();
  };
  run_scenario("client.combine_only_first_attempts", script, make_hot_range_options(3));
}

}  // namespace
}  // namespace symblock::simulation
