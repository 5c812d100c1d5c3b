#include "pool/shard_context.hpp"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/drain_transitions.hpp"
#include "pool/replica_messages.hpp"
#include "wire/pool_reply_pages.hpp"

namespace symblock::pool {
namespace {

constexpr Duration kRecordPollInterval = std::chrono::milliseconds(2);

void send_reply_pages(const ShardContext& context, const RequestOrigin& origin, PoolStatus status,
                      ByteSpan payload) {
  Channel* channel = context.messenger.find_channel(origin.channel_id);
  while (channel != nullptr && payload.size() > context.options.reply_page_size) {
    channel->send(MessageType::kPoolReply, kReplyPageTag,
                  payload.first(context.options.reply_page_size));
    payload = payload.subspan(context.options.reply_page_size);
  }
  if (std::byte* output = context.append_reply(origin, status, payload.size())) {
    store_bytes(output, payload);
  }
}

Task<> send_recorded_reply(const ShardContext& context, RequestOrigin origin, ByteVector payload) {
  co_await context.wait_for_sequence_record();
  send_reply_pages(context, origin, PoolStatus::kOk, payload);
}

}  // namespace

KeyRange ShardContext::get_key_range(uint32_t base_index) const {
  const std::vector<Slice>& slices = get_base(base_index).slices;
  return {slices.front().first_key, slices.back().last_key};
}

const PoolReplica* ShardContext::find_own_replica(uint32_t base_index,
                                                  MapVersion map_version) const {
  if (!is_serving || get_base(base_index).pool_epoch > map_version) return nullptr;
  return find_pool_replica(get_base(base_index), get_shard_id());
}

const Replica* ShardContext::find_stored_replica(uint32_t base_index) const {
  const Replica& replica = store.get_index().get_replica(base_index);
  return replica.state.since_epoch == find_own_replica(base_index)->since_epoch ? &replica
                                                                                : nullptr;
}

bool ShardContext::is_replica_created(uint32_t base_index) const {
  const PoolReplica* own = find_own_replica(base_index);
  return own != nullptr &&
         store.get_index().get_replica(base_index).pending_state.since_epoch == own->since_epoch;
}

bool ShardContext::is_replica_obsolete(uint32_t base_index) const {
  if (!is_serving || !store.get_index().get_replicas().contains(base_index)) return false;
  const PoolReplica* listed = find_own_replica(base_index);
  const MapVersion epoch = store.get_index().get_replica(base_index).pending_state.since_epoch;
  return epoch != 0 && (listed == nullptr || listed->since_epoch != epoch);
}

void ShardContext::prepare_replica(uint32_t base_index) const {
  if (!is_serving) return;
  const PoolReplica* listed = find_own_replica(base_index);
  if (is_replica_obsolete(base_index)) {
    StoredReplicaState& state = store.get_index().get_replica(base_index).pending_state;
    state = {};
    store.get_log().append_state(OperationType::kResetReplica, base_index, state);
    store.get_log().append_operation({.type = OperationType::kEraseCompletions},
                                     get_value_bytes(get_key_range(base_index)));
  }
  if (listed == nullptr) return;
  const bool is_in_sync = listed->state == ReplicaState::kInSync;
  store.raise_state(base_index,
                    {.since_epoch = listed->since_epoch,
                     .in_sync_epoch = is_in_sync ? get_base(base_index).pool_epoch : 0});
}

bool ShardContext::can_drop_lost_extents(uint32_t base_index, MapVersion map_version) const {
  const PoolReplica* own = find_own_replica(base_index, map_version);
  return own != nullptr && own->is_rolled_back &&
         count_pool_replicas(get_base(base_index), ReplicaState::kInSync) != 0;
}

Task<PoolStatus> ShardContext::synchronize_replica(uint32_t base_index,
                                                   MapVersion map_version) const {
  // The catch-up that follows copies these extents again.
  if (can_drop_lost_extents(base_index, map_version)) store.drop_lost_extents(base_index);
  // A merge appends no state, and kept versions may fill the log until it has ended.
  const auto can_prepare = [this, base_index] {
    return store.has_space(estimate_slot_count(0, kStateOperationCount), false) ||
           (is_replica_created(base_index) &&
            find_own_replica(base_index)->state != ReplicaState::kInSync &&
            is_rule_enabled("pool.merge_without_space"));
  };
  co_await scheduler.wait_for_condition(can_prepare, kLookupCost);
  prepare_replica(base_index);
  const int error = co_await store.get_log().commit();
  bool is_updated = false;
  if (is_serving) is_updated = co_await store.get_sweeper().update_directory(base_index);
  if (find_own_replica(base_index, map_version) == nullptr) co_return PoolStatus::kStale;
  if (!is_updated) co_return PoolStatus::kUnavailable;
  // After ENOSPC too, each accepted write is applied or has failed. Only in_sync_epoch may lag.
  const bool is_usable = error == ENOSPC && find_stored_replica(base_index) != nullptr &&
                         is_rule_enabled("pool.compare_on_full_file_system");
  co_return is_usable ? PoolStatus::kOk : get_commit_status(error);
}

void ShardContext::report_unwritable_replica(const ReplicaReport& replica) {
  if (!is_serving || !is_drained_as_full(get_map().find_node(get_shard_id().node))) return;
  // The callers repeat at every tick, and the map may refuse for as long as the space is missing.
  Timestamp& next_time = next_unwritable_report_times[replica.base_index];
  if (scheduler.get_time() < next_time) return;
  next_time = scheduler.get_time() + options.failure_timeout;
  control.propose(make_unwritable_replica_transition(get_shard_id(), replica));
}

Task<std::optional<uint64_t>> ShardContext::compute_swept_digest(uint32_t base_index) const {
  const bool is_updated =
      co_await store.get_sweeper().update_directory(base_index, /*loads_tombstones=*/true);
  if (!is_updated) co_return std::nullopt;
  co_return store.get_index().compute_swept_digest(store.get_index().get_replica(base_index));
}

void ShardContext::encode_completions(const KeyRange& range, ByteVector& output) const {
  store.get_index().get_completions().for_each_record(
      range.first_key, range.last_key,
      [&](const RecordHeader& header) { append_value(output, header); });
}

void ShardContext::record_damaged_message(ShardId sender, const BlockAddress& address) {
  record_probe("pool.damaged_message");
  ++metrics.damaged_message_count;
  if (!damaged_message_log_limiter.try_acquire(scheduler.get_time())) return;
  const Node* node = get_map().find_node(sender.node);
  spdlog::warn("refused a message from {}: block {} of volume {} does not match its checksum",
               node != nullptr ? node->name : "a removed node", address.block_index,
               address.volume_id);
}

void ShardContext::publish_sequence_number() const {
  const LogWriter& log = store.get_log();
  metrics.log_start_version = log.get_durable_start_version();
  metrics.log_sequence = log.get_durable_position().sequence;
}

// The control loop lowers the limit and then reads awaited_sequence, so one sees the other's store.
bool ShardContext::needs_sequence_record() const {
  publish_sequence_number();
  metrics.awaited_sequence = metrics.log_sequence;
  return metrics.log_sequence > metrics.max_acknowledged_sequence &&
         is_rule_enabled("pool.await_sequence_record");
}

Task<> ShardContext::wait_for_sequence_record() const {
  if (!needs_sequence_record()) co_return;
  const auto is_recorded = [this, sequence = uint64_t{metrics.log_sequence}] {
    return sequence <= metrics.max_acknowledged_sequence;
  };
  co_await scheduler.poll_until(is_recorded, kRecordPollInterval);
}

Task<> ShardContext::wait_for_saved_assignment(uint32_t base_index) const {
  const PoolReplica* own = find_own_replica(base_index);
  if (own == nullptr || own->state != ReplicaState::kSyncing) co_return;
  const auto is_saved = [this, version = get_base(base_index).pool_epoch] {
    return control.try_save_map(version);
  };
  if (!is_saved()) co_await scheduler.poll_until(is_saved, kRecordPollInterval);
}

std::byte* ShardContext::append_reply(const RequestOrigin& origin, PoolStatus status,
                                      size_t payload_size) const {
  Channel* channel = messenger.find_channel(origin.channel_id);
  if (channel == nullptr) return nullptr;
  if (origin.type == MessageType::kPoolRead || origin.type == MessageType::kPoolWrite) {
    metrics.requests.record_request(
        origin.type == MessageType::kPoolWrite,
        (scheduler.get_time() - origin.arrival_time) / std::chrono::microseconds(1));
  }
  publish_sequence_number();
  PoolReply reply{origin.tag, status, 0, metrics.log_start_version, metrics.log_sequence};
  space_reporter.describe_space(reply);
  return store_value(channel->append_frame(MessageType::kPoolReply, sizeof reply + payload_size),
                     reply);
}

void ShardContext::send_reply(const RequestOrigin& origin, PoolStatus status,
                              ByteSpan payload) const {
  if (status == PoolStatus::kOk &&
      (origin.type == MessageType::kPoolWrite || origin.type == MessageType::kPoolRecover) &&
      needs_sequence_record()) {
    scheduler.add_task(send_recorded_reply(*this, origin, {payload.begin(), payload.end()}));
  } else {
    send_reply_pages(*this, origin, status, payload);
  }
}

PoolStatus get_commit_status(int error) {
  if (error == 0) return PoolStatus::kOk;
  return error == ENOSPC ? PoolStatus::kNoSpace : PoolStatus::kUnavailable;
}

}  // namespace symblock::pool
