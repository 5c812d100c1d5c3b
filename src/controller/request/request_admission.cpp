#include "controller/request/request_admission.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/held_writes.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "wire/write_lookup.hpp"

namespace symblock {
namespace {

constexpr uint32_t kReplyFrameSize = sizeof(ChecksummedHeader) + sizeof(IoReply);
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(500);
constexpr Duration kMinStallTime = std::chrono::seconds(5);
// A mirror that is silent for longer may have failed, and must not delay other slices.
constexpr uint32_t kMaxCongestedTickCount = 16;
constexpr uint32_t kCongestedBlockCount = kShardBudget / kBlockSize / 2;
constexpr size_t kMapNoticesPerBatch = 8;

bool is_well_formed(const Request& request) {
  const IoRequest& header = request.header;
  if (request.is_inherited() &&
      (header.flags != kIoInherited || header.cut_version == 0 || request.is_part())) {
    return false;
  }
  if ((header.flags &
       ~(kIoInherited | kIoNeedsReservation | kIoHasReservation | kIoFua | kIoNeedsCredit |
         kIoNeedsConnectionCredit | kIoHasBacklog | kIoCancel | kIoCombine | kIoLeader |
         kIoHasOtherWriters | kIoWasThrottled | kIoLookup)) != 0)
    return false;
  if ((header.flags & kIoLookup) != 0 &&
      (header.operation != IoOperation::kTrim || (header.flags & kIoCancel) == 0)) {
    return false;
  }
  if ((header.flags & kIoCombine) != 0 && !get_request_range(header).can_combine(header.flags)) {
    return false;
  }
  const bool lacks_payload = (header.flags & kIoNeedsReservation) != 0;
  if (lacks_payload && header.operation != IoOperation::kWrite) return false;
  if (header.length == 0 || header.length > kMaxRequestSize || header.offset > kMaxVolumeSize ||
      header.offset % kSectorSize != 0 || header.length % kSectorSize != 0) {
    return false;
  }
  if (header.operation == IoOperation::kRead || header.operation == IoOperation::kQueryAllocation) {
    return request.payload.empty() && header.offset % kExtentSize + header.length <= kExtentSize;
  }
  if (header.cut_version != 0) return false;
  if (!request.is_part() && !is_within_window(header.request_id, header.watermark)) return false;
  if (header.operation == IoOperation::kTrim) {
    // A part is whole blocks or lies within one.
    return request.payload.empty() &&
           (!request.is_part() || request.is_aligned() || request.block_count == 1);
  }
  return header.operation == IoOperation::kWrite &&
         request.payload.size() ==
             (lacks_payload ? 0 : request.block_count * sizeof(uint32_t) + header.length);
}

Reservation make_reservation(const IoRequest& header, bool is_host, bool is_part) {
  using enum MemoryClass;
  const uint32_t cost = get_credit_cost(header.operation, header.length);
  const bool is_bulk = cost > kMaxSmallBlockCount * kBlockSize;
  MemoryClass memory_class = is_bulk ? kBulkRead : kSmallRead;
  if (is_part) {
    // An intent has one part at a time, so IntentBudget bounds those without a payload.
    memory_class = header.operation == IoOperation::kWrite ? kPart : kNone;
  } else if (header.operation == IoOperation::kListExtents) {
    memory_class = kNone;  // ListingQueue has its own bound, and reads must not wait behind it.
  } else if (header.operation == IoOperation::kFlush) {
    memory_class = kFlush;
  } else if (!is_host) {
    // ParentReader has its own bound, and forwarded requests wait for its reads.
    memory_class = (header.flags & kIoInherited) != 0 ? kNone : kForwarded;
  } else if (is_mutation(header.operation)) {
    memory_class = is_bulk ? kBulkWrite : kSmallWrite;
  }
  return {MemoryBudget::get_request_size(memory_class, cost), memory_class};
}

// Whether the frame has no more than the write's data, its checksums and the headers.
bool is_write_frame(const IoRequest& header, size_t body_size) {
  return header.operation == IoOperation::kWrite &&
         body_size <= size_t{header.length} + header.length / kSectorSize + kSectorSize;
}

bool is_fetching(const Request& request) {
  return request.fetch_hook.is_linked() && request.fetch.state == Fetch::State::kInFlight &&
         is_rule_enabled("release_fetching_requests");
}

int64_t get_microseconds(const Reactor& reactor) {
  return reactor.get_time() / std::chrono::microseconds(1);
}

// Returns the batch's time since `start_microseconds`, modulo 2^31.
uint32_t measure_microseconds(const Reactor& reactor, uint32_t start_microseconds) {
  return (get_microseconds(reactor) - start_microseconds) & INT32_MAX;
}

}  // namespace

RequestAdmission::RequestAdmission(ShardContext& context)
    : context_(context), budget_(*this, context.options.memory_divisor) {}

Requester& RequestAdmission::get_or_add_requester(Channel& channel) {
  auto entry = requesters_.find(channel.get_id());
  if (entry == requesters_.end()) [[unlikely]] {
    const bool is_host = channel.get_peer().kind == PeerKind::kHost;
    // A request then waits behind the hosts' backlog once, and not again at each hop.
    if (is_host) channel.lower_priority();
    Requester requester{.account = std::make_unique<MemoryAccount>(channel), .is_host = is_host};
    entry = requesters_.emplace(channel.get_id(), std::move(requester)).first;
  }
  budget_.record_request(*entry->second.account);
  return entry.value();
}

ReplyTarget RequestAdmission::make_reply_target(const Channel& channel,
                                                const IoRequest& header) const {
  const bool is_write = is_mutation(header.operation) || header.operation == IoOperation::kFlush;
  return {.channel_id = channel.get_id(),
          .tag = header.tag,
          .arrival_microseconds = measure_microseconds(context_.reactor, 0),
          .is_write = is_write ? 1U : 0U,
          .volume_id = header.volume_id};
}

bool RequestAdmission::has_write_grant(const Channel& channel, const FrameHeader& frame,
                                       const IoRequest& header) const {
  const AccessTable& access = context_.router.get_access_table();
  const HostId host_id = channel.get_peer().host_id;
  return host_id == 0 || !is_rule_enabled("check_before_charge") ||
         (access.is_session_of(header.session_id, host_id) &&
          access.check_request(header.session_id, header.volume_id, true, frame.map_version,
                               header.open_version) == IoStatus::kOk);
}

// The header may be damaged or of a newer map, so it decides nothing final: the host learns of an
// error when it asks for a reservation. A damaged tag closes the connection.
bool RequestAdmission::accept_large_request(Channel& channel, const FrameHeader& frame,
                                            const IoRequest& header) {
  const Requester& requester = get_or_add_requester(channel);
  MemoryAccount& account = *requester.account;
  const Reservation reservation =
      make_reservation(header, requester.is_host, frame.type == MessageType::kPartRequest);
  if (is_write_frame(header, frame.body_size) &&
      (((header.flags & kIoHasReservation) != 0 &&
        budget_.try_take_memory(account, reservation, MemoryBudget::kReserved)) ||
       ((!requester.is_host || has_write_grant(channel, frame, header)) &&
        budget_.can_admit(account, reservation, header)))) {
    budget_.add_memory(account, reservation.memory_class, MemoryBudget::kInput, reservation.size);
    return true;
  }
  record_probe("controller.payload_discarded");
  // New requests are then younger than this one, which gives it priority in MemoryBudget.
  if (!requester.is_host) context_.router.advance_logical_time();
  context_.router.send_reply(make_reply_target(channel, header),
                             requester.is_host ? IoStatus::kNeedsReservation : IoStatus::kRetry);
  if (requester.is_host && budget_.has_excess_output(account)) close_stalled_channel(channel);
  return false;
}

RequestArrival RequestAdmission::receive_request(Channel& channel, const Message& message,
                                                 const IoRequest& header) {
  Requester& requester = get_or_add_requester(channel);
  MemoryAccount& account = *requester.account;
  const bool claims_reservation = (header.flags & kIoHasReservation) != 0;
  bool has_memory = false;
  if (message.body.size() > kMaxUnreservedBodySize) {
    has_memory = budget_.try_take_memory(
        account,
        make_reservation(header, requester.is_host, message.type == MessageType::kPartRequest),
        MemoryBudget::kInput);
  } else if (claims_reservation) [[unlikely]] {
    has_memory = budget_.try_take_memory(account, make_reservation(header, true, false),
                                         MemoryBudget::kReserved);
  }
  // A request with a reservation replaces one that the connection's credit has allowed.
  if (requester.is_host &&
      ((header.flags & (kIoLeader | kIoInherited)) != 0 || budget_.has_excess_output(account) ||
       (requester.cost >= kMaxConnectionCost && header.operation != IoOperation::kPing &&
        !(has_memory && claims_reservation)))) [[unlikely]] {
    return {};
  }
  return {&requester, make_reply_target(channel, header), has_memory};
}

IoStatus RequestAdmission::check_request(const Request& request) const {
  if (!is_well_formed(request)) return IoStatus::kInvalid;
  // The home repeats these checks at each attempt, since the map may change while a request waits.
  if (request.is_part() || request.is_inherited() || !is_rule_enabled("check_before_charge"))
    return IoStatus::kOk;
  const RequestRouter& router = context_.router;
  if (const IoStatus status = router.check_permission(request); status != IoStatus::kOk) {
    return status;
  }
  const auto* volume = router.find_volume(request.header.volume_id);
  if (volume == nullptr || volume->is_deleted) return IoStatus::kNoVolume;
  return request.header.offset + request.header.length > volume->size ? IoStatus::kOutOfRange
                                                                      : IoStatus::kOk;
}

bool RequestAdmission::admit_request(Request& request, RequestArrival& arrival) {
  if (const IoStatus status = check_request(request); status != IoStatus::kOk) [[unlikely]] {
    context_.router.send_reply(arrival.reply, status);
    return false;
  }
  if (!charge_request(request.header, arrival, request.is_part())) return false;
  request.reply = arrival.reply;
  request.header.flags &= ~kIoHasReservation;
  return true;
}

bool RequestAdmission::charge_request(const IoRequest& header, RequestArrival& arrival,
                                      bool is_part) {
  Requester& requester = *arrival.requester;
  MemoryAccount& account = *requester.account;
  ReplyTarget& reply = arrival.reply;
  reply.cost = get_credit_cost(header.operation, header.length);
  if (requester.is_host) charge_credits(requester, reply, header);
  const Reservation reservation = make_reservation(header, requester.is_host, is_part);
  if (reservation.memory_class == MemoryClass::kNone) return true;
  if (!arrival.has_memory && !budget_.can_admit(account, reservation, header)) [[unlikely]] {
    // Another shard keeps no payload to send again, so its host or its intent repeats the request.
    const uint32_t weight = context_.scheduler.get_credits().get_weight(header.volume_id);
    if (!requester.is_host || !budget_.try_add_ticket(account, reply, reservation, weight)) {
      record_probe("controller.request_not_admitted");
      if (!requester.is_host) context_.router.advance_logical_time();
      context_.router.send_reply(reply, IoStatus::kRetry);
    }
    return false;
  }
  if ((header.flags & kIoNeedsReservation) != 0 && header.operation == IoOperation::kWrite)
      [[unlikely]] {
    budget_.add_memory(account, reservation.memory_class, MemoryBudget::kReserved,
                       reservation.size);
    send_reservation(reply, reservation);
    return false;
  }
  budget_.add_memory(account, reservation.memory_class, MemoryBudget::kAdmitted, reservation.size);
  reply.memory_class = static_cast<uint32_t>(reservation.memory_class);
  return true;
}

void RequestAdmission::send_reservation(const ReplyTarget& target, const Reservation& reservation) {
  store_value(context_.router.send_reply(target, IoStatus::kReserved, sizeof reservation),
              reservation);
}

bool RequestAdmission::cancel_reservation(Channel& channel, ByteSpan body) {
  record_probe("controller.reservation_cancelled");
  const auto reservation = consume_value<Reservation>(body);
  return reservation && budget_.try_take_memory(*get_or_add_requester(channel).account,
                                                *reservation, MemoryBudget::kReserved);
}

void RequestAdmission::answer_ticket(const Ticket& ticket, IoStatus status) {
  if (status == IoStatus::kReserved) return send_reservation(ticket.reply, ticket.reservation);
  context_.router.send_reply(ticket.reply, status);
}

void RequestAdmission::close_stalled_channel(Channel& channel) {
  record_probe("controller.stalled_host_closed");
  if (log_limiter_.try_acquire(context_.reactor.get_time())) {
    spdlog::warn(
        "closing a connection of host {:?}, whose transfers have stalled while other requests wait "
        "for memory",
        channel.get_peer().name);
  }
  context_.messenger.close(channel);
}

void RequestAdmission::for_each_waiting_request(const std::function<void(Request&)>& visit) {
  context_.scheduler.for_each_deferred_request(visit);
  context_.write_throttle.for_each_deferred_request(visit);
  context_.router.for_each_unforwarded_request(visit);
  for (Request& request : context_.router.get_requests()) {
    if (request.age_hook.is_linked() || (request.hold && HeldWrites::is_suspended(request)) ||
        (is_fetching(request) && request.is_read_only())) {
      visit(request);
    }
  }
}

// It then counts as disconnected, and so its queue drops it.
void RequestAdmission::return_request(Request& request) {
  context_.router.send_reply(std::exchange(request.reply, {}), IoStatus::kRetry);
  context_.has_lost_requester = true;
}

void RequestAdmission::release_blocked_writes() {
  context_.pool.mark_overdue_operations();
  // A write that reads its edge blocks may still take effect, so it cannot be returned.
  for (Request& request : context_.router.get_requests()) {
    if (is_fetching(request) && !request.is_read_only() &&
        context_.pool.has_overdue_read(request.key)) {
      set_memory_class(request.reply, MemoryClass::kNone);
    }
  }
  for (SliceHome* home : context_.slices.get_homes()) home->release_blocked_writes();
}

void RequestAdmission::set_memory_class(ReplyTarget& target, MemoryClass memory_class) {
  const auto old_class = static_cast<MemoryClass>(target.memory_class);
  if (old_class == MemoryClass::kNone || old_class == memory_class || !is_connected(target)) return;
  MemoryAccount& account = *requesters_.at(target.channel_id).account;
  budget_.remove_memory(account, old_class, MemoryBudget::kAdmitted,
                        MemoryBudget::get_request_size(old_class, target.cost));
  target.memory_class = static_cast<uint32_t>(memory_class);
  if (memory_class == MemoryClass::kNone) return;
  budget_.add_memory(account, memory_class, MemoryBudget::kAdmitted,
                     MemoryBudget::get_request_size(memory_class, target.cost));
}

void RequestAdmission::charge_credits(Requester& requester, const ReplyTarget& reply,
                                      const IoRequest& header) {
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
    requester.account->channel.send(MessageType::kIoReply, pending_reply);
    budget_.add_memory(*requester.account, MemoryClass::kNone, MemoryBudget::kOutput,
                       kReplyFrameSize);
  }
}

void RequestAdmission::add_credits(Requester& requester, const ReplyTarget& target,
                                   IoReply& reply) {
  const CreditTable& credits = context_.scheduler.get_credits();
  reply.credit = credits.get_credit(target, requester.cost);
  reply.connection_credit = credits.get_connection_credit(target.channel_id, requester.cost);
  requester.connection_credit = reply.connection_credit;
}

inline void RequestAdmission::record_host_reply(Requester& requester, const ReplyTarget& target,
                                                IoStatus status) {
  --requester.request_count;
  requester.cost -= target.cost;
  context_.scheduler.get_credits().remove_requests(target.cost);
  ShardMetrics& metrics = context_.metrics;
  const uint32_t latency = measure_microseconds(context_.reactor, target.arrival_microseconds);
  if (status != IoStatus::kReserved) metrics.requests.record_request(target.is_write != 0, latency);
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
  MemoryAccount& account = *requester.account;
  const auto memory_class = static_cast<MemoryClass>(target.memory_class);
  if (memory_class != MemoryClass::kNone) {
    budget_.remove_memory(account, memory_class, MemoryBudget::kAdmitted,
                          MemoryBudget::get_request_size(memory_class, target.cost));
  }
  // Of a connection's concurrent requests, only the last one's reply needs the other shards' times.
  ShardTimes& times = context_.router.get_shard_times();
  const bool has_times = requester.is_host && requester.request_count == 0 &&
                         target.is_write != 0 && reply.status == IoStatus::kOk && body_size == 0 &&
                         is_rule_enabled("relay_shard_times");
  if (has_times) body_size = times.get_encoded_size();
  std::byte* body =
      store_value(account.channel.append_reply(target.tag, sizeof(IoReply) + body_size), reply);
  // A datagram has left by the end of the batch, and each charged account costs a visit at the
  // tick.
  if (account.channel.get_unsent_size() != 0) {
    // A short reply has no paid memory: it would keep the next full-size request from fitting.
    budget_.add_memory(account, body_size < kBlockSize ? MemoryClass::kNone : memory_class,
                       MemoryBudget::kOutput, kReplyFrameSize + static_cast<uint32_t>(body_size));
  }
  if (has_times) times.encode_times(body);
  return body;
}

void RequestAdmission::finish_batch() {
  budget_.finish_batch();
  if (!unnotified_hosts_.empty()) send_map_notices();
}

void RequestAdmission::handle_tick() {
  budget_.handle_tick();
  context_.metrics.admitted_bytes = budget_.get_used_size();
  context_.metrics.unadmitted_request_count = budget_.get_ticket_count();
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
  budget_.close_account(*entry->second.account);
  context_.has_lost_requester |= !entry->second.is_host || entry->second.request_count != 0;
  requesters_.erase(entry);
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
    context_.messenger.announce_map(entry->second.account->channel);
    ++count;
  }
  if (!unnotified_hosts_.empty()) context_.request_batch();
}

}  // namespace symblock
