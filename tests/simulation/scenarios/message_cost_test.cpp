// The messages of small requests, when all hosts write the same blocks in turn.
#include <gtest/gtest.h>

#include <memory>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/scripted_writer.hpp"

namespace symblock::simulation {
namespace {

constexpr uint32_t kSharedLogHostCount = 16;
constexpr uint32_t kSharedLogBlockCount = 128;  // Each is in an extent of its own.

// Per operation.
struct MessageCost {
  double challenge_count = 0;
  double host_datagram_count = 0;   // Requests and replies.
  double shard_datagram_count = 0;  // Records, barriers and acknowledgements.
  double tcp_frame_count = 0;       // On the hosts' connections.
};

ClusterOptions make_shared_log_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 8;
  options.host_count = kSharedLogHostCount;
  options.control.base_slice_count = 128;
  options.shard_cache_size = size_t{4} << 20;
  options.datagrams = {};
  return options;
}

void use_shared_log(Scenario& scenario) {
  scenario.volume = scenario.create_volume("log", uint64_t{kSharedLogBlockCount} * kExtentSize,
                                           WritePolicy::kWriteBack);
  for (SimulatedHost& host : scenario.get_hosts()) {
    scenario.open_volume(host, scenario.volume);
    host.post_task([&host] { host.get_client().connect_all(); });
  }
  scenario.write(0, 0);
  scenario.poll_until("the volume is marked", [&] {
    return !needs_mark(*scenario.get_map()->find_volume(scenario.volume.id));
  });
  scenario.refresh_host_maps();
}

// Random hosts take the log's blocks in turn. 70% of the requests are writes.
void run_shared_log(Scenario& scenario, uint32_t request_count, Duration interval) {
  for (uint32_t index = 0; index < request_count; ++index) {
    scenario.submit(IntegerHash()(index) % kSharedLogHostCount,
                    index % 10 < 7 ? RequestType::kWrite : RequestType::kRead,
                    uint64_t{index % kSharedLogBlockCount} * kBlocksPerExtent);
    scenario.run_for(interval);
  }
  scenario.wait_for_requests();
}

MessageCost measure_message_cost(Duration interval, std::string_view disabled_rule = {}) {
  constexpr uint32_t kRequestCount = 2000;
  constexpr double kWeight = 1.0 / kRequestCount;
  MessageCost result;
  const auto script = [&](Scenario& scenario) {
    use_shared_log(scenario);
    run_shared_log(scenario, kRequestCount / 2, interval);
    const auto cost = std::make_shared<MessageCost>();
    scenario.get_network().get_datagrams().set_filter([cost](const Datagram& datagram) {
      const PacketKind kind = load_value<PacketHeader>(datagram.bytes.data()).kind;
      if (kind == PacketKind::kChallenge) cost->challenge_count += kWeight;
      if (kind == PacketKind::kChallenge || kind == PacketKind::kConfirmation) return true;
      const bool is_segment = parse_segment_packet(datagram.bytes).has_value();
      (is_segment ? cost->shard_datagram_count : cost->host_datagram_count) += kWeight;
      return true;
    });
    scenario.add_trap([cost](const Frame& frame) {
      const MessageType type = frame.header.type;
      if (type == MessageType::kWriteChallenge) cost->challenge_count += kWeight;
      if (type >= MessageType::kSlotRequest && type <= MessageType::kWriteConfirmation) {
        cost->tcp_frame_count += kWeight;
      }
      return false;
    });
    run_shared_log(scenario, kRequestCount, interval);
    result = *cost;
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_shared_log_options(), 1, disabled_rule), "");
  fmt::print("{:.3f} challenges, {:.2f} host datagrams, {:.2f} shard datagrams, {:.2f} on TCP\n",
             result.challenge_count, result.host_datagram_count, result.shard_datagram_count,
             result.tcp_frame_count);
  return result;
}

TEST(MessageCost, RelayedTimesAvoidNearlyAllChallenges) {
  EXPECT_LE(measure_message_cost(100us).challenge_count, 0.01);
  EXPECT_GE(measure_message_cost(100us, "relay_shard_times").challenge_count, 0.15);
}

// Alone, a write takes two segments for its record, one for the acknowledgement, and one datagram
// that acknowledges that segment. Its slice's progress may take two more. The limits are 5% above
// the measured counts.
TEST(MessageCost, ConcurrentRequestsShareTheDatagramsBetweenShards) {
  const MessageCost sparse_cost = measure_message_cost(1ms);
  const MessageCost dense_cost = measure_message_cost(4us);
  for (const MessageCost& cost : {sparse_cost, dense_cost}) {
    EXPECT_LE(cost.host_datagram_count, 2.01);
  }
  EXPECT_LE(sparse_cost.tcp_frame_count, 0.02);
  EXPECT_LE(sparse_cost.shard_datagram_count, 5.3);
  EXPECT_LE(dense_cost.shard_datagram_count, 2.8);
}

// The host gets ever newer times of the home, but they say nothing about the ended writer.
TEST(MessageCost, RelayedTimesAreNoEvidenceForASilentWriter) {
  const auto script = [](Scenario& scenario) {
    use_shared_log(scenario);
    constexpr uint64_t kUnloggedBlock = 1;
    ScriptedWriter ended_writer(scenario, 0);
    ended_writer.renew_evidence();
    const RequestPointer write = scenario.submit(1, RequestType::kWrite, kUnloggedBlock);
    scenario.wait_for(write);
    run_shared_log(scenario, 200, 100us);
    const RequestPointer late_write = ended_writer.submit_write(kUnloggedBlock);
    scenario.run_for(kShortDelay);
    check_newest_write(scenario, write, kUnloggedBlock);
    ended_writer.end();
    scenario.wait_for(late_write, ECANCELED);
  };
  EXPECT_EQ(run_script(script, make_shared_log_options(), 1), "");
  EXPECT_NE(run_script(script, make_shared_log_options(), 1, "evidence_per_writer"), "");
}

}  // namespace
}  // namespace symblock::simulation
