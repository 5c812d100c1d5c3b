#include "controller/durability/space_ledger.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

// A change of the held blocks is reported once it exceeds this fraction of the credit limit.
constexpr uint64_t kReportDivisor = 4;
// Several waiters share a demand, up to this fraction of the largest one that can be granted.
constexpr uint64_t kDemandDivisor = 8;
// The flags that stay valid while the pool shard is unreachable.
constexpr uint32_t kAdmissionFlags =
    kPoolIsFull | kPoolIsRestricted | kPoolExpectsSpace | kPoolCanPurge;

}  // namespace

SpaceReservation::SpaceReservation(SpaceLedger& ledger, SpaceClaims claims)
    : ledger_(ledger), claims_(std::move(claims)) {
  acquire_claims();
}

SpaceReservation::~SpaceReservation() {
  for (size_t index = 0; index < acquired_count_; ++index) {
    const auto& [account, space] = claims_[index];
    account->held -= space;
    // The limit is 0 while a demand is queued in the pool shard, so that demand gets the space.
    // An overdraft is left to handle_reply, which also wakes the parts that wait for its end.
    const auto limit = static_cast<int64_t>(account->report.credit_limit);
    if (returns_credit_ && account->credit >= 0 && account->credit < limit) {
      account->credit =
          std::min(account->credit + static_cast<int64_t>(space.get_block_count()), limit);
    }
    ledger_.schedule_account(*account);
  }
}

void SpaceReservation::take_next_claim() {
  const SpaceClaim& claim = claims_[acquired_count_++];
  claim.account->held += claim.space;
  ledger_.schedule_account(*claim.account);
  hook_.unlink();
  is_demanded_ = false;
}

void SpaceReservation::acquire_claims() {
  for (; !is_acquired(); take_next_claim()) {
    const auto& [account, space] = get_next_claim();
    if (!hook_.is_linked()) account->waiters.push_back(*this);
    if (&account->waiters.front() != this || !account->has_credit(space)) {
      return ledger_.schedule_account(*account);
    }
    account->credit -= static_cast<int64_t>(space.get_block_count());
  }
  wake_owner();
}

void SpaceReservation::force_claims() {
  for (; !is_acquired(); take_next_claim()) get_next_claim().account->reported_held.reset();
}

void SpaceReservation::wake_owner() {
  if (wake_) std::exchange(wake_, nullptr)();
}

SpaceAccount& SpaceLedger::get_account(ShardId shard) {
  const auto [entry, is_new] = accounts_.try_emplace(shard);
  if (is_new) {
    entry->second.shard = shard;
    entry->second.rate.set_max_dirty_age(context_.options.max_dirty_age);
    schedule_account(entry->second);
  }
  return entry->second;
}

AccountList SpaceLedger::list_accounts(const BaseSlice& base) {
  AccountList accounts;
  for (const PoolReplica& replica : base.pool_replicas) {
    if (is_active(replica) || (is_complete(replica) && is_rule_enabled("reserve_in_offline_pool")))
      accounts.push_back(&get_account(replica.shard));
  }
  std::ranges::sort(accounts, {}, &SpaceAccount::shard);
  return accounts;
}

bool SpaceLedger::has_waiters() const {
  return std::ranges::any_of(accounts_,
                             [](const auto& entry) { return !entry.second.waiters.empty(); });
}

void SpaceLedger::set_flags(SpaceAccount& account, uint32_t flags) {
  if (account.needs_destage()) --destaging_account_count_;
  account.report.flags = flags;
  if (account.needs_destage()) ++destaging_account_count_;
}

void SpaceLedger::handle_report(ShardId shard, const PoolReply& reply) {
  if (reply.max_block_count == 0) return;
  SpaceAccount& account = get_account(shard);
  set_flags(account, reply.flags);
  account.report = reply;
  if (account.needs_destage()) context_.destage_scheduler.check_pressure();
  if (reply.tag == 0) account.is_backing_off = false;
  schedule_account(account);
}

void SpaceLedger::handle_disconnect(ShardId shard) {
  SpaceAccount& account = get_account(shard);
  set_flags(account, account.report.flags & kAdmissionFlags);
  account.reported_held.reset();
}

void SpaceLedger::handle_tick() {
  const ClusterMap& map = context_.get_map();
  for (auto& [shard, account] : accounts_) {
    if (map.is_node_up(shard.node)) {
      account.is_backing_off = false;
      if (account.needs_destage() && account.reported_held != account.held) {
        account.reported_held.reset();
      }
      schedule_account(account);
    } else if (std::exchange(account.checked_map_version, map.version) != map.version) {
      set_flags(account, account.report.flags & kAdmissionFlags);
      for (SpaceReservation& waiter : account.waiters) waiter.wake_owner();
    }
  }
}

void SpaceLedger::finish_batch() {
  while (!scheduled_accounts_.empty()) {
    SpaceAccount& account = *scheduled_accounts_.back();
    scheduled_accounts_.pop_back();
    serve_waiters(account);
    if (needs_request(account)) send_request(account);
    account.is_scheduled = false;
  }
}

void SpaceLedger::serve_waiters(SpaceAccount& account) {
  while (!account.waiters.empty()) {
    SpaceReservation& waiter = account.waiters.front();
    const PoolSpace& space = waiter.get_next_claim().space;
    if (!account.may_grant(space)) waiter.wake_owner();
    if (waiter.is_demanded_ || !account.has_credit(space)) return;
    waiter.acquire_claims();
  }
}

bool SpaceLedger::needs_request(const SpaceAccount& account) {
  if (account.is_request_in_flight) return false;
  if (!account.reported_held || account.needs_purge) return !account.is_backing_off;
  const uint64_t limit = account.report.credit_limit;
  const auto [low_count, high_count] =
      std::minmax({account.held.get_block_count(), account.reported_held->get_block_count()});
  if (high_count - low_count > limit / kReportDivisor) return true;
  return !account.is_backing_off && (!account.waiters.empty() || account.has_queued_demand ||
                                     account.credit < static_cast<int64_t>(limit / 2) ||
                                     account.credit > static_cast<int64_t>(2 * limit));
}

PoolSpace SpaceLedger::collect_demand(SpaceAccount& account) {
  PoolSpace demand;
  for (SpaceReservation& waiter : account.waiters) {
    const PoolSpace& space = waiter.get_next_claim().space;
    if (demand != PoolSpace() && demand.get_block_count() + space.get_block_count() >
                                     account.report.max_data_block_count / kDemandDivisor) {
      break;
    }
    demand += space;
    waiter.is_demanded_ = true;
  }
  return demand;
}

void SpaceLedger::send_request(SpaceAccount& account) {
  account.credit = std::min(account.credit, static_cast<int64_t>(account.report.credit_limit));
  const int64_t overdraft = std::max<int64_t>(-account.credit, 0);
  const PoolReserveRequest request{
      .held = account.held,
      .credit = static_cast<uint64_t>(account.credit + overdraft),
      .demand = collect_demand(account),
      .inherited_block_count = account.inherited_block_count,
      .needs_purge = std::exchange(account.needs_purge, false) ? 1U : 0U};
  const auto finish_request = [=, this, &account](PoolStatus status, ByteSpan body) {
    handle_reply(account, request, overdraft, status, body);
  };
  account.reported_held = account.held;
  account.is_request_in_flight = true;
  if (!context_.pool.send_reservation(account.shard, request, finish_request)) {
    finish_request(PoolStatus::kUnavailable, {});
  }
}

void SpaceLedger::handle_reply(SpaceAccount& account, const PoolReserveRequest& request,
                               int64_t overdraft, PoolStatus status, ByteSpan body) {
  const auto added_credit = consume_value<uint64_t>(body);
  const bool is_granted = added_credit && status == PoolStatus::kOk;
  account.is_request_in_flight = false;
  account.has_queued_demand = !is_granted;
  account.is_backing_off =
      !is_granted || (*added_credit == 0 && overdraft == 0 && request.demand == PoolSpace());
  if (added_credit) {
    // `held` has included the overdraft.
    account.credit += static_cast<int64_t>(*added_credit) + overdraft;
    account.inherited_block_count -= request.inherited_block_count;
    if (is_granted && account.reported_held) *account.reported_held += request.demand;
    context_.has_new_space |= overdraft != 0;
  } else {
    account.reported_held.reset();
  }
  for (auto next = account.waiters.begin(); next != account.waiters.end() && next->is_demanded_;) {
    SpaceReservation& waiter = *next++;
    waiter.is_demanded_ = false;
    if (!is_granted) continue;
    waiter.take_next_claim();
    waiter.acquire_claims();
  }
  schedule_account(account);
}

}  // namespace symblock
