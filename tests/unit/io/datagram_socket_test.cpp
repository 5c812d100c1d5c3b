#include <gmock/gmock.h>

#include <deque>

#include "unit/io/reactor_fixture.hpp"

namespace symblock {
namespace {

struct DatagramRecorder final : DatagramHandler {
  void handle_datagram(const DatagramAddress& source, ByteSpan bytes) override {
    last_source = source;
    datagrams.emplace_back(bytes.begin(), bytes.end());
    if (closes_on_input) socket.reset();
  }
  void produce_output() override { ++output_call_count; }
  void send_datagram(const DatagramAddress& destination, ByteSpan bytes) const {
    store_bytes(socket->append_datagram(destination, bytes.size()), bytes);
  }

  std::unique_ptr<DatagramSocket> socket;
  DatagramAddress last_source;
  std::vector<ByteVector> datagrams;
  size_t output_call_count = 0;
  bool closes_on_input = false;
};

class DatagramSocketTest : public ReactorFixture {
 protected:
  static constexpr size_t kBufferSize = size_t{4} << 20;

  // The socket buffer size is the limit of a stock kernel.
  DatagramSocketTest()
      : ReactorFixture({.receive_buffer_count = 16, .socket_buffer_size = 212992}),
        address(reactor->make_datagram_address(reserve_endpoint()).value()) {
    // The reservation covers only the TCP port.
    while (!open_socket(server, address)) address.port = reserve_endpoint().port;
    EXPECT_TRUE(open_socket(client, {address.ip}));
  }

  Result<void> open_socket(DatagramRecorder& recorder, const DatagramAddress& local_address) {
    return reactor->open_datagram_socket(local_address, kBufferSize, recorder)
        .map([&](std::unique_ptr<DatagramSocket> socket) { recorder.socket = std::move(socket); });
  }
  [[nodiscard]] bool wait_for_datagrams(const DatagramRecorder& recorder, size_t count) const {
    return run_until([&] { return recorder.datagrams.size() >= count; });
  }

  DatagramAddress address;
  DatagramRecorder server;
  DatagramRecorder client;
};

TEST_F(DatagramSocketTest, DatagramsOfOneBatchKeepTheirBoundariesInBothDirections) {
  std::vector<ByteVector> expected;
  for (const size_t size : {1, 1400, 1400, 1400, 100, 100, 4200, 4200, 1400, 4200, 7, 7, 7}) {
    expected.push_back(make_random_bytes(size, expected.size()));
  }
  expected.insert(expected.end(), 20, make_random_bytes(4200, 0));
  expected.insert(expected.end(), 200, make_random_bytes(10, 0));
  for (const ByteVector& bytes : expected) client.send_datagram(address, bytes);
  ASSERT_TRUE(wait_for_datagrams(server, expected.size()));
  for (const ByteVector& bytes : server.datagrams) server.send_datagram(server.last_source, bytes);
  ASSERT_TRUE(wait_for_datagrams(client, expected.size()));
  EXPECT_THAT(client.datagrams, testing::UnorderedElementsAreArray(expected));
  EXPECT_EQ(client.last_source, address);
}

TEST_F(DatagramSocketTest, PrioritizedDatagramsBypassABacklog) {
  const ByteVector prioritized{std::byte{0}, std::byte{1}};
  server.socket->prioritize_datagrams(1, 1);
  reactor->run_once({});
  // The refused datagram keeps the others from sharing a send, and so a buffer.
  const auto send_separately = [&](ByteSpan bytes) {
    client.send_datagram(address, bytes);
    client.send_datagram(address, ByteVector(70000));
  };
  for (uint8_t count = 0; count < 6; ++count) {
    for (uint8_t flow = 0; flow < 100; ++flow)
      send_separately(ByteVector{std::byte{flow}, std::byte{0}});
  }
  for (int count = 0; count < 100; ++count) send_separately(prioritized);
  ASSERT_TRUE(wait_for_datagrams(server, 700));
  // Three batches have up to 320 other datagrams.
  EXPECT_EQ(std::ranges::count(std::span(server.datagrams).first(420), prioritized), 100);
}

TEST_F(DatagramSocketTest, RefusedDatagramDoesNotStopTheBatch) {
  client.send_datagram(address, ByteVector(1));
  client.send_datagram(address, ByteVector(70000));
  client.send_datagram(address, ByteVector(2));
  ASSERT_TRUE(wait_for_datagrams(server, 2));
  EXPECT_THAT(server.datagrams, testing::UnorderedElementsAre(ByteVector(1), ByteVector(2)));
}

TEST_F(DatagramSocketTest, BurstBeyondOneKernelBufferArrivesInBoundedBatches) {
  EXPECT_GE(server.socket->get_buffer_size(), kBufferSize);
  // As on a shard. Otherwise the kernel would also use the sockets for prioritized datagrams.
  server.socket->prioritize_datagrams(1, 1);
  std::deque<DatagramRecorder> senders(250);
  ByteVector bytes(4200);
  for (DatagramRecorder& sender : senders) {
    ASSERT_TRUE(open_socket(sender, {address.ip}));
    bytes.front() = std::byte(std::to_integer<int>(bytes.front()) + 1);  // The flow.
    sender.send_datagram(address, bytes);
  }
  size_t previous_count = 0;
  const auto hook = reactor->add_batch_hook([&] {
    EXPECT_LE(server.datagrams.size() - previous_count, 128);
    previous_count = server.datagrams.size();
  });
  EXPECT_TRUE(wait_for_datagrams(server, senders.size()));
}

TEST_F(DatagramSocketTest, HostReceivesItsWholeBacklogInOneBatch) {
  std::deque<DatagramRecorder> senders(100);
  for (DatagramRecorder& sender : senders) ASSERT_TRUE(open_socket(sender, {address.ip}));
  const auto host_reactor = UringReactor::create().value();
  // Unlike a shard's reactor, this one has no socket with a fixed port.
  DatagramRecorder receiver;
  receiver.socket = host_reactor->open_datagram_socket({address.ip}, kBufferSize, receiver).value();
  receiver.send_datagram(address, ByteVector(1));
  host_reactor->run_once({});
  ASSERT_TRUE(wait_for_datagrams(server, 1));
  for (const DatagramRecorder& sender : senders) {
    // Ascending sizes cannot share a send.
    for (const size_t size : {1, 2}) sender.send_datagram(server.last_source, ByteVector(size));
  }
  reactor->run_once({});
  host_reactor->run_once({});
  EXPECT_EQ(receiver.datagrams.size(), 2 * senders.size());
}

TEST_F(DatagramSocketTest, UnexpectedDatagramsArriveInABusyAndInASleepingLoop) {
  server.socket->set_input_expected(false);
  client.send_datagram(address, ByteVector(1));
  const Timestamp deadline = reactor->get_time() + std::chrono::seconds(10);
  while (server.datagrams.empty() && reactor->get_time() < deadline) reactor->run_once({});
  EXPECT_EQ(server.datagrams.size(), 1);
  client.send_datagram(address, ByteVector(1));
  reactor->run_once(std::chrono::seconds(10));
  EXPECT_EQ(server.datagrams.size(), 2);
}

TEST_F(DatagramSocketTest, OutputIsProducedOncePerBatchWithARequest) {
  client.socket->request_output();
  client.socket->request_output();
  run_for(std::chrono::milliseconds(5));
  reactor->run_once({});
  EXPECT_EQ(client.output_call_count, 1);
  EXPECT_EQ(server.output_call_count, 0);
}

TEST_F(DatagramSocketTest, HandlerMayDestroyItsSocket) {
  server.closes_on_input = true;
  for (const size_t size : {5, 5, 6, 7}) client.send_datagram(address, ByteVector(size));
  ASSERT_TRUE(wait_for_datagrams(server, 1));
  run_for(std::chrono::milliseconds(5));
  EXPECT_EQ(server.datagrams.size(), 1);
}

using AlarmTest = ReactorFixture;

TEST_F(AlarmTest, FiresOnceAtItsLastDeadlineUnlessCancelled) {
  std::vector<Timestamp> fire_times;
  const auto alarm = reactor->create_alarm([&] { fire_times.push_back(reactor->get_time()); });
  const auto cancelled_alarm = reactor->create_alarm([] { ADD_FAILURE(); });
  const Timestamp deadline = reactor->get_time() + std::chrono::milliseconds(3);
  cancelled_alarm->set_deadline(deadline);
  cancelled_alarm->cancel();
  alarm->set_deadline(deadline - std::chrono::milliseconds(2));
  alarm->set_deadline(deadline);
  ASSERT_TRUE(run_until([&] { return !fire_times.empty(); }));
  run_for(std::chrono::milliseconds(10));
  EXPECT_THAT(fire_times, testing::ElementsAre(testing::Ge(deadline)));
}

}  // namespace
}  // namespace symblock
