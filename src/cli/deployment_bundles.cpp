#include "cli/deployment_bundles.hpp"

#include <fmt/format.h>

#include "base/files.hpp"
#include "cli/command_error.hpp"
#include "config/deployment.hpp"
#include "config/key_file.hpp"

namespace symblock {
namespace {

constexpr const char* kBundlesDirectoryName = "bundles";
constexpr const char* kUnitsFileName = "units";

}  // namespace

bool has_deployment_files(const std::filesystem::path& directory) {
  return exists(directory / kBundlesDirectoryName) || exists(directory / kUnitsFileName);
}

Json write_bundles(const ClusterConfig& config, const std::filesystem::path& directory) {
  const ClientConfig client = make_client_config(config);
  require_success(save_client_config(client, get_client_file_path(directory)));
  require_success(create_private_directory(directory / kBundlesDirectoryName));
  Json rows = Json::array();
  for (const auto& [name, roles] : list_machine_roles(config)) {
    const std::filesystem::path bundle = directory / kBundlesDirectoryName / name;
    require_success(create_private_directory(bundle));
    copy_file(get_cluster_file_path(directory), get_cluster_file_path(bundle),
              std::filesystem::copy_options::overwrite_existing);
    std::string unit_names;
    for (const std::string_view role : roles) {
      unit_names += fmt::format("symblock-{}@{}.service\n", role, name);
    }
    require_success(replace_file(bundle / kUnitsFileName, unit_names));
    require_success(save_client_config(client, get_client_file_path(bundle)));
    require_success(save_cluster_key(bundle / config.key_path.filename(), config.cluster_id,
                                     config.credential.key));
    rows.push_back({{"name", name},
                    {"roles", fmt::format("{}", fmt::join(roles, ","))},
                    {"bundle", bundle.string()}});
  }
  return rows;
}

}  // namespace symblock
