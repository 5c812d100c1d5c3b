// Clients that continue on another connection or another server.
#include "base/test_hooks.hpp"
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
  void TearDown() override { test_hooks.disabled_rule = {}; }

  void make_first_server_a_controller() {
    options.owner_node_name = "controller-3";
    cluster.copy_map(store);
    start_server();
    world.run_for(1s);
  }

  RawClient& connect_to_second_server() {
    RawClient& client =
        clients.emplace_back(world, client_reactor, Endpoint{"second", second_port});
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

  // Writes 'b' through the second server, resumes the first, and returns the final value.
  char overwrite_during_pause() {
    RawClient& client = connect_to_second_server();
    send_write(client, 'b');
    world.run_for(2s);
    server_process.set_paused(false);
    EXPECT_EQ(client.receive_simple_error(), 0U);
    world.run_for(10s);
    return read_first_byte();
  }

  char overwrite_buffered_write() {
    RawClient& client = open_export();
    world.run_for(1s);
    server_process.set_paused(true);
    send_write(client, 'a');
    return overwrite_during_pause();
  }

  char overwrite_write_of_unaccepted_connection() {
    make_first_server_a_controller();
    server_process.set_paused(true);
    RawClient& client = connect();
    client.send(encode_text(Uint32(kHandshakeFixedNewstyle)));
    client.send_option(kOptionExportName, "volume");
    send_write(client, 'a');
    return overwrite_during_pause();
  }

  uint16_t second_port = 1;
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

TEST_F(ReconnectionTest, WriteInAPausedAgentsSocketComesFirst) {
  EXPECT_EQ(overwrite_buffered_write(), 'b');
}

TEST_F(ReconnectionTest, WriteInAPausedControllersSocketComesFirst) {
  make_first_server_a_controller();
  EXPECT_EQ(overwrite_buffered_write(), 'b');
}

TEST_F(ReconnectionTest, WriteInAPausedServersSocketWinsWithoutTheRule) {
  test_hooks.disabled_rule = "nbd.order_new_connection";
  EXPECT_EQ(overwrite_buffered_write(), 'a');
}

TEST_F(ReconnectionTest, WriteOfAnUnacceptedConnectionIsDropped) {
  EXPECT_EQ(overwrite_write_of_unaccepted_connection(), 'b');
}

TEST_F(ReconnectionTest, WriteOfAnUnacceptedConnectionWinsWithoutTheRule) {
  test_hooks.disabled_rule = "nbd.refuse_early_writes";
  EXPECT_EQ(overwrite_write_of_unaccepted_connection(), 'a');
}

TEST_F(ReconnectionTest, UnresponsiveAgentLosesOnlyTheSessionThatHoldsUpAWrite) {
  RawClient& old_client = open_export();
  world.run_for(1s);
  server_process.set_paused(true);
  send_write(old_client, 'a');
  RawClient& client = connect_to_second_server();
  const size_t session_count = cluster.get_map()->sessions->size();
  world.run_for(3 * options.sibling_server_timeout);
  EXPECT_EQ(cluster.get_map()->sessions->size(), session_count);
  send_write(client, 'b');
  EXPECT_EQ(client.receive_simple_error(), 0U);
  EXPECT_EQ(cluster.get_map()->sessions->size(), session_count - 1);
}

TEST_F(ReconnectionTest, OnlyWritesWaitUntilAPausedControllersEvictionHasTakenEffect) {
  make_first_server_a_controller();
  open_export();
  server_process.set_paused(true);
  RawClient& client = connect_to_second_server();
  client.send_command(kCommandRead, 0, 512);
  client.receive(sizeof(SimpleReply) + 512);
  cluster.ignored_operations = {AdminOperation::kCloseSessions};
  send_write(client, 'b');
  world.run_for(options.sibling_server_timeout / 2);
  cluster.set_node_up(3, false);
  world.run_for(options.sibling_fence_timeout / 2);
  EXPECT_EQ(read_first_byte(), 0);
  cluster.ignored_operations.clear();
  EXPECT_EQ(client.receive_simple_error(), 0U);
}

TEST_F(ReconnectionTest, ServerWithoutEtcdClosesNoAgentsSession) {
  RawClient& agent_client = open_export();
  server_process.set_paused(true);
  RawClient& client = connect_to_second_server();
  cluster.ignored_operations = {AdminOperation::kFetchMap, AdminOperation::kCloseSessions,
                                AdminOperation::kUpdateAttachments};
  server_process.set_paused(false);
  const size_t session_count = cluster.get_map()->sessions->size();
  send_write(client, 'b');
  world.run_for(3 * options.sibling_server_timeout);
  cluster.ignored_operations.clear();
  EXPECT_EQ(client.receive_simple_error(), 0U);
  world.run_for(options.sibling_server_timeout);
  ASSERT_EQ(cluster.get_map()->sessions->size(), session_count);
  send_write(agent_client, 'a');
  EXPECT_EQ(agent_client.receive_simple_error(), 0U);
}

TEST_F(ReconnectionTest, AgentWhoseWriteIsSlowKeepsItsSession) {
  RawClient& old_client = open_export();
  cluster.choose_status = fake::hold_request;
  send_write(old_client, 'a');
  RawClient& client = connect_to_second_server();
  send_write(client, 'b');
  world.run_for(3 * options.sibling_server_timeout);
  EXPECT_EQ(cluster.requests.size(), 1U);
  cluster.answer_all();
  EXPECT_EQ(old_client.receive_simple_error(), 0U);
  EXPECT_EQ(client.receive_simple_error(), 0U);
}

TEST_F(ReconnectionTest, ConnectionsThatWaitForEachOthersServersWriteInTheirOrder) {
  make_first_server_a_controller();
  open_export();
  server_process.set_paused(true);
  RawClient& older_client = connect_to_second_server();
  send_write(older_client, 'a');
  server_process.set_paused(false);
  RawClient& newer_client = open_export();
  send_write(newer_client, 'b');
  world.run_for(1s);
  EXPECT_EQ(older_client.receive_simple_error(), 0U);
  EXPECT_EQ(newer_client.receive_simple_error(), 0U);
  EXPECT_EQ(read_first_byte(), 'b');
}

TEST_F(ReconnectionTest, SecondAgentOfTheSameNameIsAnotherServer) {
  MapStore standby_store;
  NbdServer standby_server(standby_store, options);
  const auto standby_worker = standby_server.add_worker(second_process.add_reactor());
  ASSERT_TRUE(standby_worker->listen({"second", 2}));
  world.run_for(1s);
  second_port = 2;
  EXPECT_EQ(overwrite_buffered_write(), 'b');
}

// As a vhost-user guest's, which shares the session of a newer NBD connection.
TEST_F(ReconnectionTest, AttachmentWithoutReportsIsNotAwaited) {
  open_export();
  cluster.edit_map([](MapEditor& editor) {
    Attachment attachment = editor.get_map().attachments->begin()->second;
    attachment.finished_version = 0;
    editor.put_attachment(attachment);
    ++attachment.id;
    attachment.since_version = editor.get_map().version + 100;
    attachment.finished_version = 1;
    editor.put_attachment(attachment);
  });
  server_process.set_paused(true);
  send_write(connect_to_second_server(), 'b');
  world.run_for(10ms);
  EXPECT_EQ(read_first_byte(), 'b');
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
