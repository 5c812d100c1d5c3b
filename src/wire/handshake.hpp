// Takes a channel from its connection to kEstablished, and keeps one channel per peer shard.
//
// A node checks a hello in three steps: the protocol version and the cluster; after authentication,
// the target; and once the hello's map version is adopted, both incarnations and the map history.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "wire/authenticator.hpp"
#include "wire/host_limits.hpp"
#include "wire/map_catch_up.hpp"

namespace symblock {

class Handshake {
 public:
  Handshake(Reactor& reactor, const AdoptedMap& adopted, ChannelTable& channels, HostLimits& limits,
            MapCatchUp& catch_up, CatchUpHandler& handler, const MessengerOptions& options)
      : reactor_(reactor),
        adopted_(adopted),
        channels_(channels),
        limits_(limits),
        catch_up_(catch_up),
        handler_(handler),
        options_(options) {}

  // A `target.node` of 0 accepts any node of the cluster.
  ChannelState& open_channel(const Endpoint& endpoint, ShardId target, uint64_t target_incarnation);
  // Returns null if there are too many channels.
  ChannelState* accept_connection(std::unique_ptr<Connection> connection);

  // Returns false unless the frame is a well-formed handshake frame that the channel expects.
  bool handle_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  // The hello's map version, `peer_version`, has been adopted.
  void verify_hello(ChannelState& channel, MapVersion peer_version);
  // Closes `channel` if the newly adopted map revokes its peer's key or incarnation.
  void verify_peer(ChannelState& channel, const ClusterMap* previous);
  void handle_close(const ChannelState& channel);

  // Returns the newest channel with `shard`, unless it is closed.
  [[nodiscard]] ChannelState* find_shard_channel(ShardId shard) const;
  void set_shard_channel(const Channel& channel);

 private:
  struct NewestConnection {
    // Of the newest connection that a shard has opened to this one.
    uint64_t incarnation = 0;
    uint64_t sequence = 0;
    ChannelId channel_id = 0;  // That connection, or a later one of connect_shared.
  };

  ChannelState& add_channel(bool is_outgoing);
  void start_timeout(ChannelState& channel);
  // Sends a HandshakeHeader, `request` and this process's name. Returns the frame's body.
  ByteSpan send_identity(ChannelState& channel, MessageType type, ByteSpan request);
  bool handle_hello(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  void refuse_protocol_version(ChannelState& channel, uint32_t peer_version);
  bool handle_proof(ChannelState& channel, ByteSpan body);
  void accept_hello(ChannelState& channel);
  bool replace_older_connection(ChannelState& channel);
  bool handle_hello_reply(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  bool handle_refusal(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  // Returns whether it has refused the channel.
  bool refuse_revoked_key(ChannelState& channel);
  bool refuse_administrator(ChannelState& channel);
  void refuse_channel(ChannelState& channel, RefusalCode code, const std::string& reason);
  void establish_channel(ChannelState& channel);

  Reactor& reactor_;
  const AdoptedMap& adopted_;
  const Identity& identity_ = adopted_.get_identity();
  ChannelTable& channels_;
  HostLimits& limits_;
  MapCatchUp& catch_up_;
  CatchUpHandler& handler_;
  const MessengerOptions& options_;
  Authenticator authenticator_{reactor_, channels_, identity_.credential};
  uint64_t last_sequence_ = 0;
  // A kRevokedKey without a checksum has arrived since the last successful outgoing handshake.
  bool has_unconfirmed_revocation_ = false;
  std::map<ShardId, NewestConnection> newest_connections_;
};

}  // namespace symblock
