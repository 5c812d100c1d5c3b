// The sizes that the storage of one shard may have.
#pragma once

#include <cstddef>
#include <cstdint>

namespace symblock {

// The smallest cache region in which a 1 MiB write always makes progress.
inline constexpr size_t kMinShardCacheSize = size_t{16} << 20;
// The smallest file of a pool shard, and the largest that 32-bit slot numbers address.
inline constexpr uint64_t kMinPoolShardCapacity = uint64_t{16} << 20;
inline constexpr uint64_t kMaxPoolShardCapacity = uint64_t{16} << 40;
// The memory for a pool shard's index pages. About 3 MiB cover 1 GiB of data.
inline constexpr uint64_t kDefaultIndexCacheSize = uint64_t{256} << 20;
// Above this share of a pool's capacity, the log and `status` warn.
inline constexpr uint64_t kPoolWarningPercent = 80;

}  // namespace symblock
