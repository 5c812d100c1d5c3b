// Block addresses and their routing keys. Both are part of the stored formats.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <cstdint>

#include "base/types.hpp"

namespace symblock {

// Besides its data blocks, a volume has auxiliary blocks, which hold the state of writes that span
// slices. Each belongs to one data block, its anchor, and has the anchor's routing key. Caches and
// pools store both kinds alike.
inline constexpr uint64_t kAuxiliaryFlag = uint64_t{1} << 63;
inline constexpr unsigned kAuxiliaryIndexBits = 14;
inline constexpr uint32_t kLockIndex = 0;
inline constexpr uint32_t kIntentIndex = 1;
inline constexpr uint32_t kFirstPayloadIndex = kBlocksPerExtent;
inline constexpr uint32_t kFirstStagedIndex = kFirstPayloadIndex + kMaxRequestSize / kBlockSize;

constexpr bool is_auxiliary_block(uint64_t block_index) {
  return (block_index & kAuxiliaryFlag) != 0;
}

constexpr uint64_t make_auxiliary_block(uint64_t anchor_block, uint32_t auxiliary_index) {
  return kAuxiliaryFlag | (anchor_block << kAuxiliaryIndexBits) | auxiliary_index;
}

constexpr uint32_t get_auxiliary_index(uint64_t block_index) {
  return static_cast<uint32_t>(block_index % (1U << kAuxiliaryIndexBits));
}

// A data block is its own anchor.
constexpr uint64_t get_anchor_block(uint64_t block_index) {
  return is_auxiliary_block(block_index) ? (block_index & ~kAuxiliaryFlag) >> kAuxiliaryIndexBits
                                         : block_index;
}

// Locks and intents are control blocks: a home must know all of them before it serves.
constexpr bool is_control_block(uint64_t block_index) {
  return is_auxiliary_block(block_index) && get_auxiliary_index(block_index) < kFirstPayloadIndex;
}

struct BlockAddress {
  VolumeId volume_id = 0;
  uint64_t block_index = 0;

  friend auto operator<=>(const BlockAddress&, const BlockAddress&) = default;
};

// The high 56 bits hash the extent; the low 8 are the block's index in it.
inline RoutingKey get_routing_key(VolumeId volume_id, uint64_t block_index) {
  const uint64_t anchor_block = get_anchor_block(block_index);
  const std::array<uint64_t, 2> extent{volume_id, anchor_block / kBlocksPerExtent};
  const uint64_t hash = XXH3_64bits(extent.data(), sizeof extent);
  return (hash - hash % kBlocksPerExtent) | anchor_block % kBlocksPerExtent;
}

}  // namespace symblock
