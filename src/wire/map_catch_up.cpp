#include "wire/map_catch_up.hpp"

#include <algorithm>
#include <cerrno>
#include <vector>

#include "base/test_hooks.hpp"
#include "map/map_format.hpp"

namespace symblock {
namespace {

// Input from a host pauses once this fraction of max_deferred_size is deferred, or its share of an
// eighth if many channels wait.
constexpr size_t kHostDeferralDivisor = 64;

// Only nodes listen. A host is never a source, so it cannot forge a map.
bool is_map_source(const ChannelState& channel) {
  return channel.is_outgoing() || channel.get_peer().kind == PeerKind::kNode;
}

}  // namespace

bool MapCatchUp::verify_map_history(ChannelState& channel, const FrameHeader& header) {
  const MapReference reference{header.map_version, header.map_tag};
  if (reference == channel.catch_up.verified_map) return true;
  const std::optional<uint64_t> hash = adopted_.find_map_hash(header.map_version);
  if (hash && static_cast<uint16_t>(*hash) != header.map_tag) {
    record_probe("messenger.fork_after_handshake");
    channels_.close_for_violation(
        channel, fmt::format("the peer's map version {} differs from this process's: the map "
                             "history has forked",
                             header.map_version));
    return false;
  }
  channel.catch_up.verified_map = reference;
  return true;
}

void MapCatchUp::deliver_or_defer(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
  const bool is_first = channel.catch_up.deferred_frames.empty();
  if (is_first) {
    if (header.map_version > adopted_.get_version()) {
      waiting_ids_.insert(channel.get_id());
      handler_.adopt_newest_map();
    }
    if (channel.is_closed()) return;
    if (header.map_version <= adopted_.get_version())
      return handler_.deliver_frame(channel, header, body);
  }
  if (!channel.is_established() ||
      !handler_.is_independent_of_map({header.type, header.map_version, body})) {
    return defer_frame(channel, header, body);
  }
  record_probe("messenger.frame_delivered_early");
  if (is_first) {
    FrameHeader notice = header;
    notice.type = MessageType::kMapNotice;
    defer_frame(channel, notice, {});
  }
  handler_.deliver_message(channel, header, body);
}

void MapCatchUp::defer_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
  const bool is_first = channel.catch_up.deferred_frames.empty();
  // The input cannot pause for a node, because the kMapUpdate is further down the same stream.
  if (channel.catch_up.deferred_frames.size() >= options_.max_deferred_size) {
    record_probe("messenger.deferral_overflow");
    return channels_.close_channel(
        channel, ENOBUFS,
        fmt::format("more than {} bytes are waiting for a newer map version",
                    options_.max_deferred_size));
  }
  record_probe("messenger.frame_deferred");
  FrameHeader deferred_header = header;
  deferred_header.body_size = static_cast<uint32_t>(body.size());
  std::byte* frame = channel.catch_up.deferred_frames.append(sizeof header + body.size());
  store_bytes(store_value(frame, deferred_header), body);
  if (is_first) start_catch_up(channel);
  if (!is_map_source(channel) && !channel.catch_up.is_input_paused &&
      channel.catch_up.deferred_frames.size() >=
          options_.max_deferred_size / std::max(kHostDeferralDivisor, 8 * waiting_ids_.size())) {
    channel.catch_up.is_input_paused = true;
    channel.connection->set_input_paused(true);
  }
}

void MapCatchUp::for_each_waiting_channel(const ChannelTable::ChannelCallback& visit) const {
  for (const ChannelId id : std::vector(waiting_ids_.begin(), waiting_ids_.end())) {
    if (ChannelState* channel = channels_.find_channel(id)) visit(*channel);
  }
}

void MapCatchUp::resume_channels() {
  for_each_waiting_channel([this](ChannelState& channel) {
    resume_channel(channel);
    if (channel.catch_up.deferred_frames.empty()) remove_channel(channel);
  });
}

void MapCatchUp::resume_channel(ChannelState& channel) {
  if (channel.catch_up.deferred_frames.empty()) return;
  ByteSpan frames = channel.catch_up.deferred_frames.get_bytes();
  while (!frames.empty() && !channel.is_closed()) {
    const auto header = load_value<FrameHeader>(frames.data());
    if (header.map_version > adopted_.get_version()) break;
    handler_.deliver_frame(channel, header, frames.subspan(sizeof header, header.body_size));
    frames = frames.subspan(sizeof header + header.body_size);
  }
  if (channel.is_closed()) return;
  if (frames.size() == channel.catch_up.deferred_frames.size()) return request_map(channel);

  ByteBuffer remaining_frames;
  remaining_frames.append(frames);
  channel.catch_up.deferred_frames = std::move(remaining_frames);
  if (!channel.catch_up.deferred_frames.empty()) return start_catch_up(channel);
  channel.catch_up.fetch_timer.reset();
  channel.catch_up.timer.reset();
  if (std::exchange(channel.catch_up.is_input_paused, false))
    channel.connection->set_input_paused(false);
}

void MapCatchUp::start_catch_up(ChannelState& channel) {
  channel.catch_up.timer =
      channels_.add_timeout(channel, options_.catch_up_timeout, "the map update");
  if (!is_map_source(channel)) return;
  request_map(channel);
  // The peer that was asked first may be paused. The jitter varies which channel asks next.
  const auto jitter = reactor_.generate_random() % (2 * options_.fetch_delay.count() + 1);
  channel.catch_up.fetch_timer = reactor_.add_timer(options_.fetch_delay + Duration(jitter),
                                                    [this, &channel] { request_map(channel); });
}

void MapCatchUp::request_map(ChannelState& channel) {
  if (channel.is_closed() || channel.catch_up.requested_version != 0 || !is_map_source(channel))
    return;
  const MapVersion needed_version =
      load_value<FrameHeader>(channel.catch_up.deferred_frames.get_bytes().data()).map_version;
  const MapVersion known_version = store_.get_version();
  // In the first case, the store's notification is on its way.
  if (known_version >= needed_version ||
      !store_.claim_fetch(reactor_.get_time(), options_.fetch_delay)) {
    return;
  }
  record_probe("messenger.map_requested");
  channel.catch_up.requested_version = needed_version;
  store_value(channel.append_internal_frame(MessageType::kMapRequest, sizeof(MapRequest)),
              MapRequest{known_version});
}

bool MapCatchUp::handle_map_request(ChannelState& channel, ByteSpan body) {
  const bool is_peer_trusted = channel.phase == ChannelPhase::kVerifying ||
                               channel.phase == ChannelPhase::kEstablished ||
                               channel.phase == ChannelPhase::kRefused;
  const auto request = consume_value<MapRequest>(body);
  const MapVersion newest_version = store_.get_version();
  // Each version is served once, so a peer cannot fill the output with snapshots.
  if (!is_peer_trusted || !request || request->known_version < channel.catch_up.served_version ||
      request->known_version >= newest_version) {
    return false;
  }
  channel.catch_up.served_version = newest_version;
  ByteVector update = store_.encode_update(request->known_version);
  if (update.size() > kMaxFrameBodySize) update = encode_map_snapshot(*store_.get_map());
  store_bytes(channel.append_internal_frame(MessageType::kMapUpdate, update.size()), update);
  return true;
}

bool MapCatchUp::handle_map_update(ChannelState& channel, ByteSpan body) {
  const MapVersion requested_version = std::exchange(channel.catch_up.requested_version, 0);
  if (requested_version == 0) return false;
  if (const Result<void> result = store_.apply_update(body); !result) {
    channels_.close_for_violation(channel, "the peer's map was refused: " + result.error().message);
    return true;
  }
  handler_.adopt_newest_map();
  return adopted_.get_version() >= requested_version;
}

}  // namespace symblock
