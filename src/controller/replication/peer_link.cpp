#include "controller/replication/peer_link.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

// A connection that ends within kMinSegmentTime of enabling segments pauses them on the next one.
constexpr Duration kMinSegmentTime = std::chrono::seconds(2);
constexpr Duration kMinSegmentPause = std::chrono::milliseconds(250);
constexpr Duration kMaxSegmentPause = std::chrono::seconds(64);

}  // namespace

PeerLink::PeerLink(ShardContext& context, ShardId shard)
    : Link(context.messenger, shard), context_(context) {}

PeerLink::~PeerLink() = default;

void PeerLink::add_waiter(Waiter waiter) {
  waiter.barrier_number = sent_barrier_number_ + 1;
  unacknowledged_block_count_ += waiter.block_count;
  context_.scheduler.add_in_flight(waiter.get_class(), waiter.block_count);
  if (waiter.is_copy) copy_block_count_ += waiter.block_count;
  if (waiters_.full()) waiters_.set_capacity(2 * waiters_.capacity() + 16);
  waiters_.push_back(std::move(waiter));
  request_barrier();
}

PeerLink::Waiter PeerLink::pop_waiter() {
  Waiter waiter = std::move(waiters_.front());
  waiters_.pop_front();
  // A bulk record may be waiting for either of the two counts to fall.
  if (!context_.scheduler.can_send_bulk_record(unacknowledged_block_count_) ||
      waiter.get_class() == WorkClass::kBulk) {
    context_.has_new_space = true;
  }
  unacknowledged_block_count_ -= waiter.block_count;
  context_.scheduler.remove_in_flight(waiter.get_class(), waiter.block_count);
  if (waiter.is_copy) copy_block_count_ -= waiter.block_count;
  return waiter;
}

void PeerLink::request_barrier() {
  if (!std::exchange(is_barrier_requested_, true)) context_.barrier_links.push_back(this);
}

void PeerLink::flush_barrier() {
  is_barrier_requested_ = false;
  if (Channel* channel = get_channel()) {
    if (!segment_start_time_ && channel->is_established() &&
        context_.reactor.get_time() >= segment_pause_end_time_) {
      segment_start_time_ = context_.reactor.get_time();
    }
    if (segment_start_time_) channel->enable_segments();
    channel->send(MessageType::kMirrorBarrier, MirrorBarrier{++sent_barrier_number_});
    sampler.record_request(LinkRequestKind::kMirror, sent_barrier_number_);
  }
}

void PeerLink::await_barrier(BarrierCallback callback) {
  barrier_callbacks_.emplace_back(sent_barrier_number_ + 1, std::move(callback));
  request_barrier();
}

void PeerLink::run_barrier_callbacks(uint64_t barrier_number, IoStatus status) {
  for (; !barrier_callbacks_.empty() && barrier_callbacks_.front().first <= barrier_number;
       barrier_callbacks_.pop_front()) {
    barrier_callbacks_.front().second(status);
  }
}

void PeerLink::send_probe() { request_barrier(); }

std::byte* PeerLink::send_request(MessageType type, IoRequest header, size_t extra_size,
                                  ReplyCallback callback, const ReplyTarget& origin) {
  Channel* channel = get_channel();
  if (channel == nullptr) return nullptr;
  header.tag = next_tag_++;
  const uint32_t cost = std::max(kBlockSize, get_request_cost(header.operation, header.length));
  requests_.emplace(header.tag, PendingRequest{std::move(callback), cost, origin});
  request_bytes_ += cost;
  const size_t body_size = sizeof header + extra_size;
  if (type != MessageType::kIoRequest) {
    return store_value(channel->append_frame(type, body_size), header);
  }
  const size_t reply_size =
      sizeof(IoReply) + get_reply_payload_size(header.operation, header.offset, header.length);
  return store_value(channel->append_request(body_size, reply_size, requests_.size() - 1), header);
}

bool PeerLink::handle_reply(const Message& message) {
  ByteSpan body = message.body;
  if (message.type == MessageType::kMirrorAck) {
    const auto ack = consume_value<MirrorAck>(body);
    if (!ack || ack->barrier_number > sent_barrier_number_ ||
        !context_.router.get_shard_times().merge_times(body)) {
      return false;
    }
    sampler.record_replies(1, ack->barrier_number);
    handle_ack(*ack);
    return true;
  }
  if (message.type == MessageType::kActivateReply) {
    const auto reply = consume_value<Activation>(body);
    if (!reply) return false;
    if (SliceHome* home = context_.slices.find_home(reply->slice_key)) {
      home->get_log().handle_activation_reply(*this, *reply);
    }
    return true;
  }
  if (message.type == MessageType::kShardFlushReply) {
    return context_.flush_coordinator.get_sender().handle_replies(get_shard(), body);
  }
  if (message.type == MessageType::kWriteChallenge) {
    const auto challenge = consume_value<WriteChallenge>(body);
    if (challenge) relay_challenge(*challenge);
    return challenge.has_value();
  }
  const auto reply = consume_value<IoReply>(body);
  // A shard that discards a request returns its tag without having verified it.
  if (message.type != MessageType::kIoReply || !reply || !requests_.contains(reply->tag))
    return false;
  handle_io_reply(*reply, body);
  return true;
}

void PeerLink::handle_ack(const MirrorAck& ack) {
  const bool had_window = has_window();
  acknowledged_barrier_number_ = std::max(acknowledged_barrier_number_, ack.barrier_number);
  window_ = ack.window_block_count;
  is_space_low_ = (ack.flags & kMirrorSpaceLow) != 0;
  max_request_distance_ = ack.max_request_distance;
  copy_window_ = ack.copy_window_block_count;
  const bool needed_destage = std::exchange(needs_destage_, (ack.flags & kMirrorNeedsDestage) != 0);
  if (needs_destage_ && !needed_destage) context_.destage_scheduler.check_pressure();
  while (!waiters_.empty() && waiters_.front().barrier_number <= ack.barrier_number) {
    const Waiter waiter = pop_waiter();
    if (!waiter.home->is_closed()) waiter.home->handle_acknowledgement(*this, waiter);
  }
  run_barrier_callbacks(ack.barrier_number, IoStatus::kOk);
  if (!had_window && has_window()) context_.has_new_space = true;
}

void PeerLink::relay_challenge(const WriteChallenge& challenge) {
  const auto entry = requests_.find(challenge.tag);
  if (entry == requests_.end()) return;
  const auto relay_answer = [this, challenge](PendingChallenge::State state) {
    if (Channel* channel = find_channel()) {
      channel->send(
          MessageType::kWriteConfirmation,
          WriteConfirmation{challenge, state == PendingChallenge::State::kConfirmed ? 1U : 0U});
    }
  };
  PendingRequest& request = entry->second;
  request.challenge =
      std::make_unique<PendingChallenge>(context_, request.origin, challenge.time, relay_answer);
}

void PeerLink::handle_io_reply(const IoReply& reply, ByteSpan body) {
  context_.router.observe_logical_time(reply.logical_time);
  auto entry = requests_.extract(reply.tag);
  if (!entry) return;
  request_bytes_ -= entry.mapped().cost;
  entry.mapped().callback(reply, body);
}

// A mirror closes the connection after a damaged block, and a path may damage only datagrams.
void PeerLink::pause_segments() {
  if (!segment_start_time_) return;
  const Timestamp now = context_.reactor.get_time();
  const bool is_early = now - *std::exchange(segment_start_time_, std::nullopt) < kMinSegmentTime;
  segment_pause_ = is_early && is_rule_enabled("pause_segments_after_close")
                       ? std::clamp(4 * segment_pause_, kMinSegmentPause, kMaxSegmentPause)
                       : Duration::zero();
  segment_pause_end_time_ = now + segment_pause_;
}

void PeerLink::handle_disconnect() {
  pause_segments();
  while (!waiters_.empty()) pop_waiter();
  acknowledged_barrier_number_ = sent_barrier_number_;
  run_barrier_callbacks(UINT64_MAX, IoStatus::kRetry);
  window_ = 0;
  // The peer may have closed the connection because it had no room.
  if (context_.get_map().is_node_up(get_shard().node)) context_.destage_scheduler.check_pressure();
  context_.slices.restart_homes([this](SliceHome& home) { return home.get_log().is_using(*this); });
  context_.flush_coordinator.get_sender().handle_disconnect(get_shard());
  request_bytes_ = 0;
  for (auto& [tag, request] : std::exchange(requests_, {})) {
    request.callback({.status = IoStatus::kRetry}, {});
  }
}

bool PeerLink::is_waiting() const {
  return acknowledged_barrier_number_ < sent_barrier_number_ || !requests_.empty() ||
         context_.flush_coordinator.get_sender().is_waiting_for(get_shard());
}

}  // namespace symblock
