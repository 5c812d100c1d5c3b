// The changes of snapshots that users request. Each edits nothing if it returns an error. `names`
// are VOLUME@NAME. Element i of `ids`, if it exists, is the ID that snapshot i must still have.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "map/map_editor.hpp"
#include "map/snapshot_names.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {

// Also fails, with ECANCELED, if a name has passed to another snapshot.
Result<std::vector<VolumeSnapshot>> get_current_snapshots(const VolumeView& view,
                                                          std::span<const std::string> names,
                                                          std::span<const SnapshotId> ids);

// The name of each volume's new snapshot.
using RequestedNames = std::map<VolumeId, std::string_view>;
// The two steps of create_snapshots that follow the checks of the volumes. The limits do not count
// the members for which `is_removed` is true.
Result<void> check_new_snapshots(
    const ClusterMap& map, const RequestedNames& requested_names, size_t new_snapshot_count,
    const std::function<bool(const Snapshot&, VolumeId)>& is_removed = {});
SnapshotId add_waiting_snapshots(MapEditor& editor, const RequestedNames& requested_names,
                                 uint64_t creation_time);

// Adds snapshots that wait for their cut (map/cut_transitions.hpp), and returns their first_id. An
// empty `host_name` stands for an administrator.
Result<SnapshotId> create_snapshots(MapEditor& editor, std::string_view host_name,
                                    std::span<const std::string> names, uint64_t creation_time);

// Sets the flush_version of the volumes whose snapshots are not durable.
Result<void> flush_snapshots(MapEditor& editor, std::string_view host_name,
                             std::span<const std::string> names, std::span<const SnapshotId> ids);

// Fails with ETXTBSY if the snapshot is held.
Result<void> check_snapshot_released(const VolumeSnapshot& entry);
// Fails if one is held or the target of a rollback, and with EBUSY if one has an NBD connection and
// `allows_attached` is false.
Result<void> delete_snapshots(MapEditor& editor, std::span<const std::string> names,
                              std::span<const SnapshotId> ids, bool allows_attached);

Result<void> set_snapshots_held(MapEditor& editor, std::span<const std::string> names,
                                std::span<const SnapshotId> ids, bool is_held);

// Fails with ETXTBSY if one of the volumes has a held snapshot, and with ENOTEMPTY if it has any
// and `includes_snapshots` is false. Ignores the names that no volume has.
Result<void> check_snapshots_deletable(const ClusterMap& map,
                                       std::span<const std::string> volume_names,
                                       bool includes_snapshots);

// Removes each volume from the snapshots for which `is_removed` holds, and has the pool drop the
// versions that only those needed.
void remove_snapshot_volumes(MapEditor& editor, const MemberPredicate& is_removed);

}  // namespace symblock
