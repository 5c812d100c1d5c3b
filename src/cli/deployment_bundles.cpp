#include "cli/deployment_bundles.hpp"

#include <fmt/format.h>

#include "base/files.hpp"
#include "config/deployment.hpp"
#include "config/key_file.hpp"
#include "management/command_error.hpp"
#include "node/api_process.hpp"

namespace symblock {
namespace {

constexpr const char* kBundlesDirectoryName = "bundles";
constexpr const char* kUnitsFileName = "units";

std::vector<std::filesystem::path> list_bundles(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> bundles;
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(directory / kBundlesDirectoryName, error)) {
    if (!entry.is_symlink() && exists(entry.path() / kUnitsFileName)) bundles.push_back(entry);
  }
  return bundles;
}

// Returns where the bundle's cluster file expects the key, or else the bundle's top level, from
// which the operator installs it.
std::filesystem::path get_bundled_key_path(const ClusterConfig& config,
                                           const std::filesystem::path& bundle) {
  const auto bundled = load_cluster_config_without_key(get_cluster_file_path(bundle));
  const std::string prefix = (absolute(bundle) / "").lexically_normal();
  return bundled && bundled->key_path.native().starts_with(prefix)
             ? bundled->key_path
             : bundle / config.key_path.filename();
}

// Keeps files that write_bundles does not write, and then the directory too.
void remove_bundle(const ClusterConfig& config, const std::filesystem::path& bundle) {
  for (const std::filesystem::path& path :
       {get_bundled_key_path(config, bundle), get_client_file_path(bundle),
        get_cluster_file_path(bundle), bundle / kUnitsFileName}) {
    std::filesystem::remove(path);
  }
  if (std::filesystem::is_empty(bundle)) std::filesystem::remove(bundle);
  print_message(fmt::format("Deleted the bundle of {}, which is no longer in the cluster file.",
                            bundle.filename().string()));
}

}  // namespace

std::optional<ClusterConfig> load_bundled_config(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> bundles = list_bundles(directory);
  // Release 0.1.0 kept the outdated bundles of removed machines.
  std::ranges::sort(bundles, std::greater{}, [](const std::filesystem::path& bundle) {
    return last_write_time(bundle / kUnitsFileName);
  });
  if (bundles.empty()) return std::nullopt;
  const auto config = load_cluster_config_without_key(get_cluster_file_path(bundles.front()));
  if (config) return *config;
  throw CommandError(
      "cannot compare the cluster file with its last bundle: {}; repair or delete {}",
      config.error().message, bundles.front().string());
}

bool has_deployment_files(const std::filesystem::path& directory) {
  return exists(directory / kBundlesDirectoryName) || exists(directory / kUnitsFileName);
}

Json write_bundles(const ClusterConfig& config, const std::filesystem::path& directory) {
  const ClientConfig client = make_client_file(config, directory);
  require_success(save_client_config(client, get_client_file_path(directory)));
  require_success(save_api_authority(config, directory));
  require_success(create_private_directory(directory / kBundlesDirectoryName));
  Json rows = Json::array();
  const auto machine_units = list_machine_units(config);
  for (const auto& [name, units] : machine_units) {
    const std::filesystem::path bundle = directory / kBundlesDirectoryName / name;
    require_success(create_private_directory(bundle));
    copy_file(get_cluster_file_path(directory), get_cluster_file_path(bundle),
              std::filesystem::copy_options::overwrite_existing);
    std::string unit_names;
    std::vector<std::string_view> roles;
    for (const auto& [role, instance] : units) {
      unit_names += fmt::format("symblock-{}@{}.service\n", role, instance);
      roles.push_back(role);
    }
    require_success(replace_file(bundle / kUnitsFileName, unit_names));
    require_success(save_client_config(client, get_client_file_path(bundle)));
    const std::filesystem::path key_path = get_bundled_key_path(config, bundle);
    require_success(create_private_directory(key_path.parent_path()));
    require_success(save_cluster_key(key_path, config.cluster_id, config.credential.key));
    rows.push_back({{"name", name},
                    {"roles", fmt::format("{}", fmt::join(roles, ","))},
                    {"bundle", bundle.string()}});
  }
  for (const std::filesystem::path& bundle : list_bundles(directory)) {
    if (!machine_units.contains(bundle.filename())) remove_bundle(config, bundle);
  }
  return rows;
}

}  // namespace symblock
