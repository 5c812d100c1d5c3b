// A node checks a hello in three steps: the protocol version and the cluster; after authentication,
// the target; and once the hello's map version is adopted, both incarnations and the map history.
#include <algorithm>
#include <cerrno>

#include "base/byte_string.hpp"
#include "base/test_hooks.hpp"
#include "wire/messenger_core.hpp"

namespace symblock {
namespace {

// Release 0.1.0 speaks only this version, and ends its refusal of any other with this text.
constexpr uint32_t kFirstProtocolVersion = 1;
constexpr std::string_view kFirstVersionRefusalSuffix = "is not supported, expected version 1";

// Keeps only printable ASCII, so that a peer cannot forge log lines or drive a terminal.
std::string decode_text(ByteSpan bytes) {
  std::string text(as_string_view(bytes));
  std::ranges::replace_if(text, [](unsigned char code) { return code < ' ' || code > '~'; }, '?');
  return text;
}

Identity decode_identity(const Greeting& greeting, ByteSpan name) {
  return {greeting.cluster_id, greeting.is_node != 0 ? PeerKind::kNode : PeerKind::kHost,
          decode_text(name), greeting.shard, greeting.incarnation};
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

ByteSpan MessengerCore::send_greeting(ChannelState& channel, MessageType type, ByteSpan request) {
  const Greeting greeting{.protocol_version = channel.is_outgoing_ ? options_.max_protocol_version
                                                                   : channel.protocol_version_,
                          .is_node = identity_.kind == PeerKind::kNode,
                          .min_protocol_version = options_.min_protocol_version,
                          .cluster_id = identity_.cluster_id,
                          .shard = identity_.shard,
                          .incarnation = identity_.incarnation};
  const ByteSpan name = as_byte_span(std::string_view(identity_.name).substr(0, kMaxPeerNameSize));
  std::byte* body =
      append_internal_frame(channel, type, sizeof greeting + request.size() + name.size());
  return {body, store_bytes(store_bytes(store_value(body, greeting), request), name)};
}

bool MessengerCore::handle_hello(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
  ByteSpan name = body;
  const auto greeting = consume_value<Greeting>(name);
  const auto hello = consume_value<HelloRequest>(name);
  if (!greeting || !hello || name.size() > kMaxPeerNameSize) return false;
  channel.peer_ = decode_identity(*greeting, name);
  channel.hello_header = header;
  channel.hello = *hello;
  if (greeting->cluster_id != identity_.cluster_id) {
    refuse_channel(channel, RefusalCode::kIncompatible,
                   fmt::format("the node belongs to cluster {:016x}, not to cluster {:016x}",
                               identity_.cluster_id, greeting->cluster_id));
    return true;
  }
  const uint32_t version = std::min(greeting->protocol_version, options_.max_protocol_version);
  if (version >= std::max(greeting->min_protocol_version, options_.min_protocol_version)) {
    channel.protocol_version_ = version;
  } else if (version != kFirstProtocolVersion || greeting->is_node != 0) {
    refuse_protocol_version(channel, RefusalCode::kIncompatible,
                            std::max<uint32_t>(version, greeting->min_protocol_version));
    return true;
  }
  return send_challenge(channel, body);
}

// `peer_version` is the peer's nearest to the range of this process.
void MessengerCore::refuse_protocol_version(ChannelState& channel, RefusalCode code,
                                            uint32_t peer_version) {
  const std::string reason = fmt::format(
      "protocol version {}{} of {:?} is not supported: the node speaks versions {} to {}; upgrade "
      "{}",
      peer_version, peer_version == kFirstProtocolVersion ? " (symblock 0.1.0)" : "",
      channel.peer_.name, options_.min_protocol_version, options_.max_protocol_version,
      peer_version > options_.max_protocol_version ? "the node" : "that peer and restart it");
  log_warning(channel, "refusing", reason);
  refuse_channel(channel, code, reason);
}

// The peer is authenticated.
void MessengerCore::accept_hello(ChannelState& channel) {
  if (channel.protocol_version_ == 0) {
    // An agent or a library of release 0.1.0 retries silently after any refusal but this one.
    return refuse_protocol_version(channel, RefusalCode::kRevokedKey, kFirstProtocolVersion);
  }
  adopt_newest_map();
  if (channel.is_closed_ || refuse_revoked_key(channel)) return;
  const HelloRequest& hello = channel.hello;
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
    deliver_or_defer(channel, channel.hello_header, {});
  }
}

void MessengerCore::verify_hello(ChannelState& channel, MapVersion peer_version) {
  const HelloRequest& hello = channel.hello;
  if (refuse_revoked_key(channel)) return;
  if (find_map_hash(peer_version).value_or(hello.map_hash) != hello.map_hash) {
    return refuse_channel(
        channel, RefusalCode::kIncompatible,
        fmt::format("the map history has forked: version {} differs on the node", peer_version));
  }
  if (!is_incarnation_current(identity_)) {
    record_probe("messenger.not_admitted");
    return refuse_channel(channel, RefusalCode::kNotAdmitted,
                          "the map has not admitted this incarnation of the node");
  }
  if (hello.target.node != 0 && hello.target.node != identity_.shard.node) {
    return refuse_channel(channel, RefusalCode::kWrongTarget,
                          fmt::format("the port belongs to node ID {}, not to node ID {}",
                                      identity_.shard.node, hello.target.node));
  }
  if (hello.role == CredentialRole::kHost) {
    if (hello.key_version > map_->version) {
      return refuse_channel(channel, RefusalCode::kNotAdmitted,
                            fmt::format("key_version {} is newer than the node's map version {}",
                                        hello.key_version, map_->version));
    }
    channel.peer_.host_id = map_->find_host(channel.peer_.name)->id;
    add_host_channel(channel);
  }
  if (channel.peer_.kind == PeerKind::kNode) {
    if (!is_incarnation_current(channel.peer_)) {
      record_probe("messenger.stale_sender");
      return refuse_channel(channel, RefusalCode::kStaleSender,
                            fmt::format("map version {} does not name the connecting node's "
                                        "incarnation {:016x}",
                                        map_->version, channel.peer_.incarnation));
    }
    if (!replace_older_connection(channel)) return;
    channel.identity_version = map_->version;
  }
  send_greeting(channel, MessageType::kHelloReply, {});
  establish_channel(channel);
}

// Returns false if `channel` is not to be established.
bool MessengerCore::replace_older_connection(ChannelState& channel) {
  NewestConnection& newest = newest_connections_[channel.peer_.shard];
  if (newest.incarnation == channel.peer_.incarnation &&
      newest.sequence >= channel.hello.sequence) {
    record_probe("messenger.late_connection");
    refuse_channel(channel, RefusalCode::kStaleSender,
                   "the connecting shard has opened a newer connection");
    return false;
  }
  if (ChannelState* older_channel = find_shard_channel(channel.peer_.shard)) {
    // The peer closes `channel` when it accepts the other one. A refusal could arrive before that,
    // and make it connect again.
    if (!older_channel->is_established_ && identity_.shard < channel.peer_.shard) {
      record_probe("messenger.simultaneous_connections");
      older_channel->ignored_channel_id = channel.id_;
      return false;
    }
    record_probe("messenger.connection_replaced");
    close_channel(*older_channel, ECONNRESET, "the peer has opened a newer connection");
  }
  newest = {channel.peer_.incarnation, channel.hello.sequence, channel.id_};
  return true;
}

bool MessengerCore::handle_hello_reply(ChannelState& channel, const FrameHeader& header,
                                       ByteSpan body) {
  const auto greeting = consume_value<Greeting>(body);
  if (!greeting || greeting->protocol_version < options_.min_protocol_version ||
      greeting->protocol_version > options_.max_protocol_version || greeting->is_node == 0 ||
      greeting->cluster_id != identity_.cluster_id || header.map_version == 0) {
    return false;
  }
  const HelloRequest& hello = channel.hello;
  if (hello.target.node == 0) {
    channel.identity_version = header.map_version;
  } else if (greeting->shard != hello.target || greeting->incarnation != hello.target_incarnation) {
    return false;
  }
  channel.peer_ = decode_identity(*greeting, body);
  channel.protocol_version_ = greeting->protocol_version;
  if (channel.identity_version <= adopted_stamp_.version &&
      !is_incarnation_current(channel.peer_)) {
    close_channel(channel, ESTALE,
                  fmt::format("node {:?} has restarted or was removed", channel.peer_.name));
    return true;
  }
  establish_channel(channel);
  deliver_or_defer(channel, header, {});
  return true;
}

bool MessengerCore::handle_refusal(ChannelState& channel, const FrameHeader& header,
                                   ByteSpan body) {
  const auto code = consume_value<RefusalCode>(body);
  if (!code) return false;
  const int error = get_refusal_error(*code);
  std::string reason = decode_text(body);
  if (reason.empty()) return false;
  if (reason.ends_with(kFirstVersionRefusalSuffix)) {
    close_for_violation(channel, reason + "; that node runs symblock 0.1.0, and must be upgraded",
                        EPROTONOSUPPORT);
    return true;
  }
  if (error == EPROTO || channel.phase == ChannelPhase::kGreeting) {
    close_for_violation(channel, std::move(reason));
    return true;
  }
  if (error == EKEYREVOKED) {
    close_channel(channel, error, std::move(reason));
    return true;
  }
  // The usual cause is a stale map, so the channel closes only after it has fetched the peer's.
  channel.phase = ChannelPhase::kRefused;
  channel.close_error = error;
  channel.close_reason_ = std::move(reason);
  deliver_or_defer(channel, header, {});
  return true;
}

// The connecting side closes the channel; the handshake timer does if it fails to.
void MessengerCore::refuse_channel(ChannelState& channel, RefusalCode code,
                                   const std::string& reason) {
  channel.phase = code == RefusalCode::kIncompatible || code == RefusalCode::kRevokedKey
                      ? ChannelPhase::kRejected
                      : ChannelPhase::kRefused;
  const std::string text = fmt::format("refused by {:?}: {}", identity_.name, reason)
                               .substr(0, kMaxHandshakeBodySize - sizeof code);
  const ByteSpan text_bytes = as_byte_span(text);
  std::byte* body =
      append_internal_frame(channel, MessageType::kRefusal, sizeof code + text_bytes.size());
  store_bytes(store_value(body, code), text_bytes);
}

void MessengerCore::establish_channel(ChannelState& channel) {
  channel.phase = ChannelPhase::kEstablished;
  channel.is_established_ = true;
  channel.handshake_timer.reset();
  remove_pending_channel(channel);
  channel.is_host_channel_ |= channel.peer_.kind == PeerKind::kHost;
  channel.finish_frame();
  channel.output_ = channel.connection.get();
  const ByteBuffer held_output = std::move(channel.held_output_);
  if (!held_output.empty()) {
    store_bytes(channel.output_->append_output(held_output.size()), held_output.get_bytes());
  }
}

bool MessengerCore::is_incarnation_current(const Identity& identity) const {
  const Node* node = map_ ? map_->find_node(identity.shard.node) : nullptr;
  return node != nullptr && node->incarnation == identity.incarnation;
}

}  // namespace symblock
