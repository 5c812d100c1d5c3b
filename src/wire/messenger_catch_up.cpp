// Adopts map versions, and defers a channel's frames until their version has been adopted.
#include <cerrno>

#include "base/test_hooks.hpp"
#include "wire/messenger_core.hpp"

namespace symblock {
namespace {

// Input from a host pauses once this fraction of max_deferred_size is deferred.
constexpr size_t kHostDeferralDivisor = 64;

// Only nodes listen. A host is never a source, so it cannot forge a map.
bool is_map_source(const ChannelState& channel) {
  return channel.is_outgoing() || channel.get_peer().kind == PeerKind::kNode;
}

}  // namespace

void MessengerCore::adopt_newest_map() {
  if (handler_ == nullptr) return;
  MapPointer newest = store_.get_map();
  if (!newest || newest->version <= adopted_stamp_.version) return;
  const MapPointer previous = std::exchange(map_, std::move(newest));
  adopted_stamp_ = {map_->version, static_cast<uint16_t>(map_->hash)};

  if (identity_.kind == PeerKind::kNode && !is_incarnation_current(identity_)) {
    // A node that was removed and added again has a new ID.
    const Node* node = map_->find_node(std::string_view(identity_.name));
    if (node != nullptr &&
        (identity_.shard.node == 0 || node->incarnation == identity_.incarnation)) {
      identity_.shard.node = node->id;
    }
  }
  for (const auto& channel : channels_) {
    if (!channel) continue;
    has_resumable_channels_ |= !channel->deferred_frames.empty();
    if (channel->host_usage != nullptr && previous->hosts != map_->hosts &&
        is_key_revoked(channel->peer_)) {
      close_channel(*channel, EKEYREVOKED, "the host's key was revoked");
    }
    if (channel->identity_version != 0 && channel->identity_version <= map_->version &&
        !is_incarnation_current(channel->peer_)) {
      record_probe("messenger.peer_replaced");
      close_channel(*channel, ESTALE,
                    fmt::format("node {:?} has restarted or was removed", channel->peer_.name));
    }
  }
  handler_->handle_map(previous.get());
}

void MessengerCore::deliver_or_defer(ChannelState& channel, const FrameHeader& header,
                                     ByteSpan body) {
  const bool is_first = channel.deferred_frames.empty();
  if (is_first) {
    if (header.map_version > adopted_stamp_.version) adopt_newest_map();
    if (channel.is_closed_) return;
    if (header.map_version <= adopted_stamp_.version) return deliver_frame(channel, header, body);
  }
  if (!channel.is_established() ||
      !handler_->is_independent_of_map({header.type, header.map_version, body})) {
    return defer_frame(channel, header, body);
  }
  record_probe("messenger.frame_delivered_early");
  if (is_first) {
    FrameHeader notice = header;
    notice.type = MessageType::kMapNotice;
    defer_frame(channel, notice, {});
  }
  deliver_message(channel, header, body);
}

void MessengerCore::defer_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
  const bool is_first = channel.deferred_frames.empty();
  // The input cannot pause for a node, because the kMapUpdate is further down the same stream.
  if (channel.deferred_frames.size() >= options_.max_deferred_size) {
    record_probe("messenger.deferral_overflow");
    return close_channel(channel, ENOBUFS,
                         fmt::format("more than {} bytes are waiting for a newer map version",
                                     options_.max_deferred_size));
  }
  record_probe("messenger.frame_deferred");
  FrameHeader deferred_header = header;
  deferred_header.body_size = static_cast<uint32_t>(body.size());
  std::byte* frame = channel.deferred_frames.append(sizeof header + body.size());
  store_bytes(store_value(frame, deferred_header), body);
  if (is_first) start_catch_up(channel);
  if (!is_map_source(channel) && !channel.is_input_paused &&
      channel.deferred_frames.size() >= options_.max_deferred_size / kHostDeferralDivisor) {
    channel.is_input_paused = true;
    channel.connection->set_input_paused(true);
  }
}

void MessengerCore::resume_channel(ChannelState& channel) {
  if (channel.deferred_frames.empty()) return;
  ByteSpan frames = channel.deferred_frames.get_bytes();
  while (!frames.empty() && !channel.is_closed_) {
    const auto header = load_value<FrameHeader>(frames.data());
    if (header.map_version > adopted_stamp_.version) break;
    deliver_frame(channel, header, frames.subspan(sizeof header, header.body_size));
    frames = frames.subspan(sizeof header + header.body_size);
  }
  if (channel.is_closed_) return;
  if (frames.size() == channel.deferred_frames.size()) return request_map(channel);

  ByteBuffer remaining_frames;
  remaining_frames.append(frames);
  channel.deferred_frames = std::move(remaining_frames);
  if (!channel.deferred_frames.empty()) return start_catch_up(channel);
  channel.fetch_timer.reset();
  channel.catch_up_timer.reset();
  if (std::exchange(channel.is_input_paused, false)) channel.connection->set_input_paused(false);
}

void MessengerCore::start_catch_up(ChannelState& channel) {
  channel.catch_up_timer = add_timeout(channel, options_.catch_up_timeout, "the map update");
  if (!is_map_source(channel)) return;
  request_map(channel);
  // The peer that was asked first may be paused. The jitter varies which channel asks next.
  const auto jitter = reactor_.generate_random() % (2 * options_.fetch_delay.count() + 1);
  channel.fetch_timer = reactor_.add_timer(options_.fetch_delay + Duration(jitter),
                                           [this, &channel] { request_map(channel); });
}

void MessengerCore::request_map(ChannelState& channel) {
  if (channel.is_closed_ || channel.requested_version != 0 || !is_map_source(channel)) return;
  const MapVersion needed_version =
      load_value<FrameHeader>(channel.deferred_frames.get_bytes().data()).map_version;
  const MapVersion known_version = store_.get_version();
  // In the first case, the store's notification is on its way.
  if (known_version >= needed_version ||
      !store_.claim_fetch(reactor_.get_time(), options_.fetch_delay)) {
    return;
  }
  record_probe("messenger.map_requested");
  channel.requested_version = needed_version;
  store_value(append_internal_frame(channel, MessageType::kMapRequest, sizeof(MapRequest)),
              MapRequest{known_version});
}

bool MessengerCore::handle_map_request(ChannelState& channel, ByteSpan body) {
  const bool is_peer_trusted = channel.phase == ChannelPhase::kVerifying ||
                               channel.phase == ChannelPhase::kEstablished ||
                               channel.phase == ChannelPhase::kRefused;
  const auto request = consume_value<MapRequest>(body);
  const MapVersion newest_version = store_.get_version();
  // Each version is served once, so a peer cannot fill the output with snapshots.
  if (!is_peer_trusted || !request || request->known_version < channel.served_version ||
      request->known_version >= newest_version) {
    return false;
  }
  channel.served_version = newest_version;
  const ByteVector update = store_.encode_update(request->known_version);
  store_bytes(append_internal_frame(channel, MessageType::kMapUpdate, update.size()), update);
  return true;
}

bool MessengerCore::handle_map_update(ChannelState& channel, ByteSpan body) {
  const MapVersion requested_version = std::exchange(channel.requested_version, 0);
  if (requested_version == 0) return false;
  if (const Result<void> result = store_.apply_update(body); !result) {
    close_for_violation(channel, "the peer's map was refused: " + result.error().message);
    return true;
  }
  adopt_newest_map();
  return adopted_stamp_.version >= requested_version;
}

std::optional<uint64_t> MessengerCore::find_map_hash(MapVersion version) const {
  if (version == 0) return 0;
  if (!is_rule_enabled("map.history_check")) return std::nullopt;
  return version == adopted_stamp_.version ? map_->hash : store_.find_hash(version);
}

}  // namespace symblock
