// An NBD client closes its connection to agent 0 with a write in flight, and writes again
// elsewhere.
#include <gtest/gtest.h>

#include <random>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/delayed_write.hpp"
#include "simulation/scenarios/nbd_servers.hpp"

namespace symblock::simulation {
namespace {

using nbd::RawClient;

constexpr std::string_view kNbdWriterRule = "frontend.writer_per_connection";
// Long enough for every released write to be logged or dropped.
constexpr Duration kNbdSettlingTime = 500ms;

struct NbdSuccessor {
  size_t agent_index = 0;
  uint16_t port = 1;
  bool is_already_open = false;  // When the old write is sent.
};

struct OldNbdWrite {
  char value = 0;
  uint32_t block_count = 1;  // From kBlock. The successor writes the last one.
};

struct ClosingNbdClient {
  void send_write() const {
    NbdServers::send_write(client, old_write.value, kBlock, old_write.block_count);
  }

  FrameTrap& add_request_trap(IoOperation operation) const {
    const auto is_request = match_frames(MessageType::kIoRequest, NbdServers::get_host(0));
    return scenario.add_trap([=](const Frame& frame) {
      return is_request(frame) && load_value<IoRequest>(frame.body.data()).operation == operation;
    });
  }

  [[nodiscard]] FrameTrap& trap_write() const {
    FrameTrap& trap =
        add_request_trap(old_write.value != 0 ? IoOperation::kWrite : IoOperation::kTrim);
    send_write();
    scenario.wait_for_trap(trap);
    return trap;
  }

  Scenario& scenario;
  NbdServers& servers;
  RawClient& client;
  StreamId stream_id;  // From the client to its server.
  OldNbdWrite old_write;
};

// Sends the old write, and returns the function that ends its delay.
using NbdDelay = std::function<std::function<void()>(const ClosingNbdClient&)>;

void run_nbd_scenarios(std::string_view rule, std::initializer_list<NbdSuccessor> successors,
                       const NbdDelay& delay_write) {
  for (const NbdSuccessor& successor : successors) {
    for (const OldNbdWrite old_write : {OldNbdWrite{'a', 1}, {'a', 2}, {0, 1}}) {
      SCOPED_TRACE(fmt::format("agent {}, port {}, already open {}, value {:d}, {} blocks",
                               successor.agent_index, successor.port, successor.is_already_open,
                               old_write.value, old_write.block_count));
      const auto script = [&](Scenario& scenario) {
        NbdServers servers(scenario);
        const auto open_successor = [&] {
          return &servers.open_export(successor.agent_index, successor.port);
        };
        RawClient* client = successor.is_already_open ? open_successor() : nullptr;
        RawClient& old_client = servers.open_export(0);
        servers.write(old_client, 'x', kBlock, 2);
        const auto release_write =
            delay_write({scenario, servers, old_client, servers.find_newest_stream(), old_write});
        scenario.run_for(kShortDelay);
        old_client.close();

        if (client == nullptr) client = open_successor();
        const uint64_t block = kBlock + old_write.block_count - 1;
        servers.write(*client, 'b', block);
        release_write();
        scenario.run_for(kNbdSettlingTime);
        scenario.get_network().heal();
        scenario.run_for(kNbdSettlingTime);
        servers.check_block(*client, 'b', block);
      };
      // As with a successor on another host, which waits for no older connection.
      missing_rule = "nbd.order_new_connection";
      run_scenario(rule, script, make_slow_write_options());
      missing_rule = {};
    }
  }
}

constexpr NbdSuccessor kSameThread{0, 1, false};
constexpr NbdSuccessor kOtherThread{0, 2, false};
constexpr NbdSuccessor kOpenOnOtherThread{0, 2, true};
constexpr NbdSuccessor kOtherAgent{1, 1, false};
constexpr NbdSuccessor kOpenOnOtherAgent{1, 1, true};

TEST(NbdWriter, WriteInAPausedAgentsSocketReplacesNoLaterWrite) {
  run_nbd_scenarios(kNbdWriterRule, {kOtherAgent, kOpenOnOtherAgent}, [](const auto& old) {
    old.servers.set_paused(0, true);
    old.send_write();
    return [old] { old.servers.set_paused(0, false); };
  });
}

TEST(NbdWriter, WriteInTheClientsSendBufferReplacesNoLaterWrite) {
  run_nbd_scenarios(kNbdWriterRule, {kSameThread, kOtherThread, kOpenOnOtherAgent},
                    [](const auto& old) {
                      old.scenario.get_network().set_held(old.stream_id, true);
                      old.send_write();
                      return [old] { old.scenario.get_network().set_held(old.stream_id, false); };
                    });
}

TEST(NbdWriter, WriteOnItsWayToTheHomeReplacesNoLaterWrite) {
  run_nbd_scenarios(kNbdWriterRule,
                    {kOtherThread, kOpenOnOtherThread, kOtherAgent, kOpenOnOtherAgent},
                    [](const auto& old) {
                      return [old, &trap = old.trap_write()] { old.scenario.release_trap(trap); };
                    });
}

TEST(NbdWriter, ChallengeBeforeTheCloseArrivesIsNotConfirmed) {
  run_nbd_scenarios("nbd.probe_client", {kOtherThread, kOtherAgent}, [](const auto& old) {
    FrameTrap& trap = old.trap_write();
    old.scenario.get_network().set_held(old.stream_id, true);
    return [old, &trap] { old.scenario.release_trap(trap); };
  });
}

// The read has all of the connection's memory. Its reply brings a time after the later write.
TEST(NbdWriter, WriteBehindAStalledReadReplacesNoLaterWrite) {
  run_nbd_scenarios(kNbdWriterRule, {kOpenOnOtherThread, kOtherAgent}, [](const auto& old) {
    FrameTrap& trap = old.add_request_trap(IoOperation::kRead);
    old.client.send_command(nbd::kCommandRead, (kBlock - 15) * kBlockSize, 16 * kBlockSize);
    old.scenario.wait_for_trap(trap);
    old.send_write();
    old.scenario.run_for(kShortDelay);
    old.scenario.get_network().set_held(old.stream_id, true);
    return [old, &trap] { old.scenario.release_trap(trap); };
  });
}

TEST(NbdWriter, PartlyReceivedWriteReplacesNoLaterWrite) {
  run_nbd_scenarios(kNbdWriterRule, {kSameThread, kOtherAgent}, [](const auto& old) {
    const uint32_t length = old.old_write.block_count * kBlockSize;
    old.client.send_command(nbd::kCommandWrite, kBlock * kBlockSize, length, "a");
    old.scenario.run_for(kShortDelay);
    old.scenario.get_network().set_held(old.stream_id, true);
    old.client.send(std::string(length - 1, 'a'));
    return [old] { old.scenario.get_network().set_held(old.stream_id, false); };
  });
}

TEST(NbdWriter, WriteOfAKilledAgentReplacesNoLaterWrite) {
  run_nbd_scenarios({}, {kSameThread, kOtherAgent}, [](const auto& old) {
    FrameTrap& trap = old.trap_write();
    old.servers.restart_agent(0);
    return [old, &trap] { old.scenario.release_trap(trap); };
  });
}

TEST(NbdWriter, WriteThatWasSentWithTheHandshakeReplacesNoLaterWrite) {
  // As if the write had been in the network at the end of the handshake.
  missing_rule = "nbd.refuse_early_writes";
  run_scenario("nbd.confirm_handshake", [](Scenario& scenario) {
    NbdServers servers(scenario);
    RawClient& client = servers.open_export(1);
    RawClient& old_client = servers.connect(0);
    old_client.exchange_greeting();
    const StreamId stream_id = servers.find_newest_stream();
    servers.set_paused(0, true);
    old_client.send_option(nbd::kOptionExportName, scenario.volume.name);
    NbdServers::send_write(old_client, 'a');
    scenario.run_for(kShortDelay);
    scenario.get_network().set_held(stream_id ^ 1, true);
    old_client.close();
    servers.write(client, 'b');
    servers.set_paused(0, false);
    scenario.run_for(kNbdSettlingTime);
    servers.check_block(client, 'b');
  });
  missing_rule = {};
}

TEST(NbdWriter, ReconnectionsBesideMovesAndCrashesLoseNoWrite) {
  run_scenario(kNbdWriterRule, [](Scenario& scenario) {
    constexpr char kRoundCount = 24;
    NbdServers servers(scenario);
    std::minstd_rand generator(scenario.get_environment().options.seed);
    const auto open_export = [&] {
      const size_t agent_index = generator() % NbdServers::kAgentCount;
      return &servers.open_export(agent_index, 1 + generator() % NbdAgent::kThreadCount);
    };
    RawClient* client = open_export();
    for (char round = 1; round <= kRoundCount; ++round) {
      const StreamId stream_id = servers.find_newest_stream();
      scenario.get_network().set_held(stream_id, generator() % 4 != 0);
      NbdServers::send_write(*client, 'z', kBlock, 1 + generator() % 2);
      scenario.run_for(generator() % 500 * 1us + 1us);
      client->close();
      client = open_export();
      servers.write(*client, round, kBlock, 2);
      if (round % 8 == 0) {
        scenario.destroy_node(scenario.get_home());
      } else if (generator() % 3 == 0) {
        scenario.swap_slice();
      }
      scenario.get_network().set_held(stream_id, false);
      scenario.run_for(kShortDelay);
      scenario.end_faults();
      servers.check_block(*client, round);
      servers.check_block(*client, round, kNextBlock);
    }
  });
}

TEST(NbdWriter, OpenConnectionsOverwriteEachOther) {
  run_scenario({}, [](Scenario& scenario) {
    NbdServers servers(scenario);
    const std::array clients{&servers.open_export(0), &servers.open_export(0),
                             &servers.open_export(0, 2), &servers.open_export(1)};
    for (char round = 1; round <= 20; ++round) {
      for (RawClient* client : clients) NbdServers::send_write(*client, 'z', kBlock, 1 + round % 2);
      for (RawClient* client : clients) servers.wait_for_reply(*client);
      servers.write(*clients[round % clients.size()], round);
      servers.check_block(*clients.front(), round);
    }
  });
}

TEST(NbdWriter, SoleWriterIsNeverProbed) {
  run_scenario({}, [](Scenario& scenario) {
    NbdServers servers(scenario);
    for (size_t agent_index = 0; agent_index < NbdServers::kAgentCount; ++agent_index) {
      RawClient& client = servers.open_export(agent_index);
      for (char round = 1; round <= 20; ++round) servers.write(client, round, kBlock + round % 2);
      client.close();
    }
    if (test_hooks.probe_counts["nbd.client_probed"] != 0) {
      throw SimulationFailure("a connection without a concurrent writer was probed");
    }
  });
}

TEST(NbdWriter, UnreachableClientDelaysNoOverlappingWriteForLong) {
  run_scenario({}, [](Scenario& scenario) {
    NbdServers servers(scenario);
    RawClient& unreachable_client = servers.open_export(0);
    RawClient& client = servers.open_export(1);
    servers.write(client, 'b');
    scenario.get_network().block(NbdServers::get_host(0), NbdServers::kClientHost);
    NbdServers::send_write(unreachable_client, 'a', kBlock - 1, 2);
    scenario.wait_for_probe("nbd.client_probed");
    const Timestamp start_time = scenario.get_world().get_time();
    for (char round = 1; round <= 20; ++round) {
      servers.write(client, round);
      servers.check_block(client, round);
    }
    if (scenario.get_world().get_time() - start_time > 3s) {
      throw SimulationFailure("the writes waited for the unreachable client for more than 3 s");
    }
    scenario.get_network().heal();
    servers.wait_for_reply(unreachable_client);
    servers.check_block(client, 'a');
  });
}

}  // namespace
}  // namespace symblock::simulation
