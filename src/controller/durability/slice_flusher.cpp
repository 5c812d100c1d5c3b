#include "controller/durability/slice_flusher.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

SliceFlusher::SliceFlusher(HomeContext& home, ReplicatedLog& log, Destager& destager)
    : home_(home), log_(log), destager_(destager) {
  home.shard.flusher.record_new_home();
  for (const LogRecord& record : home.cache.get_log()) {
    inherited_volumes_.push_back(record.header.volume_id);
    home.shard.flusher.add_inherited_volume(record.header.volume_id, home.get_first_key());
  }
  std::ranges::sort(inherited_volumes_);
}

void SliceFlusher::remove_inherited_volumes() {
  for (const VolumeId volume_id : std::exchange(inherited_volumes_, {})) {
    home_.shard.flusher.remove_inherited_volume(volume_id, home_.get_first_key());
  }
}

void SliceFlusher::start_flush(const RoundPointer& round) {
  if (!waiting_flushes_.empty() && waiting_flushes_.back().round == round) return;
  ++round->pending_part_count;
  waiting_flushes_.push_back({round, home_.shard.reactor.get_time()});
  home_.schedule_full_run();
}

bool SliceFlusher::has_flush_started_by(Timestamp time) const {
  const auto is_started = [&](const SliceFlush& flush) { return flush.start_time <= time; };
  return std::ranges::any_of(waiting_flushes_, is_started) ||
         std::ranges::any_of(sending_flushes_, is_started);
}

void SliceFlusher::advance_flushes() {
  if (!home_.is_active()) return;
  if (!log_.has_inherited_records()) remove_inherited_volumes();
  for (auto flush = waiting_flushes_.begin(); flush != waiting_flushes_.end();) {
    advance_flush(flush++);
  }
}

void SliceFlusher::advance_flush(FlushPosition flush) {
  record_probe("controller.flush_step");
  FlushRound& round = *flush->round;
  if (!flush->pass && !round.is_finished()) {
    if (std::ranges::binary_search(inherited_volumes_, round.volume_id) &&
        log_.has_inherited_record(round.volume_id) && is_rule_enabled("flush_awaits_inherited")) {
      return;
    }
    start_pass(flush);
  }
  if (round.is_finished() || flush->pass->was_pool_full || flush->pass->is_finished()) {
    const bool was_pool_full = flush->pass && flush->pass->was_pool_full;
    home_.shard.flusher.finish_part(round, was_pool_full ? IoStatus::kNoSpace : IoStatus::kOk);
    if (flush->pass) flush->pass->handle_progress = nullptr;
    waiting_flushes_.erase(flush);
    return;
  }
  DestagePass& pass = *flush->pass;
  if (destager_.can_queue_pass(pass)) {
    home_.shard.destage_scheduler.enqueue_flush(home_.get_home(), flush->pass);
  }
  if (pass.is_queued || pass.blocks.empty()) set_sending(flush, true);
}

void SliceFlusher::start_pass(FlushPosition flush) {
  flush->pass = std::make_shared<DestagePass>(
      DestagePass{.blocks = home_.cache.get_dirty_index().list_data_blocks(flush->round->volume_id),
                  .is_urgent = true,
                  .handle_progress = [this, flush] { set_sending(flush, false); }});
  if (!is_rule_enabled("flush_destages")) flush->pass->blocks.clear();
}

void SliceFlusher::set_sending(FlushPosition flush, bool is_sending) {
  if (std::exchange(flush->is_sending, is_sending) == is_sending) return;
  auto& source = is_sending ? waiting_flushes_ : sending_flushes_;
  auto& destination = is_sending ? sending_flushes_ : waiting_flushes_;
  destination.splice(destination.end(), source, flush);
}

// The reply covers no slice whose epoch has changed, so the rest of the round stays valid then.
void SliceFlusher::close() {
  const MapVersion epoch = home_.shard.get_map().get_slice(home_.get_first_key()).epoch;
  const IoStatus status = epoch == home_.slice.epoch ? IoStatus::kRetry : IoStatus::kOk;
  remove_inherited_volumes();
  waiting_flushes_.splice(waiting_flushes_.end(), sending_flushes_);
  for (const SliceFlush& flush : std::exchange(waiting_flushes_, {})) {
    if (flush.pass) flush.pass->handle_progress = nullptr;
    home_.shard.flusher.finish_part(*flush.round, status);
  }
}

}  // namespace symblock
