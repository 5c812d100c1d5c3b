#include "pool/reservation_table.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {
namespace {

// Reservations stop growing at this share of the reservable blocks, because the index pages of the
// new blocks lower the usable space too.
constexpr uint64_t kSoftLimitPercent = 75;
// Homes destage above this share of the soft limit.
constexpr uint64_t kDestagePercent = 75;
// In failure timeouts. A new home has reported its dirty blocks by then, or is unresponsive.
constexpr int kOrphanTimeoutFactor = 2;
// Far above any cache, and low enough that no sum overflows.
constexpr uint64_t kMaxReportedBlockCount = uint64_t{1} << 40;

}  // namespace

bool ReservationTable::handle_request(const RequestOrigin& origin, ByteSpan body) {
  const auto request = consume_value<PoolReserveRequest>(body);
  if (!request || std::max({request->held.data_block_count, request->held.payload_block_count,
                            request->credit, request->demand.data_block_count,
                            request->demand.payload_block_count}) > kMaxReportedBlockCount) {
    return false;
  }
  if (!context_.is_serving || !context_.get_map().is_node_up(origin.sender.node)) {
    context_.send_reply(origin, PoolStatus::kStale);
    return true;
  }
  if (is_rule_enabled("pool.transfer_reservations")) {
    orphaned_block_count_ -= std::min(orphaned_block_count_, request->inherited_block_count);
  }
  Reservation reservation{request->held, request->credit};
  set_reservation(origin.sender, reservation);
  const bool is_granted = update_demand(origin, request->demand);
  if (is_granted) reservation.held += request->demand;
  set_reservation(origin.sender, reservation);

  const uint64_t soft_limit = get_soft_limit();
  const uint64_t reserved_count = count_reserved_data_blocks() + held_.payload_block_count;
  const uint64_t added_credit =
      std::min(std::max(get_credit_limit(), reservation.credit) - reservation.credit,
               soft_limit - std::min(soft_limit, reserved_count));
  reservation.credit += added_credit;
  set_reservation(origin.sender, reservation);
  context_.send_reply(origin, is_granted ? PoolStatus::kOk : PoolStatus::kUnavailable,
                      get_value_bytes(added_credit));
  return true;
}

bool ReservationTable::update_demand(const RequestOrigin& origin, const PoolSpace& demand) {
  auto waiter = std::ranges::find(waiters_, origin.sender, &Waiter::shard);
  if (demand == PoolSpace() || (waiter == waiters_.begin() && can_grant(demand))) {
    if (waiter != waiters_.end()) waiters_.erase(waiter);
    return true;
  }
  if (waiter == waiters_.end()) waiter = waiters_.emplace(waiter);
  *waiter = {origin.sender, origin.channel_id, demand};
  return false;
}

void ReservationTable::set_reservation(ShardId shard, const Reservation& reservation) {
  const Reservation previous = std::exchange(reservations_[shard], reservation);
  held_ += reservation.held;
  held_ -= previous.held;
  credit_ += reservation.credit - previous.credit;
}

uint64_t ReservationTable::get_soft_limit() const {
  return context_.store.count_reservable_data_blocks() * kSoftLimitPercent / 100;
}

bool ReservationTable::can_grant(const PoolSpace& demand) const {
  const uint64_t data_count = count_reserved_data_blocks();
  return data_count <= get_soft_limit() &&
         data_count + demand.data_block_count <= context_.store.count_reservable_data_blocks() &&
         data_count + held_.payload_block_count + demand.get_block_count() <=
             context_.store.count_reservable_blocks();
}

// A controller shard returns credit only above twice its limit.
uint64_t ReservationTable::get_credit_limit() const {
  const uint64_t soft_limit = get_soft_limit();
  const uint64_t held_count = held_.get_block_count() + orphaned_block_count_;
  if (!waiters_.empty() || held_count >= soft_limit) return 0;
  return (soft_limit - held_count) / (2 * std::max<uint64_t>(controller_shard_count_, 1));
}

bool ReservationTable::needs_destage() const {
  return !waiters_.empty() || (held_.data_block_count + orphaned_block_count_) * 100 >
                                  get_soft_limit() * kDestagePercent;
}

void ReservationTable::notify_first_waiter() {
  if (waiters_.empty() || waiters_.front().is_notified || !can_grant(waiters_.front().demand)) {
    return;
  }
  waiters_.front().is_notified = true;
  context_.send_reply({waiters_.front().channel_id}, PoolStatus::kOk);
}

void ReservationTable::handle_close(ChannelId channel_id) {
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.channel_id == channel_id; });
}

void ReservationTable::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  if (previous != nullptr && previous->nodes == map.nodes) return;
  controller_shard_count_ = 0;
  for (const auto& [id, node] : *map.nodes) {
    if (node.role == NodeRole::kController && node.is_up) {
      controller_shard_count_ += node.shard_count;
    }
  }
  std::erase_if(waiters_, [&](const Waiter& waiter) { return !map.is_node_up(waiter.shard.node); });
  std::erase_if(reservations_, [&](const auto& entry) {
    const auto& [shard, reservation] = entry;
    if (map.is_node_up(shard.node)) return false;
    held_ -= reservation.held;
    credit_ -= reservation.credit;
    const uint64_t block_count = reservation.held.get_block_count() + reservation.credit;
    orphaned_block_count_ += block_count;
    orphaned_counts_[previous == nullptr ? 0 : previous->version] += block_count;
    orphan_check_time_ =
        context_.scheduler.get_time() + kOrphanTimeoutFactor * context_.options.failure_timeout;
    return true;
  });
}

void ReservationTable::handle_tick() {
  const Timestamp now = context_.scheduler.get_time();
  if (orphaned_counts_.empty() || now < orphan_check_time_) return;
  orphan_check_time_ = now + kOrphanTimeoutFactor * context_.options.failure_timeout;
  // Controllers that are down still have the dirty blocks of the offline slices. One that was up
  // after those slices last changed has none of them.
  MapVersion offline_epoch = 0;
  for (const Slice& slice : context_.get_map().get_slices()) {
    if (!slice.home && slice.may_be_dirty) offline_epoch = std::max(offline_epoch, slice.epoch);
  }
  orphaned_counts_.erase(orphaned_counts_.lower_bound(offline_epoch), orphaned_counts_.end());
  uint64_t block_count = 0;
  for (const auto& [version, count] : orphaned_counts_) block_count += count;
  orphaned_block_count_ = std::min(orphaned_block_count_, block_count);
}

}  // namespace symblock::pool
