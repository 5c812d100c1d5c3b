#include "map/snapshot_table.hpp"

#include <cerrno>

#include "map/map_check.hpp"

namespace symblock {
namespace {

std::optional<SnapshotCut> get_snapshot_cut(const Snapshot* snapshot) {
  if (snapshot == nullptr || snapshot->cut_version == 0) return std::nullopt;
  return SnapshotCut{snapshot->cut_version,
                     snapshot->close_version == 0 ? kOpenCloseVersion : snapshot->close_version};
}

bool has_ordered_versions(const Snapshot& snapshot, MapVersion map_version) {
  const bool is_cut = snapshot.state >= SnapshotState::kCut;
  const bool is_closed = snapshot.state >= SnapshotState::kCached;
  return snapshot.prepare_version != 0 &&
         (is_cut ? snapshot.cut_version > snapshot.prepare_version : snapshot.cut_version == 0) &&
         (is_closed ? snapshot.close_version > snapshot.cut_version
                    : snapshot.close_version == 0) &&
         std::max({snapshot.prepare_version, snapshot.cut_version, snapshot.close_version}) <=
             map_version;
}

// Each find_*_defect function returns the rule that is violated, or null.
const char* find_snapshot_defect(const ClusterMap& map, const Snapshot& snapshot) {
  if (snapshot.id == 0 || snapshot.id >= map.settings.next_snapshot_id) {
    return "its ID is unallocated";
  }
  if (snapshot.name.size() > kMaxSnapshotNameSize || !check_name(snapshot.name, "snapshot")) {
    return "its name is malformed";
  }
  if (snapshot.state > SnapshotState::kDurable) return "its state is unknown";
  if (!has_ordered_versions(snapshot, map.version)) return "its versions do not match its state";
  const std::vector<VolumeId>& ids = snapshot.volume_ids;
  if (ids.empty() || std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) {
    return "its volume IDs are missing or out of order";
  }
  const auto has_volume = [&](VolumeId id) { return map.volumes->contains(id); };
  return std::ranges::all_of(ids, has_volume) ? nullptr : "one of its volumes does not exist";
}

const char* find_cuts_defect(SnapshotCuts cuts) {
  if (cuts.size() > kMaxVolumeSnapshotCount) return "it has too many snapshots";
  const auto are_overlapping = [](SnapshotCut earlier, SnapshotCut later) {
    return earlier != later && earlier.close_version > later.cut_version;
  };
  return std::ranges::adjacent_find(cuts, are_overlapping) == cuts.end() ? nullptr
                                                                         : "its cuts overlap";
}

bool has_volumes_of(const ClusterMap& map, const ClusterMap& previous) {
  bool has_all = true;
  if (map.volumes == previous.volumes) return has_all;
  map.volumes->for_each_change(previous.volumes.get(), [&](VolumeId /*id*/, const Volume* volume) {
    has_all = has_all && volume != nullptr;
  });
  return has_all;
}

}  // namespace

std::vector<Snapshot> reduce_snapshots(const ClusterMap& map, const MemberPredicate& is_removed) {
  std::vector<Snapshot> snapshots;
  for (const Snapshot& snapshot : std::views::values(*map.snapshots)) {
    const auto is_removed_id = [&](VolumeId id) { return is_removed(snapshot, id); };
    if (std::ranges::none_of(snapshot.volume_ids, is_removed_id)) continue;
    std::erase_if(snapshots.emplace_back(snapshot).volume_ids, is_removed_id);
    std::erase_if(snapshots.back().held_volume_ids, is_removed_id);
  }
  return snapshots;
}

bool is_snapshot_durable(const ClusterMap& map, VolumeId volume_id, MapVersion cut_version) {
  const SnapshotCut* cut = find_cut(map.get_cuts(volume_id), cut_version);
  return cut != nullptr && (cut->close_version <= map.settings.durable_version ||
                            cut->close_version <= map.find_volume(volume_id)->durable_version);
}

MapVersion get_durable_cut_limit(const ClusterMap& map) {
  MapVersion limit = map.version;
  for (const Snapshot& snapshot : std::views::values(*map.snapshots)) {
    const auto is_durable = [&](VolumeId id) {
      return snapshot.close_version <= map.find_volume(id)->durable_version;
    };
    if (snapshot.state != SnapshotState::kDurable && snapshot.cut_version != 0 &&
        snapshot.cut_version < limit &&
        !(is_closed(snapshot) && std::ranges::all_of(snapshot.volume_ids, is_durable))) {
      limit = snapshot.cut_version;
    }
  }
  return limit;
}

uint64_t get_snapshot_size(const Volume& volume, MapVersion cut_version) {
  const auto earlier =
      std::ranges::upper_bound(volume.earlier_sizes, cut_version, {}, &EarlierSize::end_version);
  return earlier != volume.earlier_sizes.end() ? earlier->size : volume.size;
}

EntryTable<VolumeId, std::vector<SnapshotCut>> index_volume_cuts(const ClusterMap& map,
                                                                 const ClusterMap* base) {
  if (base != nullptr && base->snapshots == map.snapshots) return base->volume_cuts;
  std::map<VolumeId, std::vector<SnapshotCut>> edited_cuts;
  const auto edit_cuts = [&](VolumeId id) -> std::vector<SnapshotCut>& {
    const auto [entry, is_new] = edited_cuts.try_emplace(id);
    if (is_new && base != nullptr) {
      std::ranges::copy(base->get_cuts(id), std::back_inserter(entry->second));
    }
    return entry->second;
  };
  map.snapshots->for_each_change(
      find_table(base, &ClusterMap::snapshots), [&](SnapshotId id, const Snapshot* snapshot) {
        const Snapshot* previous = base == nullptr ? nullptr : base->find_snapshot(id);
        const std::optional<SnapshotCut> previous_cut = get_snapshot_cut(previous);
        const std::optional<SnapshotCut> cut = get_snapshot_cut(snapshot);
        const auto list_other_ids = [&](const Snapshot& source, const Snapshot* other) {
          if (cut != previous_cut) return source.volume_ids;
          std::vector<VolumeId> ids;
          std::ranges::set_difference(source.volume_ids, other->volume_ids,
                                      std::back_inserter(ids));
          return ids;
        };
        if (previous_cut) {
          for (const VolumeId volume_id : list_other_ids(*previous, snapshot)) {
            std::vector<SnapshotCut>& cuts = edit_cuts(volume_id);
            cuts.erase(std::ranges::find(cuts, *previous_cut));
          }
        }
        if (!cut) return;
        for (const VolumeId volume_id : list_other_ids(*snapshot, previous)) {
          edit_cuts(volume_id).push_back(*cut);
        }
      });
  if (base != nullptr && edited_cuts.empty()) return base->volume_cuts;
  auto table = std::make_shared<PersistentMap<VolumeId, std::vector<SnapshotCut>>>();
  if (base != nullptr) *table = *base->volume_cuts;
  for (auto& [id, cuts] : edited_cuts) {
    std::ranges::sort(cuts);
    if (cuts.empty()) {
      table->erase(id);
    } else {
      table->insert_or_assign(id, std::move(cuts));
    }
  }
  return table;
}

Result<void> check_snapshots(const ClusterMap& map, const ClusterMap* checked_map) {
  Result<void> result;
  if (map.snapshots->empty()) return result;
  const auto record_defect = [&](std::string_view kind, uint64_t id, const char* defect) {
    if (!result || defect == nullptr) return;
    result = make_error(EBADMSG, "{} {} of map version {} is invalid: {}", kind, id, map.version,
                        defect);
  };
  const bool keeps_volumes = checked_map != nullptr && has_volumes_of(map, *checked_map);
  map.snapshots->for_each_change(keeps_volumes ? checked_map->snapshots.get() : nullptr,
                                 [&](SnapshotId id, const Snapshot* snapshot) {
                                   if (snapshot != nullptr)
                                     record_defect("snapshot", id,
                                                   find_snapshot_defect(map, *snapshot));
                                 });
  map.volume_cuts->for_each_change(find_table(checked_map, &ClusterMap::volume_cuts),
                                   [&](VolumeId id, const std::vector<SnapshotCut>* cuts) {
                                     if (cuts != nullptr)
                                       record_defect("volume", id, find_cuts_defect(*cuts));
                                   });
  return result;
}

}  // namespace symblock
