// Framed, identified connections of one event loop, and that loop's adopted map version.
//
// Guarantees, on which the protocol's fencing rests:
// - A frame is delivered only after the receiver has adopted the frame's map version, so
//   handle_map runs before any message that was sent under that version. Frames stay in order,
//   except for those of append_request and append_reply. No frame is delivered twice.
// - A node accepts connections only once its map has admitted its incarnation. A connection to a
//   node reaches the incarnation that the map named, and closes when the map names another.
// - Of the connections that one shard opened to another or got from connect_shared, only the newest
//   delivers frames.
// - A frame that fails its checksums is not delivered, and closes the channel.
// - Peers of another cluster or map history, or without a common protocol version, are refused.
// - Both ends have proven the connecting side's credential. A host's channel carries only block and
//   admin requests, and closes when the map revokes its key.
//
// A shard and its worker each have one Messenger with their node's identity. Any other one in the
// process is a host.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include "base/bytes.hpp"
#include "base/counter.hpp"
#include "base/prefetch.hpp"
#include "base/result.hpp"
#include "io/byte_buffer.hpp"
#include "io/reactor.hpp"
#include "map/map_store.hpp"
#include "security/credential.hpp"
#include "wire/frame_checksums.hpp"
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
  // A node has the nodes' credential, and any other process may have it too. A peer's has no key.
  Credential credential;
  HostId host_id = 0;  // Set for a peer with a host's credential.

  // Returns the host whose grants apply to the process, or "" if it reaches every volume.
  [[nodiscard]] std::string_view get_host_name() const {
    return credential.role == CredentialRole::kHost ? name : std::string_view();
  }
  // Returns 0 for a host's credential and for the nodes'.
  [[nodiscard]] AdministratorId get_administrator_id() const {
    return credential.role == CredentialRole::kAdministrator ? credential.administrator_id : 0;
  }
};

// Returns the identity of the process that uses a ClientConfig.
Identity make_client_identity(const auto& config) {
  return {
      .cluster_id = config.cluster_id, .name = config.host_name, .credential = config.credential};
}

// Returns the ID of a shard's worker, which has its own Messenger on another thread.
constexpr ShardId get_worker_id(ShardId shard) { return {shard.node, shard.index | 1U << 16}; }

// Never reused by a Messenger. 0 is "no channel".
using ChannelId = uint64_t;

// The fields of a frame header that name a map version.
struct MapReference {
  MapVersion version = 0;
  uint16_t tag = 0;

  [[nodiscard]] FrameHeader make_header(MessageType type, size_t body_size) const {
    return {static_cast<uint32_t>(body_size), type, tag, version};
  }
  friend bool operator==(const MapReference&, const MapReference&) = default;
};

class SegmentLink;
struct WriteChallenge;
struct WriteConfirmation;

// Valid until its handle_close returns.
class Channel {
 public:
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  [[nodiscard]] ChannelId get_id() const { return id_; }
  [[nodiscard]] bool is_outgoing() const { return is_outgoing_; }
  // Whether the handshake has completed. An outgoing channel takes frames before that.
  [[nodiscard]] bool is_established() const { return is_established_; }
  // Valid once established.
  [[nodiscard]] const Identity& get_peer() const { return peer_; }
  // The version that both ends have agreed on. Valid once established.
  [[nodiscard]] uint32_t get_protocol_version() const { return protocol_version_; }
  // Without the requests and replies that are datagrams, of which there are only a few.
  [[nodiscard]] size_t get_unsent_size() const {
    return (may_have_output_ ? measure_output() : 0) +
           (segment_link_ != nullptr ? get_unsent_segment_size() : 0);
  }
  // Returns the bytes of all ordered input so far, including an incomplete frame.
  [[nodiscard]] uint64_t get_received_size() const { return received_size_; }
  // See Connection::lower_priority. Has no effect before the handshake.
  void lower_priority() {
    if (output_ != nullptr) output_->lower_priority();
  }
  // Describes the error that handle_close reports, with the peer's reason if it refused.
  [[nodiscard]] const std::string& get_close_reason() const { return close_reason_; }

  // Appends a frame with the adopted map version and returns its uninitialized body, which the
  // caller fills before the next call on this channel.
  std::byte* append_frame(MessageType type, size_t body_size) {
    SYMBLOCK_CHECK(body_size <= kMaxFrameBodySize);
    return segment_link_ != nullptr ? begin_segmented_frame(type, body_size)
                                    : begin_frame(output_, type, body_size);
  }
  // Completes the last frame's body with `blocks`, from `destination` on. A large frame may be sent
  // at once, which saves their copy. Their checksums end at `destination`. The frame's checksum may
  // omit the blocks, so the receiver must verify each block's own, and refuse all if one fails.
  void store_blocks(std::byte* destination, std::span<const ByteSpan> blocks);
  // For MessageHandler::handle_message. Returns a buffer that ends with the message's `body` and
  // keeps it valid, or an empty one if the body has no buffer of its own.
  ByteBuffer take_message_buffer(ByteSpan body);
  // Lets the ordered frames of both directions travel as datagrams whenever that works. Has no
  // effect before the handshake, or unless both ends are nodes that listen for datagrams.
  void enable_segments();

  // Starts the probes that datagrams require. The first append_request does so otherwise.
  void offer_datagrams();
  // As append_frame, for a kIoRequest to a shard, which may travel as a datagram. Its body starts
  // with a 64-bit tag. `reply_size` is the body size that the reply is expected to have at most,
  // and `outstanding_count` is the number of the caller's unanswered requests on this channel.
  std::byte* append_request(size_t body_size, size_t reply_size, size_t outstanding_count);
  // Each sends its message as a datagram, which bypasses a backlog and may be lost. After false,
  // the caller sends it on the connection.
  bool try_send_datagram(const WriteChallenge& challenge);
  bool try_send_datagram(const WriteConfirmation& confirmation);
  // As append_frame, for the kIoReply to the request with `tag`. Each request must get one.
  std::byte* append_reply(uint64_t tag, size_t body_size);

  template <PackedValue Header>
  void send(MessageType type, const Header& header, ByteSpan payload = {}) {
    store_bytes(store_value(append_frame(type, sizeof header + payload.size()), header), payload);
  }

  // Free for the handler's per-channel state.
  void* context = nullptr;

 protected:
  Channel() = default;
  ~Channel() = default;

 private:
  friend class ChannelState;

  // Appends to `output`, or to held_output_ if that is null.
  std::byte* begin_frame(Connection* output, MessageType type, size_t body_size) {
    finish_frame();
    may_have_output_ = true;
    const size_t frame_size = get_frame_header_size(type) + body_size;
    return store_frame_header(
        output != nullptr ? output->append_output(frame_size) : append_held_output(frame_size),
        type, body_size);
  }
  std::byte* begin_segmented_frame(MessageType type, size_t body_size);
  // Returns the body.
  std::byte* store_frame_header(std::byte* frame, MessageType type, size_t body_size) {
    const size_t header_size = get_frame_header_size(type);
    store_value(frame, adopted_map_->make_header(type, body_size));
    if (has_frame_checksums(type)) unfinished_frame_ = {frame, header_size + body_size};
    return frame + header_size;
  }
  // Runs before the last frame is sent, moved or freed.
  void finish_frame() {
    if (!unfinished_frame_.empty()) finish_whole_frame(std::exchange(unfinished_frame_, {}));
  }
  void finish_whole_frame(MutableByteSpan frame) const {
    store_frame_checksums(
        frame, choose_whole_scope(frame.size() - sizeof(ChecksummedHeader), protocol_version_));
  }
  std::byte* append_held_output(size_t size);
  [[nodiscard]] size_t measure_output() const;
  [[nodiscard]] size_t get_unsent_segment_size() const;

  Connection* output_ = nullptr;         // Null before the handshake and after the close.
  SegmentLink* segment_link_ = nullptr;  // Null before enable_segments and after the close.
  const MapReference* adopted_map_ = nullptr;
  MutableByteSpan unfinished_frame_;  // The last frame, until it has its checksums.
  ChannelId id_ = 0;
  uint64_t received_size_ = 0;
  bool is_host_channel_ = false;  // Either end is a host.
  bool is_outgoing_ = false;
  bool is_established_ = false;
  bool is_closed_ = false;
  // While it is false, datagrams cause no CPU cache miss in the connection.
  mutable bool may_have_output_ = false;
  uint32_t protocol_version_ = 0;
  Identity peer_;
  ByteBuffer held_output_;
  std::string close_reason_;
};

struct Message {
  MessageType type{};
  MapVersion map_version = 0;  // The sender's; never newer than the receiver's.
  ByteSpan body;               // Valid during the call.
  bool is_datagram = false;    // If so, it does not show that the channel's connection works.
};

struct IoRequest;

class MessageHandler {
 public:
  virtual ~MessageHandler() = default;
  // Returns false for a malformed or unexpected message, which closes the channel.
  virtual bool handle_message(Channel& channel, const Message& message) = 0;
  // Runs once per channel, and never inside another callback or a Messenger call. `error` is an
  // errno value, or 0. Frames appended to the channel from here on are discarded.
  //   ECONNREFUSED  Nothing listens on the port, or another incarnation or shard does.
  //   EAGAIN        The map has not admitted the node yet.
  //   ESTALE        The map names another incarnation of either end.
  //   EPROTO        Another cluster, protocol version or map history, or a malformed frame.
  //   EBADMSG       A frame was damaged in transit.
  //   EACCES        The node does not accept this process's key.
  //   EKEYREVOKED   The host was deleted or has a newer key.
  // An incoming channel that was never established is not reported.
  virtual void handle_close(Channel& channel, int error) = 0;
  // Messenger::get_map has changed, possibly by several versions. `previous` is null at first.
  // Never runs inside another callback or a Messenger call.
  virtual void handle_map(const ClusterMap* previous) = 0;
  // A hint that a kIoRequest follows. `body` may be incomplete, and neither argument is authentic.
  virtual void prefetch_request(ChannelId /*channel_id*/, ByteSpan /*body*/,
                                PrefetchStage /*stage*/) {}
  // Runs once at the start of each kIoRequest or kPartRequest above kMaxUnreservedBodySize, before
  // its checksum is verified or its map version adopted. If it returns false, the frame is
  // discarded.
  virtual bool accept_large_request(Channel& /*channel*/, const FrameHeader& /*frame*/,
                                    const IoRequest& /*request*/) {
    return true;
  }
  // Whether `message` may be handled before its map version is adopted, and before deferred frames.
  [[nodiscard]] virtual bool is_independent_of_map(const Message& /*message*/) const {
    return false;
  }
};

struct MessengerOptions {
  Duration handshake_timeout = std::chrono::seconds(5);
  // A channel closes if its next frame waits this long for its map version.
  Duration catch_up_timeout = std::chrono::seconds(5);
  // One channel per MapStore fetches a missing version at once. Each time that this delay passes
  // without the version, one more channel may ask its own peer.
  Duration fetch_delay = std::chrono::milliseconds(15);
  // A channel closes if a frame arrives while this many bytes wait for a map version.
  size_t max_deferred_size = size_t{2} * kMaxFrameBodySize;
  // Beyond each of these limits, the Messenger closes an incoming connection.
  size_t max_pending_handshakes = 1024;
  size_t max_host_connections = 512;          // Per host.
  size_t max_host_bytes = size_t{256} << 20;  // Per host: buffered input and output.
  Counter* damaged_frame_count = nullptr;     // If not null, it outlives the Messenger.
  uint16_t min_protocol_version = kMinProtocolVersion;
  uint32_t max_protocol_version = kProtocolVersion;
};

struct DatagramMetrics {
  uint64_t sent_request_count = 0;
  uint64_t received_request_count = 0;
  uint64_t retransmission_count = 0;         // Requests that peers have repeated over TCP.
  uint64_t loss_count = 0;                   // Those of them that were lost, and not only late.
  uint64_t retransmitted_segment_count = 0;  // By this end, as datagrams.
  // Discarded packets: malformed, damaged, without the key or for no open channel.
  uint64_t rejected_count = 0;
  uint64_t duplicate_count = 0;        // Discarded packets: authentic, but repeated or late.
  uint64_t blocked_channel_count = 0;  // Their peers report that probes get no reply.
};

class MessengerCore;

// May be destroyed inside a callback. No callback runs during or after its destruction.
class Messenger {
 public:
  // If `store` has a map already, it is adopted from the event loop.
  Messenger(Reactor& reactor, MapStore& store, Identity identity, MessageHandler& handler,
            const MessengerOptions& options = {});
  Messenger(const Messenger&) = delete;
  Messenger& operator=(const Messenger&) = delete;
  ~Messenger();

  Result<void> listen(const Endpoint& endpoint);
  // Receives requests on the UDP port of `endpoint` too. At most once per Messenger.
  Result<void> listen_for_datagrams(const Endpoint& endpoint);
  // Passes the connections for this shard's worker to `worker`, whose reactor outlives this one's.
  void share_port(const Messenger& worker);
  // `shard.node` must be in the adopted map.
  Channel& connect(ShardId shard);
  // As connect, to the worker of `shard`.
  Channel& connect_worker(ShardId shard);
  // As connect, but returns the open channel with `shard` if there is one, whichever end opened it.
  // If both ends connect at once, the channel of the higher shard ID closes with ECONNRESET.
  Channel& connect_shared(ShardId shard);
  // Connects to any node of the cluster, for a process that has no map yet, and fetches its map.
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
  // Whether requests are waiting for later batches, in connections or as datagrams.
  [[nodiscard]] bool has_backlog() const;
  [[nodiscard]] const DatagramMetrics& get_datagram_metrics() const;

 private:
  std::shared_ptr<MessengerCore> core_;
};

}  // namespace symblock
