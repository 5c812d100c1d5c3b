// The entries of one block, which are its history and then its newest entry.
#pragma once

#include "pool/extent_directory.hpp"

namespace symblock::pool {

using VersionList = std::vector<BlockEntry>;  // Ascending by version.

// Replaces the contents of `versions`. `newest_entry` may be absent.
void list_versions(HistoryEntries history, uint32_t index, BlockEntry newest_entry,
                   VersionList& versions);
// Applies `operation` to the block `index` of its run.
void apply_to_versions(const BlockOperation& operation, uint32_t index, VersionList& versions);
// Keeps the newest entry, and the newest one of each snapshot.
void prune_versions(SnapshotCuts cuts, VersionList& versions);
// Replaces the newest entries of some blocks. An entry may be absent.
void assign_newest_entries(std::span<const HistoryEntry> entries, Extent& contents);

// The rest requires a resident extent. A null one is empty.

// Returns the block's lowest entry from `min_version` on, which may be absent.
BlockEntry find_version(const CachedExtent* extent, uint32_t index, WriteVersion min_version);
// Returns the entry that the snapshot reads, which may be absent.
BlockEntry find_snapshot_entry(const CachedExtent* extent, uint32_t index, SnapshotCut cut);
// Whether a put of `version` would raise the number of stored blocks.
bool is_allocating_put(const CachedExtent* extent, uint32_t index, WriteVersion version,
                       SnapshotCuts cuts);
// Whether prune_versions would change any block.
bool has_unneeded_versions(const CachedExtent& extent, SnapshotCuts cuts);
// A tombstone is collectable unless its block has older data, which it hides. The version floor
// must still pass it.
struct CollectableTombstones {
  WriteVersion min_version = UINT64_MAX;
  uint32_t entry_count = 0;  // Runs among the newest entries, and entries of the history.
};
// Returns none unless a newest entry is a tombstone, because the sweeper visits no other extent.
CollectableTombstones find_collectable_tombstones(const CachedExtent& extent);
// Returns the history without its collectable tombstones up to `floor`.
std::vector<HistoryEntry> remove_history_tombstones(HistoryEntries history, WriteVersion floor);

}  // namespace symblock::pool
