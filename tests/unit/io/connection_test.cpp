#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <fstream>
#include <optional>

#include "io/message_assembler.hpp"
#include "io/reactor_thread.hpp"
#include "io/sockets.hpp"
#include "unit/io/reactor_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

struct Stream final : StreamHandler {
  void handle_input(ByteSpan bytes) override {
    input.insert(input.end(), bytes.begin(), bytes.end());
    if (input_callback) input_callback();
  }
  void handle_close(int error) override {
    EXPECT_FALSE(close_error);
    close_error = error;
  }
  void handle_drain() override { ++drain_count; }
  void send_bytes(ByteSpan bytes) const {
    store_bytes(connection->append_output(bytes.size()), bytes);
  }

  std::unique_ptr<Connection> connection;
  ByteVector input;
  std::function<void()> input_callback;
  std::optional<int> close_error;
  int drain_count = 0;
};

FileDescriptor connect_socket(const Endpoint& endpoint) {
  const SocketAddress address = make_socket_address(endpoint).value();
  FileDescriptor client = create_socket(address, 0).value();
  EXPECT_EQ(connect(client.get(), address.get(), address.size), 0);
  return client;
}

class ConnectionTest : public ReactorFixture {
 protected:
  // Four small receive buffers run out constantly, and the socket buffers force short sends.
  explicit ConnectionTest(const UringOptions& options = {.receive_buffer_count = 4,
                                                         .receive_buffer_size = 1000,
                                                         .socket_buffer_size = 8192})
      : ReactorFixture(options) {}
  ~ConnectionTest() override { std::filesystem::remove(socket_path.host); }

  Result<void> start_listener(const Endpoint& local_endpoint) {
    return reactor
        ->listen(local_endpoint,
                 [this](std::unique_ptr<Connection> connection) {
                   Stream& server = servers.emplace_back();
                   server.connection = std::move(connection);
                   server.connection->set_handler(server);
                 })
        .map([this](std::unique_ptr<Registration> result) { listener = std::move(result); });
  }

  Stream& open_client(const Endpoint& remote_endpoint) {
    Stream& client = clients.emplace_back();
    client.connection = reactor->connect(remote_endpoint, client);
    return client;
  }

  void connect_pair() {
    ASSERT_TRUE(start_listener(endpoint));
    open_client(endpoint);
    ASSERT_TRUE(run_until([&] { return servers.size() == 1; }));
  }

  void expect_transfer(const Endpoint& remote_endpoint) {
    const size_t index = servers.size();
    open_client(remote_endpoint).send_bytes(data);
    ASSERT_TRUE(run_until(
        [&] { return servers.size() > index && servers[index].input.size() >= data.size(); }));
    EXPECT_EQ(servers[index].input, data);
  }

  int get_connect_error(const Endpoint& remote_endpoint) {
    Stream& client = open_client(remote_endpoint);
    client.send_bytes(data);
    EXPECT_FALSE(client.close_error);
    EXPECT_TRUE(run_until([&] { return client.close_error.has_value(); }));
    return client.close_error.value_or(0);
  }

  const Endpoint endpoint = reserve_endpoint();
  const Endpoint socket_path{fmt::format("{}symblock-{}.sock", testing::TempDir(), getpid()), 0};
  const ByteVector data = make_random_bytes(200'000, 1);
  std::unique_ptr<Registration> listener;
  std::deque<Stream> servers;
  std::deque<Stream> clients;
};

TEST_F(ConnectionTest, UndeliveredInputCoversTheSocketAndTheRing) {
  constexpr size_t kSize = 6500;
  ASSERT_TRUE(start_listener(socket_path));
  const FileDescriptor client = connect_socket(socket_path);
  ASSERT_TRUE(run_until([&] { return servers.size() == 1; }));
  ASSERT_EQ(write(client.get(), data.data(), kSize), kSize);
  Stream& server = servers.front();
  server.input_callback = [&] {
    EXPECT_EQ(server.input.size() + server.connection->measure_undelivered_input(), kSize);
  };
  server.input_callback();
  EXPECT_TRUE(run_until([&] { return server.input.size() == kSize; }));
}

TEST_F(ConnectionTest, BusyConnectionsTakeTurnsWithTheBuffers) {
  constexpr size_t kConnectionCount = 40;
  const ByteVector bytes = make_random_bytes(400'000, 0);
  ASSERT_TRUE(start_listener(endpoint));
  for (size_t index = 0; index < kConnectionCount; ++index) open_client(endpoint);
  ASSERT_TRUE(run_until([&] { return servers.size() == kConnectionCount; }));
  for (const Stream& client : clients) client.send_bytes(bytes);

  const auto is_complete = [&](const Stream& server) { return server.input == bytes; };
  ASSERT_TRUE(run_until([&] { return std::ranges::any_of(servers, is_complete); }));
  for (const Stream& server : servers) EXPECT_GT(server.input.size(), 0);
  EXPECT_TRUE(run_until([&] { return std::ranges::all_of(servers, is_complete); }));
}

// Receives messages of a fixed size.
struct MessageStream final : StreamHandler {
  static constexpr size_t kMessageSize = 100'000;

  void handle_input(ByteSpan bytes) override {
    if (bytes.data() == get_input_destination().data()) direct_size += bytes.size();
    assembler.consume_input(
        bytes, [](ByteSpan) { return kMessageSize; },
        [this](ByteSpan message) {
          append_bytes(input, message);
          return true;
        });
  }
  MutableByteSpan get_input_destination() override { return assembler.get_missing_bytes(); }
  void handle_close(int error) override { close_error = error; }

  MessageAssembler assembler;
  ByteVector input;
  size_t direct_size = 0;
  std::optional<int> close_error;
};

TEST_F(ConnectionTest, LargeMessagesAreReceivedAtTheirDestination) {
  connect_pair();
  MessageStream receiver;
  servers.front().connection->set_handler(receiver);
  clients.front().send_bytes(data);
  ASSERT_TRUE(run_until([&] { return receiver.input.size() == data.size(); }));
  EXPECT_EQ(receiver.input, data);
  EXPECT_GT(receiver.direct_size, 0);

  constexpr size_t kPartialSize = 3000;
  clients.front().send_bytes(ByteSpan(data).first(kPartialSize));
  ASSERT_TRUE(run_until([&] { return clients.front().connection->get_unsent_size() == 0; }));
  clients.clear();
  ASSERT_TRUE(run_until([&] { return receiver.close_error.has_value(); }));
  EXPECT_EQ(receiver.close_error, 0);
  EXPECT_EQ(receiver.get_input_destination().size(), MessageStream::kMessageSize - kPartialSize);
}

TEST_F(ConnectionTest, StoredOutputIsSentAtOnceAndItsRemainderIsCopied) {
  connect_pair();
  Connection& connection = *servers.front().connection;
  ByteVector expected;
  // More parts than one system call takes, and then a part that no socket buffer has room for.
  for (const size_t part_size : {size_t{100}, data.size()}) {
    const ByteSpan header = ByteSpan(data).last(10);
    ByteVector source = data;
    std::vector<ByteSpan> parts;
    for (size_t offset = 0; offset < source.size(); offset += part_size) {
      parts.push_back(ByteSpan(source).subspan(offset, part_size));
    }
    connection.store_output(
        store_bytes(connection.append_output(header.size() + source.size()), header), parts);
    std::ranges::fill(source, std::byte{0});
    append_bytes(expected, header);
    append_bytes(expected, data);
    EXPECT_LT(connection.get_unsent_size(), expected.size());
  }
  ASSERT_TRUE(run_until([&] { return clients.front().input.size() == expected.size(); }));
  EXPECT_EQ(clients.front().input, expected);
}

TEST_F(ConnectionTest, StoringOutputForAClosedPeerReportsTheClose) {
  ASSERT_TRUE(start_listener(socket_path));
  FileDescriptor client = connect_socket(socket_path);
  ASSERT_TRUE(run_until([&] { return servers.size() == 1; }));
  client = FileDescriptor();
  const Stream& server = servers.front();
  const ByteSpan part = data;
  server.connection->store_output(server.connection->append_output(part.size()), {&part, 1});
  EXPECT_FALSE(server.close_error);
  ASSERT_TRUE(run_until([&] { return server.close_error.has_value(); }));
  EXPECT_EQ(server.close_error, EPIPE);
}

class LowPriorityTest : public ConnectionTest {
 protected:
  static constexpr size_t kConnectionCount = 300;

  LowPriorityTest() : ConnectionTest({.receive_buffer_count = 1024, .receive_buffer_size = 64}) {}

  // Every connection has one byte in flight, which both ends echo. Only the last server keeps its
  // priority.
  void start_echoing() {
    ASSERT_TRUE(start_listener(endpoint));
    for (size_t count = 1; count <= kConnectionCount; ++count) {
      Stream& client = open_client(endpoint);
      ASSERT_TRUE(run_until([&] { return servers.size() == count; }));
      if (count != kConnectionCount) servers.back().connection->lower_priority();
      for (Stream* stream : {&client, &servers.back()}) {
        stream->input_callback = [this, stream] { stream->send_bytes(std::span(data).first(1)); };
      }
    }
    for (const Stream& client : clients) client.input_callback();
  }
};

TEST_F(LowPriorityTest, BusyConnectionsTakeTurnsAndDoNotDelayOthers) {
  start_echoing();
  ASSERT_TRUE(run_until([&] { return servers.back().input.size() >= 100; }));
  EXPECT_GT(reactor->get_input_delay(), Duration::zero());
  for (size_t index = 0; index + 1 < kConnectionCount; ++index) {
    EXPECT_GT(servers[index].input.size(), 10);
    EXPECT_LT(servers[index].input.size(), 70);
  }
}

TEST_F(LowPriorityTest, WaitingConnectionsDeliverLongInputAndCloses) {
  start_echoing();
  ASSERT_TRUE(run_until([&] { return servers.back().input.size() >= 10; }));
  servers[0].input_callback = clients[0].input_callback = nullptr;
  clients[0].send_bytes(data);
  for (size_t index = 1; index < 20; ++index) servers[index].connection.reset();
  for (size_t index = 20; index < 40; ++index) clients[index].connection.reset();
  ASSERT_TRUE(run_until([&] {
    return servers[0].input.size() > data.size() &&
           std::ranges::equal(std::span(servers[0].input).last(data.size()), data);
  }));
  for (size_t index = 1; index < 40; ++index) {
    const Stream& peer = index < 20 ? clients[index] : servers[index];
    EXPECT_TRUE(run_until([&] { return peer.close_error.has_value(); }));
  }
}

TEST_F(ConnectionTest, KeepsConcurrentStreamsIntactWhenReceiveBuffersRunOut) {
  ASSERT_TRUE(start_listener(endpoint));
  for (int index = 0; index < 50; ++index) open_client(endpoint).send_bytes(data);
  ASSERT_TRUE(run_until([&] {
    return servers.size() == clients.size() && std::ranges::all_of(servers, [&](auto& server) {
             return server.input.size() >= data.size();
           });
  }));
  for (const Stream& server : servers) EXPECT_EQ(server.input, data);
  for (const Stream& client : clients) EXPECT_EQ(client.drain_count, 1);
}

TEST_F(ConnectionTest, TransferredConnectionGetsAllLaterInput) {
  connect_pair();
  Stream& transferred = servers.emplace_back();
  const ByteSpan one_byte = ByteSpan(data).first(1);
  servers[0].input_callback = [&] {
    servers[0].connection->transfer_to(*reactor, [&](std::unique_ptr<Connection> connection) {
      transferred.connection = std::move(connection);
      transferred.connection->set_handler(transferred);
      transferred.send_bytes(one_byte);
    });
    servers[0].connection.reset();
  };
  clients[0].input_callback = [&] { clients[0].send_bytes(data); };
  clients[0].send_bytes(one_byte);
  ASSERT_TRUE(run_until([&] { return transferred.input.size() >= data.size(); }));
  EXPECT_EQ(transferred.input, data);
  EXPECT_EQ(servers[0].input.size(), 1);
}

TEST_F(ConnectionTest, PausedInputHoldsBackTheSender) {
  connect_pair();
  servers[0].connection->set_input_paused(true);
  run_for(5ms);
  clients[0].send_bytes(data);
  run_for(20ms);
  EXPECT_TRUE(servers[0].input.empty());
  EXPECT_GT(clients[0].connection->get_unsent_size(), 0);
  servers[0].connection->set_input_paused(false);
  ASSERT_TRUE(run_until([&] { return servers[0].input.size() >= data.size(); }));
  EXPECT_EQ(servers[0].input, data);
  EXPECT_EQ(clients[0].connection->get_unsent_size(), 0);
}

TEST_F(ConnectionTest, ReportsTheEndOfTheStreamAndTheRemoteEndpoint) {
  connect_pair();
  EXPECT_EQ(clients[0].connection->get_remote_endpoint(), endpoint);
  EXPECT_EQ(servers[0].connection->get_remote_endpoint().host, "127.0.0.1");
  clients[0].connection.reset();
  ASSERT_TRUE(run_until([&] { return servers[0].close_error.has_value(); }));
  EXPECT_EQ(servers[0].close_error, 0);
  EXPECT_FALSE(clients[0].close_error);
}

TEST_F(ConnectionTest, FailedSendClosesAPausedConnection) {
  connect_pair();
  clients[0].connection->set_input_paused(true);
  run_for(5ms);
  servers[0].connection.reset();
  clients[0].send_bytes(data);
  ASSERT_TRUE(run_until([&] { return clients[0].close_error.has_value(); }));
  EXPECT_NE(clients[0].close_error, 0);
}

TEST_F(ConnectionTest, PausedConnectionSeesAHangUpButNotAHalfClose) {
  ASSERT_TRUE(start_listener(socket_path));
  FileDescriptor client = connect_socket(socket_path);
  ASSERT_TRUE(run_until([&] { return servers.size() == 1; }));
  servers[0].connection->set_input_paused(true);
  run_for(5ms);
  ASSERT_EQ(write(client.get(), "abc", 3), 3);
  ASSERT_EQ(shutdown(client.get(), SHUT_WR), 0);
  run_for(10ms);
  EXPECT_TRUE(servers[0].input.empty());
  EXPECT_FALSE(servers[0].close_error);
  client = FileDescriptor();
  ASSERT_TRUE(run_until([&] { return servers[0].close_error.has_value(); }));
  EXPECT_EQ(servers[0].input.size(), 3);
}

// libnbd sends its last requests and NBD_CMD_DISC, half-closes, and then reads the replies.
TEST_F(ConnectionTest, HalfCloseInTheBatchThatPausesIsReportedAfterResuming) {
  ASSERT_TRUE(start_listener(socket_path));
  const FileDescriptor client = connect_socket(socket_path);
  ASSERT_TRUE(run_until([&] { return servers.size() == 1; }));
  servers[0].input_callback = [&] { servers[0].connection->set_input_paused(true); };
  ASSERT_EQ(write(client.get(), "abc", 3), 3);
  ASSERT_EQ(shutdown(client.get(), SHUT_WR), 0);
  ASSERT_TRUE(run_until([&] { return servers[0].input.size() == 3; }));
  run_for(10ms);
  EXPECT_FALSE(servers[0].close_error);
  servers[0].connection->set_input_paused(false);
  ASSERT_TRUE(run_until([&] { return servers[0].close_error.has_value(); }));
  EXPECT_EQ(servers[0].close_error, 0);
}

TEST_F(ConnectionTest, MayBeDestroyedInItsCallbackWithASendInFlight) {
  connect_pair();
  int callback_count = 0;
  clients[0].connection->set_input_paused(true);
  servers[0].send_bytes(data);
  servers[0].input_callback = [&] {
    ++callback_count;
    servers[0].connection.reset();
  };
  clients[0].send_bytes(data);
  ASSERT_TRUE(run_until([&] { return clients[0].close_error.has_value(); }));
  EXPECT_EQ(callback_count, 1);
  EXPECT_FALSE(servers[0].close_error);
}

TEST_F(ConnectionTest, ReleasesDescriptorsOfConnectionsDestroyedAtAnyStage) {
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto initial_count = count_descriptors();
  ASSERT_TRUE(start_listener(endpoint));
  for (int stage = 0; stage < 8; ++stage) {
    open_client(endpoint).send_bytes(data);
    for (int step = 0; step < stage; ++step) reactor->run_once(0ms);
    clients.clear();
  }
  listener.reset();
  servers.clear();
  EXPECT_TRUE(run_until([&] { return count_descriptors() == initial_count; }));
}

TEST_F(ConnectionTest, ReportsConnectErrorsThroughTheHandler) {
  EXPECT_EQ(get_connect_error(endpoint), ECONNREFUSED);
  EXPECT_EQ(get_connect_error(socket_path), ENOENT);
  EXPECT_EQ(get_connect_error({std::string(200, 'x'), 0}), ENAMETOOLONG);
  EXPECT_EQ(get_connect_error({"localhost", endpoint.port}), EHOSTUNREACH);
}

TEST_F(ConnectionTest, PortIsFreeAsSoonAsItsListenerIsDestroyed) {
  connect_pair();
  const Result<void> conflict = start_listener(endpoint);
  ASSERT_FALSE(conflict);
  EXPECT_EQ(conflict.error().message,
            fmt::format("cannot listen on 127.0.0.1:{}: Address already in use", endpoint.port));
  listener.reset();
  ASSERT_TRUE(start_listener(endpoint));
  expect_transfer(endpoint);
}

TEST_F(ConnectionTest, UnixSocketIsPrivateAndReplacesOnlyAStaleSocket) {
  std::ofstream(socket_path.host) << "data";
  EXPECT_FALSE(start_listener(socket_path));
  EXPECT_EQ(std::filesystem::file_size(socket_path.host), 4);
  std::filesystem::remove(socket_path.host);

  ASSERT_TRUE(create_listening_socket(socket_path, 0));
  ASSERT_TRUE(start_listener(socket_path));
  EXPECT_EQ(std::filesystem::status(socket_path.host).permissions(), std::filesystem::perms(0600));
  expect_transfer(socket_path);
  EXPECT_FALSE(start_listener(socket_path));
  listener.reset();
  EXPECT_FALSE(std::filesystem::exists(socket_path.host));
}

TEST_F(ConnectionTest, AcceptResumesAfterDescriptorsRanOut) {
  ASSERT_TRUE(start_listener(endpoint));
  const FileDescriptor client = connect_socket(endpoint);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  // The kernel reads the limit when the accept is submitted, which the first batch hook precedes.
  const rlimit exhausted_limit{0, limit.rlim_max};
  auto hook = reactor->add_batch_hook([&, call_count = 0]() mutable {
    setrlimit(RLIMIT_NOFILE, call_count++ == 0 ? &exhausted_limit : &limit);
  });
  reactor->run_once(1s);
  hook.reset();
  EXPECT_TRUE(servers.empty());
  EXPECT_TRUE(run_until([&] { return servers.size() == 1; }));
}

TEST_F(ConnectionTest, RoundRobinListenerSpreadsConnectionsEvenly) {
  const auto thread = ReactorThread::start("target", {.receive_buffer_count = 4}).value();
  std::atomic<int> local_count = 0;
  std::atomic<int> remote_count = 0;
  const auto make_callback = [test_thread = std::this_thread::get_id()](std::atomic<int>& count,
                                                                        bool is_local) {
    return [=, &count](std::unique_ptr<Connection> /*connection*/) {
      EXPECT_EQ(std::this_thread::get_id() == test_thread, is_local);
      ++count;
    };
  };
  listener = reactor
                 ->listen_round_robin(
                     endpoint, {{reactor.get(), make_callback(local_count, true)},
                                {&thread->get_reactor(), make_callback(remote_count, false)}})
                 .value();
  for (int index = 0; index < 6; ++index) open_client(endpoint);
  ASSERT_TRUE(run_until([&] { return local_count + remote_count == 6; }));
  EXPECT_EQ(local_count, 3);
}

}  // namespace
}  // namespace symblock
