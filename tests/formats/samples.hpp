// The contents of the format fixtures. Each write function produces a sample with this release's
// code, each read function lists what it finds in one, and each list function what it must find.
//
// The fixtures of earlier releases have the same contents, so these must not change. To cover a new
// field or operation, add a sample.
#pragma once

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "block/storage_limits.hpp"
#include "config/cluster_config.hpp"
#include "map/cluster_map.hpp"
#include "map/map_format.hpp"
#include "pool/pool_options.hpp"

namespace symblock::formats {

inline constexpr uint64_t kSampleClusterId = 0x5a3b1e;
inline constexpr VolumeId kSampleVolumeId = 3;
inline constexpr SessionId kSampleSessionId = (SessionId{9} << 32) + 1;
inline constexpr uint32_t kSampleCacheShardCount = 2;
inline constexpr size_t kSampleCacheSize = (1 + 32 * kSampleCacheShardCount) * size_t{kBlockSize};

// The first bytes of the block name it, and the rest is 0 except for the last byte.
inline ByteVector make_sample_block(uint64_t block_index, WriteVersion version) {
  ByteVector block(kBlockSize);
  store_value(store_value(block.data(), block_index), version);
  block.back() = std::byte{0xa5};
  return block;
}

inline PoolConfig make_sample_pool_config(const std::filesystem::path& data_directory) {
  PoolConfig pool;
  pool.name = "pool-1";
  pool.shard_count = 1;
  pool.data_directory = data_directory;
  pool.capacity = kMinPoolShardCapacity;
  return pool;
}

// A shard's file with every operation up to format version 3, a checkpoint, and relocated blocks.
ByteVector write_pool_sample();
Result<std::vector<std::string>> read_pool_sample(ByteSpan file);
std::vector<std::string> list_pool_sample_contents();

// A shard's file with the operations and the pages of histories, since format version 4. It has two
// snapshots, which make_snapshot_map lists.
MapPointer make_snapshot_map();
ByteVector write_history_sample();
Result<std::vector<std::string>> read_history_sample(ByteSpan file);
std::vector<std::string> list_history_sample_contents();

// A cache of two shards after a kill, with every kind of slot and cell.
ByteVector write_cache_sample();
Result<std::vector<std::string>> read_cache_sample(MutableByteSpan memory);
std::vector<std::string> list_cache_sample_contents();

// A map in which every field has a value of its own somewhere.
ClusterMap make_sample_map();
// A change of that map, which erases an entry of every table, such as the volume "erased".
MapChange make_sample_map_change();

// A cluster file in which no key has its default. Its key_path is relative.
ClusterConfig make_sample_cluster_config();
// The client files of that cluster. Their keys are derived from the cluster's.
ClientConfig make_sample_administrator_config();
ClientConfig make_sample_host_config();

}  // namespace symblock::formats
