// The stored state of a write that spans slices. Each value is the start of an otherwise zero
// block.
#pragma once

#include <cstdint>

#include "base/types.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// Identifies the write.
struct IntentId {
  SessionId session_id = 0;
  uint64_t request_id = 0;
  VolumeId volume_id = 0;
  uint64_t anchor_block = 0;
  uint64_t map_version = 0;  // At which its coordinator took the first lock.

  friend bool operator==(const IntentId&, const IntentId&) = default;
};

// In auxiliary block kLockIndex of the first locked block.
struct LockValue {
  IntentId intent;
  uint64_t first_block = 0;
  uint64_t block_count = 0;
};

// In auxiliary block kIntentIndex of the anchor. The payload is the write's `length` bytes, from
// auxiliary block kFirstPayloadIndex on.
struct IntentValue {
  IntentId id;
  uint64_t offset = 0;
  uint32_t length = 0;
  uint32_t is_trim = 0;
};

enum class IntentFate : uint8_t {
  kCompletes,
  kLost,       // Its state was destroyed, so its locked blocks may be half written.
  kAbandoned,  // Its loss was accepted or its volume deleted, so its locks are void.
};

inline IntentFate get_intent_fate(const ClusterMap& map, const IntentId& intent) {
  const Volume* volume = map.find_volume(intent.volume_id);
  if (volume == nullptr) return IntentFate::kAbandoned;
  const Slice& anchor_slice = map.get_slice(get_routing_key(intent.volume_id, intent.anchor_block));
  if (volume->policy == WritePolicy::kWriteThrough ||
      anchor_slice.loss_version <= intent.map_version) {
    return IntentFate::kCompletes;
  }
  return is_data_lost(anchor_slice, *volume) ? IntentFate::kLost : IntentFate::kAbandoned;
}

}  // namespace symblock
