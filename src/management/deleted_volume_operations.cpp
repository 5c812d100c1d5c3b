#include "management/deleted_volume_operations.hpp"

#include <map>
#include <set>

#include "base/wall_clock.hpp"
#include "management/command_error.hpp"
#include "management/volume_operations.hpp"
#include "management/volume_usage.hpp"
#include "map/data_loss.hpp"
#include "map/deleted_volumes.hpp"
#include "map/map_check.hpp"
#include "shard/stored_block_counts.hpp"

namespace symblock {
namespace {

// The IDs of each name are in the order of their deletion.
using DeletedIds = std::map<std::string_view, std::vector<VolumeId>>;

DeletedIds index_deleted_volumes(const ClusterMap& map) {
  DeletedIds ids;
  for (const Volume* volume : list_deleted_volumes(map)) ids[volume->name].push_back(volume->id);
  return ids;
}

const std::vector<VolumeId>& require_deleted_ids(const ClusterMap& map, const DeletedIds& ids,
                                                 const std::string& name) {
  if (const auto entry = ids.find(name); entry != ids.end()) return entry->second;
  if (map.find_volume(name) != nullptr) {
    throw CommandError(ENOENT, "volume '{}' is not deleted", name);
  }
  throw CommandError(ENOENT,
                     "no deleted volume has the name {:?}; 'symblock audit list' shows purges",
                     name.substr(0, kMaxNameSize));
}

void require_listed_id(const std::vector<VolumeId>& ids, const std::string& name, VolumeId id) {
  if (std::ranges::count(ids, id) != 0) return;
  throw CommandError(ENOENT, "no deleted volume '{}' has the ID {}", name, id);
}

MapPointer fetch_current_map(ClusterConnection& connection) {
  connection.require_administrator();
  return connection.apply_change({.operation = AdminOperation::kFetchMap});
}

}  // namespace

Json describe_deleted_volumes(ClusterConnection& connection) {
  connection.require_administrator();
  const MapPointer map = connection.fetch_map();
  VolumeUsage usage = fetch_volume_usage(connection);
  const auto get_bytes = [&](VolumeId key) {
    return usage.used_bytes ? Json((*usage.used_bytes)[key]) : Json();
  };
  Json rows = Json::array();
  for (const Volume* volume : list_deleted_volumes(*map)) {
    rows.push_back({{"name", volume->name},
                    {"id", volume->id},
                    {"size_bytes", volume->size},
                    {"used_bytes", get_bytes(volume->id)},
                    {"snapshot_bytes", get_bytes(get_history_key(volume->id))},
                    {"snapshot_count", map->get_cuts(volume->id).size()},
                    {"has_lost_data", has_unaccepted_loss(*map, *volume)},
                    {"deletion_time", format_wall_time(volume->deletion_time)},
                    {"expiry_time",
                     format_wall_time(volume->deletion_time + kDeletedVolumeRetention.count())}});
  }
  return rows;
}

void undelete_volume(ClusterConnection& connection, const VolumeUndeletion& undeletion) {
  const MapPointer map = fetch_current_map(connection);
  const DeletedIds deleted_ids = index_deleted_volumes(*map);
  const std::vector<VolumeId>& ids = require_deleted_ids(*map, deleted_ids, undeletion.name);
  if (undeletion.id != 0) require_listed_id(ids, undeletion.name, undeletion.id);
  const VolumeId id = undeletion.id != 0 ? undeletion.id : ids.back();
  apply_naming_change(
      connection, {.operation = AdminOperation::kUndeleteVolume,
                   .name = undeletion.name,
                   .new_name = undeletion.new_name.empty() ? undeletion.name : undeletion.new_name,
                   .ids = {id}});
  if (undeletion.id == 0 && ids.size() > 1) {
    connection.report_warning(fmt::format(
        "{} deleted volumes had the name '{}', and the last one, with ID {}, was undeleted; --id "
        "selects another",
        ids.size(), undeletion.name, id));
  }
}

void purge_volumes(ClusterConnection& connection, const VolumePurge& purge) {
  if (purge.id != 0 && (purge.names.size() != 1 || purge.includes_all)) {
    throw CommandError(EINVAL, "an ID selects one volume, so it needs one name and excludes --all");
  }
  const MapPointer map = fetch_current_map(connection);
  const DeletedIds deleted_ids = index_deleted_volumes(*map);
  AdminRequest request{.operation = AdminOperation::kPurgeVolumes, .names = purge.names};
  for (const std::string& name : std::set(purge.names.begin(), purge.names.end())) {
    const std::vector<VolumeId>& ids = require_deleted_ids(*map, deleted_ids, name);
    if (purge.id != 0) {
      require_listed_id(ids, name, purge.id);
      request.ids.push_back(purge.id);
    } else if (ids.size() == 1 || purge.includes_all) {
      std::ranges::copy(ids, std::back_inserter(request.ids));
    } else {
      throw GuardError({"--all"},
                       "{} deleted volumes have the name '{}'; select one with --id or, to purge "
                       "them all, add --all",
                       ids.size(), name);
    }
  }
  connection.apply_change(request);
}

}  // namespace symblock
