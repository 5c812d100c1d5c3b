// The payloads of IoOperation::kAcquireTokens. One shard keeps the token buckets of a volume with a
// rate limit, and its sessions take their tokens from there (journal/volume-limits.md).
#pragma once

#include <array>
#include <cstdint>

#include "base/hash.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// The indexes of TokenCounts.
enum TokenKind : uint8_t { kOperationTokens, kByteTokens };
inline constexpr std::array kTokenKinds{kOperationTokens, kByteTokens};

using TokenCounts = std::array<int64_t, kTokenKinds.size()>;

// In tokens per second. 0 is no limit.
constexpr uint64_t get_token_rate(const VolumeLimits& limits, TokenKind kind) {
  return kind == kOperationTokens ? limits.max_iops : limits.max_bandwidth;
}

struct TokenRequest {
  TokenCounts required{};  // What the session lacks for its oldest waiting request.
  TokenCounts desired{};   // At least `required`.
};

struct TokenGrant {
  TokenCounts tokens{};
  // The session uses the tokens, and asks again, only after this time.
  uint64_t delay_nanoseconds = 0;
  uint64_t limits_version = 0;  // VolumeLimits::version.
};

// Returns the shard that serves the volume's tokens, among those for which `is_usable(ShardId)` is
// true, or node 0 if there is none. Rendezvous hashing moves only a failed controller's volumes.
ShardId choose_token_server(const ClusterMap& map, VolumeId volume_id, const auto& is_usable) {
  ShardId server;
  uint64_t highest_rank = 0;
  for (const auto& [id, node] : *map.nodes) {
    if (node.role != NodeRole::kController || !node.is_up || node.shard_count == 0) continue;
    const uint64_t rank = IntegerHash()(IntegerHash()(volume_id) + id);
    const ShardId shard{id, static_cast<uint32_t>(rank % node.shard_count)};
    if (rank < highest_rank || !is_usable(shard)) continue;
    server = shard;
    highest_rank = rank;
  }
  return server;
}

}  // namespace symblock
