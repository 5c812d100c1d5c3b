// NBD servers as front ends of a scenario's cluster, and their clients. The history does not record
// the clients' requests, so a script checks their results itself.
#pragma once

#include <array>
#include <deque>
#include <memory>

#include "simulation/cluster/front_end_servers.hpp"
#include "simulation/scenarios/scenario.hpp"
#include "unit/nbd/raw_client.hpp"

namespace symblock::simulation {

class NbdServers {
 public:
  static constexpr size_t kAgentCount = 2;
  static constexpr const char* kClientHost = "127.0.0.1";

  explicit NbdServers(Scenario& scenario) : scenario_(scenario) {
    for (size_t index = 0; index < kAgentCount; ++index) restart_agent(index);
  }

  static std::string get_host(size_t agent_index) { return fmt::format("agent-{}", agent_index); }

  void restart_agent(size_t index) {
    agents_[index].emplace(scenario_.get_environment(), get_host(index));
  }
  void set_paused(size_t index, bool is_paused) { agents_[index]->process.set_paused(is_paused); }

  nbd::RawClient& connect(size_t agent_index, uint16_t port = 1) {
    return clients_.emplace_back(scenario_.get_world(), client_reactor_,
                                 Endpoint{get_host(agent_index), port});
  }

  nbd::RawClient& open_export(size_t agent_index, uint16_t port = 1) {
    nbd::RawClient& client = connect(agent_index, port);
    client.exchange_greeting();
    Scenario::require(client.exchange_go(scenario_.volume.name).back().type == nbd::kReplyAck,
                      "the export opens");
    return client;
  }

  // Returns the direction towards the server of the newest connection.
  StreamId find_newest_stream() {
    StreamId id = 0;
    for (const StreamInfo& stream : scenario_.get_network().list_streams()) {
      if (stream.source == &client_reactor_) id = std::max(id, stream.id);
    }
    return id;
  }

  // A `value` of 0 sends a trim.
  static void send_write(nbd::RawClient& client, char value, uint64_t block = kBlock,
                         uint32_t block_count = 1) {
    const uint32_t length = block_count * kBlockSize;
    client.send_command(value != 0 ? nbd::kCommandWrite : nbd::kCommandTrim, block * kBlockSize,
                        length, std::string(value != 0 ? length : 0, value));
  }

  void wait_for_reply(nbd::RawClient& client) {
    scenario_.wait_until("an NBD reply arrives",
                         [&] { return client.get_received_size() >= sizeof(nbd::SimpleReply); });
    if (client.receive_simple_error() != 0) throw SimulationFailure("an NBD request failed");
  }

  void write(nbd::RawClient& client, char value, uint64_t block = kBlock,
             uint32_t block_count = 1) {
    send_write(client, value, block, block_count);
    wait_for_reply(client);
  }

  void check_block(nbd::RawClient& client, char expected_value, uint64_t block = kBlock) {
    client.send_command(nbd::kCommandRead, block * kBlockSize, kBlockSize);
    wait_for_reply(client);
    const std::string data = client.receive(kBlockSize);
    if (data == std::string(kBlockSize, expected_value)) return;
    throw SimulationFailure(fmt::format("block {} has the value {:d}, expected {:d}", block,
                                        data.front(), expected_value));
  }

 private:
  Scenario& scenario_;
  std::array<std::optional<NbdAgent>, kAgentCount> agents_;
  Process client_process_{scenario_.get_world(), kClientHost};
  SimulatedReactor& client_reactor_ = client_process_.add_reactor();
  std::deque<nbd::RawClient> clients_;
};

}  // namespace symblock::simulation
