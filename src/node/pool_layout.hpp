// The files of a pool node's data directory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "config/cluster_config.hpp"
#include "io/uring_reactor.hpp"

namespace symblock {

// Records the node's name, shard count and capacity at the first start, and refuses other values
// later: a different set of shard files would make the node a new disk, whose replicas are
// discarded. The first start also refuses a capacity that exceeds the file system's size.
Result<void> check_pool_layout(uint64_t cluster_id, const PoolConfig& pool);

// Returns the default path of pool node `name`'s storage ID. A node that could read its cluster
// file finds this file too, whichever disks are mounted.
std::filesystem::path get_storage_id_path(const std::filesystem::path& cluster_directory,
                                          std::string_view name);

// Records `storage_id` in the file `path`, which is outside the pool's disk, and refuses another ID
// later. A node whose disk is not mounted would otherwise join as a new disk, and the real one
// would be erased when it returns.
Result<void> check_storage_id(const std::filesystem::path& path, const PoolConfig& pool,
                              uint64_t storage_id);

// Opens or creates a shard's log file. Waits for a killed predecessor's writes to finish.
Result<std::unique_ptr<File>> open_shard_file(UringReactor& reactor, const PoolConfig& pool,
                                              uint32_t shard_index);

}  // namespace symblock
