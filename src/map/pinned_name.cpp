#include "map/pinned_name.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <utility>

#include "map/map_check.hpp"

namespace symblock {

std::string format_pinned_name(const Volume& volume, MapVersion version) {
  return fmt::format("{}{}{}.{}", volume.name, kPinSeparator, volume.id, version);
}

std::optional<PinnedName> parse_pinned_name(const ClusterMap& map, std::string_view name) {
  using Parts = std::pair<std::string, std::string>;
  const Parts parts = absl::StrSplit(std::string(name), kPinSeparator);
  const Parts numbers = absl::StrSplit(parts.second, '.');
  Volume volume{.name = parts.first};
  MapVersion version = 0;
  if (!check_name(volume.name, "volume") || !absl::SimpleAtoi(numbers.first, &volume.id) ||
      !absl::SimpleAtoi(numbers.second, &version) || version == 0 || version > map.version ||
      format_pinned_name(volume, version) != name) {
    return std::nullopt;
  }
  return PinnedName{volume.id, version};
}

}  // namespace symblock
