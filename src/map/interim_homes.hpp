// Serves a dirty slice whose only cached copy is on a controller that is down. The pool has every
// acknowledged write of the volumes with a clear dirty mark, so an interim home loads the slice
// from there and writes through. The other volumes' requests wait for the copy (docs/protocol.md).
#pragma once

#include "map/data_loss.hpp"
#include "map/map_editor.hpp"

namespace symblock {

inline bool has_interim_home(const Slice& slice) {
  return slice.interim_version != 0 && slice.home && !slice.is_recovering;
}

// Whether the pool may lack data of `volume` in a slice with this Slice::interim_version.
constexpr bool needs_retained_copy(MapVersion interim_version, const Volume& volume) {
  return interim_version > get_last_clear_version(volume);
}

// Whether the home of `slice` is an interim one that serves no request of the volume.
inline bool is_volume_withheld(const ClusterMap& map, const Slice& slice, VolumeId volume_id) {
  if (!has_interim_home(slice)) [[likely]]
    return false;
  const Volume* volume = map.find_volume(volume_id);
  return volume == nullptr || needs_retained_copy(slice.interim_version, *volume);
}

// Whether `slice` has a home that has all of its acknowledged writes.
inline bool has_complete_home(const Slice& slice) { return slice.home && !has_interim_home(slice); }

// Whether `slice` waits for one retained copy on a controller that is down, and its former home and
// mirror cannot both be serving (map/witnesses.hpp).
bool awaits_absent_copy(const ClusterMap& map, const Slice& slice);

// Returns the highest Slice::interim_version at which no volume needs a retained copy.
MapVersion get_oldest_marked_version(const ClusterMap& map);

// Removes the interim home of the slice that contains `key`, if it has one. It has no dirty data.
void remove_interim_home(MapEditor& editor, RoutingKey key);

// Leaves a dirty slice without a complete home clean, and with no copy.
void reset_to_clean(Slice& slice);

}  // namespace symblock
