#include "wire/datagram_responder.hpp"

#include "base/prefetch.hpp"
#include "base/test_hooks.hpp"
#include "wire/channel_state.hpp"
#include "wire/io_messages.hpp"

namespace symblock {
namespace {

// About 30 ms of the requests that a shard can serve.
constexpr size_t kResponderBufferSize = size_t{16} << 20;
// Few requesters use their whole credit at once, and an overflow costs only retransmissions.
constexpr size_t kOvercommitFactor = 4;
constexpr size_t kMinCredit = 2;

}  // namespace

DatagramResponder::Link* DatagramResponder::find_link(const ChannelState* channel) {
  return channel != nullptr ? static_cast<Link*>(channel->responder_link.get()) : nullptr;
}

Result<void> DatagramResponder::open_socket(Reactor& reactor, const Endpoint& endpoint,
                                            DatagramHandler& handler) {
  SYMBLOCK_CHECK(socket_ == nullptr);
  return reactor.make_datagram_address(endpoint)
      .and_then([&](const DatagramAddress& address) {
        return reactor.open_datagram_socket(address, kResponderBufferSize, handler);
      })
      .map([&](std::unique_ptr<DatagramSocket> socket) {
        socket_ = std::move(socket);
        update_credit();
      });
}

void DatagramResponder::update_credit() {
  if (socket_ == nullptr || link_count_ == 0) return;
  const size_t share = kOvercommitFactor * get_frame_capacity(*socket_) / link_count_;
  set_credit(std::clamp<size_t>(share, kMinCredit, kDatagramSlotCount));
}

bool DatagramResponder::handle_offer(ChannelState& channel, ByteSpan body) {
  const auto setup = consume_value<DatagramSetup>(body);
  if (channel.responder_link != nullptr || !setup) return false;
  channel.responder_link = std::make_unique<Link>();
  initialize_link(*channel.responder_link, channel, *setup);
  ++link_count_;
  update_credit();
  channel.send(MessageType::kDatagramAccept, DatagramSetup{channel.get_id()});
  return true;
}

void DatagramResponder::prefetch_link(const ChannelState& channel) {
  prefetch_object(find_link(&channel));
}

void DatagramResponder::remove_link(ChannelState& channel) {
  Link* link = find_link(&channel);
  if (link == nullptr) return;
  set_blocked(*link, false);
  channel.responder_link.reset();
  --link_count_;
  update_credit();
}

bool DatagramResponder::handle_report(ChannelState& channel, ByteSpan body) {
  Link* link = find_link(&channel);
  const auto report = consume_value<DatagramReport>(body);
  if (link == nullptr || !report) return false;
  set_blocked(*link, report->is_blocked != 0);
  return true;
}

void DatagramResponder::set_blocked(Link& link, bool is_blocked) {
  if (std::exchange(link.is_blocked, is_blocked)) --get_metrics().blocked_channel_count;
  if (is_blocked) ++get_metrics().blocked_channel_count;
}

void DatagramResponder::handle_packet(ChannelState* channel, const Packet& packet,
                                      const DatagramAddress& source) {
  Link* link = socket_ != nullptr ? find_link(channel) : nullptr;
  if (!authenticate_packet(link, packet)) return;
  const PacketHeader& header = packet.header;
  if (header.kind == PacketKind::kProbe) return handle_probe(*link, header, source);
  if (header.kind == PacketKind::kQuery) return handle_query(*link, header, source);
  // It names one challenge, so a replay has no further effect.
  if (header.kind == PacketKind::kConfirmation)
    return deliver_challenge_frame(*link, packet.fragment);
  if (link->busy_slots.contains(header.slot_index) ||
      (header.sequence <= link->slots[header.slot_index].sequence &&
       is_rule_enabled("datagram.reject_replay"))) {
    record_probe("datagram.duplicate_request");
    ++get_metrics().duplicate_count;
    return;
  }
  const ByteSpan frame = add_fragment(*link, packet);
  if (frame.empty()) return;
  link->size_class = header.size_class;
  release_acknowledged_replies(*link, header);
  ++get_metrics().received_request_count;
  start_request(*link, header.slot_index, header.sequence, frame, /*is_datagram=*/true);
}

// Only the first probe of a new round sets the address for replies, so a replay cannot.
void DatagramResponder::handle_probe(Link& link, const PacketHeader& header,
                                     const DatagramAddress& source) {
  if (header.sequence > link.probe_sequence) {
    link.probe_sequence = header.sequence;
    link.probed_size_classes = {};
    link.peer_address = source;
  }
  if (header.sequence < link.probe_sequence || source != link.peer_address ||
      link.probed_size_classes.contains(header.size_class)) {
    ++get_metrics().duplicate_count;
    return;
  }
  link.probed_size_classes.insert(header.size_class);
  send_probe_packet(link, *socket_, header.sequence, header.size_class);
}

// Changes no state, so a replay is harmless.
void DatagramResponder::handle_query(const Link& link, const PacketHeader& header,
                                     const DatagramAddress& source) {
  const uint8_t index = header.slot_index;
  // Behind a backlog, the query was probably sent before the reply.
  const bool is_reply_lost = header.sequence == link.slots[index].sequence &&
                             link.answered_slots.contains(index) &&
                             !link.unsent_slots.contains(index) && !socket_->has_backlog();
  const bool is_request_lost = header.sequence > link.slots[index].sequence;
  if (source != link.peer_address || !(is_request_lost || is_reply_lost)) return;
  record_probe("datagram.loss_reported");
  send_query_packet(link, *socket_, PacketKind::kLossReport, index, header.sequence);
}

void DatagramResponder::release_acknowledged_replies(Link& link, const PacketHeader& header) {
  const IndexSet idle_slots{static_cast<uint8_t>(link.answered_slots.bits & ~header.busy_slots)};
  idle_slots.for_each_index([&](uint8_t index) {
    if (link.slots[index].sequence < header.sequence) release_reply(link, index);
  });
}

void DatagramResponder::release_reply(Link& link, uint8_t slot_index) {
  link.answered_slots.erase(slot_index);
  link.unsent_slots.erase(slot_index);
  release_sent_frame(link, slot_index);
}

bool DatagramResponder::handle_stream_request(ChannelState& channel, ByteSpan body) {
  Link* link = find_link(&channel);
  const auto header = consume_value<SlotHeader>(body);
  if (link == nullptr || !header || header->slot_index >= kDatagramSlotCount) return false;
  const RetransmissionCause cause = header->retransmission_cause;
  if (cause != RetransmissionCause::kNone) ++get_metrics().retransmission_count;
  const auto index = static_cast<uint8_t>(header->slot_index);
  const DatagramLink::Slot& slot = link->slots[index];
  if (header->sequence < slot.sequence) return true;
  // A loss report can overtake a reply on the stream, whose frame is no longer kept.
  if (cause == RetransmissionCause::kLoss &&
      (header->sequence > slot.sequence || slot.sent != nullptr)) {
    ++get_metrics().loss_count;
  }
  if (header->sequence > slot.sequence) {
    if (link->busy_slots.contains(index)) return false;
    start_request(*link, index, header->sequence, body, /*is_datagram=*/false);
  } else if (link->busy_slots.contains(index)) {
    record_probe("datagram.pending_request_repeated");
    link->stream_slots.insert(index);
  } else if (slot.sent != nullptr) {
    record_probe("datagram.reply_retransmitted");
    send_on_stream(*link, index, cause);
  }
  return true;
}

void DatagramResponder::start_request(Link& link, uint8_t slot_index, uint64_t sequence,
                                      ByteSpan frame, bool is_datagram) {
  release_reply(link, slot_index);
  link.slots[slot_index].sequence = sequence;
  link.busy_slots.insert(slot_index);
  if (!is_datagram || link.probe_sequence == 0) link.stream_slots.insert(slot_index);
  ByteSpan body = frame.subspan(std::min(frame.size(), sizeof(FrameHeader)));
  link.tags[slot_index] = consume_value<uint64_t>(body).value_or(0);
  deliver_frame(link, frame, is_datagram);
}

std::byte* DatagramResponder::try_append_reply(ChannelState& channel, uint64_t tag,
                                               size_t body_size) {
  Link& link = *find_link(&channel);
  uint8_t slot_index = kDatagramSlotCount;
  link.busy_slots.for_each_index([&](uint8_t index) {
    if (link.tags[index] == tag) slot_index = index;
  });
  if (slot_index == kDatagramSlotCount) {
    link.has_stream_output = !link.unsent_slots.empty();
    return nullptr;
  }
  link.busy_slots.erase(slot_index);
  if (link.stream_slots.erase(slot_index) || body_size > kMaxDatagramBodySize) {
    return store_value(append_stream_frame(link, slot_index, sizeof(FrameHeader) + body_size,
                                           RetransmissionCause::kNone),
                       channel.make_header(MessageType::kIoReply, body_size));
  }
  link.answered_slots.insert(slot_index);
  request_output(link, *socket_);
  return append_slot_frame(link, slot_index, body_size);
}

// A requester without an outstanding datagram reads its socket later than its connection.
bool DatagramResponder::try_send_challenge(ChannelState& channel, const WriteChallenge& challenge,
                                           bool has_backlog) {
  const Link* link = socket_ != nullptr ? find_link(&channel) : nullptr;
  if (link == nullptr || link->probe_sequence == 0 || link->is_blocked) return false;
  bool is_datagram_request = false;
  link->busy_slots.for_each_index([&](uint8_t index) {
    is_datagram_request |=
        link->tags[index] == challenge.tag && !link->stream_slots.contains(index);
  });
  if (!is_datagram_request && !has_backlog) return false;
  send_challenge_packet(*link, *socket_, get_value_bytes(challenge));
  return true;
}

void DatagramResponder::produce_output() {
  while (DatagramLink* link = take_output_link()) send_unsent_frames(*link, *socket_);
}

}  // namespace symblock
