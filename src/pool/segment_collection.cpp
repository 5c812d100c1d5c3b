#include "pool/segment_collection.hpp"

#include "base/test_hooks.hpp"
#include "pool/page_writer.hpp"

namespace symblock::pool {
namespace {

constexpr size_t kMaxRelocatedPageCount = 32;

}  // namespace

SegmentCollection::SegmentCollection(const SegmentTable& segments, PoolIndex& index,
                                     uint32_t segment, MutableByteSpan buffer)
    : index_(index),
      first_slot_(segment * segments.get_slots_per_segment()),
      end_slot_(first_slot_ + segments.get_slots_per_segment()),
      buffer_(buffer) {}

Task<int> SegmentCollection::read_segment(File& file) {
  const int error = co_await read_bytes(file, get_slot_offset(first_slot_), buffer_);
  for (uint32_t slot = first_slot_; error == 0 && slot < end_slot_; ++slot) {
    const auto header = load_value<SlotHeader>(get_slot_bytes(slot));
    if (header.address.volume_id != 0) {
      blocks_.push_back({header.address, header.version, slot, header.base_index});
      const ExtentId id = get_extent_id(blocks_.back());
      if (extent_ids_.empty() || extent_ids_.back() != id) extent_ids_.push_back(id);
      continue;
    }
    const auto page = load_value<PageHeader>(get_slot_bytes(slot) + sizeof header);
    const ExtentId id{page.base_index, get_extent_key(page.address)};
    const DirectoryEntry* entry = index_.find_entry(id);
    if (entry == nullptr || std::ranges::count(entry->page.slots, slot) == 0) continue;
    extent_ids_.push_back(id);
    page_ids_.push_back(id);
  }
  co_return error;
}

Task<> SegmentCollection::search_index(IndexSweeper& sweeper) {
  record_probe("pool.collect_corrupt_header");
  extent_ids_.clear();
  page_ids_.clear();
  return sweeper.visit_extents([this](const CachedExtent& extent) {
    const ExtentId id{extent.directory->base_index, extent.key};
    std::vector<StoredBlock> blocks;
    list_stored_blocks(id.base_index, id.key, extent.contents, blocks);
    std::erase_if(blocks, [this](const StoredBlock& block) { return !contains_slot(block.slot); });
    if (blocks.empty() && !contains_page(extent)) return;
    blocks_.insert(blocks_.end(), blocks.begin(), blocks.end());
    extent_ids_.push_back(id);
    page_ids_.push_back(id);
  });
}

uint64_t SegmentCollection::plan_relocation() {
  // The index ignores the relocation of a deleted volume's block.
  std::erase_if(blocks_, [this](const StoredBlock& block) {
    return index_.is_volume_deleted(block.address.volume_id) || !index_.is_current(block);
  });
  planned_pages_.clear();
  for (const ExtentId& id : page_ids_) {
    const DirectoryEntry* entry = index_.find_entry(id);
    if (entry != nullptr && planned_pages_.size() < kMaxRelocatedPageCount &&
        contains_page(*entry->cached) && !index_.is_obsolete(*entry->cached) &&
        std::ranges::count(planned_pages_, entry->cached.get()) == 0) {
      planned_pages_.push_back(entry->cached.get());
    }
  }
  return (blocks_.empty() ? 0 : estimate_slot_count(blocks_.size(), 0)) +
         estimate_page_slot_count(planned_pages_.size());
}

size_t SegmentCollection::relocate_slots(LogWriter& log, bool is_cold) {
  for (const StoredBlock& block : blocks_) {
    const BlockData data = get_slot_contents(get_slot_bytes(block.slot), block);
    const BlockData stored_data = data.mark_if_damaged();
    if (stored_data.checksum != data.checksum) damaged_blocks_.push_back(block);
    log.append_relocation(block, stored_data, is_cold);
  }
  append_snapshots(index_.get_cache(), log, planned_pages_);
  return blocks_.size();
}

bool SegmentCollection::contains_page(const CachedExtent& extent) const {
  return std::ranges::any_of(extent.directory->entries.at(extent.key).page.slots,
                             std::bind_front(&SegmentCollection::contains_slot, this));
}

const std::byte* SegmentCollection::get_slot_bytes(uint32_t slot) const {
  return buffer_.data() + size_t{slot - first_slot_} * kSlotSize;
}

}  // namespace symblock::pool
