// The client file, which tells hosts and commands how to reach a cluster, and holds their key.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "io/reactor.hpp"
#include "security/credential.hpp"

namespace symblock {

struct ClientConfig {
  uint64_t cluster_id = 0;
  // With a host's credential, the host. Otherwise it only names sessions, and the file's default is
  // the machine's name.
  std::string host_name;
  // Control endpoints of controllers. Any one of them is enough to fetch the map.
  std::vector<Endpoint> controller_endpoints;
  Credential credential;                             // A file holds an administrator's or a host's.
  AdminRole admin_role = AdminRole::kAdministrator;  // Informs the file's reader. The map decides.

  friend bool operator==(const ClientConfig&, const ClientConfig&) = default;
};

// An empty `path` means the value of SYMBLOCK_CONFIG.
Result<ClientConfig> load_client_config(const std::filesystem::path& path);
// Returns the contents of the file. An empty host_name is omitted.
std::string format_client_config(const ClientConfig& config);
// Replaces the file atomically, with mode 0600.
Result<void> save_client_config(const ClientConfig& config, const std::filesystem::path& path);

}  // namespace symblock
