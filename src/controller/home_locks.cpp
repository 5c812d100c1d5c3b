// A home's share in writes that span slices: its locks, and the intents that it coordinates.
#include <algorithm>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "controller/intent.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {
namespace {

bool is_covering(const LockValue& lock, VolumeId volume_id, uint64_t first_block,
                 uint64_t block_count) {
  return lock.intent.volume_id == volume_id && lock.first_block < first_block + block_count &&
         first_block < lock.first_block + lock.block_count;
}

// Returns whether there was such a lock.
bool erase_lock(std::vector<LockValue>& locks, const BlockAddress& address) {
  return 0 !=
         std::erase_if(locks, [&](const LockValue& lock) { return lock.get_address() == address; });
}

}  // namespace

void SliceHome::load_locks() {
  for (const ControlCell& cell : cache_.list_control_cells()) {
    if (cell.is_lock()) locks_.push_back(cell.get_lock());
  }
  for (const LogRecord& record : cache_.get_log()) {
    const RecordHeader& header = record.header;
    if (!is_lock_block(header.first_block) || header.block_count == 0) continue;
    erase_lock(locks_, {header.volume_id, header.first_block});
    if (!header.is_deletion()) {
      locks_.push_back(load_value<LockValue>(view_slot(record.slots.front()).data.data()));
    }
  }
}

void SliceHome::resume_intents() {
  are_intents_resumed_ = true;
  for (const ControlCell& cell : cache_.list_control_cells()) {
    if (cell.is_lock()) continue;
    record_probe("controller.intent_resumed");
    intents_.push_back(Intent::resume(*this, cell.get_intent()));
  }
  for (const LockValue& lock : locks_) {
    const auto is_owner = [&](const auto& intent) { return intent->get_id() == lock.intent; };
    if (lock.first_block == lock.intent.anchor_block && std::ranges::none_of(intents_, is_owner)) {
      record_probe("controller.intent_undone");
      intents_.push_back(Intent::undo(*this, lock.intent));
    }
  }
  context_.intent_budget.add_intents(intents_.size());
}

void SliceHome::advance_intents() {
  if (!are_intents_resumed_) {
    if (cache_.get_commit_version() < inherited_version_) return;
    resume_intents();
  }
  release_abandoned_locks();
  const size_t finished_count =
      std::erase_if(intents_, [](const auto& intent) { return intent->advance(); });
  context_.intent_budget.remove_intents(finished_count);
  if (finished_count > 0) context_.has_new_space = true;
}

void SliceHome::release_abandoned_locks() {
  for (size_t index = locks_.size(); index-- > 0;) {
    const LockValue lock = locks_[index];
    if (get_intent_outcome(context_.get_map(), lock.intent) == IntentOutcome::kAbandoned &&
        has_space(0)) {
      record_probe("controller.lock_abandoned");
      append_unlock(lock);
    }
  }
}

const LockValue* SliceHome::find_foreign_lock(const Request& request) const {
  if (!is_rule_enabled("wait_for_locks")) return nullptr;
  const uint32_t block_count =
      std::min(request.block_count, count_blocks_in_slice(slice_, request.key));
  for (const LockValue& lock : locks_) {
    if (!is_covering(lock, request.header.volume_id, request.first_block, block_count)) continue;
    if (!request.is_part()) return &lock;
    if (lock.intent == request.get_intent_id()) continue;
    // A part cannot fail, and must not keep its other locks until an operator accepts the loss.
    if (get_intent_outcome(context_.get_map(), lock.intent) != IntentOutcome::kLost ||
        !is_rule_enabled("pass_lost_locks")) {
      return &lock;
    }
    record_probe("controller.part_under_lost_lock");
  }
  return nullptr;
}

SliceHome::Outcome SliceHome::wait_for_lock(Request& request, const LockValue& lock) {
  if (!request.is_part() &&
      get_intent_outcome(context_.get_map(), lock.intent) == IntentOutcome::kLost) {
    return finish(request, IoStatus::kDataLost);
  }
  record_probe("controller.request_awaits_lock");
  return Outcome::kNeedsEvent;
}

// Whether a request that takes a lock or deletes blocks must let an older one go first. A lock
// blocks that one, and a deletion invalidates its read from the pool.
bool SliceHome::must_yield(const Request& request) const {
  if (!is_rule_enabled("yield_to_older_requests")) return false;
  const auto has_priority = [&](const Request& other) {
    return other.is_older_than(request) && other.is_overlapping(request);
  };
  const auto is_fetching_with_priority = [&](const Request& other) {
    return other.fetch.state == Fetch::State::kInFlight && has_priority(other);
  };
  const auto has_older_overlap = [&](const RequestsByAge& queue) {
    return std::any_of(queue.begin(), queue.lower_bound(request), has_priority);
  };
  // A waiting request may depend on a lock that the part's write holds, so a part waits only until
  // the older ones have been tried again.
  return (request.is_part() ? has_new_unlock_ : has_older_overlap(waiting_requests_)) ||
         has_older_overlap(blocked_requests_) ||
         std::ranges::any_of(unconfirmed_reads_, has_priority) ||
         std::ranges::any_of(fetching_requests_, is_fetching_with_priority);
}

SliceHome::Outcome SliceHome::try_start_intent(Request& request) {
  const IoRequest& header = request.header;
  const ClusterMap& map = context_.get_map();
  const Volume& volume = *map.find_volume(header.volume_id);
  const uint64_t end_block = request.first_block + request.block_count;
  for (uint64_t block = request.first_block; block < end_block;) {
    const RoutingKey key = get_routing_key(header.volume_id, block);
    if (get_loss_version(map, key, volume) > volume.accepted_loss_version) {
      return finish(request, IoStatus::kDataLost);
    }
    block += count_blocks_in_slice(map.get_slice(key), key);
  }
  // The previous intent at this anchor still owns the auxiliary blocks.
  const auto has_same_anchor = [&](const auto& intent) {
    return intent->get_id().volume_id == header.volume_id &&
           intent->get_id().anchor_block == request.first_block;
  };
  if (!are_intents_resumed_ || std::ranges::any_of(intents_, has_same_anchor)) {
    return Outcome::kNeedsEvent;
  }
  // Not kNeedsSpace, which would hold up the parts that other intents wait for.
  if (!context_.intent_budget.try_reserve(request)) {
    block_on_space();
    return Outcome::kNeedsEvent;
  }
  if (must_yield(request)) return Outcome::kNeedsEvent;
  if (!has_space(1)) return Outcome::kNeedsSpace;
  record_probe("controller.intent_started");
  request.retain_payload();
  request.fetch_hook.unlink();
  intents_.push_back(Intent::start(*this, request));
  context_.intent_budget.cancel_reservation(request);
  context_.intent_budget.add_intents(1);
  context_.router.advance_logical_time();
  ++context_.metrics.host_operation_count;
  has_slow_work_ = true;
  schedule();
  return Outcome::kHandled;
}

SliceHome::Outcome SliceHome::try_unlock(Request& request) {
  if (!has_space(0)) return Outcome::kNeedsEvent;
  const VolumeId volume_id = request.header.volume_id;
  for (size_t index = locks_.size(); index-- > 0;) {
    const LockValue lock = locks_[index];
    if (lock.intent == request.get_intent_id() &&
        is_covering(lock, volume_id, request.first_block, request.block_count)) {
      append_unlock(lock);
    }
  }
  // The answer also waits for an unlock that an earlier attempt logged.
  append_without_data({.volume_id = volume_id, .first_block = request.first_block}).reply =
      request.reply;
  context_.router.release(request);
  return Outcome::kHandled;
}

// A coordinator repeats a part only after it has abandoned the previous attempt, which must then
// not run after the unlock.
void SliceHome::drop_superseded_parts(const Request& request) {
  if (request.part.operation == PartOperation::kReadPayload) return;
  const auto supersede = [&](Request& other) {
    if (other.part.operation == PartOperation::kLockAndApply &&
        other.get_intent_id() == request.get_intent_id() &&
        other.map_version <= request.map_version && context_.router.is_connected(request.reply)) {
      record_probe("controller.part_superseded");
      context_.router.send_reply(std::exchange(other.reply, {}), IoStatus::kRetry);
    }
  };
  std::ranges::for_each(waiting_requests_, supersede);
  std::ranges::for_each(blocked_requests_, supersede);
  std::ranges::for_each(fetching_requests_, supersede);
}

LogRecord& SliceHome::append_control_block(RecordHeader header, ByteSpan value) {
  header.block_count = 1;
  return append_record(header, [&](uint32_t, MutableByteSpan block) {
    std::ranges::fill(block, std::byte{0});
    store_bytes(block.data(), value);
    return compute_checksum(block);
  });
}

void SliceHome::append_lock(LockValue lock) {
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
  has_slow_work_ = true;
  append_control_block(
      {.volume_id = lock.intent.volume_id, .first_block = lock.get_address().block_index},
      get_value_bytes(lock));
  // A lock grows after a merge. The pool may have the old one, so the unlock must go there too.
  if (is_replacement && is_rule_enabled("expose_replaced_lock")) {
    record_probe("controller.lock_replaced");
    exposed_version_ = cache_.get_last_version();
  }
}

// Later requests are ordered after the unlock in the log, and the locked data has committed, so the
// lock ends here rather than at its commit.
void SliceHome::append_unlock(const LockValue& lock) {
  erase_lock(locks_, lock.get_address());
  has_new_unlock_ = true;
  append_without_data({.volume_id = lock.intent.volume_id,
                       .first_block = lock.get_address().block_index,
                       .block_count = 1,
                       .flags = kRecordDeletes});
  schedule();
}

}  // namespace symblock
