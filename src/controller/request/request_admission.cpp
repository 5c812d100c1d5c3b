#include "controller/request/request_admission.hpp"

#include <algorithm>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

// Replies carry whole blocks, so they can be slightly more than twice their requests' cost.
constexpr size_t kMaxUnsentReplyBytes = 2 * size_t{kMaxConnectionCost} + kMaxFlowCredit;
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(500);
constexpr Duration kMinStallTime = std::chrono::seconds(5);
// A mirror that is silent for longer may have failed, and must not delay other slices.
constexpr uint32_t kMaxCongestedTickCount = 16;
constexpr uint32_t kCongestedBlockCount = kShardBudget / kBlockSize / 2;
constexpr size_t kMapNoticesPerBatch = 8;

bool is_well_formed(const Request& request) {
  const IoRequest& header = request.header;
  if ((header.flags & ~(kIoFua | kIoNeedsCredit | kIoNeedsConnectionCredit | kIoHasBacklog |
                        kIoCancel | kIoCombine | kIoLeader | kIoHasOtherWriters)) != 0)
    return false;
  if ((header.flags & kIoCombine) != 0 && !get_request_range(header).can_combine(header.flags)) {
    return false;
  }
  if (header.length == 0 || header.length > kMaxRequestSize || header.offset > kMaxVolumeSize ||
      header.offset % kSectorSize != 0 || header.length % kSectorSize != 0) {
    return false;
  }
  if (header.operation == IoOperation::kRead || header.operation == IoOperation::kQueryAllocation) {
    return request.payload.empty() && header.offset % kExtentSize + header.length <= kExtentSize;
  }
  if (!request.is_part() && !is_within_window(header.request_id, header.watermark)) return false;
  if (header.operation == IoOperation::kTrim) {
    // A part is whole blocks or lies within one.
    return request.payload.empty() &&
           (!request.is_part() || request.is_aligned() || request.block_count == 1);
  }
  return header.operation == IoOperation::kWrite &&
         request.payload.size() == request.block_count * sizeof(uint32_t) + header.length;
}

bool has_valid_checksums(const Request& request) {
  for (uint32_t index = 0; index < request.block_count; ++index) {
    const ByteSpan fragment = get_block_fragment(request.get_data(), request.header.offset, index);
    if (compute_checksum(fragment) != request.get_checksum(index)) return false;
  }
  return true;
}

int64_t get_microseconds(const Reactor& reactor) {
  return reactor.get_time() / std::chrono::microseconds(1);
}

// Returns the batch's time since `start_microseconds`, modulo 2^31.
uint32_t measure_microseconds(const Reactor& reactor, uint32_t start_microseconds) {
  return (get_microseconds(reactor) - start_microseconds) & INT32_MAX;
}

}  // namespace

ReplyTarget RequestAdmission::make_reply_target(const Channel& channel,
                                                const IoRequest& header) const {
  const bool is_ping = header.operation == IoOperation::kPing;
  const bool is_write = is_mutation(header.operation) || header.operation == IoOperation::kFlush;
  return {.channel_id = channel.get_id(),
          .tag = header.tag,
          .cost = is_ping ? 0 : get_credit_cost(header.operation, header.length),
          .arrival_microseconds = measure_microseconds(context_.reactor, 0),
          .is_write = is_write ? 1U : 0U,
          .volume_id = header.volume_id};
}

bool RequestAdmission::charge_credits(Channel& channel, const ReplyTarget& reply,
                                      const IoRequest& header) {
  auto entry = requesters_.find(channel.get_id());
  if (entry == requesters_.end()) {
    const bool is_host = channel.get_peer().kind == PeerKind::kHost;
    // A request then waits behind the hosts' backlog once, and not again at each hop.
    if (is_host) channel.lower_priority();
    entry = requesters_.emplace(channel.get_id(), Requester{&channel, 0, 0, is_host}).first;
  }
  Requester& requester = entry.value();
  if (!requester.is_host) return true;
  if (channel.get_unsent_size() > kMaxUnsentReplyBytes || (header.flags & kIoLeader) != 0) {
    return false;
  }
  if (reply.cost == 0) return true;
  if (requester.cost >= kMaxConnectionCost) return false;
  ++requester.request_count;
  requester.cost += reply.cost;
  CreditTable& credits = context_.scheduler.get_credits();
  credits.add_request(reply.cost);
  credits.record_volume(header.volume_id);
  bool needs_reply = CreditTable::exceeds_initial_credit(header) &&
                     context_.router.find_volume(header.volume_id) != nullptr &&
                     credits.update_flow(reply, header, requester.cost);
  if ((header.flags & kIoNeedsConnectionCredit) != 0) {
    credits.update_connection(reply.channel_id);
    needs_reply |= requester.cost >= requester.connection_credit &&
                   credits.get_connection_credit(reply.channel_id, requester.cost) > requester.cost;
  }
  if (needs_reply && is_rule_enabled("pending_replies")) {
    record_probe("controller.pending_reply");
    IoReply pending_reply = context_.router.make_reply(reply, IoStatus::kPending);
    add_credits(requester, reply, pending_reply);
    channel.send(MessageType::kIoReply, pending_reply);
  }
  return true;
}

void RequestAdmission::add_credits(Requester& requester, const ReplyTarget& target,
                                   IoReply& reply) {
  const CreditTable& credits = context_.scheduler.get_credits();
  reply.credit = credits.get_credit(target, requester.cost);
  reply.connection_credit = credits.get_connection_credit(target.channel_id, requester.cost);
  requester.connection_credit = reply.connection_credit;
}

size_t RequestAdmission::get_held_bytes(const Channel& channel) const {
  const auto entry = requesters_.find(channel.get_id());
  if (entry == requesters_.end()) return 0;
  // The reply to a partial read carries a whole block.
  return entry->second.cost + size_t{entry->second.request_count} * kBlockSize;
}

IoStatus RequestAdmission::validate_request(const Request& request) {
  if (!is_well_formed(request)) return IoStatus::kInvalid;
  if (request.header.operation == IoOperation::kWrite && !has_valid_checksums(request)) {
    return IoStatus::kChecksumMismatch;
  }
  return IoStatus::kOk;
}

inline void RequestAdmission::record_host_reply(Requester& requester, const ReplyTarget& target,
                                                IoStatus status) {
  --requester.request_count;
  requester.cost -= target.cost;
  context_.scheduler.get_credits().remove_requests(target.cost);
  ShardMetrics& metrics = context_.metrics;
  const uint32_t latency = measure_microseconds(context_.reactor, target.arrival_microseconds);
  metrics.requests.record_request(target.is_write != 0, latency);
  if (target.sample_weight != 0) [[unlikely]] {
    metrics.sampler.push_latency(
        {target.volume_id, static_cast<uint32_t>(target.sample_weight), latency});
  }
  if (requester.old_request_count != 0 &&
      get_microseconds(context_.reactor) - latency <= cutoff_microseconds_) [[unlikely]] {
    --requester.old_request_count;
  }
  if (status == IoStatus::kOk) [[likely]] {
    return;
  }
  if (status == IoStatus::kNoSpace) ++metrics.no_space_request_count;
  if (status == IoStatus::kDataLost) ++metrics.lost_data_request_count;
}

std::byte* RequestAdmission::send_reply(const ReplyTarget& target, IoReply reply,
                                        size_t body_size) {
  const auto entry = requesters_.find(target.channel_id);
  if (entry == requesters_.end()) return nullptr;
  Requester& requester = entry.value();
  requester.needs_map_notice = false;
  if (requester.is_host) {
    if (target.cost != 0) record_host_reply(requester, target, reply.status);
    add_credits(requester, target, reply);
  }
  return store_value(requester.channel->append_reply(target.tag, sizeof(IoReply) + body_size),
                     reply);
}

void RequestAdmission::handle_tick() {
  context_.scheduler.get_credits().set_congested(
      std::ranges::any_of(context_.peer_links, [](const auto& entry) {
        return entry.second->get_unacknowledged_count() > kCongestedBlockCount &&
               entry.second->get_silent_tick_count() < kMaxCongestedTickCount;
      }));
  count_stalled_requests();
}

// Needs no list of requests: it counts those that are unanswered at a cutoff, and advances the
// cutoff once all of them are answered.
void RequestAdmission::count_stalled_requests() {
  const Timestamp now = context_.reactor.get_time();
  if (now < next_stall_check_time_) return;
  next_stall_check_time_ = now + kStallCheckInterval;
  uint64_t old_count = 0;
  for (const auto& [id, requester] : requesters_) {
    // The latency of a request wraps around after 35 minutes.
    old_count += std::min(requester.old_request_count, requester.request_count);
  }
  const bool is_stalled = now - std::chrono::microseconds(cutoff_microseconds_) >= kMinStallTime;
  context_.metrics.stalled_request_count = is_stalled ? old_count : 0;
  if (old_count != 0) return;
  cutoff_microseconds_ = get_microseconds(context_.reactor);
  for (auto entry = requesters_.begin(); entry != requesters_.end(); ++entry) {
    entry.value().old_request_count = entry->second.request_count;
  }
}

void RequestAdmission::handle_close(Channel& channel) {
  const auto entry = requesters_.find(channel.get_id());
  if (entry == requesters_.end()) return;
  context_.scheduler.get_credits().remove_requests(entry->second.cost);
  requesters_.erase(entry);
  context_.has_lost_requester = true;
}

void RequestAdmission::announce_map_to_hosts() {
  unnotified_hosts_.clear();
  for (auto entry = requesters_.begin(); entry != requesters_.end(); ++entry) {
    entry.value().needs_map_notice = true;
    if (entry->second.is_host) unnotified_hosts_.push_back(entry->first);
  }
  // Each shard starts with other hosts.
  if (unnotified_hosts_.empty()) return;
  const uint64_t rotation = context_.reactor.generate_random() % unnotified_hosts_.size();
  std::ranges::rotate(unnotified_hosts_,
                      unnotified_hosts_.begin() + static_cast<ptrdiff_t>(rotation));
}

// Any reply announces the map too, so a busy shard sends few notices.
void RequestAdmission::send_map_notices() {
  for (size_t count = 0; count < kMapNoticesPerBatch && !unnotified_hosts_.empty();) {
    const auto entry = requesters_.find(unnotified_hosts_.back());
    unnotified_hosts_.pop_back();
    if (entry == requesters_.end() || !entry->second.needs_map_notice) continue;
    context_.messenger.announce_map(*entry->second.channel);
    ++count;
  }
  if (!unnotified_hosts_.empty()) context_.request_batch();
}

}  // namespace symblock
