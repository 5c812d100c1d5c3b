// Messengers, each with its own MapStore, that talk over loopback TCP on the test's thread.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <deque>

#include "io/message_assembler.hpp"
#include "map/map_editor.hpp"
#include "map/map_format.hpp"
#include "unit/io/reactor_fixture.hpp"
#include "unit/support/frame_encoding.hpp"
#include "wire/handshake_messages.hpp"
#include "wire/messenger.hpp"

namespace symblock {

inline constexpr uint64_t kClusterId = 0xc1;
inline constexpr MessageType kTestMessage = MessageType::kIoRequest;

// Records what its Messenger reports, and checks the guarantees that hold for every callback.
struct Peer final : MessageHandler {
  struct ReceivedMessage {
    ChannelId channel_id = 0;
    MapVersion map_version = 0;
    ByteVector body;
  };
  struct CloseEvent {
    ChannelId channel_id = 0;
    int error = 0;
    std::string reason;
  };

  bool handle_message(Channel& channel, const Message& message) override {
    EXPECT_TRUE(channel.is_established());
    EXPECT_TRUE(message.map_version <= map_version || is_independent_of_map(message));
    messages.push_back(
        {channel.get_id(), message.map_version, {message.body.begin(), message.body.end()}});
    is_in_callback = true;
    if (message_callback) message_callback(channel);
    is_in_callback = false;
    return message.type == kTestMessage;
  }
  [[nodiscard]] bool is_independent_of_map(const Message& message) const override {
    return independent_number && load_value<uint32_t>(message.body.data()) == independent_number;
  }
  void handle_close(Channel& channel, int error) override {
    EXPECT_FALSE(is_in_callback);
    channel.send(kTestMessage, uint64_t{0});
    closes.push_back({channel.get_id(), error, channel.get_close_reason()});
  }
  void handle_map(const ClusterMap* previous) override {
    EXPECT_FALSE(is_in_callback);
    EXPECT_EQ(previous == nullptr ? 0 : previous->version, map_version);
    map_version = messenger->get_map()->version;
  }

  [[nodiscard]] std::vector<uint32_t> get_numbers() const {
    std::vector<uint32_t> numbers;
    numbers.reserve(messages.size());
    for (const auto& message : messages)
      numbers.push_back(load_value<uint32_t>(message.body.data()));
    return numbers;
  }

  std::shared_ptr<MapStore> store;
  std::unique_ptr<Messenger> messenger;
  MapVersion map_version = 0;
  std::vector<ReceivedMessage> messages;
  std::vector<CloseEvent> closes;
  std::function<void(Channel&)> message_callback;
  std::optional<uint32_t> independent_number;
  bool is_in_callback = false;
};

// A peer whose frames the test writes itself.
struct ScriptedPeer final : StreamHandler {
  struct Frame {
    FrameHeader header;
    ByteVector body;
  };

  void handle_input(ByteSpan bytes) override {
    const auto get_size = [](ByteSpan prefix) {
      const auto header = consume_value<FrameHeader>(prefix);
      return header ? get_frame_header_size(header->type) + header->body_size : sizeof(FrameHeader);
    };
    assembler.consume_input(bytes, get_size, [&](ByteSpan frame) {
      const auto header = load_value<FrameHeader>(frame.data());
      frames.push_back({header, {frame.end() - header.body_size, frame.end()}});
      answer_authentication(frames.back());
      return true;
    });
  }
  void handle_close(int /*error*/) override { is_closed = true; }

  void answer_authentication(const Frame& frame) const {
    if (!is_authenticating) return;
    if (frame.header.type == MessageType::kHello) {
      const Secret secret = derive_connection_secret(credential.key, frame.header, frame.body);
      send_value(MessageType::kChallenge, {},
                 Challenge{{}, compute_proof(secret, MessageType::kChallenge, {})});
    } else if (frame.header.type == MessageType::kChallenge) {
      send_value(MessageType::kProof, {}, make_proof(frame));
    }
  }
  [[nodiscard]] Secret make_proof(const Frame& challenge) const {
    return compute_proof(connection_secret, MessageType::kProof,
                         load_value<Challenge>(challenge.body.data()).nonce);
  }

  void send_bytes(ByteSpan bytes) const {
    store_bytes(connection->append_output(bytes.size()), bytes);
  }
  void send_frame(MessageType type, const ClusterMap& map, ByteSpan body) const {
    const MapReference reference{map.version, static_cast<uint16_t>(map.hash)};
    send_bytes(encode_frame(reference.make_header(type, body.size()), body));
  }
  template <PackedValue Body>
  void send_value(MessageType type, const ClusterMap& map, const Body& body) const {
    send_frame(type, map, get_value_bytes(body));
  }
  void send_hello(const ClusterMap& map, const HandshakeHeader& sender, uint64_t sequence = 1) {
    const HelloRequest request{.sequence = sequence,
                               .map_hash = map.hash,
                               .role = credential.role,
                               .administrator_id = credential.administrator_id,
                               .key_version = credential.key_version};
    ByteVector body;
    for (const ByteSpan part :
         {ByteSpan(get_value_bytes(sender)), ByteSpan(get_value_bytes(request)),
          std::as_bytes(std::span(name))}) {
      std::ranges::copy(part, std::back_inserter(body));
    }
    send_frame(MessageType::kHello, map, body);
    const MapReference reference{map.version, static_cast<uint16_t>(map.hash)};
    connection_secret = derive_connection_secret(
        credential.key, reference.make_header(MessageType::kHello, body.size()), body);
  }
  [[nodiscard]] bool has_frame(MessageType type) const {
    return std::ranges::any_of(frames,
                               [&](const Frame& frame) { return frame.header.type == type; });
  }

  std::unique_ptr<Connection> connection;
  MessageAssembler assembler;
  std::vector<Frame> frames;
  bool is_closed = false;
  std::string name;
  Credential credential;
  Secret connection_secret{};
  bool is_authenticating = true;  // Whether it answers a hello or a challenge by itself.
};

// The map has the nodes 1 to 3, whose incarnation is 100 times their ID.
class MessengerFixture : public ReactorFixture {
 protected:
  explicit MessengerFixture(const UringOptions& reactor_options = {.receive_buffer_count = 16})
      : ReactorFixture(reactor_options) {
    EXPECT_TRUE(history.apply_update(encode_genesis_map(kClusterId, 2).value()));
    edit_map(history, [&](MapEditor& editor) {
      for (NodeId id = 1; id <= 3; ++id) {
        editor.put_node({.id = id,
                         .name = get_identity(id).name,
                         .failure_domain = get_identity(id).name,
                         .control_endpoint = reserve_endpoint(),
                         .shard_count = 1,
                         .incarnation = get_identity(id).incarnation,
                         .storage_id = id});
      }
      editor.edit_settings().next_node_id = 4;
    });
  }

  static ShardId get_shard(NodeId id) { return {id, kControlShardIndex}; }
  static Identity get_identity(NodeId id) {
    return {kClusterId, PeerKind::kNode, fmt::format("node-{}", id), get_shard(0), 100 * id};
  }
  static HandshakeHeader make_handshake_header(NodeId id) {
    return {kProtocolVersion,    1,
            kMinProtocolVersion, kClusterId,
            get_shard(id),       get_identity(id).incarnation};
  }
  [[nodiscard]] Endpoint get_endpoint(NodeId id) const {
    return history.get_map()->find_node(id)->control_endpoint;
  }

  static void edit_map(MapStore& store, const std::function<void(MapEditor&)>& edit) {
    MapEditor editor(store.get_map());
    edit(editor);
    const Result<void> result = store.apply_update(editor.encode_delta());
    EXPECT_TRUE(result) << result.error().message;
  }
  // Different values of `step` fork the history.
  static void advance_map(MapStore& store, VolumeId step = 1) {
    edit_map(store, [&](MapEditor& editor) { editor.edit_settings().next_volume_id += step; });
  }
  void set_incarnation(NodeId id, uint64_t incarnation) {
    edit_map(history, [&](MapEditor& editor) {
      Node node = *editor.get_map().find_node(id);
      node.incarnation = incarnation;
      editor.put_node(node);
    });
  }
  void update_store(MapStore& store) const {
    const MapPointer map = store.get_map();
    EXPECT_TRUE(store.apply_update(history.encode_update(map ? map->version : 0)));
  }
  void wait_for_adoption(const Peer& peer) const {
    const MapPointer map = peer.store->get_map();
    EXPECT_TRUE(run_until([&] { return !map || peer.map_version >= map->version; }));
  }
  void update_peer(const Peer& peer) const {
    update_store(*peer.store);
    wait_for_adoption(peer);
  }

  // Without a `store`, the peer gets its own, with the newest map.
  Peer& add_peer(const Identity& identity, const std::shared_ptr<MapStore>& store = nullptr) {
    Peer& peer = peers.emplace_back();
    peer.store = store ? store : std::make_shared<MapStore>();
    if (!store) update_store(*peer.store);
    peer.messenger = std::make_unique<Messenger>(*reactor, *peer.store, identity, peer, options);
    wait_for_adoption(peer);
    return peer;
  }
  Peer& add_host(const std::shared_ptr<MapStore>& store = nullptr) {
    return add_peer({kClusterId, PeerKind::kHost, "host"}, store);
  }
  Peer& start_listener(NodeId id, const Identity& identity) {
    Peer& peer = add_peer(identity);
    EXPECT_TRUE(peer.messenger->listen(get_endpoint(id)));
    return peer;
  }
  Peer& start_node(NodeId id) { return start_listener(id, get_identity(id)); }
  // Accepts one connection to node `id` for `node`.
  std::unique_ptr<Registration> listen_for_scripted_node(NodeId id, ScriptedPeer& node) {
    const auto accept_connection = [&node](std::unique_ptr<Connection> connection) {
      node.connection = std::move(connection);
      node.connection->set_handler(node);
    };
    return reactor->listen(get_endpoint(id), accept_connection).value();
  }

  Channel& wait_for_handshake(Peer& peer, ChannelId channel_id) {
    SYMBLOCK_CHECK(run_until([&] {
      const Channel* channel = peer.messenger->find_channel(channel_id);
      return channel != nullptr && channel->is_established();
    }));
    return *peer.messenger->find_channel(channel_id);
  }
  Channel& establish_channel(Peer& peer, NodeId id) {
    return wait_for_handshake(peer, peer.messenger->connect(get_shard(id)).get_id());
  }
  ScriptedPeer& connect_scripted_peer(NodeId id) {
    ScriptedPeer& peer = scripted_peers.emplace_back();
    peer.connection = reactor->connect(get_endpoint(id), peer);
    return peer;
  }
  ScriptedPeer& establish_scripted_peer(NodeId id, const HandshakeHeader& sender) {
    ScriptedPeer& peer = connect_scripted_peer(id);
    peer.send_hello(*history.get_map(), sender);
    wait_for_frame(peer, MessageType::kHelloReply);
    return peer;
  }

  void wait_for_frame(const ScriptedPeer& peer, MessageType type) const {
    EXPECT_TRUE(run_until([&] { return peer.has_frame(type); }));
  }
  void wait_for_messages(const Peer& peer, size_t count) const {
    EXPECT_TRUE(run_until([&] { return peer.messages.size() >= count; }));
  }
  // Expects, and then forgets, exactly one close.
  void expect_close(Peer& peer, int error, const std::string& reason) const {
    ASSERT_TRUE(run_until([&] { return !peer.closes.empty(); }));
    const auto closes = std::exchange(peer.closes, {});
    EXPECT_EQ(closes.size(), 1);
    EXPECT_EQ(closes[0].error, error) << closes[0].reason;
    EXPECT_THAT(closes[0].reason, testing::HasSubstr(reason));
    EXPECT_EQ(peer.messenger->find_channel(closes[0].channel_id), nullptr);
  }

  MessengerOptions options{.handshake_timeout = std::chrono::hours(1),
                           .catch_up_timeout = std::chrono::hours(1)};
  MapStore history;
  std::deque<Peer> peers;
  std::deque<ScriptedPeer> scripted_peers;
};

}  // namespace symblock
