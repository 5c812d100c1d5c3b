// Framed, identified connections of one event loop, and that loop's adopted map version.
//
// Guarantees, on which the protocol's fencing rests:
// - A frame is delivered only after the receiver has adopted the frame's map version, so
//   handle_map runs before any message that was sent under that version. Frames stay in order.
// - A node accepts connections only once its map has admitted its incarnation. A connection to a
//   node reaches the incarnation that the map named, and closes when the map names another.
// - Of the connections that one shard opened to another, only the newest delivers frames.
// - Peers of another cluster, protocol version or map history are refused.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "io/reactor.hpp"
#include "map/map_store.hpp"
#include "wire/message_type.hpp"

namespace symblock {

enum class PeerKind : uint8_t { kHost, kNode };

struct Identity {
  uint64_t cluster_id = 0;
  PeerKind kind = PeerKind::kHost;
  std::string name;  // The node's or the host's name.
  // For nodes only. A process may leave shard.node 0: it is the node of that name in the map.
  ShardId shard;
  uint64_t incarnation = 0;
};

// Never reused by a Messenger. 0 is "no channel".
using ChannelId = uint64_t;

class Channel {
 public:
  [[nodiscard]] ChannelId get_id() const;
  [[nodiscard]] bool is_outgoing() const;
  // Whether the handshake has completed. An outgoing channel takes frames before that.
  [[nodiscard]] bool is_established() const;
  // Valid once established.
  [[nodiscard]] const Identity& get_peer() const;
  [[nodiscard]] size_t get_unsent_size() const;

  // Appends a frame with the adopted map version and returns its uninitialized body, which the
  // caller fills before the next call on this channel.
  std::byte* append_frame(MessageType type, size_t body_size);

  template <PackedValue Header>
  void send(MessageType type, const Header& header, ByteSpan payload = {}) {
    store_bytes(store_value(append_frame(type, sizeof header + payload.size()), header), payload);
  }

  // Free for the handler's per-channel state.
  void* context = nullptr;
};

struct Message {
  MessageType type{};
  MapVersion map_version = 0;  // The sender's; never newer than the receiver's.
  ByteSpan body;               // Valid during the call.
};

class MessageHandler {
 public:
  virtual ~MessageHandler() = default;
  // Returns false for a malformed or unexpected message, which closes the channel.
  virtual bool handle_message(Channel& channel, const Message& message) = 0;
  // Runs once per channel, and never inside another callback or a Messenger call. `error` is an
  // errno value, or 0. Frames appended to the channel from here on are discarded.
  virtual void handle_close(Channel& channel, int error) = 0;
  // Messenger::get_map has changed, possibly by several versions. `previous` is null at first.
  // Never runs inside another callback or a Messenger call.
  virtual void handle_map(const ClusterMap* previous) = 0;
};

class Messenger {
 public:
  // If `store` has a map already, it is adopted from the event loop.
  Messenger(Reactor& reactor, MapStore& store, Identity identity, MessageHandler& handler);

  Result<void> listen(const Endpoint& endpoint);
  // `shard.node` must be in the adopted map.
  Channel& connect(ShardId shard);
  // Connects to any node of the cluster, for a process that has no map yet.
  Channel& connect(const Endpoint& endpoint);
  // No more of the channel's frames are delivered, and handle_close follows from the event loop.
  void close(Channel& channel);
  // Returns null once handle_close has run.
  Channel* find_channel(ChannelId id);

  // Sends an empty frame that makes the peer fetch the adopted map version.
  void announce_map(Channel& channel);

  // Returns the adopted version, or null before the first handle_map.
  [[nodiscard]] const MapPointer& get_map() const;
  // shard.node is set from the first map that has a node of this name.
  [[nodiscard]] const Identity& get_identity() const;
};

}  // namespace symblock
