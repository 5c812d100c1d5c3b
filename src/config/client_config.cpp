#include "config/client_config.hpp"

#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdlib>

#include "base/files.hpp"
#include "config/key_file.hpp"
#include "config/toml_file.hpp"
#include "io/endpoint_text.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

constexpr const char* kHostRole = "host";

void read_role(TableReader& reader, ClientConfig& config) {
  Credential& credential = config.credential;
  std::string role(get_admin_role_name(config.admin_role));
  reader.require_keys({"role"});
  reader.read_string("role", role);
  if (role == kHostRole) {
    credential.role = CredentialRole::kHost;
    reader.require_keys({"host_name", "key_version"});
    reader.read_integer("key_version", credential.key_version);
  } else if (const auto admin_role = parse_admin_role(role)) {
    credential.role = CredentialRole::kAdministrator;
    config.admin_role = *admin_role;
  } else {
    reader.reject_value("role", "expected viewer, operator, administrator or host");
  }
  reader.read_integer("administrator_id", credential.administrator_id);
  if (credential.administrator_id == 0 || credential.administrator_id > kMaxAdministratorId) {
    reader.reject_value("administrator_id", fmt::format("expected 1 to {}", kMaxAdministratorId));
  }
}

std::string get_machine_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  SYMBLOCK_CHECK(gethostname(name.data(), name.size()) == 0);
  return name.data();
}

}  // namespace

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  const char* effective_path = path.empty() ? secure_getenv("SYMBLOCK_CONFIG") : path.c_str();
  if (effective_path == nullptr || *effective_path == '\0') {
    return make_error(EINVAL, "no client file: pass --config FILE or set SYMBLOCK_CONFIG");
  }
  ClientConfig config{.host_name = get_machine_name()};
  const auto key = read_private_file(effective_path, [&config](TableReader& reader) {
    if (reader.has_key("etcd")) {
      reader.reject_value("etcd", "this is a cluster file; expected a client file (client.toml)");
    }
    reader.require_keys({"cluster_id", "controllers"});
    reader.read_identifier("cluster_id", config.cluster_id);
    reader.read_string("host_name", config.host_name);
    reader.read_endpoints("controllers", config.controller_endpoints);
    read_role(reader, config);
    if (config.credential.role == CredentialRole::kHost) {
      const auto result = check_name(config.host_name, "host");
      if (!result) reader.reject_value("host_name", result.error().message);
    }
  });
  if (!key) return tl::unexpected(key.error());
  config.credential.key = *key;
  return config;
}

std::string format_client_config(const ClientConfig& config) {
  toml::array controllers;
  for (const Endpoint& endpoint : config.controller_endpoints) {
    controllers.push_back(format_endpoint_text(endpoint));
  }
  const Credential& credential = config.credential;
  SYMBLOCK_CHECK(credential.role != CredentialRole::kNode);
  const bool is_host = credential.role == CredentialRole::kHost;
  toml::table table{{"cluster_id", format_identifier(config.cluster_id)},
                    {"controllers", controllers},
                    {"role", is_host ? kHostRole : get_admin_role_name(config.admin_role)},
                    {"key", format_key(credential.key)}};
  if (is_host) table.insert("key_version", int64_t{credential.key_version});
  if (credential.administrator_id != kFirstAdministratorId) {
    table.insert("administrator_id", int64_t{credential.administrator_id});
  }
  if (!config.host_name.empty()) table.insert("host_name", config.host_name);
  return format_toml_file(std::move(table));
}

Result<void> save_client_config(const ClientConfig& config, const std::filesystem::path& path) {
  return replace_file(path, format_client_config(config));
}

}  // namespace symblock
