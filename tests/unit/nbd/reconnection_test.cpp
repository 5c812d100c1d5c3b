// Clients that continue on another connection or another server.
#include "map/catalog_transitions.hpp"
#include "unit/nbd/nbd_fixture.hpp"

namespace symblock::nbd {
namespace {

using namespace std::chrono_literals;

// Clients move from the fixture's server to the second one, which is controller 2's.
class ReconnectionTest : public NbdFixture {
 protected:
  ReconnectionTest() {
    cluster.copy_map(second_store);
    EXPECT_TRUE(second_worker->listen({"second", 1}));
  }

  void make_first_server_a_controller() {
    options.owner_node_name = "controller-3";
    cluster.copy_map(store);
    start_server();
    world.run_for(1s);
  }

  RawClient& connect_to_second_server() {
    RawClient& client = clients.emplace_back(world, client_reactor, Endpoint{"second", 1});
    client.exchange_greeting();
    EXPECT_EQ(client.exchange_go("volume").back().type, kReplyAck);
    return client;
  }

  static void send_write(RawClient& client, char value) {
    client.send_command(kCommandWrite, 0, 512, std::string(512, value));
  }

  [[nodiscard]] char read_first_byte() const {
    return convert_to_text(cluster.read_bytes(volume_id, 0, 512))[0];
  }

  simulation::Process second_process{world, "second"};
  MapStore second_store;
  NbdServer second_server{second_store,
                          {.cluster_id = fake::kClusterId,
                           .control_endpoints = cluster.get_control_endpoints(),
                           .owner_name = "second",
                           .owner_node_name = "controller-2"}};
  std::unique_ptr<NbdServer::Worker> second_worker =
      second_server.add_worker(second_process.add_reactor());
};

TEST_F(ReconnectionTest, PausedServerDelaysNoWriteAndKeepsItsSessions) {
  RawClient& old_client = open_export();
  world.run_for(1s);
  server_process.set_paused(true);
  const size_t session_count = cluster.get_map()->sessions->size();
  RawClient& client = connect_to_second_server();
  send_write(client, 'b');
  world.run_for(10ms);
  EXPECT_EQ(read_first_byte(), 'b');
  world.run_for(60s);
  EXPECT_EQ(cluster.get_map()->sessions->size(), session_count);
  server_process.set_paused(false);
  send_write(old_client, 'a');
  EXPECT_EQ(old_client.receive_simple_error(), 0U);
}

TEST_F(ReconnectionTest, WriteAfterAnotherServersEvictionNeedsNoDatabase) {
  make_first_server_a_controller();
  open_export();
  RawClient& client = connect_to_second_server();
  cluster.ignored_operations = {AdminOperation::kFetchMap, AdminOperation::kCloseSessions};
  server_process.set_paused(true);
  cluster.set_node_up(3, false);
  world.run_for(5s);
  send_write(client, 'b');
  world.run_for(10ms);
  EXPECT_EQ(read_first_byte(), 'b');
}

TEST_F(ReconnectionTest, FormerNameEndsWithTheLastAttachment) {
  RawClient& client = open_export();
  cluster.edit_map([](MapEditor& editor) { EXPECT_TRUE(rename_volume(editor, "volume", "new")); });
  client.send_command(kCommandDisconnect, 0, 0);
  world.run_for(1s);
  EXPECT_EQ(start_negotiation().exchange_go("volume").back().type, kReplyUnknown);
}

TEST_F(ReconnectionTest, InterruptedClientKeepsTheFormerName) {
  make_first_server_a_controller();
  open_export();
  cluster.edit_map([](MapEditor& editor) { EXPECT_TRUE(rename_volume(editor, "volume", "new")); });
  cluster.set_node_up(3, false);
  RawClient& client = connect_to_second_server();
  send_write(client, 'b');
  EXPECT_EQ(client.receive_simple_error(), 0U);
  EXPECT_EQ(read_first_byte(), 'b');
  client.send_command(kCommandDisconnect, 0, 0);
  world.run_for(1s);
  // Over TCP, the second client need not have been the first one.
  EXPECT_EQ(cluster.get_map()->attachments->size(), 1U);
}

TEST_F(ReconnectionTest, HandshakeBesideAStaleControllerOpensTheCurrentVolume) {
  start_server();
  world.run_for(1s);
  cluster.freeze_map(3);
  cluster.ignored_operations = {AdminOperation::kFetchMap, AdminOperation::kUpdateAttachments};
  for (const char* host : {"controller-1", "controller-2"})
    world.get_network().block(host, "agent");
  world.get_network().block("second", "controller-3");
  cluster.edit_map([](MapEditor& editor) { EXPECT_TRUE(rename_volume(editor, "volume", "old")); });
  const VolumeId new_id = cluster.create_volume("volume", kVolumeSize);
  RawClient& client = start_negotiation();
  client.send_option(kOptionExportName, "volume");
  world.run_for(15s);
  world.get_network().heal();
  world.get_network().set_isolated("controller-3", true);
  cluster.ignored_operations.clear();
  client.receive(sizeof(ExportDescription));
  send_write(client, 'a');
  EXPECT_EQ(client.receive_simple_error(), 0U);
  EXPECT_EQ(read_first_byte(), 0);
  EXPECT_EQ(cluster.read_bytes(new_id, 0, 512)[0], std::byte{'a'});
}

TEST_F(ReconnectionTest, NameThatAStoredAttachmentHasForAnotherVolumeIsRefused) {
  const VolumeId other_id = cluster.create_volume("other", kVolumeSize);
  cluster.edit_map([&](MapEditor& editor) {
    editor.put_attachment({.id = 1, .volume_id = other_id, .export_name = "volume"});
  });
  EXPECT_THAT(start_negotiation().exchange_go("volume").back().data,
              testing::HasSubstr("has passed to another volume"));
}

}  // namespace
}  // namespace symblock::nbd
