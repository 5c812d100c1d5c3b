// An NBD client abandons a write at agent 0, leaves that socket open, and connects again.
#include <gtest/gtest.h>

#include "map/pinned_name.hpp"
#include "simulation/scenarios/delayed_write.hpp"
#include "simulation/scenarios/nbd_servers.hpp"

namespace symblock::simulation {
namespace {

constexpr std::string_view kOrderRule = "nbd.order_new_connection";

struct NewConnection {
  size_t agent_index = 0;
  uint16_t port = 1;
};

// Sends the old write of 'a', and returns the function that ends its delay.
using AbandonWrite = std::function<std::function<void()>(Scenario&, NbdServers&, nbd::RawClient&)>;

void run_abandoned_write(std::string_view rule, std::initializer_list<NewConnection> connections,
                         Duration delay, const AbandonWrite& abandon_write) {
  for (const NewConnection& connection : connections) {
    SCOPED_TRACE(fmt::format("agent {}, port {}", connection.agent_index, connection.port));
    const auto script = [&](Scenario& scenario) {
      NbdServers servers(scenario);
      nbd::RawClient& old_client = servers.open_export(0);
      servers.write(old_client, 'x');
      const auto release_write = abandon_write(scenario, servers, old_client);
      scenario.run_for(kShortDelay);
      nbd::RawClient& client = servers.open_export(connection.agent_index, connection.port);
      NbdServers::send_write(client, 'b');
      scenario.run_for(delay);
      if (delay > 5s) {
        Scenario::require(client.get_received_size() != 0, "the wait of the new write is bounded");
      }
      release_write();
      servers.wait_for_reply(client);
      scenario.run_for(1s);
      servers.check_block(client, 'b');
    };
    run_scenario(rule, script, make_slow_write_options());
  }
}

FrameTrap& trap_agent_write(Scenario& scenario, nbd::RawClient& client) {
  const auto is_request = match_frames(MessageType::kIoRequest, NbdServers::get_host(0));
  FrameTrap& trap = scenario.add_trap([=](const Frame& frame) {
    return is_request(frame) &&
           load_value<IoRequest>(frame.body.data()).operation == IoOperation::kWrite;
  });
  NbdServers::send_write(client, 'a');
  scenario.wait_for_trap(trap);
  return trap;
}

// After the longer delay, the agent has lost its session.
TEST(NbdOrder, WriteInAPausedAgentsSocketReplacesNoLaterWrite) {
  for (const Duration delay : {1s, 8s}) {
    run_abandoned_write(kOrderRule, {{1, 1}}, delay, [](auto&, auto& servers, auto& client) {
      servers.set_paused(0, true);
      NbdServers::send_write(client, 'a');
      return [&servers] { servers.set_paused(0, false); };
    });
  }
}

TEST(NbdOrder, WriteOnItsWayToTheHomeComesFirst) {
  run_abandoned_write(kOrderRule, {{0, 2}, {1, 1}}, 1s,
                      [](Scenario& scenario, auto&, auto& client) {
                        return [&scenario, &trap = trap_agent_write(scenario, client)] {
                          scenario.release_trap(trap);
                        };
                      });
}

TEST(NbdOrder, StalledWriteClosesItsConnectionInsteadOfReplacingALaterWrite) {
  run_abandoned_write("nbd.close_overtaken_connection", {{0, 1}, {0, 2}, {1, 1}}, 6s,
                      [](auto&, auto&, nbd::RawClient& client) {
                        client.send_command(nbd::kCommandWrite, kBlock * kBlockSize, kBlockSize,
                                            "a");
                        return [&client] { client.send(std::string(kBlockSize - 1, 'a')); };
                      });
}

TEST(NbdOrder, IdleAgentReportsBeforeTheHandshakeEnds) {
  run_scenario({}, [](Scenario& scenario) {
    NbdServers servers(scenario);
    servers.open_export(0);
    for (int round = 0; round < 5; ++round) {
      scenario.run_for(1300ms);
      nbd::RawClient& client = servers.open_export(1);
      servers.set_paused(0, true);
      NbdServers::send_write(client, 'b');
      scenario.run_for(100ms);
      if (client.get_received_size() == 0) throw SimulationFailure("the write awaits a report");
      servers.set_paused(0, false);
    }
  });
}

TEST(NbdOrder, SupersededConnectionWritesNoOtherBlock) {
  run_scenario("frontend.await_superseded_writers", [](Scenario& scenario) {
    NbdServers servers(scenario);
    const MapPointer map = scenario.get_map();
    const std::string name =
        format_pinned_name(*map, *map->find_volume(scenario.volume.id), map->version);
    const auto open_export = [&](size_t agent_index) {
      nbd::RawClient& client = servers.connect(agent_index);
      client.exchange_greeting();
      Scenario::require(client.exchange_go(name).back().type == nbd::kReplyAck, "the export opens");
      return &client;
    };
    nbd::RawClient& old_client = *open_export(0);
    servers.write(old_client, 'x', kNextBlock);
    nbd::RawClient& client = *open_export(1);
    FrameTrap& trap =
        scenario.add_trap(match_frames(MessageType::kMapRequest, NbdServers::get_host(0)));
    NbdServers::send_write(client, 'b');
    scenario.run_for(100ms);
    const bool is_acknowledged = client.get_received_size() != 0;
    if (!is_acknowledged) {
      scenario.release_trap(trap);
      servers.wait_for_reply(client);
    }
    NbdServers::send_write(old_client, 'a', kNextBlock);
    if (old_client.receive_simple_error() == 0) throw SimulationFailure("the old connection wrote");
  });
}

TEST(NbdOrder, WriteThatWasSentWithTheHandshakeReplacesNoLaterWrite) {
  run_scenario("nbd.refuse_early_writes", [](Scenario& scenario) {
    NbdServers servers(scenario);
    nbd::RawClient& old_client = servers.connect(0);
    old_client.exchange_greeting();
    servers.set_paused(0, true);
    old_client.send_option(nbd::kOptionExportName, scenario.volume.name);
    NbdServers::send_write(old_client, 'a');
    nbd::RawClient& client = servers.open_export(1);
    servers.write(client, 'b');
    servers.set_paused(0, false);
    scenario.run_for(1s);
    servers.check_block(client, 'b');
  });
}

}  // namespace
}  // namespace symblock::simulation
