// The steps of a deletion that must not lose data. A sealed volume cannot be opened, and its writes
// wait. So a check that follows the seal's fence holds until the deletion commits, however late.
#pragma once

#include <span>
#include <string>

#include "map/map_editor.hpp"

namespace symblock {

// The edited version becomes the seal_version of the volumes, and replaces an earlier seal. Fails
// with EBUSY, and edits nothing, if one has an NBD connection and `allows_attached` is false.
Result<void> seal_volumes(MapEditor& editor, std::span<const std::string> names,
                          bool allows_attached = false);

// Unseals those of `ids` whose seal_version is at most `seal_version`.
void unseal_volumes(MapEditor& editor, std::span<const VolumeId> ids, MapVersion seal_version);

// Succeeds if every volume still has `seal_version`, and passes the check of seal_volumes.
Result<void> check_volumes_sealed(const ClusterMap& map, std::span<const std::string> names,
                                  MapVersion seal_version, bool allows_attached = false);

}  // namespace symblock
