// The messages between a flush's coordinator and the other controller shards.
#pragma once

#include <cstdint>

#include "base/types.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

enum class FlushAction : uint32_t {
  kConfirm = 1,  // Only the reply's map version matters.
  kDestage = 2,  // Stores the volume's acknowledged writes in the pool.
  kBarrier = 3,  // See kIoBarrier.
  // Answered at once, for all shards of the receiver's node. Each shard in the reply's
  // clean_shard_mask would have answered a kDestage at once, with the same map version.
  kListCleanShards = 4,
};

// Bit i stands for a controller's shard with the index i.
using ShardMask = uint64_t;
inline constexpr uint32_t kShardMaskBitCount = 64;

// kShardFlush is an array of these. The action applies to each slice whose home is the receiver and
// whose epoch, in the reply's map, is not newer than the request's map version.
struct ShardFlushRequest {
  uint64_t tag = 0;
  VolumeId volume_id = 0;
  FlushAction action{};
  uint32_t reserved = 0;
  SessionId candidate_id = 0;  // If not 0, a session that could become the sole writer.
};
static_assert(sizeof(ShardFlushRequest) == 32);

// kShardFlushReply is an array of these, for requests of any earlier frames, in any order.
struct ShardFlushReply {
  uint64_t tag = 0;
  IoStatus status{};              // kOk or kNoSpace.
  uint32_t has_other_writer = 0;  // Besides the candidate, recently.
  ShardMask clean_shard_mask = 0;
  NodeId listed_node = 0;  // The sender, in a reply to kListCleanShards.
  uint32_t reserved = 0;
};
static_assert(sizeof(ShardFlushReply) == 32);

}  // namespace symblock
