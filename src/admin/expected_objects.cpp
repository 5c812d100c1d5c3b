#include "admin/expected_objects.hpp"

#include <array>
#include <cerrno>

#include "map/administrators.hpp"
#include "map/schedule_transitions.hpp"
#include "map/snapshot_names.hpp"

namespace symblock {
namespace {

// Indexed by ObjectKind.
constexpr std::array<std::string_view, 5> kObjectKindNames{"volume", "snapshot", "host", "schedule",
                                                           "administrator"};

// Returns 0 if no object of `kind` has `name`, or if `kind` is unknown.
uint64_t find_object_id(const ClusterMap& map, ObjectKind kind, const std::string& name) {
  const auto get_id = [](const auto* entry) -> uint64_t {
    return entry != nullptr ? entry->id : 0;
  };
  switch (kind) {
    case ObjectKind::kVolume:
      return get_id(map.find_volume(name));
    case ObjectKind::kSnapshot: {
      const auto entries = get_named_snapshots(VolumeView(map, ""), {&name, 1});
      return entries ? entries->front().snapshot->id : 0;
    }
    case ObjectKind::kHost:
      return get_id(map.find_host(name));
    case ObjectKind::kSchedule:
      return get_schedule(map, name).value_or(Schedule()).id;
    case ObjectKind::kAdministrator:
      return get_id(find_administrator(map, name));
  }
  return 0;
}

}  // namespace

void expect_current_object(const ClusterMap& map, ObjectKind kind, const std::string& name,
                           AdminRequest& request) {
  if (const uint64_t id = find_object_id(map, kind, name); id != 0) {
    request.expected_objects.push_back({kind, name, id});
  }
}

Result<void> check_expected_objects(const ClusterMap& map,
                                    std::span<const ExpectedObject> objects) {
  for (const auto& [kind, name, expected_id] : objects) {
    const uint64_t id = find_object_id(map, kind, name);
    if (id == 0 || id == expected_id) continue;
    return make_error(ECANCELED, "{} {:?} was replaced: it now has ID {} instead of {}",
                      kObjectKindNames.at(static_cast<size_t>(kind)), name, id, expected_id);
  }
  return {};
}

}  // namespace symblock
