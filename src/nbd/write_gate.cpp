#include "nbd/write_gate.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"

namespace symblock::nbd {
namespace {

constexpr size_t kMaxIntervalCount = 1024;
constexpr Duration kFastPollInterval = std::chrono::microseconds(200);
constexpr uint32_t kFastPollCount = 50;
constexpr Duration kSlowPollInterval = std::chrono::milliseconds(10);
// Linux delays the acknowledgement of one short segment by 40 ms, but not that of two.
constexpr uint32_t kMaxProbeCount = 2;

Request& pop_request(std::deque<Request*>& requests) {
  Request& request = *requests.front();
  requests.pop_front();
  return request;
}

void limit_interval_count(auto& intervals) {
  if (intervals.iterative_size() > kMaxIntervalCount) intervals.add(boost::icl::hull(intervals));
}

bool has_fua_flag(const Request* request) { return (request->header.flags & kFlagFua) != 0; }

}  // namespace

WriteGate::WriteGate(Reactor& reactor, Connection& socket, const Attachment& attachment,
                     WriteOrder& order, BarrierRequester& requester, RequestList& requests,
                     Handler& handler)
    : reactor_(reactor),
      socket_(socket),
      attachment_id_(attachment.id),
      volume_id_(attachment.volume_id),
      order_(order),
      requester_(requester),
      requests_(requests),
      handler_(handler),
      needs_first_check_(requester.has_remote_siblings(volume_id_)),
      listener_(reactor, [this] { handle_barrier_release(); }) {
  order_.set_announcement_handler(std::bind_front(&WriteGate::handle_announcement, this));
}

bool WriteGate::has_overlap(const IntervalSet& intervals, const Request& request) {
  const uint64_t offset = request.header.offset;
  return boost::icl::intersects(intervals, Interval(offset, offset + request.header.length));
}

bool WriteGate::needs_check(const Request& request) const {
  return needs_first_check_ || has_overlap(announced_intervals_, request) ||
         has_overlap(checked_intervals_, request);
}

void WriteGate::add_write(Request& request) {
  // A local sibling that loses its session becomes a remote one, so the order of the tests matters.
  request.is_active_write = !is_rule_enabled("nbd.order_closed_connection") ||
                            (batch_.empty() && queued_.empty() && !needs_check(request) &&
                             !order_.has_siblings() && !requester_.has_remote_siblings(volume_id_));
  if (request.is_active_write) return handler_.submit_request(request);
  queued_.push_back(&request);
}

std::vector<WriteRange> WriteGate::list_batch_ranges() const {
  std::vector<WriteRange> ranges;
  ranges.reserve(batch_.size());
  for (const Request* request : batch_) {
    ranges.push_back({request->header.offset, request->header.length});
  }
  return ranges;
}

void WriteGate::announce_writes() {
  if (stage_ != Stage::kIdle || queued_.empty()) return;
  while (!queued_.empty() && batch_.size() < kMaxBarrierRangeCount) {
    batch_.push_back(&pop_request(queued_));
  }
  stage_ = Stage::kLocalAnnouncement;
  order_.announce_writes(list_batch_ranges(), listener_.create_barrier());
}

void WriteGate::handle_announcement(std::span<const WriteRange> ranges, const Barrier& barrier) {
  IntervalSet intervals;
  for (const auto& [offset, length] : ranges) intervals.add(Interval(offset, offset + length));
  for (Request& request : requests_) {
    if (request.is_active_write && has_overlap(intervals, request)) {
      request.held_barriers.push_back(barrier);
    }
  }
  announced_intervals_ += intervals;
  limit_interval_count(announced_intervals_);
}

void WriteGate::handle_barrier_release() {
  if (stage_ == Stage::kRemoteAnnouncement || !requester_.has_remote_siblings(volume_id_)) {
    return activate_batch();
  }
  stage_ = Stage::kRemoteAnnouncement;
  requester_.announce_writes({.attachment_id = attachment_id_,
                              .volume_id = volume_id_,
                              .sequence = ++announcement_count_,
                              .ranges = list_batch_ranges()},
                             listener_.create_barrier());
}

void WriteGate::activate_batch() {
  for (const Request* request : batch_) {
    if (request->is_overtaken && has_overlap(announced_intervals_, *request)) {
      return handler_.revoke_connection();
    }
  }
  // A submission can close the connection.
  while (!batch_.empty()) {
    Request& request = pop_request(batch_);
    request.is_active_write = true;
    if (needs_check(request)) {
      unchecked_.push_back(&request);
    } else {
      handler_.submit_request(request);
    }
  }
  stage_ = Stage::kIdle;
  announce_writes();
  // A check without a probe starts again, so that one probe covers the new writes too.
  if (checked_.empty() || probe_count_ == 0) start_check();
}

void WriteGate::start_check() {
  if (unchecked_.empty()) return;
  record_probe("nbd.client_checked");
  if (checked_.empty()) stall_start_time_ = reactor_.get_time();
  while (!unchecked_.empty()) checked_.push_back(&pop_request(unchecked_));
  if (!order_.is_next_command_overtaken() && std::ranges::none_of(batch_, &Request::is_overtaken) &&
      std::ranges::none_of(queued_, &Request::is_overtaken)) {
    checked_intervals_ += std::exchange(announced_intervals_, {});
    limit_interval_count(checked_intervals_);
  }
  poll_count_ = 0;
  probe_count_ = 0;
  socket_.start_peer_check();
  poll_client();
}

void WriteGate::poll_client() {
  const PeerState state = socket_.poll_peer_check();
  is_half_closed_ = state == PeerState::kHalfClosed;
  if (state == PeerState::kOpen || (is_half_closed_ && is_disconnecting_)) {
    return finish_check();
  }
  // An unreachable client keeps its connection while it delays nobody. After a half-close, the
  // unread input may still end with NBD_CMD_DISC.
  const auto is_awaited = [](const Request* request) { return !request->held_barriers.empty(); };
  const bool is_delaying = order_.holds_barrier() || std::ranges::any_of(checked_, is_awaited) ||
                           std::ranges::any_of(unchecked_, is_awaited);
  if (state == PeerState::kUnconfirmed && (probe_count_ == 0 || !is_delaying)) {
    stall_start_time_ = reactor_.get_time();
  }
  if (state == PeerState::kClosed ||
      reactor_.get_time() - stall_start_time_ >= kClientStallTimeout) {
    return handler_.revoke_connection();
  }
  if (state == PeerState::kUnconfirmed && probe_count_ < kMaxProbeCount) {
    // FUA writes may wait for the pool, so the last probe is reserved for a batch with a plain
    // write, whose reply permits new probes.
    if (handler_.send_probe(std::ranges::all_of(checked_, has_fua_flag) ? 1 : 0)) ++probe_count_;
  }
  if (poll_count_ == 0 || poll_count_ == kFastPollCount) {
    poll_timer_ = reactor_.add_timer(poll_count_ == 0 ? kFastPollInterval : kSlowPollInterval,
                                     [this] { poll_client(); });
  }
  ++poll_count_;
}

void WriteGate::finish_check() {
  poll_timer_.reset();
  checked_intervals_.clear();
  needs_first_check_ = false;
  for (Request* request : std::exchange(unchecked_, {})) {
    (needs_check(*request) ? unchecked_ : checked_).push_back(request);
  }
  // A submission can close the connection.
  while (!checked_.empty()) handler_.submit_request(pop_request(checked_));
  start_check();
}

void WriteGate::close() {
  listener_.cancel();
  poll_timer_.reset();
  for (auto* requests : {&checked_, &unchecked_, &batch_, &queued_}) {
    while (!requests->empty()) handler_.drop_request(pop_request(*requests));
  }
}

}  // namespace symblock::nbd
