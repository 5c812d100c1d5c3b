// The homes' writes and space checks.
#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/drain_transitions.hpp"
#include "map/rollback.hpp"
#include "pool/home_requests.hpp"

namespace symblock::pool {
namespace {

constexpr size_t kMaxWaitingSize = size_t{128} << 20;
// Destage that has waited this long becomes urgent, or urgent writes could overtake it forever.
constexpr Duration kMaxDestageDelay = std::chrono::milliseconds(250);

std::vector<ExtentId> list_written_extents(uint32_t base_index, ByteSpan records) {
  std::vector<ExtentId> ids;
  while (const auto record = consume_record(records)) {
    const RecordHeader& header = record->header;
    if (header.get_data_block_count() == 0) continue;
    ids.push_back({base_index, get_extent_key({header.volume_id, header.first_block})});
  }
  return ids;
}

// The scrubber then lowers the health until their damaged blocks are overwritten.
void report_extents_after_commit(PoolStore& store, std::vector<ExtentId> ids) {
  store.get_log().commit([&store, ids = std::move(ids)](int /*error*/) {
    for (const ExtentId& id : ids) {
      store.report_damaged_block({.address = id.key.get_address(0), .base_index = id.base_index});
    }
  });
}

}  // namespace

PoolStatus HomeRequests::get_write_status(int error) const {
  const ClusterMap& map = context_.get_map();
  const bool is_replaceable =
      error == ENOSPC && context_.is_serving &&
      check_drain_targets(map, *map.find_node(context_.get_shard_id().node));
  const bool may_get_space =
      is_replaceable || (error == ENOSPC && context_.purger.can_free_space());
  return may_get_space ? PoolStatus::kUnavailable : get_commit_status(error);
}

bool HomeRequests::handle_write(const RequestOrigin& origin, ByteSpan body) {
  const auto request = consume_value<PoolWriteRequest>(body);
  if (!request || body.size() > kMaxPoolWriteSize) return false;
  Write write{origin, *request, get_base_index(request->slice_key)};
  uint64_t operation_count = kStateOperationCount + kOperationsPerMarker;
  for (ByteSpan rest = body; !rest.empty();) {
    const auto record = consume_record(rest);
    if (!record) return false;
    const RecordHeader& header = record->header;
    if (header.block_count != 0 &&
        (header.version == 0 || header.volume_id == 0 ||
         get_base_index(get_routing_key(header.volume_id, header.first_block)) !=
             write.base_index)) {
      return false;
    }
    for (uint32_t index = 0; index < header.get_data_block_count(); ++index) {
      const BlockIntegrity integrity =
          verify_block(record->get_block(index), record->get_checksum(index));
      write.has_damaged_block |= integrity == BlockIntegrity::kMarkedDamaged;
      if (integrity != BlockIntegrity::kChecksumMismatch) continue;
      context_.record_damaged_message(origin.sender,
                                      {header.volume_id, header.first_block + index});
      context_.send_reply(origin, PoolStatus::kChecksumMismatch);
      return true;
    }
    if (write.is_urgent()) last_urgent_volume_ = header.volume_id;
    write.has_auxiliary_block |= is_auxiliary_block(header.first_block);
    write.first_version = std::min(write.first_version, header.version);
    if (header.is_deletion() && !is_auxiliary_block(header.first_block)) {
      write.last_trim_version = header.version;
    }
    (header.is_deletion() ? write.counts.trimmed_count : write.counts.written_count) +=
        header.block_count;
    operation_count += (header.is_deletion() ? 1 : 0) + (header.session_id != 0 ? 1 : 0);
  }
  write.slot_count = estimate_slot_count(write.counts.written_count, operation_count);
  if (write.is_urgent()) {
    context_.store.get_host_activity().record_urgent_write();
    if ((request->flags & kPoolWriteNeedsPolling) != 0) context_.scheduler.expect_input();
  }

  auto& queue = write.is_urgent() ? waiting_urgent_writes_ : waiting_destage_writes_;
  if (queue.empty() && waiting_urgent_writes_.empty() && admit_write(write)) {
    start_write(write, body);
  } else if (waiting_size_ > (write.is_urgent() ? 2 : 1) * kMaxWaitingSize) {
    context_.send_reply(origin, PoolStatus::kUnavailable);
  } else {
    record_probe("pool.write_waits");
    queue.push_back({write, {body.begin(), body.end()}});
    waiting_size_ += sizeof(WaitingWrite) + body.size();
  }
  return true;
}

bool HomeRequests::admit_write(const Write& write) {
  return overwrites_.admit_write(write.counts, pending_replaced_counts_) &&
         context_.store.has_space(write.slot_count, write.is_urgent());
}

void HomeRequests::start_waiting_writes() {
  for (; !waiting_destage_writes_.empty(); waiting_destage_writes_.pop_front()) {
    WaitingWrite& oldest = waiting_destage_writes_.front();
    if (context_.scheduler.get_time() - oldest.write.origin.arrival_time < kMaxDestageDelay) break;
    oldest.write.request.flags |= kPoolWriteIsUrgent;
    waiting_urgent_writes_.push_back(std::move(oldest));
  }
  for (auto* queue : {&waiting_urgent_writes_, &waiting_destage_writes_}) {
    for (; !queue->empty(); queue->pop_front()) {
      const auto& [write, records] = queue->front();
      if (context_.messenger.find_channel(write.origin.channel_id) != nullptr) {
        if (!admit_write(write)) return;
        start_write(write, records);
      }
      waiting_size_ -= sizeof(WaitingWrite) + records.size();
    }
  }
}

void HomeRequests::start_write(const Write& write, ByteSpan records) {
  PoolStore& store = context_.store;
  const PoolStatus status = check_home(write.origin, write.request.slice_key);
  if (status != PoolStatus::kOk) {
    context_.send_reply(write.origin, status);
    return;
  }
  // The exact count costs a lookup per record, and matters only when the shard is nearly full.
  const bool needs_exact_count =
      !store.can_grow(pending_new_block_count_ + write.counts.written_count, false);
  if (needs_exact_count || write.has_damaged_block) {
    std::vector<ExtentId> ids = list_written_extents(write.base_index, records);
    if (!std::ranges::all_of(ids, std::bind_front(&PoolIndex::is_resident, &store.get_index()))) {
      context_.scheduler.add_task(
          load_and_start_write({write, {records.begin(), records.end()}}, std::move(ids)));
      return;
    }
  }
  context_.prepare_replica(write.base_index);
  const WriteVersion floor =
      context_.tombstones.combine_floors(write.request.slice_key, write.request.version_floor);
  store.raise_state(write.base_index, {.write_floor = floor,
                                       .complete_floor = is_in_sync(write.base_index) ? floor : 0});
  if (write.last_trim_version != 0 &&
      !context_.tombstones.admit_trims(write.first_version, write.last_trim_version)) {
    context_.send_reply(write.origin, PoolStatus::kUnavailable);
    return;
  }
  const uint64_t new_count =
      needs_exact_count ? count_new_blocks(write.base_index, records) : write.counts.written_count;
  const bool is_syncing = !is_in_sync(write.base_index);
  const auto can_grow = [&](uint64_t block_count) {
    return is_syncing || write.has_auxiliary_block ||
                   context_.reservations.get_surplus().has_replicas()
               ? store.can_store_promised_blocks(block_count)
               : store.can_grow(block_count, write.is_urgent());
  };
  // The home has reserved these blocks, but trims reserve nothing and may have added pages since.
  const auto can_keep_reservation = [&] {
    return !is_syncing && store.can_grow_beside_trim_index(pending_new_block_count_ + new_count);
  };
  if (new_count != 0 && !can_grow(pending_new_block_count_ + new_count) &&
      (store.is_space_short() || !can_keep_reservation())) {
    record_probe("pool.no_space");
    // The pending count is an upper bound, so the write may fit once those blocks have committed.
    // A syncing replica may be replaced, and must not fail the flush of an overwrite.
    const bool may_fit = is_syncing || can_grow(new_count) || can_keep_reservation() ||
                         context_.purger.request_space();
    context_.send_reply(write.origin, may_fit ? PoolStatus::kUnavailable : PoolStatus::kNoSpace);
    return;
  }
  append_records(write, records);
  space_checker_.release_promises(write.base_index, records);
  if (write.request.marker_version != 0) append_marker(write);
  pending_new_block_count_ += new_count;
  pending_replaced_counts_ += write.counts;
  store.get_log().commit(
      [this, origin = write.origin, new_count, counts = write.counts](int error) {
        pending_replaced_counts_ -= counts;
        pending_new_block_count_ -= new_count;
        context_.send_reply(origin, get_write_status(error));
      });
  if (write.has_damaged_block) {
    report_extents_after_commit(store, list_written_extents(write.base_index, records));
  }
}

Task<> HomeRequests::load_and_start_write(WaitingWrite waiting, std::vector<ExtentId> ids) {
  PoolStore& store = context_.store;
  const Write& write = waiting.write;
  waiting_size_ += waiting.records.size();
  pending_replaced_counts_ += write.counts;
  ExtentPins pins(store.get_index().get_cache());
  store.get_loader().pin_extents(ids, pins);
  const bool is_loaded = co_await store.get_loader().load_pinned_extents(pins);
  while (is_loaded && !store.has_space(write.slot_count, write.is_urgent())) {
    co_await context_.scheduler.wait_for_change();
  }
  waiting_size_ -= waiting.records.size();
  pending_replaced_counts_ -= write.counts;
  if (!is_loaded) {
    context_.send_reply(write.origin, PoolStatus::kUnavailable);
  } else if (context_.messenger.find_channel(write.origin.channel_id) != nullptr) {
    start_write(write, waiting.records);
  }
}

uint64_t HomeRequests::count_new_blocks(uint32_t base_index, ByteSpan records) const {
  const Replica& replica = context_.store.get_index().get_replica(base_index);
  uint64_t count = 0;
  while (const auto record = consume_record(records)) {
    const RecordHeader& header = record->header;
    if (header.get_data_block_count() == 0 ||
        context_.get_map().find_volume(header.volume_id) == nullptr) {
      continue;
    }
    const ExtentKey key = get_extent_key({header.volume_id, header.first_block});
    const CachedExtent* extent = replica.find_resident_extent(key);
    const SnapshotCuts cuts = context_.store.get_index().get_cache().get_cuts(key);
    for (uint32_t offset = 0; offset < header.block_count; ++offset) {
      const uint32_t index = header.first_block % kBlocksPerExtent + offset;
      if (is_allocating_put(extent, index, header.version, cuts)) ++count;
    }
  }
  return count;
}

WriteVersion HomeRequests::get_write_floor(uint32_t base_index, const Replica& replica) const {
  const WriteVersion floor = replica.pending_state.write_floor;
  // After a loss, a replica may lack blocks below its floor, which its new partner would accept.
  const bool is_void = get_map_version(floor) < context_.get_base(base_index).pool_loss_version;
  return is_void && is_rule_enabled("pool.void_floor_at_loss") ? 0 : floor;
}

WriteVersion HomeRequests::get_deletion_version(const PoolReadRequest& request) const {
  const BlockAddress address{request.volume_id, request.first_block};
  const uint32_t base_index =
      get_base_index(get_routing_key(address.volume_id, address.block_index));
  const Replica* replica = context_.find_stored_replica(base_index);
  if (replica == nullptr || !is_rule_enabled("pool.report_deletions")) return 0;
  const SnapshotCut* cut =
      find_cut(context_.get_map().get_retained_cuts(address.volume_id), request.cut_version);
  const BlockEntry entry =
      cut == nullptr ? replica->get_entry(address)
                     : find_snapshot_entry(replica->find_resident_extent(get_extent_key(address)),
                                           address.block_index % kBlocksPerExtent, *cut);
  return std::max(WriteVersion{entry.version}, get_write_floor(base_index, *replica));
}

void HomeRequests::append_records(const Write& write, ByteSpan records) {
  const uint32_t base_index = write.base_index;
  const Slice& slice = context_.get_map().get_slice(write.request.slice_key);
  LogWriter& log = context_.store.get_log();
  const WriteVersion floor =
      get_write_floor(base_index, context_.store.get_index().get_replica(base_index));
  uint64_t block_count = 0;
  while (const auto record = consume_record(records)) {
    const RecordHeader& header = record->header;
    if (!may_store_record(context_.get_map(), slice, {header.volume_id, header.first_block})) {
      record_probe("pool.distrusted_record_ignored");
      continue;
    }
    if (header.session_id != 0) log.append_completion(header);
    if (header.block_count == 0) continue;
    if (header.version <= floor && is_rule_enabled("pool.write_floor")) {
      record_probe("pool.write_below_floor");
    } else if (header.is_deletion()) {
      log.append_operation({OperationType::kDelete,
                            base_index,
                            {header.volume_id, header.first_block},
                            header.version,
                            0,
                            static_cast<uint16_t>(header.block_count)});
    } else {
      append_blocks(base_index, *record, write.has_damaged_block);
      block_count += header.block_count;
    }
  }
  context_.metrics.pool_written_bytes += block_count * kBlockSize;
}

void HomeRequests::append_blocks(uint32_t base_index, const RecordView& record,
                                 bool has_damaged_block) {
  const RecordHeader& header = record.header;
  const Replica& replica = context_.store.get_index().get_replica(base_index);
  for (uint32_t offset = 0; offset < header.block_count; ++offset) {
    const BlockAddress address{header.volume_id, header.first_block + offset};
    const BlockData data{record.get_checksum(offset), record.get_block(offset).data()};
    // A home may send a version again after its own copy was damaged.
    if (has_damaged_block &&
        replica.find_version(address, header.version).version == header.version &&
        !data.is_intact() && is_rule_enabled("pool.keep_intact_version")) {
      continue;
    }
    context_.store.get_log().append_block(base_index, address, header.version, data);
  }
}

void HomeRequests::append_marker(const Write& write) {
  // Beside three complete replicas, the destruction of a replacement is not counted.
  const BaseSlice& base = context_.get_base(write.base_index);
  const size_t replica_count = base.has_three_complete_replicas ? 1 : count_active_replicas(base);
  const Slice& slice = context_.get_map().get_slice(write.request.slice_key);
  context_.store.get_log().append_marker(
      write.base_index,
      {slice.first_key, slice.last_key, write.request.marker_version, replica_count});
}

bool HomeRequests::handle_space_check(const RequestOrigin& origin, ByteSpan body) {
  const auto request = consume_value<PoolSpaceRequest>(body);
  if (request) context_.scheduler.add_task(check_space(origin, *request));
  return request.has_value();
}

Task<> HomeRequests::check_space(RequestOrigin origin, PoolSpaceRequest request) {
  const RoutingKey key = get_routing_key(request.volume_id, request.first_block);
  const ExtentId id{get_base_index(key), get_extent_key({request.volume_id, request.first_block})};
  const bool is_loaded = co_await context_.store.get_loader().load_extent(id);
  PoolStatus status = is_loaded ? check_home(origin, key) : PoolStatus::kUnavailable;
  if (status == PoolStatus::kOk && (request.flags & kPoolChecksTrim) != 0) {
    status = space_checker_.check_trim(id, request);
  } else if (status == PoolStatus::kOk) {
    // An overwrite needs space in the file system too.
    status = context_.store.get_log().get_error() == ENOSPC
                 ? get_write_status(ENOSPC)
                 : space_checker_.check_write(id, request, pending_new_block_count_);
  }
  if (status == PoolStatus::kDeferred) context_.purger.record_deferred_write();
  if (status == PoolStatus::kNoSpace &&
      (context_.purger.request_space() || context_.purger.has_purged_recently())) {
    status = PoolStatus::kDeferred;
  }
  context_.send_reply(origin, status);
}

}  // namespace symblock::pool
