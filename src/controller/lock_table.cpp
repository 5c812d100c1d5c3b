#include "controller/lock_table.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {
namespace {

// Returns whether there was such a lock.
bool erase_lock(std::vector<LockValue>& locks, const BlockAddress& address) {
  return 0 !=
         std::erase_if(locks, [&](const LockValue& lock) { return lock.get_address() == address; });
}

}  // namespace

void LockTable::load_locks() {
  for (const ControlCell& cell : home_.cache.list_control_cells()) {
    if (cell.is_lock()) locks_.push_back(cell.get_lock());
  }
  for (LogRecord& record : home_.cache.get_log()) {
    const RecordHeader& header = record.header;
    if (!is_lock_block(header.first_block) || header.block_count == 0) continue;
    erase_lock(locks_, {header.volume_id, header.first_block});
    if (!header.is_deletion()) {
      locks_.push_back(load_value<LockValue>(
          home_.shard.cache.arena.read_control_block(record.slots.front()).data()));
    }
  }
}

void LockTable::release_abandoned_locks(const std::set<VolumeId>& excluded_volumes) {
  for (size_t index = locks_.size(); index-- > 0;) {
    const LockValue& lock = locks_[index];
    if (get_intent_outcome(home_.shard.get_map(), lock.intent) == IntentOutcome::kAbandoned &&
        !excluded_volumes.contains(lock.intent.volume_id) && log_.has_space(0)) {
      record_probe("controller.lock_abandoned");
      append_unlock(lock);
    }
  }
}

const LockValue* LockTable::find_foreign_lock(const Request& request) const {
  if (!is_rule_enabled("wait_for_locks")) return nullptr;
  const BlockRange range{
      request.header.volume_id, request.first_block,
      std::min(request.block_count, count_blocks_in_slice(home_.slice, request.key))};
  for (const LockValue& lock : locks_) {
    if (!get_range(lock).is_overlapping(range)) continue;
    if (!request.is_part()) return &lock;
    if (lock.intent == request.get_intent_id()) continue;
    // A part cannot fail, and must not keep its other locks until an operator accepts the loss.
    if (get_intent_outcome(home_.shard.get_map(), lock.intent) != IntentOutcome::kLost ||
        !is_rule_enabled("pass_lost_locks")) {
      return &lock;
    }
    record_probe("controller.part_under_lost_lock");
  }
  return nullptr;
}

void LockTable::append_lock(LockValue lock) {
  const auto is_containing = [&](const LockValue& held) {
    return held.intent == lock.intent && held.first_block <= lock.first_block &&
           held.first_block + held.block_count >= lock.first_block + lock.block_count;
  };
  if (std::ranges::any_of(locks_, is_containing)) return;
  const auto has_same_block = [&](const LockValue& held) {
    return held.intent != lock.intent && held.get_address() == lock.get_address();
  };
  while (lock.auxiliary_index + 1 < kFirstPayloadIndex &&
         (lock.auxiliary_index == kIntentIndex || std::ranges::any_of(locks_, has_same_block))) {
    ++lock.auxiliary_index;
  }
  const bool is_replacement = erase_lock(locks_, lock.get_address());
  locks_.push_back(lock);
  home_.request_full_run();
  log_.append_control_block(
      {.volume_id = lock.intent.volume_id, .first_block = lock.get_address().block_index},
      get_value_bytes(lock));
  // A lock grows after a merge. The pool may have the old one, so the unlock must go there too.
  if (is_replacement && is_rule_enabled("expose_replaced_lock")) {
    record_probe("controller.lock_replaced");
    writer_.expose_block(lock.get_address(), home_.cache.get_last_version());
  }
}

// Later requests are ordered after the unlock in the log, and the locked data has committed, so the
// lock ends here rather than at its commit.
void LockTable::append_unlock(LockValue lock) {
  erase_lock(locks_, lock.get_address());
  has_new_unlock_ = true;
  log_.append_without_data({.volume_id = lock.intent.volume_id,
                            .first_block = lock.get_address().block_index,
                            .block_count = 1,
                            .flags = kRecordDeletes});
  home_.schedule_run();
}

void LockTable::release_locks(const Request& request) {
  for (size_t index = locks_.size(); index-- > 0;) {
    const LockValue& lock = locks_[index];
    if (lock.intent == request.get_intent_id() &&
        get_range(lock).is_overlapping(request.get_range())) {
      append_unlock(lock);
    }
  }
}

}  // namespace symblock
