// The writes of a new connection, and those that its older siblings' machines had received.
#include <gtest/gtest-spi.h>

#include "base/test_hooks.hpp"
#include "unit/nbd/nbd_fixture.hpp"

namespace symblock::nbd {
namespace {

using namespace std::chrono_literals;

class ConnectionOrderTest : public NbdFixture {
 protected:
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
  cluster.choose_status = [&](fake::ReceivedRequest& request) -> std::optional<IoStatus> {
    if (request.confirmation_count != 0) return IoStatus::kOk;
    cluster.challenge(request);
    return std::nullopt;
  };
  cluster.answer_all();
  EXPECT_EQ(new_client.receive_simple_error(), 0U);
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
