#include "map/mark_transitions.hpp"

#include <vector>

#include "base/test_hooks.hpp"
#include "map/catalog_transitions.hpp"
#include "map/data_loss.hpp"
#include "map/interim_homes.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

Volume change_mark(Volume volume, DirtyMark mark, MapVersion version) {
  if (volume.mark == DirtyMark::kClear) volume.marked_version = version;
  if (mark == DirtyMark::kClearing) volume.clearing_version = version;
  volume.mark = mark;
  return volume;
}

}  // namespace

bool is_awaiting_destage(const ClusterMap& map, const Volume& volume) {
  return volume.mark == DirtyMark::kClearing &&
         (!has_unaccepted_loss(map, volume) || !is_rule_enabled("map.lost_volume_keeps_mark"));
}

void set_marks(MapEditor& editor, std::span<const VolumeId> ids) {
  const ClusterMap& map = editor.get_map();
  // Such a loss would affect a volume that is marked now, though it has no data in those caches.
  const bool defers_new_marks =
      !ids.empty() && is_loss_undecided(map) && is_rule_enabled("map.defer_marks_during_outage");
  for (const VolumeId id : ids) {
    const Volume* volume = map.find_volume(id);
    if (volume == nullptr || !needs_mark(*volume)) continue;
    if (volume->mark == DirtyMark::kClear && defers_new_marks) continue;
    record_probe(volume->mark == DirtyMark::kClear ? "map.mark_set" : "map.clearing_cancelled");
    editor.put_volume(change_mark(*volume, DirtyMark::kSet, map.version));
  }
}

void begin_clearing_marks(MapEditor& editor, std::span<const VolumeId> ids) {
  const ClusterMap& map = editor.get_map();
  for (const VolumeId id : ids) {
    const Volume* volume = map.find_volume(id);
    if (volume == nullptr || volume->mark != DirtyMark::kSet) continue;
    editor.put_volume(change_mark(*volume, DirtyMark::kClearing, map.version));
  }
}

void finish_clearing_marks(MapEditor& editor, MapVersion stored_version) {
  const ClusterMap& map = editor.get_map();
  std::vector<Volume> volumes;
  for (const auto& [id, volume] : *map.volumes) {
    if (is_awaiting_destage(map, volume) && volume.clearing_version <= stored_version) {
      record_probe("map.mark_cleared");
      volumes.push_back(change_mark(volume, DirtyMark::kClear, map.version));
    }
  }
  if (volumes.empty()) return;
  for (const Volume& volume : volumes) editor.put_volume(volume);
  // An interim home has not loaded these volumes' locks and intents.
  for (const RoutingKey key : editor.select_slices(has_interim_home)) {
    remove_interim_home(editor, key);
  }
}

Result<void> set_volume_policy(MapEditor& editor, std::span<const std::string> names,
                               WritePolicy policy) {
  const ClusterMap& map = editor.get_map();
  return get_volumes(map, names).and_then([&](std::vector<Volume> volumes) -> Result<void> {
    for (Volume& volume : volumes) {
      volume.policy = policy;
      volume.policy_version = map.version;
      if (policy == WritePolicy::kWriteThrough && volume.mark == DirtyMark::kSet) {
        volume = change_mark(volume, DirtyMark::kClearing, map.version);
      }
      if (auto result = check_volume(volume); !result) return result;
    }
    for (const Volume& volume : volumes) editor.put_volume(volume);
    return {};
  });
}

}  // namespace symblock
