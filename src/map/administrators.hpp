// The named administrators. An empty ClusterMap::administrators stands for the first one alone, so
// the maps of new clusters and of earlier releases need no conversion. The last administrator
// cannot be deleted, so the table never becomes empty again.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

inline constexpr size_t kMaxAdministratorCount = 1024;

// Ordered by ID.
[[nodiscard]] std::vector<const Administrator*> list_administrators(const ClusterMap& map);
// Each returns null if there is no such administrator.
[[nodiscard]] const Administrator* find_administrator(const ClusterMap& map, AdministratorId id);
[[nodiscard]] const Administrator* find_administrator(const ClusterMap& map, std::string_view name);

// Fails with EKEYREVOKED if `id` was deleted, and with EPERM if its role is below `required_role`.
// ID 0 stands for the cluster key, which has every role.
Result<void> check_admin_role(const ClusterMap& map, AdministratorId id, AdminRole required_role);

Result<AdministratorId> create_administrator(MapEditor& editor, const std::string& name,
                                             AdminRole role, AdministratorId creator_id);
// Also closes its sessions.
Result<void> delete_administrator(MapEditor& editor, std::string_view name);

}  // namespace symblock
