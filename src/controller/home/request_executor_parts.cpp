// The request executor's share of writes across slices: their start, their parts and their locks.
#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/request_executor.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/interim_homes.hpp"

namespace symblock {
namespace {

// Turns a kReadStaged request into a read of auxiliary blocks. Returns false without its lock.
bool locate_staged_blocks(const LockTable& locks, Request& request) {
  if (is_auxiliary_block(request.first_block)) return true;
  const LockValue* lock = locks.find_lock(request.get_intent_id(), request.first_block);
  if (lock == nullptr) return false;
  const auto index = static_cast<uint32_t>(request.first_block - lock->first_block);
  request.first_block = make_auxiliary_block(lock->first_block, kFirstStagedIndex + index);
  request.block_count = std::min(request.block_count, lock->block_count - index);
  return true;
}

}  // namespace

// A record cannot both write and delete, so a trim needs one for each partly covered block.
bool RequestExecutor::needs_intent(const Request& request) const {
  const bool has_edge_records = request.header.operation == IoOperation::kTrim &&
                                !request.is_aligned() && request.block_count > 1;
  return !request.is_read_only() &&
         (request.block_count > count_blocks_in_record(home_.slice, request.key) ||
          has_edge_records);
}

IoStatus RequestExecutor::check_part(const Request& request) const {
  const ClusterMap& map = home_.shard.get_map();
  const IntentId intent = request.get_intent_id();
  const PartOperation operation = request.part.operation;
  if (is_volume_withheld(map, home_.slice, intent.volume_id) &&
      is_rule_enabled("withhold_parts_of_marked_volumes")) {
    return IoStatus::kRetry;
  }
  // These take no lock, so the homes of orphaned locks may send them.
  const bool uses_held_lock =
      request.part.write_span != 0 &&
      (operation == PartOperation::kCheckLock || operation == PartOperation::kConfirmLock ||
       operation == PartOperation::kReadStaged || operation == PartOperation::kLockAndApply);
  // A loss in the pool ends an intent without a new epoch.
  if (!uses_held_lock && get_intent_outcome(map, intent) != IntentOutcome::kCompletes &&
      is_rule_enabled("refuse_lost_parts")) {
    return IoStatus::kRetry;
  }
  // The coordinator skips such a part once it has this reply's map.
  if (operation != PartOperation::kUnlock && operation != PartOperation::kReadPayload &&
      is_part_lost(map, intent, request.first_block) && is_rule_enabled("skip_lost_parts")) {
    return IoStatus::kRetry;
  }
  const Slice& anchor_slice = map.get_slice(get_routing_key(intent.volume_id, intent.anchor_block));
  const bool is_current = std::max(home_.slice.epoch, anchor_slice.epoch) <= request.map_version &&
                          home_.shard.admission.is_connected(request.reply);
  if (!is_current && is_rule_enabled("refuse_stale_parts")) return IoStatus::kRetry;
  return request.is_within_slice(home_.slice) || is_auxiliary_block(request.first_block)
             ? IoStatus::kOk
             : IoStatus::kRetry;
}

std::optional<RequestExecutor::Outcome> RequestExecutor::try_part(Request& request) {
  switch (request.part.operation) {
    case PartOperation::kReadStaged:
      if (locate_staged_blocks(locks_, request)) return std::nullopt;
      return finish_request(request, IoStatus::kDataLost);
    case PartOperation::kUnlock:
      return try_unlock(request);
    case PartOperation::kLockAndApply:
      if (request.part.write_span == 0 || locks_.is_part_locked(request)) return std::nullopt;
      return report_lock(request);
    case PartOperation::kCheckLock:
      return report_lock(request);
    case PartOperation::kConfirmLock:
      if (!log_.has_space(1)) return Outcome::kNeedsSpace;
      locks_.confirm_locks(request);
      return answer_after_commit(request, /*is_failed=*/false);
    case PartOperation::kCheckSpace:
    case PartOperation::kCheckTrim:
      if (const auto outcome = check_overwrite(request)) return outcome;
      return finish_request(request, IoStatus::kOk);
    case PartOperation::kCheckEdge:
      return check_edge_block(request);
    default:
      return std::nullopt;
  }
}

RequestExecutor::Outcome RequestExecutor::wait_for_lock(Request& request, const LockValue& lock) {
  if (!request.is_part() && is_awaiting_acceptance(home_.shard.get_map(), lock)) {
    return finish_request(request, IoStatus::kDataLost);
  }
  record_probe("controller.request_awaits_lock");
  if (request.is_part()) {
    request.hold = nullptr;
    return Outcome::kNeedsEvent;
  }
  // An intent outlasts its anchor's lock, so the whole group would otherwise move at each unlock.
  const IoRequest& header = request.header;
  if (needs_intent(request) && !intents_.is_anchor_free({header.volume_id, request.first_block}) &&
      !home_.shard.cache.is_duplicate(header.session_id, header.request_id)) {
    return wait_in_group(request, WaitReason::Kind::kAnchor, request.first_block);
  }
  // All writes across one boundary contain the last block before it.
  const uint64_t end_block =
      std::min(request.get_range().get_end_block(), get_range(lock).get_end_block());
  return wait_in_group(request, WaitReason::Kind::kLock, end_block - 1);
}

// A confirmed write that a lock passed could follow a write that was submitted after its challenge.
bool RequestExecutor::order_lock(Request& request, const BlockRange& range) {
  if (!request.hold && held_writes_.has_overlap(range) &&
      is_rule_enabled("lock_queues_behind_held_writes")) {
    held_writes_.add_lock_request(request, range);
  }
  if (request.hold && !HeldWrites::list_covered_requests(request)) return false;
  request.hold = nullptr;
  record_write(request, range);
  return true;
}

RequestExecutor::Outcome RequestExecutor::try_start_intent(Request& request) {
  const IoRequest& header = request.header;
  if (has_lost_block(home_.shard.get_map(), request.get_range())) {
    return finish_request(request, IoStatus::kDataLost);
  }
  if (home_.shard.challenges.has_writer_timed_out(request)) {
    return finish_request(request, IoStatus::kUnconfirmed);
  }
  if (!intents_.is_anchor_free({header.volume_id, request.first_block})) {
    return wait_in_group(request, WaitReason::Kind::kAnchor, request.first_block);
  }
  // Not kNeedsSpace, which would hold up the parts that other intents wait for.
  if (!home_.shard.intent_budget.try_reserve(request)) {
    home_.block_on_space();
    return wait_in_group(request, WaitReason::Kind::kIntentBudget);
  }
  if (must_yield(request)) return yield_request(request);
  if (!log_.has_space(1)) return Outcome::kNeedsSpace;
  SpacePlan plan;
  if (header.operation == IoOperation::kWrite) {
    plan = plan_pool_space(home_, request.get_range(), /*has_payload=*/true);
    if (const auto outcome = reserve_space(request, plan)) return *outcome;
  } else if (home_.shard.get_map().settings.cluster_version >= kClusterVersion5 &&
             is_rule_enabled("check_trim_parts")) {
    plan.overwrite_extents = list_checked_trim_extents(home_, request.get_range());
  }
  const uint32_t locked_count =
      std::min(request.block_count, count_blocks_in_record(home_.slice, request.key));
  if (!order_lock(request, {header.volume_id, request.first_block, locked_count})) {
    return Outcome::kHeld;
  }
  intents_.start_intent(request, {std::move(reservation_), std::move(plan.overwrite_extents)});
  ++home_.shard.metrics.host_operation_count;
  return Outcome::kHandled;
}

RequestExecutor::Outcome RequestExecutor::stage_part(Request& request) {
  if (!order_lock(request, request.get_range())) return Outcome::kHeld;
  locks_.append_staged_part(request);
  return answer_after_commit(request, /*is_failed=*/false);
}

RequestExecutor::Outcome RequestExecutor::try_unlock(Request& request) {
  if (!log_.has_space(0)) return Outcome::kNeedsEvent;
  locks_.release_locks(request);
  // The answer also waits for an unlock that an earlier attempt logged.
  return answer_after_commit(request, /*is_failed=*/false);
}

// The lock table includes uncommitted records, which a takeover may drop.
RequestExecutor::Outcome RequestExecutor::report_lock(Request& request) {
  if (!log_.has_space(0)) return Outcome::kNeedsEvent;
  return answer_after_commit(request, /*is_failed=*/!locks_.is_part_locked(request));
}

// A coordinator repeats a part only after it has abandoned the previous attempt, which must then
// not run after the unlock.
void RequestExecutor::drop_superseded_parts(const Request& request) {
  const auto takes_lock = [](const PartHeader& part) {
    return part.operation ==
           (part.write_span == 0 ? PartOperation::kLockAndApply : PartOperation::kStage);
  };
  if (!takes_lock(request.part) && request.part.operation != PartOperation::kUnlock) return;
  const auto supersede = [&](Request& other) {
    if (takes_lock(other.part) && other.get_intent_id() == request.get_intent_id() &&
        other.map_version <= request.map_version &&
        home_.shard.admission.is_connected(request.reply)) {
      record_probe("controller.part_superseded");
      home_.shard.router.send_reply(std::exchange(other.reply, {}), IoStatus::kRetry);
    }
  };
  std::ranges::for_each(waiting_requests_.get_ungrouped_requests(), supersede);
  std::ranges::for_each(blocked_requests_, supersede);
  held_writes_.for_each_part(supersede);
  std::ranges::for_each(reader_.get_fetching_requests(), supersede);
}

}  // namespace symblock
