// Identifiers, sizes and limits that every component shares.
#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>

namespace symblock {

using NodeId = uint32_t;      // Starts at 1 and is never reused; 0 is "no node".
using VolumeId = uint64_t;    // Starts at 1 and is never reused.
using SessionId = uint64_t;   // (map version that opened the session) << 32 | index; 0 is "none".
using MapVersion = uint32_t;  // Starts at 1; 0 is "no map".
using RoutingKey = uint64_t;

// Monotonic time. A Timestamp counts from an arbitrary origin and is local to one process.
using Duration = std::chrono::nanoseconds;
using Timestamp = std::chrono::nanoseconds;

inline constexpr uint32_t kSectorSize = 512;
inline constexpr uint32_t kBlockSize = 4096;
inline constexpr uint32_t kBlocksPerExtent = 256;
inline constexpr uint32_t kExtentSize = kBlockSize * kBlocksPerExtent;
inline constexpr uint32_t kMaxRequestSize = 32 * kExtentSize;
inline constexpr uint64_t kMaxVolumeSize = uint64_t{1} << 56;

// Orders the writes to a block: the home's map version in the high 30 bits, then a counter of the
// home shard that restarts at each map version. A new home has a higher map version than any that
// its predecessor used for the slice, so versions increase across takeovers.
using WriteVersion = uint64_t;
inline constexpr unsigned kWriteCounterBits = 34;

constexpr WriteVersion get_first_write_version(MapVersion map_version) {
  return WriteVersion{map_version} << kWriteCounterBits;
}

constexpr MapVersion get_map_version(WriteVersion version) {
  return static_cast<MapVersion>(version >> kWriteCounterBits);
}

// Identifies writes that end together: those of a library process, or of one connection to a front
// end. 0 is an unknown writer.
using WriterId = uint64_t;

// Returns the map version that opened the session. Older maps do not list it.
constexpr MapVersion get_opening_version(SessionId id) { return static_cast<MapVersion>(id >> 32); }

// One event loop of a controller or a pool node.
struct ShardId {
  NodeId node = 0;
  uint32_t index = 0;

  friend auto operator<=>(const ShardId&, const ShardId&) = default;
};

// The index of a node's control loop, which exchanges heartbeats and serves admin requests.
inline constexpr uint32_t kControlShardIndex = UINT32_MAX;

}  // namespace symblock
