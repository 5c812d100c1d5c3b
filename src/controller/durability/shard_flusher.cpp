#include "controller/durability/shard_flusher.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"
#include "controller/durability/flush_frames.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

bool ShardFlusher::handle_requests(const Channel& channel, ByteSpan body) {
  return handle_flush_entries<ShardFlushRequest>(body, [&](const ShardFlushRequest& request) {
    return handle_request({FlushRequester::Kind::kPeer, channel.get_id()}, request);
  });
}

void ShardFlusher::handle_own_request(const ShardFlushRequest& request) {
  handle_request({FlushRequester::Kind::kOwnCoordinator}, request);
}

bool ShardFlusher::is_connected(const FlushRequester& requester) const {
  return requester.kind != FlushRequester::Kind::kPeer ||
         context_.messenger.find_channel(requester.channel_id) != nullptr;
}

bool ShardFlusher::handle_request(FlushRequester requester, const ShardFlushRequest& request) {
  requester.tag = request.tag;
  requester.has_other_writer =
      request.candidate_id != 0 &&
      context_.sole_writers.has_other_writer(request.volume_id, request.candidate_id);
  switch (request.action) {
    case FlushAction::kConfirm:
      context_.reactor.expect_input();  // The next commit probably needs this mirror too.
      add_reply(requester, IoStatus::kOk);
      return true;
    case FlushAction::kDestage:
      predictor_.record_flush(request.volume_id, context_.reactor.get_time());
      add_requester(request.volume_id, requester);
      return true;
    case FlushAction::kListCleanShards:
      add_reply(requester, {.clean_shard_mask = list_clean_shards(request.volume_id),
                            .listed_node = context_.get_shard_id().node});
      return true;
    case FlushAction::kBarrier: {
      const auto* volume = context_.router.find_volume(request.volume_id);
      barriers_.push_back(
          {requester, request.volume_id, volume != nullptr ? volume->recovery_version : 0});
      should_check_barriers_ = true;
      return true;
    }
  }
  return false;
}

void ShardFlusher::start_local_flush(VolumeId volume_id) {
  add_requester(volume_id, {FlushRequester::Kind::kSnapshotReporter});
  context_.request_batch();
}

ShardMask ShardFlusher::list_clean_shards(VolumeId volume_id) const {
  const std::span<const ShardMetrics> shards = context_.control.get_shard_metrics();
  ShardMask mask = 0;
  for (size_t index = 0; index < std::min<size_t>(shards.size(), kShardMaskBitCount); ++index) {
    if (shards[index].clean_volumes.is_clean(volume_id, context_.get_map().version)) {
      mask |= ShardMask{1} << index;
    }
  }
  return mask;
}

void ShardFlusher::handle_map() {
  context_.metrics.clean_volumes.adopt_map(
      context_.get_map().version,
      std::exchange(has_new_home_, false) && is_rule_enabled("new_home_is_not_clean"));
}

void ShardFlusher::record_write(const RecordHeader& header) {
  const VolumeId volume_id = header.volume_id;
  if (is_rule_enabled("written_shard_is_not_clean"))
    context_.metrics.clean_volumes.remove_volume(volume_id);
  if (header.session_id == 0 || !predictor_.record_write(volume_id) ||
      next_requesters_.contains(volume_id) || !is_rule_enabled("predict_flushes"))
    return;
  record_probe("controller.flush_predicted");
  add_requester(volume_id, {FlushRequester::Kind::kPrediction});
}

void ShardFlusher::record_write_through() { predictor_.record_commit(context_.reactor.get_time()); }

bool ShardFlusher::has_recent_commit() const {
  return predictor_.has_recent_commit(context_.reactor.get_time());
}

void ShardFlusher::handle_tick() {
  should_check_barriers_ = true;
  predictor_.erase_idle_volumes(context_.reactor.get_time());
}

void ShardFlusher::add_requester(VolumeId volume_id, const FlushRequester& requester) {
  const auto [entry, is_new] = next_requesters_.try_emplace(volume_id);
  entry->second.push_back(requester);
  if (is_new) ready_volumes_.push_back(volume_id);
}

// An intent writes only while it holds its anchor's lock. A write within one slice needs no wait,
// because its home has either logged it before any later one, or will refuse it.
void ShardFlusher::answer_barriers() {
  // This list is short, and has every inactive home.
  const bool has_inactive_home = std::ranges::any_of(context_.ticking_homes, [](const auto& home) {
    return !home->is_closed() && !home->is_active();
  });
  if (has_inactive_home) return;
  std::map<VolumeId, MapVersion> oldest_lock_versions;
  for (const SliceHome* home : context_.slices.get_homes()) {
    if (!home->is_active()) return;
    for (const LockValue& lock : home->get_locks()) {
      const IntentId& intent = lock.intent;
      if (get_intent_outcome(context_.get_map(), intent) != IntentOutcome::kCompletes) continue;
      const auto entry = oldest_lock_versions.emplace(intent.volume_id, intent.map_version).first;
      entry->second = std::min<MapVersion>(entry->second, intent.map_version);
    }
  }
  std::erase_if(barriers_, [&](const Barrier& barrier) {
    const auto entry = oldest_lock_versions.find(barrier.volume_id);
    if (entry != oldest_lock_versions.end() && entry->second < barrier.version) {
      return !is_connected(barrier.requester);
    }
    add_reply(barrier.requester, IoStatus::kOk);
    return true;
  });
}

void ShardFlusher::start_rounds() {
  if (std::exchange(should_check_barriers_, false) && !barriers_.empty()) answer_barriers();
  for (const VolumeId volume_id : std::exchange(ready_volumes_, {})) {
    start_round(std::make_shared<FlushRound>(
        FlushRound{volume_id, std::exchange(next_requesters_.at(volume_id), {}), 1}));
  }
}

// Even before its activation, a home has each acknowledged write that the pool lacks, as a dirty
// block or as an inherited record. So no other home has anything to do.
void ShardFlusher::for_each_dirty_home(VolumeId volume_id, auto&& visit) {
  const auto visit_homes = [&](const auto& index) {
    for (auto entry = index.lower_bound({volume_id, 0});
         entry != index.end() && entry->first == volume_id; ++entry) {
      if (SliceHome* home = context_.slices.find_home(entry->second)) visit(*home);
    }
  };
  visit_homes(context_.cache.dirty_volumes);
  if (is_rule_enabled("flush_finds_inherited")) visit_homes(inherited_volumes_);
}

void ShardFlusher::start_round(const RoundPointer& round) {
  for_each_dirty_home(round->volume_id, [&](SliceHome& home) {
    record_probe("controller.flush_step");
    home.get_flusher().start_flush(round);
  });
  if (round->pending_part_count > 1) context_.write_throttle.record_flush(round->volume_id);
  finish_part(*round, IoStatus::kOk);
}

void ShardFlusher::finish_part(FlushRound& round, IoStatus status) {
  if (round.is_finished() || (--round.pending_part_count != 0 && status == IoStatus::kOk)) return;
  const auto next = next_requesters_.find(round.volume_id);
  for (const FlushRequester& requester : std::exchange(round.requesters, {})) {
    if (status != IoStatus::kRetry || !is_rule_enabled("flush_follows_restarted_home")) {
      add_reply(requester, status == IoStatus::kRetry ? IoStatus::kOk : status);
    } else if (is_connected(requester)) {
      next->second.push_back(requester);
    }
  }
  if (next->second.empty()) {
    next_requesters_.erase(next);
    flushed_volumes_.push_back(round.volume_id);
  } else {
    ready_volumes_.push_back(round.volume_id);
    context_.request_batch();
  }
}

void ShardFlusher::add_reply(const FlushRequester& requester, ShardFlushReply reply) {
  reply.tag = requester.tag;
  reply.has_other_writer = requester.has_other_writer ? 1 : 0;
  switch (requester.kind) {
    case FlushRequester::Kind::kPeer:
      return unsent_replies_[requester.channel_id].push_back(reply);
    case FlushRequester::Kind::kOwnCoordinator:
      return own_replies_.push_back(reply);
    case FlushRequester::Kind::kSnapshotReporter:
      return context_.snapshot_reporter.handle_flush_end(reply.status);
    case FlushRequester::Kind::kPrediction:
      return;
  }
}

void ShardFlusher::send_replies() {
  for (const VolumeId volume_id : flushed_volumes_) {
    bool is_clean = true;
    for_each_dirty_home(volume_id, [&](const SliceHome&) { is_clean = false; });
    if (is_clean) context_.metrics.clean_volumes.add_volume(volume_id);
  }
  flushed_volumes_.clear();
  for (const auto& [channel_id, replies] : unsent_replies_) {
    if (Channel* channel = context_.messenger.find_channel(channel_id)) {
      send_flush_entries(*channel, MessageType::kShardFlushReply, replies);
    }
  }
  unsent_replies_.clear();
  for (const ShardFlushReply& reply : std::exchange(own_replies_, {})) {
    context_.flush_coordinator.handle_reply(reply);
  }
  if (!ready_volumes_.empty() || !own_replies_.empty()) context_.request_batch();
}

}  // namespace symblock
