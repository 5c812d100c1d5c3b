// The process of `symblock run api`.
#pragma once

#include <filesystem>
#include <string>

#include "config/cluster_config.hpp"

namespace symblock {

struct ApiOptions {
  std::string name = "api";  // In the log.
  Endpoint endpoint;
  // In PEM format. If they are empty, the process issues its certificate from the cluster key.
  std::filesystem::path certificate_path;
  std::filesystem::path private_key_path;
};

// Each returns after a termination signal, and serves no request with the key of `config`.
Result<void> run_api(const ClusterConfig& config, const ApiOptions& options);
// Needs the certificate's files.
Result<void> run_api(const ClientConfig& config, const ApiOptions& options);

// Writes the certificate with which clients verify the API, into the directory of `up` or `init`.
Result<void> save_api_authority(const ClusterConfig& config,
                                const std::filesystem::path& directory);

}  // namespace symblock
