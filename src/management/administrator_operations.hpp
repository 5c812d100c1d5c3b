// Administrators and the audit log. Each function throws CommandError.
#pragma once

#include <optional>
#include <string>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"

namespace symblock {

// Returns the new administrator's client file.
ClientConfig issue_administrator_key(ClusterConnection& connection, const std::string& name,
                                     AdminRole role);

// The holders of the keys that an administrator has seen. Its deletion does not revoke them.
struct IssuedKeys {
  std::vector<std::string> host_names;
  std::vector<std::string> administrator_names;
};

IssuedKeys apply_administrator_deletion(ClusterConnection& connection, const std::string& name);
// Ordered by name.
Json::array_t describe_administrators(ClusterConnection& connection);
// The administrator whose key `connection` uses, and its cluster.
Json describe_identity(ClusterConnection& connection);

struct AuditQuery {
  size_t max_count = 100;
  uint64_t end_id = UINT64_MAX;  // Only older entries.
  // Empty ones match every entry.
  std::string administrator_name;
  std::string outcome;       // "done" or "refused".
  std::string request_text;  // A substring.
};

// Returns the newest matching entries, the newest first.
Json::array_t describe_audit_entries(ClusterConnection& connection, const AuditQuery& query);

}  // namespace symblock
