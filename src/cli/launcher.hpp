// `symblock up`, `start` and `down`. `directory` is absolute. All throw CommandError.
#pragma once

#include <filesystem>
#include <string>

#include "cli/local_settings.hpp"

namespace symblock {

// Creates the cluster unless it exists, starts its stopped nodes, and waits until it serves I/O.
// Unless `is_detached`, it then waits for a termination signal and stops the cluster.
void start_local_cluster(const std::filesystem::path& directory, const LocalSettings& settings,
                         bool is_detached);

// Returns once the node listens, which needs no other node.
void start_local_node(const std::filesystem::path& directory, const std::string& name,
                      bool is_etcd_bootstrap);

// Destages, stops every process and deletes the cache files. Unless `accept_data_loss`, it deletes
// them only once every slice is clean.
void stop_local_cluster(const std::filesystem::path& directory, bool accept_data_loss);

}  // namespace symblock
