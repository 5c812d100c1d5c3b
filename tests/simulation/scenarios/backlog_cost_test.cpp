// The messages and steps of a request do not grow with the backlog ahead of it.
#include <gtest/gtest.h>

#include <algorithm>
#include <memory>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr uint32_t kBacklogHostCount = 32;
constexpr uint64_t kContendedBlockCount = 4;

// The hosts write the blocks of one extent in turn, in a closed loop.
struct BacklogLoad {
  uint32_t queue_depth = 1;  // Per host.
  Duration round_time{};     // In which the home's link carries one request of each host.
  uint64_t block_count = kBlocksPerExtent;
  uint32_t memory_divisor = 1;
  uint32_t request_count = 2000;
};

// Per request, from the start of the backlog to its end.
struct BacklogCost {
  double message_count = 0;  // Datagrams and frames between hosts and shards, and of forwarders.
  double payload_count = 0;  // Those with the write's data.
  double step_count = 0;     // The simulator's events, except those of an idle cluster.
};

ClusterOptions make_backlog_options(const BacklogLoad& load) {
  return {.controller_count = 3,
          .host_count = kBacklogHostCount,
          .shard_cache_size = size_t{16} << 20,
          .control = {.cluster_id = kClusterId,
                      .base_slice_count = 16,
                      .credential = kNodeCredential,
                      .planner = {.max_moves_per_shard = 0}},
          .controller = {.memory_divisor = load.memory_divisor},
          .pool = {},
          .client = {}};
}

void run_closed_loop(Scenario& scenario, const BacklogLoad& load) {
  const auto has_requests = [](const SimulatedHost& host) {
    return !host.get_pending_requests().empty();
  };
  for (uint32_t count = 0;
       count < load.request_count || std::ranges::any_of(scenario.get_hosts(), has_requests);
       scenario.run_for(1ms)) {
    for (uint32_t index = 0; index < kBacklogHostCount && count < load.request_count; ++index) {
      if (scenario.get_host(index).get_pending_requests().size() >= load.queue_depth) continue;
      scenario.submit(index, RequestType::kWrite, count++ % load.block_count);
    }
  }
}

bool is_request_frame(const Frame& frame) {
  const MessageType type = frame.header.type;
  return type == MessageType::kIoRequest || type == MessageType::kIoReply ||
         type == MessageType::kSlotRequest || type == MessageType::kSlotReply ||
         type == MessageType::kWriteChallenge || type == MessageType::kWriteConfirmation;
}

std::shared_ptr<BacklogCost> count_messages(Scenario& scenario, uint32_t request_count) {
  auto cost = std::make_shared<BacklogCost>();
  const auto count_message = [cost, request_count](size_t size) {
    cost->message_count += 1.0 / request_count;
    if (size > kBlockSize) cost->payload_count += 1.0 / request_count;
  };
  scenario.get_network().get_datagrams().set_filter([count_message](const Datagram& datagram) {
    if (!parse_segment_packet(datagram.bytes)) count_message(datagram.bytes.size());
    return true;
  });
  scenario.add_trap([count_message](const Frame& frame) {
    if (is_request_frame(frame)) count_message(frame.body.size());
    return false;
  });
  return cost;
}

BacklogCost measure_backlog_cost(const BacklogLoad& load, std::string_view disabled_rule = {}) {
  BacklogCost result;
  const auto script = [&](Scenario& scenario) {
    for (SimulatedHost& host : scenario.get_hosts()) {
      host.post_task([&host] { host.get_client().connect_all(); });
    }
    for (uint32_t index = 0; index < 2 * kBacklogHostCount; ++index) scenario.write(index / 2, 0);
    scenario.get_network().set_ingress_speed(
        scenario.get_home(0).get_host(),
        uint64_t{kBacklogHostCount} * kBlockSize * 1s / load.round_time);
    const World& world = scenario.get_world();
    const uint64_t idle_start_count = world.get_event_count();
    scenario.run_for(500ms);
    const uint64_t start_count = world.get_event_count();
    const Timestamp start_time = world.get_time();
    const std::shared_ptr<BacklogCost> cost = count_messages(scenario, load.request_count);
    run_closed_loop(scenario, load);
    result = *cost;
    const double idle_count = static_cast<double>(start_count - idle_start_count) *
                              ((world.get_time() - start_time) / 500.0ms);
    result.step_count = (static_cast<double>(world.get_event_count() - start_count) - idle_count) /
                        load.request_count;
    // The collapse without a rule may also drain a node.
    if (!disabled_rule.empty()) return scenario.finish_scenario();
    const MapPointer map = scenario.get_map();
    for (const auto& [id, node] : *map->nodes) {
      Scenario::require(node.is_up && !node.is_draining, "no drain");
    }
    Scenario::require(test_hooks.probe_counts["control.eviction"] +
                              test_hooks.probe_counts["control.link_eviction"] ==
                          0,
                      "no eviction");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_backlog_options(load), 1, disabled_rule), "");
  fmt::print(
      "depth {}, round of {} ms, {} blocks, without {:?}: {:.2f} messages, {:.2f} payloads, {:.1f} "
      "steps\n",
      load.queue_depth, load.round_time / 1ms, load.block_count, disabled_rule,
      result.message_count, result.payload_count, result.step_count);
  return result;
}

TEST(BacklogCost, DoesNotGrowWithTheQueueDepth) {
  const BacklogCost base_cost = measure_backlog_cost({1, 2ms});
  for (const uint32_t queue_depth : {8, 64}) {
    const BacklogCost cost = measure_backlog_cost({queue_depth, 2ms});
    EXPECT_LE(cost.message_count, 1.1 * base_cost.message_count);
    EXPECT_LE(cost.step_count, base_cost.step_count);
    // The first datagrams leave before any host can know of the backlog, and those that wait for
    // more than 100 ms are retransmitted. That happens once, so this run fills the queues again.
    EXPECT_LE(measure_backlog_cost(
                  {.queue_depth = queue_depth, .round_time = 2ms, .request_count = 10'000})
                  .payload_count,
              1.005);
  }
}

TEST(BacklogCost, DatagramsDoNotQueueUntilTheyAreRetransmitted) {
  const BacklogLoad load{1, 90ms};
  const BacklogCost cost = measure_backlog_cost(load);
  EXPECT_LE(cost.message_count, 2.5);
  EXPECT_LE(cost.payload_count, 1.1);
  EXPECT_GE(measure_backlog_cost(load, "datagram.limit_latency").payload_count, 1.2);
}

TEST(BacklogCost, LateRequestsCauseFewPollsForTheMap) {
  const BacklogLoad load{8, 40ms};
  const BacklogCost cost = measure_backlog_cost(load);
  EXPECT_LE(cost.message_count, 4);
  EXPECT_LE(cost.step_count, 20);
  EXPECT_GE(measure_backlog_cost(load, "client.limit_map_polls").message_count, 5);
}

// The queue exceeds the hosts' first timeouts, after which they also send through forwarders.
TEST(BacklogCost, QueueOfSecondsDoesNotCollapse) {
  const BacklogLoad load{64, 90ms};
  EXPECT_LE(measure_backlog_cost(load).payload_count, 5);
  EXPECT_GE(measure_backlog_cost(load, "client.measure_pings").payload_count, 8);
}

TEST(BacklogCost, ChallengesOutlastTheQueue) {
  const BacklogLoad load{8, 90ms, kContendedBlockCount};
  EXPECT_LE(measure_backlog_cost(load).payload_count, 1.6);
  EXPECT_GE(measure_backlog_cost(load, "client.extend_challenge_timeout").payload_count, 1.8);
}

TEST(BacklogCost, ReservationsDoNotKeepTheirClassFull) {
  const BacklogLoad load{.queue_depth = 8, .round_time = 10ms, .memory_divisor = 32};
  EXPECT_LE(measure_backlog_cost(load).payload_count, 1.75);
  EXPECT_GE(measure_backlog_cost(load, "limit_small_reservations").payload_count, 1.9);
}

}  // namespace
}  // namespace symblock::simulation
