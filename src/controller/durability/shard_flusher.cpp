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

void ShardFlusher::start_predicted_flush(VolumeId volume_id) {
  if (next_requesters_.contains(volume_id) || !is_rule_enabled("predict_flushes")) return;
  record_probe("controller.flush_predicted");
  add_requester(volume_id, {FlushRequester::Kind::kPrediction});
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
void ShardFlusher::start_round(const RoundPointer& round) {
  const auto start_in_homes = [&](const auto& index) {
    for (auto entry = index.lower_bound({round->volume_id, 0});
         entry != index.end() && entry->first == round->volume_id; ++entry) {
      record_probe("controller.flush_step");
      if (SliceHome* home = context_.slices.find_home(entry->second)) {
        home->get_flusher().start_flush(round);
      }
    }
  };
  start_in_homes(context_.cache.dirty_volumes);
  if (is_rule_enabled("flush_finds_inherited")) start_in_homes(inherited_volumes_);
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
  } else {
    ready_volumes_.push_back(round.volume_id);
    context_.request_batch();
  }
}

void ShardFlusher::add_reply(const FlushRequester& requester, IoStatus status) {
  const ShardFlushReply reply{requester.tag, status, requester.has_other_writer ? 1U : 0U};
  switch (requester.kind) {
    case FlushRequester::Kind::kPeer:
      return unsent_replies_[requester.channel_id].push_back(reply);
    case FlushRequester::Kind::kOwnCoordinator:
      return own_replies_.push_back(reply);
    case FlushRequester::Kind::kSnapshotReporter:
      return context_.snapshot_reporter.handle_flush_end(status);
    case FlushRequester::Kind::kPrediction:
      return;
  }
}

void ShardFlusher::send_replies() {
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
