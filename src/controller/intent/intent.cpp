#include "controller/intent/intent.hpp"

#include <algorithm>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "controller/durability/space_check.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/pool_placement.hpp"

namespace symblock {
namespace {

// Returns the write of `lock`, extended to the start of its anchor block.
IntentValue get_locked_write(const LockValue& lock) {
  return {lock.intent, lock.intent.anchor_block * kBlockSize, lock.write_span - lock.write_span % 2,
          lock.write_span % 2};
}

}  // namespace

Intent::Intent(const IntentAnchor& anchor, const IntentValue& value, Phase phase)
    : home_(anchor.home),
      log_(anchor.log),
      locks_(anchor.locks),
      value_(value),
      phase_(phase),
      own_block_(value.id.anchor_block),
      unstaged_length_(value.length),
      record_map_version_(static_cast<MapVersion>(value.id.map_version)),
      logical_time_(get_first_write_version(static_cast<MapVersion>(value.id.map_version))) {
  home_.shard.intent_budget.add_intent(value.id.volume_id);
}

Intent::~Intent() { home_.shard.intent_budget.remove_intent(value_.id.volume_id); }

std::unique_ptr<Intent> Intent::start(const IntentAnchor& anchor, Request& request,
                                      IntentSpace space) {
  const IoRequest& header = request.header;
  const IntentId id{header.session_id, header.request_id, header.volume_id, request.first_block,
                    anchor.home.shard.get_map().version};
  const bool is_trim = header.operation == IoOperation::kTrim;
  if (!is_rule_enabled("check_space_of_parts")) space.overwrite_extents.clear();
  std::unique_ptr<Intent> intent(new Intent(
      anchor, {id, header.offset, header.length, is_trim ? 1U : 0U},
      is_rule_enabled("check_edge_blocks") ? Phase::kCheckingEdges : Phase::kCheckingSpace));
  intent->request_ = &request;
  if (space.reservation && is_rule_enabled("return_intent_credit")) {
    space.reservation->enable_credit_return();
  }
  intent->space_ = std::move(space);
  intent->logical_time_ = header.logical_time;
  const auto write_span =
      static_cast<uint32_t>(header.offset % kBlockSize) + header.length + intent->value_.is_trim;
  const LockValue lock{
      id, request.first_block,
      std::min(request.block_count, count_blocks_in_record(anchor.home.slice, request.key)),
      is_rule_enabled("stage_parts") ? write_span : 0};
  anchor.locks.append_lock(lock);
  intent->adopt_lock(lock);
  if (!is_rule_enabled("confirm_after_last_lock")) intent->send_challenge();
  // A successor finds the staged parts only through this lock.
  if (intent->unstaged_length_ < header.length && is_rule_enabled("commit_lock_before_staging")) {
    intent->awaited_version_ = anchor.home.cache.get_last_version();
  }
  return intent;
}

std::unique_ptr<Intent> Intent::resume(const IntentAnchor& anchor, const ControlCell& cell) {
  std::unique_ptr<Intent> intent(new Intent(anchor, cell.get_intent(), Phase::kLoadingPayload));
  if (is_rule_enabled("resume_with_record_version")) {
    intent->record_map_version_ = get_map_version(cell.version);
  }
  if (const LockValue* lock = intent->find_anchor_lock()) {
    intent->adopt_lock(*lock);
  } else if (is_rule_enabled("apply_only_under_anchor_lock")) {
    intent->phase_ = Phase::kUnlockingParts;
  }
  intent->claim_pool_space();
  return intent;
}

std::unique_ptr<Intent> Intent::undo(const IntentAnchor& anchor, const LockValue& anchor_lock) {
  if (anchor_lock.write_span == 0) {
    // The sizes are unknown, so the largest payload and the staged blocks behind it are deleted.
    return std::unique_ptr<Intent>(
        new Intent(anchor, {.id = anchor_lock.intent, .length = kMaxRequestSize + kExtentSize},
                   Phase::kDeleting));
  }
  std::unique_ptr<Intent> intent(
      new Intent(anchor, get_locked_write(anchor_lock), Phase::kStaging));
  intent->adopt_lock(anchor_lock);
  intent->enter_phase(Phase::kUnlockingParts);
  return intent;
}

std::unique_ptr<Intent> Intent::resolve_orphan(const IntentAnchor& anchor, const LockValue& lock) {
  std::unique_ptr<Intent> intent(
      new Intent(anchor, get_locked_write(lock), Phase::kAwaitingFirstUnlock));
  intent->adopt_lock(lock);
  return intent;
}

void Intent::adopt_lock(const LockValue& lock) {
  own_block_ = lock.first_block;
  write_span_ = lock.write_span;
  if (write_span_ == 0) return;
  const uint64_t locked_length = get_range(lock).get_end_block() * kBlockSize - value_.offset;
  unstaged_length_ =
      is_orphan() ? 0 : static_cast<uint32_t>(std::min<uint64_t>(value_.length, locked_length));
}

void Intent::claim_pool_space() {
  if (value_.is_trim != 0) return;
  space_.reservation = std::make_unique<SpaceReservation>(
      home_.shard.space_ledger,
      plan_pool_space(home_, get_write_range(), /*has_payload=*/true).claims);
  space_.reservation->force_claims();
}

ByteSpan Intent::get_payload() const {
  return request_ != nullptr ? request_->get_data() : ByteSpan(loaded_payload_);
}

const LockValue* Intent::find_anchor_lock() const {
  const auto lock = std::ranges::find_if(
      locks_.get_locks(), [&](const LockValue& candidate) { return is_owner_of(candidate); });
  return lock == locks_.get_locks().end() ? nullptr : &*lock;
}

void Intent::enter_phase(Phase phase) {
  phase_ = phase;
  // The anchor's lock is taken and released without a part.
  const bool skips_anchor = phase == Phase::kStaging || phase == Phase::kConfirmingLocks ||
                            (phase == Phase::kUnlockingParts && write_span_ != 0);
  position_ = skips_anchor ? unstaged_length_ : 0;
  if (phase == Phase::kStaging || phase == Phase::kUndoingSpeculation) {
    position_ = std::max(position_, speculation_position_);
  }
  attempt_ = nullptr;
  later_attempts_.clear();
}

bool Intent::advance() {
  handle_losses();
  while (phase_ != Phase::kFinished && take_step()) {
  }
  return phase_ == Phase::kFinished;
}

void Intent::handle_losses() {
  const ClusterMap& map = home_.shard.get_map();
  if (std::exchange(checked_map_version_, map.version) == map.version) return;
  if (is_orphan()) return restart_orphan();
  if (get_intent_outcome(map, value_.id) == IntentOutcome::kCompletes ||
      phase_ >= Phase::kDeleting) {
    return;
  }
  record_probe("controller.intent_dropped");
  if (request_ != nullptr) {
    RequestRouter& router = home_.shard.router;
    const bool has_volume = router.find_volume(value_.id.volume_id) != nullptr;
    router.finish_request(*take_request(), has_volume ? IoStatus::kDataLost : IoStatus::kNoVolume);
  }
  enter_phase(Phase::kDeleting);
}

// No part is applied before all are staged and no lock is tentative, and none is unlocked while
// only some are applied. So the first surviving lock's home applies the write if that lock is
// confirmed and every surviving part is still staged. In any other case all are applied or none.
// The other homes keep their locks until it has finished.
void Intent::restart_orphan() {
  const ClusterMap& map = home_.shard.get_map();
  const LockValue* lock = find_anchor_lock();
  if (lock == nullptr || !is_orphaned(map, *lock)) return enter_phase(Phase::kUnlockingAnchor);
  uint64_t lost_block_count = 0;
  for (const RangePiece& piece : list_range_pieces(map, get_write_range())) {
    if (is_part_lost(map, value_.id, piece.first_block)) lost_block_count += piece.block_count;
  }
  if (std::exchange(lost_block_count_, lost_block_count) == lost_block_count) return;
  enter_phase(Phase::kAwaitingFirstUnlock);
  skip_lost_blocks();
  if (value_.offset + position_ < own_block_ * kBlockSize) return;
  enter_phase(Phase::kCheckingOwnLock);
}

// The lost coordinator's kConfirmLock may still arrive, so a tentative lock ends in the step that
// finds it.
bool Intent::check_own_lock() {
  if (const LockValue* lock = find_anchor_lock(); lock == nullptr || lock->is_tentative != 0) {
    record_probe("controller.orphan_not_confirmed");
    return unlock_anchor();
  }
  enter_phase(Phase::kCheckingLocks);
  claim_pool_space();
  return true;
}

void Intent::send_challenge() {
  challenge_.emplace(home_.shard, *request_,
                     [&home = home_](PendingChallenge::State) { home.schedule_full_run(); });
}

// With all blocks locked, every write that this one replaces was submitted before the challenge.
bool Intent::await_confirmation() {
  if (is_rule_enabled("confirm_senders")) {
    if (!challenge_ && !home_.shard.challenges.has_writer_timed_out(*request_)) send_challenge();
    if (!challenge_ || challenge_->get_state() == PendingChallenge::State::kFailed) {
      refuse_request(IoStatus::kUnconfirmed);
      return true;
    }
    if (challenge_->get_state() == PendingChallenge::State::kPending) {
      // A fence waits for this intent, and its host may be the silent one.
      const IoStatus status = home_.shard.router.check_permission(*request_);
      if (status != IoStatus::kOk) refuse_request(status);
      return status != IoStatus::kOk;
    }
  }
  home_.shard.router.clear_restarts(*request_);
  enter_phase(is_rule_enabled("confirm_locks_before_applying") ? Phase::kConfirmingLocks
                                                               : Phase::kStoringPayload);
  return true;
}

// Ends a write whose intent is not stored yet.
void Intent::refuse_request(IoStatus status) {
  record_probe("controller.intent_refused");
  home_.shard.router.finish_request(*take_request(), status);
  // An earlier attempt may have locked the part at position_.
  if (phase_ < Phase::kAwaitingConfirmation && !has_speculated_) {
    value_.length = std::min(value_.length, position_ + kBlockSize);
  }
  enter_phase(phase_ >= Phase::kStaging ? Phase::kUnlockingParts : Phase::kDeleting);
  unstaged_length_ = 0;  // No payload is stored.
}

bool Intent::take_step() {
  if (log_.has_uncommitted_record(get_auxiliary_range(value_.id.volume_id), awaited_version_))
    return false;
  switch (phase_) {
    case Phase::kCheckingEdges:
      return run_parts(PartOperation::kCheckEdge, value_.length, Phase::kCheckingSpace);
    case Phase::kCheckingSpace:
      return run_parts(value_.is_trim != 0 ? PartOperation::kCheckTrim : PartOperation::kCheckSpace,
                       value_.length, Phase::kStaging);
    case Phase::kStaging:
      return run_parts(PartOperation::kStage, value_.length, Phase::kAwaitingConfirmation);
    case Phase::kUndoingSpeculation:
      return run_parts(PartOperation::kUnlock, value_.length, Phase::kStaging);
    case Phase::kAwaitingConfirmation:
      return await_confirmation();
    case Phase::kConfirmingLocks:
      return run_parts(PartOperation::kConfirmLock, value_.length, Phase::kStoringPayload);
    case Phase::kStoringPayload:
      return store_payload();
    case Phase::kAwaitingCommit:
      enter_phase(Phase::kApplying);
      return true;
    case Phase::kAwaitingFirstUnlock:
      return await_first_unlock();
    case Phase::kCheckingOwnLock:
      return check_own_lock();
    case Phase::kCheckingLocks:
      return run_parts(PartOperation::kCheckLock, value_.length,
                       is_rule_enabled("orphan_confirms_locks") ? Phase::kConfirmingOrphanedLocks
                                                                : Phase::kLoadingPayload);
    // The lost coordinator may have confirmed only some, and this range may be lost as well.
    case Phase::kConfirmingOrphanedLocks:
      return run_parts(PartOperation::kConfirmLock, value_.length, Phase::kLoadingPayload);
    case Phase::kLoadingPayload:
      return run_parts(PartOperation::kReadPayload, value_.is_trim != 0 ? 0 : value_.length,
                       Phase::kApplying);
    case Phase::kApplying:
      return run_parts(PartOperation::kLockAndApply, value_.length, Phase::kUnlockingAnchor);
    case Phase::kUnlockingAnchor:
      return unlock_anchor();
    case Phase::kUnlockingParts:
      return run_parts(PartOperation::kUnlock, value_.length, Phase::kDeleting);
    default:
      return delete_blocks();
  }
}

// Ends a write whose payload is stored, but not its intent, as at a takeover. Its host repeats it.
bool Intent::repeat_request() {
  home_.shard.router.finish_request(*take_request(), IoStatus::kRetry);
  enter_phase(Phase::kUnlockingParts);
  return true;
}

bool Intent::store_payload() {
  const IntentId& id = value_.id;
  if (!is_rule_enabled("store_payload")) position_ = get_payload_size();
  const uint32_t size = std::min(get_payload_size() - position_, kExtentSize);
  const uint32_t block_count = size == 0 ? 1 : count_touched_blocks(0, size);
  if (!log_.has_space(block_count)) {
    home_.block_on_space();
    return false;
  }
  if (size == 0) {
    if (is_rule_enabled("gate_intents") && !home_.shard.cut_gate.try_pass(home_, *request_)) {
      return false;
    }
    // Since a cut, its overwrites allocate.
    if (value_.is_trim == 0 && !space_.overwrite_extents.empty() &&
        has_cut_after(home_.shard.cache.get_cuts(id.volume_id), id.map_version) &&
        is_rule_enabled("repeat_intent_after_cut")) {
      record_probe("controller.intent_undone_at_cut");
      return repeat_request();
    }
    // Its record could follow the rollback's cut, and then no copy would restore its blocks.
    if (const Volume* volume = home_.shard.get_map().find_volume(id.volume_id);
        volume != nullptr && request_->header.open_version < volume->rollback_version &&
        is_rule_enabled("undo_intent_at_rollback")) {
      record_probe("controller.intent_undone_at_rollback");
      return repeat_request();
    }
    const RecordHeader header{.volume_id = id.volume_id,
                              .first_block = make_auxiliary_block(id.anchor_block, kIntentIndex),
                              .session_id = id.session_id,
                              .request_id = id.request_id,
                              .watermark = request_->header.watermark};
    awaited_version_ = log_.append_control_block(header, get_value_bytes(value_)).header.version;
    if (is_rule_enabled("intent_record_decides_cut")) {
      record_map_version_ = get_map_version(awaited_version_);
    }
    enter_phase(Phase::kAwaitingCommit);
    return true;
  }
  const ByteSpan chunk = get_payload().subspan(position_, size);
  const uint32_t first_index = kFirstPayloadIndex + position_ / kBlockSize;
  log_.append_record({.volume_id = id.volume_id,
                      .first_block = make_auxiliary_block(id.anchor_block, first_index),
                      .block_count = block_count},
                     [&](uint32_t index, MutableByteSpan block) {
                       std::byte* end =
                           store_bytes(block.data(), get_block_fragment(chunk, 0, index));
                       std::fill(end, block.data() + block.size(), std::byte{0});
                       return compute_checksum(block);
                     });
  position_ += size;
  return true;
}

// Handles the parts in address order. A write waits for a lock only while it has none after that
// one, which keeps the locks free of deadlock.
bool Intent::run_parts(PartOperation operation, uint32_t length, Phase next_phase) {
  if (attempt_) {
    const ShardContext& context = home_.shard;
    // A write waits for pool space in its host, because its lock would block reads.
    if (phase_ == Phase::kCheckingSpace && attempt_->status == IoStatus::kRetry &&
        is_rule_enabled("return_deferred_intent")) {
      refuse_request(IoStatus::kRetry);
      return true;
    }
    if (operation == PartOperation::kReadPayload && attempt_->status == IoStatus::kDataLost) {
      if (attempt_->length > kBlockSize) {
        single_block_read_end_ = position_ + attempt_->length;
        attempt_ = nullptr;
        return true;
      }
      if (!is_orphan()) {
        // Some parts may have been written, so the intent can neither complete nor be undone.
        record_probe("controller.payload_missing");
        context.control.propose(make_pool_loss_transition(
            attempt_->key, context.get_map().get_slice(attempt_->key).epoch,
            value_.id.map_version));
        attempt_->status = std::nullopt;
      }
    }
    if (is_orphan() && phase_ < Phase::kApplying && attempt_->status == IoStatus::kDataLost) {
      record_probe("controller.orphan_not_staged");
      enter_phase(Phase::kUnlockingAnchor);
      return true;
    }
    if (phase_ < Phase::kStoringPayload &&
        (attempt_->status == IoStatus::kNoSpace ||
         (operation == PartOperation::kCheckEdge && attempt_->status == IoStatus::kDataLost))) {
      refuse_request(*attempt_->status);
      return true;
    }
    if (operation == PartOperation::kLockAndApply && attempt_->status == IoStatus::kDataLost) {
      has_failed_part_ = true;
      attempt_->status = IoStatus::kOk;
    }
    needs_flush_ |= operation == PartOperation::kLockAndApply && !attempt_->body.empty() &&
                    is_rule_enabled("flush_cached_parts");
    if (attempt_->status == IoStatus::kOk &&
        (operation != PartOperation::kReadPayload || append_loaded_payload(*attempt_))) {
      position_ += attempt_->length;
      if (!later_attempts_.empty()) {
        attempt_ = std::move(later_attempts_.front());
        later_attempts_.pop_front();
        return true;
      }
    } else if (is_any_attempt_pending()) {
      return false;
    } else if (attempt_->is_speculative) {
      record_probe("controller.speculation_failed");
      speculation_position_ = position_;
      enter_phase(is_rule_enabled("undo_failed_speculation") ? Phase::kUndoingSpeculation
                                                             : Phase::kStaging);
      return true;
    }
    attempt_ = nullptr;
    later_attempts_.clear();
  }
  while (phase_ == Phase::kCheckingSpace && position_ < length &&
         !space_.overwrite_extents.contains((value_.offset + position_) / kExtentSize)) {
    const auto extent_offset = static_cast<uint32_t>((value_.offset + position_) % kExtentSize);
    position_ = std::min(position_ + kExtentSize - extent_offset, length);
  }
  if (operation == PartOperation::kCheckEdge) skip_whole_blocks();
  if (operation != PartOperation::kUnlock && position_ < length && skip_lost_blocks()) {
    has_failed_part_ = true;
    if (phase_ < Phase::kStoringPayload) refuse_request(IoStatus::kDataLost);
    return true;
  }
  if (position_ == length) {
    enter_phase(next_phase);
    return true;
  }
  const bool is_staged_read =
      operation == PartOperation::kReadPayload && position_ >= unstaged_length_;
  send_parts(is_staged_read ? PartOperation::kReadStaged : operation);
  return false;
}

bool Intent::is_attempt_pending(const Attempt& attempt) const {
  const ClusterMap& map = home_.shard.get_map();
  if (std::max(map.get_slice(attempt.key).epoch, get_range_losses(map, attempt.key).pool) >
      attempt.map_version) {
    return false;
  }
  // A failed speculation is followed by a part that waits, and so needs no back-off.
  return !attempt.status || (!attempt.is_speculative &&
                             home_.shard.reactor.get_time() - attempt.start_time < kTickInterval);
}

bool Intent::is_any_attempt_pending() const {
  return is_attempt_pending(*attempt_) ||
         std::ranges::any_of(later_attempts_,
                             [this](const auto& attempt) { return is_attempt_pending(*attempt); });
}

bool Intent::await_first_unlock() {
  if (attempt_ && attempt_->status == IoStatus::kDataLost) {
    enter_phase(Phase::kUnlockingAnchor);
    return true;
  }
  if (!attempt_ || !is_attempt_pending(*attempt_))
    attempt_ = send_part(PartOperation::kCheckLock, position_);
  return false;
}

bool Intent::skip_lost_blocks() {
  const ClusterMap& map = home_.shard.get_map();
  const uint32_t start_position = position_;
  while (position_ < value_.length && is_rule_enabled("skip_lost_parts")) {
    const uint64_t block = (value_.offset + position_) / kBlockSize;
    if (!is_part_lost(map, value_.id, block)) break;
    const RoutingKey key = get_routing_key(value_.id.volume_id, block);
    const uint64_t end = (block + count_blocks_in_slice(map.get_slice(key), key)) * kBlockSize;
    position_ = static_cast<uint32_t>(std::min<uint64_t>(value_.length, end - value_.offset));
  }
  return position_ != start_position;
}

void Intent::skip_whole_blocks() {
  if ((value_.offset + position_) % kBlockSize != 0) return;
  position_ += (value_.length - position_) / kBlockSize * kBlockSize;
}

bool Intent::append_loaded_payload(Attempt& attempt) {
  // After a merge, a part's first lock can end before the part does.
  const size_t body_block_count = attempt.body.size() / (sizeof(uint32_t) + kBlockSize);
  if (body_block_count == 0) return false;
  attempt.length = std::min(attempt.length, static_cast<uint32_t>(body_block_count * kBlockSize));
  const RecordView blocks{{.block_count = count_touched_blocks(0, attempt.length)},
                          attempt.body.data()};
  if (attempt.body.size() != blocks.header.get_encoded_size() - sizeof(RecordHeader)) return false;
  for (uint32_t index = 0; index < blocks.header.block_count; ++index) {
    if (compute_checksum(blocks.get_block(index)) == blocks.get_checksum(index)) continue;
    record_probe("controller.payload_damaged");
    const uint32_t first_byte = position_ + index * kBlockSize;
    const uint32_t last_byte = std::min(first_byte + kBlockSize, position_ + attempt.length) - 1;
    damaged_blocks_.insert(
        {(value_.offset + first_byte) / kBlockSize, (value_.offset + last_byte) / kBlockSize});
  }
  const std::byte* data = blocks.get_block(0).data();
  loaded_payload_.resize(position_);  // Lost parts are not read.
  loaded_payload_.insert(loaded_payload_.end(), data, data + attempt.length);
  return true;
}

// Every part is saved and locked, so the write is acknowledged here.
bool Intent::unlock_anchor() {
  const bool is_excluded =
      home_.shard.sole_writers.is_excluded(value_.id.volume_id, value_.id.session_id) &&
      is_rule_enabled("flush_excluded_intent");
  if (request_ != nullptr && (needs_flush_ || is_excluded) && !has_failed_part_) {
    const MapVersion version = request_->map_version;
    home_.shard.flush_coordinator.start_flush(
        {request_->reply, value_.id.session_id, value_.id.volume_id, version,
         request_->header.open_version, version, get_write_range(),
         /*is_excluded_write=*/!needs_flush_});
    home_.shard.router.release_request(*take_request());
  } else if (request_ != nullptr) {
    home_.shard.router.finish_request(*take_request(),
                                      has_failed_part_ ? IoStatus::kDataLost : IoStatus::kOk);
  }
  loaded_payload_ = ByteVector();
  if (!log_.has_space(0)) return false;
  if (const LockValue* lock = find_anchor_lock()) locks_.append_unlock(*lock);
  awaited_version_ = home_.cache.get_last_version();
  enter_phase(is_orphan() ? Phase::kFinished : Phase::kUnlockingParts);
  return true;
}

bool Intent::delete_blocks() {
  if (!log_.has_space(0)) return false;
  const IntentId& id = value_.id;
  const auto delete_range = [&](uint32_t first_index, uint32_t block_count) {
    locks_.append_deletion(id, make_auxiliary_block(id.anchor_block, first_index), block_count);
  };
  if (const uint32_t size = std::min(get_payload_size() - position_, kExtentSize); size != 0) {
    delete_range(kFirstPayloadIndex + position_ / kBlockSize, count_touched_blocks(0, size));
    position_ += size;
    return true;
  }
  delete_range(kIntentIndex, 1);
  // An undone or dropped intent may still have its first lock.
  const LockValue* lock = find_anchor_lock();
  if (lock != nullptr) locks_.append_unlock(*lock);
  enter_phase(Phase::kFinished);
  return true;
}

}  // namespace symblock
