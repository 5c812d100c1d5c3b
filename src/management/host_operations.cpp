#include "management/host_operations.hpp"

#include <set>

#include "management/attached_hosts.hpp"
#include "management/command_error.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

// `request` has succeeded. If it names volumes, only their marks count.
MarkList list_refusing_marks(const ClusterMap& map, const AdminRequest& request) {
  const Host* host = map.find_host(request.host_name);
  if (host == nullptr) return {};
  const std::set<std::string_view> names(request.names.begin(), request.names.end());
  std::vector<const Attachment*> attachments = list_outdated_attachments(map, *host);
  std::erase_if(attachments, [&](const Attachment* attachment) {
    return !names.empty() && !names.contains(map.find_volume(attachment->volume_id)->name);
  });
  return list_marks(map, attachments);
}

// A fenced host's processes keep reporting the volumes that they can no longer reach.
Result<void> check_host_handles(ClusterConnection& connection, const std::string& host_name) {
  const HostReports reports = fetch_host_reports(connection);
  const MapPointer map = connection.get_map();
  const Host* host = map->find_host(host_name);
  if (host == nullptr || host->is_fenced) return {};
  for (const auto& [id, hosts] : reports.attached_hosts) {
    const VolumeId volume_id = get_base_volume_id(id);
    if (!hosts.names.contains(host_name) || host->find_grant(volume_id) == nullptr) continue;
    return make_error(EBUSY, "host {:?} has volume {:?} attached", host_name,
                      map->find_volume(volume_id)->name);
  }
  return {};
}

}  // namespace

MarkList give_host_access(ClusterConnection& connection, const AdminRequest& request) {
  MarkList marks = list_refusing_marks(*connection.apply_change(request), request);
  if (request.detaches_clients) erase_marks(connection, marks);
  return marks;
}

std::optional<ClientConfig> derive_host_config(const ClusterConnection& connection,
                                               const Host& host) {
  ClientConfig config = connection.get_config();
  if (make_client_identity(config).get_administrator_id() != host.key_issuer_id)
    return std::nullopt;
  config.host_name = host.name;
  config.credential = derive_host_credential(config.credential, host.name, host.key_version);
  return config;
}

// The key is derived here from the administrator's, so it never crosses the network.
HostKey issue_host_key(ClusterConnection& connection, const AdminRequest& request) {
  require_success(check_name(request.host_name, "host"));
  const AdminReply reply = require_success(connection.send_request(request));
  HostKey key{connection.get_config(), list_refusing_marks(*connection.get_map(), request)};
  key.config.host_name = request.host_name;
  key.config.credential = derive_host_credential(key.config.credential, request.host_name,
                                                 static_cast<MapVersion>(reply.first_id));
  try {
    if (request.detaches_clients) erase_marks(connection, key.marks);
  } catch (const CommandError& error) {
    // The old key is already revoked, so the caller must get the new one.
    connection.report_warning(fmt::format("the marks may not be erased: {}", error.what()));
  }
  return key;
}

MarkList apply_host_deletion(ClusterConnection& connection, const AdminRequest& request) {
  connection.require_administrator();
  MapPointer map = connection.fetch_confirmed_map();
  const HostId host_id = require_host(*map, request.host_name, {}).id;
  // The cluster checks its connections and queues again, atomically.
  Result<void> result;
  if (!request.detaches_clients) {
    result = wait_for_detachment([&] {
      map = connection.fetch_confirmed_map();
      return check_host_detached(*map, host_id).and_then([&] {
        return check_host_handles(connection, request.host_name);
      });
    });
  }
  AdminRequest deletion = request;
  deletion.expected_objects.push_back({ObjectKind::kHost, request.host_name, host_id});
  result = result.and_then([&] { return connection.send_request(deletion).map([](auto&&) {}); });
  if (!result && result.error().code == EBUSY) {
    throw GuardError({"--detach"}, "{}; to delete the host anyway, add --detach",
                     result.error().message);
  }
  require_success(result);

  std::vector<const Attachment*> attachments;
  for (const auto& [id, attachment] : *map->attachments) {
    if (attachment.host_id == host_id && !is_pinned(attachment)) attachments.push_back(&attachment);
  }
  MarkList erased_marks;
  MarkList kept_marks;
  for (InterruptionMark& mark : list_marks(*map, attachments)) {
    const bool was_connected = std::exchange(mark.is_connected, false);
    (request.detaches_clients && !was_connected ? erased_marks : kept_marks).push_back(mark);
  }
  erase_marks(connection, erased_marks);
  kept_marks.insert(kept_marks.end(), erased_marks.begin(), erased_marks.end());
  return kept_marks;
}

}  // namespace symblock
