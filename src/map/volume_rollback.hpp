// The steps of a volume's rollback to a snapshot. The first fails every handle, closes the volume,
// and requests a snapshot of the discarded contents. That one has every write that can still take
// effect, so the command copies the blocks in which the two snapshots differ, and reopens the
// volume. Each step edits nothing if it returns an error.
#pragma once

#include <map>
#include <span>
#include <string>

#include "map/map_editor.hpp"
#include "map/snapshot_names.hpp"

namespace symblock {

// Returns the name of the snapshot of the discarded contents.
std::string format_discarded_snapshot_name(MapVersion rollback_version);

// Whether the volume's newest attempt has taken `snapshot`, and nobody holds it.
bool is_discarded_snapshot(const ClusterMap& map, const Snapshot& snapshot, VolumeId id);

// Whether the pool may have lost blocks of the volume's snapshot with that cut.
bool has_pool_loss_since(const ClusterMap& map, const Volume& volume, MapVersion cut_version);

// The new Volume::rollback_cut_version of each volume.
using KeptCuts = std::map<VolumeId, MapVersion>;

struct ClosingOptions {
  MapVersion known_version = 0;  // The map version that the sender has examined.
  bool allows_attached = false;
  uint64_t creation_time = 0;
};

// The part of begin_rollback that replication shares. The volumes exist and are not deleted.
Result<SnapshotId> close_volumes(MapEditor& editor, const KeptCuts& kept_cuts,
                                 const ClosingOptions& options);

// The checks of begin_rollback that do not concern durability or clients.
Result<void> check_rollback_targets(const ClusterMap& map, std::span<const VolumeSnapshot> targets);

struct RollbackRequest {
  std::span<const std::string> names;  // As in map/snapshot_transitions.hpp.
  std::span<const SnapshotId> ids;
  MapVersion known_version = 0;  // The map version that the sender has examined.
  bool allows_attached = false;
  uint64_t creation_time = 0;
};

// Accepts any loss of caches, and replaces an earlier attempt. Returns the new snapshot's ID.
Result<SnapshotId> begin_rollback(MapEditor& editor, const RollbackRequest& request);

// Fails with ECANCELED unless each volume is closed by an attempt up to `rollback_version`.
Result<void> finish_rollback(MapEditor& editor, std::span<const VolumeId> ids,
                             MapVersion rollback_version);

}  // namespace symblock
