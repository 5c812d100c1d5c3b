// A host that sends a controller's control loop more than it should. All times are simulated.
#include "control/node_messages.hpp"
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

using enum AdminOperation;

class HostFloodTest : public testing::Test, public ControlCluster, private MessageHandler {
 protected:
  void SetUp() override {
    start_cluster(2);
    const uint64_t key_version =
        run_request({.operation = kCreateHost, .host_name = "host"}).value().first_id;
    session_id =
        run_request({.operation = kOpenSessions, .name = "host", .count = 1, .host_name = "host"})
            .value()
            .first_id;
    const Identity identity{
        .cluster_id = kTestClusterId,
        .name = "host",
        .credential = derive_host_credential(options.credential, "host", key_version)};
    ASSERT_TRUE(store_.apply_update(history.encode_update(0)));
    MessageHandler& handler = *this;
    messenger_ = std::make_unique<Messenger>(reactor_, store_, identity, handler);
  }

  // Uses a new connection.
  void send_messages(MessageType type, const auto& body, size_t count) {
    reactor_.post([=, this] {
      Channel& channel = messenger_->connect(Endpoint{"c1", 1000});
      for (size_t index = 0; index < count; ++index) send_encoded(channel, type, body);
    });
  }

  SessionId session_id = 0;
  size_t received_count = 0;
  size_t received_bytes = 0;

 private:
  bool handle_message(Channel& /*channel*/, const Message& message) override {
    ++received_count;
    received_bytes += get_frame_header_size(message.type) + message.body.size();
    return true;
  }
  void handle_close(Channel& channel, int /*error*/) override {
    FAIL() << channel.get_close_reason();
  }
  void handle_map(const ClusterMap* /*previous*/) override {}

  simulation::Process process_{world, "host"};
  Reactor& reactor_ = process_.add_reactor();
  MapStore store_;
  std::unique_ptr<Messenger> messenger_;
};

TEST_F(HostFloodTest, ConnectionsShareOneInputRate) {
  constexpr size_t kConnectionCount = 8;
  constexpr size_t kRequestCount = 1000;
  const AdminEnvelope envelope{
      .request = {.operation = kStopCluster, .name = std::string(kBlockSize, 'x')}};
  for (size_t index = 0; index < kConnectionCount; ++index) {
    send_messages(MessageType::kAdminRequest, envelope, kRequestCount);
  }
  world.run_for(1s);
  EXPECT_TRUE(run_request({.operation = kFetchMap}));
  EXPECT_LT(received_count, kConnectionCount * kRequestCount / 4);
  EXPECT_TRUE(wait_until([&] { return received_count == kConnectionCount * kRequestCount; }));
}

}  // namespace
}  // namespace symblock
