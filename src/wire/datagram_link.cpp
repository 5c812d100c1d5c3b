#include "wire/datagram_link.hpp"

#include "base/prefetch.hpp"
#include "base/test_hooks.hpp"
#include "wire/channel_state.hpp"
#include "wire/io_messages.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxFreeBufferCount = 256;
constexpr size_t kPrefetchedFrameSize = 192;  // Covers the reply to a write.
// What the kernel charges to a socket buffer for the largest frame. It depends on the driver.
constexpr size_t kFrameMemorySize = 8192;
constexpr std::array<std::byte, kMaxDatagramFrameSize> kZeroFragment{};

thread_local std::vector<std::unique_ptr<FrameBuffer>> free_buffers;

}  // namespace

std::unique_ptr<FrameBuffer> acquire_frame_buffer(uint64_t sequence, size_t size) {
  if (free_buffers.empty()) free_buffers.push_back(std::make_unique<FrameBuffer>());
  std::unique_ptr<FrameBuffer> buffer = std::move(free_buffers.back());
  free_buffers.pop_back();
  buffer->sequence = sequence;
  buffer->size = buffer->checksummed_size = static_cast<uint16_t>(size);
  buffer->received_fragments = {};
  return buffer;
}

void release_frame_buffer(std::unique_ptr<FrameBuffer>& buffer) {
  if (buffer && free_buffers.size() < kMaxFreeBufferCount) {
    prefetch_range(buffer.get(), buffer->bytes.data() + kPrefetchedFrameSize);
    free_buffers.push_back(std::move(buffer));
  }
  buffer = nullptr;
}

void DatagramLink::limit_checksum(const std::byte* position) {
  unsent_slots.for_each_index([&](uint8_t index) {
    FrameBuffer& frame = *slots[index].sent;
    if (!is_within(position, frame.get_frame())) return;
    frame.checksummed_size = static_cast<uint16_t>(position - frame.bytes.data());
  });
}

size_t DatagramEndpoint::get_frame_capacity(const DatagramSocket& socket) {
  return std::max<size_t>(socket.get_buffer_size() / kFrameMemorySize, 1);
}

void DatagramEndpoint::initialize_link(DatagramLink& link, ChannelState& channel,
                                       const DatagramSetup& setup) const {
  link.peer_channel_id = setup.channel_id;
  link.channel = &channel;
  link.keys = derive_datagram_keys(channel.handshake.secret, channel.handshake.challenge_nonce,
                                   channel.is_outgoing() == is_requester_);
}

std::byte* DatagramEndpoint::append_slot_frame(DatagramLink& link, uint8_t slot_index,
                                               size_t body_size) const {
  DatagramLink::Slot& slot = link.slots[slot_index];
  SYMBLOCK_CHECK(slot.sent == nullptr && body_size <= kMaxDatagramBodySize);
  slot.sent = acquire_frame_buffer(slot.sequence, sizeof(FrameHeader) + body_size);
  link.unsent_slots.insert(slot_index);
  const MessageType type = is_requester_ ? MessageType::kIoRequest : MessageType::kIoReply;
  return store_value(slot.sent->bytes.data(), link.channel->make_header(type, body_size));
}

void DatagramEndpoint::request_output(DatagramLink& link, DatagramSocket& socket) {
  if (link.output_hook.is_linked()) return;
  output_links_.push_back(link);
  socket.request_output();
}

DatagramLink* DatagramEndpoint::take_output_link() {
  if (output_links_.empty()) return nullptr;
  DatagramLink& link = output_links_.front();
  output_links_.pop_front();
  return &link;
}

PacketHeader DatagramEndpoint::make_header(const DatagramLink& link, uint8_t slot_index) const {
  const DatagramLink::Slot& slot = link.slots[slot_index];
  const ChecksumScope scope =
      choose_whole_scope(slot.sent->size, link.channel->get_protocol_version());
  return {.channel_id = link.peer_channel_id,
          .sequence = slot.sequence,
          .kind = is_requester_ ? PacketKind::kRequest : PacketKind::kReply,
          .slot_index = slot_index,
          .size_class = link.size_class,
          .frame_size = slot.sent->size,
          .busy_slots = link.busy_slots.bits,
          .credit = credit_,
          .scope = scope.mode == ChecksumMode::kHash ? scope : PacketHeader().scope};
}

void DatagramEndpoint::send_fragments(const DatagramLink& link, DatagramSocket& socket,
                                      uint8_t slot_index) const {
  FrameBuffer& buffer = *link.slots[slot_index].sent;
  const ByteSpan frame = buffer.get_frame();
  const ByteSpan blocks = frame.subspan(buffer.checksummed_size);
  PacketHeader header = make_header(link, slot_index);
  uint32_t mask = 0;
  if (!blocks.empty()) {
    header.scope =
        choose_prefix_scope(buffer.checksummed_size, link.channel->get_protocol_version());
    if (header.scope.mode == ChecksumMode::kMaskedPrefix) mask = compute_block_mask({&blocks, 1});
  }
  std::byte* prefix_end = buffer.bytes.data() + buffer.checksummed_size;
  toggle_block_mask(prefix_end, mask);
  const size_t size = header.get_fragment_size();
  for (uint32_t count = 0; count < header.get_fragment_count(); ++count) {
    header.fragment_index = static_cast<uint8_t>(count);
    if (header.scope.mode == ChecksumMode::kPrefix) {
      const size_t end_offset = header.get_fragment_offset() + size;
      header.scope.value =
          std::min(size, end_offset - std::min<size_t>(end_offset, buffer.checksummed_size));
    }
    store_packet(socket.append_datagram(link.peer_address, sizeof header + size), header,
                 frame.subspan(header.get_fragment_offset(), size), get_send_key(link));
  }
  toggle_block_mask(prefix_end, mask);  // A retransmission has no mask.
}

IndexSet DatagramEndpoint::send_unsent_frames(DatagramLink& link, DatagramSocket& socket) {
  const IndexSet slots = std::exchange(link.unsent_slots, {});
  if (std::exchange(link.has_stream_output, false)) {
    slots.for_each_index(
        [&](uint8_t index) { send_on_stream(link, index, RetransmissionCause::kNone); });
    return {};
  }
  // The small frames share the last datagram, which lets the socket send all datagrams at once.
  IndexSet small_slots;
  size_t shared_size = 0;
  slots.for_each_index([&](uint8_t index) {
    const ByteSpan frame = link.slots[index].sent->get_frame();
    if (shared_size + frame.size() <= kMaxFragmentSizes.front()) {
      small_slots.insert(index);
      shared_size += sizeof(PacketHeader) + frame.size();
      return;
    }
    send_fragments(link, socket, index);
  });
  if (small_slots.empty()) return slots;
  std::byte* output = socket.append_datagram(link.peer_address, shared_size);
  small_slots.for_each_index([&](uint8_t index) {
    output = store_packet(output, make_header(link, index), link.slots[index].sent->get_frame(),
                          get_send_key(link));
  });
  return slots;
}

std::byte* DatagramEndpoint::append_stream_frame(DatagramLink& link, uint8_t slot_index,
                                                 size_t frame_size,
                                                 RetransmissionCause cause) const {
  const SlotHeader header{link.slots[slot_index].sequence, slot_index, cause};
  const MessageType type = is_requester_ ? MessageType::kSlotRequest : MessageType::kSlotReply;
  return store_value(link.channel->append_frame(type, sizeof header + frame_size), header);
}

void DatagramEndpoint::send_on_stream(DatagramLink& link, uint8_t slot_index,
                                      RetransmissionCause cause) {
  const ByteSpan frame = link.slots[slot_index].sent->get_frame();
  store_bytes(append_stream_frame(link, slot_index, frame.size(), cause), frame);
  link.unsent_slots.erase(slot_index);
  release_sent_frame(link, slot_index);
}

void DatagramEndpoint::send_probe_packet(const DatagramLink& link, DatagramSocket& socket,
                                         uint64_t sequence, uint8_t size_class) const {
  const PacketHeader header{.channel_id = link.peer_channel_id,
                            .sequence = sequence,
                            .kind = is_requester_ ? PacketKind::kProbe : PacketKind::kProbeReply,
                            .size_class = size_class,
                            .frame_size = kMaxFragmentSizes[size_class],
                            .credit = credit_};
  send_zero_packet(link, socket, header);
}

void DatagramEndpoint::send_query_packet(const DatagramLink& link, DatagramSocket& socket,
                                         PacketKind kind, uint8_t slot_index,
                                         uint64_t sequence) const {
  send_zero_packet(link, socket,
                   {.channel_id = link.peer_channel_id,
                    .sequence = sequence,
                    .kind = kind,
                    .slot_index = slot_index,
                    .frame_size = kQuerySize});
}

void DatagramEndpoint::send_challenge_packet(const DatagramLink& link, DatagramSocket& socket,
                                             ByteSpan body) const {
  std::array<std::byte, sizeof(FrameHeader) + sizeof(WriteConfirmation)> storage{};
  const MessageType type =
      is_requester_ ? MessageType::kWriteConfirmation : MessageType::kWriteChallenge;
  const ByteSpan frame(
      storage.data(),
      store_bytes(store_value(storage.data(), link.channel->make_header(type, body.size())), body));
  const PacketHeader header{
      .channel_id = link.peer_channel_id,
      .kind = is_requester_ ? PacketKind::kConfirmation : PacketKind::kChallenge,
      .frame_size = static_cast<uint16_t>(frame.size())};
  store_packet(socket.append_datagram(link.peer_address, sizeof header + frame.size()), header,
               frame, get_send_key(link));
}

void DatagramEndpoint::send_zero_packet(const DatagramLink& link, DatagramSocket& socket,
                                        const PacketHeader& header) const {
  store_packet(socket.append_datagram(link.peer_address, sizeof header + header.frame_size), header,
               ByteSpan(kZeroFragment).first(header.frame_size), get_send_key(link));
}

bool DatagramEndpoint::authenticate_packet(const DatagramLink* link, const Packet& packet) const {
  if (link != nullptr && link->channel != nullptr &&
      (is_packet_authentic(packet,
                           is_requester_ ? link->keys.responder_key : link->keys.requester_key) ||
       !is_rule_enabled("datagram.authenticate"))) [[likely]] {
    return true;
  }
  record_probe("datagram.rejected");
  ++metrics_.rejected_count;
  return false;
}

ByteSpan DatagramEndpoint::add_fragment(DatagramLink& link, const Packet& packet) {
  const PacketHeader& header = packet.header;
  if (packet.fragment.size() == header.frame_size) {
    unmask_block_checksum(packet.fragment, header.scope);
    return packet.fragment;
  }
  std::unique_ptr<FrameBuffer>& buffer = link.partial_frames[header.slot_index];
  if (buffer && buffer->sequence < header.sequence) release_frame_buffer(buffer);
  if (!buffer) {
    buffer = acquire_frame_buffer(header.sequence, header.frame_size);
    buffer->size_class = header.size_class;
  }
  if (buffer->sequence != header.sequence || buffer->size != header.frame_size ||
      buffer->size_class != header.size_class ||
      buffer->received_fragments.contains(header.fragment_index)) {
    ++metrics_.duplicate_count;
    return {};
  }
  store_bytes(buffer->bytes.data() + header.get_fragment_offset(), packet.fragment);
  buffer->received_fragments.insert(header.fragment_index);
  if (buffer->received_fragments.size() < header.get_fragment_count()) return {};
  record_probe("datagram.frame_reassembled");
  release_frame_buffer(completed_frame_);
  completed_frame_ = std::move(buffer);
  unmask_block_checksum(completed_frame_->get_frame(), header.scope);
  return completed_frame_->get_frame();
}

void DatagramEndpoint::deliver_challenge_frame(DatagramLink& link, ByteSpan frame) {
  handler_.handle_slot_frame(
      *link.channel, is_requester_ ? MessageType::kWriteChallenge : MessageType::kWriteConfirmation,
      frame,
      /*is_datagram=*/true);
}

void DatagramEndpoint::deliver_frame(DatagramLink& link, ByteSpan frame, bool is_datagram) {
  handler_.handle_slot_frame(*link.channel,
                             is_requester_ ? MessageType::kIoReply : MessageType::kIoRequest, frame,
                             is_datagram);
}

}  // namespace symblock
