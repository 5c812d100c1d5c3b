// Faults that affect only a channel's datagrams, or only its connection.
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

ClusterOptions make_datagram_options() {
  ClusterOptions options = make_scenario_options();
  options.datagrams = {};
  return options;
}

// Returns how many of the requests that `send_requests` causes reach the home as datagrams.
uint64_t count_datagram_requests(Scenario& scenario, const std::function<void()>& send_requests) {
  const auto read_count = [&]() -> uint64_t {
    scenario.run_for(kShortDelay);
    return scenario.get_home().get_metrics()[0].datagram_request_count;
  };
  const uint64_t initial_count = read_count();
  send_requests();
  return read_count() - initial_count;
}

void require_datagram_path(Scenario& scenario) {
  scenario.write(0);
  Scenario::require(count_datagram_requests(scenario, [&] { scenario.write(0); }) == 1,
                    "a write that arrives as a datagram");
}

TEST(Datagrams, ForwardedRequestsUseThem) {
  const auto script = [](Scenario& scenario) {
    scenario.get_network().block("host-1", scenario.get_home().get_host());
    scenario.write(0);
    require_datagram_path(scenario);
    scenario.read(0);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_datagram_options());
}

TEST(Datagrams, LostRequestIsRetransmitted) {
  const auto script = [](Scenario& scenario) {
    require_datagram_path(scenario);
    scenario.get_network().get_datagrams().get_options().loss_probability = 1;
    scenario.write(0);
    scenario.finish_scenario();
  };
  run_scenario("datagram.retransmit", script, make_datagram_options(), RuleKind::kLiveness);
}

TEST(Datagrams, MirrorLinkChangesToTheConnectionWithoutAnEviction) {
  const auto script = [](Scenario& scenario) {
    require_datagram_path(scenario);
    const MapVersion epoch = scenario.get_slice().epoch;
    scenario.get_network().get_datagrams().get_options().max_size = 0;
    const RequestPointer write = scenario.submit(0, RequestType::kWrite);
    scenario.wait_for_probe("segment.repeated_on_connection");
    scenario.wait_for(write);
    Scenario::require(scenario.get_slice().epoch == epoch, "no takeover");
    scenario.destroy_node(scenario.get_home());
    scenario.read(1);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_datagram_options());
}

// Clears 8 bytes of the block in each large datagram. Probes have only zeros, and so pass.
void damage_datagram_blocks(Scenario& scenario) {
  DatagramNetwork& network = scenario.get_network().get_datagrams();
  network.set_filter([&network](Datagram datagram) {
    if (datagram.bytes.size() < kBlockSize) return true;
    store_value(&datagram.bytes[datagram.bytes.size() - 1024], uint64_t{0});
    network.inject_datagram(datagram);
    return false;
  });
}

TEST(Datagrams, RequestsCompleteIfEveryBlockInADatagramIsDamaged) {
  for (const RequestType type : {kWrite, kRead}) {
    const auto script = [type](Scenario& scenario) {
      require_datagram_path(scenario);
      damage_datagram_blocks(scenario);
      scenario.wait_for(scenario.submit(0, type));
      scenario.finish_scenario();
    };
    run_scenario("client.pause_datagrams_after_damage", script, make_datagram_options(),
                 RuleKind::kLiveness);
  }
}

TEST(Datagrams, MirrorLinkAvoidsSegmentsIfTheirBlocksAreDamaged) {
  const auto script = [](Scenario& scenario) {
    require_datagram_path(scenario);
    const MapVersion epoch = scenario.get_slice().epoch;
    damage_datagram_blocks(scenario);
    for (int count = 0; count < 400; ++count) {
      scenario.write(0);
      scenario.run_for(kShortDelay);
    }
    // The two shards share the connection, and each may enable segments after each of 4 pauses.
    const uint64_t damaged_count = test_hooks.probe_counts["mirror.damaged_record"];
    Scenario::require(damaged_count != 0 && damaged_count <= 8, "1 to 8 damaged records");
    Scenario::require(scenario.get_slice().epoch == epoch, "no takeover");
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_datagram_options());
  EXPECT_EQ(run_script(script, make_datagram_options(), 1, "pause_segments_after_close"),
            "script: expected 1 to 8 damaged records");
}

TEST(Datagrams, RepliesDoNotHideAConnectionThatHasStopped) {
  const auto script = [](Scenario& scenario) {
    require_datagram_path(scenario);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kIoRequest, "host-1"));
    scenario.submit(0, kWrite, kBlock - 2, 2);
    scenario.wait_for_trap(trap);
    for (int count = 0; count < 500; ++count) {
      scenario.read(0);
      scenario.run_for(2ms);
    }
    Scenario::require(scenario.get_host(0).get_pending_requests().empty(), "a completed write");
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_datagram_options());
  EXPECT_EQ(run_script(script, make_datagram_options(), 1, "client.detect_stopped_connection"),
            "script: expected a completed write");
}

TEST(Datagrams, ReplayedWritesHaveNoEffectBeforeOrAfterARestart) {
  const auto script = [](Scenario& scenario) {
    DatagramNetwork& network = scenario.get_network().get_datagrams();
    std::vector<Datagram> datagrams;
    network.set_filter([&](const Datagram& datagram) {
      datagrams.push_back(datagram);
      return true;
    });
    require_datagram_path(scenario);
    network.set_filter(nullptr);
    const auto overwrite_and_replay = [&] {
      require_datagram_path(scenario);
      for (const Datagram& datagram : datagrams) network.inject_datagram(datagram);
      scenario.run_for(kShortDelay);
      scenario.read(1);
    };
    SimulatedNode& node = scenario.get_home();
    overwrite_and_replay();
    Scenario::require(node.get_metrics()[0].duplicate_datagram_count != 0, "counted duplicates");
    scenario.destroy_node(node);
    scenario.wait_for_eviction(node);
    scenario.end_faults();
    scenario.wait_for_quiescence();
    overwrite_and_replay();
    Scenario::require(node.get_metrics()[0].rejected_datagram_count != 0, "counted rejections");
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_datagram_options());
}

TEST(Datagrams, IncastOverflowsTheSocketWithoutEvictionAndDatagramsResume) {
  static constexpr uint32_t kHostCount = 200;
  const auto script = [](Scenario& scenario) {
    const auto write_in_turn = [&] {
      for (size_t index = 0; index < kHostCount; ++index) scenario.write(index, index);
    };
    write_in_turn();
    const MapVersion epoch = scenario.get_slice().epoch;
    SimulatedNode& home = scenario.get_home();
    home.get_process().set_paused(true);
    for (size_t index = 0; index < kHostCount; ++index) scenario.submit(index, kWrite, index);
    scenario.run_for(kShortDelay);
    const uint64_t received_count = count_datagram_requests(scenario, [&] {
      home.get_process().set_paused(false);
      scenario.wait_for_requests();
    });
    Scenario::require(received_count < kHostCount / 2, "an overflow");
    Scenario::require(home.get_metrics()[0].datagram_retransmission_count <= kHostCount,
                      "at most one retransmission per request");
    Scenario::require(count_datagram_requests(scenario, write_in_turn) == kHostCount,
                      "that every host uses datagrams again");
    Scenario::require(scenario.get_slice().epoch == epoch, "no takeover");
    scenario.finish_scenario();
  };
  ClusterOptions options = make_datagram_options();
  options.host_count = kHostCount;
  options.shard_cache_size = size_t{16} << 20;
  options.datagrams.max_buffer_size = 212992;
  EXPECT_EQ(run_script(script, options, 1), "");
}

}  // namespace
}  // namespace symblock::simulation
