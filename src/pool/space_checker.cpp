#include "pool/space_checker.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

// In failure timeouts. By then the write is refused, or its home has reported it as held.
constexpr int kPromiseTimeoutFactor = 10;
// Allocations leave complete replicas small enough for a rebuild.
constexpr uint64_t kMaxCapacityPercent = 105;
// The limit with the trims in progress, also for a trim that frees less than it adds.
constexpr uint64_t kMaxTrimCapacityPercent = 115;
// Stands for a write that has no version yet. It is even, so no snapshot contains it.
constexpr WriteVersion kUnloggedVersion = UINT64_MAX - 1;

// What a trim does to the blocks of one extent.
struct TrimCounts {
  uint32_t freed_count = 0;
  uint32_t moved_count = 0;  // Their entries move into the history.
  uint32_t added_count = 0;  // They have no data, and gain an entry.
};

TrimCounts count_trimmed_entries(const CachedExtent* extent, const PoolSpaceRequest& request,
                                 SnapshotCuts cuts) {
  TrimCounts counts;
  const uint32_t first_index = request.first_block % kBlocksPerExtent;
  for (uint32_t index = first_index; index < kBlocksPerExtent; ++index) {
    if (!request.blocks.test(index - first_index)) continue;
    const BlockEntry entry = extent == nullptr ? BlockEntry() : extent->contents.get_entry(index);
    const bool is_held = entry.version != 0 && is_in_any_snapshot(entry.version, cuts);
    counts.moved_count += is_held ? 1 : 0;
    counts.freed_count += entry.has_data() && !is_held ? 1 : 0;
    counts.added_count += entry.version == 0 || (is_held && !entry.has_data()) ? 1 : 0;
  }
  return counts;
}

}  // namespace

PoolStatus SpaceChecker::check_write(const ExtentId& id, const PoolSpaceRequest& request,
                                     uint64_t pending_count) {
  refresh_counts();
  const Replica* replica = context_.find_stored_replica(id.base_index);
  const CachedExtent* extent = replica == nullptr ? nullptr : replica->find_resident_extent(id.key);
  const SnapshotCuts cuts = context_.store.get_index().get_cache().get_cuts(id.key);
  const auto entry = promises_.find(id);
  BlockBitmap promised_blocks = entry == promises_.end() ? BlockBitmap() : entry->second.blocks;
  bool is_overwrite = true;
  uint64_t new_count = 0;
  const uint32_t first_index = request.first_block % kBlocksPerExtent;
  for (uint32_t index = first_index; index < kBlocksPerExtent; ++index) {
    if (request.blocks.test(index - first_index) &&
        is_allocating_put(extent, index, kUnloggedVersion, cuts)) {
      is_overwrite = false;
      new_count += promised_blocks.test(index) ? 0 : 1;
      promised_blocks.set(index);
    }
  }
  if (is_overwrite) return PoolStatus::kOk;
  // A syncing replica cannot tell an overwrite from a new block, so only the others refuse one.
  if (context_.find_own_replica(id.base_index)->state == ReplicaState::kInSync) {
    const PoolStatus status = check_allocation(new_count, (request.flags & kPoolExpectsSpace) != 0);
    // The home has asked for another replica's sake, or for a shortage that has ended.
    if (status == PoolStatus::kNoSpace && can_grant_any_write()) return PoolStatus::kOk;
    if (status != PoolStatus::kOk) return status;
  }
  const uint64_t count = count_expected_blocks() + pending_count + new_count;
  const uint64_t payload_count = context_.reservations.get_held_space().payload_block_count;
  const bool has_space = context_.store.can_grow(count, true) &&
                         context_.store.can_store_promised_blocks(count + payload_count);
  if (new_count != 0 && !has_space && is_rule_enabled("pool.promise_space")) {
    record_probe("pool.write_deferred");
    return PoolStatus::kDeferred;
  }
  promises_[id] = {promised_blocks, context_.scheduler.get_time() +
                                        kPromiseTimeoutFactor * context_.options.failure_timeout};
  promised_block_count_ += new_count;
  return PoolStatus::kOk;
}

// No floor releases a clone's tombstones. A long trim must still reach the blocks that it frees, so
// those that only add tombstones pass until the margin is used.
PoolStatus SpaceChecker::check_trim(const ExtentId& id, const PoolSpaceRequest& request) {
  refresh_counts();
  const Replica* replica = context_.find_stored_replica(id.base_index);
  const CachedExtent* extent = replica == nullptr ? nullptr : replica->find_resident_extent(id.key);
  const ExtentCache& cache = context_.store.get_index().get_cache();
  const TrimCounts counts = count_trimmed_entries(extent, request, cache.get_cuts(id.key));
  // One block stands for the inline entries.
  const uint64_t block_count =
      1 + cache.estimate_trim_pages(extent, counts.moved_count) * kReservedPageSize / kBlockSize;
  if (counts.added_count == 0 || counts.freed_count >= block_count) return PoolStatus::kOk;
  // A syncing replica may still lack the blocks that the trim frees, so only the others refuse it.
  const bool is_in_sync = context_.find_own_replica(id.base_index)->state == ReplicaState::kInSync;
  const uint64_t capacity = context_.metrics.capacity_bytes / kBlockSize;
  const uint64_t data_count = context_.store.count_data_blocks();
  const uint64_t complete_count =
      data_count - std::min(data_count, data_block_count_ - complete_block_count_);
  if (is_in_sync &&
      ((counts.freed_count == 0 && complete_count * 100 >= capacity * kMaxCapacityPercent) ||
       (complete_count + promised_trim_count_) * 100 >= capacity * kMaxTrimCapacityPercent)) {
    return PoolStatus::kNoSpace;
  }
  if (counts.moved_count != 0 && !context_.store.can_store_promised_blocks(block_count)) {
    return PoolStatus::kDeferred;
  }
  if (!is_rule_enabled("pool.promise_trim_space")) return PoolStatus::kOk;
  TrimPromise& promise = trim_promises_[id];
  promised_trim_count_ += std::max(promise.block_count, block_count) - promise.block_count;
  promise = {
      std::max(promise.block_count, block_count),
      context_.scheduler.get_time() + kPromiseTimeoutFactor * context_.options.failure_timeout};
  return PoolStatus::kOk;
}

void SpaceChecker::release_trim_promise(const ExtentId& id) {
  if (const auto node = trim_promises_.extract(id)) {
    promised_trim_count_ -= node.mapped().block_count;
  }
}

bool SpaceChecker::can_grant_any_write() const {
  constexpr uint64_t kMaxBlockCount = kMaxRequestSize / kBlockSize + 1;
  const ReservationTable& reservations = context_.reservations;
  return !context_.store.is_full() &&
         reservations.count_reservable_data_blocks() >= kMaxBlockCount &&
         reservations.count_reservable_blocks() >= 2 * kMaxBlockCount &&  // With its payload.
         is_rule_enabled("pool.refuse_only_without_space");
}

// Surplus replicas are dropped when a failed node returns, so they make no allocation fail.
PoolStatus SpaceChecker::check_allocation(uint64_t block_count, bool is_shortage_temporary) const {
  const uint64_t capacity = context_.metrics.capacity_bytes / kBlockSize;
  const uint64_t permanent_count =
      context_.reservations.get_surplus().estimate_permanent_blocks(complete_block_count_);
  const bool is_filled_by_surplus = permanent_count < data_block_count_ &&
                                    permanent_count <= capacity &&
                                    is_rule_enabled("pool.exclude_surplus_blocks");
  if (!(context_.store.is_full() ? is_filled_by_surplus : is_shortage_temporary)) {
    return PoolStatus::kNoSpace;
  }
  const uint64_t count = complete_block_count_ + count_expected_blocks() + block_count;
  return context_.reservations.is_restricted() || count * 100 > capacity * kMaxCapacityPercent
             ? PoolStatus::kDeferred
             : PoolStatus::kOk;
}

// In a full shard, every write that takes credit is an overwrite or has a promise.
uint64_t SpaceChecker::count_expected_blocks() const {
  const ReservationTable& reservations = context_.reservations;
  return promised_block_count_ + reservations.count_reserved_data_blocks() -
         (context_.store.is_full() ? reservations.get_credit() : 0);
}

void SpaceChecker::refresh_counts() {
  const Timestamp now = context_.scheduler.get_time();
  if (now < refresh_time_) return;
  refresh_time_ = now + context_.scheduler.get_tick_interval();
  std::erase_if(promises_, [&](const auto& entry) {
    if (now < entry.second.expiry_time) return false;
    promised_block_count_ -= entry.second.blocks.count_below(kBlocksPerExtent);
    return true;
  });
  std::erase_if(trim_promises_, [&](const auto& entry) {
    if (now < entry.second.expiry_time) return false;
    promised_trim_count_ -= entry.second.block_count;
    return true;
  });
  data_block_count_ = context_.store.count_data_blocks();
  complete_block_count_ =
      data_block_count_ - context_.reservations.get_surplus().count_partial_blocks();
}

void SpaceChecker::release_promises(uint32_t base_index, ByteSpan records) {
  if (promises_.empty() && trim_promises_.empty()) return;
  while (const auto record = consume_record(records)) {
    const RecordHeader& header = record->header;
    const ExtentId id{base_index, get_extent_key({header.volume_id, header.first_block})};
    // The index grows only at the commit.
    if (header.is_deletion() && trim_promises_.contains(id)) {
      context_.store.get_log().commit([this, id](int error) {
        if (error == 0) release_trim_promise(id);
      });
    }
    const auto entry = promises_.find(id);
    if (entry == promises_.end()) continue;
    BlockBitmap& blocks = entry->second.blocks;
    for (uint32_t offset = 0; offset < header.get_data_block_count(); ++offset) {
      const uint32_t index = header.first_block % kBlocksPerExtent + offset;
      promised_block_count_ -= blocks.test(index) ? 1 : 0;
      blocks.reset(index);
    }
    if (blocks.count_below(kBlocksPerExtent) == 0) promises_.erase(entry);
  }
}

}  // namespace symblock::pool
