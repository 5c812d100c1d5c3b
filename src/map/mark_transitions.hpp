// Changes to the volumes' dirty marks and policies. docs/protocol.md describes the marks.
#pragma once

#include <span>
#include <string>

#include "map/map_editor.hpp"

namespace symblock {

// Whether a plain write to `volume` asks for its mark.
constexpr bool needs_mark(const Volume& volume) {
  return volume.policy != WritePolicy::kWriteThrough && volume.mark != DirtyMark::kSet;
}

// Whether the homes must store `volume` in the pool, so that its mark can be cleared. A lost volume
// keeps its mark, which is the record that the loss affects it.
bool is_awaiting_destage(const ClusterMap& map, const Volume& volume);

// Each skips the volumes that do not exist or whose mark cannot change.
void set_marks(MapEditor& editor, std::span<const VolumeId> ids);
void begin_clearing_marks(MapEditor& editor, std::span<const VolumeId> ids);
// Requires that, for every key, a home has stored all volumes that were awaiting destage in some
// map version from `stored_version` on.
void finish_clearing_marks(MapEditor& editor, MapVersion stored_version);

// Edits nothing if it returns an error.
Result<void> set_volume_policy(MapEditor& editor, std::span<const std::string> names,
                               WritePolicy policy);

}  // namespace symblock
