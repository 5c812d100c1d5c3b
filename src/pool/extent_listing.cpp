#include "pool/extent_listing.hpp"

#include "wire/extent_list.hpp"

namespace symblock::pool {
namespace {

void add_replica_extents(const Replica& replica, VolumeId volume_id, ExtentList& extents) {
  for (auto entry = replica.get_extents().lower_bound(
           {extents.get_first_extent() * kBlocksPerExtent, volume_id});
       entry != replica.get_extents().end() && entry->first.volume_id == volume_id &&
       entry->first.first_block < extents.get_end_extent() * kBlocksPerExtent;
       ++entry) {
    const auto& [key, extent] = *entry;
    if (extent.block_count != 0 || replica.directory->deferred_keys.contains(key)) {
      extents.add_extent(key.first_block / kBlocksPerExtent);
    }
  }
}

}  // namespace

bool handle_extent_listing(ShardContext& context, const RequestOrigin& origin, ByteSpan body) {
  const auto request = consume_value<PoolListRequest>(body);
  if (!request || request->first_extent >= kMaxVolumeSize / kExtentSize) return false;
  ExtentList extents(request->first_extent, request->extent_count);
  while (const auto base_index = consume_value<uint32_t>(body)) {
    if (*base_index >= context.get_map().base_slices.size()) return false;
    const PoolReplica* listed = context.find_own_replica(*base_index, origin.map_version);
    if (listed == nullptr || listed->state != ReplicaState::kInSync) {
      context.send_reply(origin, PoolStatus::kStale);
      return true;
    }
    if (const Replica* replica = context.find_stored_replica(*base_index)) {
      add_replica_extents(*replica, request->volume_id, extents);
    }
  }
  context.send_reply(origin, PoolStatus::kOk, extents.encode());
  return true;
}

}  // namespace symblock::pool
