#include "management/administrator_operations.hpp"

#include "base/wall_clock.hpp"
#include "config/toml_file.hpp"
#include "management/command_error.hpp"
#include "map/administrators.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

std::vector<std::string> list_issued_hosts(const ClusterMap& map, AdministratorId id) {
  std::vector<std::string> names;
  for (const auto& [host_id, host] : *map.hosts) {
    if (host.key_issuer_id == id) names.push_back(host.name);
  }
  return names;
}

std::string get_creator_name(const ClusterMap& map, const Administrator& administrator) {
  if (administrator.creator_id == 0) return "(cluster key)";
  const Administrator* creator = find_administrator(map, administrator.creator_id);
  return creator != nullptr ? creator->name : "(deleted)";
}

std::string_view get_audit_outcome(const AuditEntry& entry) {
  return entry.error.code == 0 ? "done" : "refused";
}

Json describe_audit_entry(const AuditEntry& entry) {
  const bool is_done = entry.error.code == 0;
  return {{"id", entry.id},
          {"time", format_wall_time(entry.time)},
          {"administrator", entry.administrator_name},
          {"request", entry.request},
          {"outcome", get_audit_outcome(entry)},
          {"error_code", is_done ? Json() : Json(get_error_code(entry.error.code))},
          {"error_message", is_done ? Json() : Json(entry.error.message)},
          {"map_version", entry.map_version},
          {"omitted_refusal_count", entry.omitted_refusal_count}};
}

bool matches_query(const AuditEntry& entry, const AuditQuery& query) {
  return entry.id < query.end_id &&
         (query.administrator_name.empty() ||
          entry.administrator_name == query.administrator_name) &&
         (query.outcome.empty() || get_audit_outcome(entry) == query.outcome) &&
         entry.request.find(query.request_text) != std::string::npos;
}

}  // namespace

ClientConfig issue_administrator_key(ClusterConnection& connection, const std::string& name,
                                     AdminRole role) {
  require_success(check_name(name, "administrator"));
  const AdminReply reply = require_success(connection.send_request(
      {.operation = AdminOperation::kCreateAdministrator, .name = name, .admin_role = role}));
  if (!reply.masked_key) throw CommandError("the controller sent no key for {:?}", name);
  const ClientConfig& creator = connection.get_config();
  const auto id = static_cast<AdministratorId>(reply.first_id);
  return {
      .cluster_id = creator.cluster_id,
      .controller_endpoints = creator.controller_endpoints,
      .credential = {.role = CredentialRole::kAdministrator,
                     .key = mask_administrator_key(*reply.masked_key, id, creator.credential.key),
                     .administrator_id = id},
      .admin_role = role};
}

// A deletion closes the connections of its subject, which then could not learn the outcome.
IssuedKeys apply_administrator_deletion(ClusterConnection& connection, const std::string& name) {
  connection.require_administrator();
  const MapPointer map = connection.fetch_confirmed_map();
  const Administrator* administrator = find_administrator(*map, name);
  const AdministratorId id = administrator != nullptr ? administrator->id : 0;
  if (id != 0 && id == make_client_identity(connection.get_config()).get_administrator_id() &&
      administrator->role == AdminRole::kAdministrator) {
    throw CommandError(EBUSY, "{:?} cannot delete itself; use another administrator's key", name);
  }
  const MapPointer result =
      connection.apply_change({.operation = AdminOperation::kDeleteAdministrator,
                               .name = name,
                               .expected_objects = {{ObjectKind::kAdministrator, name, id}}});
  IssuedKeys keys{.host_names = list_issued_hosts(*result, id)};
  for (const Administrator* other : list_administrators(*result)) {
    if (other->creator_id == id) keys.administrator_names.push_back(other->name);
  }
  return keys;
}

Json::array_t describe_administrators(ClusterConnection& connection) {
  connection.require_administrator();
  const MapPointer map = connection.fetch_map();
  Json::array_t rows;
  for (const Administrator* administrator : list_administrators(*map)) {
    const AdministratorId id = administrator->id;
    rows.push_back({{"name", administrator->name},
                    {"id", id},
                    {"role", get_admin_role_name(administrator->role)},
                    {"creator", get_creator_name(*map, *administrator)},
                    {"session_count", std::ranges::count(std::views::values(*map->sessions), id,
                                                         &Session::administrator_id)},
                    {"issued_host_key_count", list_issued_hosts(*map, id).size()}});
  }
  return sort_by_name(std::move(rows));
}

Json describe_identity(ClusterConnection& connection) {
  const ClientConfig& config = connection.get_config();
  const AdministratorId id = make_client_identity(config).get_administrator_id();
  const MapPointer map = connection.fetch_map();
  const Administrator* administrator = find_administrator(*map, id);
  if (administrator == nullptr) throw CommandError(EACCES, "no administrator has the ID {}", id);
  return {{"name", administrator->name},
          {"role", get_admin_role_name(administrator->role)},
          {"cluster_id", format_identifier(config.cluster_id)},
          {"version", SYMBLOCK_VERSION}};
}

Json::array_t describe_audit_entries(ClusterConnection& connection, const AuditQuery& query) {
  connection.require_administrator();
  if (!query.outcome.empty() && query.outcome != "done" && query.outcome != "refused") {
    throw CommandError(EINVAL, "the outcome {:?} is unknown; expected done or refused",
                       query.outcome);
  }
  const uint64_t entry_count = connection.fetch_map()->settings.audit_entry_count;
  const uint64_t oldest_id = entry_count - std::min(entry_count, kMaxAuditEntryCount) + 1;
  Json::array_t rows;
  // A small query begins with a small read.
  uint64_t read_count = std::min<uint64_t>(query.max_count, kMaxAuditReadCount);
  for (uint64_t end_id = std::min(query.end_id, entry_count + 1);
       end_id > oldest_id && rows.size() < query.max_count; read_count = kMaxAuditReadCount) {
    const uint64_t first_id = end_id - std::min(end_id - oldest_id, read_count);
    const AdminReply reply = require_success(connection.send_request(
        {.operation = AdminOperation::kReadAuditLog, .ids = {first_id, end_id}}));
    for (const AuditEntry& entry : std::views::reverse(reply.audit_entries)) {
      if (rows.size() < query.max_count && matches_query(entry, query)) {
        rows.push_back(describe_audit_entry(entry));
      }
    }
    end_id = first_id;
  }
  return rows;
}

}  // namespace symblock
