#include "pool/block_versions.hpp"

#include <ranges>

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

// Calls `visit` with the entries of each block of `history`, and the end of its collectable ones.
void for_each_block_history(HistoryEntries history, const auto& visit) {
  const auto is_kept = [](const HistoryEntry& entry) {
    return entry.slot != kNoSlot || !is_rule_enabled("pool.collect_history_tombstones");
  };
  while (!history.empty()) {
    const uint32_t index = history.front().index;
    const HistoryEntries entries = select_entries(history, {index, index + 1});
    visit(entries, std::ranges::find_if(entries, is_kept));
    history = history.subspan(entries.size());
  }
}

}  // namespace

void list_versions(HistoryEntries history, uint32_t index, BlockEntry newest_entry,
                   VersionList& versions) {
  versions.clear();
  for (const HistoryEntry& entry : select_entries(history, {index, index + 1})) {
    versions.push_back(entry.get_block_entry());
  }
  if (newest_entry.version != 0) versions.push_back(newest_entry);
}

void apply_to_versions(const BlockOperation& operation, uint32_t index, VersionList& versions) {
  const BlockRun& run = operation.run;
  const auto position = std::ranges::partition_point(
      versions, [&](const BlockEntry& entry) { return entry.version < run.version; });
  const bool is_present = position != versions.end() && position->version == run.version;
  if (is_block_erasure(operation.type)) {
    versions.erase(operation.type == OperationType::kErase ? versions.begin() : position,
                   is_present ? position + 1 : position);
    return;
  }
  const BlockEntry entry{run.version,
                         is_put(operation.type) ? run.slot + index - run.first_index : kNoSlot};
  if (is_present) {
    // An equal version is the same block in a newer slot.
    if (position->has_data()) *position = entry;
  } else if (position == versions.end() || is_rule_enabled("pool.insert_late_version")) {
    versions.insert(position, entry);
  }
}

void prune_versions(SnapshotCuts cuts, VersionList& versions) {
  if (versions.empty()) return;
  // Each comparison is with the next entry that stays, so at most one stays for each cut.
  size_t first_kept = versions.size() - 1;
  for (size_t position = first_kept; position-- > 0;) {
    if (is_retained(versions[position].version, versions[first_kept].version, cuts)) {
      versions[--first_kept] = versions[position];
    }
  }
  versions.erase(versions.begin(), versions.begin() + static_cast<ptrdiff_t>(first_kept));
}

BlockEntry find_version(const CachedExtent* extent, uint32_t index, WriteVersion min_version) {
  if (extent == nullptr) return {};
  const HistoryEntries history = extent->get_history({index, index + 1});
  const auto entry = std::ranges::lower_bound(history, min_version, {}, &HistoryEntry::version);
  if (entry != history.end()) return entry->get_block_entry();
  const BlockEntry newest_entry = extent->contents.get_entry(index);
  return newest_entry.version >= min_version ? newest_entry : BlockEntry();
}

BlockEntry find_snapshot_entry(const CachedExtent* extent, uint32_t index, SnapshotCut cut) {
  if (extent == nullptr) return {};
  const BlockEntry newest_entry = extent->contents.get_entry(index);
  if (is_in_snapshot(newest_entry.version, cut)) return newest_entry;
  for (const HistoryEntry& entry : std::views::reverse(extent->get_history({index, index + 1}))) {
    if (is_in_snapshot(entry.version, cut)) return entry.get_block_entry();
  }
  return {};
}

bool is_allocating_put(const CachedExtent* extent, uint32_t index, WriteVersion version,
                       SnapshotCuts cuts) {
  if (extent == nullptr) return true;
  if (cuts.empty() || !is_rule_enabled("pool.count_shared_overwrite")) {
    return !extent->contents.get_bitmap().test(index);
  }
  VersionList versions;
  list_versions(extent->get_history(), index, extent->contents.get_entry(index), versions);
  const auto previous_count = std::ranges::count_if(versions, &BlockEntry::has_data);
  const BlockRun run{version, 0, static_cast<uint16_t>(index), 1};
  apply_to_versions({.run = run, .type = OperationType::kPut}, index, versions);
  prune_versions(cuts, versions);
  return std::ranges::count_if(versions, &BlockEntry::has_data) > previous_count;
}

bool has_unneeded_versions(const CachedExtent& extent, SnapshotCuts cuts) {
  const HistoryEntries history = extent.get_history();
  for (auto entry = history.begin(); entry != history.end(); ++entry) {
    const bool is_last = entry + 1 == history.end() || entry[1].index != entry->index;
    const WriteVersion next_version =
        is_last ? extent.contents.get_entry(entry->index).version : entry[1].version;
    if (!is_retained(entry->version, next_version, cuts)) return true;
  }
  return false;
}

CollectableTombstones find_collectable_tombstones(const CachedExtent& extent) {
  CollectableTombstones tombstones;
  if (extent.contents.get_tombstones().empty()) return tombstones;
  const auto add_entries = [&](WriteVersion min_version, ptrdiff_t count) {
    tombstones.min_version = std::min(tombstones.min_version, min_version);
    tombstones.entry_count += static_cast<uint32_t>(count);
  };
  BlockBitmap kept_blocks;
  for_each_block_history(extent.get_history(), [&](HistoryEntries entries, auto first_kept) {
    if (first_kept != entries.begin()) {
      add_entries(entries.front().version, first_kept - entries.begin());
    }
    if (first_kept != entries.end() && is_rule_enabled("pool.keep_tombstone_above_history")) {
      kept_blocks.set(entries.front().index);
    }
  });
  for (const BlockRun& run : extent.contents.get_tombstones()) {
    const uint32_t kept_count = kept_blocks.count_below(run.first_index + run.block_count) -
                                kept_blocks.count_below(run.first_index);
    if (kept_count != run.block_count) add_entries(run.version, 1);
  }
  return tombstones;
}

std::vector<HistoryEntry> remove_history_tombstones(HistoryEntries history, WriteVersion floor) {
  std::vector<HistoryEntry> kept_entries;
  for_each_block_history(history, [&](HistoryEntries entries, auto first_kept) {
    const auto first =
        std::ranges::upper_bound(entries.begin(), first_kept, floor, {}, &HistoryEntry::version);
    kept_entries.insert(kept_entries.end(), first, entries.end());
  });
  return kept_entries;
}

void assign_newest_entries(std::span<const HistoryEntry> entries, Extent& contents) {
  if (entries.empty()) return;
  if (contents.get_tombstones().empty() &&
      std::ranges::find(entries, kNoSlot, &HistoryEntry::slot) == entries.end()) {
    for (const HistoryEntry& entry : entries)
      contents.set_block(entry.index, entry.get_block_entry());
    return;
  }
  ExpandedExtent all_entries = contents.expand_entries();
  for (const HistoryEntry& entry : entries) all_entries[entry.index] = entry.get_block_entry();
  contents.assign_entries(all_entries);
}

}  // namespace symblock::pool
