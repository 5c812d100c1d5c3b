#include "controller/home/slice_home.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

SliceHome::SliceHome(ShardContext& shard_context, CachedSlice& cached_slice, bool is_copy_complete)
    : HomeContext(shard_context, cached_slice),
      log_(*this, reader_, repairer_, is_copy_complete),
      copier_(*this, log_, repairer_, is_copy_complete) {
  if (copier_.has_target() && !is_copy_complete) {
    shard.sync_scheduler.enqueue(*this);
    log_.get_syncing_follower().link->request_barrier();
  }
  schedule_run();
  update_shard_state();
}

void SliceHome::close(RequestQueue& requests) {
  SYMBLOCK_CHECK(!is_closed());
  state_ = HomeState::kClosed;
  shard.dirty_block_count -= reported_dirty_count_;
  if (!has_mirror()) shard.single_copy_block_count -= reported_dirty_count_;
  space.close();
  log_.close();
  flusher_.close();
  intents_.close(requests);
  executor_.close(requests);
}

bool SliceHome::add_revoked_writes(std::set<RevokedWrite>& writes) const {
  if (!is_active()) return false;
  intents_.add_revoked_writes(writes);
  const AccessTable& access = shard.router.get_access_table();
  for (const LogRecord& record : cache.get_log()) {
    const RevokedWrite write{record.header.session_id, record.header.volume_id};
    const MapVersion version = get_map_version(record.header.version);
    if (access.is_write_revoked(write.session_id, write.volume_id, version)) writes.insert(write);
  }
  return true;
}

bool SliceHome::is_destage_urgent() const {
  return shard.destage_scheduler.is_cache_under_pressure() || log_.needs_destage() ||
         cleaner_.should_clean() || shard.space_ledger.needs_destage() || space.has_backlog();
}

void SliceHome::submit_request(Request& request) {
  const bool was_destage_awaited = is_destage_awaited();
  if (!has_mirror()) request_full_run();
  executor_.submit_request(request);
  if (needs_full_run_) update_shard_state();
  if (!was_destage_awaited && is_destage_awaited() && destager_.get_pass()->is_queued) {
    shard.destage_scheduler.enqueue_home(*this);
  }
}

void SliceHome::handle_acknowledgement(const PeerLink& link, const PeerLink::Waiter& waiter) {
  log_.handle_acknowledgement(link, waiter);
  if (log_.get_syncing_follower().link == &link) copier_.finish_copy();
}

void SliceHome::end_pool_backoff() {
  is_pool_backing_off_ = false;
  if (needs_full_run_) schedule_run();
}

void SliceHome::handle_map() {
  record_probe("controller.home_polled");
  space.handle_map();
  executor_.handle_map();
  end_pool_backoff();
}

void SliceHome::handle_tick() {
  record_probe("controller.home_polled");
  is_ticking_ = false;
  if (copier_.has_target()) copier_.check_copy_progress();
  if (cleaner_.should_clean()) request_full_run();
  committer_.announce_early_commits();
  repairer_.retry_repairs();
  end_pool_backoff();
  update_shard_state();
}

void SliceHome::handle_sweep() {
  log_.send_progress_if_stale();
  destager_.handle_sweep();
  if (std::ranges::any_of(space.get_accounts(), &SpaceAccount::needs_floors)) {
    if (destager_.can_start_pass()) destager_.start_data_blocks_pass(SIZE_MAX);
    writer_.release_tombstones();
  }
  update_shard_state();
}

void SliceHome::handle_new_space() {
  is_blocked_ = false;
  schedule_full_run();
}

void SliceHome::release_blocked_writes() {
  committer_.release_blocked_writes();
  intents_.release_blocked_writes();
}

void SliceHome::update_shard_state() {
  const size_t dirty_count = cache.get_dirty_count();
  if (dirty_count > reported_dirty_count_) {
    shard.destage_scheduler.record_dirtied_blocks(dirty_count - reported_dirty_count_);
  }
  if (!has_mirror()) shard.single_copy_block_count += dirty_count - reported_dirty_count_;
  shard.dirty_block_count += dirty_count - std::exchange(reported_dirty_count_, dirty_count);
  space.update_accounts();
  if ((needs_full_run_ ||
       (log_.get_syncing_follower().link != nullptr && copier_.needs_progress_check())) &&
      !std::exchange(is_ticking_, true)) {
    shard.ticking_homes.emplace_back(this);
  }
}

void SliceHome::run_components() {
  is_scheduled_ = false;
  const bool is_full_run = std::exchange(needs_full_run_, false) || !has_mirror();
  if (!is_active()) advance_activation();
  committer_.commit_records();
  if (is_full_run) {
    if (is_active()) {
      intents_.advance_intents();
      resizer_.advance_split();
      resizer_.advance_merge();
    }
    flusher_.advance_flushes();
    destager_.advance_pass();
    cleaner_.advance_cleaning();
    marker_writer_.advance_marker();
  }
  if (is_active()) executor_.run_requests();
  if (is_full_run) mover_.advance_move();
  log_.confirm_with_pool();
  needs_full_run_ |= committer_.is_waiting_for_pool() || (is_full_run && has_background_work());
  update_shard_state();
}

// Whatever starts such work requests a full run. Waiting for a copy's turn is no such work, because
// thousands of homes do so after a takeover (journal/repair-of-many-slices.md).
bool SliceHome::has_background_work() const {
  return !is_active() || cleaner_.should_clean() || log_.has_inherited_records() ||
         !locks_.get_locks().empty() || !intents_.is_idle() || executor_.has_waiting_requests() ||
         is_pool_backing_off_ || !flusher_.is_idle() || !destager_.get_pass()->is_finished() ||
         mover_.has_pending_step() || resizer_.is_resizing() || repairer_.is_repairing() ||
         is_caching_stopped();
}

void SliceHome::advance_activation() {
  if (slice.is_recovering || resizer_.is_merge_proposed()) return;
  if (cache.get_shared_version() == 0) {
    loader_.load_from_pool();
    return;
  }
  if (!log_.activate_followers()) return;
  locks_.load_locks();
  intents_.load_volumes();
  state_ = HomeState::kActive;
}

}  // namespace symblock
