#include "map/pinned_name.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "map/map_check.hpp"
#include "map/volume_tag.hpp"

namespace symblock {
namespace {

constexpr std::string_view kTagPrefix = ".pin-";
constexpr size_t kTagDigitCount = 12;
constexpr size_t kTagSize = kTagPrefix.size() + kTagDigitCount;

std::string format_tag(const ClusterMap& map, const Volume& volume) {
  const uint64_t tag = get_volume_tag(map, volume) & ((uint64_t{1} << (4 * kTagDigitCount)) - 1);
  return fmt::format("{}{:0{}x}", kTagPrefix, tag, kTagDigitCount);
}

bool has_tag(std::string_view label) {
  if (label.size() <= kTagSize) return false;
  const std::string_view tag = label.substr(label.size() - kTagSize);
  return tag.starts_with(kTagPrefix) &&
         std::ranges::all_of(tag.substr(kTagPrefix.size()), absl::ascii_isxdigit);
}

bool may_have_issued_untagged_name(const ClusterMap& map, const Volume& volume,
                                   MapVersion version) {
  return map.settings.cluster_version < kClusterVersion5 ||
         version <= volume.untagged_pin_version ||
         (precedes_volume_tags(map, volume) && version <= map.settings.upgrade_5_version);
}

std::string join_pinned_name(std::string_view label, const PinnedName& pin) {
  return fmt::format("{}{}{}.{}", label, kPinSeparator, pin.volume_id, pin.version);
}

}  // namespace

std::string format_pinned_name(const ClusterMap& map, const Volume& volume, MapVersion version) {
  return join_pinned_name(volume.name.substr(0, kMaxNameSize - kTagSize) + format_tag(map, volume),
                          {volume.id, version});
}

std::optional<PinnedName> parse_pinned_name(const ClusterMap& map, std::string_view name) {
  using Parts = std::pair<std::string, std::string>;
  const Parts parts = absl::StrSplit(std::string(name), kPinSeparator);
  const Parts numbers = absl::StrSplit(parts.second, '.');
  const std::string& label = parts.first;
  PinnedName pin;
  if (!check_name(label, "volume") || !absl::SimpleAtoi(numbers.first, &pin.volume_id) ||
      !absl::SimpleAtoi(numbers.second, &pin.version) || pin.version == 0 ||
      pin.version > map.version || join_pinned_name(label, pin) != name) {
    return std::nullopt;
  }
  const Volume* volume = map.find_volume(pin.volume_id);
  if (volume == nullptr) return std::nullopt;
  const bool is_own = has_tag(label) ? label.ends_with(format_tag(map, *volume))
                                     : may_have_issued_untagged_name(map, *volume, pin.version);
  return is_own ? std::optional(pin) : std::nullopt;
}

void record_untagged_pin(MapEditor& editor, VolumeId volume_id) {
  const Volume* found = editor.get_map().find_live_volume(volume_id);
  if (found == nullptr || editor.get_map().settings.cluster_version < kClusterVersion5) return;
  Volume volume = *found;
  volume.untagged_pin_version = editor.get_map().version;
  editor.put_volume(volume);
}

}  // namespace symblock
