// What a loss or a deleted volume means for a write that spans slices.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.hpp"
#include "block/routing.hpp"
#include "cache/block_range.hpp"
#include "cache/control_cell.hpp"
#include "controller/intent/range_pieces.hpp"
#include "map/cluster_map.hpp"
#include "map/data_loss.hpp"

namespace symblock {

enum class IntentOutcome : uint8_t {
  kCompletes,
  kLost,       // Its anchor's state was destroyed, so its locked blocks may be half written.
  kAbandoned,  // That loss was accepted, or its volume deleted.
};

// The volume of `range` must exist.
inline bool has_lost_block(const ClusterMap& map, const BlockRange& range) {
  const Volume& volume = *map.find_volume(range.volume_id);
  return std::ranges::any_of(list_range_pieces(map, range), [&](const RangePiece& piece) {
    return is_range_lost(map, piece.key, volume);
  });
}

// Whether the range of `block_index` was lost, with its lock, after the start of `intent`.
inline bool is_part_lost(const ClusterMap& map, const IntentId& intent, uint64_t block_index) {
  const Volume* volume = map.find_volume(intent.volume_id);
  return volume == nullptr || get_loss_version(map, get_routing_key(intent.volume_id, block_index),
                                               *volume) > intent.map_version;
}

// Whether `lock` has survived its anchor, so that the homes of such locks must finish the write.
inline bool is_orphaned(const ClusterMap& map, const LockValue& lock) {
  return lock.write_span != 0 && is_part_lost(map, lock.intent, lock.intent.anchor_block) &&
         !is_part_lost(map, lock.intent, lock.first_block);
}

// Only a loss in the range of its anchor ends an intent.
inline IntentOutcome get_intent_outcome(const ClusterMap& map, const IntentId& intent) {
  const Volume* volume = map.find_volume(intent.volume_id);
  if (volume == nullptr) return IntentOutcome::kAbandoned;
  const RoutingKey key = get_routing_key(intent.volume_id, intent.anchor_block);
  const MapVersion loss_version = get_loss_version(map, key, *volume);
  if (loss_version <= intent.map_version) return IntentOutcome::kCompletes;
  return loss_version > volume->accepted_loss_version ? IntentOutcome::kLost
                                                      : IntentOutcome::kAbandoned;
}

// Whether `lock` stays until a loss is accepted, because only the lost anchor had its write's data.
inline bool is_awaiting_acceptance(const ClusterMap& map, const LockValue& lock) {
  return lock.write_span == 0 && get_intent_outcome(map, lock.intent) == IntentOutcome::kLost;
}

}  // namespace symblock
