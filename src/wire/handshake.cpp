#include "wire/handshake.hpp"

#include <algorithm>
#include <cerrno>

#include "base/byte_string.hpp"
#include "base/test_hooks.hpp"
#include "map/administrators.hpp"

namespace symblock {
namespace {

// Keeps only printable ASCII, so that a peer cannot forge log lines or drive a terminal.
std::string decode_text(ByteSpan bytes) {
  std::string text(as_string_view(bytes));
  std::ranges::replace_if(text, [](unsigned char code) { return code < ' ' || code > '~'; }, '?');
  return text;
}

Identity decode_identity(const HandshakeHeader& sender, ByteSpan name) {
  return {sender.cluster_id, sender.is_node != 0 ? PeerKind::kNode : PeerKind::kHost,
          decode_text(name), sender.shard, sender.incarnation};
}

int get_refusal_error(RefusalCode code) {
  switch (code) {
    case RefusalCode::kWrongTarget:
      return ECONNREFUSED;
    case RefusalCode::kNotAdmitted:
      return EAGAIN;
    case RefusalCode::kStaleSender:
      return ESTALE;
    case RefusalCode::kRevokedKey:
      return EKEYREVOKED;
    default:
      return EPROTO;
  }
}

}  // namespace

ChannelState& Handshake::add_channel(bool is_outgoing) {
  ChannelState& channel = channels_.add_channel(is_outgoing);
  start_timeout(channel);
  return channel;
}

void Handshake::start_timeout(ChannelState& channel) {
  channel.handshake.timer =
      channels_.add_timeout(channel, options_.handshake_timeout, "the handshake");
}

ChannelState& Handshake::open_channel(const Endpoint& endpoint, ShardId target,
                                      uint64_t target_incarnation) {
  ChannelState& channel = add_channel(/*is_outgoing=*/true);
  channel.connection = reactor_.connect(endpoint, channel);
  const MapPointer& map = adopted_.get_map();
  if (target.node != 0) {
    channel.get_mutable_peer() = {identity_.cluster_id, PeerKind::kNode,
                                  map->find_node(target.node)->name, target, target_incarnation};
    channel.handshake.identity_version = map->version;
  }
  // Starting from the monotonic clock keeps the order if a shard replaces its Messenger.
  last_sequence_ = std::max<uint64_t>(last_sequence_ + 1, reactor_.get_time().count());
  HelloRequest& hello = channel.handshake.hello;
  hello = {target, target_incarnation, last_sequence_, map ? map->hash : 0};
  authenticator_.add_credential(hello);
  const ByteSpan body = send_identity(channel, MessageType::kHello, get_value_bytes(hello));
  authenticator_.record_sent_hello(
      channel, adopted_.get_reference().make_header(MessageType::kHello, body.size()), body);
  return channel;
}

ChannelState* Handshake::accept_connection(std::unique_ptr<Connection> connection) {
  if (!channels_.can_accept_channel()) return nullptr;
  ChannelState& channel = add_channel(/*is_outgoing=*/false);
  channel.connection = std::move(connection);
  channel.connection->set_handler(channel);
  limits_.add_pending_channel(channel);
  return &channel;
}

bool Handshake::handle_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
  const bool is_unidentified = channel.phase == ChannelPhase::kUnidentified;
  const bool expects_challenge = is_unidentified && channel.is_outgoing();
  const bool expects_reply = channel.phase == ChannelPhase::kVerifying && channel.is_outgoing();
  switch (header.type) {
    case MessageType::kHello:
      return is_unidentified && !channel.is_outgoing() && handle_hello(channel, header, body);
    case MessageType::kChallenge:
      // The connection and the challenge have taken two round trips, and the proof takes a third.
      if (expects_challenge && is_rule_enabled("messenger.restart_handshake_timeout")) {
        start_timeout(channel);
      }
      return expects_challenge && authenticator_.handle_challenge(channel, body);
    case MessageType::kProof:
      return channel.phase == ChannelPhase::kAuthenticating && handle_proof(channel, body);
    case MessageType::kHelloReply:
      return expects_reply && handle_hello_reply(channel, header, body);
    case MessageType::kRefusal:
      return (expects_reply || expects_challenge) && handle_refusal(channel, header, body);
    default:
      return false;
  }
}

ByteSpan Handshake::send_identity(ChannelState& channel, MessageType type, ByteSpan request) {
  const HandshakeHeader sender{.protocol_version = channel.is_outgoing()
                                                       ? options_.max_protocol_version
                                                       : channel.get_protocol_version(),
                               .is_node = identity_.kind == PeerKind::kNode,
                               .min_protocol_version = options_.min_protocol_version,
                               .cluster_id = identity_.cluster_id,
                               .shard = identity_.shard,
                               .incarnation = identity_.incarnation};
  const ByteSpan name = as_byte_span(std::string_view(identity_.name).substr(0, kMaxPeerNameSize));
  std::byte* body =
      channel.append_internal_frame(type, sizeof sender + request.size() + name.size());
  return {body, store_bytes(store_bytes(store_value(body, sender), request), name)};
}

bool Handshake::handle_hello(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
  ByteSpan name = body;
  const auto sender = consume_value<HandshakeHeader>(name);
  const auto hello = consume_value<HelloRequest>(name);
  if (!sender || !hello || name.size() > kMaxPeerNameSize) return false;
  channel.get_mutable_peer() = decode_identity(*sender, name);
  channel.handshake.hello_header = header;
  channel.handshake.hello = *hello;
  if (sender->cluster_id != identity_.cluster_id) {
    refuse_channel(channel, RefusalCode::kIncompatible,
                   fmt::format("the node belongs to cluster {:016x}, not to cluster {:016x}",
                               identity_.cluster_id, sender->cluster_id));
    return true;
  }
  const uint32_t version = std::min(sender->protocol_version, options_.max_protocol_version);
  if (version < std::max(sender->min_protocol_version, options_.min_protocol_version)) {
    refuse_protocol_version(channel, std::max<uint32_t>(version, sender->min_protocol_version));
    return true;
  }
  channel.set_protocol_version(is_rule_enabled("messenger.hash_blocks") ? version
                                                                        : kMinProtocolVersion);
  return authenticator_.send_challenge(channel, body);
}

// `peer_version` is the peer's nearest to the range of this process.
void Handshake::refuse_protocol_version(ChannelState& channel, uint32_t peer_version) {
  const std::string reason = fmt::format(
      "protocol version {} of {:?} is not supported: the node speaks versions {} to {}; upgrade "
      "{}",
      peer_version, channel.get_peer().name, options_.min_protocol_version,
      options_.max_protocol_version,
      peer_version > options_.max_protocol_version ? "the node" : "that peer and restart it");
  channels_.log_warning(channel, "refusing", reason);
  refuse_channel(channel, RefusalCode::kIncompatible, reason);
}

bool Handshake::handle_proof(ChannelState& channel, ByteSpan body) {
  const auto proof = consume_value<Secret>(body);
  if (!proof) return false;
  if (authenticator_.verify_proof(channel, *proof)) accept_hello(channel);
  return true;
}

// The peer is authenticated.
void Handshake::accept_hello(ChannelState& channel) {
  handler_.adopt_newest_map();
  if (channel.is_closed() || refuse_revoked_key(channel)) return;
  const HelloRequest& hello = channel.handshake.hello;
  if (hello.target.node != 0 && (hello.target_incarnation != identity_.incarnation ||
                                 hello.target.index != identity_.shard.index)) {
    record_probe("messenger.wrong_target");
    refuse_channel(channel, RefusalCode::kWrongTarget,
                   fmt::format("the port belongs to shard {} of incarnation {:016x}, not to shard "
                               "{} of incarnation {:016x}",
                               identity_.shard.index, identity_.incarnation, hello.target.index,
                               hello.target_incarnation));
  } else {
    channel.phase = ChannelPhase::kVerifying;
    catch_up_.deliver_or_defer(channel, channel.handshake.hello_header, {});
  }
}

void Handshake::verify_hello(ChannelState& channel, MapVersion peer_version) {
  const HelloRequest& hello = channel.handshake.hello;
  if (refuse_revoked_key(channel)) return;
  if (adopted_.find_map_hash(peer_version).value_or(hello.map_hash) != hello.map_hash) {
    return refuse_channel(
        channel, RefusalCode::kIncompatible,
        fmt::format("the map history has forked: version {} differs on the node", peer_version));
  }
  if (!adopted_.is_incarnation_current(identity_)) {
    record_probe("messenger.not_admitted");
    return refuse_channel(channel, RefusalCode::kNotAdmitted,
                          "the map has not admitted this incarnation of the node");
  }
  if (hello.target.node != 0 && hello.target.node != identity_.shard.node) {
    return refuse_channel(channel, RefusalCode::kWrongTarget,
                          fmt::format("the port belongs to node ID {}, not to node ID {}",
                                      identity_.shard.node, hello.target.node));
  }
  if (refuse_administrator(channel)) return;
  if (hello.role == CredentialRole::kHost) {
    if (hello.key_version > adopted_.get_version()) {
      return refuse_channel(channel, RefusalCode::kNotAdmitted,
                            fmt::format("key_version {} is newer than the node's map version {}",
                                        hello.key_version, adopted_.get_version()));
    }
    channel.get_mutable_peer().host_id = adopted_.get_map()->find_host(channel.get_peer().name)->id;
    limits_.add_host_channel(channel);
  }
  if (channel.get_peer().kind == PeerKind::kNode) {
    if (!adopted_.is_incarnation_current(channel.get_peer())) {
      record_probe("messenger.stale_sender");
      return refuse_channel(channel, RefusalCode::kStaleSender,
                            fmt::format("map version {} does not name the connecting node's "
                                        "incarnation {:016x}",
                                        adopted_.get_version(), channel.get_peer().incarnation));
    }
    if (!replace_older_connection(channel)) return;
    channel.handshake.identity_version = adopted_.get_version();
  }
  send_identity(channel, MessageType::kHelloReply, {});
  establish_channel(channel);
}

// Returns false if `channel` is not to be established.
bool Handshake::replace_older_connection(ChannelState& channel) {
  NewestConnection& newest = newest_connections_[channel.get_peer().shard];
  if (newest.incarnation == channel.get_peer().incarnation &&
      newest.sequence >= channel.handshake.hello.sequence) {
    record_probe("messenger.late_connection");
    refuse_channel(channel, RefusalCode::kStaleSender,
                   "the connecting shard has opened a newer connection");
    return false;
  }
  if (ChannelState* older_channel = find_shard_channel(channel.get_peer().shard)) {
    // The peer closes `channel` when it accepts the other one. A refusal could arrive before that,
    // and make it connect again.
    if (!older_channel->is_established() && identity_.shard < channel.get_peer().shard) {
      record_probe("messenger.simultaneous_connections");
      older_channel->handshake.ignored_channel_id = channel.get_id();
      return false;
    }
    record_probe("messenger.connection_replaced");
    channels_.close_channel(*older_channel, ECONNRESET, "the peer has opened a newer connection");
  }
  newest = {channel.get_peer().incarnation, channel.handshake.hello.sequence, channel.get_id()};
  return true;
}

bool Handshake::handle_hello_reply(ChannelState& channel, const FrameHeader& header,
                                   ByteSpan body) {
  const auto sender = consume_value<HandshakeHeader>(body);
  if (!sender || sender->protocol_version < options_.min_protocol_version ||
      sender->protocol_version > options_.max_protocol_version || sender->is_node == 0 ||
      sender->cluster_id != identity_.cluster_id || header.map_version == 0) {
    return false;
  }
  const HelloRequest& hello = channel.handshake.hello;
  if (hello.target.node == 0) {
    channel.handshake.identity_version = header.map_version;
  } else if (sender->shard != hello.target || sender->incarnation != hello.target_incarnation) {
    return false;
  }
  channel.get_mutable_peer() = decode_identity(*sender, body);
  channel.set_protocol_version(sender->protocol_version);
  if (channel.handshake.identity_version <= adopted_.get_version() &&
      !adopted_.is_incarnation_current(channel.get_peer())) {
    channels_.close_channel(
        channel, ESTALE,
        fmt::format("node {:?} has restarted or was removed", channel.get_peer().name));
    return true;
  }
  has_unconfirmed_revocation_ = false;
  establish_channel(channel);
  catch_up_.deliver_or_defer(channel, header, {});
  return true;
}

bool Handshake::handle_refusal(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
  const bool has_checksum = body.size() > sizeof(RefusalCode) + kRefusalTrailerSize &&
                            body.last(kRefusalTrailerSize).front() == std::byte{0};
  if (has_checksum) {
    const auto checksum = load_value<uint32_t>(body.last(sizeof(uint32_t)).data());
    body = body.first(body.size() - kRefusalTrailerSize);
    if (checksum != compute_refusal_checksum(header, body)) {
      channels_.close_for_violation(channel, "a refusal does not match its checksum", EBADMSG);
      return true;
    }
  }
  const auto code = consume_value<RefusalCode>(body);
  if (!code) return false;
  const int error = get_refusal_error(*code);
  std::string reason = decode_text(body);
  if (reason.empty()) return false;
  if (error == EPROTO || channel.phase == ChannelPhase::kUnidentified) {
    channels_.close_for_violation(channel, std::move(reason));
    return true;
  }
  if (error == EKEYREVOKED) {
    // It ends a session for good, so one that may be damaged counts only if it repeats.
    const bool is_confirmed = has_checksum || std::exchange(has_unconfirmed_revocation_, true);
    channels_.close_channel(channel, is_confirmed ? error : EAGAIN, std::move(reason));
    return true;
  }
  // The usual cause is a stale map, so the channel closes only after it has fetched the peer's.
  channel.phase = ChannelPhase::kRefused;
  channel.set_close_reason(error, std::move(reason));
  catch_up_.deliver_or_defer(channel, header, {});
  return true;
}

bool Handshake::refuse_revoked_key(ChannelState& channel) {
  if (!adopted_.is_key_revoked(channel.get_peer())) return false;
  record_probe("messenger.revoked_key");
  const Identity& peer = channel.get_peer();
  refuse_channel(
      channel, RefusalCode::kRevokedKey,
      peer.get_administrator_id() != 0
          ? fmt::format("the administrator with ID {} was deleted", peer.get_administrator_id())
          : fmt::format("host {:?} was deleted or has a newer key than key_version {}", peer.name,
                        peer.credential.key_version));
  return true;
}

// A viewer reaches only control loops, so the data path needs no check of roles.
bool Handshake::refuse_administrator(ChannelState& channel) {
  const AdministratorId id = channel.get_peer().get_administrator_id();
  if (id >= adopted_.get_map()->settings.next_administrator_id) {
    refuse_channel(channel, RefusalCode::kNotAdmitted,
                   fmt::format("administrator_id {} is newer than the node's map version {}", id,
                               adopted_.get_version()));
    return true;
  }
  if (identity_.shard.index == kControlShardIndex) return false;
  const Result<void> result = check_admin_role(*adopted_.get_map(), id, AdminRole::kOperator);
  if (!result) refuse_channel(channel, RefusalCode::kRevokedKey, result.error().message);
  return !result;
}

// The connecting side closes the channel; the handshake timer does if it fails to.
void Handshake::refuse_channel(ChannelState& channel, RefusalCode code, const std::string& reason) {
  channel.phase = code == RefusalCode::kIncompatible || code == RefusalCode::kRevokedKey
                      ? ChannelPhase::kRejected
                      : ChannelPhase::kRefused;
  const std::string text =
      fmt::format("refused by {:?}: {}", identity_.name, reason)
          .substr(0, kMaxHandshakeBodySize - sizeof code - kRefusalTrailerSize);
  const ByteSpan text_bytes = as_byte_span(text);
  const bool has_checksum = channel.get_protocol_version() >= kFirstHashedProtocolVersion;
  const size_t size = sizeof code + text_bytes.size() + (has_checksum ? kRefusalTrailerSize : 0);
  std::byte* body = channel.append_internal_frame(MessageType::kRefusal, size);
  std::byte* end = store_bytes(store_value(body, code), text_bytes);
  if (!has_checksum) return;
  store_value(
      store_value(end, uint8_t{0}),
      compute_refusal_checksum(channel.make_header(MessageType::kRefusal, size), {body, end}));
}

void Handshake::establish_channel(ChannelState& channel) {
  channel.handshake.timer.reset();
  limits_.remove_pending_channel(channel);
  channel.mark_established();
}

void Handshake::verify_peer(ChannelState& channel, const ClusterMap* previous) {
  if (channel.limits.host_usage != nullptr && previous->hosts != adopted_.get_map()->hosts &&
      adopted_.is_key_revoked(channel.get_peer())) {
    channels_.close_channel(channel, EKEYREVOKED, "the host's key was revoked");
  }
  if (channel.is_established() && channel.get_peer().get_administrator_id() != 0 &&
      adopted_.is_key_revoked(channel.get_peer())) {
    channels_.close_channel(channel, EKEYREVOKED, "the administrator was deleted");
  }
  const MapVersion identity_version = channel.handshake.identity_version;
  if (identity_version != 0 && identity_version <= adopted_.get_version() &&
      !adopted_.is_incarnation_current(channel.get_peer())) {
    record_probe("messenger.peer_replaced");
    channels_.close_channel(
        channel, ESTALE,
        fmt::format("node {:?} has restarted or was removed", channel.get_peer().name));
  }
}

void Handshake::handle_close(const ChannelState& channel) {
  if (ChannelState* ignored_channel =
          channels_.find_channel(channel.handshake.ignored_channel_id)) {
    channels_.close_channel(*ignored_channel, ECONNRESET,
                            "the connection that had priority has closed");
  }
}

ChannelState* Handshake::find_shard_channel(ShardId shard) const {
  const auto entry = newest_connections_.find(shard);
  if (entry == newest_connections_.end()) return nullptr;
  ChannelState* channel = channels_.find_channel(entry->second.channel_id);
  return channel != nullptr && !channel->is_closed() ? channel : nullptr;
}

void Handshake::set_shard_channel(const Channel& channel) {
  newest_connections_[channel.get_peer().shard].channel_id = channel.get_id();
}

}  // namespace symblock
