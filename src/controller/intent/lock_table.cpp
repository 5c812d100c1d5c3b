#include "controller/intent/lock_table.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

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
    const BlockAddress address{header.volume_id, header.first_block};
    // A newer lock may have committed while a deletion was waiting for the pool.
    if (home_.cache.find_version(address) > header.version && is_rule_enabled("load_newest_lock")) {
      continue;
    }
    erase_lock(locks_, address);
    if (!header.is_deletion()) {
      locks_.push_back(load_value<LockValue>(
          home_.shard.cache.arena.read_control_block(record.slots.front()).data()));
    }
  }
}

void LockTable::release_abandoned_locks(const std::set<VolumeId>& excluded_volumes) {
  const ClusterMap& map = home_.shard.get_map();
  for (size_t index = locks_.size(); index-- > 0;) {
    const LockValue& lock = locks_[index];
    // A lock that the pool has returned after a loss of caches may have been released in those.
    const bool is_abandoned = get_intent_outcome(map, lock.intent) == IntentOutcome::kCompletes
                                  ? is_part_lost(map, lock.intent, lock.first_block) &&
                                        is_rule_enabled("release_lost_locks")
                                  : !is_awaiting_acceptance(map, lock) && !is_orphaned(map, lock);
    if (is_abandoned && !excluded_volumes.contains(lock.intent.volume_id) && log_.has_space(0)) {
      record_probe("controller.lock_abandoned");
      append_unlock(lock);
    }
  }
}

const LockValue* LockTable::find_foreign_lock(const Request& request) const {
  if (!is_rule_enabled("wait_for_locks")) return nullptr;
  const BlockRange range{
      request.get_cached_volume_id(), request.first_block,
      std::min(request.block_count, count_blocks_in_slice(home_.slice, request.key))};
  for (const LockValue& lock : locks_) {
    if (!get_range(lock).is_overlapping(range)) continue;
    if (!request.is_part()) return &lock;
    if (lock.intent == request.get_intent_id()) continue;
    // A part cannot fail, and must not keep its other locks until an operator accepts the loss.
    if (!is_awaiting_acceptance(home_.shard.get_map(), lock) ||
        !is_rule_enabled("pass_lost_locks")) {
      return &lock;
    }
    record_probe("controller.part_under_lost_lock");
  }
  return nullptr;
}

const LockValue* LockTable::find_lock(const IntentId& intent, uint64_t block_index) const {
  const auto lock = std::ranges::find_if(locks_, [&](const LockValue& held) {
    return held.intent == intent && block_index - held.first_block < held.block_count;
  });
  return lock == locks_.end() ? nullptr : &*lock;
}

bool LockTable::is_part_locked(const Request& part) const {
  for (uint64_t block = part.first_block; block < part.get_range().get_end_block();) {
    const LockValue* lock = find_lock(part.get_intent_id(), block);
    if (lock == nullptr) return false;
    block = get_range(*lock).get_end_block();
  }
  return true;
}

void LockTable::append_staged_part(const Request& part) {
  const LockValue lock{.intent = part.get_intent_id(),
                       .first_block = part.first_block,
                       .block_count = part.block_count,
                       .write_span = part.part.write_span,
                       .is_tentative = is_rule_enabled("orphan_needs_confirmed_lock") ? 1U : 0U};
  // An earlier attempt had another length if a split or a merge has followed it.
  if (const LockValue* held = find_lock(lock.intent, lock.first_block);
      held != nullptr && held->block_count != lock.block_count) {
    append_unlock(*held);
  }
  append_lock(lock);
  if (!lock.has_staged_data()) return;
  const auto fill_block = [&](uint32_t index, MutableByteSpan block) {
    const ByteSpan fragment = get_block_fragment(part.get_data(), part.header.offset, index);
    const bool is_whole = fragment.size() == kBlockSize;
    if (!is_whole) std::ranges::fill(block, std::byte{0});
    store_bytes(block.data(), fragment);  // Only the anchor's part can start within a block.
    return is_whole ? part.get_checksum(index) : compute_checksum(block);
  };
  log_.append_record({.volume_id = lock.intent.volume_id,
                      .first_block = make_auxiliary_block(lock.first_block, kFirstStagedIndex),
                      .block_count = lock.block_count},
                     fill_block);
}

void LockTable::confirm_locks(const Request& part) {
  for (LockValue& lock : locks_) {
    if (lock.is_tentative == 0 || lock.intent != part.get_intent_id() ||
        !get_range(lock).is_overlapping(part.get_range())) {
      continue;
    }
    lock.is_tentative = 0;
    const BlockAddress address = lock.get_address();
    const bool was_exposed =
        writer_.is_auxiliary_block_exposed(address, home_.cache.get_last_version());
    append_lock_block(lock);
    if (was_exposed) writer_.expose_block(address, home_.cache.get_last_version());
  }
}

void LockTable::append_lock_block(const LockValue& lock) {
  log_.append_control_block(
      {.volume_id = lock.intent.volume_id, .first_block = lock.get_address().block_index},
      get_value_bytes(lock));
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
  append_lock_block(lock);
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
  if (lock.has_staged_data()) {
    append_deletion(lock.intent, make_auxiliary_block(lock.first_block, kFirstStagedIndex),
                    lock.block_count);
  }
  append_deletion(lock.intent, lock.get_address().block_index, 1);
  home_.schedule_run();
}

void LockTable::append_deletion(const IntentId& intent, uint64_t first_block,
                                uint32_t block_count) {
  // The lock of an orphaned payload has no session, and is newer than the payload.
  const bool is_unstored =
      intent.session_id != 0 && writer_.is_pool_unwritten_since(intent.map_version);
  log_.append_without_data({.volume_id = intent.volume_id,
                            .first_block = first_block,
                            .block_count = block_count,
                            .flags = kRecordDeletes | (is_unstored ? kRecordDeletesUnstored : 0)});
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
