#include "wire/segment_link.hpp"

#include <algorithm>

#include "wire/channel_state.hpp"

namespace symblock {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// An acknowledgement waits this long, or for this many segments, for a packet that it can join.
constexpr Duration kMaxAckDelay = microseconds(500);
constexpr size_t kMaxUnacknowledgedCount = 8;
// TCP is cheaper for a larger frame or mean batch. The following frames use it too for kBulkTime.
constexpr size_t kMaxFrameSize = size_t{20} << 10;
constexpr size_t kMaxMeanBatchSize = size_t{32} << 10;
constexpr Duration kBulkTime = milliseconds(5);
// The few large batches after a stall leave the mean below kMaxMeanBatchSize.
constexpr size_t kMeanBatchCount = 16;
constexpr size_t kMaxBatchSample = 4 * kMaxMeanBatchSize;
// Records wait up to this time and size for the previous barrier to arrive, and so share a send.
constexpr Duration kMaxHoldTime = microseconds(200);
constexpr size_t kMaxHeldSize = size_t{56} << 10;
// A datagram phase fails if, for this long and four round trips, no segment arrives or the window
// is full.
constexpr Duration kPhaseTimeout = milliseconds(40);
// The pause after a failure. It grows unless the phase has lasted for kMaxBackoff.
constexpr Duration kMinBackoff = milliseconds(4);
constexpr Duration kMaxBackoff = milliseconds(2048);
constexpr int kBackoffFactor = 4;

bool may_hold_frame(MessageType type) {
  return type == MessageType::kMirrorRecord || type == MessageType::kMirrorBarrier ||
         type == MessageType::kSliceProgress;
}

}  // namespace

SegmentLink::SegmentLink(SegmentContext& context, ChannelState& channel)
    : context_(context),
      channel_(channel),
      alarm_(context.reactor.create_alarm([this] { request_output(); })) {}

void SegmentLink::request_output() {
  if (std::exchange(is_output_requested_, true)) return;
  context_.output_channel_ids.push_back(channel_.get_id());
  context_.socket->request_output();
}

std::byte* SegmentLink::try_append_frame(MessageType type, size_t frame_size) {
  request_output();
  batch_size_ += frame_size;
  if (type == MessageType::kMirrorBarrier) {
    mean_batch_size_ -= mean_batch_size_ / kMeanBatchCount;
    mean_batch_size_ += std::min(std::exchange(batch_size_, 0), kMaxBatchSample) / kMeanBatchCount;
  }
  if (frame_size > kMaxFrameSize ||
      (type == MessageType::kMirrorRecord && mean_batch_size_ > kMaxMeanBatchSize)) {
    end_datagram_phase(kBulkTime);
  }
  if (!is_datagram_phase_) return nullptr;
  if (sender_.is_idle()) progress_time_ = context_.reactor.get_time();
  has_unsent_barrier_ |= type == MessageType::kMirrorBarrier;
  has_urgent_frame_ |= !may_hold_frame(type);
  return sender_.append_bytes(frame_size);
}

bool SegmentLink::handle_header(const SegmentHeader& header) {
  if (header.stamp <= newest_stamp_) return false;
  const Timestamp now = context_.reactor.get_time();
  const SegmentSender::AckResult result = sender_.handle_ack(header.ack, now);
  if (result == SegmentSender::AckResult::kInvalid) return false;
  if (result == SegmentSender::AckResult::kProgress) progress_time_ = now;
  newest_stamp_ = header.stamp;
  if (header.kind != PacketKind::kSegmentAck) echoed_stamp_ = header.stamp;
  if (header.kind == PacketKind::kSegmentProbe) request_ack(/*is_urgent=*/true);
  request_output();
  return true;
}

void SegmentLink::request_ack(bool is_urgent) {
  const bool is_due = is_urgent || ++unacknowledged_count_ >= kMaxUnacknowledgedCount;
  ack_time_ =
      std::min(ack_time_, context_.reactor.get_time() + (is_due ? Duration() : kMaxAckDelay));
  request_output();
}

void SegmentLink::produce_output() {
  is_output_requested_ = false;
  channel_.finish_output();
  const Timestamp now = context_.reactor.get_time();
  if (size_class_) max_segment_size_ = get_max_segment_size(*size_class_);
  if (!sender_.is_idle()) check_timeouts(now);
  if (is_datagram_phase_) {
    send_segments(now);
  } else if (size_class_ && !needs_path_search_ && now >= phase_start_time_) {
    start_datagram_phase();
  }
  if (now >= get_probe_time() && is_rule_enabled("segment.probe")) {
    record_probe("segment.probe_sent");
    send_packet(PacketKind::kSegmentProbe, {.stamp = sender_.allocate_stamp(now)});
  }
  if (now >= ack_time_) {
    send_packet(PacketKind::kSegmentAck, {.stamp = sender_.allocate_stamp(now)});
  }
  const Timestamp deadline =
      std::min({ack_time_, get_probe_time(), is_holding(now) ? hold_end_time_ : Timestamp::max()});
  if (deadline == Timestamp::max() || deadline <= now) return alarm_->cancel();
  alarm_->set_deadline(deadline);
}

bool SegmentLink::is_holding(Timestamp now) const {
  const size_t size = sender_.get_unsent_size();
  return size != 0 && size < kMaxHeldSize && !has_urgent_frame_ &&
         now < std::min(hold_end_time_, ack_time_) && !sender_.has_arrived(barrier_segment_number_);
}

void SegmentLink::send_segments(Timestamp now) {
  while (const auto segment = sender_.take_lost_segment(now)) {
    record_probe("segment.retransmitted");
    ++context_.metrics.retransmitted_segment_count;
    send_packet(PacketKind::kSegment, *segment);
  }
  if (is_holding(now)) return record_probe("segment.held");
  while (const auto segment = sender_.take_new_segment(max_segment_size_, now)) {
    send_packet(PacketKind::kSegment, *segment);
    if (sender_.get_unsent_size() != 0) continue;
    has_urgent_frame_ = false;
    if (!std::exchange(has_unsent_barrier_, false)) continue;
    barrier_segment_number_ = segment->number;
    hold_end_time_ = now + kMaxHoldTime;
  }
  // Without segments in flight, the peer waits for the connection, and not for the window.
  const bool is_limited = sender_.get_unsent_size() != 0 && sender_.has_segments_in_flight();
  backlog_time_ = is_limited ? std::min(backlog_time_, now) : Timestamp::max();
}

// The acknowledgement of a probe shows which segments are lost. Probes back off with the silence.
Timestamp SegmentLink::get_probe_time() const {
  if (sender_.is_idle()) return Timestamp::max();
  const Timestamp start_time = std::max(last_send_time_, progress_time_);
  return start_time + std::max(2 * sender_.get_round_trip_time() + kMaxAckDelay,
                               (start_time - progress_time_) / 2);
}

void SegmentLink::check_timeouts(Timestamp now) {
  const Timestamp expired_time = now - kPhaseTimeout - 4 * sender_.get_round_trip_time();
  if (progress_time_ < expired_time) {
    record_probe("segment.progress_timeout");
    needs_path_search_ = true;
  } else if (backlog_time_ < expired_time) {
    record_probe("segment.backlog_timeout");
  } else {
    return;
  }
  if (!is_rule_enabled("segment.fall_back")) return;
  const bool is_repeated = now - phase_start_time_ < kMaxBackoff;
  backoff_ =
      std::clamp(is_repeated ? kBackoffFactor * backoff_ : Duration(), kMinBackoff, kMaxBackoff);
  end_datagram_phase(backoff_);
}

void SegmentLink::start_datagram_phase() {
  is_datagram_phase_ = true;
  phase_start_time_ = context_.reactor.get_time();
  backlog_time_ = Timestamp::max();
  if (is_rule_enabled("segment.await_connection"))
    send_on_connection(sender_.allocate_number(), {});
}

void SegmentLink::end_datagram_phase(Duration connection_time) {
  phase_start_time_ = std::max(phase_start_time_, context_.reactor.get_time() + connection_time);
  if (!std::exchange(is_datagram_phase_, false)) return;
  while (const auto segment = sender_.take_remaining_segment()) {
    record_probe("segment.repeated_on_connection");
    send_on_connection(segment->number, segment->payload);
  }
}

void SegmentLink::send_on_connection(uint64_t number, ByteSpan payload) {
  std::byte* body = channel_.append_internal_frame(MessageType::kSegment,
                                                   sizeof(SegmentFrameHeader) + payload.size());
  store_bytes(store_value(body, SegmentFrameHeader{number}), payload);
}

void SegmentLink::send_packet(PacketKind kind, const SegmentSender::Segment& segment) {
  ack_time_ = Timestamp::max();
  unacknowledged_count_ = 0;
  if (kind != PacketKind::kSegmentAck) last_send_time_ = context_.reactor.get_time();
  const DatagramLink& path = *channel_.requester_link;
  // Only an acknowledgement can precede the peer's kDatagramAccept. The peer then probes.
  if (path.channel == nullptr) return;
  const SegmentHeader header{.channel_id = path.peer_channel_id,
                             .number = segment.number,
                             .kind = kind,
                             .size = static_cast<uint16_t>(segment.payload.size()),
                             .stamp = segment.stamp,
                             .ack = receiver_.make_ack(echoed_stamp_),
                             .block_bytes = segment.block_bytes};
  store_packet(context_.socket->append_datagram(path.peer_address, sizeof header + header.size),
               header, segment.payload, path.keys.requester_key);
}

}  // namespace symblock
