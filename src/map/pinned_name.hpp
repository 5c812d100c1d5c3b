// An export name of the form VOLUME.pin-TAG~ID.VERSION. It reaches only the volume with that ID and
// tag (map/volume_tag.hpp), even after a rename, and stands for a client that has had it open since
// that map version.
//
// Release 0.4.0 prints names without a tag, and its servers ignore all that precedes the '~'. The
// controllers check the tag for them, when they record the attachment.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "map/map_editor.hpp"

namespace symblock {

inline constexpr char kPinSeparator = '~';  // No volume name contains it.

struct PinnedName {
  VolumeId volume_id = 0;
  MapVersion version = 0;
};

// Whether `name`, which an export has been opened by, is a pinned one.
constexpr bool is_pinned_name(std::string_view name) {
  return name.find(kPinSeparator) != std::string_view::npos;
}

std::string format_pinned_name(const ClusterMap& map, const Volume& volume, MapVersion version);
// Returns nothing unless this cluster may have issued `name`, for a volume that `map` still has.
std::optional<PinnedName> parse_pinned_name(const ClusterMap& map, std::string_view name);
// Admits the name without a tag that a command of release 0.4.0 prints for the editor's version.
void record_untagged_pin(MapEditor& editor, VolumeId volume_id);

}  // namespace symblock
