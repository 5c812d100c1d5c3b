// `symblock up`, `start`, `add`, `remove` and `down`. `directory` is absolute. All throw
// CommandError.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/local/local_settings.hpp"

namespace symblock {

// Creates the cluster unless it exists, starts its stopped nodes, and waits until it serves I/O.
// Unless `is_detached`, it then waits for a termination signal and stops the cluster.
void start_local_cluster(const std::filesystem::path& directory, const LocalSettings& settings,
                         bool is_detached, bool is_json);

// Returns once the node listens, which needs no other node.
void start_local_node(const std::filesystem::path& directory, const std::string& name,
                      bool is_etcd_bootstrap);

// Adds nodes like the cluster's last one of `role`, and returns their names once they have joined.
std::vector<std::string> add_local_nodes(const std::filesystem::path& directory, NodeRole role,
                                         uint32_t count);

// Drains the nodes, removes them from the map and the cluster file, and deletes their storage.
void remove_local_nodes(const std::filesystem::path& directory,
                        const std::vector<std::string>& names);

// Destages, stops every process and deletes the cache files. Unless `accept_data_loss`, it deletes
// them only once every slice is clean.
void stop_local_cluster(const std::filesystem::path& directory, bool accept_data_loss);

}  // namespace symblock
