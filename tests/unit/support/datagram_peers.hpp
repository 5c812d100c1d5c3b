// A host and a node on the simulator's network, with one channel between them.
#pragma once

#include <functional>
#include <vector>

#include "map/map_editor.hpp"
#include "map/map_format.hpp"
#include "simulation/engine/network.hpp"
#include "wire/messenger.hpp"

namespace symblock::simulation {

// Returns a body that starts with `tag`, and whose other bytes depend on it.
inline ByteVector make_tagged_body(uint64_t tag, size_t size) {
  ByteVector body(size);
  for (size_t index = 0; index < size; ++index) {
    body[index] = static_cast<std::byte>((tag + index) % 251);
  }
  store_value(body.data(), tag);
  return body;
}

struct DatagramPeer final : MessageHandler {
  DatagramPeer(World& world, MapStore& store, const Identity& identity)
      : process(world, identity.name), messenger(process.add_reactor(), store, identity, *this) {}

  bool handle_message(Channel& source, const Message& message) override {
    SYMBLOCK_CHECK(message.map_version <= messenger.get_map()->version);
    channel = &source;
    bodies.emplace_back(message.body.begin(), message.body.end());
    was_last_message_datagram = message.is_datagram;
    return true;
  }
  void handle_close(Channel& closed_channel, int /*error*/) override {
    if (channel == &closed_channel) channel = nullptr;
  }
  void handle_map(const ClusterMap* /*previous*/) override {}

  [[nodiscard]] const DatagramMetrics& get_metrics() const {
    return messenger.get_datagram_metrics();
  }

  Process process;
  Messenger messenger;
  Channel* channel = nullptr;
  std::vector<ByteVector> bodies;
  bool was_last_message_datagram = false;
};

struct DatagramPeers {
  static constexpr uint64_t kClusterId = 0xc1;
  static constexpr uint16_t kPort = 7000;
  static constexpr size_t kSmallSize = 64;
  static constexpr size_t kLargeSize = kBlockSize + 77;

  // With PeerKind::kNode, `host` is a second node, and the channel uses segments.
  explicit DatagramPeers(uint64_t seed = 1, PeerKind host_kind = PeerKind::kHost)
      : world(seed), has_segments(host_kind == PeerKind::kNode) {
    for (MapStore* store : {&host_store, &node_store}) {
      SYMBLOCK_CHECK(store->apply_update(encode_genesis_map(kClusterId, 2).value()));
      MapEditor editor(store->get_map());
      add_node(editor, 1, "node");
      if (has_segments) add_node(editor, 2, "host");
      SYMBLOCK_CHECK(store->apply_update(editor.encode_delta()));
    }
    SYMBLOCK_CHECK(node.messenger.listen({"node", kPort}));
  }

  static void add_node(MapEditor& editor, NodeId id, const std::string& name) {
    editor.put_node({.id = id,
                     .name = name,
                     .failure_domain = name,
                     .control_endpoint = {name, kPort},
                     .shard_count = 1,
                     .incarnation = 1,
                     .storage_id = id});
    editor.edit_settings().next_node_id = id + 1;
  }
  static Identity make_node_identity(NodeId id, const std::string& name) {
    return {kClusterId, PeerKind::kNode, name, {id, kControlShardIndex}, 1};
  }

  void start() {
    SYMBLOCK_CHECK(node.messenger.listen_for_datagrams({"node", kPort}));
    deliver_messages();
    connect_host();
    if (!has_segments) return;
    SYMBLOCK_CHECK(host.messenger.listen_for_datagrams({"host", kPort}));
    host.channel->enable_segments();
    // Each direction changes to datagrams after a frame that follows its probes.
    for (int count = 0; count < 3; ++count) {
      for (DatagramPeer* peer : {&host, &node}) peer->messenger.announce_map(*peer->channel);
      world.run_for(std::chrono::milliseconds(3));
    }
  }
  // Also completes the first round of probes.
  void connect_host() {
    host.channel = &host.messenger.connect(ShardId{1, kControlShardIndex});
    SYMBLOCK_CHECK(world.run_until([&] { return host.channel->is_established(); }));
    SYMBLOCK_CHECK(exchange_messages());
    deliver_messages();
    deliver_messages();
  }

  // Waits for one message's delay, which is less than a quarter of the retransmission timeout.
  void deliver_messages() { world.run_for(std::chrono::microseconds(480)); }
  void send_request(uint64_t tag, size_t size = kLargeSize, size_t outstanding_count = 0) const {
    store_bytes(host.channel->append_request(size, kLargeSize, outstanding_count),
                make_tagged_body(tag, size));
  }
  void send_reply(uint64_t tag, size_t size = kLargeSize) const {
    store_bytes(node.channel->append_reply(tag, size), make_tagged_body(tag, size));
  }
  // Returns whether `peer` receives exactly that body.
  bool receive_body(DatagramPeer& peer, uint64_t tag, size_t size = kLargeSize) {
    return world.run_until([&] { return !peer.bodies.empty(); }) &&
           std::exchange(peer.bodies, {}) == std::vector<ByteVector>{make_tagged_body(tag, size)};
  }
  // Returns whether a request and its reply arrive intact.
  bool exchange_messages(size_t size = kLargeSize) {
    const uint64_t tag = ++last_tag;
    send_request(tag, size);
    if (!receive_body(node, tag, size)) return false;
    send_reply(tag, size);
    return receive_body(host, tag, size);
  }

  World world;
  DatagramNetwork& datagrams = world.get_network().get_datagrams();
  bool has_segments;
  MapStore host_store;
  MapStore node_store;
  DatagramPeer host{
      world, host_store,
      has_segments ? make_node_identity(2, "host") : Identity{kClusterId, PeerKind::kHost, "host"}};
  DatagramPeer node{world, node_store, make_node_identity(1, "node")};
  uint64_t last_tag = 1000;
};

}  // namespace symblock::simulation
