// The ID and the role of a named administrator. docs/security.md lists what each role allows.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace symblock {

using AdministratorId = uint32_t;  // Starts at 1 and is never reused.
// The holder of the client file that `up` and `init` write.
inline constexpr AdministratorId kFirstAdministratorId = 1;
inline constexpr AdministratorId kMaxAdministratorId = (1 << 24) - 1;  // See HelloRequest.

// Each role includes the previous one. The values are part of the map's format.
enum class AdminRole : uint8_t { kViewer, kOperator, kAdministrator };

inline constexpr std::array<std::string_view, 3> kAdminRoleNames{"viewer", "operator",
                                                                 "administrator"};

constexpr std::string_view get_admin_role_name(AdminRole role) {
  return role > AdminRole::kAdministrator ? "unknown" : kAdminRoleNames[static_cast<size_t>(role)];
}

constexpr std::optional<AdminRole> parse_admin_role(std::string_view name) {
  for (size_t index = 0; index < kAdminRoleNames.size(); ++index) {
    if (kAdminRoleNames[index] == name) return static_cast<AdminRole>(index);
  }
  return std::nullopt;
}

}  // namespace symblock
