#include "management/snapshot_operations.hpp"

#include <set>

#include "admin/snapshot_client.hpp"
#include "base/wall_clock.hpp"
#include "management/command_error.hpp"
#include "management/interruption_marks.hpp"
#include "management/polling.hpp"
#include "management/volume_allocation.hpp"
#include "management/volume_operations.hpp"
#include "management/volume_usage.hpp"
#include "map/clone_parents.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {
namespace {

SnapshotClient make_snapshot_client(ClusterConnection& connection) {
  return {connection.get_request_sender(), connection.get_store(), connection.get_host_name()};
}

Json describe_snapshot(const ClusterMap& map, const VolumeSnapshot& entry) {
  const auto& [volume, snapshot] = entry;
  const bool is_durable = is_snapshot_durable(map, volume->id, snapshot->cut_version);
  const char* state = is_durable ? "durable" : "cached";
  const Schedule* schedule = map.schedules->find_value(snapshot->schedule_id);
  return {{"name", entry.get_name()},
          {"id", snapshot->id},
          {"volume", volume->name},
          {"volume_id", volume->id},
          {"snapshot", snapshot->name},
          {"state", is_closed(*snapshot) ? state : "creating"},
          {"creation_time", format_wall_time(snapshot->creation_time)},
          {"size_bytes", is_closed(*snapshot) ? Json(entry.get_size()) : Json()},
          {"cut_version", is_closed(*snapshot) ? Json(snapshot->cut_version) : Json()},
          {"clone_count", count_clones(map, volume->id, snapshot->cut_version)},
          {"is_held", entry.is_held()},
          {"schedule", schedule != nullptr ? Json(schedule->name) : Json()}};
}

}  // namespace

Json create_snapshots(ClusterConnection& connection, const SnapshotSelection& selection) {
  require_success(make_snapshot_client(connection)
                      .create_snapshots(selection.names, selection.awaits_durability));
  const MapPointer map = connection.get_map();
  Json rows = Json::array();
  for (const VolumeSnapshot& entry : require_success(
           get_named_snapshots(VolumeView(*map, connection.get_host_name()), selection.names))) {
    rows.push_back(describe_snapshot(*map, entry));
  }
  return rows;
}

std::optional<Json> describe_created_snapshots(ClusterConnection& connection,
                                               const SnapshotSelection& selection) {
  MapPointer map = connection.get_map();
  const auto has_creation_ended = [&] {
    const auto entries =
        get_named_snapshots(VolumeView(*map, connection.get_host_name()), selection.names);
    if (!entries || std::ranges::all_of(*entries, [](const VolumeSnapshot& entry) {
          return is_closed(*entry.snapshot);
        })) {
      return true;
    }
    map = connection.apply_change({.operation = AdminOperation::kFetchMap});
    return false;
  };
  if (!wait_until(has_creation_ended, kSnapshotCreationTimeout)) {
    throw CommandError(ETIMEDOUT, "the snapshots are still being created; see 'symblock status'");
  }
  const auto entries =
      get_named_snapshots(VolumeView(*map, connection.get_host_name()), selection.names);
  if (!entries || std::ranges::any_of(*entries, [&](const VolumeSnapshot& entry) {
        return entry.snapshot->first_id != entries->front().snapshot->first_id;
      })) {
    return std::nullopt;
  }
  if (selection.awaits_durability)
    require_success(make_snapshot_client(connection).make_durable(*entries));
  Json rows = Json::array();
  for (const VolumeSnapshot& entry : *entries)
    rows.push_back(describe_snapshot(*connection.get_map(), entry));
  return rows;
}

Json describe_snapshots(ClusterConnection& connection,
                        const std::vector<std::string>& volume_names) {
  const MapPointer map = connection.fetch_map();
  const VolumeView view(*map, connection.get_host_name());
  std::set<const Volume*> volumes;
  for (const std::string& name : volume_names) {
    volumes.insert(require_success(get_snapshot_volume(view, name, VolumeAccess::kReadOnly)));
  }
  std::vector<VolumeSnapshot> snapshots = list_volume_snapshots(view);
  std::ranges::stable_sort(snapshots, {},
                           [](const auto& entry) -> const auto& { return entry.volume->name; });
  auto attached_hosts = fetch_volume_usage(connection).attached_hosts;
  Json rows = Json::array();
  for (const VolumeSnapshot& entry : snapshots) {
    if (!volumes.empty() && !volumes.contains(entry.volume)) continue;
    rows.push_back(describe_snapshot(*map, entry));
    rows.back()["attached_hosts"] = is_closed(*entry.snapshot)
                                        ? Json(attached_hosts[entry.get_snapshot_volume_id()])
                                        : Json::array();
  }
  return rows;
}

Json describe_snapshot_changes(ClusterConnection& connection, const std::string& base_name,
                               const std::string& target_name) {
  const MapPointer map = connection.apply_change({.operation = AdminOperation::kFetchMap});
  const VolumeView view(*map, connection.get_host_name());
  const VolumeSnapshot base = require_success(get_readable_snapshot(view, base_name));
  const VolumeSnapshot target = require_success(get_readable_snapshot(view, target_name));
  if (base.volume != target.volume || base.get_cut_version() >= target.get_cut_version()) {
    throw CommandError(EINVAL, "'{}' is not an earlier snapshot of the same volume as '{}'",
                       base_name, target_name);
  }
  require_success(make_snapshot_client(connection).make_durable({&target, 1}));
  Json rows = Json::array();
  const auto lists = require_success(
      list_marked_ranges(connection, {{{.id = target.volume->id,
                                        .size = target.get_size(),
                                        .open_version = map->version,
                                        .cut_version = target.get_cut_version(),
                                        .base_cut_version = base.get_cut_version()}}}));
  for (const auto [offset, length] : lists.front()) {
    rows.push_back({{"offset", offset}, {"length", length}});
  }
  return rows;
}

void delete_snapshots(ClusterConnection& connection, const SnapshotSelection& selection) {
  const MapPointer map = connection.fetch_confirmed_map();
  const Result<void> result =
      make_snapshot_client(connection).delete_snapshots(selection.names, selection.detaches);
  if (!result && (result.error().code == EBUSY || result.error().code == EAGAIN)) {
    throw GuardError({"--detach"}, "{}; to delete it anyway, add --detach", result.error().message);
  }
  require_success(result);
  if (!selection.detaches) return;
  // A client that the deletion has cut off is not among these, so it keeps its mark.
  MarkList marks = list_marks(*map, list_named_attachments(*map, selection.names));
  std::erase_if(marks, [](const InterruptionMark& mark) { return mark.is_connected; });
  erase_marks(connection, marks);
}

void create_clones(ClusterConnection& connection, const CloneCreation& creation) {
  apply_naming_change(
      connection,
      require_success(
          make_snapshot_client(connection).prepare_clones(creation.snapshot_name, creation.names)));
}

void hold_snapshots(ClusterConnection& connection, const SnapshotSelection& selection) {
  require_success(make_snapshot_client(connection).set_snapshots_held(selection.names, true));
}

void release_snapshots(ClusterConnection& connection, const SnapshotSelection& selection) {
  require_success(make_snapshot_client(connection).set_snapshots_held(selection.names, false));
}

}  // namespace symblock
