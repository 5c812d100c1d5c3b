// The implementation of Messenger, shared by the messenger*.cpp files.
#pragma once

#include <cerrno>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "io/message_assembler.hpp"
#include "wire/handshake_messages.hpp"
#include "wire/messenger.hpp"

namespace symblock {

enum class ChannelPhase : uint8_t {
  kGreeting,        // Nothing is known about the peer.
  kAuthenticating,  // Incoming: the challenge is unanswered.
  kVerifying,    // The peer is authenticated. The hello waits for its map version, or for a reply.
  kEstablished,  // Frames are delivered.
  kRefused,      // Open only for the connecting side to read the refusal and fetch the map.
  kRejected,     // As kRefused, but the peer is incompatible or revoked, and gets no map.
};

// The established channels of one host.
struct HostUsage {
  std::set<ChannelId> channel_ids;  // The first is the oldest.
  size_t held_bytes = 0;
};

struct ChannelState final : Channel, StreamHandler {
  void handle_input(ByteSpan bytes) override;
  void handle_close(int error) override;
  void finish_output() override;

  MessengerCore* core = nullptr;
  ChannelPhase phase = ChannelPhase::kGreeting;
  // The stamp of the last delivered frame: adopted, and of this process's history.
  MapStamp verified_stamp;
  MessageAssembler assembler;
  std::unique_ptr<Connection> connection;
  int close_error = 0;

  HostUsage* host_usage = nullptr;  // Only while a host's incoming channel is established.
  size_t held_bytes = 0;            // Its share of host_usage.
  std::optional<std::string> pending_address;  // Only during an incoming handshake.

  FrameHeader hello_header;
  HelloRequest hello;
  Secret secret{};  // Outgoing: the connection secret. Incoming: the expected proof.
  // The map version from which on the map must name the peer's incarnation; 0 if it need not.
  MapVersion identity_version = 0;
  std::unique_ptr<Registration> handshake_timer;
  // Outgoing: the connection that the peer opened at the same time, which gets no reply.
  ChannelId ignored_channel_id = 0;

  ByteBuffer deferred_frames;  // The first one's map version has not been adopted.
  bool is_input_paused = false;
  MapVersion requested_version = 0;  // Not 0 while a kMapRequest is unanswered.
  MapVersion served_version = 0;     // The peer has been sent this version.
  std::unique_ptr<Registration> fetch_timer;
  std::unique_ptr<Registration> catch_up_timer;
};

// Each event holds a reference to the core, so that a handler may destroy the Messenger.
class MessengerCore : public std::enable_shared_from_this<MessengerCore> {
 public:
  MessengerCore(Reactor& reactor, MapStore& store, Identity identity, MessageHandler& handler,
                const MessengerOptions& options);

  // messenger.cpp: the lifetime of channels.
  void start();
  void shut_down();
  Result<void> listen(const Endpoint& endpoint);
  Channel& connect(const Endpoint& endpoint, ShardId target, uint64_t target_incarnation);
  // Only the first error of a channel is reported.
  void close_channel(ChannelState& channel, int error, std::string reason);
  [[nodiscard]] ChannelState* find_channel(ChannelId id) const;
  // Returns the newest channel with `shard`, unless it is closed.
  [[nodiscard]] ChannelState* find_shard_channel(ShardId shard) const;
  void set_shard_channel(const Channel& channel);
  [[nodiscard]] const MapPointer& get_map() const { return map_; }
  [[nodiscard]] const Identity& get_identity() const { return identity_; }

  // messenger_framing.cpp
  void handle_input(ChannelState& channel, ByteSpan bytes);
  static void finish_output(Channel& channel) { channel.finish_frame(); }

 private:
  struct NewestConnection {
    // Of the newest connection that a shard has opened to this one.
    uint64_t incarnation = 0;
    uint64_t sequence = 0;
    ChannelId channel_id = 0;  // That connection, or a later one of connect_shared.
  };

  // messenger.cpp
  ChannelState& add_channel();
  [[nodiscard]] std::unique_ptr<Registration> add_timeout(ChannelState& channel, Duration timeout,
                                                          const char* operation);
  void log_warning(const ChannelState& channel, std::string_view action, std::string_view reason);
  void close_for_violation(ChannelState& channel, std::string reason, int error = EPROTO);
  void schedule_event();
  void run_event();
  void finish_event();

  // messenger_framing.cpp
  size_t get_frame_size(ChannelState& channel, ByteSpan prefix);
  void close_for_damage(ChannelState& channel, std::string_view part);
  void route_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  void deliver_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  void deliver_message(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  // Sends ahead of the frames that are held until the handshake completes.
  std::byte* append_internal_frame(ChannelState& channel, MessageType type, size_t body_size);

  // messenger_catch_up.cpp
  void adopt_newest_map();
  void deliver_or_defer(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  void defer_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  void resume_channel(ChannelState& channel);
  void start_catch_up(ChannelState& channel);
  void request_map(ChannelState& channel);
  bool handle_map_request(ChannelState& channel, ByteSpan body);
  bool handle_map_update(ChannelState& channel, ByteSpan body);
  // Returns nothing for a version that the store no longer remembers.
  [[nodiscard]] std::optional<uint64_t> find_map_hash(MapVersion version) const;

  // messenger_handshake.cpp
  // Returns the frame's body.
  ByteSpan send_greeting(ChannelState& channel, MessageType type, ByteSpan request);
  bool handle_hello(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  void refuse_protocol_version(ChannelState& channel, RefusalCode code, uint32_t peer_version);
  void accept_hello(ChannelState& channel);
  void verify_hello(ChannelState& channel, MapVersion peer_version);
  bool replace_older_connection(ChannelState& channel);
  bool handle_hello_reply(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  bool handle_refusal(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  void refuse_channel(ChannelState& channel, RefusalCode code, const std::string& reason);
  void establish_channel(ChannelState& channel);
  [[nodiscard]] bool is_incarnation_current(const Identity& identity) const;

  // messenger_authentication.cpp
  Secret generate_nonce();
  void send_hello(ChannelState& channel);
  bool send_challenge(ChannelState& channel, ByteSpan hello_body);
  bool handle_challenge(ChannelState& channel, ByteSpan body);
  bool handle_proof(ChannelState& channel, ByteSpan body);
  [[nodiscard]] bool is_key_revoked(const Identity& peer) const;
  // Returns whether it has refused the channel.
  bool refuse_revoked_key(ChannelState& channel);

  // messenger_limits.cpp
  void add_pending_channel(ChannelState& channel);
  void remove_pending_channel(ChannelState& channel);
  void add_host_channel(ChannelState& channel);
  void remove_host_channel(ChannelState& channel);
  void measure_host_channel(ChannelState& channel);
  void limit_host_memory(ChannelState& channel);

  Reactor& reactor_;
  MapStore& store_;
  MessageHandler* handler_;  // Null after shut_down.
  MapStamp adopted_stamp_;
  MapPointer map_;
  // Indexed by the low bits of a ChannelId.
  std::vector<std::unique_ptr<ChannelState>> channels_;
  std::vector<size_t> free_indexes_;
  std::vector<ChannelState*> closed_channels_;  // Waiting for handle_close.
  bool has_resumable_channels_ = false;
  bool is_event_scheduled_ = false;

  Identity identity_;
  MessengerOptions options_;
  uint64_t channel_count_ = 0;
  uint64_t last_sequence_ = 0;
  Timestamp next_warning_time_{};
  std::map<ShardId, NewestConnection> newest_connections_;
  std::map<std::string, std::set<ChannelId>> pending_channels_;  // By remote address.
  size_t pending_count_ = 0;
  std::map<HostId, HostUsage> host_usages_;
  std::vector<std::unique_ptr<Registration>> registrations_;
};

}  // namespace symblock
