// A bundle is a directory with the files that one machine needs in /etc/symblock.
#pragma once

#include <filesystem>

#include "cli/output.hpp"
#include "config/cluster_config.hpp"

namespace symblock {

// Writes the administrator's client file and every machine's bundle, from the cluster file in
// `directory`, whose contents are `config`. Returns one row per machine. Throws CommandError.
Json write_bundles(const ClusterConfig& config, const std::filesystem::path& directory);

// Whether `directory` is the output of write_bundles, or one bundle.
bool has_deployment_files(const std::filesystem::path& directory);

}  // namespace symblock
