#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <memory>
#include <string>

#include "nbd/nbd_server.hpp"
#include "unit/client/fake_cluster.hpp"
#include "unit/nbd/raw_client.hpp"

namespace symblock::nbd {

// A server with two threads on a fake cluster. Thread i listens on port i + 1.
class NbdFixture : public testing::Test {
 protected:
  static constexpr uint64_t kVolumeSize = uint64_t{1} << 30;

  explicit NbdFixture(uint32_t cluster_version = kMaxClusterVersion)
      : cluster(world, /*controller_count=*/3, cluster_version) {}

  void start_server() {
    server.emplace(store, options);
    for (uint16_t port = 1; port <= 2; ++port) {
      workers.push_back(server->add_worker(server_process.add_reactor()));
      ASSERT_TRUE(workers.back()->listen({"agent", port}));
    }
  }

  RawClient& connect(uint16_t port = 1) {
    if (!server) start_server();
    return clients.emplace_back(world, client_reactor, Endpoint{"agent", port});
  }

  RawClient& start_negotiation(uint16_t port = 1) {
    RawClient& client = connect(port);
    client.exchange_greeting();
    return client;
  }

  RawClient& open_export(uint16_t port = 1) {
    RawClient& client = start_negotiation(port);
    EXPECT_EQ(client.exchange_go("volume").back().type, kReplyAck);
    return client;
  }

  RawClient& open_structured_export(const std::string& context_export_name = "volume") {
    RawClient& client = start_negotiation();
    client.exchange_option(kOptionStructuredReply);
    client.exchange_option(kOptionSetMetaContext, encode_string(context_export_name) +
                                                      encode_text(Uint32(1)) +
                                                      encode_string("base:allocation"));
    EXPECT_EQ(client.exchange_go("volume").back().type, kReplyAck);
    return client;
  }

  simulation::World world;
  fake::Cluster cluster;
  VolumeId volume_id = cluster.create_volume("volume", kVolumeSize);
  FrontEndOptions options{.cluster_id = fake::kClusterId,
                          .control_endpoints = cluster.get_control_endpoints(),
                          .owner_name = "agent"};
  simulation::Process server_process{world, "agent"};
  MapStore store;
  std::optional<NbdServer> server;
  std::vector<std::unique_ptr<NbdServer::Worker>> workers;
  simulation::Process client_process{world, "127.0.0.1"};
  Reactor& client_reactor = client_process.add_reactor();
  std::deque<RawClient> clients;
};

}  // namespace symblock::nbd
