// The format of datagrams. docs/wire-format.md describes the exchanges.
//
// A datagram holds one or more packets. A packet holds one fragment of a frame, which here is a
// FrameHeader and its body.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "base/checksum.hpp"
#include "security/credential.hpp"
#include "wire/frame_checksums.hpp"
#include "wire/message_type.hpp"

namespace symblock {

// The requests that one end of a channel may have outstanding as datagrams. The receiver's kernel
// may join all of them, and they fit into one receive buffer even then.
inline constexpr uint8_t kDatagramSlotCount = 7;
// By size class: for MTUs of 1,280, 1,500 and 9,000 bytes, with IPv4 or IPv6.
inline constexpr std::array<uint16_t, 3> kMaxFragmentSizes{1056, 1408, 4224};
inline constexpr size_t kMaxDatagramFrameSize = kMaxFragmentSizes.back();
inline constexpr size_t kMaxDatagramBodySize = kMaxDatagramFrameSize - sizeof(FrameHeader);
inline constexpr uint16_t kQuerySize = sizeof(FrameHeader);

enum class PacketKind : uint8_t {
  kRequest = 1,  // A kIoRequest.
  kReply = 2,    // A kIoReply.
  kProbe = 3,    // Instead of a frame, it has as many zeros as its size class allows.
  kProbeReply = 4,
  // Asks about a late request, and must queue behind it. Instead of a frame, both kinds have
  // kQuerySize zeros.
  kQuery = 5,
  kLossReport = 6,  // The request has not arrived, or was answered before the query arrived.
  // The kinds from here on bypass a backlog of the others. The next three have a SegmentHeader.
  kSegment = 7,
  kSegmentProbe = 8,  // Asks for an acknowledgement at once.
  kSegmentAck = 9,
  kConfirmation = 10,  // The kWriteConfirmation that answers a kChallenge.
  kChallenge = 11,     // A kWriteChallenge. The connection repeats it if it is not answered.
};

struct PacketHeader {
  uint64_t channel_id = 0;  // The receiver's.
  // Increases with each request and each round of probes. Replies repeat it.
  uint64_t sequence = 0;
  PacketKind kind{};
  uint8_t slot_index = 0;
  uint8_t size_class = 0;
  uint8_t fragment_index = 0;
  uint16_t frame_size = 0;
  uint8_t busy_slots = 0;  // In a request: a bit for each slot that awaits its reply.
  uint8_t credit = 0;      // In replies: the requester uses TCP beyond this many requests.
  // With kPrefix, its value is the number of bytes at the fragment's end that `checksum` omits.
  // With kMaskedPrefix, it is the offset of the blocks in the frame.
  ChecksumScope scope{ChecksumMode::kPrefix, 0};
  uint32_t checksum = 0;  // Of the fragment.
  uint64_t mac = 0;       // Of the preceding fields.

  [[nodiscard]] uint32_t compute_fragment_checksum(ByteSpan fragment) const {
    if (scope.mode != ChecksumMode::kPrefix) {
      return compute_scoped_checksum(fragment, scope, get_fragment_offset());
    }
    return compute_checksum(
        fragment.first(fragment.size() - std::min<size_t>(scope.value, fragment.size())));
  }
  [[nodiscard]] bool is_from_requester() const {
    return kind == PacketKind::kRequest || kind == PacketKind::kProbe ||
           kind == PacketKind::kQuery || kind == PacketKind::kConfirmation;
  }
  [[nodiscard]] uint32_t get_fragment_count() const {
    return (frame_size + kMaxFragmentSizes[size_class] - 1U) / kMaxFragmentSizes[size_class];
  }
  // All fragments have this size, so that one send can carry those of several frames. The last
  // fragment may overlap its predecessor.
  [[nodiscard]] uint32_t get_fragment_size() const {
    return (frame_size + get_fragment_count() - 1) / get_fragment_count();
  }
  [[nodiscard]] uint32_t get_fragment_offset() const {
    return std::min(fragment_index * get_fragment_size(), frame_size - get_fragment_size());
  }
};

struct Packet {
  PacketHeader header;
  ByteSpan fragment;
};

// Removes one packet from the front of `datagram`. Returns nothing if it is malformed.
std::optional<Packet> consume_packet(ByteSpan& datagram);

// The following functions also take the types of segment_packet.hpp.

template <PackedValue Header>
uint64_t compute_header_mac(const Header& header, const ShortKey& key) {
  return compute_short_mac(key, get_value_bytes(header).first(offsetof(Header, mac)));
}

bool is_packet_authentic(const auto& packet, const ShortKey& key) {
  return packet.header.mac == compute_header_mac(packet.header, key) &&
         packet.header.checksum == packet.header.compute_fragment_checksum(packet.fragment);
}

// Adds the checksum and the MAC. Returns the address after the packet.
template <PackedValue Header = PacketHeader>
std::byte* store_packet(std::byte* output, Header header, ByteSpan fragment, const ShortKey& key) {
  header.checksum = header.compute_fragment_checksum(fragment);
  header.mac = compute_header_mac(header, key);
  return store_bytes(store_value(output, header), fragment);
}

struct DatagramKeys {
  ShortKey requester_key{};
  ShortKey responder_key{};
};

// Either end of a channel may be a requester, each with its own keys.
DatagramKeys derive_datagram_keys(const Secret& connection_secret, const Secret& challenge_nonce,
                                  bool has_requester_connected);

// The following frames travel on the channel's connection.

// kDatagramOffer from a requester, and kDatagramAccept in reply.
struct DatagramSetup {
  uint64_t channel_id = 0;  // The sender's.
};

// kDatagramReport: the requester's probes have begun or ceased to fail.
struct DatagramReport {
  uint32_t is_blocked = 0;
};

enum class RetransmissionCause : uint32_t { kNone, kLoss, kTimeout };

// kSlotRequest and kSlotReply: followed by a frame that may also have been sent in packets.
struct SlotHeader {
  uint64_t sequence = 0;
  uint32_t slot_index = 0;
  RetransmissionCause retransmission_cause = RetransmissionCause::kNone;
};

}  // namespace symblock
