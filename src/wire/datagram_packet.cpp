#include "wire/datagram_packet.hpp"

namespace symblock {
namespace {

bool is_well_formed(const PacketHeader& header) {
  return (header.is_from_requester() || header.kind == PacketKind::kReply ||
          header.kind == PacketKind::kProbeReply || header.kind == PacketKind::kLossReport ||
          header.kind == PacketKind::kChallenge) &&
         header.slot_index < kDatagramSlotCount && header.size_class < kMaxFragmentSizes.size() &&
         header.frame_size >= sizeof(FrameHeader) && header.frame_size <= kMaxDatagramFrameSize &&
         header.fragment_index < header.get_fragment_count();
}

}  // namespace

std::optional<Packet> consume_packet(ByteSpan& datagram) {
  const auto header = consume_value<PacketHeader>(datagram);
  if (!header || !is_well_formed(*header)) return std::nullopt;
  const size_t size = header->get_fragment_size();
  if (size > datagram.size()) return std::nullopt;
  const Packet packet{*header, datagram.first(size)};
  datagram = datagram.subspan(size);
  return packet;
}

DatagramKeys derive_datagram_keys(const Secret& connection_secret, const Secret& challenge_nonce,
                                  bool has_requester_connected) {
  const uint8_t direction = has_requester_connected ? 1 : 0;
  return std::bit_cast<DatagramKeys>(compute_mac(connection_secret, "symblock datagram",
                                                 {get_value_bytes(direction), challenge_nonce}));
}

}  // namespace symblock
