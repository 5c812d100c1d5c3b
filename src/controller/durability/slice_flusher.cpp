#include "controller/durability/slice_flusher.hpp"

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

void SliceFlusher::start_flush(const RoundPointer& round) {
  if (!flushes_.empty() && flushes_.back().round == round) return;
  ++round->pending_part_count;
  flushes_.push_back({round});
  home_.schedule_full_run();
}

void SliceFlusher::advance_flushes() {
  std::erase_if(flushes_, [this](SliceFlush& flush) { return advance_flush(flush); });
}

bool SliceFlusher::advance_flush(SliceFlush& flush) {
  FlushRound& round = *flush.round;
  if (round.is_finished()) return true;
  if (!flush.pass) {
    if (!home_.is_active() ||
        (log_.has_inherited_record(round.volume_id) && is_rule_enabled("flush_awaits_inherited"))) {
      return false;
    }
    flush.pass = std::make_shared<DestagePass>(
        DestagePass{.blocks = home_.cache.get_dirty_index().list_data_blocks(round.volume_id),
                    .is_urgent = true});
    if (!is_rule_enabled("flush_destages")) flush.pass->blocks.clear();
    if (is_rule_enabled("confirm_flushes")) flush.read_sequence = log_.allocate_read_sequence();
  }
  if (flush.pass->was_pool_full) {
    home_.shard.flusher.finish_part(round, IoStatus::kNoSpace);
    return true;
  }
  if (destager_.can_queue_pass(*flush.pass)) {
    home_.shard.destage_scheduler.enqueue_flush(home_.get_home(), flush.pass);
  }
  if (!flush.pass->is_finished() || log_.get_confirmed_read_sequence() < flush.read_sequence) {
    return false;
  }
  home_.shard.flusher.finish_part(round, IoStatus::kOk);
  return true;
}

// The reply covers no slice whose epoch has changed, so the rest of the round stays valid then.
void SliceFlusher::close() {
  const MapVersion epoch = home_.shard.get_map().get_slice(home_.get_first_key()).epoch;
  const IoStatus status = epoch == home_.slice.epoch ? IoStatus::kRetry : IoStatus::kOk;
  for (const SliceFlush& flush : std::exchange(flushes_, {})) {
    home_.shard.flusher.finish_part(*flush.round, status);
  }
}

}  // namespace symblock
