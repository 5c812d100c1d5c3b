// Probes of a TCP connection, which has only the bytes of its next reply for them.
#include <gtest/gtest-spi.h>

#include "base/test_hooks.hpp"
#include "map/volume_limits.hpp"
#include "unit/nbd/nbd_fixture.hpp"

namespace symblock::nbd {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kWaitingWriteCount = 6;
constexpr size_t kMagicSize = 4;

class ClientProberTest : public NbdFixture {
 protected:
  ClientProberTest() {
    cluster.choose_status = [this](fake::ReceivedRequest& request) -> std::optional<IoStatus> {
      const uint64_t block_index = request.header.offset / kBlockSize;
      if (challenge_counts[block_index] != 0) {
        --challenge_counts[block_index];
        cluster.challenge(request);
        return std::nullopt;
      }
      return held_blocks.contains(block_index) ? std::nullopt : std::optional(final_status);
    };
  }

  void send_write(RawClient& writer, uint64_t block_index, uint32_t challenge_count,
                  uint16_t flags = 0) {
    challenge_counts[block_index] = challenge_count;
    writer.send_command(kCommandWrite, block_index * kBlockSize, 512, std::string(512, 'b'), flags);
    world.run_for(1s);
  }

  [[nodiscard]] bool is_written(uint64_t block_index) const {
    return cluster.read_bytes(volume_id, block_index * kBlockSize, 512)[0] == std::byte{'b'};
  }

  [[nodiscard]] uint64_t count_confirmations() const {
    uint64_t count = 0;
    for (const fake::ReceivedRequest& request : cluster.requests)
      count += request.confirmation_count;
    return count;
  }

  // Each write is challenged once, and gets no reply.
  void start_waiting_writes(uint16_t flags) {
    for (uint64_t index = 0; index < kWaitingWriteCount; ++index) {
      held_blocks.insert(index);
      send_write(client, index, 1, flags);
    }
  }

  void expect_replies(RawClient& writer, uint64_t count) {
    std::set<uint64_t> cookies;
    for (uint64_t index = 0; index < count; ++index) {
      const auto reply = writer.receive_value<SimpleReply>();
      ASSERT_EQ(reply.magic, kSimpleReplyMagic);
      ASSERT_EQ(reply.error, 0U);
      cookies.insert(reply.cookie);
    }
    EXPECT_EQ(cookies.size(), count);
    EXPECT_EQ(*cookies.rbegin() - *cookies.begin(), count - 1);
  }

  RawClient& open_limited_export() {
    options.max_thread_bytes = kExtentSize;
    return open_export();
  }

  void set_client_reachable(bool is_reachable) {
    if (is_reachable) return world.get_network().heal();
    world.get_network().block("agent", "127.0.0.1");
  }

  std::map<uint64_t, uint32_t> challenge_counts;  // That remain, by block.
  std::set<uint64_t> held_blocks;
  IoStatus final_status = IoStatus::kOk;
  RawClient& client = open_limited_export();
};

TEST_F(ClientProberTest, UnchallengedWriteNeedsNoProbe) {
  held_blocks = {0};
  send_write(client, 0, 0);
  EXPECT_EQ(cluster.requests.size(), 1U);
  EXPECT_EQ(client.get_received_size(), 0U);
}

TEST_F(ClientProberTest, EachConnectionIsAnotherWriter) {
  send_write(client, 0, 0);
  send_write(open_export(), 0, 0);
  EXPECT_EQ(cluster.requests[0].header.session_id, cluster.requests[1].header.session_id);
  EXPECT_NE(cluster.requests[0].header.writer_id, cluster.requests[1].header.writer_id);
}

TEST_F(ClientProberTest, OneProbeServesAllChallengesThatWaitedForIt) {
  set_client_reachable(false);
  start_waiting_writes(0);
  EXPECT_EQ(count_confirmations(), 0U);
  const uint64_t probe_count = test_hooks.probe_counts["nbd.client_probed"];
  set_client_reachable(true);
  world.run_for(1s);
  EXPECT_EQ(count_confirmations(), kWaitingWriteCount);
  // The first probe had started before the other challenges arrived.
  EXPECT_EQ(test_hooks.probe_counts["nbd.client_probed"], probe_count + 1);
}

TEST_F(ClientProberTest, WaitingFuaWritesLeaveAProbeForAPlainWrite) {
  start_waiting_writes(kFlagFua);
  const size_t received_size = client.get_received_size();
  EXPECT_EQ(received_size, kMagicSize);
  held_blocks.insert(kWaitingWriteCount);
  send_write(client, kWaitingWriteCount, 1);
  EXPECT_EQ(client.get_received_size(), received_size + 1);
  EXPECT_EQ(count_confirmations(), kWaitingWriteCount + 1);
  cluster.answer_all();
  expect_replies(client, kWaitingWriteCount + 1);
}

TEST_F(ClientProberTest, WaitingFuaWritesDelayNoPlainWrite) {
  start_waiting_writes(kFlagFua);
  send_write(client, kWaitingWriteCount, 1);
  EXPECT_TRUE(is_written(kWaitingWriteCount));
  EXPECT_EQ(client.receive_value<SimpleReply>().cookie, kWaitingWriteCount + 1);
}

TEST_F(ClientProberTest, ClientThatGotNoProbeIsNotStalled) {
  start_waiting_writes(kFlagFua);
  open_export();
  world.run_for(2 * options.stall_timeout);
  cluster.answer_all();
  expect_replies(client, kWaitingWriteCount);
}

TEST_F(ClientProberTest, WaitingPlainWritesDelayNoOtherWrite) {
  start_waiting_writes(0);
  send_write(client, kWaitingWriteCount, 0);
  send_write(client, kWaitingWriteCount + 1, 1);
  EXPECT_TRUE(is_written(kWaitingWriteCount));
  EXPECT_TRUE(is_written(kWaitingWriteCount + 1));
  cluster.answer_all();
  expect_replies(client, kWaitingWriteCount + 2);
}

TEST_F(ClientProberTest, WriteThatAwaitsASiblingsWriteDelaysNoOtherWrite) {
  held_blocks = {0};
  send_write(open_export(), 0, 0, kFlagFua);
  send_write(client, 0, 1, kFlagFua);
  send_write(client, 1, 0);
  EXPECT_TRUE(is_written(1));
}

TEST_F(ClientProberTest, SingleWriteSurvivesFourteenChallenges) {
  for (const uint16_t flags : {uint16_t{0}, uint16_t{kFlagFua}}) {
    send_write(client, 0, 14, flags);
    expect_replies(client, 1);
    RawClient& structured_client = open_structured_export();
    send_write(structured_client, 0, 14, flags);
    EXPECT_THAT(structured_client.receive_chunk(), testing::Pair(kChunkNone, ""));
  }
}

// Expected to fail: a reply has only 14 bytes that can precede its result.
TEST_F(ClientProberTest, SingleWriteSurvivesTwentyChallenges) {
  send_write(client, 0, 20);
  const bool is_closed = client.wait_for_close();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_closed), "is_closed");
}

TEST_F(ClientProberTest, ThrottledWriteDelaysNoProbeOfAFuaWrite) {
  cluster.edit_map([](MapEditor& editor) {
    ASSERT_TRUE(set_volume_limits(editor, std::vector<std::string>{"volume"}, {.max_iops = 1}));
  });
  cluster.prompt_grant_count = 1;
  RawClient& limited_client = open_export();
  challenge_counts[1] = 14;
  limited_client.send_command(kCommandWrite, kBlockSize, 512, std::string(512, 'b'), kFlagFua);
  send_write(limited_client, 2, 0);
  EXPECT_TRUE(is_written(1));
  EXPECT_FALSE(is_written(2));
}

TEST_F(ClientProberTest, WriteWithoutAByteForItsProbeClosesTheConnection) {
  send_write(client, 0, UINT32_MAX);
  EXPECT_TRUE(client.wait_for_close());
  EXPECT_LT(client.get_received_size(), sizeof(SimpleReply));
  EXPECT_FALSE(is_written(0));
}

TEST_F(ClientProberTest, FailureAfterTheMagicNumberIsReported) {
  final_status = IoStatus::kNoSpace;
  send_write(client, 0, 3);
  EXPECT_EQ(client.receive_simple_error(), kErrorNoSpace);
}

TEST_F(ClientProberTest, FailureOfAWriteWhoseReplyHasBegunClosesTheConnection) {
  final_status = IoStatus::kNoSpace;
  send_write(client, 0, 10);
  EXPECT_TRUE(client.wait_for_close());
  EXPECT_LT(client.get_received_size(), sizeof(SimpleReply));
}

// A home answers a write that another one has covered, without waiting for its confirmation.
TEST_F(ClientProberTest, NoReplyBeginsWhileNoRequestIsUnfinished) {
  set_client_reachable(false);
  send_write(client, 0, 1);
  send_write(client, 1, 1);
  for (fake::ReceivedRequest& request : cluster.requests) {
    request.is_challenged = false;
    cluster.answer(request);
  }
  world.run_for(1s);
  set_client_reachable(true);
  world.run_for(1s);
  EXPECT_EQ(client.get_received_size(), 2 * sizeof(SimpleReply));
  send_write(client, 2, 1);
  expect_replies(client, 3);
}

TEST_F(ClientProberTest, UnreachableClientKeepsItsConnection) {
  set_client_reachable(false);
  send_write(client, 0, 1);
  world.run_for(2 * options.stall_timeout);
  EXPECT_FALSE(is_written(0));
  set_client_reachable(true);
  expect_replies(client, 1);
}

TEST_F(ClientProberTest, UnreachableClientCannotKeepMemoryFromOthers) {
  RawClient& reader = open_export();
  set_client_reachable(false);
  challenge_counts[0] = UINT32_MAX;
  client.send_command(kCommandWrite, 0, kExtentSize, std::string(kExtentSize, 'b'));
  world.run_for(1s);
  reader.send_command(kCommandRead, kExtentSize, kExtentSize);
  world.run_for(2 * options.stall_timeout);
  EXPECT_EQ(cluster.requests.back().header.operation, IoOperation::kRead);
  EXPECT_FALSE(is_written(0));
}

}  // namespace
}  // namespace symblock::nbd
