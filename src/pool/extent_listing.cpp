#include "pool/extent_listing.hpp"

#include "base/test_hooks.hpp"
#include "map/snapshot_table.hpp"
#include "wire/extent_list.hpp"

namespace symblock::pool {
namespace {

bool may_have_blocks(const PoolListRequest& request, const DirectoryEntry& entry,
                     const VersionSummary* summary) {
  if (request.base_cut_version != 0) {
    return summary != nullptr && summary->record.changed_version >= request.base_cut_version;
  }
  return entry.block_count != 0 ||
         (request.cut_version != 0 && summary != nullptr && summary->record.block_count != 0);
}

void add_replica_extents(const ExtentDirectory& directory, const PoolListRequest& request,
                         ExtentList& extents) {
  for (auto position = directory.entries.lower_bound(
           {extents.get_first_extent() * kBlocksPerExtent, request.volume_id});
       position != directory.entries.end() && position->first.volume_id == request.volume_id &&
       position->first.first_block < extents.get_end_extent() * kBlocksPerExtent;
       ++position) {
    const auto& [key, entry] = *position;
    if (may_have_blocks(request, entry, directory.find_summary(key, entry)) ||
        directory.deferred_keys.contains(key)) {
      extents.add_extent(key.first_block / kBlocksPerExtent);
    }
  }
}

// The extents of a lost range are unknown, and their reads must fail.
bool is_snapshot_lost(const BaseSlice& base, const PoolListRequest& request) {
  return request.cut_version != 0 &&
         is_snapshot_range_lost(base, request.cut_version, request.base_cut_version) &&
         is_rule_enabled("pool.fail_lost_snapshot");
}

}  // namespace

bool handle_extent_listing(ShardContext& context, const RequestOrigin& origin, ByteSpan body) {
  const auto request = consume_value<PoolListRequest>(body);
  if (!request || request->first_extent >= kMaxVolumeSize / kExtentSize ||
      request->base_cut_version > request->cut_version) {
    return false;
  }
  ExtentList extents(request->first_extent, request->extent_count);
  while (const auto base_index = consume_value<uint32_t>(body)) {
    if (*base_index >= context.get_map().base_slices.size()) return false;
    const PoolReplica* listed = context.find_own_replica(*base_index, origin.map_version);
    if (listed == nullptr || listed->state != ReplicaState::kInSync ||
        !has_cuts(context.get_map().get_retained_cuts(request->volume_id), request->cut_version,
                  request->base_cut_version)) {
      context.send_reply(origin, PoolStatus::kStale);
      return true;
    }
    if (is_snapshot_lost(context.get_base(*base_index), *request)) {
      extents.add_all_extents();
    } else if (const Replica* replica = context.find_stored_replica(*base_index)) {
      add_replica_extents(*replica->directory, *request, extents);
    }
  }
  context.send_reply(origin, PoolStatus::kOk, extents.encode());
  return true;
}

}  // namespace symblock::pool
