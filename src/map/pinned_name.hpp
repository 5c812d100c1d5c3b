// An export name of the form VOLUME~ID.VERSION. It reaches only the volume with that ID, even after
// a rename, and stands for a client that has had it open since that map version.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "map/cluster_map.hpp"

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

std::string format_pinned_name(const Volume& volume, MapVersion version);
// Returns nothing unless format_pinned_name could have returned `name` by the version of `map`.
std::optional<PinnedName> parse_pinned_name(const ClusterMap& map, std::string_view name);

}  // namespace symblock
