// Disk space that a deployed node takes at its start, so that other files cannot use it up.
#pragma once

#include <optional>
#include <string_view>

#include "config/cluster_config.hpp"

namespace symblock {

// Returns `setting`, which by default is off only at a loopback address, as in a local cluster.
bool is_preallocation_enabled(std::optional<bool> setting, std::string_view address);

// Fails unless the file system of `directory` has `size` bytes available, and some for other files.
Result<void> check_available_space(const std::filesystem::path& directory, uint64_t size);
// Returns the disk space of the file, or 0 if it does not exist.
uint64_t get_allocated_size(const std::filesystem::path& path);
// Allocates the file's holes, while check_available_space passes for the remaining ones. A new or
// empty file first gets `initial_size`.
Result<void> allocate_file(const std::filesystem::path& path, uint64_t initial_size);

// etcd exits on a full file system. Its next start then deletes the reserve, and a start with
// enough space allocates it again.
void maintain_etcd_reserve(const ClusterConfig& config, const EtcdConfig& member);

}  // namespace symblock
