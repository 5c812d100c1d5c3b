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
// discarded.
Result<void> check_pool_layout(uint64_t cluster_id, const PoolConfig& pool);

// Opens or creates a shard's log file. Waits for a killed predecessor's writes to finish.
Result<std::unique_ptr<File>> open_shard_file(UringReactor& reactor, const PoolConfig& pool,
                                              uint32_t shard_index);

}  // namespace symblock
