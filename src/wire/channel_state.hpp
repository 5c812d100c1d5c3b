// The Messenger's view of a channel. Each of its components owns one member struct.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/prefetch.hpp"
#include "io/message_assembler.hpp"
#include "wire/datagram_link.hpp"
#include "wire/handshake_messages.hpp"
#include "wire/messenger.hpp"
#include "wire/segment_link.hpp"

namespace symblock {

enum class ChannelPhase : uint8_t {
  kUnidentified,    // Nothing is known about the peer.
  kAuthenticating,  // Incoming: the challenge is unanswered.
  kVerifying,    // The peer is authenticated. The hello waits for its map version, or for a reply.
  kEstablished,  // Frames are delivered.
  kRefused,      // Open only for the connecting side to read the refusal and fetch the map.
  kRejected,     // As kRefused, but the peer is incompatible or revoked, and gets no map.
};

struct HandshakeState {
  FrameHeader hello_header;
  HelloRequest hello;
  Secret secret{};  // The connection secret.
  Secret challenge_nonce{};
  // The map version from which on the map must name the peer's incarnation; 0 if it need not.
  MapVersion identity_version = 0;
  std::unique_ptr<Registration> timer;
  // Outgoing: the connection that the peer opened at the same time, which gets no reply.
  ChannelId ignored_channel_id = 0;
};

struct CatchUpState {
  // Of the last delivered frame: adopted, and of this process's history.
  MapReference verified_map;
  ByteBuffer deferred_frames;  // The first one's map version has not been adopted.
  bool is_input_paused = false;
  MapVersion requested_version = 0;  // Not 0 while a kMapRequest is unanswered.
  MapVersion served_version = 0;     // The peer has been sent this version.
  std::unique_ptr<Registration> fetch_timer;
  std::unique_ptr<Registration> timer;
};

struct HostUsage;

struct LimitState {
  HostUsage* host_usage = nullptr;  // Only while a host's incoming channel is established.
  size_t held_bytes = 0;            // Its share of host_usage.
  std::optional<std::string> pending_address;  // Only during an incoming handshake.
};

// messenger.cpp defines the StreamHandler's input and close callbacks, to inline the dispatch.
class ChannelState final : public Channel, public StreamHandler {
 public:
  ChannelState(MessengerCore& owner, ChannelId id, const MapReference& adopted_map,
               PeerKind own_kind, bool is_outgoing);

  void handle_input(ByteSpan bytes) override;
  MutableByteSpan get_input_destination() override { return assembler.get_missing_bytes(); }
  void handle_close(int error) override;
  void finish_output() override { finish_frame(); }

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] int get_close_error() const { return close_error_; }
  void prefetch_state(PrefetchStage stage) const;
  [[nodiscard]] FrameHeader make_header(MessageType type, size_t body_size) const {
    return adopted_map_->make_header(type, body_size);
  }
  Identity& get_mutable_peer() { return peer_; }
  void record_input(size_t size) { received_size_ += size; }
  void set_protocol_version(uint32_t version) { protocol_version_ = version; }

  // Sends ahead of the frames that are held until the handshake completes.
  std::byte* append_internal_frame(MessageType type, size_t body_size);
  // Sends the held frames.
  void mark_established();
  // Has no effect if the channel has a close reason already.
  void set_close_reason(int error, std::string reason);
  // Frames that are appended from here on are discarded.
  void mark_closed();
  // Stops the delivery of frames, when the Messenger is destroyed.
  void cancel_input() { is_closed_ = true; }
  // Returns null once the channel is closed.
  [[nodiscard]] SegmentLink* find_segment_link() const {
    return is_closed_ ? nullptr : segment_link_;
  }
  void add_segment_link(SegmentContext& segment_context);

  ChannelPhase phase = ChannelPhase::kUnidentified;
  MessageAssembler assembler;
  std::unique_ptr<Connection> connection;
  // Null until the first request of this end, or the offer of the other, and after the close.
  std::unique_ptr<DatagramLink> requester_link;
  std::unique_ptr<DatagramLink> responder_link;
  MessengerCore& core;
  CatchUpState catch_up;
  LimitState limits;
  HandshakeState handshake;

 private:
  int close_error_ = 0;
  // Outlives the close, which may happen while it delivers frames.
  std::unique_ptr<SegmentLink> owned_segment_link_;
};

}  // namespace symblock
