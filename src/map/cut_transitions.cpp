#include "map/cut_transitions.hpp"

#include "base/hash.hpp"
#include "base/test_hooks.hpp"
#include "map/data_loss.hpp"
#include "map/interim_homes.hpp"
#include "map/schedule_runs.hpp"
#include "map/snapshot_table.hpp"
#include "map/snapshot_transitions.hpp"

namespace symblock {
namespace {

// Stores `snapshots` after `change` has modified a copy of each.
void edit_snapshots(MapEditor& editor, const std::vector<const Snapshot*>& snapshots,
                    const std::function<void(Snapshot&)>& change) {
  std::vector<Snapshot> copies;
  for (const Snapshot* snapshot : snapshots) change(copies.emplace_back(*snapshot));
  editor.replace_snapshots(copies);
}

// Returns the waiting requests up to the first that shares a volume with an earlier one.
std::vector<const Snapshot*> select_waiting_snapshots(const ClusterMap& map) {
  std::vector<const Snapshot*> snapshots;
  std::set<VolumeId> volume_ids;
  for (const auto& [id, snapshot] : *map.snapshots) {
    if (is_closed(snapshot)) continue;
    const auto is_repeated = [&](VolumeId volume_id) {
      return !volume_ids.insert(volume_id).second;
    };
    if (std::ranges::any_of(snapshot.volume_ids, is_repeated)) {
      std::erase_if(snapshots,
                    [&](const Snapshot* other) { return other->first_id == snapshot.first_id; });
      break;
    }
    snapshots.push_back(&snapshot);
  }
  return snapshots;
}

// A repeated cut probably gets another one. Homes are up, and leave nodes that are slow.
ShardId choose_arbiter(const ClusterMap& map) {
  return map.get_slice(IntegerHash()(map.version)).home->shard;
}

void abort_cut_without_arbiter(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  const std::vector<const Snapshot*> snapshots = list_cut_snapshots(map);
  if (snapshots.empty()) return;
  const Snapshot& cut = *snapshots.front();
  const Node* arbiter = map.find_node(cut.arbiter.node);
  // A restarted process may have an older map than its predecessor has replied with.
  if (arbiter == nullptr || !arbiter->is_up || arbiter->start_version >= cut.prepare_version) {
    abort_cut(editor, cut.prepare_version);
  }
}

// A loss in the pool fails only its range, but may leave a write across slices half applied.
void remove_lost_volumes(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  LossVersions losses;
  for (const size_t index : map.list_changed_bases(&editor.get_predecessor())) {
    include_losses(losses, *map.base_slices[index]);
  }
  if (losses.cache != map.version && losses.pool != map.version) return;
  const LossVersions cache_losses{.cache = losses.cache};
  remove_snapshot_volumes(editor, [&](const Snapshot& snapshot, VolumeId id) {
    return !is_snapshot_durable(map, id, snapshot.cut_version) &&
           is_range_lost(is_closed(snapshot) ? cache_losses : losses,
                         get_ignored_losses(*map.find_volume(id)));
  });
}

}  // namespace

std::vector<const Snapshot*> list_cut_snapshots(const ClusterMap& map) {
  std::vector<const Snapshot*> snapshots;
  for (const auto& [id, snapshot] : *map.snapshots) {
    if (is_being_cut(snapshot)) snapshots.push_back(&snapshot);
  }
  return snapshots;
}

bool are_all_slices_served(const ClusterMap& map) {
  const auto is_offline = [](const Slice& slice) {
    return !has_complete_home(slice) || slice.is_recovering;
  };
  return std::ranges::none_of(map.get_slices(), is_offline);
}

bool can_begin_cut(const ClusterMap& map) {
  return !std::ranges::all_of(std::views::values(*map.snapshots), is_closed) &&
         list_cut_snapshots(map).empty() && are_all_slices_served(map);
}

void begin_cut(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  if (!can_begin_cut(map)) return;
  edit_snapshots(editor, select_waiting_snapshots(map), [&](Snapshot& snapshot) {
    snapshot.prepare_version = map.version;
    snapshot.arbiter = choose_arbiter(map);
  });
}

bool advance_cut(MapEditor& editor, MapVersion reported_version) {
  const MapVersion version = editor.get_map().version;
  const std::vector<const Snapshot*> snapshots = list_cut_snapshots(editor.get_map());
  if (snapshots.empty()) return false;
  const bool is_cut = snapshots.front()->state == SnapshotState::kCut;
  const MapVersion step_version =
      is_cut ? snapshots.front()->cut_version : snapshots.front()->prepare_version;
  if (reported_version < step_version || step_version == version) return false;
  edit_snapshots(editor, snapshots, [&](Snapshot& snapshot) {
    snapshot.state = is_cut ? SnapshotState::kCached : SnapshotState::kCut;
    (is_cut ? snapshot.close_version : snapshot.cut_version) = version;
    if (is_cut) record_run(editor, snapshot);
  });
  return true;
}

bool abort_cut(MapEditor& editor, MapVersion prepare_version) {
  const std::vector<const Snapshot*> snapshots = list_cut_snapshots(editor.get_map());
  if (snapshots.empty() || snapshots.front()->prepare_version != prepare_version) return false;
  record_probe("map.cut_aborted");
  std::set<VolumeId> pruned_ids;
  edit_snapshots(editor, snapshots, [&](Snapshot& snapshot) {
    if (snapshot.cut_version != 0) {
      pruned_ids.insert(snapshot.volume_ids.begin(), snapshot.volume_ids.end());
    }
    snapshot.state = SnapshotState::kPreparing;
    snapshot.cut_version = 0;
    snapshot.arbiter = {};
  });
  raise_prune_versions(editor, pruned_ids);
  return true;
}

MapVersion find_oldest_cached_version(const ClusterMap& map) {
  // Cuts close in the order of their snapshots' IDs.
  for (const auto& [id, snapshot] : *map.snapshots) {
    if (snapshot.state == SnapshotState::kCached) return snapshot.close_version;
  }
  return 0;
}

void mark_snapshots_durable(MapEditor& editor, MapVersion close_version) {
  std::vector<const Snapshot*> snapshots;
  for (const auto& [id, snapshot] : *editor.get_map().snapshots) {
    if (snapshot.state == SnapshotState::kCached && snapshot.close_version <= close_version) {
      snapshots.push_back(&snapshot);
    }
  }
  if (snapshots.empty()) return;
  editor.edit_settings().durable_version = snapshots.back()->close_version;
  edit_snapshots(editor, snapshots,
                 [](Snapshot& snapshot) { snapshot.state = SnapshotState::kDurable; });
}

void finish_snapshot_flushes(MapEditor& editor, MapVersion reported_version) {
  std::vector<Volume> volumes;
  for (const auto& [id, volume] : *editor.get_map().volumes) {
    if (is_awaiting_flush(volume) && volume.flush_version <= reported_version) {
      volumes.emplace_back(volume).durable_version = volume.flush_version;
    }
  }
  for (const Volume& volume : volumes) editor.put_volume(volume);
}

void raise_prune_versions(MapEditor& editor, const std::set<VolumeId>& ids) {
  for (const VolumeId id : ids) {
    Volume volume = *editor.get_map().find_volume(id);
    volume.prune_version = editor.get_map().version;
    editor.put_volume(volume);
  }
}

void apply_failures_to_snapshots(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  if (map.snapshots->empty()) return;
  if (is_rule_enabled("map.loss_removes_cached_snapshots")) remove_lost_volumes(editor);
  if (map.nodes != editor.get_predecessor().nodes && is_rule_enabled("map.eviction_aborts_cut")) {
    abort_cut_without_arbiter(editor);
  }
}

}  // namespace symblock
