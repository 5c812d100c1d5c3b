// A bundle is a directory with the files that one machine needs in /etc/symblock.
#pragma once

#include <filesystem>
#include <optional>

#include "cli/output.hpp"
#include "config/cluster_config.hpp"

namespace symblock {

// Writes the administrator's client file and every machine's bundle, from the cluster file in
// `directory`, whose contents are `config`. Deletes the bundles of other machines. Returns one row
// per machine. Throws CommandError.
Json write_bundles(const ClusterConfig& config, const std::filesystem::path& directory);

// Returns the cluster file that write_bundles last used in `directory`, if a bundle still has it.
std::optional<ClusterConfig> load_bundled_config(const std::filesystem::path& directory);

// Whether `directory` is the output of write_bundles, or one bundle.
bool has_deployment_files(const std::filesystem::path& directory);

}  // namespace symblock
