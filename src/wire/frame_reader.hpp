// Cuts a channel's byte stream into frames, and checks their sizes and checksums.
#pragma once

#include <string_view>

#include "base/test_hooks.hpp"
#include "wire/channel_table.hpp"
#include "wire/reservation.hpp"

namespace symblock {

class FrameReader {
 public:
  // `damaged_frame_count` may be null.
  FrameReader(ChannelTable& channels, MessageHandler& handler, Counter* damaged_frame_count)
      : channels_(channels), handler_(handler), damaged_frame_count_(damaged_frame_count) {}

  // Calls `handle_frame(header, body)` for each frame that `bytes` completes, until the channel
  // closes. An invalid frame closes it.
  void consume_input(ChannelState& channel, MessageAssembler& assembler, ByteSpan bytes,
                     const auto& handle_frame) {
    assembler.consume_input(
        bytes, [&](ByteSpan prefix) { return get_frame_size(channel, assembler, prefix); },
        [&](ByteSpan frame) {
          const auto header = load_value<FrameHeader>(frame.data());
          assembler.is_message_accepted = false;
          if (needs_verification(header) && !is_frame_body_intact(frame)) [[unlikely]] {
            close_for_damage(channel, "body");
            return false;
          }
          const ByteSpan body = frame.last(header.body_size);
          if (has_frame_checksums(header.type)) {
            unmask_block_checksum(body, load_value<ChecksummedHeader>(frame.data()).scope);
          }
          handle_frame(header, body);
          return !channel.is_closed();
        });
  }

 private:
  static bool needs_verification(const FrameHeader& header) {
    return has_frame_checksums(header.type) && is_rule_enabled("messenger.verify_frames");
  }

  // Whether a host may send the frame, which is not a kIoRequest.
  static bool is_host_control_frame(const FrameHeader& header) {
    return header.body_size <= kMaxHostControlBodySize &&
           (header.type == MessageType::kAdminRequest || header.type == MessageType::kMapRequest ||
            header.type == MessageType::kMapNotice ||
            header.type == MessageType::kWriteConfirmation ||
            header.type == MessageType::kCancelReservation ||
            header.type == MessageType::kDatagramOffer ||
            header.type == MessageType::kDatagramReport ||
            header.type == MessageType::kSlotRequest);
  }

  // See `get_size` of MessageAssembler::consume_input.
  size_t get_frame_size(ChannelState& channel, MessageAssembler& assembler, ByteSpan prefix) {
    if (prefix.size() < sizeof(FrameHeader)) return sizeof(FrameHeader);
    const auto header = load_value<FrameHeader>(prefix.data());
    const size_t header_size = get_frame_header_size(header.type);
    // Before the handshake, the size limit identifies another protocol better than a checksum does.
    if (channel.phase != ChannelPhase::kUnidentified || header.body_size <= kMaxHandshakeBodySize) {
      if (prefix.size() < header_size) return header_size;
      if (needs_verification(header) && !is_frame_header_intact(prefix)) [[unlikely]] {
        close_for_damage(channel, "header");
        return 0;
      }
    }
    if (header.type != MessageType::kIoRequest && channel.limits.host_usage != nullptr &&
        !is_host_control_frame(header)) [[unlikely]] {
      close_for_forbidden_frame(channel, header);
      return 0;
    }
    const bool may_be_large =
        channel.phase == ChannelPhase::kEstablished ||
        (header.type == MessageType::kMapUpdate && channel.catch_up.requested_version != 0);
    const uint32_t limit = may_be_large ? kMaxFrameBodySize : kMaxHandshakeBodySize;
    if (header.body_size > limit) [[unlikely]] {
      close_for_oversized_frame(channel, header.body_size, limit);
      return 0;
    }
    if (header.body_size <= kMaxUnreservedBodySize || assembler.is_message_accepted ||
        (header.type != MessageType::kIoRequest && header.type != MessageType::kPartRequest)) {
      return header_size + header.body_size;
    }
    return get_large_request_size(channel, assembler, prefix);
  }

  size_t get_large_request_size(ChannelState& channel, MessageAssembler& assembler,
                                ByteSpan prefix);
  void close_for_damage(ChannelState& channel, std::string_view part);
  void close_for_forbidden_frame(ChannelState& channel, FrameHeader header);
  void close_for_oversized_frame(ChannelState& channel, uint32_t body_size, uint32_t limit);

  ChannelTable& channels_;
  MessageHandler& handler_;
  Counter* damaged_frame_count_;
};

}  // namespace symblock
