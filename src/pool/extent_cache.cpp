#include "pool/extent_cache.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

// The copies of a page in the log, and in the space that is kept for two checkpoints.
constexpr int64_t kReservedPageSize = int64_t{3} * kPageCopyCount * kSlotSize;

// The memory of a full extent, including the allocator's overhead.
constexpr size_t kMaxResidentSize = sizeof(ExpandedExtent) + sizeof(CachedExtent) + 80;

DirectoryEntry& get_entry(const CachedExtent& extent) {
  return extent.directory->entries.find(extent.key)->second;
}

BlockEntry compute_next_entry(const BlockOperation& operation, uint32_t offset, BlockEntry entry) {
  const WriteVersion version = operation.run.version;
  if (entry.version > version) return entry;
  if (operation.type == OperationType::kErase) return {};
  if (operation.type == OperationType::kDelete) return {version, kNoSlot};
  // An equal version is the same block in a newer slot.
  if (entry.version == version && !entry.has_data()) return entry;
  return {version, operation.run.slot + offset};
}

void set_has_tombstones(ExtentDirectory& directory, const ExtentKey& key, DirectoryEntry& entry,
                        bool has_tombstones) {
  if (std::exchange(entry.has_tombstones, has_tombstones) == has_tombstones) return;
  if (has_tombstones) {
    directory.tombstone_keys.insert(key);
  } else {
    directory.tombstone_keys.erase(key);
  }
}

void erase_deferred_operations(CachedExtent& extent, uint64_t last_sequence) {
  std::erase_if(extent.deferred_operations, [last_sequence](const BlockOperation& operation) {
    return operation.sequence <= last_sequence;
  });
}

}  // namespace

ExtentCache::ExtentCache(SegmentTable& segments, const PoolOptions& options)
    : segments_(segments),
      capacity_(options.index_cache_bytes / kMaxResidentSize),
      max_inline_entry_count_(options.max_inline_entry_count) {}

// NOLINTNEXTLINE(readability-make-member-function-const): it edits a queue through the extent.
CachedExtent& ExtentCache::pin_extent(ExtentDirectory& directory, const ExtentKey& key) {
  const auto [position, is_new] = directory.entries.try_emplace(key);
  DirectoryEntry& entry = position->second;
  if (entry.cached == nullptr) entry.cached = std::make_unique<CachedExtent>(&directory, key);
  CachedExtent& extent = *entry.cached;
  if (is_new && !is_replaying_) extent.is_resident = entry.is_counted = true;
  if (extent.queue != nullptr) std::exchange(extent.queue, nullptr)->erase(extent.queue_position);
  ++extent.pin_count;
  return extent;
}

void ExtentCache::unpin_extent(CachedExtent& extent) {
  if (--extent.pin_count != 0 || is_replaying_) return;
  if (!extent.is_resident) {
    if (extent.deferred_operations.empty()) get_entry(extent).cached.reset();
  } else if (is_pageable(extent)) {
    extent.queue = extent.is_dirty() ? &dirty_queue_ : &clean_queue_;
    extent.queue_position = extent.queue->insert(
        extent.has_damaged_copy ? extent.queue->begin() : extent.queue->end(), &extent);
  } else if (extent.contents.is_empty() && !get_entry(extent).page.is_valid()) {
    extent.directory->entries.erase(ExtentKey(extent.key));
  }
}

void ExtentCache::update_totals(ExtentDirectory& directory, const ExtentKey& key,
                                const DirectoryEntry& entry, int64_t sign) {
  if (entry.is_empty() && !entry.page.is_valid()) return;
  directory.digest += static_cast<uint64_t>(sign) * hash_extent(key.get_address(0), entry.digest);
  directory.block_count += sign * entry.block_count;
  if (!directory.is_discarded) totals_.block_count += sign * entry.block_count;
  if (entry.is_resident() && !is_pageable(*entry.cached)) {
    totals_.inline_size += sign * static_cast<int64_t>(sizeof(LogOperation) +
                                                       entry.cached->contents.get_encoded_size());
    const Extent& contents = entry.cached->contents;
    const auto max_count = static_cast<int64_t>(max_inline_entry_count_);
    const int64_t tombstone_count = std::ssize(contents.get_tombstones());
    totals_.tombstone_size += sign * tombstone_count * (kReservedPageSize / (max_count + 1));
    // An auxiliary extent never gets a page.
    if (!is_auxiliary_block(key.first_block)) {
      const int64_t entry_count =
          static_cast<int64_t>(contents.get_block_count()) + tombstone_count;
      totals_.excess_entry_count += sign * std::max<int64_t>(entry_count - max_count / 2, 0);
    }
  } else {
    if (entry.has_tombstones && entry.block_count <= max_inline_entry_count_) {
      totals_.tombstone_size += sign * kReservedPageSize;
    }
    totals_.pageable_count += sign;
  }
  if (!is_auxiliary_block(key.first_block)) {
    block_count_changes_[key.volume_id] += sign * entry.block_count;
    directory.data_block_count += sign * entry.block_count;
    if (!directory.is_discarded) totals_.data_block_count += sign * entry.block_count;
  }
}

void ExtentCache::edit_extent(CachedExtent& extent, auto&& edit) {
  ExtentDirectory& directory = *extent.directory;
  DirectoryEntry& entry = get_entry(extent);
  update_totals(directory, extent.key, entry, -1);
  edit(entry);
  entry.digest = extent.contents.get_digest();
  entry.block_count = static_cast<uint16_t>(extent.contents.get_block_count());
  set_has_tombstones(directory, extent.key, entry, !extent.contents.get_tombstones().empty());
  for (const BlockRun& run : extent.contents.get_tombstones()) {
    directory.min_tombstone_version = std::min(directory.min_tombstone_version, run.version);
  }
  update_totals(directory, extent.key, entry, 1);
}

void ExtentCache::replace_slot(const DirectoryEntry& entry, uint32_t previous_slot,
                               uint32_t next_slot) {
  if (!entry.is_counted || previous_slot == next_slot) return;
  if (next_slot != kNoSlot) segments_.add_live_slot(next_slot);
  if (previous_slot != kNoSlot) segments_.remove_live_slot(previous_slot);
}

void ExtentCache::assign_entries(CachedExtent& extent, const ExpandedExtent& entries) {
  const ExpandedExtent previous_entries = extent.contents.expand_entries();
  if (entries != previous_entries) ++extent.change_count;
  edit_extent(extent, [&](const DirectoryEntry& entry) {
    for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
      replace_slot(entry, previous_entries[index].slot, entries[index].slot);
    }
    extent.contents.assign_entries(entries);
  });
}

void ExtentCache::put_blocks(CachedExtent& extent, const BlockOperation& operation) {
  edit_extent(extent, [&](const DirectoryEntry& entry) {
    for (uint32_t offset = 0; offset < operation.run.block_count; ++offset) {
      const uint32_t index = operation.run.first_index + offset;
      const BlockEntry previous = extent.contents.get_entry(index);
      const BlockEntry next = compute_next_entry(operation, offset, previous);
      replace_slot(entry, previous.slot, next.slot);
      extent.contents.set_block(index, next);
    }
  });
}

void ExtentCache::keep_overwritten_blocks(const CachedExtent& extent,
                                          const BlockOperation& operation) {
  // The slots that a replayed operation has replaced may be free.
  if (operation.type == OperationType::kErase || operation.sequence <= last_replayed_sequence_) {
    return;
  }
  for (uint32_t offset = 0; offset < operation.run.block_count; ++offset) {
    const uint32_t index = operation.run.first_index + offset;
    if (!extent.contents.get_bitmap().test(index)) continue;
    const BlockEntry entry = extent.contents.get_entry(index);
    if (entry.version >= operation.run.version) continue;
    overwritten_blocks_.add_block(
        {extent.key.get_address(index), entry.version, entry.slot, extent.directory->base_index});
  }
}

void ExtentCache::apply_operation(CachedExtent& extent, const BlockOperation& operation) {
  ++extent.change_count;
  if (is_replaying_)
    last_replayed_sequence_ = std::max(last_replayed_sequence_, operation.sequence);
  if (!extent.is_resident) {
    if (!is_replaying_) extent.directory->deferred_keys.insert(extent.key);
    extent.deferred_operations.push_back(operation);
    return;
  }
  keep_overwritten_blocks(extent, operation);
  if (operation.type == OperationType::kPut && extent.contents.get_tombstones().empty()) {
    put_blocks(extent, operation);
  } else {
    ExpandedExtent entries = extent.contents.expand_entries();
    for (uint32_t offset = 0; offset < operation.run.block_count; ++offset) {
      BlockEntry& entry = entries[operation.run.first_index + offset];
      entry = compute_next_entry(operation, offset, entry);
    }
    assign_entries(extent, entries);
  }
}

void ExtentCache::install_contents(CachedExtent& extent, Extent contents) {
  edit_extent(extent, [&](const DirectoryEntry& /*entry*/) {
    extent.contents = std::move(contents);
    extent.is_resident = true;
  });
  extent.directory->deferred_keys.erase(extent.key);
  for (const BlockOperation& operation : std::exchange(extent.deferred_operations, {})) {
    apply_operation(extent, operation);
  }
}

void ExtentCache::clear_extent(CachedExtent& extent) {
  extent.deferred_operations.clear();
  has_leaked_slots_ |= !extent.is_resident && get_entry(extent).is_counted;
  if (!extent.is_resident) install_contents(extent, {});
  assign_entries(extent, {});
  set_page(extent, {});
}

void ExtentCache::set_page(CachedExtent& extent, const PageLocation& page) {
  edit_extent(extent, [&](DirectoryEntry& entry) {
    for (size_t index = 0; index < kPageCopyCount; ++index) {
      replace_slot(entry, entry.page.slots[index], page.slots[index]);
    }
    entry.page = page;
  });
  extent.has_damaged_copy = false;
}

void ExtentCache::count_slots(CachedExtent& extent) {
  DirectoryEntry& entry = get_entry(extent);
  if (std::exchange(entry.is_counted, true)) return;
  for (const BlockEntry block : extent.contents.get_blocks()) segments_.add_live_slot(block.slot);
  for (const uint32_t slot : entry.page.slots) replace_slot(entry, kNoSlot, slot);
}

void ExtentCache::restore_page(ExtentDirectory& directory, DirectoryEntry& entry,
                               const PageRecord& record, uint64_t sequence) {
  const ExtentKey key = get_extent_key(record.address);
  update_totals(directory, key, entry, -1);
  entry.digest = record.digest;
  entry.page = record.page;
  entry.block_count = record.block_count;
  set_has_tombstones(directory, key, entry, record.has_tombstones != 0);
  if (entry.has_tombstones) directory.min_tombstone_version = 1;
  update_totals(directory, key, entry, 1);
  if (entry.cached == nullptr) return;
  entry.cached->contents = {};
  erase_deferred_operations(*entry.cached, sequence);
  if (entry.cached->deferred_operations.empty()) entry.cached.reset();
}

// The contents are installed when the replay ends.
void ExtentCache::restore_inline(CachedExtent& extent, Extent contents, uint64_t sequence) {
  edit_extent(extent, [&](DirectoryEntry& entry) {
    extent.contents = std::move(contents);
    extent.is_resident = false;
    entry.page = {};
  });
  erase_deferred_operations(extent, sequence);
  ++extent.change_count;
}

// A quarter of the cache stays clean, so that a read does not wait for a write.
std::vector<CachedExtent*> ExtentCache::list_writeback_extents(size_t max_count) const {
  std::vector<CachedExtent*> extents;
  for (CachedExtent* extent : dirty_queue_) {
    const bool is_excess = dirty_queue_.size() - extents.size() > capacity_ * 3 / 4;
    if (extents.size() == max_count || (!is_excess && !extent->has_damaged_copy)) break;
    extents.push_back(extent);
  }
  return extents;
}

bool ExtentCache::evict_extents(size_t max_count) {
  while (!clean_queue_.empty() && clean_queue_.size() + dirty_queue_.size() > capacity_) {
    if (max_count-- == 0) return false;
    record_probe("pool.evict_page");
    get_entry(*clean_queue_.front()).cached.reset();
    clean_queue_.pop_front();
  }
  return true;
}

}  // namespace symblock::pool
