// Cuts a channel's input into frames, and passes each to the handshake, the catch-up or the
// handler.
#include "base/test_hooks.hpp"
#include "wire/messenger_core.hpp"

namespace symblock {
namespace {

MapStamp get_stamp(const FrameHeader& header) { return {header.map_version, header.map_tag}; }

bool is_handler_message(MessageType type) { return type >= MessageType::kIoRequest; }

bool needs_verification(const FrameHeader& header) {
  return has_frame_checksums(header.type) && is_rule_enabled("messenger.verify_frames");
}

// Whether a host may send the frame, which is not a kIoRequest.
bool is_host_control_frame(const FrameHeader& header) {
  return header.body_size <= kMaxHostControlBodySize &&
         (header.type == MessageType::kAdminRequest || header.type == MessageType::kMapRequest ||
          header.type == MessageType::kMapNotice || header.type == MessageType::kWriteBarrier);
}

}  // namespace

void MessengerCore::handle_input(ChannelState& channel, ByteSpan bytes) {
  if (channel.is_closed_) return;
  const auto reference = shared_from_this();
  channel.assembler.consume_input(
      bytes, [&](ByteSpan prefix) { return get_frame_size(channel, prefix); },
      [&](ByteSpan frame) {
        const auto header = load_value<FrameHeader>(frame.data());
        if (needs_verification(header) && !is_frame_body_intact(frame)) [[unlikely]] {
          close_for_damage(channel, "body");
          return false;
        }
        const ByteSpan body = frame.last(header.body_size);
        if (channel.phase == ChannelPhase::kEstablished && is_handler_message(header.type) &&
            get_stamp(header) == channel.verified_stamp && channel.deferred_frames.empty())
            [[likely]] {
          deliver_message(channel, header, body);
        } else {
          route_frame(channel, header, body);
        }
        return !channel.is_closed_;
      });
  if (channel.host_usage != nullptr && !channel.is_closed_) limit_host_memory(channel);
  finish_event();
}

inline size_t MessengerCore::get_frame_size(ChannelState& channel, ByteSpan prefix) {
  if (prefix.size() < sizeof(FrameHeader)) return sizeof(FrameHeader);
  const auto header = load_value<FrameHeader>(prefix.data());
  const size_t header_size = get_frame_header_size(header.type);
  // Before the handshake, the size limit identifies another protocol better than a checksum does.
  if (channel.phase != ChannelPhase::kGreeting || header.body_size <= kMaxHandshakeBodySize) {
    if (prefix.size() < header_size) return header_size;
    if (needs_verification(header) && !is_frame_header_intact(prefix)) [[unlikely]] {
      close_for_damage(channel, "header");
      return 0;
    }
  }
  if (header.type != MessageType::kIoRequest && channel.host_usage != nullptr &&
      !is_host_control_frame(header)) [[unlikely]] {
    close_for_violation(
        channel, fmt::format("host {:?} may not send a frame of type {} with {} bytes",
                             channel.peer_.name, static_cast<int>(header.type), header.body_size));
    return 0;
  }
  const bool may_be_large =
      channel.phase == ChannelPhase::kEstablished ||
      (header.type == MessageType::kMapUpdate && channel.requested_version != 0);
  const uint32_t limit = may_be_large ? kMaxFrameBodySize : kMaxHandshakeBodySize;
  if (header.body_size <= limit) [[likely]] {
    return header_size + header.body_size;
  }
  close_for_violation(
      channel, fmt::format("a frame of {} bytes exceeds the limit of {}{}", header.body_size, limit,
                           may_be_large ? "" : "; is the peer a symblock process?"));
  return 0;
}

void MessengerCore::close_for_damage(ChannelState& channel, std::string_view part) {
  record_probe("messenger.damaged_frame");
  if (options_.damaged_frame_count != nullptr) ++*options_.damaged_frame_count;
  close_for_violation(channel,
                      fmt::format("the {} of a frame from {:?} does not match its checksum", part,
                                  channel.peer_.name),
                      EBADMSG);
}

void MessengerCore::route_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
  const bool expects_greeting = channel.phase == ChannelPhase::kGreeting;
  const bool expects_reply = channel.phase == ChannelPhase::kVerifying && channel.is_outgoing_;
  bool is_valid = false;
  switch (header.type) {
    case MessageType::kHello:
      is_valid = expects_greeting && !channel.is_outgoing_ && handle_hello(channel, header, body);
      break;
    case MessageType::kChallenge:
      is_valid = expects_greeting && channel.is_outgoing_ && handle_challenge(channel, body);
      break;
    case MessageType::kProof:
      is_valid = channel.phase == ChannelPhase::kAuthenticating && handle_proof(channel, body);
      break;
    case MessageType::kHelloReply:
      is_valid = expects_reply && handle_hello_reply(channel, header, body);
      break;
    case MessageType::kRefusal:
      is_valid = (expects_reply || (expects_greeting && channel.is_outgoing_)) &&
                 handle_refusal(channel, header, body);
      break;
    case MessageType::kMapRequest:
      is_valid = handle_map_request(channel, body);
      break;
    case MessageType::kMapUpdate:
      is_valid = handle_map_update(channel, body);
      break;
    default:
      is_valid = channel.phase == ChannelPhase::kEstablished;
      if (is_valid) deliver_or_defer(channel, header, body);
  }
  if (!is_valid) {
    close_for_violation(channel, fmt::format("unexpected or malformed frame of type {}",
                                             static_cast<int>(header.type)));
  }
}

// The frame is next in order, and its map version has been adopted.
void MessengerCore::deliver_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
  if (header.type == MessageType::kHello) return verify_hello(channel, header.map_version);
  if (header.type == MessageType::kRefusal) return close_channel(channel, 0, {});
  if (get_stamp(header) != channel.verified_stamp) {
    const std::optional<uint64_t> hash = find_map_hash(header.map_version);
    if (hash && static_cast<uint16_t>(*hash) != header.map_tag) {
      record_probe("messenger.fork_after_handshake");
      return close_for_violation(
          channel, fmt::format("the peer's map version {} differs from this process's: the map "
                               "history has forked",
                               header.map_version));
    }
    channel.verified_stamp = get_stamp(header);
  }
  if (header.type != MessageType::kHelloReply && header.type != MessageType::kMapNotice) {
    deliver_message(channel, header, body);
  }
}

void MessengerCore::deliver_message(ChannelState& channel, const FrameHeader& header,
                                    ByteSpan body) {
  if (!handler_->handle_message(channel, {header.type, header.map_version, body})) [[unlikely]] {
    close_for_violation(channel, fmt::format("unexpected or malformed message of type {}",
                                             static_cast<int>(header.type)));
  }
}

std::byte* MessengerCore::append_internal_frame(ChannelState& channel, MessageType type,
                                                size_t body_size) {
  return channel.begin_frame(channel.is_closed_ ? nullptr : channel.connection.get(), type,
                             body_size);
}

}  // namespace symblock
