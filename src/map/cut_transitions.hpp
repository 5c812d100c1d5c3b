// The steps that give snapshots their instant and make them durable (docs/protocol.md). One cut is
// in progress at a time. It is named by its prepare_version, and has each volume at most once.
#pragma once

#include <set>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

// Returns the snapshots of the cut in progress, which differ only in names and volumes.
std::vector<const Snapshot*> list_cut_snapshots(const ClusterMap& map);

// Whether every slice has a home that can take part in a cut.
bool are_all_slices_served(const ClusterMap& map);
// Whether a request waits, no cut is in progress, and are_all_slices_served holds.
bool can_begin_cut(const ClusterMap& map);
// If so, begins a cut of the requests that have waited longest.
void begin_cut(MapEditor& editor);

// Takes the next step, if the homes of `reported_version` have finished the current one. Returns
// whether it did.
bool advance_cut(MapEditor& editor, MapVersion reported_version);

// Makes the snapshots of that cut wait again. Returns false if it is no longer in progress.
bool abort_cut(MapEditor& editor, MapVersion prepare_version);

// Returns the oldest close_version among the cached snapshots, or 0 if there are none.
MapVersion find_oldest_cached_version(const ClusterMap& map);
// The pool has every block from before `close_version`.
void mark_snapshots_durable(MapEditor& editor, MapVersion close_version);

constexpr bool is_awaiting_flush(const Volume& volume) {
  return volume.flush_version > volume.durable_version;
}
// The homes of `reported_version` have destaged the volumes that awaited a flush in it.
void finish_snapshot_flushes(MapEditor& editor, MapVersion reported_version);

void raise_prune_versions(MapEditor& editor, const std::set<VolumeId>& ids);

// Runs at the end of each version's edits, after exempt_unaffected_volumes. Aborts a cut whose
// arbiter the version evicts, and removes volumes from the snapshots that its losses destroy.
void apply_failures_to_snapshots(MapEditor& editor);

}  // namespace symblock
