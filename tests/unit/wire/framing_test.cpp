#include "unit/wire/messenger_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using FramingTest = MessengerFixture;

// Sends are short, and the reader takes at most 2 KB per batch while the writer keeps appending.
class SlowReaderTest : public MessengerFixture {
 protected:
  SlowReaderTest()
      : MessengerFixture(
            {.receive_buffer_count = 2, .receive_buffer_size = 997, .socket_buffer_size = 8192}) {}
};

TEST_F(SlowReaderTest, EveryFrameArrivesIntactAndInOrder) {
  constexpr uint32_t kFrameCount = 400;
  const auto make_body = [](uint32_t index) {
    return make_random_bytes(index % 100 == 1 ? 150'000 : index * 7919 % 5000, index);
  };
  Peer& server = start_node(1);
  Channel& channel = establish_channel(add_host(), 1);
  size_t max_unsent_size = 0;
  for (uint32_t index = 0; index < kFrameCount; ++index) {
    const ByteVector body = make_body(index);
    store_bytes(channel.append_frame(kTestMessage, body.size()), body);
    reactor->run_once(0ms);
    max_unsent_size = std::max(max_unsent_size, channel.get_unsent_size());
  }
  wait_for_messages(server, kFrameCount);
  EXPECT_GT(max_unsent_size, 200'000);
  for (uint32_t index = 0; index < kFrameCount; ++index) {
    ASSERT_EQ(server.messages.at(index).body, make_body(index)) << "frame " << index;
  }
}

TEST_F(FramingTest, AcceptsTheLargestFrameAndNoLargerOne) {
  Peer& server = start_node(1);
  const ScriptedPeer& host = establish_scripted_peer(1, {.cluster_id = kClusterId});
  host.send_frame(kTestMessage, *history.get_map(), ByteVector(kMaxFrameBodySize));
  host.send_bytes(encode_frame({kMaxFrameBodySize + 1, kTestMessage}));
  expect_close(server, EPROTO, "a frame of 34603009 bytes exceeds the limit");
  EXPECT_EQ(server.messages.at(0).body.size(), kMaxFrameBodySize);
}

TEST_F(FramingTest, EveryFlippedBitClosesTheChannelAndIsCounted) {
  Counter damaged_frame_count;
  options.damaged_frame_count = &damaged_frame_count;
  Peer& server = start_node(1);
  const ByteVector body(8);
  const ByteVector intact_frame = encode_frame({8, kTestMessage}, body);
  for (size_t bit_index = 0; bit_index < 8 * intact_frame.size(); ++bit_index) {
    SCOPED_TRACE(bit_index);
    ByteVector frame = intact_frame;
    frame[bit_index / 8] ^= std::byte{1} << bit_index % 8;
    const ScriptedPeer& host = establish_scripted_peer(1, {.cluster_id = kClusterId});
    host.send_bytes(intact_frame);
    host.send_bytes(frame);
    expect_close(server, EBADMSG, "does not match its checksum");
    ASSERT_EQ(server.messages.size(), bit_index + 1);
    ASSERT_EQ(damaged_frame_count, bit_index + 1);
  }
}

TEST_F(FramingTest, NothingIsDeliveredAfterARejectedMessage) {
  Peer& server = start_node(1);
  Channel& channel = establish_channel(add_host(), 1);
  channel.send(MessageType::kIoReply, 1U);
  channel.send(kTestMessage, 2U);
  expect_close(server, EPROTO, "message of type 17");
  EXPECT_THAT(server.get_numbers(), ElementsAre(1));
}

TEST_F(FramingTest, HandlerMayCloseItsChannelAndIdsAreNotReused) {
  Peer& server = start_node(1);
  Peer& host = add_host();
  server.message_callback = [&](Channel& channel) {
    server.messenger->close(channel);
    server.messenger->close(channel);
  };
  for (int round = 0; round < 2; ++round) {
    Channel& channel = host.messenger->connect(get_shard(1));
    channel.send(kTestMessage, 1U);
    channel.send(kTestMessage, 2U);
    expect_close(server, 0, "closed locally");
    expect_close(host, 0, "the peer closed");
  }
  ASSERT_THAT(server.get_numbers(), ElementsAre(1, 1));
  EXPECT_NE(server.messages[0].channel_id, server.messages[1].channel_id);
  EXPECT_TRUE(host.messages.empty());
}

TEST_F(FramingTest, HandlerMayDestroyItsMessenger) {
  for (const bool is_deferred : {false, true}) {
    Peer& server = start_node(1);
    Peer& client = add_peer(get_identity(2));
    server.message_callback = [&](Channel& /*channel*/) { server.messenger.reset(); };
    Channel& channel = establish_channel(client, 1);
    if (is_deferred) advance_map(*client.store);
    wait_for_adoption(client);
    channel.send(kTestMessage, 1U);
    channel.send(kTestMessage, 2U);
    expect_close(client, 0, "the peer closed");
    EXPECT_THAT(server.get_numbers(), ElementsAre(1));
    EXPECT_TRUE(server.closes.empty());
  }
}

}  // namespace
}  // namespace symblock
