#pragma once

#include <string_view>

#include "map/snapshot_names.hpp"

namespace symblock {

// Returns what the export `name` denotes for the view's host. The snapshot is null for a volume.
// While the host has an attachment of that name, that is the attachment's volume or snapshot, even
// after a rename. A pinned name denotes the volume with its ID.
Result<VolumeSnapshot> find_export(const VolumeView& view, std::string_view name);

}  // namespace symblock
