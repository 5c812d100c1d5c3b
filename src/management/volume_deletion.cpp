#include "management/volume_deletion.hpp"

#include <fmt/format.h>

#include "management/attached_hosts.hpp"
#include "management/command_error.hpp"
#include "management/interruption_marks.hpp"
#include "management/volume_allocation.hpp"
#include "management/volume_usage.hpp"
#include "map/snapshot_transitions.hpp"

namespace symblock {
namespace {

constexpr Duration kUnsealTimeout = std::chrono::seconds(2);

// A process that is paused or cut off cannot be told from one that has ended.
Result<void> check_library_reports(const ClusterMap& map, const std::set<WriterId>& library_ids,
                                   const std::vector<const Volume*>& volumes) {
  for (const auto& [id, session] : *map.sessions) {
    if (session.library_id == 0 || library_ids.contains(session.library_id)) continue;
    const Host* host = map.find_host(session.host_id);
    for (const Volume* volume : volumes) {
      if (host != nullptr && host->find_grant(volume->id) == nullptr) continue;
      return make_error(
          EBUSY,
          "volume '{0}' may be attached by {1}, a process that does not answer (if it "
          "has ended, run 'symblock session close {1}')",
          volume->name, session.owner_name);
    }
  }
  return {};
}

Result<void> check_volumes_detached(ClusterConnection& connection,
                                    const std::vector<const Volume*>& volumes) {
  return wait_for_detachment([&]() -> Result<void> {
    const VolumeUsage usage = fetch_volume_usage(connection);
    const MapPointer map = connection.get_map();
    for (const Volume* volume : volumes) {
      for (const SnapshotCut cut : map->get_cuts(volume->id)) {
        const auto hosts =
            usage.attached_hosts.find(make_snapshot_volume_id(volume->id, cut.cut_version));
        if (hosts == usage.attached_hosts.end()) continue;
        return make_error(EBUSY, "a snapshot of volume '{}' is attached by {}", volume->name,
                          fmt::join(hosts->second, ", "));
      }
      if (!usage.attached_hosts.contains(volume->id)) continue;
      const auto& names = usage.attached_hosts.at(volume->id);
      const bool has_nvme_host = std::ranges::any_of(names, [&](const std::string& name) {
        const Host* host = map->find_host(name);
        return host != nullptr && !host->nvme.nqn.empty();
      });
      return make_error(
          EBUSY, "volume '{}' is attached by {}{}", volume->name, fmt::join(names, ", "),
          has_nvme_host ? " (a host with an NQN counts until 'symblock host revoke')" : "");
    }
    return usage.report_completeness.and_then(
        [&] { return check_library_reports(*map, usage.library_ids, volumes); });
  });
}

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
  if (!deletion.detaches) record_refusal(check_volumes_detached(connection, volumes), "--detach");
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
    connection.apply_change(request);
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
  const MapPointer map = connection.fetch_map();
  AdminRequest request{.operation = AdminOperation::kDeleteVolumes,
                       .names = deletion.names,
                       .accept_data_loss = deletion.accept_data_loss,
                       .detaches_clients = deletion.detaches,
                       .includes_snapshots = deletion.includes_snapshots};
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
    connection.apply_change(request);
  } else {
    delete_under_seal(connection, deletion, request, volumes);
  }
  if (!deletion.detaches) return;
  // A client that the deletion has cut off is not among these, so it keeps the name reserved.
  MarkList marks = list_volume_marks(*map, request.ids);
  erase_marks(connection, marks);
}

}  // namespace symblock
