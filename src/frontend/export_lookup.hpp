#pragma once

#include <string_view>

#include "map/volume_access.hpp"

namespace symblock {

// Returns the volume that the export `name` denotes for the view's host. While the host has an
// attachment of that name, that is the attachment's volume, even after a rename. A pinned name
// denotes the volume with its ID.
Result<const Volume*> find_export(const VolumeView& view, std::string_view name);

}  // namespace symblock
