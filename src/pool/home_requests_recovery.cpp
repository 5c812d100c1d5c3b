// The state that a new home loads from the pool.
#include "base/test_hooks.hpp"
#include "pool/home_requests.hpp"

namespace symblock::pool {

bool HomeRequests::handle_recover(const RequestOrigin& origin, ByteSpan body) {
  const auto request = consume_value<PoolRecoverRequest>(body);
  if (request) context_.scheduler.add_task(recover_slice(origin, request->slice_key));
  return request.has_value();
}

Task<> HomeRequests::recover_slice(RequestOrigin origin, RoutingKey slice_key) {
  const uint32_t base_index = get_base_index(slice_key);
  PoolStatus status = check_home(origin, slice_key);
  // Two in-sync replicas hold the result, and this one copies it before it is in sync. One is
  // enough if its destruction already counts as a loss.
  const bool is_skipped = status == PoolStatus::kOk && !is_in_sync(base_index) &&
                          (count_pool_replicas(context_.get_base(base_index),
                                               ReplicaState::kInSync) >= kMinPoolReplicaCount ||
                           context_.get_base(base_index).destroyed_replica_count != 0) &&
                          catch_up_.repeat_comparison(base_index);
  ByteVector output;
  if (status == PoolStatus::kOk && !is_skipped) {
    status = co_await reconcile_replica(base_index);
    if (status == PoolStatus::kOk) {
      status = co_await encode_recovered_state(origin, slice_key, output);
    }
  }
  if (status == PoolStatus::kOk) {
    status = co_await catch_up_.check_marked_digest(base_index, origin.map_version);
  }
  const auto needs_mark = [&] {
    const BaseSlice& base = context_.get_base(base_index);
    return status == PoolStatus::kOk && base.pool_epoch <= origin.map_version &&
           needs_sole_replica_mark(base);
  };
  if (needs_mark()) {
    const std::optional<uint64_t> digest = co_await context_.compute_swept_digest(base_index);
    status = digest ? check_home(origin, slice_key) : PoolStatus::kUnavailable;
    if (digest && needs_mark()) {
      context_.control.propose(make_sole_replica_transition(
          {base_index, context_.get_base(base_index).pool_epoch, *digest}));
    }
  }
  if (status != PoolStatus::kOk) output.clear();
  context_.send_reply(origin, status, output);
}

Task<PoolStatus> HomeRequests::reconcile_replica(uint32_t base_index) {
  const BaseSlice& base = context_.get_base(base_index);
  const PullOptions options{.base_index = base_index, .pool_epoch = base.pool_epoch};
  const std::vector<ShardId> sources = list_active_peers(base, context_.get_shard_id());
  PoolStatus status = co_await context_.synchronize_replica(base_index, options.pool_epoch);
  for (const ShardId source : sources) {
    if (status != PoolStatus::kOk || !is_rule_enabled("pool.reconcile")) break;
    status = co_await pull_replica(resources_, options, source);
  }
  if (status == PoolStatus::kOk && is_in_sync(base_index)) {
    status = co_await merge_unexcluded_replicas(options);
  }
  if (status == PoolStatus::kNoSpace) {
    context_.report_unwritable_replica({base_index, options.pool_epoch});
  }
  // This replica cannot finish its copy, so the home must load from the in-sync one alone.
  if (status == PoolStatus::kNoSpace && !sources.empty() &&
      is_rule_enabled("pool.load_without_replacement")) {
    context_.control.propose(make_sole_replica_transition({base_index, options.pool_epoch}));
    co_return PoolStatus::kUnavailable;
  }
  // The home waits for this, and the rebuild may reach the base slice much later.
  if (status == PoolStatus::kOk && !is_in_sync(base_index) &&
      is_awaiting_replacement(context_.get_base(base_index))) {
    co_await context_.wait_for_saved_assignment(base_index);
    context_.control.propose(
        make_caught_up_transition(context_.get_shard_id(), {{base_index, options.pool_epoch}}));
  }
  co_return status;
}

// The stored in_sync_epoch excludes the retained replicas from later merges. If a full file system
// has refused it, they must have no write that hosts would see as absent. Such a write is not
// copied even if space has been freed since, because the other replica may have compared already.
Task<PoolStatus> HomeRequests::merge_unexcluded_replicas(PullOptions options) {
  options.is_comparison = is_rule_enabled("pool.compare_unexcluded_replicas");
  const BaseSlice base = context_.get_base(options.base_index);
  const Replica& stored = context_.store.get_index().get_replica(options.base_index);
  PoolStatus status = PoolStatus::kOk;
  for (const PoolReplica& replica : base.pool_replicas) {
    if (status == PoolStatus::kOk && !is_active(replica) &&
        replica.retained_epoch > stored.state.in_sync_epoch && is_trusted(replica) &&
        is_rule_enabled("pool.merge_before_load")) {
      status = co_await pull_replica(resources_, options, replica.shard);
    }
  }
  co_return status;
}

std::vector<StoredBlock> HomeRequests::list_control_blocks(uint32_t base_index,
                                                           KeyRange range) const {
  PoolIndex& index = context_.store.get_index();
  const Replica& replica = index.get_replica(base_index);
  std::vector<StoredBlock> blocks;
  for (auto extent = replica.get_extents().lower_bound({kAuxiliaryFlag, 0});
       extent != replica.get_extents().end(); ++extent) {
    const ExtentKey& key = extent->first;
    const RoutingKey routing_key = get_routing_key(key.volume_id, key.first_block);
    if (is_control_block(key.first_block) && routing_key >= range.first_key &&
        routing_key <= range.last_key && !index.is_volume_deleted(key.get_address(0))) {
      list_stored_blocks(base_index, key, *replica.find_extent(key), blocks);
    }
  }
  return blocks;
}

void HomeRequests::encode_stored_payloads(uint32_t base_index, KeyRange range,
                                          ByteVector& output) const {
  const auto& extents = context_.store.get_index().get_replica(base_index).get_extents();
  for (auto extent = extents.lower_bound({kAuxiliaryFlag, 0}); extent != extents.end(); ++extent) {
    const auto& [key, entry] = *extent;
    const RoutingKey routing_key = get_routing_key(key.volume_id, key.first_block);
    if (entry.block_count != 0 && !is_control_block(key.first_block) &&
        routing_key >= range.first_key && routing_key <= range.last_key) {
      append_value(output, RecordHeader{.volume_id = key.volume_id,
                                        .first_block = key.first_block,
                                        .block_count = 1,
                                        .flags = kRecordDeletes});
    }
  }
}

Task<PoolStatus> HomeRequests::encode_recovered_state(RequestOrigin origin, RoutingKey slice_key,
                                                      ByteVector& output) {
  PoolStatus status = check_home(origin, slice_key);
  if (status != PoolStatus::kOk) co_return status;
  const uint32_t base_index = get_base_index(slice_key);
  const Slice& slice = context_.get_map().get_slice(slice_key);
  const KeyRange range{slice.first_key, slice.last_key};
  const std::vector<StoredBlock> blocks = list_control_blocks(base_index, range);
  VerifiedRead read(context_, resources_.peers);
  status = co_await read.read_blocks(context_.store.get_file(), blocks);
  if (status == PoolStatus::kStale) co_return PoolStatus::kUnavailable;
  if (status == PoolStatus::kOk || status == PoolStatus::kCorrupt)
    status = check_home(origin, slice_key);
  if (status != PoolStatus::kOk) co_return status;
  for (size_t position = 0; position < blocks.size(); ++position) {
    const StoredBlock& block = blocks[position];
    if (!read.get_block(position).is_intact()) {
      // Nothing else tells which blocks the write has left half written. A loss ends the write.
      const BaseSlice& base = context_.get_base(base_index);
      const MapVersion write_map_version = get_map_version(block.version);
      if (write_map_version < base.pool_loss_version) continue;
      if (are_all_replicas_in_sync(base)) {
        context_.control.propose(make_pool_loss_transition(
            slice_key, context_.get_map().get_slice(slice_key).epoch, write_map_version));
      }
      co_return PoolStatus::kCorrupt;
    }
    append_value(output, RecordHeader{.version = block.version,
                                      .volume_id = block.address.volume_id,
                                      .first_block = block.address.block_index,
                                      .block_count = 1});
    append_value(output, read.get_block(position).checksum);
    append_bytes(output, read.get_block(position).get_bytes());
  }
  encode_stored_payloads(base_index, range, output);
  context_.encode_completions(range, output);
  co_await read.store_repairs();
  co_return status;
}

}  // namespace symblock::pool
