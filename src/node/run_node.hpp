// The main function of each role. Call one from the main thread of a process that has no other
// threads. Each logs to stderr, and returns after SIGTERM or SIGINT, or with the error that
// prevented its start.
#pragma once

#include <string_view>

#include "base/result.hpp"
#include "config/cluster_config.hpp"

namespace symblock {

Result<void> run_controller(const ClusterConfig& config, std::string_view name,
                            const std::filesystem::path& storage_id_path);
// `storage_id_path` is for check_storage_id.
Result<void> run_pool(const ClusterConfig& config, std::string_view name,
                      const std::filesystem::path& storage_id_path);
// An agent serves vhost-user-blk unless `vhost_user_directory` is empty.
Result<void> run_agent(const ClusterConfig& config, std::string_view name,
                       const std::filesystem::path& vhost_user_directory);
// An agent that needs no cluster file, and has only the access of the client file's credential.
Result<void> run_host_agent(const ClientConfig& config, const NbdConfig& nbd,
                            const std::optional<Endpoint>& metrics_endpoint,
                            const std::filesystem::path& vhost_user_directory);

// Replaces the process with etcd, so it returns only an error. Set `is_bootstrap` for every member
// of a new etcd cluster. Without it, a member that has no data waits until the others have a
// quorum, and joins under a new member ID.
Result<void> run_etcd(const ClusterConfig& config, std::string_view name, bool is_bootstrap);

}  // namespace symblock
