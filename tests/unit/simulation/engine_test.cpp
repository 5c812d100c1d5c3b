// The simulator's own guarantees: what it injects, and what it never does.
#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <set>

#include "simulation/engine/disk.hpp"
#include "simulation/engine/network.hpp"

namespace symblock::simulation {
namespace {

using namespace std::chrono_literals;

struct Peer : StreamHandler {
  void handle_input(ByteSpan bytes) override {
    input.insert(input.end(), bytes.begin(), bytes.end());
  }
  void handle_close(int error) override { close_error = error; }
  void handle_drain() override { ++drain_count; }
  void send(ByteSpan bytes) const { store_bytes(connection->append_output(bytes.size()), bytes); }

  std::unique_ptr<Connection> connection;
  ByteVector input;
  std::optional<int> close_error;
  int drain_count = 0;
};

struct ConnectedPeers {
  explicit ConnectedPeers(uint64_t seed = 1) : world(seed) {
    listener = *server_process.add_reactor().listen({"server", 1}, [this](auto connection) {
      server.connection = std::move(connection);
      server.connection->set_handler(server);
    });
    client.connection = client_process.add_reactor().connect({"server", 1}, client);
    world.run_for(1s);
    for (std::byte& byte : payload) byte = static_cast<std::byte>(world.get_random().draw_bits());
  }

  World world;
  Network& network = world.get_network();
  Process server_process{world, "server"};
  Process client_process{world, "client"};
  Peer server;
  Peer client;
  std::unique_ptr<Registration> listener;
  ByteVector payload = ByteVector(100000);
};

TEST(SimulatedNetwork, DeliversAStreamIntactThroughSmallBuffers) {
  ConnectedPeers peers;
  peers.network.get_options().socket_buffer_size = 1000;
  peers.client.send(peers.payload);
  peers.world.run_for(1s);
  EXPECT_EQ(peers.server.input, peers.payload);
  EXPECT_EQ(peers.client.drain_count, 1);
}

TEST(SimulatedNetwork, PausedReceiverAppliesBackPressure) {
  ConnectedPeers peers;
  peers.network.get_options().socket_buffer_size = 1000;
  peers.server_process.set_paused(true);
  peers.client.send(peers.payload);
  peers.world.run_for(1s);
  EXPECT_EQ(peers.client.connection->get_unsent_size(), peers.payload.size() - 1000);
  peers.server_process.set_paused(false);
  peers.world.run_for(1s);
  EXPECT_EQ(peers.server.input, peers.payload);
}

TEST(SimulatedNetwork, DeliversDataOfADeadSenderAfterAPartition) {
  ConnectedPeers peers;
  peers.network.block("client", "server");
  peers.client.send(peers.payload);
  peers.server.send(peers.payload);
  peers.world.run_for(1s);
  EXPECT_EQ(peers.client.input, peers.payload);
  EXPECT_TRUE(peers.server.input.empty());
  peers.client_process.kill();
  peers.network.heal();
  peers.world.run_for(1s);
  EXPECT_EQ(peers.server.input, peers.payload);
  EXPECT_EQ(peers.server.close_error, 0);
}

TEST(SimulatedNetwork, ResetLosesOnlyASuffix) {
  ConnectedPeers peers;
  peers.network.block("client", "server");
  peers.client.send(peers.payload);
  peers.world.run_for(1s);
  peers.network.reset_connection(peers.network.list_streams().front().id);
  peers.network.heal();
  peers.world.run_for(1s);
  ASSERT_LT(peers.server.input.size(), peers.payload.size());
  EXPECT_TRUE(
      std::equal(peers.server.input.begin(), peers.server.input.end(), peers.payload.begin()));
  EXPECT_EQ(peers.server.close_error, ECONNRESET);
  EXPECT_EQ(peers.client.close_error, ECONNRESET);
}

TEST(SimulatedNetwork, PowerLossIsSilentUntilTheMachineIsBack) {
  ConnectedPeers peers;
  peers.server_process.cut_power();
  peers.client.send(peers.payload);
  peers.world.run_for(1s);
  EXPECT_FALSE(peers.client.close_error);
  const Process restarted_process(peers.world, "server");
  peers.world.run_for(1s);
  EXPECT_EQ(peers.client.close_error, ECONNRESET);
}

TEST(SimulatedNetwork, RefusesAConnectionWithoutAListener) {
  ConnectedPeers peers;
  Peer peer;
  peer.connection = peers.client_process.add_reactor().connect({"server", 2}, peer);
  peers.world.run_for(1s);
  EXPECT_EQ(peer.close_error, ECONNREFUSED);
}

TEST(SimulatedReactor, SkipsTimerIntervalsWhilePaused) {
  World world;
  Process process(world, "host");
  int tick_count = 0;
  const auto timer = process.add_reactor().add_timer(10ms, [&] { ++tick_count; });
  world.run_for(105ms);
  EXPECT_EQ(tick_count, 10);
  process.set_paused(true);
  world.run_for(1s);
  process.set_paused(false);
  world.run_for(1ms);
  EXPECT_EQ(tick_count, 11);
}

TEST(SimulatedDisk, PowerLossKeepsSyncedBlocksAndAnySubsetOfTheOthers) {
  alignas(kBlockSize) std::array<std::byte, size_t{2} * kBlockSize> buffer{};
  buffer.fill(std::byte{7});
  std::set<std::vector<uint64_t>> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    World world(seed);
    Process process(world, "host");
    Disk disk(world, kExtentSize);
    auto file = disk.open(process.add_reactor());
    file->write(0, buffer, [&](int) {
      file->sync([](int error) { EXPECT_EQ(error, 0); });
      file->write(buffer.size(), buffer, [](int error) { EXPECT_EQ(error, 0); });
    });
    world.run_for(1s);
    file.reset();
    disk.cut_power();
    EXPECT_EQ(disk.get_block(0)[0], std::byte{7});
    EXPECT_EQ(disk.get_block(kBlockSize)[0], std::byte{7});
    outcomes.insert(disk.list_allocated_offsets());
  }
  EXPECT_EQ(outcomes.size(), 4);
}

}  // namespace
}  // namespace symblock::simulation
