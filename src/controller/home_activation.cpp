// The life cycle of a SliceHome: activation, scheduling and closing.
#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/intent.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"
#include "map/pool_placement.hpp"

namespace symblock {

SliceHome::SliceHome(ShardContext& context, CachedSlice& cache, bool is_copy_complete)
    : context_(context),
      cache_(cache),
      inherited_version_(cache.get_last_version()),
      exposed_version_(cache.get_last_version()),
      activation_tag_(context.next_activation_tag++),
      slice_(context.get_map().get_slice(cache.get_first_key())),
      is_copy_complete_(is_copy_complete) {
  pool_loss_version_ = context.get_map().get_base_slice(slice_.first_key).pool_loss_version;
  if (slice_.is_recovering) {
    record_probe("controller.recovering_home");
    if (is_rule_enabled("drop_unshared_records")) cache.truncate_log(cache.get_shared_version());
    inherited_version_ = cache.get_last_version();
  }
  if (slice_.mirror) {
    mirror_.link = &context.get_peer_link(slice_.mirror->shard);
    mirror_.state = FollowerState::kDisconnected;
  }
  if (slice_.syncing && !slice_.is_recovering) {
    syncing_.link = &context.get_peer_link(slice_.syncing->shard);
    if (is_copy_complete_) {
      syncing_.state = FollowerState::kDisconnected;
    } else {
      context.sync_scheduler.enqueue(*this);
      syncing_.link->request_barrier();
    }
  }
  schedule();
  update_shard_state();
}

SliceHome::~SliceHome() = default;

bool SliceHome::is_using(const PeerLink& link) const {
  const auto is_connected = [&](const Follower& follower) {
    return follower.link == &link && follower.state > FollowerState::kDisconnected;
  };
  return is_connected(mirror_) || is_connected(syncing_);
}

bool SliceHome::is_settled() const {
  const auto is_revoked = [&](const auto& write) {
    return context_.router.get_access_table().is_write_revoked(write.session_id, write.volume_id);
  };
  return are_intents_resumed_ &&
         std::ranges::none_of(cache_.get_log(), is_revoked, &LogRecord::header) &&
         std::ranges::none_of(intents_,
                              [&](const auto& intent) { return is_revoked(intent->get_id()); });
}

void SliceHome::close(RequestQueue& requests) {
  is_closed_ = true;
  context_.dirty_block_count -= reported_dirty_count_;
  for (const auto& intent : intents_) {
    if (Request* request = intent->take_request()) requests.push_back(*request);
  }
  context_.intent_budget.remove_intents(intents_.size());
  intents_.clear();
  fetching_requests_.clear_and_dispose([&](Request* request) {
    if (!request->is_queued()) requests.push_back(*request);
  });
  for (RequestsByAge* queue : {&waiting_requests_, &blocked_requests_}) {
    for (Request& request : *queue) requests.push_back(request);
    queue->clear();
  }
  requests.splice(requests.end(), unconfirmed_reads_);
}

void SliceHome::schedule() {
  if (!std::exchange(is_scheduled_, true)) context_.runnable_homes.emplace_back(this);
}

void SliceHome::block_on_space() {
  if (!std::exchange(is_blocked_, true)) context_.blocked_homes.emplace_back(this);
}

void SliceHome::handle_new_space() {
  is_blocked_ = false;
  has_slow_work_ = true;
  schedule();
}

void SliceHome::handle_map() {
  pool_loss_version_ = context_.get_map().get_base_slice(slice_.first_key).pool_loss_version;
  is_pool_backing_off_ = is_write_through_deferred_ = false;
  if (has_slow_work_) schedule();
}

void SliceHome::handle_tick() {
  is_ticking_ = false;
  if (syncing_.link != nullptr) check_copy_progress();
  is_pool_backing_off_ = is_write_through_deferred_ = false;
  if (has_slow_work_) schedule();
  update_shard_state();
}

void SliceHome::handle_sweep() {
  if (announced_commit_version_ < cache_.get_commit_version()) send_progress();
  update_shard_state();
}

void SliceHome::update_shard_state() {
  const size_t dirty_count = cache_.get_dirty_count();
  context_.dirty_block_count += dirty_count - std::exchange(reported_dirty_count_, dirty_count);
  if ((has_slow_work_ || syncing_.link != nullptr) && !std::exchange(is_ticking_, true)) {
    context_.ticking_homes.emplace_back(this);
  }
}

void SliceHome::run() {
  is_scheduled_ = false;
  if (!is_active_) advance_activation();
  advance_log();
  if (has_slow_work_) {
    if (is_active_) {
      advance_intents();
      advance_split();
      advance_merge();
    }
    queue_destage();
    advance_cleaning();
  }
  run_requests();
  if (!has_mirror()) confirm_with_pool();
  has_slow_work_ = !is_active_ || !has_mirror() || !are_intents_resumed_ || !locks_.empty() ||
                   !intents_.empty() || !waiting_requests_.empty() || is_pool_backing_off_ ||
                   is_write_through_deferred_ || !destage_blocks_.empty() || is_resizing();
  update_shard_state();
}

void SliceHome::advance_activation() {
  if (slice_.is_recovering || is_merge_proposed()) return;
  if (cache_.get_shared_version() == 0) {
    load_from_pool();
    return;
  }
  activate_follower(mirror_);
  activate_follower(syncing_);
  const auto is_ready = [](const Follower& follower) {
    return !follower.is_required() || follower.state == FollowerState::kWitness;
  };
  if (!is_ready(mirror_) || !is_ready(syncing_)) return;
  load_locks();
  is_active_ = true;
}

void SliceHome::activate_follower(Follower& follower) {
  if (follower.state == FollowerState::kDisconnected) {
    Channel* channel = follower.link->get_channel();
    if (channel == nullptr) return;
    channel->send(MessageType::kActivate,
                  Activation{activation_tag_, slice_.first_key, cache_.get_last_version()});
    follower.state = FollowerState::kActivating;
    send_progress();
    follower.link->request_barrier();
  } else if (follower.state == FollowerState::kResending) {
    RecordList& log = cache_.get_log();
    if (!log.empty() && log.back().header.version > follower.acknowledged_version &&
        !follower.link->has_window()) {
      block_on_space();
      return;
    }
    for (const LogRecord& record : log) {
      if (record.header.version <= follower.acknowledged_version) continue;
      record_probe("controller.record_resent");
      if (is_rule_enabled("resend_at_activation")) {
        send_record(follower, record);
      } else {
        follower.acknowledged_version = record.header.version;
      }
    }
    follower.state = FollowerState::kWitness;
  }
}

void SliceHome::handle_activation_reply(const PeerLink& link, const Activation& reply) {
  Follower& follower = mirror_.link == &link ? mirror_ : syncing_;
  if (reply.tag != activation_tag_ || follower.link != &link ||
      follower.state != FollowerState::kActivating) {
    return;
  }
  follower.acknowledged_version = reply.last_version;
  follower.state = FollowerState::kResending;
  schedule();
}

void SliceHome::load_from_pool() {
  // The pool has the whole slice only if it is clean.
  if (is_loading_ || is_pool_backing_off_ || slice_.may_be_dirty) return;
  const auto get_base = [this] { return &context_.get_map().get_base_slice(slice_.first_key); };
  if (get_base()->pool_epoch == deferred_pool_epoch_) return;
  const auto handle_reply = [this, get_base](PoolStatus status, ByteSpan records) {
    is_loading_ = false;
    if (status != PoolStatus::kOk) return;
    // In both cases a replica has proposed the change that starts the next pool epoch.
    if (is_awaiting_replacement(*get_base()) || needs_sole_replica_mark(*get_base())) {
      record_probe("controller.load_deferred");
      deferred_pool_epoch_ = get_base()->pool_epoch;
      return;
    }
    if (!add_loaded_records(records)) {
      is_pool_backing_off_ = true;
      return;
    }
    inherited_version_ = exposed_version_ = context_.allocate_write_version();
    cache_.raise_shared_version(inherited_version_);
  };
  is_loading_ = context_.pool.send_recover(slice_.first_key, bind_pool_callback(handle_reply));
}

bool SliceHome::add_loaded_records(ByteSpan records) {
  while (!records.empty()) {
    const auto record = consume_record(records);
    if (!record || !context_.cache.can_allocate(record->header.get_data_block_count())) {
      cache_.clear();
      cache_.release_dropped_slots();
      return false;
    }
    // The replica that survived a loss may have missed an unlock, which nothing would repeat.
    if (record->header.block_count != 0 && is_lock_block(record->header.first_block) &&
        record->header.version < get_first_write_version(pool_loss_version_) &&
        is_rule_enabled("skip_locks_before_loss")) {
      record_probe("controller.lock_before_loss");
      continue;
    }
    if (record->header.block_count != 0) record_probe("controller.control_block_loaded");
    if (record->header.block_count != 0 || is_rule_enabled("load_completions")) {
      cache_.add_committed(*record);
    }
  }
  return true;
}

}  // namespace symblock
