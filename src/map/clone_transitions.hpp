// The creation of clones. Their deletion is that of any volume.
#pragma once

#include <span>
#include <string>

#include "map/map_editor.hpp"

namespace symblock {

// Creates the volumes `names` from the durable snapshot `snapshot_name`, which is VOLUME@NAME, with
// its size and its volume's policy. `ids` may have the ID that the snapshot must still have.
// Returns the first of the consecutive IDs of the new volumes. Edits nothing after an error.
Result<VolumeId> create_clones(MapEditor& editor, const std::string& snapshot_name,
                               std::span<const SnapshotId> ids, std::span<const std::string> names);

}  // namespace symblock
