#include "pool/extent_cache.hpp"

#include "base/test_hooks.hpp"
#include "map/clone_parents.hpp"

namespace symblock::pool {
namespace {

// The memory of a full extent, including the allocator's overhead.
constexpr size_t kMaxResidentSize = sizeof(ExpandedExtent) + sizeof(CachedExtent) + 80;

// The memory of a delta beside its entries: in the B-tree, and the allocator's overhead.
constexpr uint64_t kDeltaOverhead = 64;

DirectoryEntry& get_entry(const CachedExtent& extent) {
  return extent.directory->entries.find(extent.key)->second;
}

inline BlockEntry compute_next_entry(const BlockOperation& operation, uint32_t offset,
                                     BlockEntry entry) {
  const WriteVersion version = operation.run.version;
  if (entry.version > version) return entry;
  if (operation.type == OperationType::kErase) return {};
  if (!is_put(operation.type)) return {version, kNoSlot};
  // An equal version is the same block in a newer slot.
  if (entry.version == version && !entry.has_data()) return entry;
  return {version, operation.run.slot + offset};
}

void set_has_tombstones(ExtentDirectory& directory, const ExtentKey& key, DirectoryEntry& entry,
                        bool has_tombstones, bool keeps_tombstones = false) {
  const bool was_collected = entry.has_tombstones && !entry.keeps_tombstones;
  const bool is_collected = has_tombstones && !keeps_tombstones;
  entry.has_tombstones = has_tombstones;
  entry.keeps_tombstones = keeps_tombstones;
  if (was_collected == is_collected) return;
  if (is_collected) {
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

void erase_summary(ExtentDirectory& directory, const ExtentKey& key, DirectoryEntry& entry) {
  if (entry.has_summary) directory.summaries.erase(key);
  entry.has_summary = false;
}

void assign_history(CachedExtent& extent, HistoryEntries history) {
  extent.history = history.empty() ? nullptr : std::make_unique<History>(history);
}

}  // namespace

ExtentCache::ExtentCache(SegmentTable& segments, const PoolOptions& options)
    : segments_(segments),
      capacity_(options.index_cache_bytes / kMaxResidentSize),
      max_inline_entry_count_(options.max_inline_entry_count),
      max_delta_memory_(options.page_delta_bytes) {}

SnapshotCuts ExtentCache::get_cuts(const ExtentKey& key) const {
  const bool keeps_history = map_ != nullptr && !is_auxiliary_block(key.first_block) &&
                             is_rule_enabled("pool.keep_history");
  return keeps_history ? map_->get_retained_cuts(key.volume_id) : SnapshotCuts();
}

bool ExtentCache::keeps_tombstones(const ExtentKey& key) const {
  return map_ != nullptr &&
         may_inherit_block(map_->get_ancestors(key.volume_id), key.first_block) &&
         is_rule_enabled("pool.keep_clone_tombstones");
}

bool ExtentCache::is_purged(const ExtentKey& key) const {
  return map_ != nullptr && is_purged_parent(*map_, key.volume_id) &&
         !is_auxiliary_block(key.first_block) && is_rule_enabled("pool.prune_purged_parent");
}

bool ExtentCache::is_awaiting_map(const CachedExtent& extent) const {
  return map_ == nullptr && (extent.needs_map || get_entry(extent).has_summary) &&
         is_rule_enabled("pool.await_map_at_replay");
}

CachedExtent& ExtentCache::pin_extent(ExtentDirectory& directory, const ExtentKey& key) {
  const auto [position, is_new] = directory.entries.try_emplace(key);
  DirectoryEntry& entry = position->second;
  if (entry.cached == nullptr) entry.cached = std::make_unique<CachedExtent>(&directory, key);
  CachedExtent& extent = *entry.cached;
  if (is_new && !is_replaying_) extent.is_resident = entry.is_counted = true;
  if (extent.queue != nullptr) {
    get_page_count(*extent.queue) -= extent.get_page_count();
    std::exchange(extent.queue, nullptr)->erase(extent.queue_position);
  }
  ++extent.pin_count;
  return extent;
}

void ExtentCache::unpin_extent(CachedExtent& extent) {
  if (--extent.pin_count != 0 || is_replaying_) return;
  if (extent.get_history().empty()) extent.history.reset();
  if (!extent.is_resident && !extent.has_newest_entries) {
    if (!extent.has_deferred_work()) get_entry(extent).cached.reset();
  } else if (extent.has_newest_entries || is_pageable(extent)) {
    extent.queue = extent.is_dirty() ? &dirty_queue_ : &clean_queue_;
    get_page_count(*extent.queue) += extent.get_page_count();
    extent.queue_position = extent.queue->insert(
        extent.has_damaged_copy ? extent.queue->begin() : extent.queue->end(), &extent);
  } else if (extent.contents.is_empty() && !get_entry(extent).page.is_valid()) {
    extent.directory->entries.erase(ExtentKey(extent.key));
  }
}

uint32_t ExtentCache::estimate_trim_pages(const CachedExtent* extent, uint32_t moved_count) const {
  const size_t history_size = moved_count + (extent == nullptr ? 0 : extent->get_history().size());
  // The trim adds a run of tombstones, and may divide another.
  const size_t entry_count = history_size + 2 +
                             (extent == nullptr ? 0
                                                : extent->contents.get_block_count() +
                                                      extent->contents.get_tombstones().size());
  const bool adds_own_page =
      entry_count > max_inline_entry_count_ / 2 && (extent == nullptr || !is_pageable(*extent));
  uint32_t page_count = adds_own_page ? 1 : 0;
  if (moved_count != 0 && history_size > kMaxUnpagedHistorySize) {
    page_count += history_size <= kMaxHistoryPageSize ? 1 : 4;
  }
  return page_count;
}

void ExtentCache::add_trim_index(ExtentDirectory& directory, int64_t page_size,
                                 int64_t inline_size) {
  totals_.trim_page_size += page_size;
  totals_.trim_inline_size += inline_size;
  directory.trim_index_size += page_size + inline_size;
}

void ExtentCache::update_totals(ExtentDirectory& directory, const ExtentKey& key,
                                const DirectoryEntry& entry, int64_t sign) {
  if (entry.is_empty() && !entry.page.is_valid()) return;
  const VersionSummary* summary = directory.find_summary(key, entry);
  const HistoryRecord history = summary == nullptr ? HistoryRecord() : summary->record;
  const auto digest_sign = static_cast<uint64_t>(sign);
  directory.digest += digest_sign * hash_extent(key.get_address(0), entry.digest);
  directory.history_digest += digest_sign * hash_extent(key.get_address(0), history.digest);
  const int64_t block_change = sign * (entry.block_count + int64_t{history.block_count});
  directory.block_count += block_change;
  if (!directory.is_discarded) totals_.block_count += block_change;
  const auto max_count = static_cast<int64_t>(max_inline_entry_count_);
  const int64_t reserved_entry_size = kReservedPageSize / (max_count + 1);
  // No version floor releases the data of a history, or the tombstones above it.
  const bool has_history =
      history.digest != 0 && is_rule_enabled("pool.count_collectable_tombstones");
  if (has_history && is_rule_enabled("pool.count_history_tombstones")) {
    totals_.tombstone_size +=
        sign * std::min(summary->collectable_count.value_or(0) * reserved_entry_size,
                        (1 + summary->page_count) * kReservedPageSize);
  }
  const int64_t tombstone_sign = has_history || entry.keeps_tombstones ? 0 : sign;
  const int64_t block_count = entry.block_count + int64_t{history.block_count};
  const bool has_trim_index =
      (history.digest != 0 || entry.keeps_tombstones) && is_rule_enabled("pool.count_trim_index");
  const CachedExtent* extent = entry.cached.get();
  if (extent != nullptr && (extent->is_resident || !entry.page.is_valid()) &&
      !is_pageable(*extent)) {
    const Extent& contents = extent->contents;
    const int64_t history_count = std::ssize(extent->get_history());
    const auto inline_size =
        static_cast<int64_t>(sizeof(LogOperation) + contents.get_encoded_size() +
                             history_count * kEncodedHistoryEntrySize);
    totals_.inline_size += sign * inline_size;
    totals_.inline_count += sign;
    const int64_t tombstone_count = std::ssize(contents.get_tombstones());
    totals_.tombstone_size += tombstone_sign * tombstone_count * reserved_entry_size;
    // An auxiliary extent never gets a page.
    if (!is_auxiliary_block(key.first_block)) {
      const int64_t entry_count =
          static_cast<int64_t>(contents.get_block_count()) + tombstone_count + history_count;
      totals_.excess_entry_count += sign * std::max<int64_t>(entry_count - max_count / 2, 0);
      if (has_trim_index) {
        const int64_t excess_count =
            std::max<int64_t>(entry_count - std::max(block_count, max_count / 2), 0);
        add_trim_index(directory, sign * (excess_count * kReservedPageSize / (max_count / 2 + 1)),
                       block_count == 0 ? sign * 2 * inline_size : 0);
      }
    }
  } else {
    if (entry.has_tombstones && entry.block_count <= max_inline_entry_count_) {
      totals_.tombstone_size += tombstone_sign * kReservedPageSize;
    }
    totals_.pageable_count += sign;
    if (summary != nullptr) {
      totals_.pageable_count += sign * summary->page_count;
      totals_.inline_size += sign * int64_t{sizeof(LogOperation) + sizeof(HistoryRecord)};
    }
    const int64_t trim_page_count =
        1 + (summary == nullptr ? 0 : int64_t{summary->page_count}) - block_count / (max_count + 1);
    if (has_trim_index && trim_page_count > 0) {
      add_trim_index(directory, sign * trim_page_count * kReservedPageSize, 0);
      // The volume's figures show these slots, and so a full shard purges a deleted one for them.
      const int64_t slot_change = sign * trim_page_count * int64_t{kPageCopyCount};
      block_count_changes_[history.digest != 0 ? get_history_key(key.volume_id) : key.volume_id] +=
          slot_change;
      if (history.digest != 0) totals_.history_block_count += slot_change;
    }
  }
  if (!is_auxiliary_block(key.first_block)) {
    block_count_changes_[key.volume_id] += sign * entry.block_count;
    if (history.block_count != 0) {
      block_count_changes_[get_history_key(key.volume_id)] += sign * history.block_count;
      totals_.history_block_count += sign * history.block_count;
    }
    directory.data_block_count += block_change;
    if (!directory.is_discarded) totals_.data_block_count += block_change;
  }
}

VersionSummary& ExtentCache::edit_summary(const CachedExtent& extent, DirectoryEntry& entry) const {
  VersionSummary& summary = extent.directory->summaries[extent.key];
  if (!entry.has_summary && map_ != nullptr) summary.record.pruned_version = map_->version;
  entry.has_summary = true;
  return summary;
}

void ExtentCache::update_summary(const CachedExtent& extent, DirectoryEntry& entry,
                                 uint32_t collectable_count) const {
  const SnapshotCuts cuts = get_cuts(extent.key);
  if (cuts.empty() && !entry.has_summary && extent.history == nullptr) return;
  const MapVersion changed_version = get_map_version(extent.contents.find_highest_version());
  const VersionSummary* previous = extent.directory->find_summary(extent.key, entry);
  // Otherwise every snapshot has the newest entries, and so will every later one.
  const bool is_needed = !extent.get_history().empty() ||
                         (previous != nullptr && !previous->pages.empty()) ||
                         (!cuts.empty() && changed_version >= cuts.front().cut_version);
  if (!is_needed) return erase_summary(*extent.directory, extent.key, entry);
  VersionSummary& summary = edit_summary(extent, entry);
  summary.record.digest = extent.history == nullptr ? 0 : extent.history->get_digest();
  summary.record.block_count = extent.history == nullptr ? 0 : extent.history->get_block_count();
  summary.record.changed_version = changed_version;
  // The stored pages of a history that has shrunk are garbage that the next checkpoint releases.
  summary.page_count = extent.history == nullptr ? 0 : extent.history->get_expected_page_count();
  summary.collectable_count = collectable_count;
}

void ExtentCache::edit_extent(CachedExtent& extent, auto&& edit) {
  ExtentDirectory& directory = *extent.directory;
  DirectoryEntry& entry = get_entry(extent);
  update_totals(directory, extent.key, entry, -1);
  edit(entry);
  entry.digest = extent.contents.get_digest();
  entry.block_count = static_cast<uint16_t>(extent.contents.get_block_count());
  const bool has_tombstones = !extent.contents.get_tombstones().empty();
  set_has_tombstones(directory, extent.key, entry, has_tombstones,
                     has_tombstones && keeps_tombstones(extent.key));
  const CollectableTombstones tombstones =
      entry.keeps_tombstones ? CollectableTombstones() : find_collectable_tombstones(extent);
  directory.min_tombstone_version =
      std::min(directory.min_tombstone_version, tombstones.min_version);
  update_summary(extent, entry, tombstones.entry_count);
  update_totals(directory, extent.key, entry, 1);
}

void ExtentCache::replace_slot(const DirectoryEntry& entry, uint32_t previous_slot,
                               uint32_t next_slot) {
  if (!entry.is_counted || previous_slot == next_slot) return;
  if (next_slot != kNoSlot) segments_.add_live_slot(next_slot);
  if (previous_slot != kNoSlot) segments_.remove_live_slot(previous_slot);
}

void ExtentCache::replace_page(const DirectoryEntry& entry, const PageLocation& previous_page,
                               const PageLocation& next_page) {
  for (size_t index = 0; index < kPageCopyCount; ++index) {
    replace_slot(entry, previous_page.slots[index], next_page.slots[index]);
  }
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

// The slots that a replayed operation has replaced may be free.
bool ExtentCache::keeps_overwritten_blocks(const BlockOperation& operation) const {
  return !is_block_erasure(operation.type) && operation.sequence > last_replayed_sequence_;
}

void ExtentCache::keep_overwritten_blocks(const CachedExtent& extent,
                                          const BlockOperation& operation) {
  if (!keeps_overwritten_blocks(operation)) return;
  for (uint32_t offset = 0; offset < operation.run.block_count; ++offset) {
    const uint32_t index = operation.run.first_index + offset;
    if (!extent.contents.get_bitmap().test(index)) continue;
    const BlockEntry entry = extent.contents.get_entry(index);
    if (entry.version >= operation.run.version) continue;
    overwritten_blocks_.add_block(
        {extent.key.get_address(index), entry.version, entry.slot, extent.directory->base_index});
  }
}

void ExtentCache::replace_versions(const CachedExtent& extent, uint32_t index,
                                   const VersionList& previous, const VersionList& next,
                                   const BlockOperation* operation) {
  const auto get_key = [](const BlockEntry& block) {
    return std::pair<WriteVersion, uint32_t>(+block.version, +block.slot);
  };
  const DirectoryEntry& entry = get_entry(extent);
  VersionList blocks;
  std::ranges::set_difference(next, previous, std::back_inserter(blocks), {}, get_key, get_key);
  for (const BlockEntry block : blocks) replace_slot(entry, kNoSlot, block.slot);
  blocks.clear();
  std::ranges::set_difference(previous, next, std::back_inserter(blocks), {}, get_key, get_key);
  for (const BlockEntry block : blocks) {
    if (operation != nullptr && keeps_overwritten_blocks(*operation) && block.has_data() &&
        block.version < operation->run.version) {
      overwritten_blocks_.add_block(
          {extent.key.get_address(index), block.version, block.slot, extent.directory->base_index});
    }
    replace_slot(entry, block.slot, kNoSlot);
  }
}

void ExtentCache::edit_versions(CachedExtent& extent, IndexRange range,
                                const BlockOperation* operation) {
  const SnapshotCuts cuts = get_cuts(extent.key);
  const bool keeps_only_cuts = is_purged(extent.key);
  std::vector<HistoryEntry> history;
  std::vector<HistoryEntry> changed_entries;  // Among the newest ones. They may be absent.
  VersionList previous;
  VersionList versions;
  for (uint32_t index = range.first_index; index < range.end_index; ++index) {
    const BlockEntry previous_newest = extent.contents.get_entry(index);
    list_versions(extent.get_history(), index, previous_newest, previous);
    versions = previous;
    if (operation != nullptr) apply_to_versions(*operation, index, versions);
    if (keeps_only_cuts) {
      std::erase_if(versions, [cuts](const BlockEntry& entry) {
        return !is_in_any_snapshot(entry.version, cuts);
      });
    }
    prune_versions(cuts, versions);
    if (versions != previous) {
      ++extent.change_count;
      replace_versions(extent, index, previous, versions, operation);
    }
    const BlockEntry newest = versions.empty() ? BlockEntry() : versions.back();
    if (newest != previous_newest) changed_entries.push_back({newest.version, newest.slot, index});
    for (size_t position = 0; position + 1 < versions.size(); ++position) {
      history.push_back({versions[position].version, versions[position].slot, index});
    }
  }
  edit_extent(extent, [&](const DirectoryEntry& /*entry*/) {
    if (extent.history == nullptr && !history.empty()) extent.history = std::make_unique<History>();
    if (extent.history != nullptr) extent.history->replace_entries(range, history);
    assign_newest_entries(changed_entries, extent.contents);
  });
}

void ExtentCache::prune_history(CachedExtent& extent) {
  if (has_unneeded_versions(extent, get_cuts(extent.key)) || is_purged(extent.key)) {
    edit_versions(extent, {}, nullptr);
  } else if (extent.get_history().empty()) {
    edit_extent(extent, [](const DirectoryEntry& /*entry*/) {});  // May drop the summary.
  }
  DirectoryEntry& entry = get_entry(extent);
  if (entry.has_summary && map_ != nullptr) {
    edit_summary(extent, entry).record.pruned_version = map_->version;
  }
}

void ExtentCache::collect_tombstones(CachedExtent& extent, WriteVersion floor) {
  // The replay has listed the extent without a map.
  if (keeps_tombstones(extent.key))
    return edit_extent(extent, [](const DirectoryEntry& /*entry*/) {});
  const std::vector<HistoryEntry> history = remove_history_tombstones(extent.get_history(), floor);
  if (history.size() != extent.get_history().size()) {
    ++extent.change_count;
    edit_extent(extent, [&](const DirectoryEntry& /*entry*/) {
      extent.history->replace_entries({}, history);
    });
  }
  ExpandedExtent entries = extent.contents.expand_entries();
  for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
    BlockEntry& entry = entries[index];
    if (!entry.has_data() && entry.version <= floor &&
        (extent.get_history({index, index + 1}).empty() ||
         !is_rule_enabled("pool.keep_tombstone_above_history"))) {
      entry = {};
    }
  }
  assign_entries(extent, entries);
}

void ExtentCache::apply_operation(CachedExtent& extent, const BlockOperation& operation) {
  ++extent.change_count;
  if (is_replaying_)
    last_replayed_sequence_ = std::max(last_replayed_sequence_, operation.sequence);
  if (!extent.is_resident) {
    if (!is_replaying_) extent.directory->deferred_keys.insert(extent.key);
    extent.deferred_operations.push_back(operation);
    extent.has_newest_entries = false;
    extent.needs_map |= operation.type == OperationType::kPutVersion ||
                        operation.type == OperationType::kDeleteVersion;
    return;
  }
  if (extent.history != nullptr || operation.type == OperationType::kEraseVersion ||
      !get_cuts(extent.key).empty()) {
    const uint32_t first_index = operation.run.first_index;
    return edit_versions(extent, {first_index, first_index + operation.run.block_count},
                         &operation);
  }
  keep_overwritten_blocks(extent, operation);
  if (is_put(operation.type) && extent.contents.get_tombstones().empty()) {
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

void ExtentCache::install_contents(CachedExtent& extent, Extent contents, HistoryEntries history) {
  edit_extent(extent, [&](const DirectoryEntry& /*entry*/) {
    extent.contents = std::move(contents);
    assign_history(extent, history);
    extent.is_resident = true;
  });
  finish_installation(extent);
}

void ExtentCache::install_restored_contents(CachedExtent& extent) {
  edit_extent(extent, [&](const DirectoryEntry& /*entry*/) { extent.is_resident = true; });
  finish_installation(extent);
}

void ExtentCache::finish_installation(CachedExtent& extent) {
  extent.has_newest_entries = extent.needs_map = false;
  extent.directory->deferred_keys.erase(extent.key);
  if (extent.directory->summaries.contains(extent.key) &&
      is_rule_enabled("pool.prune_loaded_history")) {
    prune_history(extent);
  }
  for (const BlockOperation& operation : std::exchange(extent.deferred_operations, {})) {
    apply_operation(extent, operation);
  }
}

void ExtentCache::clear_extent(CachedExtent& extent) {
  extent.deferred_operations.clear();
  has_leaked_slots_ |= !extent.is_resident && get_entry(extent).is_counted;
  if (!extent.is_resident) install_contents(extent, {});
  if (extent.history != nullptr) {
    const BlockOperation erasure{.run = {.version = UINT64_MAX}, .type = OperationType::kErase};
    edit_versions(extent, {}, &erasure);
  }
  assign_entries(extent, {});
  set_pages(extent, {});
}

void ExtentCache::set_pages(CachedExtent& extent, const PageLocation& page,
                            std::vector<HistoryPage> history_pages) {
  edit_extent(extent, [&](DirectoryEntry& entry) {
    replace_page(entry, std::exchange(entry.page, page), page);
    set_delta(*extent.directory, extent.key, entry, {});
    if (!entry.has_summary && history_pages.empty()) return;
    // Both lists may have the same page, whose count must not reach 0 in between.
    for (const HistoryPage& next : history_pages) replace_page(entry, {}, next.location);
    history_pages.swap(edit_summary(extent, entry).pages);
    for (const HistoryPage& previous : history_pages) replace_page(entry, previous.location, {});
  });
  extent.has_damaged_copy = extent.has_delta_base = false;
}

// The length limit falls to 0 over the last eighth of the memory, so the longest deltas go first.
bool ExtentCache::can_store_delta(const CachedExtent& extent) const {
  if (!extent.has_delta_base || extent.has_damaged_copy || get_entry(extent).has_summary ||
      !extent.get_history().empty()) {
    return false;
  }
  const uint64_t entry_count = extent.contents.get_changed_blocks().count_below(kBlocksPerExtent);
  const uint64_t memory = totals_.delta_size + entry_count * kEncodedHistoryEntrySize +
                          (totals_.delta_count + 1) * kDeltaOverhead;
  if (memory >= max_delta_memory_) return false;
  const uint64_t max_count =
      std::min<uint64_t>(kMaxDeltaEntryCount, 8 * kMaxDeltaEntryCount *
                                                  (max_delta_memory_ - memory) / max_delta_memory_);
  return entry_count <= max_count;
}

void ExtentCache::set_delta(ExtentDirectory& directory, const ExtentKey& key, DirectoryEntry& entry,
                            ByteSpan delta) {
  if (!entry.has_delta && delta.empty()) return;
  const auto position = directory.deltas.try_emplace(key).first;
  totals_.delta_count += (delta.empty() ? 0 : 1) - (entry.has_delta ? 1 : 0);
  totals_.delta_size += std::ssize(delta) - std::ssize(position->second);
  entry.has_delta = !delta.empty();
  if (entry.has_delta) {
    position->second = PageDelta(delta.begin(), delta.end());
  } else {
    directory.deltas.erase(position);
  }
}

void ExtentCache::count_slots(CachedExtent& extent) {
  DirectoryEntry& entry = get_entry(extent);
  if (entry.is_counted) return;
  entry.is_counted = true;
  for (const BlockEntry block : extent.contents.get_blocks()) segments_.add_live_slot(block.slot);
  for (const HistoryEntry& block : extent.get_history()) replace_slot(entry, kNoSlot, block.slot);
  replace_page(entry, {}, entry.page);
  if (const VersionSummary* summary = extent.directory->find_summary(extent.key, entry)) {
    for (const HistoryPage& page : summary->pages) replace_page(entry, {}, page.location);
  }
}

void ExtentCache::restore_page(ExtentDirectory& directory, DirectoryEntry& entry,
                               PageListing listing, uint64_t sequence) {
  const PageRecord& record = listing.record;
  const ExtentKey key = get_extent_key(record.address);
  update_totals(directory, key, entry, -1);
  entry.digest = record.digest;
  entry.page = record.page;
  set_delta(directory, key, entry, {});
  entry.block_count = record.block_count;
  set_has_tombstones(directory, key, entry, record.has_tombstones != 0);
  if (entry.has_tombstones) directory.min_tombstone_version = 1;
  erase_summary(directory, key, entry);
  entry.has_summary = listing.summary.has_value();
  if (listing.summary) directory.summaries.emplace(key, std::move(*listing.summary));
  update_totals(directory, key, entry, 1);
  if (entry.cached == nullptr) return;
  entry.cached->contents = {};
  entry.cached->history.reset();
  erase_deferred_operations(*entry.cached, sequence);
  if (entry.cached->deferred_operations.empty()) entry.cached.reset();
}

// The contents are installed when the replay ends, or else by the first load with a map.
void ExtentCache::restore_inline(CachedExtent& extent, Extent contents, HistoryEntries history,
                                 uint64_t sequence) {
  edit_extent(extent, [&](DirectoryEntry& entry) {
    extent.contents = std::move(contents);
    assign_history(extent, history);
    extent.is_resident = false;
    entry.page = {};
    set_delta(*extent.directory, extent.key, entry, {});
    erase_summary(*extent.directory, extent.key, entry);
  });
  erase_deferred_operations(extent, sequence);
  ++extent.change_count;
}

// A quarter of the cache stays clean, so that a read does not wait for a write.
std::vector<CachedExtent*> ExtentCache::list_writeback_extents(size_t max_count) const {
  std::vector<CachedExtent*> extents;
  size_t page_count = 0;
  for (CachedExtent* extent : dirty_queue_) {
    const bool is_excess = dirty_page_count_ - page_count > capacity_ * 3 / 4;
    if (page_count >= max_count || (!is_excess && !extent->has_damaged_copy)) break;
    extents.push_back(extent);
    page_count += extent->get_page_count();
  }
  return extents;
}

bool ExtentCache::evict_extents(size_t max_count) {
  while (!clean_queue_.empty() && clean_page_count_ + dirty_page_count_ > capacity_) {
    if (max_count-- == 0) return false;
    record_probe("pool.evict_page");
    clean_page_count_ -= clean_queue_.front()->get_page_count();
    get_entry(*clean_queue_.front()).cached.reset();
    clean_queue_.pop_front();
  }
  return true;
}

}  // namespace symblock::pool
