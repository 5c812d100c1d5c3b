// The format of segments, which carry a channel's ordered frames. See docs/wire-format.md.
#pragma once

#include "wire/datagram_packet.hpp"

namespace symblock {

// A segment's number is less than this far beyond the first one that its receiver lacks.
inline constexpr uint64_t kMaxSegmentWindow = 256;

struct SegmentAck {
  uint64_t next_number = 0;   // All earlier segments have arrived.
  uint64_t echoed_stamp = 0;  // The highest of a received kSegment or kSegmentProbe.
  // Bit `i` is set if segment next_number + `i` has arrived.
  std::array<uint8_t, kMaxSegmentWindow / 8> received_bits{};

  // `number` is within the window.
  void add_segment(uint64_t number) {
    const uint64_t index = number - next_number;
    received_bits[index / 8] |= 1U << index % 8;
  }
  [[nodiscard]] bool has_segment(uint64_t number) const {
    const uint64_t index = number - next_number;
    return number < next_number ||
           (index < kMaxSegmentWindow && (received_bits[index / 8] >> index % 8 & 1) != 0);
  }
  friend bool operator==(const SegmentAck&, const SegmentAck&) = default;
};

// The bytes at each end of a segment that its checksum omits: blocks beyond a frame's scope.
struct SegmentBlockBytes {
  uint32_t head_count = 0;
  uint32_t tail_count = 0;
};

// Starts a datagram of the kinds kSegment, kSegmentProbe and kSegmentAck. `channel_id` and `kind`
// have the offsets that they have in a PacketHeader.
struct SegmentHeader {
  uint64_t channel_id = 0;
  uint64_t number = 0;
  PacketKind kind{};
  uint8_t reserved = 0;
  uint16_t size = 0;      // Of the payload.
  uint32_t checksum = 0;  // Of the payload without block_bytes.
  uint64_t stamp = 0;     // The sender's time in nanoseconds, made strictly increasing.
  SegmentAck ack;
  SegmentBlockBytes block_bytes;
  uint64_t mac = 0;  // Of the preceding fields.

  [[nodiscard]] ByteSpan select_checksummed_bytes(ByteSpan payload) const {
    payload = payload.subspan(std::min<size_t>(block_bytes.head_count, payload.size()));
    return payload.first(payload.size() - std::min<size_t>(block_bytes.tail_count, payload.size()));
  }
  [[nodiscard]] uint32_t compute_fragment_checksum(ByteSpan payload) const {
    return compute_checksum(select_checksummed_bytes(payload));
  }
};
static_assert(sizeof(SegmentHeader) == 96);

struct SegmentPacket {
  SegmentHeader header;
  ByteSpan fragment;
};

// kSegment on the connection: followed by the payload, which may have any size.
struct SegmentFrameHeader {
  uint64_t number = 0;
};

// Makes the datagram as large as the probe of `size_class`.
constexpr size_t get_max_segment_size(size_t size_class) {
  return sizeof(PacketHeader) + kMaxFragmentSizes[size_class] - sizeof(SegmentHeader);
}

// Returns nothing unless `datagram` is exactly one well-formed SegmentPacket.
inline std::optional<SegmentPacket> parse_segment_packet(ByteSpan datagram) {
  const auto header = consume_value<SegmentHeader>(datagram);
  if (!header || header->kind < PacketKind::kSegment || header->kind > PacketKind::kSegmentAck ||
      header->size != datagram.size() ||
      header->size > get_max_segment_size(kMaxFragmentSizes.size() - 1)) {
    return std::nullopt;
  }
  return SegmentPacket{*header, datagram};
}

}  // namespace symblock
