#include "controller/request/memory_budget.hpp"

#include <algorithm>
#include <vector>

#include "base/test_hooks.hpp"
#include "controller/request/challenge_table.hpp"

namespace symblock {
namespace {

// In MiB, by MemoryClass. Two of the largest writes fit, so that one can arrive beside the other.
constexpr std::array<uint64_t, kMemoryClassCount> kClassLimits{8, 8, 32, 36, 16, 64, 16, 16};
// Beyond this, a connection gets only one ticket.
constexpr size_t kMaxTicketCount = 65536;
// What a connection may have in transfer and still get memory from the second half of a class, so
// that a slow network does not hold all of it.
constexpr uint64_t kMaxTransferSize = kMaxFlowCredit;
// The unread replies of MemoryClass::kNone that a connection may have while that class is full.
constexpr uint32_t kMaxExcessOutputSize = 2 * kPingPaddingSize;
// A connection is stalled if it transfers less than kMinProgressSize in this many ticks. A host
// with tickets sends pings more often than that.
constexpr uint32_t kTransferTimeoutTickCount = 100;
constexpr uint64_t kMinProgressSize = uint64_t{64} * 1024;
// A full class is stalled if no request of it ends in this many ticks.
constexpr uint32_t kStallTickCount = 10;
constexpr uint32_t kStalledVolumeTickCount = 100;
// A refused part returns after one tick, and a forwarded request after its host's back-off.
constexpr uint32_t kPriorityTickCount = 50;
// Its payload is sent again too, which gets one more tick for each such size.
constexpr uint32_t kPrioritySizePerTick = 256 * 1024;

// IoRequest::timeout_count grows with the latency of the host.
uint32_t get_priority_tick_count(const IoRequest& header, uint32_t size) {
  return (kPriorityTickCount << std::min<uint32_t>(header.timeout_count,
                                                   ChallengeTable::kMaxTimeoutCount)) +
         size / kPrioritySizePerTick;
}

}  // namespace

MemoryBudget::MemoryBudget(MemoryBudgetHandler& handler, uint32_t divisor) : handler_(handler) {
  for (size_t index = 0; index < kMemoryClassCount; ++index) {
    pools_[index].limit = (kClassLimits[index] << 20) / (index == 0 ? 1 : divisor);
    pools_[index].shared_size = pools_[index].limit / 2;
  }
  if (is_rule_enabled("leave_memory_for_largest_request")) {
    Pool& pool = get_pool(MemoryClass::kForwarded);
    pool.shared_size = pool.limit - kMaxRequestSize / divisor;
    // `divisor` does not shorten the parts.
    Pool& parts = get_pool(MemoryClass::kPart);
    parts.shared_size =
        std::min(parts.shared_size, parts.limit - std::min<uint64_t>(parts.limit, kExtentSize));
  }
  // A reservation holds its memory for a round trip, and a small request for far less. With all of
  // the class reserved, every request would become a ticket, and those would reserve it again.
  for (const MemoryClass memory_class : {MemoryClass::kSmallRead, MemoryClass::kSmallWrite}) {
    get_pool(memory_class).max_reserved_size = get_pool(memory_class).limit / 4;
  }
}

uint64_t MemoryBudget::get_used_size() const {
  uint64_t size = 0;
  for (const Pool& pool : pools_) size += pool.used_size;
  return size;
}

bool MemoryBudget::Pool::has_space(uint32_t size) const {
  return used_size + size <= limit || used_size == 0 || !is_rule_enabled("bound_memory");
}

bool MemoryBudget::is_transfer_limited(const Pool& pool, const MemoryAccount& account,
                                       uint32_t size) {
  return account.transfer_size >= kMaxTransferSize && pool.exceeds_shared_size(size) &&
         account.channel.get_peer().kind == PeerKind::kHost && is_rule_enabled("bound_memory") &&
         is_rule_enabled("limit_transfers");
}

bool MemoryBudget::is_volume_limited(const Pool& pool, VolumeId volume_id, uint32_t size) {
  return pool.exceeds_shared_size(size) && pool.used_size != 0 &&
         pool.stalled_volumes.contains(volume_id);
}

bool MemoryBudget::can_admit_above_shared_size(Pool& pool, const MemoryAccount& account,
                                               uint32_t size, const IoRequest& header) {
  if (is_volume_limited(pool, header.volume_id, size) || is_transfer_limited(pool, account, size)) {
    return false;
  }
  const bool must_yield = pool.priority_tick_count != 0 &&
                          header.logical_time > pool.priority_time &&
                          pool.exceeds_shared_size(size) &&
                          (pool.used_size != 0 || is_rule_enabled("keep_empty_class_for_oldest"));
  const bool can_admit = !must_yield && pool.has_space(size) &&
                         (!pool.is_blocked || !is_rule_enabled("admit_in_turn"));
  pool.was_full |= !can_admit;
  if (account.channel.get_peer().kind != PeerKind::kHost && !must_yield &&
      is_rule_enabled("admit_oldest_peer_request")) {
    pool.priority_time = header.logical_time;
    pool.priority_tick_count = can_admit ? 0 : get_priority_tick_count(header, size);
  }
  return can_admit;
}

bool MemoryBudget::try_add_ticket(MemoryAccount& account, const ReplyTarget& reply,
                                  Reservation reservation, uint32_t weight) {
  Pool& pool = get_pool(reservation.memory_class);
  if ((ticket_count_ >= kMaxTicketCount && !account.tickets.empty()) ||
      is_volume_limited(pool, reply.volume_id, reservation.size)) {
    return false;
  }
  record_probe("controller.ticket_added");
  Ticket& ticket = tickets_.acquire();
  ticket.account = &account;
  ticket.reply = reply;
  ticket.reservation = reservation;
  ticket.reservation.has_waited = 1;
  account.tickets.push_back(ticket);
  pool.tickets.push(ticket, weight);
  pool.is_blocked = true;
  ++ticket_count_;
  return true;
}

bool MemoryBudget::try_take_memory(MemoryAccount& account, const Reservation& reservation,
                                   MemoryAccount::Stage stage) {
  const auto index = static_cast<size_t>(reservation.memory_class);
  if (index >= kMemoryClassCount || reservation.size == 0 ||
      account.sizes[index][stage] < reservation.size) {
    return false;
  }
  remove_memory(account, reservation.memory_class, stage, reservation.size);
  record_progress(account);
  return true;
}

void MemoryBudget::start_transfer(MemoryAccount& account) {
  transferring_accounts_.push_back(account);
  record_progress(account);
}

void MemoryBudget::record_progress(MemoryAccount& account) const {
  account.progress_tick = tick_;
  account.received_size = account.channel.get_received_size();
  account.sent_size = 0;
}

// Replies count until a measurement shows that they have left. The unsent bytes are attributed to
// the classes with the largest replies first.
bool MemoryBudget::measure_output(MemoryAccount& account) {
  size_t unsent_size = account.channel.get_unsent_size();
  const bool has_output = unsent_size != 0;
  for (size_t index = kMemoryClassCount; index-- != 0;) {
    const uint32_t output_size = account.sizes[index][kOutput];
    const auto kept_size = static_cast<uint32_t>(std::min<size_t>(output_size, unsent_size));
    unsent_size -= kept_size;
    if (kept_size == output_size) continue;
    remove_memory(account, static_cast<MemoryClass>(index), kOutput, output_size - kept_size);
    account.sent_size += output_size - kept_size;
  }
  return has_output;
}

bool MemoryBudget::measure_excess_output(MemoryAccount& account) {
  measure_output(account);
  return !get_pool(MemoryClass::kNone).has_space(0) &&
         account.sizes[static_cast<size_t>(MemoryClass::kNone)][kOutput] > kMaxExcessOutputSize;
}

void MemoryBudget::measure_outputs() {
  for (auto entry = sending_accounts_.begin(); entry != sending_accounts_.end();) {
    MemoryAccount& account = *entry++;
    if (!measure_output(account)) account.output_hook.unlink();
    if (account.transfer_size == 0) account.transfer_hook.unlink();
  }
}

void MemoryBudget::close_account(MemoryAccount& account) {
  for (size_t index = 0; index < kMemoryClassCount; ++index) {
    const auto& sizes = account.sizes[index];
    pools_[index].used_size -= uint64_t{sizes[kReserved]} + sizes[kInput] + sizes[kOutput];
    pools_[index].reserved_size -= sizes[kReserved];
    pools_[index].closed_size += sizes[kAdmitted];
  }
  has_closed_tickets_ |= !account.tickets.empty();
  account.tickets.clear_and_dispose([](Ticket* ticket) { ticket->account = nullptr; });
}

void MemoryBudget::finish_batch() {
  if (ticket_count_ == 0 &&
      std::ranges::none_of(pools_, [](const Pool& pool) { return pool.exceeds_shared_size(0); })) {
    return;
  }
  measure_outputs();
  for (Pool& pool : pools_) {
    pool.is_blocked = !serve_tickets(pool);
    pool.was_full |= pool.is_blocked || !pool.tickets.empty();
  }
}

// A host that has stopped would hold its reservations until the timeout, each in turn.
bool MemoryBudget::is_ticket_valid(const Pool& pool, const Ticket& ticket) const {
  return ticket.account != nullptr &&
         (tick_ - ticket.account->request_tick < kTransferTimeoutTickCount ||
          !is_rule_enabled("skip_silent_hosts")) &&
         !is_volume_limited(pool, ticket.reply.volume_id, ticket.reservation.size);
}

// Returns false if a ticket waits for space.
bool MemoryBudget::serve_tickets(Pool& pool) {
  const auto must_postpone = [&](const Ticket& ticket) {
    return is_ticket_valid(pool, ticket) &&
           is_transfer_limited(pool, *ticket.account, ticket.reservation.size);
  };
  const auto lacks_space = [&](const Ticket& ticket) {
    return is_ticket_valid(pool, ticket) && !pool.has_space(ticket.reservation.size);
  };
  const auto serve_ticket = [&](Ticket& ticket) {
    finish_ticket(ticket, is_ticket_valid(pool, ticket) ? IoStatus::kReserved : IoStatus::kRetry);
  };
  for (auto entry = pool.postponed_tickets.begin(); entry != pool.postponed_tickets.end();) {
    TicketQueue& queue = entry->second;
    while (!queue.empty() && !must_postpone(queue.front())) {
      if (lacks_space(queue.front())) return false;
      serve_ticket(queue.front());
    }
    entry = queue.empty() ? pool.postponed_tickets.erase(entry) : std::next(entry);
  }
  while (!pool.tickets.empty()) {
    if (const Ticket& ticket = pool.tickets.front(); must_postpone(ticket)) {
      pool.postponed_tickets[ticket.reply.channel_id].push_back(pool.tickets.pop());
    } else if (lacks_space(ticket)) {
      return false;
    } else if (is_ticket_valid(pool, ticket) && pool.reserved_size >= pool.max_reserved_size &&
               is_rule_enabled("limit_small_reservations")) {
      break;
    } else {
      serve_ticket(pool.tickets.pop());
    }
  }
  return true;
}

void MemoryBudget::finish_ticket(Ticket& ticket, IoStatus status) {
  if (status == IoStatus::kReserved) {
    add_memory(*ticket.account, ticket.reservation.memory_class, kReserved,
               ticket.reservation.size);
  }
  if (ticket.account != nullptr) handler_.answer_ticket(ticket, status);
  ticket.queue_hook.unlink();
  ticket.account_hook.unlink();
  tickets_.release(ticket);
  --ticket_count_;
}

void MemoryBudget::drop_closed_tickets() {
  for (Pool& pool : pools_) {
    pool.tickets.for_each_item([this](Ticket& ticket) {
      if (ticket.account == nullptr) finish_ticket(ticket, IoStatus::kRetry);
    });
    pool.is_blocked &= !pool.tickets.empty();
  }
}

void MemoryBudget::handle_tick() {
  ++tick_;
  measure_outputs();
  transferring_accounts_.remove_if(
      [](const MemoryAccount& account) { return account.transfer_size == 0; });
  close_stalled_channels();
  if (tick_ % kTransferTimeoutTickCount == 0 && std::exchange(has_closed_tickets_, false)) {
    drop_closed_tickets();
  }
  for (size_t index = 0; index < kMemoryClassCount; ++index) {
    Pool& pool = pools_[index];
    pool.used_size -= std::exchange(pool.closed_size, 0);
    if (pool.priority_tick_count != 0) --pool.priority_tick_count;
    std::erase_if(pool.stalled_volumes, [&](const auto& entry) { return entry.second == tick_; });
    if (!std::exchange(pool.was_full, false)) {
      pool.progress_tick = tick_;
    } else if (tick_ - pool.progress_tick >= kStallTickCount) {
      pool.progress_tick = tick_;
      if (is_rule_enabled("release_blocked_writes")) handler_.release_blocked_writes();
      return_waiting_requests(static_cast<MemoryClass>(index));
    }
  }
}

void MemoryBudget::close_stalled_channels() {
  for (MemoryAccount& account : transferring_accounts_) {
    if (account.channel.get_received_size() - account.received_size + account.sent_size >=
        kMinProgressSize) {
      record_progress(account);
    }
    if (tick_ - account.progress_tick < kTransferTimeoutTickCount ||
        account.channel.get_peer().kind != PeerKind::kHost ||
        !is_rule_enabled("close_stalled_transfers")) {
      continue;
    }
    for (size_t index = 0; index < kMemoryClassCount; ++index) {
      const auto& sizes = account.sizes[index];
      if (pools_[index].was_full && (sizes[kReserved] | sizes[kInput] | sizes[kOutput]) != 0) {
        record_progress(account);
        handler_.close_stalled_channel(account.channel);
        break;
      }
    }
  }
}

// The oldest keep their positions, in case that they are only slow.
void MemoryBudget::return_waiting_requests(MemoryClass memory_class) {
  if (!is_rule_enabled("return_stalled_requests")) return;
  std::vector<Request*> requests;
  handler_.for_each_waiting_request([&](Request& request) {
    if (static_cast<MemoryClass>(request.reply.memory_class) == memory_class) {
      requests.push_back(&request);
    }
  });
  std::ranges::sort(requests, {}, &Request::arrival_number);
  Pool& pool = get_pool(memory_class);
  uint64_t waiting_size = 0;
  for (Request* request : requests) {
    waiting_size += get_request_size(memory_class, request->reply.cost);
    if (waiting_size <= pool.shared_size) continue;
    record_probe("controller.stalled_request_returned");
    pool.stalled_volumes[request->header.volume_id] = tick_ + kStalledVolumeTickCount;
    handler_.return_request(*request);
  }
}

}  // namespace symblock
