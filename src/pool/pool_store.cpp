#include "pool/pool_store.hpp"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <cstring>

#include "base/test_hooks.hpp"
#include "block/storage_limits.hpp"
#include "pool/checkpoint.hpp"
#include "pool/log_recovery.hpp"
#include "pool/page_writer.hpp"
#include "pool/segment_collection.hpp"

namespace symblock::pool {
namespace {

// Live blocks as a share of the usable slots. The rest keeps garbage collection efficient.
constexpr uint64_t kAlmostFullPercent = 74;
constexpr uint64_t kFullPercent = 78;
constexpr uint64_t kReservableDataPercent = 80;
constexpr uint64_t kDestagePercent = 85;
constexpr uint64_t kReservablePercent = 89;
constexpr uint64_t kUrgentPercent = 90;
constexpr uint64_t kPromisedPercent = 93;
constexpr uint64_t kMinFreePercent = 2;
constexpr uint32_t kMaxVictimPercent = 94;

constexpr uint64_t kMinHeadroomSlotCount = 1280;  // Holds any write of kMaxPoolWriteSize.
constexpr uint64_t kMaxAppendSlotCount = 8192;
// Limit the destage and the relocations in a group, for which an urgent write has to wait.
constexpr uint64_t kMaxGroupSlotCount = 2048;
constexpr uint64_t kMaxUrgentGroupSlotCount = 128;
// The log between two checkpoints is this many times the size of one, up to a limit that bounds the
// restart time.
constexpr uint64_t kCheckpointIntervalFactor = 8;
constexpr uint64_t kMaxScaledCheckpointInterval = uint64_t{3} << 30;
constexpr uint32_t kMaxCollectionCount = 16;
constexpr uint32_t kMaxReadingCollectionCount = 2;
constexpr int64_t kWrittenPagesPerStep = 16;
constexpr size_t kEvictedPagesPerStep = 128;
// Destage and collection wait while the dirty pages exceed the cache by this many.
constexpr size_t kMaxExcessPageCount = 64;
constexpr uint64_t kTicksPerMemoryRelease = 256;

// A small segment is read without delaying other requests much. Only a file of more than 2 TiB
// gets larger ones, which bounds the segment table.
uint32_t choose_slots_per_segment(uint64_t file_size) {
  const uint64_t stripe_count = file_size / kStripeSize;
  return kSlotsPerStripe *
         std::max(std::clamp<uint64_t>(stripe_count / 256, 1, 3), stripe_count >> 20);
}

uint64_t estimate_collection_slot_count(uint32_t segment_size) {
  return estimate_slot_count(segment_size, 0) + segment_size;
}

}  // namespace

PoolStore::PoolStore(File& file, Scheduler& scheduler, ShardMetrics& metrics,
                     const PoolOptions& options)
    : file_(file, metrics.disk_wait),
      scheduler_(scheduler),
      metrics_(metrics),
      options_(options),
      segments_(scheduler),
      index_(segments_, options),
      loader_(file_, scheduler, index_, metrics),
      sweeper_(scheduler, index_, loader_),
      log_(log_file_, scheduler, segments_, index_, loader_),
      next_probe_time_(scheduler.get_time() + options.disk_probe_interval) {}

Task<Result<uint64_t>> PoolStore::open(uint64_t cluster_id, uint32_t shard_index) {
  const uint64_t size = file_.get_size();
  if (size < kMinPoolShardCapacity || size > kMaxPoolShardCapacity) {
    co_return make_error(EINVAL, "the pool file has {} bytes, expected {} to {}", size,
                         kMinPoolShardCapacity, kMaxPoolShardCapacity);
  }
  const Superblock initial{.cluster_id = cluster_id,
                           .disk_id = scheduler_.generate_random(),
                           .file_size = size,
                           .shard_index = shard_index,
                           .slots_per_segment = choose_slots_per_segment(size),
                           .checkpoint = {.group_id = scheduler_.generate_random()}};
  const Result<OpenedLog> opened = co_await open_log(file_, initial, segments_, index_);
  if (!opened) co_return tl::unexpected(opened.error());
  log_.open(opened->superblock, opened->end);
  segment_buffers_.emplace(size_t{segments_.get_slots_per_segment()} * kSlotSize);
  checkpointed_slot_count_ = -static_cast<int64_t>(opened->replayed_slot_count);
  for (const StoredBlock& block : opened->unreadable_blocks) report_damaged_block(block);
  publish_usage();
  co_return opened->superblock.disk_id;
}

void PoolStore::set_map(MapPointer map) {
  if (map->settings.cluster_version >= kClusterVersion5 && is_rule_enabled("pool.hash_slots")) {
    log_.enable_slot_hashes();
  }
  index_.set_map(std::move(map));
  if (!std::exchange(is_started_, true)) scheduler_.add_task(count_live_slots());
}

Task<> PoolStore::count_live_slots() {
  co_await sweeper_.visit_extents(std::bind_front(&ExtentCache::count_slots, &index_.get_cache()));
  co_await segments_.free_unused_segments();
  is_maintenance_due_ = true;
  scheduler_.notify_change();
}

bool PoolStore::can_write_pages() const {
  const uint64_t page_count = std::max<uint64_t>(
      kWrittenPagesPerStep,
      count_written_pages(index_.get_cache().list_writeback_extents(kWrittenPagesPerStep)));
  return log_.get_free_slot_count() >=
         get_reserved_slot_count() + estimate_page_slot_count(page_count);
}

bool PoolStore::should_write_pages() const {
  return !index_.get_cache().list_writeback_extents(1).empty() && can_write_pages() &&
         log_.can_copy_index() && log_.get_error() == 0 &&
         log_.get_open_slot_count() < 2 * get_max_group_slot_count();
}

Task<> PoolStore::write_pages() {
  is_writing_pages_ = true;
  ExtentCache& cache = index_.get_cache();
  while (should_write_pages()) {
    co_await scheduler_.acquire_cpu_time(kWrittenPagesPerStep * kExtentCost);
    if (!should_write_pages()) break;
    append_snapshots(cache, log_, cache.list_writeback_extents(kWrittenPagesPerStep));
  }
  is_writing_pages_ = false;
  scheduler_.notify_change();
}

// Only this evicts, so an extent stays resident between its load and the loader's next suspension.
void PoolStore::shrink_cache() {
  if (!index_.get_cache().evict_extents(kEvictedPagesPerStep)) scheduler_.request_batch();
  if (!is_writing_pages_ && should_write_pages()) scheduler_.add_task(write_pages());
}

void PoolStore::flush() {
  if (!is_started_) return;
  const uint64_t committed_count = log_.get_committed_slot_count();
  if (committed_count >= maintained_slot_count_ + kSlotsPerStripe) is_maintenance_due_ = true;
  if (std::exchange(is_maintenance_due_, false)) {
    maintained_slot_count_ = committed_count;
    start_maintenance();
  }
  shrink_cache();
  log_.flush(host_activity_.has_urgent_writes());
}

void PoolStore::publish_usage() {
  metrics_.capacity_bytes = get_usable_slot_count() * kFullPercent / 100 * kBlockSize;
  metrics_.used_bytes = count_live_blocks() * kBlockSize;
  metrics_.pool_snapshot_bytes = index_.get_cache().get_totals().history_block_count * kBlockSize;
}

void PoolStore::handle_tick() {
  log_.handle_tick();
  // Checkpoints and collection may wait for a page.
  const bool is_blocked_by_page = is_started_ && loader_.has_failed_pages() &&
                                  log_.get_free_slot_count() < get_reserved_slot_count() +
                                                                   restart_slot_count_ +
                                                                   get_max_append_slot_count() / 2;
  file_.set_store_failing((log_.get_error() != 0 && log_.get_error() != ENOSPC) ||
                          is_blocked_by_page);
  if (scheduler_.get_time() >= next_probe_time_) scheduler_.add_task(probe_disk());
  is_maintenance_due_ = true;
  if (is_started_) sweeper_.start_sweep();
  allocator_.handle_tick(get_reserved_slot_count());
  if (++tick_count_ % kTicksPerMemoryRelease == 0) {
    log_.free_idle_memory();
    segment_buffers_->free_idle_memory();
  }
  publish_usage();
  metrics_.pool_disk_error_count += log_.get_failure_count() - counted_failure_count_;
  counted_failure_count_ = log_.get_failure_count();
}

uint64_t PoolStore::get_checkpoint_slot_count() const {
  return get_checkpoint_slot_count(index_.get_cache().get_totals().pageable_count);
}

uint64_t PoolStore::get_checkpoint_slot_count(uint64_t page_count) const {
  // Any resident page may become dirty, and so may those of the two groups in progress.
  const ExtentCache& cache = index_.get_cache();
  return estimate_checkpoint_slot_count(
      index_, std::min<uint64_t>(page_count, cache.get_capacity() + 4 * kMaxAppendSlotCount));
}

uint64_t PoolStore::get_checkpoint_interval() const {
  const uint64_t size = index_.get_checkpoint_size() +
                        index_.get_cache().get_dirty_count() * kPageCopyCount * kSlotSize;
  const uint64_t interval =
      std::max(options_.checkpoint_interval_bytes,
               std::min(kCheckpointIntervalFactor * size, kMaxScaledCheckpointInterval)) /
      kSlotSize;
  return std::max(std::min(interval, get_slot_count() / 16), get_checkpoint_slot_count());
}

// Only garbage collection and checkpoints may use these, so both can always run.
uint64_t PoolStore::get_reserved_slot_count() const {
  return estimate_collection_slot_count(segments_.get_slots_per_segment()) +
         get_checkpoint_slot_count();
}

// Garbage collection keeps this many slots free beyond the reserve.
uint64_t PoolStore::get_headroom_slot_count() const {
  return std::max(kMinHeadroomSlotCount, get_slot_count() / 32);
}

uint64_t PoolStore::get_index_slot_count(uint64_t page_count) const {
  return 2 * get_checkpoint_slot_count(page_count) + kPageCopyCount * page_count;
}

uint64_t PoolStore::get_trim_index_slot_count() const {
  const ExtentCache& cache = index_.get_cache();
  const uint64_t inline_count = cache.get_totals().trim_inline_size / kSlotSize;
  if (cache.get_totals().trim_page_size < kReservedPageSize) return inline_count;
  const uint64_t page_count = cache.count_expected_pages();
  const uint64_t trim_page_count =
      std::min<uint64_t>(cache.get_totals().trim_page_size / kReservedPageSize, page_count);
  return inline_count + get_index_slot_count(page_count) -
         get_index_slot_count(page_count - trim_page_count);
}

uint64_t PoolStore::count_data_blocks() const {
  return index_.get_cache().get_totals().data_block_count + get_trim_index_slot_count();
}

uint64_t PoolStore::count_live_blocks() const {
  return index_.get_block_count() + get_trim_index_slot_count();
}

uint64_t PoolStore::count_replica_blocks(const Replica& replica) const {
  const ExtentDirectory& directory = *replica.directory;
  if (directory.trim_index_size == 0) return directory.data_block_count;
  const ExtentTotals& totals = index_.get_cache().get_totals();
  const double share = static_cast<double>(directory.trim_index_size) /
                       static_cast<double>(totals.trim_page_size + totals.trim_inline_size);
  return directory.data_block_count +
         static_cast<uint64_t>(share * static_cast<double>(get_trim_index_slot_count()));
}

uint64_t PoolStore::get_usable_slot_count() const {
  return get_usable_slot_count(index_.get_cache().count_expected_pages());
}

uint64_t PoolStore::get_usable_slot_count(uint64_t page_count) const {
  const uint32_t segment_size = segments_.get_slots_per_segment();
  const uint64_t overhead = estimate_collection_slot_count(segment_size) +
                            get_headroom_slot_count() + uint64_t{2} * segment_size +
                            get_index_slot_count(page_count);
  const uint64_t slot_count = get_slot_count() + get_trim_index_slot_count();
  return std::min(slot_count - std::min(overhead, slot_count), get_memory_block_limit());
}

uint64_t PoolStore::get_memory_block_limit() const {
  const uint64_t memory_bytes = index_.get_cache().estimate_unevictable_bytes();
  // The first blocks of any data are sparse, and so predict nothing.
  if (memory_bytes <= options_.max_index_memory_bytes / 4 ||
      !is_rule_enabled("pool.limit_index_memory")) {
    return UINT64_MAX;
  }
  return static_cast<uint64_t>(static_cast<double>(count_live_blocks()) *
                               static_cast<double>(options_.max_index_memory_bytes) /
                               static_cast<double>(memory_bytes));
}

uint64_t PoolStore::get_max_append_slot_count() const {
  return std::min(get_headroom_slot_count(), kMaxAppendSlotCount);
}

uint64_t PoolStore::get_max_group_slot_count() const {
  return host_activity_.has_urgent_writes() ? kMaxUrgentGroupSlotCount : kMaxGroupSlotCount;
}

// An urgent write waits for its whole group, and a large one means that destage has fallen behind.
bool PoolStore::should_pace_log() const {
  return host_activity_.has_reads() && !host_activity_.has_urgent_writes() &&
         log_.get_open_slot_count() < kMaxGroupSlotCount / 2;
}

// Hosts would wait longer for a collection that has fallen behind.
bool PoolStore::should_pace_background() const {
  return host_activity_.has_requests() &&
         log_.get_free_slot_count() >=
             get_reserved_slot_count() + get_headroom_slot_count() * 2 / 3;
}

bool PoolStore::has_background_space() const {
  const ExtentCache& cache = index_.get_cache();
  return log_.get_open_slot_count() < get_max_group_slot_count() &&
         (cache.get_dirty_count() <= cache.get_capacity() + kMaxExcessPageCount ||
          !can_write_pages());
}

// When garbage collection falls behind, destage waits first, and leaves space for urgent writes.
bool PoolStore::has_space(uint64_t slot_count, bool is_urgent) const {
  const uint64_t urgent_count =
      std::min(get_headroom_slot_count() - get_max_append_slot_count(), kMaxAppendSlotCount);
  return (is_urgent ? log_.get_open_slot_count() < kMaxAppendSlotCount : has_background_space()) &&
         log_.get_free_slot_count() >= slot_count + get_reserved_slot_count() +
                                           restart_slot_count_ + (is_urgent ? 0 : urgent_count);
}

Task<> PoolStore::wait_for_space(uint64_t slot_count, Duration cost) {
  return scheduler_.wait_for_condition([this, slot_count] { return has_space(slot_count, false); },
                                       cost);
}

uint64_t PoolStore::count_blocks_below(uint64_t percent) const {
  const uint64_t limit = get_usable_slot_count() * percent / 100;
  return limit - std::min(limit, count_data_blocks());
}

bool PoolStore::is_usage_above(uint64_t percent) const {
  return count_data_blocks() * 100 > get_usable_slot_count() * percent;
}

bool PoolStore::can_grow(uint64_t block_count, bool is_urgent) const {
  const ExtentTotals& totals = index_.get_cache().get_totals();
  const uint64_t usable_count = get_usable_slot_count(totals.pageable_count);
  return (count_live_blocks() + block_count) * 100 <= usable_count * kUrgentPercent &&
         (is_urgent || (count_data_blocks() + block_count) * 100 <= usable_count * kDestagePercent);
}

bool PoolStore::can_store_promised_blocks(uint64_t block_count) const {
  const ExtentTotals& totals = index_.get_cache().get_totals();
  return (count_live_blocks() + block_count) * 100 <=
         get_usable_slot_count(totals.pageable_count) * kPromisedPercent;
}

bool PoolStore::can_grow_beside_trim_index(uint64_t block_count) const {
  const ExtentTotals& totals = index_.get_cache().get_totals();
  return (index_.get_block_count() + block_count) * 100 <=
             get_usable_slot_count(totals.pageable_count) * kDestagePercent &&
         !(is_space_short() && segments_.has_no_victim()) &&
         is_rule_enabled("pool.keep_reservations_after_trims");
}

bool PoolStore::is_almost_full() const { return is_usage_above(kAlmostFullPercent); }

bool PoolStore::is_full() const {
  return is_usage_above(kFullPercent) || log_.get_error() == ENOSPC;
}

uint64_t PoolStore::count_reservable_data_blocks() const {
  return std::max(count_blocks_below(kReservableDataPercent),
                  get_usable_slot_count() * kMinFreePercent / 100 + 1);
}

uint64_t PoolStore::count_reservable_blocks() const {
  return std::max(count_blocks_below(kReservablePercent), count_reservable_data_blocks());
}

// This may use the reserve, because collection may wait for these extents.
void PoolStore::drop_lost_extents(uint32_t base_index) {
  for (const ExtentId& id : loader_.list_lost_pages()) {
    if (id.base_index != base_index || log_.get_free_slot_count() < estimate_slot_count(0, 3)) {
      continue;
    }
    record_probe("pool.drop_lost_extent");
    spdlog::warn("rebuilding the extent at block {} of volume {} from another replica",
                 id.key.first_block, id.key.volume_id);
    // The erasure covers the groups that the snapshot precedes, and a page that loads after all.
    const BlockAddress address = id.key.get_address(0);
    log_.append_operation(
        {OperationType::kErase, base_index, address, UINT64_MAX, 0, kBlocksPerExtent});
    log_.append_snapshot(OperationType::kStoreExtent, base_index, get_value_bytes(BlockBitmap()),
                         address);
    log_.commit([this, id](int error) {
      if (error != 0) return;
      loader_.forget_failed_page(id);
      // This is progress: collection finds the lost pages in rounds that outlast disk_timeout.
      if (is_rule_enabled("pool.restart_stall_after_drop")) file_.set_store_failing(false);
    });
  }
}

bool PoolStore::is_space_short() const {
  return log_.get_free_slot_count() < get_reserved_slot_count() + get_headroom_slot_count();
}

uint64_t PoolStore::get_overwritten_block_limit() const {
  const uint64_t usable_count = get_usable_slot_count();
  const uint64_t limit = usable_count * kPromisedPercent / 100;
  return std::max(limit - std::min(limit, count_live_blocks()), usable_count / 100);
}

void PoolStore::raise_state(uint32_t base_index, const StoredReplicaState& minimum) {
  StoredReplicaState& state = index_.get_replica(base_index).pending_state;
  const StoredReplicaState previous = state;
  state.raise_to(minimum);
  if (state != previous) log_.append_state(OperationType::kRaiseState, base_index, state);
}

// After a restart, only segments that have stayed free since the checkpoint are known to be free,
// and they must last until the live slots are counted. The reserve grows back gradually, so that it
// never stops writes.
void PoolStore::raise_restart_reserve() {
  const uint64_t floor = get_reserved_slot_count() + 2 * kMaxAppendSlotCount;
  const uint64_t free_count =
      std::min(log_.get_free_slot_count(), get_reserved_slot_count() + get_headroom_slot_count());
  if (!segments_.is_counted() || free_count < floor) return;
  restart_slot_count_ = std::max(restart_slot_count_, (free_count - floor) / 2);
}

void PoolStore::start_maintenance() {
  if (log_.get_error() != 0) return;
  raise_restart_reserve();
  const uint32_t segment_size = segments_.get_slots_per_segment();
  log_.set_page_segment_floor(get_reserved_slot_count() + restart_slot_count_ +
                              get_max_append_slot_count() / 2);
  const uint64_t free_count = log_.get_free_slot_count();
  // Collecting mostly dead segments early keeps a sparse file near the size of its live data.
  const bool is_mostly_garbage =
      get_slot_count() - free_count >
      2 * (index_.get_block_count() + get_checkpoint_interval() + 4 * segment_size);
  while ((is_space_short() || is_mostly_garbage) && segments_.is_counted() &&
         collection_count_ < kMaxCollectionCount &&
         reading_collection_count_ < kMaxReadingCollectionCount) {
    const auto victim = segments_.choose_victim(
        is_space_short() ? segment_size * kMaxVictimPercent / 100 : segment_size / 3);
    if (!victim) break;
    scheduler_.add_task(run_collection(*victim));
  }
  // Without a victim, the garbage is in the part of the log that only a checkpoint releases.
  const uint64_t interval = is_space_short() && collection_count_ == 0 && segments_.has_no_victim()
                                ? segment_size
                                : get_checkpoint_interval();
  if (!is_checkpointing_ && free_count >= get_checkpoint_slot_count() &&
      (is_checkpoint_requested_ ||
       log_.get_committed_slot_count() - checkpointed_slot_count_ >= interval)) {
    scheduler_.add_task(run_checkpoint());
  }
}

Task<> PoolStore::wait_for_new_checkpoint() {
  is_checkpoint_requested_ = is_maintenance_due_ = true;
  while (is_checkpoint_requested_ || is_checkpointing_) co_await scheduler_.wait_for_tick();
}

Task<> PoolStore::run_checkpoint() {
  is_checkpoint_requested_ = false;
  record_probe("pool.checkpoint");
  is_checkpointing_ = true;
  const uint64_t start_slot_count = log_.get_committed_slot_count();
  sweeper_.set_checkpointing(true);
  co_await write_checkpoint(scheduler_, segments_, index_, loader_, log_);
  sweeper_.set_checkpointing(false);
  is_checkpointing_ = false;
  // A replay starts where the checkpoint began, so only the next one releases the writes since.
  uint64_t slot_count = log_.get_committed_slot_count();
  if (is_rule_enabled("pool.repeat_checkpoint")) {
    slot_count = std::min(slot_count, start_slot_count + get_checkpoint_slot_count());
  }
  checkpointed_slot_count_ = static_cast<int64_t>(slot_count);
  is_maintenance_due_ = true;
  scheduler_.notify_change();
  sweeper_.start_sweep();
}

Task<> PoolStore::run_collection(uint32_t segment) {
  record_probe("pool.collect_segment");
  ++collection_count_;
  segments_.begin_collection(segment);
  const MutableByteSpan buffer = segment_buffers_->acquire_buffer();
  SegmentCollection collection(scheduler_, segments_, index_, segment, buffer);
  ++reading_collection_count_;
  const bool is_readable = co_await collection.read_live_slots(background_file_);
  --reading_collection_count_;
  is_maintenance_due_ = true;
  bool is_relocated = false;
  if (is_readable) {
    co_await collection.track_overwritten_blocks(loader_);
    is_relocated = co_await relocate_segment(segment, collection);
  }
  if (collection.has_unreadable_slots()) ++metrics_.pool_disk_error_count;
  if (!is_relocated) co_await scheduler_.wait_for_tick();
  for (const StoredBlock& block : collection.get_damaged_blocks()) report_damaged_block(block);
  segment_buffers_->release_buffer(buffer);
  segments_.end_collection(segment, !is_relocated);
  --collection_count_;
  is_maintenance_due_ = true;
  scheduler_.notify_change();
}

// The claim keeps concurrent collections from using up the space before any has freed its segment.
Task<bool> PoolStore::relocate_parts(SegmentCollection& collection, uint64_t slot_count) {
  log_.claim_slots(slot_count);
  const auto can_continue = [this] {
    return (log_.can_copy_index() && has_background_space()) || log_.get_error() != 0;
  };
  bool is_loaded = true;
  while (collection.has_part()) {
    co_await scheduler_.acquire_cpu_time(SegmentCollection::kBlocksPerPart * kLookupCost);
    ExtentPins pins(index_.get_cache());
    const std::vector<ExtentId> ids = collection.list_part_extents();
    loader_.pin_extents(ids, pins);
    is_loaded = co_await loader_.load_pinned_extents(pins);
    if (!is_loaded) break;
    co_await scheduler_.wait_for_condition(
        can_continue, SegmentCollection::kBlocksPerPart * (kLookupCost + kBlockCost));
    if (log_.get_error() != 0) break;
    // An extent that was absent may have been written and evicted meanwhile.
    if (!std::ranges::all_of(ids, std::bind_front(&PoolIndex::is_resident, &index_))) continue;
    is_loaded = log_.get_free_slot_count() >= collection.count_unclaimed_slots();
    if (!is_loaded) break;
    const bool is_cold = log_.get_free_slot_count() >=
                         segments_.get_slots_per_segment() + get_checkpoint_slot_count();
    const uint64_t previous_count = log_.get_open_slot_count();
    metrics_.pool_relocated_bytes += collection.relocate_part(log_, is_cold) * kBlockSize;
    const uint64_t used_count = std::min(log_.get_open_slot_count() - previous_count, slot_count);
    log_.release_slots(used_count);
    slot_count -= used_count;
  }
  log_.release_slots(slot_count);
  scheduler_.notify_change();
  co_return is_loaded;
}

Task<bool> PoolStore::relocate_segment(uint32_t segment, SegmentCollection& collection) {
  bool has_searched = false;
  while (const uint32_t live_count = segments_.get_live_count(segment)) {
    const uint64_t slot_count = collection.start_pass(live_count);
    if (log_.get_free_slot_count() < slot_count || log_.get_error() != 0) {
      co_await scheduler_.wait_for_change();
    } else if (slot_count != 0) {
      const bool is_loaded = co_await relocate_parts(collection, slot_count);
      co_await log_.commit();
      if (!is_loaded) co_return false;
    } else if (sweeper_.has_obsolete_extents()) {
      co_await scheduler_.wait_for_tick();
    } else if (collection.has_skipped_slots()) {
      const bool is_readable = co_await collection.read_segment(background_file_);
      if (!is_readable) co_return false;
    } else if (!std::exchange(has_searched, true)) {
      co_await collection.search_index(sweeper_);
      // Without its slot header, an overwritten block is of no use.
      index_.get_cache().get_overwritten_blocks().release_segment(segment);
    } else if (index_.get_cache().has_leaked_slots() && !collection.has_unreadable_slots()) {
      segments_.clear_live_count(segment);
    } else {
      record_probe("pool.leaked_slot");
      co_return false;
    }
  }
  co_return true;
}

Task<> PoolStore::probe_disk() {
  next_probe_time_ = Timestamp::max();
  log_.request_superblock_write();
  int error = file_.get_read_error();
  if (error != 0) {
    if (read_error_log_limiter_.try_acquire(scheduler_.get_time())) {
      spdlog::error("cannot read the pool log: {}", std::strerror(error));
    }
    // Distinguishes a bad sector from a disk on which all reads fail.
    const AlignedBuffer buffer(kBlockSize);
    error = co_await read_bytes(file_, 0, buffer.get_bytes());
  }
  if (error == 0) co_await loader_.retry_failed_pages();
  if (is_started_ && loader_.has_failed_pages() &&
      read_error_log_limiter_.try_acquire(scheduler_.get_time())) {
    spdlog::error(
        "no copy of a pool index page is readable and intact; its extent is rebuilt once the "
        "other replicas are up and known to have all its data");
  }
  next_probe_time_ = scheduler_.get_time() + options_.disk_probe_interval;
}

}  // namespace symblock::pool
