// Changes to the losses that affect a volume. map/data_loss.hpp interprets them.
#pragma once

#include <span>
#include <string>

#include "map/map_editor.hpp"

namespace symblock {

// If the version under edit declares or accepts a loss, exempts the volumes that have no block in a
// lost range. Call it after the version's last transition.
void exempt_unaffected_volumes(MapEditor& editor);

// Brings the volumes online in the slices that had been lost by `known_version`, the map version
// that the operator saw. Edits nothing if it returns an error.
Result<void> accept_loss(MapEditor& editor, std::span<const std::string> names,
                         MapVersion known_version);

}  // namespace symblock
