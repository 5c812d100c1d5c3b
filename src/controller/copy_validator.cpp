#include "controller/copy_validator.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"
#include "map/pool_replicas.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxInFlightCount = 16;
constexpr Duration kRetryDelay = std::chrono::seconds(1);

}  // namespace

void CopyValidator::advance_validation() {
  using enum ValidationState;
  if (state_ == kComparing && pool_epoch_ != home_.get_base_slice().pool_epoch) state_ = kFailed;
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
  const auto is_plain_write = [](const LogRecord& record) {
    return !record.header.is_deletion() && !is_auxiliary_block(record.header.first_block);
  };
  CachedSlice& cache = home_.cache;
  return home_.is_pool_backing_off() && home_.shard.pool.is_full(home_.get_first_key()) &&
         home_.shard.reactor.get_time() >= retry_time_ &&
         can_validate_copy(home_.shard.get_map(), home_.slice) &&
         count_pool_replicas(home_.get_base_slice(), ReplicaState::kInSync) >= kPoolReplicaCount &&
         cache.get_dirty_count() == cache.get_dirty_index().get_data_block_count() &&
         cache.list_control_cells().empty() && std::ranges::all_of(cache.get_log(), is_plain_write);
}

// kPoolRecover makes the replicas agree on interrupted writes, so one of them has every version.
void CopyValidator::start_attempt() {
  state_ = ValidationState::kComparing;
  pool_epoch_ = home_.get_base_slice().pool_epoch;
  retry_time_ = home_.shard.reactor.get_time() + kRetryDelay;
  unchecked_blocks_.clear();
  const auto list_blocks = [this](ByteSpan records) {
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
    if (!record || record->header.block_count != 0) return false;
    home_.cache.add_committed(*record);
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
  Slot* slot = home_.cache.find_slot(block.first, block.second);
  if (slot == nullptr || *pool_version <= block.second || !is_rule_enabled("validate_versions")) {
    return true;
  }
  if (slot->state == SlotState::kPending) return false;
  if (slot->state == SlotState::kDirty) home_.cache.mark_clean(*slot);
  return true;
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
