#include "wire/datagram_requester.hpp"

#include "base/prefetch.hpp"
#include "base/resource_shortage.hpp"
#include "base/test_hooks.hpp"
#include "wire/channel_state.hpp"

namespace symblock {
namespace {

constexpr size_t kSocketBufferSize = size_t{2} << 20;
// A late request gets queries, at ages that grow by the back-off factor. It is retransmitted only
// after a loss report or the last timeout, because retransmissions prolong a shard's backlog
// (journal/datagram-transport.md).
constexpr Duration kMinTimeout = std::chrono::milliseconds(4);
constexpr Duration kMaxTimeout = std::chrono::milliseconds(100);
constexpr int kQueryBackoffShift = 2;
constexpr uint8_t kMaxQueryCount = 2;
// Beyond this latency, requests use TCP. The datagrams' queue at either end then stays far below
// kMaxTimeout, at which each would be retransmitted (journal/overload.md).
constexpr Duration kMaxDatagramLatency = kMaxTimeout / 4;
constexpr uint8_t kMaxLateCount = 2;  // One late reply may be due to a loss.
// Requests on TCP wait in the shard's kernel, and share receives and sends. That is cheaper than
// datagrams beyond this many requests per connection.
constexpr float kMaxMeanDepth = 3;
constexpr float kDepthSampleWeight = 0.25;
// The interval between rounds of probes doubles up to 256 times this.
constexpr Duration kMinProbeInterval = std::chrono::milliseconds(16);
constexpr uint8_t kMaxProbeDoublingCount = 8;
// The path is reported as blocked once this many rounds have had no reply, which takes 0.5 s.
constexpr uint8_t kBlockedRoundCount = 5;
// The path is probed again after this many timeouts, since it may have stopped carrying a size.
constexpr uint8_t kMaxTimeoutCount = 4;

}  // namespace

DatagramRequester::Link* DatagramRequester::find_link(const ChannelState* channel) {
  return channel != nullptr ? static_cast<Link*>(channel->requester_link.get()) : nullptr;
}

Duration DatagramRequester::get_timeout(const Link& link, uint8_t query_count) {
  const Duration first_timeout = std::max(2 * link.peak_latency, kMinTimeout);
  return std::min(first_timeout * (1 << kQueryBackoffShift * query_count), kMaxTimeout);
}

DatagramSocket* DatagramRequester::get_or_open_socket(bool is_ipv6) {
  std::unique_ptr<DatagramSocket>& socket = sockets_[is_ipv6 ? 1 : 0];
  if (socket) return socket.get();
  auto result =
      reactor_.open_datagram_socket({.is_ipv6 = is_ipv6}, kSocketBufferSize, socket_handler_);
  if (!result) {
    report_resource_shortage(result.error().code, "open a UDP socket");
    return nullptr;
  }
  socket = std::move(*result);
  socket->set_input_expected(timed_count_ != 0);
  max_timed_count_ = get_frame_capacity(*socket);
  return socket.get();
}

void DatagramRequester::add_link(ChannelState& channel, const Endpoint& endpoint) {
  auto link = std::make_unique<Link>();
  if (const Result<DatagramAddress> address = reactor_.make_datagram_address(endpoint)) {
    link->peer_address = *address;
    channel.send(MessageType::kDatagramOffer, DatagramSetup{channel.get_id()});
  }
  channel.requester_link = std::move(link);
}

void DatagramRequester::prefetch_link(const ChannelState& channel) {
  prefetch_object(find_link(&channel));
}

void DatagramRequester::remove_link(ChannelState& channel) {
  if (Link* link = find_link(&channel)) {
    link->timed_slots.for_each_index([&](uint8_t index) { stop_timing(*link, index); });
  }
  channel.requester_link.reset();
}

bool DatagramRequester::handle_accept(ChannelState& channel, ByteSpan body) {
  Link* link = find_link(&channel);
  const auto setup = consume_value<DatagramSetup>(body);
  if (link == nullptr || link->channel != nullptr || !setup) return false;
  initialize_link(*link, channel, *setup);
  start_path_search(*link);
  return true;
}

void DatagramRequester::start_path_search(Link& link) {
  link.credit = 0;
  link.probe_round_count = 0;
  link.timeout_count = 0;
  link.search_sequence = link.last_sequence + 1;
  request_probes(link);
}

// Only requests trigger further rounds, so an idle channel needs no timer.
void DatagramRequester::request_probes(Link& link) {
  if (link.credit == 0 && link.probe_round_count == kBlockedRoundCount) {
    record_probe("datagram.path_blocked");
    report_path(link, /*is_blocked=*/true);
  }
  link.next_probe_time = reactor_.get_time() + kMinProbeInterval * (1 << link.probe_round_count);
  if (link.probe_round_count < kMaxProbeDoublingCount) ++link.probe_round_count;
  link.socket = get_or_open_socket(link.peer_address.is_ipv6);
  if (link.socket == nullptr) return;
  link.needs_probe = true;
  request_output(link, *link.socket);
}

void DatagramRequester::request_due_probes(Link& link) {
  if (link.next_probe_time != Timestamp::max() && reactor_.get_time() >= link.next_probe_time) {
    request_probes(link);
  }
}

std::optional<uint8_t> DatagramRequester::probe_path(ChannelState& channel, bool is_in_doubt) {
  Link& link = *find_link(&channel);
  if (is_in_doubt) start_path_search(link);
  request_due_probes(link);
  return link.credit != 0 ? std::optional(link.size_class) : std::nullopt;
}

// In ascending size, and after the requests, so that a probe beyond the MTU is lost alone.
void DatagramRequester::send_probes(Link& link) {
  ++link.last_sequence;
  for (size_t size_class = link.credit == 0 ? 0 : link.size_class + 1;
       size_class < kMaxFragmentSizes.size(); ++size_class) {
    send_probe_packet(link, *link.socket, link.last_sequence, size_class);
  }
}

void DatagramRequester::handle_probe_reply(Link& link, const PacketHeader& header) {
  if (header.sequence < link.search_sequence ||
      (link.credit != 0 && header.size_class <= link.size_class)) {
    ++get_metrics().duplicate_count;
    return;
  }
  link.size_class = header.size_class;
  link.credit = header.credit;
  if (link.size_class + 1 == kMaxFragmentSizes.size()) link.next_probe_time = Timestamp::max();
  report_path(link, /*is_blocked=*/false);
}

void DatagramRequester::report_path(Link& link, bool is_blocked) {
  if (std::exchange(link.is_reported_as_blocked, is_blocked) == is_blocked) return;
  link.channel->send(MessageType::kDatagramReport, DatagramReport{is_blocked ? 1U : 0U});
}

std::byte* DatagramRequester::try_append_request(ChannelState& channel, size_t body_size,
                                                 bool is_small, size_t outstanding_count) {
  Link& link = *find_link(&channel);
  request_due_probes(link);
  if (link.credit == 0) return nullptr;
  request_output(link, *link.socket);
  const auto depth = static_cast<float>(std::min<size_t>(outstanding_count, kDatagramSlotCount));
  link.mean_depth += kDepthSampleWeight * (depth - link.mean_depth);
  const auto index = static_cast<uint8_t>(std::countr_one(link.busy_slots.bits));
  if (!is_small || outstanding_count >= link.credit ||
      (outstanding_count != 0 && link.mean_depth > kMaxMeanDepth && !link.has_own_backlog) ||
      index == kDatagramSlotCount) {
    link.has_stream_output = true;
    return nullptr;
  }
  link.query_counts[index] = 0;
  link.busy_slots.insert(index);
  link.slots[index].sequence = ++link.last_sequence;
  return append_slot_frame(link, index, body_size);
}

bool DatagramRequester::try_send_confirmation(ChannelState& channel,
                                              const WriteConfirmation& confirmation) {
  const Link* link = find_link(&channel);
  if (link == nullptr || link->credit == 0 || link->socket == nullptr) return false;
  send_challenge_packet(*link, *link->socket, get_value_bytes(confirmation));
  return true;
}

void DatagramRequester::produce_output() {
  const Timestamp now = reactor_.get_time();
  while (DatagramLink* output_link = take_output_link()) {
    auto& link = static_cast<Link&>(*output_link);
    link.unsent_slots.for_each_index([&](uint8_t index) { link.send_times[index] = now; });
    link.has_stream_output |= timed_count_ + link.unsent_slots.size() > max_timed_count_ ||
                              link.peak_latency == kMaxTimeout ||
                              (link.late_count == kMaxLateCount && !link.has_own_backlog &&
                               is_rule_enabled("datagram.limit_latency"));
    if (const IndexSet slots = send_unsent_frames(link, *link.socket); !slots.empty()) {
      if (link.timed_slots.empty()) timed_links_.push_back(link);
      link.timed_slots.bits |= slots.bits;
      if (timed_count_ == 0) set_input_expected(true);
      timed_count_ += slots.size();
      get_metrics().sent_request_count += slots.size();
      advance_alarm(now + get_timeout(link, /*query_count=*/0));
    }
    if (std::exchange(link.needs_probe, false)) send_probes(link);
  }
}

void DatagramRequester::handle_packet(ChannelState* channel, const Packet& packet) {
  Link* link = find_link(channel);
  if (!authenticate_packet(link, packet)) return;
  const PacketHeader& header = packet.header;
  if (header.kind == PacketKind::kProbeReply) return handle_probe_reply(*link, header);
  // A replay gets an answer that is true at that time, like the original.
  if (header.kind == PacketKind::kChallenge) return deliver_challenge_frame(*link, packet.fragment);
  if (!is_awaited(*link, header.slot_index, header.sequence)) {
    record_probe("datagram.duplicate_reply");
    ++get_metrics().duplicate_count;
    return;
  }
  if (header.kind == PacketKind::kLossReport) return handle_loss_report(*link, header.slot_index);
  const ByteSpan frame = add_fragment(*link, packet);
  if (frame.empty()) return;
  if (link->credit != 0) link->credit = header.credit;
  link->has_own_backlog = link->socket != nullptr && link->socket->has_backlog();
  finish_request(*link, header.slot_index);
  deliver_frame(*link, frame, /*is_datagram=*/true);
}

void DatagramRequester::handle_loss_report(Link& link, uint8_t slot_index) {
  if (!link.timed_slots.contains(slot_index)) return;
  retransmit_request(link, slot_index, RetransmissionCause::kLoss);
  // The time until now says nothing about the shard's latency.
  link.send_times[slot_index] = reactor_.get_time();
}

bool DatagramRequester::handle_stream_reply(ChannelState& channel, ByteSpan body) {
  Link* link = find_link(&channel);
  const auto header = consume_value<SlotHeader>(body);
  if (link == nullptr || !header || header->slot_index >= kDatagramSlotCount) return false;
  if (is_awaited(*link, header->slot_index, header->sequence)) {
    finish_request(*link, header->slot_index);
    deliver_frame(*link, body, /*is_datagram=*/false);
  }
  return true;
}

bool DatagramRequester::is_awaited(const Link& link, uint8_t slot_index, uint64_t sequence) {
  return link.busy_slots.contains(slot_index) && !link.unsent_slots.contains(slot_index) &&
         link.slots[slot_index].sequence == sequence;
}

// The latency of a retransmitted request counts too, so timeouts double while a shard is slow.
void DatagramRequester::finish_request(Link& link, uint8_t slot_index) {
  const Duration latency = std::min(reactor_.get_time() - link.send_times[slot_index], kMaxTimeout);
  link.peak_latency = std::max(latency, link.peak_latency - link.peak_latency / 8);
  link.late_count = static_cast<uint8_t>(std::clamp<int>(
      link.late_count + (latency >= kMaxDatagramLatency ? 1 : -1), 0, kMaxLateCount));
  link.busy_slots.erase(slot_index);
  release_sent_frame(link, slot_index);
  stop_timing(link, slot_index);
}

void DatagramRequester::stop_timing(Link& link, uint8_t slot_index) {
  if (!link.timed_slots.erase(slot_index)) return;
  if (link.timed_slots.empty()) link.timer_hook.unlink();
  if (--timed_count_ != 0) return;
  set_input_expected(false);
  alarm_time_ = Timestamp::max();
  alarm_->cancel();
}

void DatagramRequester::set_input_expected(bool is_expected) {
  for (const std::unique_ptr<DatagramSocket>& socket : sockets_) {
    if (socket) socket->set_input_expected(is_expected);
  }
}

void DatagramRequester::advance_alarm(Timestamp deadline) {
  if (deadline >= alarm_time_) return;
  alarm_time_ = deadline;
  alarm_->set_deadline(deadline);
}

void DatagramRequester::handle_alarm() {
  alarm_time_ = Timestamp::max();
  for (auto entry = timed_links_.begin(); entry != timed_links_.end();) {
    Link& link = *entry++;
    link.timed_slots.for_each_index([&](uint8_t index) { check_request(link, index); });
  }
}

void DatagramRequester::check_request(Link& link, uint8_t slot_index) {
  const Duration age = reactor_.get_time() - link.send_times[slot_index];
  if (age >= get_timeout(link, kMaxQueryCount)) {
    return retransmit_request(link, slot_index, RetransmissionCause::kTimeout);
  }
  uint8_t& query_count = link.query_counts[slot_index];
  // With a backlog, the reply may be in this host's own socket.
  if (age >= get_timeout(link, query_count) && !link.socket->has_backlog()) {
    send_query_packet(link, *link.socket, PacketKind::kQuery, slot_index,
                      link.slots[slot_index].sequence);
  }
  while (age >= get_timeout(link, query_count)) ++query_count;
  advance_alarm(link.send_times[slot_index] + get_timeout(link, query_count));
}

void DatagramRequester::retransmit_request(Link& link, uint8_t slot_index,
                                           RetransmissionCause cause) {
  if (!is_rule_enabled("datagram.retransmit")) return;
  record_probe("datagram.request_retransmitted");
  send_on_stream(link, slot_index, cause);
  stop_timing(link, slot_index);
  // Requests that were outstanding together count as one timeout.
  if (link.send_times[slot_index] < link.last_timeout_time) return;
  link.last_timeout_time = reactor_.get_time();
  if (++link.timeout_count == kMaxTimeoutCount) start_path_search(link);
}

}  // namespace symblock
