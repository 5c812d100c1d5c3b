#include "management/host_description.hpp"

#include "management/session_operations.hpp"
#include "management/volume_usage.hpp"

namespace symblock {
namespace {

std::vector<const Host*> list_visible_hosts(const ClusterMap& map, const std::string& own_name) {
  std::vector<const Host*> hosts;
  for (const auto& [id, host] : *map.hosts) {
    if (own_name.empty() || host.name == own_name) hosts.push_back(&host);
  }
  return hosts;
}

Json describe_host(const ClusterMap& map, const Host& host) {
  Json::array_t writable_names;
  Json::array_t read_only_names;
  Json::array_t snapshot_names;
  for (const Grant& grant : host.grants) {
    if (grant.allows_snapshots) snapshot_names.emplace_back(map.find_volume(grant.volume_id)->name);
    (grant.is_writable ? writable_names : read_only_names)
        .emplace_back(map.find_volume(grant.volume_id)->name);
  }
  return {{"name", host.name},
          {"id", host.id},
          {"state", host.is_fenced ? "fenced" : "active"},
          {"key_version", host.key_version},
          {"session_count",
           std::ranges::count(std::views::values(*map.sessions), host.id, &Session::host_id)},
          {"read_write_volumes", writable_names},
          {"read_only_volumes", read_only_names},
          {"snapshot_volumes", snapshot_names},
          {"nqn", host.nvme.nqn.empty() ? Json() : Json(host.nvme.nqn)},
          {"nvme_addresses", host.nvme.addresses}};
}

// By volume name.
Json describe_namespaces(const ClusterMap& map, const Host& host) {
  Json ids = Json::object();
  for (const Grant& grant : host.grants) {
    if (grant.namespace_id != 0) ids[map.find_volume(grant.volume_id)->name] = grant.namespace_id;
  }
  return ids;
}

}  // namespace

Json::array_t describe_hosts(ClusterConnection& connection, const NameSelection& selection) {
  const MapPointer map = connection.fetch_map();
  std::vector<const Host*> hosts = list_visible_hosts(*map, connection.get_host_name());
  selection.select_entries(hosts, std::mem_fn(&Host::name));
  Json::array_t rows;
  for (const Host* host : hosts) rows.push_back(describe_host(*map, *host));
  return rows;
}

Json describe_host(ClusterConnection& connection, const std::string& name) {
  const MapPointer map = connection.fetch_map();
  const Host& host = require_host(*map, name, connection.get_host_name());
  Json::array_t volume_names;
  for (const auto& [id, host_names] : fetch_volume_usage(connection).attached_hosts) {
    const Volume* volume = map->find_volume(id);
    if (volume != nullptr && host_names.contains(name)) volume_names.emplace_back(volume->name);
  }
  Json::array_t owners;
  for (const Json& row : describe_session_owners(*map, host.id)) owners.push_back(row["owner"]);
  Json description = describe_host(*map, host);
  description["attached_volumes"] = volume_names;
  description["session_owners"] = owners;
  description["nvme_namespaces"] = describe_namespaces(*map, host);
  return description;
}

Json::array_t describe_grants(ClusterConnection& connection, const NameSelection& selection,
                              const std::string& host_name, const std::string& volume_name) {
  struct NamedGrant {
    std::string name;
    const Host* host;
    const Grant* grant;
  };
  const MapPointer map = connection.fetch_map();
  std::vector<NamedGrant> grants;
  for (const Host* host : list_visible_hosts(*map, connection.get_host_name())) {
    if (!host_name.empty() && host->name != host_name) continue;
    for (const Grant& grant : host->grants) {
      const std::string& granted_name = map->find_volume(grant.volume_id)->name;
      if (!volume_name.empty() && granted_name != volume_name) continue;
      grants.push_back({fmt::format("{}/{}", host->name, granted_name), host, &grant});
    }
  }
  selection.select_entries(grants, std::mem_fn(&NamedGrant::name));
  Json::array_t rows;
  for (const auto& [name, host, grant] : grants) {
    rows.push_back({{"name", name},
                    {"host", host->name},
                    {"volume", map->find_volume(grant->volume_id)->name},
                    {"host_id", host->id},
                    {"volume_id", grant->volume_id},
                    {"is_writable", grant->is_writable},
                    {"allows_snapshots", grant->allows_snapshots}});
  }
  return rows;
}

}  // namespace symblock
