// The messages and steps of a request during a takeover, under an open-loop load.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum MessageType;

constexpr uint32_t kTakeoverControllerCount = 4;
constexpr Duration kLoadDuration = 50ms;

struct TakeoverLoad {
  uint32_t slice_count = 64;
  Duration request_interval = 100us;
  std::string_view disabled_rule;
};

// Of the kLoadDuration from the crash, most of which the eviction and the repair take.
struct TakeoverCost {
  // Per request.
  double attempt_count = 0;  // Of hosts and forwarders.
  double frame_count = 0;    // Of all kinds, without those of slice copies and activations.
  double step_count = 0;     // Retries in a home, and visits of homes by ticks and map versions.
  // Per pool write or ping.
  double pool_send_count = 0;
  uint64_t forwarded_count = 0;
  MapVersion version_count = 0;
};

struct TakeoverFrameCounts {
  std::map<MessageType, size_t> by_type;
  std::set<std::pair<StreamId, Timestamp>> pool_sends;
};

// Returns the number of requests, of which 70% are writes.
size_t submit_load(Scenario& scenario, Duration interval) {
  Random& random = scenario.get_world().get_random();
  const size_t request_count = kLoadDuration / interval;
  for (size_t index = 0; index < request_count; ++index) {
    const size_t host_index = index % scenario.get_hosts().size();
    scenario.submit(
        host_index, random.draw_chance(0.7) ? RequestType::kWrite : RequestType::kRead,
        random.draw_between(uint64_t{0}, uint64_t{511}) * kBlocksPerExtent + host_index);
    scenario.run_for(interval);
  }
  return request_count;
}

TakeoverCost count_takeover_cost(Scenario& scenario, const TakeoverLoad& load) {
  const auto counts = std::make_shared<TakeoverFrameCounts>();
  scenario.add_trap([counts, &world = scenario.get_world()](const Frame& frame) {
    ++counts->by_type[frame.header.type];
    if (frame.header.type == kPoolWrite || frame.header.type == kPoolPing) {
      counts->pool_sends.emplace(frame.stream.id, world.get_time());
    }
    return false;
  });
  test_hooks.probe_counts.clear();
  const MapVersion first_version = scenario.get_map()->version;
  scenario.destroy_node(scenario.get_home());
  const size_t request_count = submit_load(scenario, load.request_interval);
  scenario.wait_for_requests();
  scenario.poll_until("every slice has a mirror", [&] {
    const MapPointer map = scenario.get_map();
    return std::ranges::all_of(map->get_slices(),
                               [](const Slice& slice) { return slice.mirror.has_value(); });
  });

  const auto sum_frames = [&](std::initializer_list<MessageType> types) {
    double count = 0;
    for (const MessageType type : types) count += static_cast<double>(counts->by_type[type]);
    return count;
  };
  auto& probes = test_hooks.probe_counts;
  const auto divisor = static_cast<double>(request_count);
  return {.attempt_count = sum_frames({kIoRequest}) / divisor,
          .frame_count = sum_frames({kIoRequest, kWriteChallenge, kWriteConfirmation, kMirrorRecord,
                                     kMirrorBarrier, kMirrorAck, kPoolWrite, kPoolPing, kPoolReply,
                                     kMapNotice, kMapRequest}) /
                         divisor,
          .step_count = static_cast<double>(probes["controller.request_retried"] +
                                            probes["controller.home_polled"]) /
                        divisor,
          .pool_send_count =
              static_cast<double>(counts->pool_sends.size()) / sum_frames({kPoolWrite, kPoolPing}),
          .forwarded_count = probes["client.sent_through_forwarder"],
          .version_count = scenario.get_map()->version - first_version};
}

TakeoverCost measure_takeover_cost(const TakeoverLoad& load) {
  TakeoverCost cost;
  const auto script = [&](Scenario& scenario) {
    submit_load(scenario, 50us);
    DatabaseOptions& database = scenario.get_environment().database.get_options();
    database.min_delay = database.max_delay = 5ms;
    cost = count_takeover_cost(scenario, load);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_scenario_options();
  options.controller_count = kTakeoverControllerCount;
  options.control.base_slice_count = load.slice_count;
  options.shard_cache_size = size_t{16} << 20;
  options.disk_size = uint64_t{128} << 20;
  EXPECT_EQ(run_script(script, options, 1, load.disabled_rule), "");
  fmt::print(
      "{} slices, a request per {} us: {:.2f} attempts, {:.2f} frames, {:.2f} steps, {:.2f} sends "
      "per pool request, {} forwarded, {} map versions\n",
      load.slice_count, load.request_interval / 1us, cost.attempt_count, cost.frame_count,
      cost.step_count, cost.pool_send_count, cost.forwarded_count, cost.version_count);
  return cost;
}

TEST(TakeoverCost, DoesNotGrowWithTheRateOrTheSlices) {
  for (const TakeoverLoad& load : {TakeoverLoad{64, 50us}, {64, 10us}, {512, 10us}}) {
    const TakeoverCost cost = measure_takeover_cost(load);
    EXPECT_LE(cost.attempt_count, 1.05);
    EXPECT_LE(cost.frame_count, 6);
    EXPECT_LE(cost.step_count, 1);
    EXPECT_LE(cost.version_count, 1 + kTakeoverControllerCount);
  }
}

TEST(TakeoverCost, HostsWaitForTheEvictionInsteadOfForwarding) {
  EXPECT_EQ(measure_takeover_cost({64, 20us}).forwarded_count, 0);
  EXPECT_GT(measure_takeover_cost({64, 20us, "client.await_eviction"}).forwarded_count, 20);
}

TEST(TakeoverCost, UnmirroredHomesShareTheirSendsToThePool) {
  EXPECT_LE(measure_takeover_cost({64, 20us}).pool_send_count, 0.3);
  EXPECT_GE(measure_takeover_cost({64, 20us, "pace_write_through"}).pool_send_count, 0.6);
}

}  // namespace
}  // namespace symblock::simulation
