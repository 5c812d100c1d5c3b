#include "pool/reservation_table.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/test_hooks.hpp"
#include "map/interim_homes.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {
namespace {

// Reservations stop growing at this share of the reservable blocks, because the index pages of the
// new blocks lower the usable space too.
constexpr uint64_t kSoftLimitPercent = 75;
// Homes destage above this share of the soft limit.
constexpr uint64_t kSoftLimitDestagePercent = 75;
// In failure timeouts. A new home has reported its dirty blocks by then, or is unresponsive.
constexpr int kOrphanTimeoutFactor = 2;
// Far above any cache, and low enough that no sum overflows.
constexpr uint64_t kMaxReportedBlockCount = uint64_t{1} << 40;
// This fraction of the capacity is never withheld, so that overwrites continue.
constexpr uint64_t kOverwriteDivisor = 40;

uint64_t get_cache_block_count(const ClusterMap& map, ShardId shard) {
  const Node* node = map.find_node(shard.node);
  return node == nullptr || node->shard_capacity == 0 ? kMaxReportedBlockCount
                                                      : node->shard_capacity / kBlockSize;
}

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
  if (request->needs_purge != 0) context_.purger.request_space();
  Reservation reservation{request->held, request->credit, origin.map_version};
  const bool has_newer_map = reservations_[origin.sender].map_version < origin.map_version;
  set_reservation(origin.sender, reservation);
  if (has_newer_map) update_unreported_count();
  const bool is_granted = update_demand(origin, request->demand);
  if (is_granted) reservation.held += request->demand;
  set_reservation(origin.sender, reservation);

  const uint64_t soft_limit = get_soft_limit();
  const uint64_t reserved_count = count_held_and_demanded_blocks() + credit_;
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
  if (waiter == waiters_.end()) waiter = waiters_.emplace(waiter);
  *waiter = {origin.sender, origin.channel_id, demand};
  if (demand != PoolSpace() && waiter - waiters_.begin() >= count_grantable_waiters()) {
    record_probe("pool.demand_queued");
    return false;
  }
  waiters_.erase(waiter);
  return true;
}

void ReservationTable::set_reservation(ShardId shard, const Reservation& reservation) {
  const Reservation previous = std::exchange(reservations_[shard], reservation);
  held_ += reservation.held;
  held_ -= previous.held;
  credit_ += reservation.credit - previous.credit;
}

uint64_t ReservationTable::count_withheld_blocks() const {
  return (orphaned_block_count_ + unreported_block_count_) * 100 / kSoftLimitPercent;
}

uint64_t ReservationTable::subtract_withheld_blocks(uint64_t block_count) const {
  const uint64_t min_count =
      is_rule_enabled("pool.keep_space_for_overwrites")
          ? std::min(block_count, context_.metrics.capacity_bytes / kBlockSize / kOverwriteDivisor)
          : 0;
  return block_count - std::min(block_count - min_count, count_withheld_blocks());
}

uint64_t ReservationTable::count_reservable_data_blocks() const {
  return subtract_withheld_blocks(context_.store.count_reservable_data_blocks());
}

uint64_t ReservationTable::count_reservable_blocks() const {
  return subtract_withheld_blocks(context_.store.count_reservable_blocks());
}

bool ReservationTable::is_restricted(uint64_t freed_block_count) const {
  const uint64_t count = context_.store.count_reservable_data_blocks() + freed_block_count;
  return subtract_withheld_blocks(count) + count_withheld_blocks() > count;
}

bool ReservationTable::has_new_no_space_error() const {
  return context_.store.get_log().get_no_space_count() != no_space_count_ &&
         is_rule_enabled("pool.expect_file_system_space");
}

bool ReservationTable::expects_space() const {
  return surplus_.has_replicas() || count_withheld_blocks() != 0 || has_new_no_space_error() ||
         context_.scheduler.get_time() < withholding_end_time_;
}

uint64_t ReservationTable::get_soft_limit() const {
  return count_reservable_data_blocks() * kSoftLimitPercent / 100;
}

// One grant per round trip would never empty the queue: without credit, every write joins it.
ptrdiff_t ReservationTable::count_grantable_waiters() const {
  PoolSpace reserved{held_.data_block_count + credit_, held_.payload_block_count};
  ptrdiff_t count = 0;
  for (const Waiter& waiter : waiters_) {
    if (reserved.data_block_count > get_soft_limit()) break;
    reserved += waiter.demand;
    if (reserved.data_block_count > count_reservable_data_blocks() ||
        reserved.get_block_count() > count_reservable_blocks()) {
      break;
    }
    ++count;
    if (!is_rule_enabled("pool.grant_all_demands_that_fit")) break;
  }
  return count;
}

bool ReservationTable::has_blocked_waiter() const {
  return count_grantable_waiters() != std::ssize(waiters_);
}

uint64_t ReservationTable::count_held_and_demanded_blocks() const {
  uint64_t count = held_.get_block_count();
  for (const Waiter& waiter : waiters_) count += waiter.demand.get_block_count();
  return count;
}

// A controller shard returns credit only above twice its limit.
uint64_t ReservationTable::get_credit_limit() const {
  const uint64_t soft_limit = get_soft_limit();
  const uint64_t count = count_held_and_demanded_blocks();
  if (count >= soft_limit || has_blocked_waiter()) return 0;
  return (soft_limit - count) / (2 * std::max<uint64_t>(controller_shard_count_, 1));
}

bool ReservationTable::needs_destage() const {
  return has_blocked_waiter() ||
         held_.data_block_count * 100 > get_soft_limit() * kSoftLimitDestagePercent;
}

void ReservationTable::notify_waiters() {
  for (Waiter& waiter : waiters_ | std::views::take(count_grantable_waiters())) {
    if (!std::exchange(waiter.is_notified, true))
      context_.send_reply({waiter.channel_id}, PoolStatus::kOk);
  }
}

void ReservationTable::handle_close(ChannelId channel_id) {
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.channel_id == channel_id; });
}

void ReservationTable::handle_map(const ClusterMap* previous) {
  surplus_.handle_map(previous);
  orphan_reservations(previous);
  record_new_replicas(previous);
  update_unreported_count();
}

void ReservationTable::record_new_replicas(const ClusterMap* previous) {
  const auto is_counted_by_homes = [this](const ClusterMap& map, size_t index) {
    const PoolReplica* own = find_pool_replica(*map.base_slices[index], context_.get_shard_id());
    return own != nullptr && (is_active(*own) || is_complete(*own));
  };
  for (const size_t index : context_.get_map().list_changed_bases(previous)) {
    if (!is_counted_by_homes(context_.get_map(), index)) {
      unreported_bases_.erase(index);
    } else if ((previous == nullptr || !is_counted_by_homes(*previous, index)) &&
               is_rule_enabled("pool.await_reports")) {
      unreported_bases_[index].clear();
    }
  }
}

void ReservationTable::update_unreported_count() {
  std::set<ShardId> holders;
  std::erase_if(unreported_bases_, [&](const auto& unreported_base) {
    const BaseSlice& base = context_.get_base(unreported_base.first);
    std::vector<KeyRange>& reported_ranges = unreported_bases_.at(unreported_base.first);
    bool is_reported = true;
    for (const Slice& slice : base.slices) {
      const auto contains_slice = [&](const KeyRange& range) {
        return range.first_key <= slice.first_key && slice.last_key <= range.last_key;
      };
      if (std::ranges::any_of(reported_ranges, contains_slice)) continue;
      if (has_complete_home(slice)) {
        const auto entry = reservations_.find(slice.home->shard);
        if (entry != reservations_.end() &&
            entry->second.map_version >= std::max(slice.epoch, base.pool_epoch)) {
          reported_ranges.push_back({slice.first_key, slice.last_key});
          continue;
        }
      } else if (slice.retained.empty()) {
        continue;
      }
      holders.insert(has_complete_home(slice) ? slice.home->shard : slice.retained.back().shard);
      is_reported = false;
    }
    return is_reported;
  });
  if (std::exchange(unreported_block_count_, 0) != 0) {
    withholding_end_time_ = context_.scheduler.get_time() + context_.options.failure_timeout;
  }
  for (const ShardId shard : holders) {
    unreported_block_count_ += get_cache_block_count(context_.get_map(), shard);
  }
}

void ReservationTable::orphan_reservations(const ClusterMap* previous) {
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
    const uint64_t block_count = reservation.held.get_block_count() +
                                 std::min(reservation.credit, get_cache_block_count(map, shard));
    orphaned_block_count_ += block_count;
    orphaned_counts_[previous == nullptr ? 0 : previous->version] += block_count;
    orphan_check_time_ =
        context_.scheduler.get_time() + kOrphanTimeoutFactor * context_.options.failure_timeout;
    return true;
  });
}

void ReservationTable::handle_tick() {
  surplus_.handle_tick();
  const Timestamp now = context_.scheduler.get_time();
  if (orphaned_block_count_ != 0 || has_new_no_space_error()) {
    withholding_end_time_ = now + context_.options.failure_timeout;
  }
  no_space_count_ = context_.store.get_log().get_no_space_count();
  if (orphaned_counts_.empty() || now < orphan_check_time_) return;
  orphan_check_time_ = now + kOrphanTimeoutFactor * context_.options.failure_timeout;
  // Controllers that are down still have the dirty blocks of the offline slices. One that was up
  // after those slices last changed has none of them.
  MapVersion offline_epoch = 0;
  for (const Slice& slice : context_.get_map().get_slices()) {
    if (!has_complete_home(slice) && slice.may_be_dirty)
      offline_epoch = std::max(offline_epoch, slice.epoch);
  }
  orphaned_counts_.erase(orphaned_counts_.lower_bound(offline_epoch), orphaned_counts_.end());
  uint64_t block_count = 0;
  for (const auto& [version, count] : orphaned_counts_) block_count += count;
  orphaned_block_count_ = std::min(orphaned_block_count_, block_count);
}

}  // namespace symblock::pool
