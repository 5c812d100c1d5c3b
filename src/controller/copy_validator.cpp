#include "controller/copy_validator.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"
#include "map/pool_placement.hpp"
#include "map/pool_replicas.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxInFlightCount = 16;
constexpr Duration kRetryDelay = std::chrono::seconds(1);

}  // namespace

void CopyValidator::advance_validation() {
  using enum ValidationState;
  if (pool_epoch_ != home_.get_base_slice().pool_epoch) {
    if (state_ == kComparing) state_ = kFailed;
    retry_time_ = {};
  }
  if (state_ == kFailed && in_flight_count_ == 0) state_ = kIdle;
  if (state_ == kIdle && can_start()) start_attempt();
  while (state_ == kComparing && !unchecked_blocks_.empty() &&
         in_flight_count_ < kMaxInFlightCount) {
    request_version(unchecked_blocks_.back());
    unchecked_blocks_.pop_back();
  }
  if (state_ != kComparing || in_flight_count_ != 0) return;
  record_probe("controller.copy_validated");
  state_ = kProposed;
  home_.cache.release_clean_slots();
  home_.cache.get_dirty_slots().sort(
      [](const Slot& left, const Slot& right) { return left.version < right.version; });
  home_.report_step(SliceStep::kValidation);
}

bool CopyValidator::can_start() const {
  const BaseSlice& base = home_.get_base_slice();
  // A serving home takes a logged record for its blocks' newest state, and a trim has no slots that
  // the comparison would cover. Auxiliary blocks are never merged with a partial write.
  const auto is_trim = [](const LogRecord& record) {
    return record.header.is_deletion() && !is_auxiliary_block(record.header.first_block) &&
           is_rule_enabled("validate_without_trims");
  };
  if (home_.shard.reactor.get_time() < retry_time_ ||
      std::ranges::any_of(home_.cache.get_log(), is_trim) ||
      !can_validate_copy(home_.shard.get_map(), home_.slice)) {
    return false;
  }
  const size_t in_sync_count = count_pool_replicas(base, ReplicaState::kInSync);
  if (count_active_replicas(base) < kPoolReplicaCount) {
    return in_sync_count != 0 && !(has_conflict_ && pool_epoch_ == base.pool_epoch) &&
           is_rule_enabled("validate_with_one_replica");
  }
  return in_sync_count >= kPoolReplicaCount && home_.is_pool_backing_off() &&
         home_.shard.pool.is_full(home_.get_first_key());
}

// kPoolRecover makes the replicas agree on interrupted writes, so one of them has every version.
void CopyValidator::start_attempt() {
  state_ = ValidationState::kComparing;
  pool_epoch_ = home_.get_base_slice().pool_epoch;
  has_conflict_ = false;
  retry_time_ = home_.shard.reactor.get_time() + kRetryDelay;
  unchecked_blocks_.clear();
  const auto list_blocks = [this](ByteSpan records) {
    // As before a load, the map must first record that hosts may see one replica's state.
    if (needs_sole_replica_mark(home_.get_base_slice())) return false;
    for (const ControlCell& cell : home_.cache.list_control_cells()) {
      unchecked_blocks_.emplace_back(cell.address, cell.version);
    }
    const auto add_slots = [this](const SlotList& slots) {
      for (const Slot& slot : slots) unchecked_blocks_.emplace_back(slot.address, slot.version);
    };
    add_slots(home_.cache.get_dirty_slots());
    for (const LogRecord& record : home_.cache.get_log()) add_slots(record.slots);
    return add_completions(records);
  };
  record_request(home_.shard.pool.send_recover(home_.get_first_key(), bind_reply(list_blocks)));
}

bool CopyValidator::add_completions(ByteSpan records) {
  while (!records.empty()) {
    const auto record = consume_record(records);
    if (!record) return false;
    const RecordHeader& header = record->header;
    // A deletion names a stored payload, which only a lock makes usable.
    if (header.is_deletion()) continue;
    if (header.block_count == 0) {
      home_.cache.add_committed(*record);
    } else if (!is_version_known({{header.volume_id, header.first_block}, header.version})) {
      has_conflict_ = true;
      return false;
    }
  }
  return true;
}

void CopyValidator::request_version(const BlockVersion& block) {
  const auto [volume_id, block_index] = block.first;
  record_request(home_.shard.pool.send_read(
      get_routing_key(volume_id, block_index),
      {0, volume_id, block_index, 1, kPoolReadVersion | kPoolReadBitmapOnly},
      bind_reply([this, block](ByteSpan reply) { return compare_version(block, reply); })));
}

bool CopyValidator::compare_version(const BlockVersion& block, ByteSpan reply) {
  consume_value<BlockBitmap>(reply);
  const auto pool_version = consume_value<WriteVersion>(reply);
  if (!pool_version) return false;
  if (*pool_version <= block.second || is_version_known({block.first, *pool_version}) ||
      !is_rule_enabled("validate_versions")) {
    return true;
  }
  // The newer version on a single replica may be an interrupted write, and is its only copy.
  Slot* slot = home_.cache.find_slot(block.first, block.second);
  if (is_auxiliary_block(block.first.block_index) ||
      (slot != nullptr && slot->state == SlotState::kPending) ||
      count_active_replicas(home_.get_base_slice()) < kPoolReplicaCount) {
    has_conflict_ = true;
    return false;
  }
  if (slot != nullptr && slot->state == SlotState::kDirty) home_.cache.mark_clean(*slot);
  return true;
}

bool CopyValidator::is_version_known(const BlockVersion& block) const {
  const BlockRange range{block.first.volume_id, block.first.block_index, 1};
  return home_.cache.find_version(block.first) >= block.second ||
         std::ranges::any_of(home_.cache.get_log(), [&](const LogRecord& record) {
           return record.header.version >= block.second &&
                  get_range(record.header).is_overlapping(range);
         });
}

PoolClient::Callback CopyValidator::bind_reply(std::function<bool(ByteSpan)> handle_body) {
  return home_.bind_callback(
      [this, handle_body = std::move(handle_body)](PoolStatus status, ByteSpan body) {
        --in_flight_count_;
        if (status != PoolStatus::kOk || !handle_body(body)) state_ = ValidationState::kFailed;
      });
}

void CopyValidator::record_request(bool is_sent) {
  if (is_sent) {
    ++in_flight_count_;
  } else {
    state_ = ValidationState::kFailed;
  }
}

}  // namespace symblock
