// The stored state of a write that spans slices. Each value is the start of an otherwise zero
// block.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.hpp"
#include "map/cluster_map.hpp"
#include "map/routing.hpp"

namespace symblock {

constexpr bool is_lock_block(uint64_t block_index) {
  return is_control_block(block_index) && get_auxiliary_index(block_index) != kIntentIndex;
}

// Identifies the write.
struct IntentId {
  SessionId session_id = 0;
  uint64_t request_id = 0;
  VolumeId volume_id = 0;
  uint64_t anchor_block = 0;
  uint64_t map_version = 0;  // At which its coordinator took the first lock.

  friend bool operator==(const IntentId&, const IntentId&) = default;
};

// In an auxiliary block of the first locked block.
struct LockValue {
  IntentId intent;
  uint64_t first_block = 0;
  uint64_t block_count = 0;
  // A higher one, other than kIntentIndex, only if a lost intent's lock starts at the same block.
  uint64_t auxiliary_index = kLockIndex;
};

// In auxiliary block kIntentIndex of the anchor. The payload is the write's `length` bytes, from
// auxiliary block kFirstPayloadIndex on.
struct IntentValue {
  IntentId id;
  uint64_t offset = 0;
  uint32_t length = 0;
  uint32_t is_trim = 0;
};

enum class IntentOutcome : uint8_t {
  kCompletes,
  kLost,       // Its state was destroyed, so its locked blocks may be half written.
  kAbandoned,  // Its loss was accepted or its volume deleted, so its locks are void.
};

// Returns the map version of the newest loss, in the caches or in the pool, of `volume` at `key`.
inline MapVersion get_loss_version(const ClusterMap& map, RoutingKey key, const Volume& volume) {
  return std::max(map.get_base_slice(key).pool_loss_version,
                  volume.policy == WritePolicy::kWriteBack ? map.get_slice(key).loss_version : 0);
}

// Returns the outcome of the part of `intent` at `key`.
inline IntentOutcome get_intent_outcome(const ClusterMap& map, const IntentId& intent,
                                        RoutingKey key) {
  const Volume* volume = map.find_volume(intent.volume_id);
  if (volume == nullptr) return IntentOutcome::kAbandoned;
  const MapVersion loss_version = get_loss_version(map, key, *volume);
  if (loss_version <= intent.map_version) return IntentOutcome::kCompletes;
  return loss_version > volume->accepted_loss_version ? IntentOutcome::kLost
                                                      : IntentOutcome::kAbandoned;
}

// The intent as a whole has the outcome of its anchor.
inline IntentOutcome get_intent_outcome(const ClusterMap& map, const IntentId& intent) {
  return get_intent_outcome(map, intent, get_routing_key(intent.volume_id, intent.anchor_block));
}

}  // namespace symblock
