#include <gmock/gmock.h>

#include "base/test_hooks.hpp"
#include "unit/support/datagram_peers.hpp"
#include "wire/segment_sender.hpp"

namespace symblock::simulation {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using std::chrono_literals::operator""us;
using testing::IsEmpty;

class SegmentTest : public testing::Test, protected DatagramPeers {
 protected:
  static constexpr size_t kBulkSize = size_t{64} << 10;

  explicit SegmentTest(uint64_t seed = 1) : DatagramPeers(seed, PeerKind::kNode) {
    test_hooks = {};
    datagrams.set_filter([this](const Datagram& datagram) {
      const auto packet = parse_segment_packet(datagram.bytes);
      if (!packet) return true;
      sent_packets.push_back(datagram);
      if (packet->header.kind != PacketKind::kSegment || drop_count == 0) return true;
      --drop_count;
      return false;
    });
    world.get_network().set_send_observer([this](const StreamInfo& stream, ByteSpan bytes) {
      connection_byte_count += bytes.size();
      if (stream.source->get_host() == "host") host_stream_id = stream.id;
    });
  }

  void start_link() {
    start();
    sent_packets.clear();
    connection_byte_count = 0;
  }
  void send_frame(size_t size = kLargeSize, MessageType type = MessageType::kSyncRecords) {
    sent_bodies.push_back(make_tagged_body(++last_tag, size));
    store_bytes(host.channel->append_frame(type, size), sent_bodies.back());
  }
  void send_batch(size_t record_count) {
    for (size_t count = 0; count < record_count; ++count) {
      send_frame(kBlockSize / 2, MessageType::kMirrorRecord);
    }
    send_frame(kSmallSize, MessageType::kMirrorBarrier);
  }
  // Returns whether exactly the sent frames arrive, in order and within `timeout`.
  bool receive_frames(Duration timeout) {
    world.run_for(timeout);
    return std::exchange(node.bodies, {}) == std::exchange(sent_bodies, {});
  }
  void expect_return_to_datagrams() {
    for (int count = 0; count < 10; ++count) {
      connection_byte_count = 0;
      send_frame();
      ASSERT_TRUE(receive_frames(1s));
    }
    EXPECT_EQ(connection_byte_count, 0);
  }

  std::vector<ByteVector> sent_bodies;
  std::vector<Datagram> sent_packets;
  size_t drop_count = 0;  // Of the next segments.
  size_t connection_byte_count = 0;
  StreamId host_stream_id = 0;
};

TEST_F(SegmentTest, RepliesCarryTheAcknowledgementsAndAnIdleLinkIsSilent) {
  constexpr size_t kExchangeCount = 100;
  start_link();
  for (size_t count = 0; count < kExchangeCount; ++count) {
    send_frame(kSmallSize);
    ASSERT_TRUE(receive_body(node, last_tag, kSmallSize));
    send_reply(last_tag, kSmallSize);
    ASSERT_TRUE(receive_body(host, last_tag, kSmallSize));
  }
  world.run_for(10s);
  EXPECT_EQ(sent_packets.size(), 2 * kExchangeCount + 1);
  EXPECT_EQ(connection_byte_count, 0);
}

TEST_F(SegmentTest, ProbeDetectsTheLossOfTheLastSegment) {
  start_link();
  drop_count = 2;
  send_frame(kSmallSize);
  EXPECT_TRUE(receive_frames(6ms));
  EXPECT_EQ(host.get_metrics().retransmitted_segment_count, 2);
  EXPECT_EQ(connection_byte_count, 0);
}

TEST_F(SegmentTest, LaterSegmentCausesTheRetransmissionOfOnlyTheLostOne) {
  start_link();
  drop_count = 1;
  send_frame(kSmallSize);
  world.run_for(100us);
  send_frame(kSmallSize);
  EXPECT_TRUE(receive_frames(1ms));
  EXPECT_EQ(host.get_metrics().retransmitted_segment_count, 1);
}

TEST_F(SegmentTest, SegmentsWaitForEarlierFramesOnTheConnection) {
  start_link();
  world.get_network().set_held(host_stream_id, true);
  send_frame(kBulkSize);
  world.run_for(10ms);
  for (int count = 0; count < 3; ++count) {
    send_frame();
    world.run_for(1ms);
  }
  EXPECT_FALSE(sent_packets.empty());
  EXPECT_THAT(node.bodies, IsEmpty());
  world.get_network().heal();
  EXPECT_TRUE(receive_frames(5ms));
}

TEST_F(SegmentTest, BulkFrameDoesNotOvertakeALostSegment) {
  start_link();
  drop_count = SIZE_MAX;
  send_frame();
  world.run_for(1ms);
  send_frame();
  send_frame(kBulkSize);
  EXPECT_TRUE(receive_frames(5ms));
}

TEST_F(SegmentTest, OnlySustainedLargeBatchesUseTheConnection) {
  start_link();
  const auto count_connection_bytes = [&](int batch_count, size_t record_count) {
    for (int count = 0; count < batch_count; ++count) {
      connection_byte_count = 0;
      send_batch(record_count);
      EXPECT_TRUE(receive_frames(4ms));
    }
    return connection_byte_count;
  };
  EXPECT_EQ(count_connection_bytes(3, 40), 0);
  EXPECT_GT(count_connection_bytes(10, 40), 20 * kBlockSize);
  EXPECT_EQ(count_connection_bytes(30, 1), 0);
}

TEST_F(SegmentTest, RecordsBehindAnUnacknowledgedBarrierWaitForALimitedTime) {
  start_link();
  drop_count = SIZE_MAX;
  for (const size_t record_count : {1, 1, 0}) {
    send_batch(record_count);
    world.run_for(50us);
    EXPECT_EQ(sent_packets.size(), 1);
  }
  world.run_for(150us);
  EXPECT_EQ(sent_packets.size(), 2);
  drop_count = 0;
  EXPECT_TRUE(receive_frames(6ms));
}

TEST_F(SegmentTest, MirrorAckDoesNotWaitBehindABarrier) {
  start_link();
  drop_count = SIZE_MAX;
  send_batch(1);
  world.run_for(50us);
  send_batch(1);
  send_frame(kSmallSize, MessageType::kMirrorAck);
  world.run_for(50us);
  EXPECT_EQ(sent_packets.size(), 2);
}

TEST_F(SegmentTest, BlockedPathUsesTheConnectionUntilItWorksAgain) {
  start_link();
  datagrams.get_options().max_size = 0;
  send_frame();
  EXPECT_TRUE(receive_frames(100ms));
  for (int count = 0; count < 500; ++count) {
    send_frame();
    ASSERT_TRUE(receive_frames(2ms));
  }
  datagrams.get_options() = {};
  expect_return_to_datagrams();
}

TEST_F(SegmentTest, SmallerMtuIsDetected) {
  start_link();
  for (const size_t mtu : {1500, 1280}) {
    datagrams.get_options().max_size = mtu - 48;
    expect_return_to_datagrams();
  }
}

TEST_F(SegmentTest, SustainedBacklogUsesTheConnection) {
  start_link();
  world.get_network().set_link_speed("host", 5ms, 0);
  for (int count = 0; count < 1500; ++count) send_frame(4 * kLargeSize);
  EXPECT_TRUE(receive_frames(1s));
  EXPECT_EQ(test_hooks.probe_counts["segment.backlog_timeout"], 1);
  expect_return_to_datagrams();
}

TEST_F(SegmentTest, DamagedReflectedAndReplayedSegmentsHaveNoEffect) {
  start_link();
  drop_count = SIZE_MAX;
  send_frame(kSmallSize);
  deliver_messages();
  const Datagram segment = sent_packets.front();
  for (size_t index = 0; index < segment.bytes.size(); ++index) {
    Datagram damaged = segment;
    damaged.bytes[index] ^= std::byte{1};
    datagrams.inject_datagram(damaged);
  }
  Datagram reflected = segment;
  std::swap(reflected.source, reflected.destination);
  datagrams.inject_datagram(reflected);
  deliver_messages();
  EXPECT_EQ(node.get_metrics().rejected_count, segment.bytes.size());
  EXPECT_EQ(host.get_metrics().rejected_count, 1);
  EXPECT_THAT(node.bodies, IsEmpty());

  datagrams.inject_datagram(segment);
  EXPECT_TRUE(receive_frames(1s));
  sent_packets.clear();
  datagrams.inject_datagram(segment);
  EXPECT_TRUE(receive_frames(1s));
  EXPECT_THAT(sent_packets, IsEmpty());
}

TEST_F(SegmentTest, SegmentOfAReplacedChannelIsRejected) {
  start_link();
  drop_count = SIZE_MAX;
  send_frame(kSmallSize);
  deliver_messages();
  connect_host();
  const uint64_t rejected_count = node.get_metrics().rejected_count;
  datagrams.inject_datagram(sent_packets.front());
  deliver_messages();
  EXPECT_THAT(node.bodies, IsEmpty());
  EXPECT_EQ(node.get_metrics().rejected_count, rejected_count + 1);
}

TEST_F(SegmentTest, FrameWaitsForItsMapVersion) {
  start_link();
  MapEditor editor(host_store.get_map());
  ++editor.edit_settings().next_volume_id;
  ASSERT_TRUE(host_store.apply_update(editor.encode_delta()));
  deliver_messages();
  world.get_network().set_held(host_stream_id, true);
  send_frame();
  world.run_for(10ms);
  EXPECT_THAT(node.bodies, IsEmpty());
  world.get_network().heal();
  EXPECT_TRUE(receive_frames(5ms));
}

class SegmentFaultTest : public testing::WithParamInterface<int>, public SegmentTest {
 protected:
  SegmentFaultTest() : SegmentTest(GetParam()) {}
};

TEST_P(SegmentFaultTest, FramesArriveOnceAndInOrder) {
  start_link();
  Random& random = world.get_random();
  for (int count = 0; count < 1000; ++count) {
    if (count % 100 == 0) {
      datagrams.get_options() = {
          .loss_probability = random.draw_value({0.0, 0.01, 0.3}),
          .duplication_probability = random.draw_value({0.0, 0.3}),
          .damage_probability = random.draw_value({0.0, 0.05}),
          .max_size = random.draw_value<size_t>({0, 1452, 1452, 8952, 8952})};
    }
    send_frame(random.draw_chance(0.01) ? kBulkSize
                                        : random.draw_logarithmic(size_t{8}, 4 * kLargeSize));
    if (random.draw_chance(0.3)) world.run_for(random.draw_duration(10us, 30ms));
  }
  EXPECT_TRUE(receive_frames(1s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SegmentFaultTest, testing::Range(1, 21));

TEST_F(SegmentTest, BurstBeyondTheSocketBufferIsRetransmitted) {
  datagrams.get_options().max_buffer_size = 32 << 10;
  start_link();
  node.process.set_paused(true);
  for (int count = 0; count < 100; ++count) send_frame();
  world.run_for(2ms);
  node.process.set_paused(false);
  EXPECT_TRUE(receive_frames(20ms));
  EXPECT_GT(host.get_metrics().retransmitted_segment_count, 50);
  EXPECT_EQ(connection_byte_count, 0);
}

TEST(SegmentSender, ChecksumsOmitOnlyMarkedBytes) {
  constexpr std::byte kBlockByte{1};
  for (const size_t segment_size : {100, 1000, 4168, 10000}) {
    SegmentSender sender;
    const auto append_bytes = [&](size_t size, std::byte value) {
      const MutableByteSpan bytes(sender.append_bytes(size), size);
      std::ranges::fill(bytes, value);
      return bytes;
    };
    for (const size_t control_size : {150, 1, 700}) {
      append_bytes(control_size, std::byte{0});
      sender.mark_block_bytes(append_bytes(2000, kBlockByte));
    }
    const ByteVector foreign_bytes(10);
    append_bytes(20, std::byte{0});
    sender.mark_block_bytes(foreign_bytes);
    size_t checksummed_control_count = 0;
    size_t checksummed_block_count = 0;
    for (uint64_t number = 1; const auto segment = sender.take_new_segment(segment_size, {});
         ++number) {
      const SegmentHeader header{.block_bytes = segment->block_bytes};
      const ByteSpan bytes = header.select_checksummed_bytes(segment->payload);
      checksummed_control_count += std::ranges::count(bytes, std::byte{0});
      checksummed_block_count += std::ranges::count(bytes, kBlockByte);
      sender.handle_ack({.next_number = number}, {});
    }
    EXPECT_EQ(checksummed_control_count, 871);
    EXPECT_EQ(checksummed_block_count == 0, segment_size < 2000);
  }
}

TEST(SegmentSender, LossShrinksTheWindowAndDeliveryGrowsIt) {
  SegmentSender sender;
  std::fill_n(sender.append_bytes(1000), 1000, std::byte{0});
  SegmentAck ack;
  const auto send_window = [&](bool is_lost) {
    uint64_t segment_count = 0;
    while (sender.take_new_segment(1, {})) ++segment_count;
    if (is_lost) {
      ack.echoed_stamp = sender.allocate_stamp({});
      sender.handle_ack(ack, {});
      for (uint64_t count = 0; count < segment_count; ++count) {
        EXPECT_TRUE(sender.take_lost_segment({}));
      }
    }
    ack.next_number += segment_count;
    EXPECT_EQ(sender.handle_ack(ack, {}), SegmentSender::AckResult::kProgress);
    return segment_count;
  };
  EXPECT_EQ(send_window(false), 64);
  EXPECT_EQ(send_window(true), 68);
  EXPECT_EQ(send_window(false), 20);
  ++ack.next_number;
  EXPECT_EQ(sender.handle_ack(ack, {}), SegmentSender::AckResult::kInvalid);
}

}  // namespace
}  // namespace symblock::simulation
