// The files of a pool node's data directory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "config/cluster_config.hpp"
#include "io/uring_reactor.hpp"
#include "map/rollback.hpp"

namespace symblock {

// Records the node's name, shard count and capacity at the first start, and refuses other values
// later: a different set of shard files would make the node a new disk, whose replicas are
// discarded. The first start also refuses a capacity that exceeds the file system's size.
// With `needs_free_space`, a new node must be able to preallocate its files.
Result<void> check_pool_layout(uint64_t cluster_id, const PoolConfig& pool,
                               bool needs_free_space = false);

bool should_preallocate(const ClusterConfig& config, const PoolConfig& pool);
// Returns whether the shards' files have all their disk space. A node with data must be able to
// start, so a failure is only logged.
bool preallocate_shard_files(const PoolConfig& pool);

// The sequence numbers at which a process has exited, which need no etcd. The record is empty if no
// process has stored one. A copy of the directory from before that exit lacks it.
Result<SequenceRecord> load_final_record(const PoolConfig& pool);
Result<void> save_final_record(const PoolConfig& pool, const SequenceRecord& record);

// Opens or creates a shard's log file. Waits for a killed predecessor's writes to finish.
Result<std::unique_ptr<File>> open_shard_file(UringReactor& reactor, const PoolConfig& pool,
                                              uint32_t shard_index);

}  // namespace symblock
