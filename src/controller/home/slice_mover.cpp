#include "controller/home/slice_mover.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "map/move_transitions.hpp"

namespace symblock {
namespace {

// A request may be waiting for an offline slice or a silent host. A move has up to two waits, and
// the balancer must even out the load within 30 s.
constexpr Duration kRequestWaitTimeout = std::chrono::seconds(5);
// The interval then exceeds the longest timeout of a challenge.
constexpr int kMaxIntervalExponent = 6;

}  // namespace

bool SliceMover::has_pending_step() const {
  if (is_reported_ || !home_.has_mirror()) return false;
  return home_.slice.syncing ? copier_.is_copy_complete() : is_swap_requested(home_.slice);
}

void SliceMover::advance_move() {
  if (!has_pending_step()) return;
  if (!is_drain_copy() && (is_too_early() || must_await_requests())) return;
  is_reported_ = true;
  if (home_.slice.syncing) {
    home_.shard.sync_scheduler.report_copy(
        {SliceStep::kCopy, home_.slice.first_key, home_.slice.epoch});
  } else {
    home_.report_step(SliceStep::kSwap);
  }
}

bool SliceMover::is_drain_copy() const {
  const auto is_draining = [&](const CacheCopy& copy) {
    return home_.shard.get_map().find_node(copy.shard.node)->is_draining;
  };
  return home_.slice.syncing &&
         (is_draining(*home_.slice.home) || is_draining(*home_.slice.mirror));
}

// A request that is in transit, or that a new copy has refused, is unknown to the home.
bool SliceMover::is_too_early() const {
  ShardContext& shard = home_.shard;
  const LocalCopy& copy = *shard.slices.find_copy(home_.slice.first_key);
  const int exponent =
      std::clamp(copy.max_restart_count - kMaxIgnoredRestartCount, 0, kMaxIntervalExponent);
  return copy.last_move_time &&
         shard.reactor.get_time() - *copy.last_move_time <
             shard.options.min_move_interval * (1 << exponent) &&
         is_rule_enabled("delay_repeated_move");
}

bool SliceMover::must_await_requests() {
  if (!is_rule_enabled("move_awaits_oldest_requests")) return false;
  const Timestamp now = home_.shard.reactor.get_time();
  if (!wait_start_time_) wait_start_time_ = now;
  auto& timeout_counts = home_.shard.slices.get_move_timeout_counts();
  if (home_.is_active() && !log_.has_inherited_records() && !has_awaited_write() &&
      !flusher_.has_flush_started_by(*wait_start_time_)) {
    timeout_counts.erase(home_.slice.first_key);
    return false;
  }
  if (now - *wait_start_time_ < get_request_wait_timeout() || !is_rule_enabled("limit_move_wait"))
    return true;
  record_probe("controller.move_wait_timed_out");
  ++timeout_counts[home_.slice.first_key];
  return false;
}

// It doubles from the second consecutive timeout on, so it exceeds any request's duration in the
// end. A request that never ends delays a move by no more than it has delayed the earlier ones.
Duration SliceMover::get_request_wait_timeout() const {
  const auto& timeout_counts = home_.shard.slices.get_move_timeout_counts();
  const auto entry = timeout_counts.find(home_.slice.first_key);
  if (entry == timeout_counts.end() || !is_rule_enabled("double_move_wait"))
    return kRequestWaitTimeout;
  return kRequestWaitTimeout * (int64_t{1} << (entry->second - 1));
}

// Only finitely many writes are older than a given one, so each becomes the oldest. The wait does
// not grow with the home's queue, and writes that began in this epoch have lost nothing yet.
bool SliceMover::has_awaited_write() {
  const LogicalTime oldest_time = executor_.find_oldest_write_time();
  if (!awaited_time_) {
    awaited_time_ = std::min(oldest_time, get_first_write_version(home_.slice.epoch) - 1);
  }
  return oldest_time <= *awaited_time_;
}

}  // namespace symblock
