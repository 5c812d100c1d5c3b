#include "controller/durability/shard_flusher.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

void ShardFlusher::add_request(const ReplyTarget& reply, VolumeId volume_id) {
  const auto [entry, is_new] = next_replies_.try_emplace(volume_id);
  entry->second.push_back(reply);
  if (is_new) ready_volumes_.push_back(volume_id);
}

void ShardFlusher::add_barrier(const ReplyTarget& reply, VolumeId volume_id) {
  const Volume* volume = context_.get_map().find_volume(volume_id);
  const Barrier barrier{reply, volume_id, volume != nullptr ? volume->recovery_version : 0};
  if (!try_answer_barrier(barrier)) barriers_.push_back(barrier);
}

void ShardFlusher::answer_barriers() {
  std::erase_if(barriers_, [this](const Barrier& barrier) { return try_answer_barrier(barrier); });
}

// An intent writes only while it holds its anchor's lock. A write within one slice needs no wait,
// because its home has either logged it before any later one, or will refuse it.
bool ShardFlusher::try_answer_barrier(const Barrier& barrier) {
  const auto is_awaited = [&](const LockValue& lock) {
    return lock.intent.volume_id == barrier.volume_id &&
           lock.intent.map_version < barrier.version &&
           get_intent_outcome(context_.get_map(), lock.intent) == IntentOutcome::kCompletes;
  };
  const auto is_pending = [&](const auto& home) {
    return !home->is_closed() &&
           (!home->is_active() || std::ranges::any_of(home->get_locks(), is_awaited));
  };
  // The first list is short, and almost always has such a home if there is one.
  if (std::ranges::any_of(context_.ticking_homes, is_pending) ||
      std::ranges::any_of(context_.slices.get_homes(), is_pending)) {
    return !context_.admission.is_connected(barrier.reply);
  }
  context_.router.send_reply(barrier.reply, IoStatus::kOk);
  return true;
}

void ShardFlusher::start_rounds() {
  for (const VolumeId volume_id : std::exchange(ready_volumes_, {})) {
    start_round(std::make_shared<FlushRound>(
        FlushRound{volume_id, std::exchange(next_replies_.at(volume_id), {}), 1}));
  }
}

// Most slices have no dirty block of the volume, and are not visited: one barrier per link confirms
// them all. That leaves those whose witnesses or acknowledged writes are not all known here.
void ShardFlusher::start_round(const RoundPointer& round) {
  const DirtyVolumeIndex& index = context_.cache.dirty_volumes;
  for (auto entry = index.lower_bound({round->volume_id, 0});
       entry != index.end() && entry->first == round->volume_id; ++entry) {
    if (SliceHome* home = context_.slices.find_home(entry->second)) {
      home->get_flusher().start_flush(round);
    }
  }
  for (const HomePointer& home : context_.ticking_homes) {
    if (!home->is_closed() && (!home->is_active() || !home->has_mirror() ||
                               home->get_log().has_inherited_record(round->volume_id))) {
      home->get_flusher().start_flush(round);
    }
  }
  for (const auto& [shard, link] : context_.peer_links) {
    if (!link->is_witness() || !is_rule_enabled("confirm_flushes")) continue;
    ++round->pending_part_count;
    link->await_barrier([this, round](IoStatus status) { finish_part(*round, status); });
  }
  finish_part(*round, IoStatus::kOk);
}

void ShardFlusher::finish_part(FlushRound& round, IoStatus status) {
  if (round.is_finished() || (--round.pending_part_count != 0 && status == IoStatus::kOk)) return;
  for (const ReplyTarget& reply : std::exchange(round.replies, {})) {
    context_.router.send_reply(reply, status);
  }
  const auto next = next_replies_.find(round.volume_id);
  if (next->second.empty()) {
    next_replies_.erase(next);
  } else {
    ready_volumes_.push_back(round.volume_id);
    context_.request_batch();
  }
}

}  // namespace symblock
