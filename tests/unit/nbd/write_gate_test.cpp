// Client checks of a TCP connection that has no reply to send, and so has few probes left.
#include <gtest/gtest-spi.h>

#include "frontend/write_order.hpp"
#include "unit/nbd/nbd_fixture.hpp"

namespace symblock::nbd {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kWaitingWriteCount = 6;

class WriteGateTest : public NbdFixture {
 protected:
  void send_write(RawClient& writer, uint64_t block_index, char value, uint16_t flags = 0) {
    writer.send_command(kCommandWrite, block_index * kBlockSize, 512, std::string(512, value),
                        flags);
    world.run_for(1s);
  }

  [[nodiscard]] char read_first_byte(uint64_t block_index) const {
    return convert_to_text(cluster.read_bytes(volume_id, block_index * kBlockSize, 512))[0];
  }

  // Each write of `client` needs a check of its own, and gets no reply.
  void start_waiting_writes(uint16_t flags) {
    for (uint64_t index = 0; index < kWaitingWriteCount; ++index) {
      send_write(sibling, index, 'a');
      cluster.choose_status = fake::hold_request;
      send_write(client, index, 'b', flags);
      cluster.choose_status = nullptr;
    }
  }

  RawClient& client = open_export();
  RawClient& sibling = open_export();
};

TEST_F(WriteGateTest, WaitingFuaWritesLeaveAProbeForAPlainWrite) {
  start_waiting_writes(kFlagFua);
  send_write(sibling, kWaitingWriteCount, 'a');
  send_write(client, kWaitingWriteCount, 'b');
  EXPECT_EQ(read_first_byte(kWaitingWriteCount), 'b');
}

TEST_F(WriteGateTest, WriteThatJoinsACheckNeedsAProbe) {
  start_waiting_writes(kFlagFua);
  send_write(sibling, kWaitingWriteCount, 'a');
  const size_t probe_count = client.get_received_size();
  cluster.choose_status = fake::hold_request;
  send_write(client, kWaitingWriteCount, 'b');
  EXPECT_EQ(client.get_received_size(), probe_count + 1);
}

TEST_F(WriteGateTest, WriteToABlockOfAnUnfinishedCheckNeedsAProbe) {
  start_waiting_writes(kFlagFua);
  const size_t probe_count = client.get_received_size();
  cluster.choose_status = fake::hold_request;
  send_write(client, kWaitingWriteCount - 1, 'c');
  EXPECT_EQ(client.get_received_size(), probe_count + 1);
}

TEST_F(WriteGateTest, ClientThatGotNoProbeIsNotStalled) {
  start_waiting_writes(0);
  open_export();
  world.run_for(2 * kClientStallTimeout);
  cluster.answer_all();
  for (uint64_t index = 0; index < kWaitingWriteCount; ++index) {
    ASSERT_EQ(client.receive_simple_error(), 0U);
  }
}

TEST_F(WriteGateTest, WaitingPlainWritesDelayNoOtherWrite) {
  start_waiting_writes(0);
  send_write(client, kWaitingWriteCount, 'b');
  EXPECT_EQ(read_first_byte(kWaitingWriteCount), 'b');
}

// Expected to fail: a connection announces one batch at a time.
TEST_F(WriteGateTest, WriteThatAwaitsASiblingsWriteDelaysNoOtherWrite) {
  cluster.choose_status = fake::hold_request;
  send_write(sibling, 0, 'a', kFlagFua);
  cluster.choose_status = nullptr;
  send_write(client, 0, 'b', kFlagFua);
  send_write(client, 1, 'b');
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_first_byte(1), 'b'), "read_first_byte(1)");
}

TEST_F(WriteGateTest, NewConnectionWritesOnlyAfterAnOlderWriteOfAnotherBlock) {
  cluster.choose_status = fake::hold_request;
  send_write(sibling, 0, 'a', kFlagFua);
  cluster.choose_status = nullptr;
  send_write(open_export(), 1, 'b');
  EXPECT_NE(read_first_byte(1), 'b');
  cluster.answer_all();
  world.run_for(1s);
  EXPECT_EQ(read_first_byte(1), 'b');
}

TEST_F(WriteGateTest, WaitForTheClusterIsNoStallOfTheClient) {
  cluster.choose_status = fake::hold_request;
  send_write(sibling, 1, 'a');
  cluster.choose_status = nullptr;
  RawClient& new_client = open_export();
  send_write(new_client, 0, 'b');
  open_export();
  world.run_for(2 * kClientStallTimeout);
  send_write(sibling, 0, 'a');
  cluster.answer_all();
  EXPECT_EQ(new_client.receive_simple_error(), 0U);
}

TEST_F(WriteGateTest, ClientThatSendsAfterAWaitForTheClusterIsNotStalled) {
  constexpr uint32_t kPieceCount = 8;
  cluster.choose_status = fake::hold_request;
  send_write(sibling, 1, 'a');
  cluster.choose_status = nullptr;
  RawClient& new_client = open_export();
  new_client.send_command(kCommandWrite, 0, kPieceCount * 512);
  open_export();
  world.run_for(2 * kClientStallTimeout);
  send_write(sibling, 0, 'a');
  cluster.answer_all();
  for (uint32_t index = 0; index < kPieceCount; ++index) {
    world.run_for(50ms);
    new_client.send(std::string(512, 'b'));
  }
  EXPECT_EQ(new_client.receive_simple_error(), 0U);
}

}  // namespace
}  // namespace symblock::nbd
