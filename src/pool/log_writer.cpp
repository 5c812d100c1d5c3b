#include "pool/log_writer.hpp"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <cstring>

#include "base/checksum.hpp"
#include "base/result.hpp"
#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

constexpr int kTicksPerSuperblock = 10;
// The replay hints cover this much of the log, or an eighth of the file. Few replays are longer.
constexpr uint64_t kMaxHintedSlotCount = (uint64_t{10} << 30) / kSlotSize;

Duration estimate_application_cost(const LogOperation& operation) {
  const bool visits_extent = operation.block_count > (is_put(operation.type) ? 8 : 0);
  return visits_extent ? kExtentCost : kLookupCost;
}

}  // namespace

Task<int> write_superblock(File& file, Superblock superblock) {
  const AlignedBuffer buffer(kBlockSize);
  const MutableByteSpan bytes = buffer.get_bytes();
  std::ranges::fill(bytes, std::byte{0});
  ++superblock.generation;
  store_value(bytes.data(), superblock);
  store_value(bytes.data(), compute_checksum(bytes.subspan(sizeof superblock.checksum)));
  co_return co_await write_bytes(file, superblock.generation % kSuperblockCount * kBlockSize,
                                 bytes);
}

void LogWriter::open(const Superblock& superblock, const LogPosition& end) {
  superblock_ = superblock;
  durable_start_version_ = superblock.start_version;
  durable_position_ = end;
  open_sequence_ = end.sequence + 1;
  main_head_ = {end.next_slot};
}

uint64_t LogWriter::get_free_slot_count() const {
  const uint32_t segment_size = segments_.get_slots_per_segment();
  const uint64_t count =
      segments_.get_free_slot_count() + segment_size - 1 - main_head_.next_slot % segment_size;
  return count - std::min(count, claimed_slot_count_);
}

void LogWriter::open_segment(Head& head) {
  head.next_slot = segments_.allocate_segment();
  segments_.pin_slot(head.next_slot, open_sequence_);
  open_group_.allocated_segments.push_back(head.next_slot);
}

// The main head always has a slot, because each group names the first slot of its successor.
void LogWriter::advance_slot(Head& head) {
  ++open_group_.slot_count;
  if (++head.next_slot % kSlotsPerStripe == 0) head.stripe_index = Head::kNoStripe;
  if (head.next_slot % segments_.get_slots_per_segment() != 0) return;
  head.next_slot = kNoSlot;
  if (&head == &main_head_) open_segment(head);
}

std::byte* LogWriter::allocate_slot(Head& head) {
  std::vector<Stripe>& stripes = open_group_.stripes;
  if (head.stripe_index == Head::kNoStripe) {
    head.stripe_index = stripes.size();
    stripes.push_back({stripe_buffers_.acquire_buffer(), head.next_slot, head.next_slot});
  }
  Stripe& stripe = stripes[head.stripe_index];
  advance_slot(head);
  return stripe.buffer.data() + stripe.end_slot++ % kSlotsPerStripe * kSlotSize;
}

// The next group must not rewrite the last disk block of this one, which the next slot overlaps.
void LogWriter::close_stripe(Head& head) {
  if (head.stripe_index != Head::kNoStripe) advance_slot(head);
  head.stripe_index = Head::kNoStripe;
}

void LogWriter::reserve_metadata(size_t size) {
  std::vector<MetadataSlot>& slots = open_group_.metadata_slots;
  if (!slots.empty() && slots.back().operations_size + size <= kMaxOperationsSize) return;
  const uint32_t slot = main_head_.next_slot;
  slots.push_back({slot, allocate_slot(main_head_)});
}

void LogWriter::append_operation(LogOperation operation, ByteSpan payload) {
  if ((operation.type == OperationType::kPut || operation.type == OperationType::kDelete) &&
      !index_.get_cuts(operation.address).empty()) {
    operation.type =
        is_put(operation.type) ? OperationType::kPutVersion : OperationType::kDeleteVersion;
  }
  operation.payload_size = static_cast<uint16_t>(payload.size());
  reserve_metadata(sizeof operation + payload.size());
  MetadataSlot& slot = open_group_.metadata_slots.back();
  std::byte* destination = slot.get_operations() + slot.operations_size;
  store_bytes(store_value(destination, operation), payload);
  slot.operations_size += sizeof operation + payload.size();
  open_group_.last_put = is_put(operation.type) ? destination : nullptr;
  open_group_.has_erasure |= is_block_erasure(operation.type) ||
                             operation.type == OperationType::kResetReplica ||
                             operation.type == OperationType::kEraseCompletions ||
                             operation.type == OperationType::kEraseMarkers;
  ++open_group_.open_transaction.operation_count;
  open_group_.open_transaction.cost += estimate_application_cost(operation);
  if (operation.block_count == 0) return;
  pin_extent({operation.base_index, get_extent_key(operation.address)});
}

// An extent that an earlier group adds cannot be evicted before this group is applied.
void LogWriter::pin_extent(const ExtentId& id) {
  if (index_.find_entry(id) == nullptr) return;
  CachedExtent& extent =
      index_.get_cache().pin_extent(*index_.get_replica(id.base_index).directory, id.key);
  open_group_.pinned_extents.push_back(&extent);
  if (!extent.is_resident && !extent.is_loading) scheduler_.add_task(prefetch_extent(id));
}

Task<> LogWriter::prefetch_extent(ExtentId id) {
  co_await loader_.load_extents(std::vector(1, id), PagePriority::kCommit);
}

void LogWriter::append_put(Head& head, const StoredBlock& block, BlockData data) {
  if (head.next_slot == kNoSlot) open_segment(head);
  LogOperation put;
  if (open_group_.last_put != nullptr) put = load_value<LogOperation>(open_group_.last_put);
  if (put.version == block.version && put.slot + put.block_count == head.next_slot &&
      get_extent_key(put.address) == get_extent_key(block.address) &&
      put.address.block_index + put.block_count == block.address.block_index) {
    ++put.block_count;
    store_value(open_group_.last_put, put);
  } else {
    reserve_metadata(sizeof put);
    append_operation(
        {OperationType::kPut, block.base_index, block.address, block.version, head.next_slot, 1});
  }
  store_slot(allocate_slot(head), block, data, are_slots_hashed_);
}

void LogWriter::append_block(uint32_t base_index, const BlockAddress& address, WriteVersion version,
                             BlockData data) {
  append_put(main_head_, {address, version, kNoSlot, base_index}, data);
}

void LogWriter::append_relocation(const StoredBlock& block, BlockData data, bool is_cold) {
  append_put(is_cold ? relocation_head_ : main_head_, block, data);
}

uint32_t LogWriter::append_overwritten_block(const StoredBlock& block, BlockData data) {
  constexpr std::array kBitmap{std::byte{1}};
  reserve_metadata(sizeof(LogOperation) + sizeof kBitmap);
  const uint32_t slot = main_head_.next_slot;
  append_operation(
      {.type = OperationType::kListUsedSegments, .slot = slot / segments_.get_slots_per_segment()},
      kBitmap);
  store_slot(allocate_slot(main_head_), block, data, are_slots_hashed_);
  return slot;
}

LogWriter::Head& LogWriter::choose_page_head() {
  if (page_head_.next_slot != kNoSlot) return page_head_;
  if (get_free_slot_count() < page_segment_floor_ + segments_.get_slots_per_segment()) {
    return main_head_;
  }
  record_probe("pool.open_page_segment");
  open_segment(page_head_);
  return page_head_;
}

uint32_t LogWriter::append_page(BlockData data) {
  reserve_metadata(0);
  Head& head = choose_page_head();
  const uint32_t slot = head.next_slot;
  store_slot(allocate_slot(head), {.version = kPageVersionFlag | data.checksum}, data,
             /*has_hash=*/false);
  return slot;
}

void LogWriter::append_state(OperationType type, uint32_t base_index,
                             const StoredReplicaState& state) {
  append_operation({.type = type, .base_index = base_index}, get_value_bytes(state));
}

void LogWriter::append_completion(const RecordHeader& header) {
  const StoredCompletion completion{header.session_id, header.request_id, header.watermark};
  append_operation(
      {.type = OperationType::kAddCompletion, .address = {header.volume_id, header.first_block}},
      get_value_bytes(completion));
}

void LogWriter::append_marker(uint32_t base_index, const ShutdownMarker& marker) {
  append_operation({.type = OperationType::kAddMarker, .base_index = base_index},
                   get_value_bytes(marker));
}

void LogWriter::end_transaction() {
  if (open_group_.open_transaction.operation_count == 0) return;
  open_group_.transactions.push_back(std::exchange(open_group_.open_transaction, {}));
  open_group_.last_put = nullptr;
}

void LogWriter::commit(CommitCallback callback) {
  end_transaction();
  Group& group = open_group_.slot_count != 0 ? open_group_ : sealed_group_;
  if (group.slot_count == 0) {
    callback(0);
  } else {
    group.callbacks.push_back(std::move(callback));
  }
}

Task<int> LogWriter::commit() {
  Future<int> error;
  commit(error.get_callback());
  co_return co_await error;
}

Task<> LogWriter::wait_for_sealed_group() {
  if (sealed_group_.slot_count == 0) co_return;
  Future<int> error;
  sealed_group_.callbacks.emplace_back(error.get_callback());
  co_await error;
}

Task<> LogWriter::save_checkpoint(LogPosition position) {
  while (is_writing_ && superblock_.generation < target_generation_) {
    co_await scheduler_.wait_for_change();
  }
  superblock_.checkpoint = position;
  superblock_.checkpoint_end_sequence = durable_position_.sequence;
  superblock_.durable_sequence = durable_position_.sequence;
  const uint64_t generation = superblock_.generation + kSuperblockCount;
  target_generation_ = generation;
  while (superblock_.generation < generation) co_await scheduler_.wait_for_change();
  segments_.release_log(position.sequence);
}

void LogWriter::request_superblock_write() {
  target_generation_ = std::max(target_generation_, superblock_.generation + 1);
}

void LogWriter::flush(bool is_urgent) {
  const bool is_superblock_due = superblock_.generation < target_generation_ && error_ == 0;
  if (is_writing_ || hold_count_ != 0 || (open_group_.slot_count == 0 && !is_superblock_due)) {
    return;
  }
  scheduler_.add_task(write_group(is_urgent));
}

void LogWriter::handle_tick() {
  // An empty group finds out whether the disk works again.
  if (error_ != 0 && !is_writing_ && get_free_slot_count() >= estimate_slot_count(0, 0)) {
    reserve_metadata(0);
  }
  if (superblock_.durable_sequence == durable_position_.sequence ||
      superblock_.generation < target_generation_ ||
      scheduler_.get_time() < next_superblock_time_) {
    return;
  }
  superblock_.durable_sequence = durable_position_.sequence;
  target_generation_ = superblock_.generation + kSuperblockCount;
  next_superblock_time_ =
      scheduler_.get_time() + kTicksPerSuperblock * scheduler_.get_tick_interval();
}

LogPosition LogWriter::seal_group() {
  end_transaction();
  close_stripe(main_head_);
  close_stripe(relocation_head_);
  close_stripe(page_head_);
  // The usable space has no allowance for this segment, and collection needs it closed.
  if (get_free_slot_count() < page_segment_floor_) page_head_ = {};
  const LogPosition end{open_sequence_++, scheduler_.generate_random(), main_head_.next_slot};
  for (const Head* head : {&main_head_, &relocation_head_, &page_head_}) {
    if (head->next_slot != kNoSlot) segments_.pin_slot(head->next_slot, open_sequence_);
  }
  const std::vector<MetadataSlot>& slots = open_group_.metadata_slots;
  for (size_t index = 0; index < slots.size(); ++index) {
    const MetadataSlot& slot = slots[index];
    const bool is_last = index + 1 == slots.size();
    const MetadataHeader header{.sequence = end.sequence,
                                .group_id = end.group_id,
                                .previous_group_id = durable_position_.group_id,
                                .next_slot = is_last ? end.next_slot : slots[index + 1].slot,
                                .operations_size = static_cast<uint16_t>(slot.operations_size),
                                .is_last = is_last};
    std::byte* block = slot.bytes + sizeof(SlotHeader);
    std::fill(store_value(block, header) + slot.operations_size, block + kBlockSize, std::byte{0});
    store_value(slot.bytes, SlotHeader{.checksum = compute_checksum({block, kBlockSize})});
  }
  std::swap(open_group_, sealed_group_);
  scheduler_.notify_change();
  return end;
}

Task<int> LogWriter::write_stripe(const Stripe& stripe, bool should_sync) {
  const uint64_t stripe_offset =
      get_slot_offset(stripe.first_slot / kSlotsPerStripe * kSlotsPerStripe);
  const SlotRange range(stripe.first_slot, stripe.end_slot);
  const MutableByteSpan bytes = stripe.buffer.subspan(range.offset - stripe_offset, range.size);
  std::ranges::fill(bytes.first(get_slot_offset(stripe.first_slot) - range.offset), std::byte{0});
  std::ranges::fill(bytes.subspan(get_slot_offset(stripe.end_slot) - range.offset), std::byte{0});
  return (should_sync ? write_bytes_durably : write_bytes)(file_, range.offset, bytes);
}

Task<> LogWriter::write_group(bool is_urgent) {
  is_writing_ = true;
  const bool has_group = open_group_.slot_count != 0;
  if (has_group && superblock_.start_version < next_start_version_ &&
      is_rule_enabled("pool.store_start_version")) {
    superblock_.start_version = next_start_version_;
    target_generation_ = superblock_.generation + kSuperblockCount;
  }
  if (has_group && are_slots_hashed_ && superblock_.format_version < kPoolFormatVersion) {
    superblock_.format_version = kPoolFormatVersion;
    target_generation_ = superblock_.generation + kSuperblockCount;
  }
  const bool has_superblock = superblock_.generation < target_generation_;
  const LogPosition end = has_group ? seal_group() : durable_position_;
  // A write that includes its sync saves two thread wakeups (journal/durable-latency.md).
  const bool is_write_durable = is_urgent && sealed_group_.stripes.size() == 1 && !has_superblock;
  std::vector<Task<int>> writes;
  writes.reserve(sealed_group_.stripes.size() + 1);
  for (const Stripe& stripe : sealed_group_.stripes) {
    writes.push_back(write_stripe(stripe, is_write_durable));
  }
  if (has_superblock) writes.push_back(write_superblock(file_, superblock_));
  int error = co_await wait_for_all(writes);
  if (error == 0 && !is_write_durable) error = co_await sync_file(file_);
  if (error != 0 && !is_rule_enabled("pool.failed_sync")) error = co_await sync_file(file_);
  // If a page cannot be read, its operations are deferred.
  for (const CachedExtent* extent : sealed_group_.pinned_extents) {
    while (extent->is_loading) co_await scheduler_.wait_for_change();
  }

  std::vector<CommitCallback> callbacks;
  if (error == 0) {
    co_await apply_group(end);
    if (has_superblock) ++superblock_.generation;
    recycle_group(sealed_group_, callbacks);
  } else {
    abandon_groups(error);
    recycle_group(sealed_group_, callbacks);
    recycle_group(open_group_, callbacks);
  }
  is_writing_ = false;
  scheduler_.notify_change();
  for (const CommitCallback& callback : callbacks) callback(error);
}

Task<> LogWriter::apply_group(const LogPosition& end) {
  is_applying_ = true;
  auto next_slot = sealed_group_.metadata_slots.begin();
  ByteSpan operations;
  for (const Transaction& transaction : sealed_group_.transactions) {
    co_await scheduler_.acquire_cpu_time(transaction.cost);
    for (uint32_t count = 0; count < transaction.operation_count; ++count) {
      for (; operations.empty(); ++next_slot) {
        operations = {next_slot->get_operations(), next_slot->operations_size};
      }
      const bool is_valid = consume_operation(
          operations, std::bind_front(&PoolIndex::apply_operation, &index_, end.sequence));
      SYMBLOCK_CHECK(is_valid);
    }
  }
  is_applying_ = false;
  durable_start_version_ = superblock_.start_version;
  durable_position_ = end;
  committed_slot_count_ += sealed_group_.slot_count;
  if (committed_slot_count_ > next_hint_slot_count_) {
    *std::ranges::min_element(superblock_.replay_hints) = end;
    next_hint_slot_count_ =
        committed_slot_count_ +
        std::min(segments_.get_slot_count() / 8, kMaxHintedSlotCount) / kReplayHintCount;
  }
  if (std::exchange(error_, 0) != 0) spdlog::info("pool log writes succeed again");
}

// As after a crash, the log ends with the last durable group, and new groups overwrite the rest.
void LogWriter::abandon_groups(int error) {
  record_probe("pool.commit_failed");
  ++failure_count_;
  if (error == ENOSPC) ++no_space_count_;
  if (std::exchange(error_, error) == 0) {
    spdlog::error("cannot write the pool log at offset {}: {}",
                  get_slot_offset(durable_position_.next_slot), std::strerror(error));
  }
  for (const Group* group : {&open_group_, &sealed_group_}) {
    for (const uint32_t slot : group->allocated_segments) segments_.abandon_segment(slot);
  }
  main_head_ = {durable_position_.next_slot};
  relocation_head_ = page_head_ = {};
  open_sequence_ = durable_position_.sequence + 1;
  index_.discard_pending_states();
}

void LogWriter::recycle_group(Group& group, std::vector<CommitCallback>& callbacks) {
  for (const Stripe& stripe : group.stripes) stripe_buffers_.release_buffer(stripe.buffer);
  for (CachedExtent* extent : group.pinned_extents) index_.get_cache().unpin_extent(*extent);
  std::ranges::move(group.callbacks, std::back_inserter(callbacks));
  group = {};
}

}  // namespace symblock::pool
