// The writes of a new connection, and those that its older siblings' machines had received.
#include <gtest/gtest-spi.h>

#include "base/test_hooks.hpp"
#include "map/pinned_name.hpp"
#include "unit/nbd/nbd_fixture.hpp"

namespace symblock::nbd {
namespace {

using namespace std::chrono_literals;

class ConnectionOrderTest : public NbdFixture {
 protected:
  using NbdFixture::NbdFixture;

  void TearDown() override { test_hooks.disabled_rule = {}; }

  void send_write(RawClient& writer, uint64_t block_index, char value, uint16_t flags = 0) {
    writer.send_command(kCommandWrite, block_index * kBlockSize, 512, std::string(512, value),
                        flags);
    world.run_for(1s);
  }

  void start_held_write(RawClient& writer, uint64_t block_index, uint16_t flags = 0) {
    cluster.choose_status = fake::hold_request;
    send_write(writer, block_index, 'a', flags);
    cluster.choose_status = nullptr;
  }

  [[nodiscard]] char read_first_byte(uint64_t block_index) const {
    return convert_to_text(cluster.read_bytes(volume_id, block_index * kBlockSize, 512))[0];
  }

  // Writes 'b' on a new connection, then releases the held request, and returns the final value.
  char overwrite_on_new_connection() {
    RawClient& client = open_export(2);
    send_write(client, 0, 'b');
    cluster.answer_all();
    EXPECT_EQ(client.receive_simple_error(), 0U);
    world.run_for(1s);
    return read_first_byte(0);
  }

  // The old write stays unread behind a read that has the connection's memory.
  char overwrite_queued_write() {
    options.max_connection_bytes = kBlockSize;
    RawClient& client = open_export(1);
    cluster.choose_status = fake::hold_request;
    client.send_command(kCommandRead, 0, kBlockSize);
    send_write(client, 0, 'a');
    cluster.choose_status = nullptr;
    return overwrite_on_new_connection();
  }

  // From now on, only a challenge's confirmation lets a write take effect.
  void challenge_writes() {
    cluster.choose_status = [this](fake::ReceivedRequest& request) -> std::optional<IoStatus> {
      if (request.confirmation_count != 0) return IoStatus::kOk;
      cluster.challenge(request);
      return std::nullopt;
    };
  }

  // Each token then takes an hour, except for fake::Cluster::prompt_grant_count.
  void limit_volume() {
    cluster.edit_map([](MapEditor& editor) {
      ASSERT_TRUE(set_volume_limits(editor, std::vector<std::string>{"volume"}, {.max_iops = 1}));
    });
    world.run_for(2s);
  }

  RawClient& open_pinned_export(uint16_t port) {
    const MapPointer map = cluster.get_map();
    if (pinned_name.empty()) {
      pinned_name = format_pinned_name(*map, *map->find_volume(volume_id), map->version);
    }
    RawClient& client = start_negotiation(port);
    EXPECT_EQ(client.exchange_go(pinned_name).back().type, kReplyAck);
    return client;
  }

  [[nodiscard]] Attachment get_only_attachment() const {
    return cluster.get_map()->attachments->begin()->second;
  }

  // As the first write of another host's connection would.
  void supersede_only_attachment() {
    Attachment attachment = get_only_attachment();
    attachment.is_superseded = true;
    cluster.edit_map([&](MapEditor& editor) { editor.put_attachment(attachment); });
    world.run_for(2s);
  }

  void add_absent_pool_node() {
    cluster.edit_map([](MapEditor& editor) {
      editor.put_node({.id = editor.edit_settings().next_node_id++,
                       .name = "pool",
                       .role = NodeRole::kPool,
                       .failure_domain = "pool",
                       .control_endpoint = {"pool", 1000},
                       .shard_count = 1});
    });
  }

  std::string pinned_name;
};

TEST_F(ConnectionOrderTest, WriteOfAnOlderConnectionPrecedesANewConnectionsWrites) {
  start_held_write(open_export(1), 0);
  EXPECT_EQ(overwrite_on_new_connection(), 'b');
}

TEST_F(ConnectionOrderTest, WriteQueuedBehindAStalledReadPrecedesANewConnectionsWrites) {
  EXPECT_EQ(overwrite_queued_write(), 'b');
}

TEST_F(ConnectionOrderTest, WriteOfAnOlderConnectionWinsWithoutTheRule) {
  test_hooks.disabled_rule = "nbd.order_new_connection";
  EXPECT_EQ(overwrite_queued_write(), 'a');
}

TEST_F(ConnectionOrderTest, NewConnectionWritesOnlyAfterAnOlderWriteOfAnotherBlock) {
  start_held_write(open_export(), 0, kFlagFua);
  send_write(open_export(), 1, 'b');
  world.run_for(10s);
  EXPECT_NE(read_first_byte(1), 'b');
  cluster.answer_all();
  world.run_for(1s);
  EXPECT_EQ(read_first_byte(1), 'b');
}

TEST_F(ConnectionOrderTest, OnlyAnOpenConnectionsFuaWriteIsOvertakenWhileAPoolNodeIsAbsent) {
  add_absent_pool_node();
  RawClient& old_client = open_export();
  start_held_write(old_client, 0, kFlagFua);
  send_write(open_export(), 1, 'b');
  world.run_for(options.sibling_client_timeout);
  EXPECT_EQ(read_first_byte(1), 'b');
  cluster.answer_all();
  EXPECT_EQ(old_client.receive_simple_error(), 0U);

  start_held_write(old_client, 0, kFlagFua);
  old_client.close();
  send_write(open_export(), 2, 'b');
  world.run_for(10s);
  EXPECT_NE(read_first_byte(2), 'b');
}

TEST_F(ConnectionOrderTest, WaitForTheClusterIsNoStallOfTheClient) {
  constexpr uint32_t kLength = 32 << 20;
  RawClient& sibling = open_export();
  start_held_write(sibling, 1);
  RawClient& new_client = open_export();
  send_write(new_client, 0, 'b');
  new_client.send_command(kCommandWrite, 0, kLength, std::string(kLength, 'b'));
  open_export();
  world.run_for(2 * options.sibling_client_timeout);
  challenge_writes();
  cluster.answer_all();
  EXPECT_EQ(new_client.receive_simple_error(), 0U);
}

TEST_F(ConnectionOrderTest, ClientThatSendsAfterAWaitForTheClusterIsNotStalled) {
  constexpr uint32_t kPieceCount = 8;
  start_held_write(open_export(), 1);
  RawClient& new_client = open_export();
  // The held write keeps the server from reading the next one.
  send_write(new_client, 2, 'b');
  new_client.send_command(kCommandWrite, 0, kPieceCount * 512);
  open_export();
  world.run_for(2 * options.sibling_client_timeout);
  cluster.answer_all();
  EXPECT_EQ(new_client.receive_simple_error(), 0U);
  challenge_writes();
  for (uint32_t index = 0; index < kPieceCount; ++index) {
    world.run_for(50ms);
    new_client.send(std::string(512, 'b'));
  }
  EXPECT_EQ(new_client.receive_simple_error(), 0U);
}

TEST_F(ConnectionOrderTest, ClientThatKeepsSendingIsNotStalled) {
  constexpr uint32_t kPieceCount = 8;
  RawClient& slow_client = open_export(1);
  slow_client.send_command(kCommandWrite, 0, kPieceCount * kBlockSize);
  RawClient& new_client = open_export(2);
  challenge_writes();
  send_write(new_client, 0, 'b');
  for (uint32_t index = 0; index < kPieceCount; ++index) {
    slow_client.send(std::string(kBlockSize, 'a'));
    world.run_for(options.sibling_client_timeout / 2);
  }
  EXPECT_EQ(slow_client.receive_simple_error(), 0U);
  EXPECT_EQ(new_client.receive_simple_error(), 0U);
  EXPECT_EQ(read_first_byte(0), 'b');
}

TEST_F(ConnectionOrderTest, WaitForAClientThatKeepsSendingIsBounded) {
  RawClient& slow_client = open_export(1);
  slow_client.send_command(kCommandWrite, 0, 64 * kBlockSize);
  send_write(open_export(2), 1, 'b');
  for (int index = 0; index < 22; ++index) {
    slow_client.send(std::string(kBlockSize, 'a'));
    world.run_for(options.sibling_client_timeout / 2);
  }
  EXPECT_EQ(read_first_byte(1), 'b');
}

class ConnectionOrderUpgradeTest : public ConnectionOrderTest {
 protected:
  ConnectionOrderUpgradeTest() : ConnectionOrderTest(kFirstClusterVersion) {}
};

TEST_F(ConnectionOrderUpgradeTest, ConnectionFromBeforeTheUpgradeIsAwaited) {
  RawClient& old_client = open_export(1);
  world.run_for(2s);
  cluster.edit_map([](MapEditor& editor) { editor.set_cluster_version(kClusterVersion5); });
  world.run_for(2s);
  // Otherwise a paused server would not be awaited.
  EXPECT_NE(get_only_attachment().finished_version, 0U);
  start_held_write(old_client, 0);
  EXPECT_EQ(overwrite_on_new_connection(), 'b');
}

TEST_F(ConnectionOrderTest, SupersessionFailsThrottledWritesAndKeepsThrottledReads) {
  RawClient& old_client = open_pinned_export(1);
  send_write(old_client, 0, 'a');
  EXPECT_EQ(old_client.receive_simple_error(), 0U);
  limit_volume();
  old_client.send_command(kCommandRead, 0, 512);
  send_write(old_client, 1, 'a');
  supersede_only_attachment();
  ASSERT_EQ(old_client.get_received_size(), sizeof(SimpleReply));
  EXPECT_EQ(old_client.receive_simple_error(), uint32_t{EPERM});
  EXPECT_NE(read_first_byte(1), 'a');
  EXPECT_EQ(get_only_attachment().finished_version, 0U);
}

TEST_F(ConnectionOrderTest, SupersededConnectionReportsUntilItsLastWriteHasFinished) {
  start_held_write(open_pinned_export(1), 0);
  supersede_only_attachment();
  for (int round = 0; round < 3; ++round) {
    const MapVersion report_version = get_only_attachment().report_version;
    world.run_for(options.sibling_server_timeout / 2);
    EXPECT_GT(get_only_attachment().report_version, report_version);
    EXPECT_NE(get_only_attachment().finished_version, 0U);
  }
  cluster.answer_all();
  world.run_for(1s);
  EXPECT_EQ(get_only_attachment().finished_version, 0U);
}

// Without the rule, only the supersession holds the newer write, as between two hosts.
TEST_F(ConnectionOrderTest, SupersededConnectionIsAwaitedWhileItsServerReports) {
  test_hooks.disabled_rule = "nbd.order_new_connection";
  start_held_write(open_pinned_export(1), 0);
  send_write(open_pinned_export(2), 1, 'b');
  world.run_for(3 * options.sibling_server_timeout);
  EXPECT_NE(read_first_byte(1), 'b');
  cluster.answer_all();
  world.run_for(2s);
  EXPECT_EQ(read_first_byte(1), 'b');
}

// The wait is expected to fail. Without it, either the limit or the order would be broken.
TEST_F(ConnectionOrderTest, NewConnectionKeepsTheLimitAndWaitsForNoThrottledWrite) {
  limit_volume();
  send_write(open_export(1), 0, 'a');
  cluster.prompt_grant_count = 1;
  send_write(open_export(2), 1, 'b');
  world.run_for(10s);
  EXPECT_NE(read_first_byte(0), 'a');
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_first_byte(1), 'b'), "read_first_byte(1)");
}

// Expected to fail: only the opening of a connection waits for its siblings.
TEST_F(ConnectionOrderTest, SubmittedWriteOfAnOpenConnectionPrecedesThatOfAnotherOpenOne) {
  RawClient& first = open_export(1);
  RawClient& second = open_export(2);
  start_held_write(first, 0);
  send_write(second, 0, 'b');
  cluster.answer_all();
  world.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_first_byte(0), 'b'), "read_first_byte(0)");
}

TEST_F(ConnectionOrderTest, NewConnectionReadsWhileItsWritesWait) {
  start_held_write(open_export(1), 0);
  RawClient& client = open_export(2);
  client.send_command(kCommandRead, kBlockSize, 512);
  EXPECT_EQ(client.receive_simple_error(), 0U);
}

}  // namespace
}  // namespace symblock::nbd
