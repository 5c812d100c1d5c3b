#include "management/volume_deletion.hpp"

#include <fmt/format.h>

#include "management/attached_hosts.hpp"
#include "management/command_error.hpp"
#include "management/detachment_check.hpp"
#include "management/interruption_marks.hpp"
#include "management/volume_allocation.hpp"
#include "management/volume_usage.hpp"
#include "map/map_health.hpp"
#include "map/snapshot_transitions.hpp"

namespace symblock {
namespace {

constexpr Duration kUnsealTimeout = std::chrono::seconds(2);

void warn_about_hosts(ClusterConnection& connection, const std::vector<const Volume*>& volumes) {
  const VolumeUsage usage = fetch_volume_usage(connection);
  for (const Volume* volume : volumes) {
    for (const auto& [relation, hosts] :
         {std::pair("attached by", &usage.attached_hosts),
          std::pair("granted to", &usage.read_write_hosts),
          std::pair("granted read-only to", &usage.read_only_hosts)}) {
      if (!hosts->contains(volume->id)) continue;
      connection.report_warning(fmt::format("deleting volume '{}', which is {} {}", volume->name,
                                            relation, fmt::join(hosts->at(volume->id), ", ")));
    }
  }
}

// Names every guard that refuses, so that one repetition of the command is enough.
void enforce_deletion_guards(ClusterConnection& connection, const VolumeDeletion& deletion,
                             const std::vector<const Volume*>& volumes) {
  std::string causes;
  std::vector<std::string> options;
  const auto record_refusal = [&](const Result<void>& result, const char* option) {
    if (result) return;
    causes += result.error().message + "; ";
    options.emplace_back(option);
  };
  if (!deletion.detaches)
    record_refusal(check_volumes_detached(connection, volumes, /*includes_snapshots=*/true),
                   "--detach");
  if (!deletion.accept_data_loss) {
    record_refusal(check_volumes_empty(connection, volumes), "--accept-data-loss");
  }
  if (!deletion.includes_snapshots) {
    record_refusal(check_snapshots_deletable(*connection.get_map(), deletion.names, false),
                   "--with-snapshots");
  }
  if (options.empty()) return;
  throw GuardError(options, "{}to delete it anyway, add {}", causes, fmt::join(options, " and "));
}

// A deletion commits at once, and then waits for every slice's home unless a slice is offline.
void apply_deletion(ClusterConnection& connection, const AdminRequest& request) {
  const Result<AdminReply> reply = connection.send_request(request);
  if (!reply && reply.error().code == ETIMEDOUT) {
    throw CommandError(ETIMEDOUT, "{}. The volumes may be deleted already", reply.error().message);
  }
  require_success(reply);
  if (summarize_health(*connection.get_map()).without_home_count != 0) {
    connection.report_warning(
        "a slice is offline; if its controllers are only cut off, hosts on their side can still "
        "use the deleted volumes there");
  }
}

void delete_under_seal(ClusterConnection& connection, const VolumeDeletion& deletion,
                       AdminRequest request, const std::vector<const Volume*>& volumes) {
  request.operation = AdminOperation::kSealVolumes;
  // Only the check for data needs the writes to be final, which waits while a slice is offline.
  request.returns_at_commit = deletion.accept_data_loss;
  const Result<AdminReply> seal = connection.send_request(request);
  if (!seal && seal.error().code != ETIMEDOUT) require_success(seal);
  // A seal that has timed out may have been committed, in an unknown version.
  request.seal_version = seal ? static_cast<MapVersion>(seal->first_id) : UINT32_MAX;
  try {
    require_success(seal);
    // A volume may have grown since the first check.
    const MapPointer map = connection.apply_change({.operation = AdminOperation::kFetchMap});
    std::vector<const Volume*> sealed_volumes = volumes;
    for (const Volume*& volume : sealed_volumes) {
      if (const Volume* current = map->find_volume(volume->id)) volume = current;
    }
    enforce_deletion_guards(connection, deletion, sealed_volumes);
    warn_about_hosts(connection, volumes);
    request.operation = AdminOperation::kDeleteSealedVolumes;
    apply_deletion(connection, request);
  } catch (const CommandError&) {
    // If this fails too, the seal expires.
    request.operation = AdminOperation::kUnsealVolumes;
    connection.wait_for_reply(connection.submit_request(request, kUnsealTimeout), kUnsealTimeout);
    throw;
  }
}

}  // namespace

void delete_volumes(ClusterConnection& connection, const VolumeDeletion& deletion) {
  connection.require_administrator();
  const MapPointer map = connection.fetch_confirmed_map();
  AdminRequest request{.operation = AdminOperation::kDeleteVolumes,
                       .names = deletion.names,
                       .accept_data_loss = deletion.accept_data_loss,
                       .detaches_clients = deletion.detaches,
                       .includes_snapshots = deletion.includes_snapshots,
                       .purges = deletion.purges};
  std::vector<const Volume*> volumes;
  for (const std::string& name : deletion.names) {
    volumes.push_back(&require_volume(*map, name));
    request.ids.push_back(volumes.back()->id);
  }
  require_success(check_snapshots_deletable(*map, deletion.names, true));
  // Only the check under the seal decides. This one spares a volume in use the seal's stall.
  enforce_deletion_guards(connection, deletion, volumes);
  if (deletion.accept_data_loss && deletion.detaches) {
    warn_about_hosts(connection, volumes);
    apply_deletion(connection, request);
  } else {
    delete_under_seal(connection, deletion, request, volumes);
  }
  if (!deletion.detaches) return;
  // A client that the deletion has cut off is not among these, so it keeps the name reserved.
  MarkList marks = list_volume_marks(*map, request.ids);
  erase_marks(connection, marks);
}

}  // namespace symblock
