#include "pool/segment_collection.hpp"

#include <numeric>
#include <ranges>

#include "base/test_hooks.hpp"
#include "pool/page_writer.hpp"

namespace symblock::pool {
namespace {

// Reading this many dead slots costs about as much as another read operation.
constexpr uint32_t kMaxReadGap = 4;

}  // namespace

SegmentCollection::SegmentCollection(Scheduler& scheduler, const SegmentTable& segments,
                                     PoolIndex& index, uint32_t segment, MutableByteSpan buffer)
    : scheduler_(scheduler),
      segments_(segments),
      index_(index),
      first_slot_(segment * segments.get_slots_per_segment()),
      end_slot_(first_slot_ + segments.get_slots_per_segment()),
      buffer_(buffer) {}

Task<int> SegmentCollection::read_slots(File& file, std::span<const uint32_t> slots) {
  std::vector<Task<int>> reads;
  for (size_t first = 0, end = 1; first < slots.size(); first = end++) {
    while (end < slots.size() && slots[end] - slots[end - 1] <= kMaxReadGap + 1) ++end;
    const SlotRange range(slots[first], slots[end - 1] + 1);
    reads.push_back(
        read_bytes(file, range.offset,
                   buffer_.subspan(range.offset - get_slot_offset(first_slot_), range.size)));
  }
  co_return co_await wait_for_all(reads);
}

Task<bool> SegmentCollection::read_live_slots(File& file) {
  const std::set<uint32_t>& untracked_replicas =
      index_.get_cache().get_overwritten_blocks().get_untracked_replicas();
  std::optional<std::vector<uint32_t>> slots =
      segments_.list_live_slots(first_slot_ / segments_.get_slots_per_segment());
  if (slots && untracked_replicas.empty()) {
    const int error = co_await read_slots(file, *slots);
    if (error == 0) co_await list_slot_contents(std::move(*slots));
    has_skipped_slots_ = error == 0 && untracked_replicas.empty();
    if (has_skipped_slots_) co_return true;
  }
  co_return co_await read_segment(file);
}

Task<bool> SegmentCollection::read_segment(File& file) {
  record_probe("pool.read_whole_segment");
  has_skipped_slots_ = false;
  blocks_.clear();
  const uint64_t first_offset = get_slot_offset(first_slot_);
  const int error = co_await read_bytes(file, first_offset, buffer_);
  if (error != 0 && !is_rule_enabled("pool.collect_readable_slots")) co_return false;
  std::vector<size_t> failed_offsets;
  if (error != 0) failed_offsets = co_await read_disk_blocks(file, first_offset, buffer_);
  for (const size_t offset : failed_offsets) {
    unreadable_slots_.insert(first_slot_ + offset / kSlotSize);
    unreadable_slots_.insert(first_slot_ + (offset + kBlockSize - 1) / kSlotSize);
  }
  std::vector<uint32_t> slots(end_slot_ - first_slot_);
  std::iota(slots.begin(), slots.end(), first_slot_);
  co_await list_slot_contents(std::move(slots));
  co_return unreadable_slots_.size() < end_slot_ - first_slot_;
}

Task<> SegmentCollection::list_slot_contents(std::vector<uint32_t> slots) {
  for (size_t index = 0; index < slots.size(); ++index) {
    if (index % kBlocksPerPart == 0)
      co_await scheduler_.acquire_cpu_time(kBlocksPerPart * kBlockCost);
    const uint32_t slot = slots[index];
    const auto header = load_value<SlotHeader>(get_slot_bytes(slot));
    if (header.address.volume_id != 0) {
      blocks_.push_back({header.address, header.version, slot, header.base_index});
      continue;
    }
    const auto page = load_value<PageHeader>(get_slot_bytes(slot) + sizeof header);
    const ExtentId id{page.base_index, get_extent_key(page.address)};
    if (contains_page(id)) page_ids_.insert(id);
  }
}

Task<> SegmentCollection::track_overwritten_blocks(PageLoader& loader) {
  OverwrittenBlocks& overwritten = index_.get_cache().get_overwritten_blocks();
  std::vector<StoredBlock> blocks;
  std::ranges::copy_if(blocks_, std::back_inserter(blocks), [&](const StoredBlock& block) {
    return overwritten.get_untracked_replicas().contains(block.base_index);
  });
  bool has_added = false;
  for (std::span<const StoredBlock> rest(blocks); !rest.empty();) {
    const auto part = rest.first(std::min<size_t>(rest.size(), kBlocksPerPart));
    rest = rest.subspan(part.size());
    co_await scheduler_.acquire_cpu_time(kBlocksPerPart * kLookupCost);
    co_await loader.load_block_extents(part);
    for (const StoredBlock& block : part) {
      if (!index_.may_restore(block)) continue;
      overwritten.add_block(block);
      has_added = true;
    }
  }
  // The other replicas confirm most of the overwrites within a tick, which saves their relocation.
  if (has_added) {
    co_await scheduler_.wait_until(scheduler_.get_time() + 2 * scheduler_.get_tick_interval());
  }
}

Task<> SegmentCollection::search_index(IndexSweeper& sweeper) {
  SYMBLOCK_CHECK(!has_skipped_slots_);
  record_probe("pool.collect_corrupt_header");
  return sweeper.visit_extents([this](const CachedExtent& extent) {
    const ExtentId id{extent.directory->base_index, extent.key};
    std::vector<StoredBlock> blocks;
    list_stored_blocks(id.base_index, id.key, extent.contents, blocks);
    list_history_blocks(id, extent.get_history(), blocks);
    std::ranges::copy_if(blocks, std::back_inserter(blocks_),
                         [this](const StoredBlock& block) { return contains_slot(block.slot); });
    if (contains_page(id)) page_ids_.insert(id);
  });
}

uint64_t SegmentCollection::start_pass(uint64_t live_count) {
  std::ranges::copy(std::exchange(relocated_blocks_, {}), std::back_inserter(blocks_));
  page_ids_.merge(std::exchange(relocated_page_ids_, {}));
  // Each part may be in a group of its own.
  const uint64_t part_count = (blocks_.size() + kBlocksPerPart - 1) / kBlocksPerPart +
                              (page_ids_.size() + kPagesPerPart - 1) / kPagesPerPart;
  constexpr uint64_t kPartOverhead =
      std::max(estimate_slot_count(kBlocksPerPart, 0) - kBlocksPerPart,
               estimate_page_slot_count(kPagesPerPart) - kPageCopyCount * kPagesPerPart);
  return std::min(blocks_.size(), live_count) +
         kPageCopyCount * std::min(page_ids_.size(), live_count) + part_count * kPartOverhead;
}

std::vector<ExtentId> SegmentCollection::list_part_extents() const {
  std::vector<ExtentId> ids;
  if (blocks_.empty()) {
    std::ranges::copy(page_ids_ | std::views::take(kPagesPerPart), std::back_inserter(ids));
  }
  std::ranges::transform(blocks_ | std::views::take(kBlocksPerPart), std::back_inserter(ids),
                         get_extent_id);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

uint64_t SegmentCollection::count_unclaimed_slots() const {
  if (!blocks_.empty()) return 0;
  std::vector<CachedExtent*> extents;
  for (const ExtentId& id : list_part_extents()) {
    if (contains_page(id)) extents.push_back(index_.find_entry(id)->cached.get());
  }
  return estimate_page_slot_count(count_written_pages(extents) - extents.size());
}

size_t SegmentCollection::relocate_part(LogWriter& log, bool is_cold) {
  if (blocks_.empty()) relocate_pages(log);
  const size_t previous_count = relocated_blocks_.size();
  for (int count = 0; count < kBlocksPerPart && !blocks_.empty(); ++count, blocks_.pop_front()) {
    const StoredBlock& block = blocks_.front();
    if (index_.get_cache().get_overwritten_blocks().contains_block(block)) {
      relocate_overwritten_block(log, block);
      relocated_blocks_.push_back(block);
      continue;
    }
    // The index ignores the relocation of a deleted volume's block.
    if (index_.is_volume_deleted(block.address) || !index_.is_current(block)) continue;
    // It may be intact, so it keeps its slot until it is repaired.
    if (unreadable_slots_.contains(block.slot)) {
      damaged_blocks_.push_back(block);
      continue;
    }
    const BlockData data = get_slot_contents(get_slot_bytes(block.slot), block);
    const BlockData stored_data = data.mark_if_damaged();
    if (stored_data.checksum != data.checksum) damaged_blocks_.push_back(block);
    log.append_relocation(block, stored_data, is_cold);
    relocated_blocks_.push_back(block);
  }
  log.end_transaction();
  return relocated_blocks_.size() - previous_count;
}

void SegmentCollection::relocate_overwritten_block(LogWriter& log, const StoredBlock& block) {
  OverwrittenBlocks& overwritten = index_.get_cache().get_overwritten_blocks();
  const BlockData data = get_slot_contents(get_slot_bytes(block.slot), block);
  if (!data.is_intact()) return overwritten.release_block(block);
  record_probe("pool.relocate_overwritten_block");
  const uint32_t slot = log.append_overwritten_block(block, data);
  log.commit([&overwritten, block, slot](int error) {
    if (error == 0) overwritten.move_block(block, slot);
  });
}

void SegmentCollection::relocate_pages(LogWriter& log) {
  std::vector<CachedExtent*> extents;
  for (int count = 0; count < kPagesPerPart && !page_ids_.empty(); ++count) {
    const ExtentId id = page_ids_.extract(page_ids_.begin()).value();
    if (index_.is_volume_deleted(id.key.get_address(0)) || !contains_page(id)) continue;
    CachedExtent& extent = *extents.emplace_back(index_.find_entry(id)->cached.get());
    extent.has_delta_base = false;
    for (const IndexRange range : list_history_pages(id)) {
      if (extent.history != nullptr) extent.history->invalidate_page(range);
    }
    relocated_page_ids_.insert(id);
  }
  append_snapshots(index_.get_cache(), log, extents);
}

bool SegmentCollection::contains_copy(const PageLocation& page) const {
  return std::ranges::any_of(page.slots, std::bind_front(&SegmentCollection::contains_slot, this));
}

// Returns the ranges of those in this segment.
std::vector<IndexRange> SegmentCollection::list_history_pages(const ExtentId& id) const {
  std::vector<IndexRange> ranges;
  const VersionSummary* summary =
      index_.get_replica(id.base_index).directory->find_summary(id.key, *index_.find_entry(id));
  for (size_t index = 0; summary != nullptr && index < summary->pages.size(); ++index) {
    if (contains_copy(summary->pages[index].location))
      ranges.push_back(summary->pages[index].range);
  }
  return ranges;
}

bool SegmentCollection::contains_page(const ExtentId& id) const {
  const DirectoryEntry* entry = index_.find_entry(id);
  return entry != nullptr && (contains_copy(entry->page) || !list_history_pages(id).empty());
}

const std::byte* SegmentCollection::get_slot_bytes(uint32_t slot) const {
  return buffer_.data() + size_t{slot - first_slot_} * kSlotSize;
}

}  // namespace symblock::pool
