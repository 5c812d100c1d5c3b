// Makes a flush fail for a write that was damaged in every cache. The map has the fact, so it
// outlasts the block's destage, moves and restarts.
#pragma once

#include <cerrno>

#include "map/map_editor.hpp"

namespace symblock {

// With `is_reported` false, records that a home has found such a write at `known_version`. With
// true, fails the flushes that have been submitted by then, and lets later ones succeed.
inline Transition make_damage_transition(VolumeId volume_id, MapVersion known_version,
                                         bool is_reported) {
  return [=](MapEditor& editor) -> Result<void> {
    const Volume* known = editor.get_map().find_volume(volume_id);
    if (known == nullptr || known->damage_version > known_version) {
      return make_error(ESTALE, "volume {} has changed since map version {}", volume_id,
                        known_version);
    }
    Volume volume = *known;
    volume.has_unreported_damage = !is_reported;
    volume.damage_version = editor.get_map().version;
    editor.put_volume(volume);
    return {};
  };
}

}  // namespace symblock
