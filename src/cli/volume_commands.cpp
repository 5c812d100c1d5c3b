#include <fmt/format.h>

#include <algorithm>
#include <array>

#include <thread>
#include "cli/command.hpp"
#include "management/attached_hosts.hpp"
#include "management/command_error.hpp"
#include "management/slice_description.hpp"
#include "management/volume_allocation.hpp"
#include "management/volume_usage.hpp"
#include "map/map_health.hpp"
#include "map/volume_access.hpp"

namespace symblock {
namespace {

constexpr int kReservedNameRetryCount = 5;
constexpr Duration kReservedNameRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kUnsealTimeout = std::chrono::seconds(2);
// Indexed by DirtyMark.
constexpr std::array kMarkNames{"clear", "set", "clearing"};

Json describe_volume(const Volume& volume, const HealthSummary& summary, VolumeUsage& usage) {
  const bool is_lost = std::ranges::count(summary.lost_volumes, volume.id) > 0;
  return {{"name", volume.name},
          {"id", volume.id},
          {"size_bytes", volume.size},
          {"used_bytes", usage.used_bytes ? Json((*usage.used_bytes)[volume.id]) : Json()},
          {"policy", get_policy_name(volume.policy)},
          {"dirty_mark", kMarkNames.at(static_cast<size_t>(volume.mark))},
          {"has_lost_data", is_lost},
          {"read_write_hosts", usage.read_write_hosts[volume.id]},
          {"read_only_hosts", usage.read_only_hosts[volume.id]},
          {"attached_hosts", usage.attached_hosts[volume.id]}};
}

void print_volumes(ClusterConnection& connection, bool is_json) {
  const MapPointer map = connection.fetch_map();
  VolumeUsage usage = fetch_volume_usage(connection);
  const HealthSummary summary = summarize_health(*map);
  Json::array_t rows;
  for (const Volume* volume : VolumeView(*map, connection.get_host_name()).list_volumes()) {
    rows.push_back(describe_volume(*volume, summary, usage));
  }
  print_rows(sort_by_name(std::move(rows)),
             {{"NAME", "name"},
              {"ID", "id"},
              {"SIZE", "size_bytes"},
              {"USED", "used_bytes"},
              {"POLICY", "policy"},
              {"LOST DATA", "has_lost_data"},
              {"READ-WRITE", "read_write_hosts"},
              {"READ-ONLY", "read_only_hosts"}},
             is_json);
}

void add_size_option(CLI::App& command, AdminRequest& request) {
  accept_size(command.add_option("--size", request.size, "A multiple of 512 bytes, such as 10G")
                  ->required());
}

CLI::Option* add_policy_option(CLI::App& command, AdminRequest& request) {
  const auto set_policy = [&policy = request.policy](const std::string& name) {
    policy = static_cast<WritePolicy>(std::ranges::find(kPolicyNames, name) - kPolicyNames.begin());
  };
  return command
      .add_option_function<std::string>(
          "--policy", set_policy,
          "What waits for the pool: flush and FUA (write-back, the default for new volumes), every "
          "write (write-through), or neither (battery-backed)")
      ->check(CLI::IsMember(std::vector<std::string>(kPolicyNames.begin(), kPolicyNames.end())));
}

// A name stays reserved until the server has recorded that its NBD client has disconnected.
void apply_naming_change(ClusterConnection& connection, const AdminRequest& request) {
  for (int attempt = 0; attempt < kReservedNameRetryCount; ++attempt) {
    const Result<AdminReply> reply = connection.send_request(request);
    if (reply) return;
    if (reply.error().code != EBUSY) require_success(reply);
    std::this_thread::sleep_for(kReservedNameRetryDelay * (1 << attempt));
  }
  connection.apply_change(request);
}

void add_create_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, request] =
      add_change_command(noun, "create", "Create thin volumes, all or none", client,
                         AdminOperation::kCreateVolumes, apply_naming_change);
  command.add_option("NAME", request.names, "The new volumes")->required();
  add_size_option(command, request);
  add_policy_option(command, request);
}

void apply_policy_change(ClusterConnection& connection, const AdminRequest& request) {
  // The change has no timeout, because it may destage, so check first that the cluster answers.
  connection.apply_change({.operation = AdminOperation::kFetchMap});
  const auto reply = connection.submit_request(request, AdminClient::kNoTimeout);
  while (!connection.wait_for_reply(reply, kAdminTimeout)) {
    print_message("Waiting for every slice to apply the policy; see 'symblock status'.");
  }
  require_success(**reply);
}

void add_set_command(CLI::App& noun, CommandOptions& client) {
  auto [command, request] =
      add_change_command(noun, "set", "Change the policy of volumes, all or none", client,
                         AdminOperation::kSetVolumePolicy, apply_policy_change);
  command.add_option("NAME", request.names, "The volumes")->required();
  add_policy_option(command, request)->required();
}

void add_resize_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, request] =
      add_change_command(noun, "resize", "Grow a volume", client, AdminOperation::kResizeVolume);
  command.add_option("NAME", request.name, "The volume")->required();
  add_size_option(command, request);
}

void add_rename_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, request] =
      add_change_command(noun, "rename", "Rename a volume", client, AdminOperation::kRenameVolume,
                         apply_naming_change);
  command.add_option("NAME", request.name, "The volume")->required();
  command.add_option("NEW_NAME", request.new_name, "Its new name")->required();
}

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
    for (const Volume* volume : volumes) {
      if (!usage.attached_hosts.contains(volume->id)) continue;
      return make_error(EBUSY, "volume '{}' is attached by {}", volume->name,
                        fmt::join(usage.attached_hosts.at(volume->id), ", "));
    }
    return usage.report_completeness.and_then(
        [&] { return check_library_reports(*connection.get_map(), usage.library_ids, volumes); });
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
      print_warning(fmt::format("deleting volume '{}', which is {} {}", volume->name, relation,
                                fmt::join(hosts->at(volume->id), ", ")));
    }
  }
}

void require_unused_volumes(ClusterConnection& connection,
                            const std::vector<const Volume*>& volumes) {
  std::string causes;
  for (const auto check_volumes : {check_volumes_detached, check_volumes_empty}) {
    if (const Result<void> result = check_volumes(connection, volumes); !result) {
      causes += result.error().message + "; ";
    }
  }
  if (!causes.empty()) throw CommandError("{}to delete it anyway, add --accept-data-loss", causes);
}

// Only the check under the seal decides. The first one spares a volume in use the seal's stall.
void delete_unused_volumes(ClusterConnection& connection, AdminRequest request,
                           const std::vector<const Volume*>& volumes) {
  require_unused_volumes(connection, volumes);
  request.operation = AdminOperation::kSealVolumes;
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
    require_unused_volumes(connection, sealed_volumes);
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

void apply_deletion(ClusterConnection& connection, AdminRequest& request) {
  // The cluster refuses a host's request by itself.
  if (connection.get_host_name().empty()) {
    const MapPointer map = connection.fetch_map();
    std::vector<const Volume*> volumes;
    for (const std::string& name : request.names) {
      volumes.push_back(&require_volume(*map, name));
      request.ids.push_back(volumes.back()->id);
    }
    if (!request.accept_data_loss) return delete_unused_volumes(connection, request, volumes);
    warn_about_hosts(connection, volumes);
  }
  connection.apply_change(request);
}

void add_delete_command(CLI::App& noun, CommandOptions& client) {
  auto [command, request] =
      add_change_command(noun, "delete", "Delete volumes, all or none", client,
                         AdminOperation::kDeleteVolumes, apply_deletion);
  command.add_option("NAME", request.names, "The volumes")->required();
  command.add_flag("--accept-data-loss", request.accept_data_loss,
                   "Delete the volumes even if they are attached or hold data");
}

// New connections wait for the writes of an interrupted attachment, so they must be final first.
void apply_detachment(ClusterConnection& connection, AdminRequest& request) {
  const MapPointer map = connection.fetch_map();
  std::set<VolumeId> volume_ids;
  for (const Attachment* attachment : list_named_attachments(*map, request.names)) {
    if (!is_interrupted(*map, *attachment)) {
      request.ids.push_back(attachment->id);
    } else if (attachment->is_writable && !attachment->is_dropped) {
      volume_ids.insert(attachment->volume_id);
    }
  }
  for (const VolumeId id : volume_ids) {
    connection.apply_change({.operation = AdminOperation::kCloseSessions, .awaited_volume_id = id});
  }
  connection.apply_change(request);
}

void add_detach_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, request] = add_change_command(
      noun, "detach", "Forget the NBD clients that lost their connections and have been stopped",
      client, AdminOperation::kDetachClients, apply_detachment);
  command.add_option("NAME", request.names, "The volumes, or the names that the clients used")
      ->required();
}

void add_volume_show_command(CLI::App& noun, CommandOptions& client) {
  const auto name = std::make_shared<std::string>();
  const auto show_volume = [name, &client](ClusterConnection& connection) {
    const MapPointer map = connection.fetch_map();
    VolumeUsage usage = fetch_volume_usage(connection);
    print_object(describe_volume(require_volume(*map, *name, connection.get_host_name()),
                                 summarize_health(*map), usage),
                 client.is_json);
  };
  add_client_command(noun, "show", "Show one volume", client, show_volume)
      .add_option("NAME", *name, "The volume")
      ->required();
}

void add_locate_command(CLI::App& noun, CommandOptions& client) {
  struct Arguments {
    std::string name;
    uint64_t offset = 0;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto locate_offset = [arguments, &client](ClusterConnection& connection) {
    const MapPointer map = connection.fetch_map();
    const Volume& volume = require_volume(*map, arguments->name, connection.get_host_name());
    if (arguments->offset >= volume.size) {
      throw CommandError("offset {} is outside volume '{}', which has {} bytes", arguments->offset,
                         volume.name, volume.size);
    }
    const RoutingKey key = get_routing_key(volume.id, arguments->offset / kBlockSize);
    Json location = {{"volume", volume.name},
                     {"offset", arguments->offset},
                     {"routing_key", fmt::format("{:016x}", key)}};
    location.update(describe_slice(*map, map->get_slice(key)));
    print_object(location, client.is_json);
  };
  CLI::App& command = add_client_command(noun, "locate", "Show the nodes that hold an offset",
                                         client, locate_offset);
  command.add_option("NAME", arguments->name, "The volume")->required();
  accept_size(command.add_option("OFFSET", arguments->offset, "A byte offset, such as 4096 or 1G")
                  ->required());
}

}  // namespace

void add_volume_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "volume", "Manage volumes");
  add_create_command(noun, client);
  add_client_command(
      noun, "list", "List the volumes", client,
      [&client](ClusterConnection& connection) { print_volumes(connection, client.is_json); });
  add_volume_show_command(noun, client);
  add_set_command(noun, client);
  add_resize_command(noun, client);
  add_rename_command(noun, client);
  add_delete_command(noun, client);
  add_detach_command(noun, client);
  add_locate_command(noun, client);
}

}  // namespace symblock
