#include <gmock/gmock.h>

#include <set>

#include "unit/support/datagram_peers.hpp"
#include "wire/datagram_packet.hpp"

namespace symblock::simulation {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using testing::IsEmpty;
using testing::SizeIs;

class DatagramTest : public testing::Test, protected DatagramPeers {
 protected:
  DatagramTest() {
    datagrams.set_filter([this](const Datagram& datagram) {
      sent_datagrams.push_back(datagram);
      return datagram.source_host != muted_host;
    });
  }

  // Returns whether a request and its reply both arrive as datagrams.
  bool exchange_datagrams(size_t size = kLargeSize) {
    EXPECT_TRUE(exchange_messages(size));
    return node.was_last_message_datagram && host.was_last_message_datagram;
  }
  void exchange_for(Duration duration) {
    for (const Timestamp end_time = world.get_time() + duration; world.get_time() < end_time;) {
      ASSERT_TRUE(exchange_messages());
      world.run_for(20ms);
    }
  }
  // Returns the datagram of a new request, which has not arrived.
  Datagram intercept_request(uint64_t tag, size_t size = kLargeSize) {
    muted_host = "host";
    send_request(tag, size);
    deliver_messages();
    muted_host.clear();
    return sent_datagrams.back();
  }
  void expect_no_messages() {
    deliver_messages();
    EXPECT_THAT(node.bodies, IsEmpty());
    EXPECT_THAT(host.bodies, IsEmpty());
  }
  static void advance_map(MapStore& store) {
    MapEditor editor(store.get_map());
    ++editor.edit_settings().next_volume_id;
    EXPECT_TRUE(store.apply_update(editor.encode_delta()));
  }

  std::vector<Datagram> sent_datagrams;
  std::string muted_host;  // Its datagrams are lost.
};

class DatagramSizeTest : public DatagramTest,
                         public testing::WithParamInterface<std::pair<size_t, size_t>> {};

TEST_P(DatagramSizeTest, FramesOfEverySizeUseTheFewestFragments) {
  const auto [mtu, fragment_count] = GetParam();
  datagrams.get_options().max_size = mtu - 48;
  start();
  for (size_t size = sizeof(uint64_t); size <= kMaxDatagramBodySize; ++size) {
    sent_datagrams.clear();
    ASSERT_TRUE(exchange_datagrams(size)) << size;
  }
  EXPECT_THAT(sent_datagrams, SizeIs(2 * fragment_count));
  EXPECT_FALSE(exchange_datagrams(kMaxDatagramBodySize + 1));
}

INSTANTIATE_TEST_SUITE_P(Mtus, DatagramSizeTest,
                         testing::Values(std::pair(1280, 4), std::pair(1500, 3),
                                         std::pair(9000, 1)));

TEST_F(DatagramTest, OversizedReplyUsesTheConnection) {
  start();
  send_request(1);
  ASSERT_TRUE(receive_body(node, 1));
  send_reply(1, 4 * kLargeSize);
  EXPECT_TRUE(receive_body(host, 1, 4 * kLargeSize));
  EXPECT_TRUE(exchange_datagrams());
}

TEST_F(DatagramTest, BatchBeyondTheCreditUsesOnlyTheConnection) {
  start();
  sent_datagrams.clear();
  for (size_t count = 0; count <= kDatagramSlotCount; ++count) {
    send_request(count, kLargeSize, count);
  }
  ASSERT_TRUE(world.run_until([&] { return node.bodies.size() > kDatagramSlotCount; }));
  for (uint64_t tag = 0; tag <= kDatagramSlotCount; ++tag) send_reply(tag);
  world.run_for(1s);
  EXPECT_THAT(std::exchange(host.bodies, {}),
              testing::UnorderedElementsAreArray(std::exchange(node.bodies, {})));
  EXPECT_THAT(sent_datagrams, IsEmpty());
  EXPECT_EQ(node.get_metrics().retransmission_count, 0);
  EXPECT_TRUE(exchange_datagrams());
}

TEST_F(DatagramTest, HostAwaitsNoMoreDatagramsThanItsSocketHolds) {
  datagrams.get_options().max_buffer_size = 16 << 10;
  start();
  for (size_t count = 0; count < 3; ++count) {
    send_request(count, kSmallSize, count);
    ASSERT_TRUE(receive_body(node, count, kSmallSize));
    EXPECT_EQ(node.was_last_message_datagram, count < 2);
  }
}

TEST_F(DatagramTest, LostRequestOrReplyIsRepeatedOverTheConnection) {
  start();
  for (const char* sender : {"host", "node"}) {
    muted_host = sender;
    EXPECT_FALSE(exchange_datagrams());
    datagrams.inject_datagram(sent_datagrams.back());
    expect_no_messages();
  }
  EXPECT_EQ(node.get_metrics().retransmission_count, 2);
}

TEST_F(DatagramTest, WaitingRequestIsRetransmittedOnceAndDeliveredOnce) {
  start();
  send_request(1);
  world.run_for(10s);
  EXPECT_TRUE(receive_body(node, 1));
  EXPECT_EQ(node.get_metrics().retransmission_count, 1);
  EXPECT_EQ(node.get_metrics().loss_count, 0);
  muted_host = "node";
  send_reply(1);
  EXPECT_TRUE(receive_body(host, 1));
}

TEST_F(DatagramTest, TimeoutAdaptsToALongRoundTrip) {
  start();
  world.get_network().set_link_speed("node", 10ms, 0);
  exchange_for(1s);
  EXPECT_EQ(node.get_metrics().retransmission_count, 0);
  sent_datagrams.clear();
  EXPECT_TRUE(exchange_datagrams());
  EXPECT_THAT(sent_datagrams, SizeIs(2));
}

TEST_F(DatagramTest, LatencyBeyondTheLongestTimeoutSuspendsDatagrams) {
  start();
  world.get_network().set_link_speed("node", 100ms, 0);
  exchange_for(5s);
  EXPECT_EQ(node.get_metrics().retransmission_count, 1);
  EXPECT_EQ(node.get_metrics().loss_count, 0);
  world.get_network().heal();
  EXPECT_FALSE(exchange_datagrams());
  EXPECT_TRUE(exchange_datagrams());
}

TEST_F(DatagramTest, LastingQueueDepthUsesTheConnectionUntilItEnds) {
  start();
  const auto exchange_at_depth = [&](size_t outstanding_count) {
    send_request(1, kLargeSize, outstanding_count);
    EXPECT_TRUE(receive_body(node, 1));
    send_reply(1);
    EXPECT_TRUE(receive_body(host, 1));
    return node.was_last_message_datagram;
  };
  for (const size_t depth : {0, 5, 0}) {
    for (int count = 0; count < 8; ++count) exchange_at_depth(depth);
    EXPECT_EQ(exchange_at_depth(5), depth == 0);
  }
}

TEST_F(DatagramTest, PausedPeerCausesNoRetransmission) {
  start();
  for (DatagramPeer* peer : {&node, &host}) {
    send_request(1);
    peer->process.set_paused(true);
    world.run_for(50ms);
    peer->process.set_paused(false);
    ASSERT_TRUE(receive_body(node, 1));
    deliver_messages();
    send_reply(1);
    ASSERT_TRUE(receive_body(host, 1));
  }
  world.run_for(1s);
  EXPECT_EQ(node.get_metrics().retransmission_count, 0);
}

TEST_F(DatagramTest, QueryRepairsALossBeforeTheLongestTimeout) {
  start();
  for (const PacketKind lost_kind : {PacketKind::kRequest, PacketKind::kReply}) {
    datagrams.set_filter([&](const Datagram& datagram) {
      const PacketKind kind = load_value<PacketHeader>(datagram.bytes.data()).kind;
      EXPECT_LT(kind, PacketKind::kSegment) << "a query must not overtake its request";
      return kind != lost_kind;
    });
    const Timestamp start_time = world.get_time();
    EXPECT_FALSE(exchange_datagrams());
    EXPECT_LT(world.get_time() - start_time, 20ms);
    datagrams.set_filter(nullptr);
  }
  EXPECT_EQ(node.get_metrics().retransmission_count, 2);
  EXPECT_EQ(node.get_metrics().loss_count, 2);
}

TEST_F(DatagramTest, IdleChannelHasNoEvents) {
  start();
  EXPECT_TRUE(exchange_datagrams());
  world.run_for(10s);
  const uint64_t event_count = world.get_event_count();
  world.run_for(100s);
  EXPECT_EQ(world.get_event_count(), event_count);
}

TEST_F(DatagramTest, ReplaysFromAnotherAddressChangeNothing) {
  start();
  EXPECT_TRUE(exchange_datagrams());
  EXPECT_TRUE(exchange_datagrams());
  const auto count_duplicates = [&] {
    return host.get_metrics().duplicate_count + node.get_metrics().duplicate_count;
  };
  const uint64_t expected_count = count_duplicates() + sent_datagrams.size();
  for (Datagram& datagram : std::exchange(sent_datagrams, {})) {
    datagram.source = datagrams.make_address({"other", 1});
    datagrams.inject_datagram(datagram);
  }
  expect_no_messages();
  EXPECT_THAT(sent_datagrams, IsEmpty());
  EXPECT_EQ(count_duplicates(), expected_count);
  EXPECT_TRUE(exchange_datagrams());
}

TEST_F(DatagramTest, EveryFlippedBitAndEveryTruncationIsRejected) {
  start();
  const Datagram original = intercept_request(1, kSmallSize);
  for (size_t bit_index = 0; bit_index < 8 * original.bytes.size(); ++bit_index) {
    Datagram datagram = original;
    datagram.bytes[bit_index / 8] ^= std::byte{1} << bit_index % 8;
    datagrams.inject_datagram(datagram);
  }
  for (Datagram datagram = original; datagram.bytes.size() > 1;) {
    datagram.bytes.pop_back();
    datagrams.inject_datagram(datagram);
  }
  deliver_messages();
  expect_no_messages();
  EXPECT_GE(node.get_metrics().rejected_count, 9 * original.bytes.size() - 1);
  datagrams.inject_datagram(original);
  EXPECT_TRUE(receive_body(node, 1, kSmallSize));
  EXPECT_TRUE(node.was_last_message_datagram);
}

TEST_F(DatagramTest, DatagramOfAClosedChannelIsRejected) {
  start();
  const Datagram datagram = intercept_request(1);
  node.messenger.close(*node.channel);
  datagrams.inject_datagram(datagram);
  expect_no_messages();
  connect_host();
  datagrams.inject_datagram(datagram);
  expect_no_messages();
  EXPECT_EQ(node.get_metrics().rejected_count, 2);
}

TEST_F(DatagramTest, ChannelWithoutKeysYetRejectsTheZeroKey) {
  start();
  node.process.set_paused(true);
  Channel& channel = host.messenger.connect(ShardId{1, kControlShardIndex});
  channel.offer_datagrams();
  const ByteVector fragment(sizeof(FrameHeader));
  Datagram datagram = sent_datagrams.back();
  datagram.bytes.resize(sizeof(PacketHeader) + fragment.size());
  store_packet(datagram.bytes.data(),
               {.channel_id = channel.get_id(),
                .kind = PacketKind::kProbeReply,
                .frame_size = sizeof(FrameHeader),
                .credit = 1},
               fragment, ShortKey{});
  datagrams.inject_datagram(datagram);
  deliver_messages();
  EXPECT_EQ(host.get_metrics().rejected_count, 1);
}

TEST(DatagramKeysTest, KeysDependOnBothNoncesTheDirectionAndTheRole) {
  const Secret other{std::byte{1}};
  std::set<ShortKey> distinct_keys;
  for (const DatagramKeys& keys :
       {derive_datagram_keys({}, {}, false), derive_datagram_keys({}, {}, true),
        derive_datagram_keys(other, {}, true), derive_datagram_keys({}, other, true)}) {
    distinct_keys.insert({keys.requester_key, keys.responder_key});
  }
  EXPECT_THAT(distinct_keys, SizeIs(8));
}

TEST_F(DatagramTest, RequestWaitsForItsMapVersion) {
  start();
  advance_map(host_store);
  deliver_messages();
  send_request(1);
  world.run_for(1s);
  EXPECT_EQ(node.get_metrics().received_request_count, 1);
  expect_no_messages();
  advance_map(node_store);
  EXPECT_TRUE(receive_body(node, 1));
  send_reply(1);
  EXPECT_TRUE(receive_body(host, 1));
}

TEST_F(DatagramTest, BlockedPathIsReportedUntilItWorksAgain) {
  start();
  for (const char* sender : {"host", "node"}) {
    muted_host = sender;
    exchange_for(2s);
    EXPECT_EQ(node.get_metrics().blocked_channel_count, 1);
    const uint64_t retransmission_count = node.get_metrics().retransmission_count;
    exchange_for(10s);
    EXPECT_EQ(node.get_metrics().retransmission_count, retransmission_count);
    muted_host.clear();
    exchange_for(5s);
    EXPECT_EQ(node.get_metrics().blocked_channel_count, 0);
    EXPECT_TRUE(exchange_datagrams());
  }
}

TEST_F(DatagramTest, FragmentSizeFollowsTheMtu) {
  start();
  for (const auto& [max_size, fragment_count] : {std::pair(1472, 3), std::pair(8972, 1)}) {
    datagrams.get_options().max_size = max_size;
    exchange_for(5s);
    sent_datagrams.clear();
    EXPECT_TRUE(exchange_datagrams());
    EXPECT_THAT(sent_datagrams, SizeIs(2 * fragment_count));
  }
}

TEST_F(DatagramTest, EachFrameArrivesOnceOnAFaultyNetwork) {
  start();
  datagrams.set_filter(nullptr);
  datagrams.get_options() = {.loss_probability = 0.02,
                             .duplication_probability = 0.3,
                             .damage_probability = 0.02,
                             .max_size = 1472};
  Random& random = world.get_random();
  constexpr uint64_t kRequestCount = 5000;
  const auto get_size = [](uint64_t tag) { return tag % 3 == 0 ? kSmallSize : kLargeSize; };
  const auto take_tags = [&](DatagramPeer& peer, std::set<uint64_t>& received_tags) {
    std::set<uint64_t> tags;
    for (const ByteVector& body : std::exchange(peer.bodies, {})) {
      const auto tag = load_value<uint64_t>(body.data());
      EXPECT_TRUE(received_tags.insert(tag).second && body == make_tagged_body(tag, get_size(tag)));
      tags.insert(tag);
    }
    return tags;
  };
  std::set<uint64_t> request_tags;
  std::set<uint64_t> reply_tags;
  std::set<uint64_t> pending_tags;
  for (uint64_t tag = 0; reply_tags.size() < kRequestCount && world.get_time() < 100s;) {
    for (; tag < kRequestCount && random.draw_chance(0.4); ++tag) {
      send_request(tag, get_size(tag), tag - reply_tags.size());
    }
    deliver_messages();
    pending_tags.merge(take_tags(node, request_tags));
    std::erase_if(pending_tags, [&](uint64_t pending_tag) {
      if (random.draw_chance(0.5)) return false;
      send_reply(pending_tag, get_size(pending_tag));
      return true;
    });
    take_tags(host, reply_tags);
  }
  EXPECT_EQ(reply_tags.size(), kRequestCount);
  EXPECT_GT(node.get_metrics().received_request_count, kRequestCount / 3);
  EXPECT_GT(node.get_metrics().retransmission_count, 0);
}

}  // namespace
}  // namespace symblock::simulation
