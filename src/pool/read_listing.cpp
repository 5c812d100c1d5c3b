#include "pool/read_listing.hpp"

#include "base/test_hooks.hpp"
#include "map/data_loss.hpp"
#include "map/snapshot_table.hpp"

namespace symblock::pool {
namespace {

PoolStatus list_snapshot_blocks(const ShardContext& context, const ExtentId& id,
                                const PoolReadRequest& request, std::vector<StoredBlock>& blocks) {
  const SnapshotCuts cuts = context.get_map().get_retained_cuts(request.volume_id);
  const SnapshotCut* cut = find_cut(cuts, request.cut_version);
  const SnapshotCut* base_cut = find_cut(cuts, request.base_cut_version);
  if (cut == nullptr || (base_cut == nullptr && request.base_cut_version != 0)) {
    return PoolStatus::kStale;
  }
  // Accepting a loss makes the range of the volume readable again, but no lost snapshot's.
  const BaseSlice& base = context.get_base(id.base_index);
  if (is_snapshot_range_lost(base, request.cut_version, request.base_cut_version) &&
      is_rule_enabled("pool.fail_lost_snapshot")) {
    return PoolStatus::kCorrupt;
  }
  const Replica* replica = context.find_stored_replica(id.base_index);
  const CachedExtent* extent = replica == nullptr ? nullptr : replica->find_resident_extent(id.key);
  const uint32_t first_index = request.first_block % kBlocksPerExtent;
  for (uint32_t index = first_index; index < first_index + request.block_count; ++index) {
    const BlockEntry entry = find_snapshot_entry(extent, index, *cut);
    if (base_cut != nullptr ? !is_in_snapshot(entry.version, *base_cut) : entry.has_data()) {
      blocks.push_back({id.key.get_address(index), entry.version, entry.slot, id.base_index});
    }
  }
  return PoolStatus::kOk;
}

}  // namespace

bool is_valid_read_request(const PoolReadRequest& request) {
  return request.first_block % kBlocksPerExtent + request.block_count <= kBlocksPerExtent &&
         request.base_cut_version <= request.cut_version &&
         (request.base_cut_version == 0 || (request.flags & kPoolReadBitmapOnly) != 0);
}

Task<bool> load_read_extent(PageLoader& loader, const ExtentId& id,
                            const PoolReadRequest& request) {
  return request.cut_version != 0 ? loader.load_extent(id) : loader.load_newest_entries(id);
}

PoolStatus list_read_blocks(const ShardContext& context, const ExtentId& id,
                            const PoolReadRequest& request, std::vector<StoredBlock>& blocks) {
  if (request.cut_version != 0) return list_snapshot_blocks(context, id, request, blocks);
  const Volume* volume = context.get_map().find_volume(request.volume_id);
  if (volume == nullptr) return PoolStatus::kOk;
  if (is_pool_data_lost(context.get_base(id.base_index), *volume)) return PoolStatus::kCorrupt;
  const Replica* replica = context.find_stored_replica(id.base_index);
  if (const Extent* extent = replica != nullptr ? replica->find_extent(id.key) : nullptr) {
    const uint32_t first_index = request.first_block % kBlocksPerExtent;
    list_stored_blocks(id.base_index, id.key, *extent, blocks, first_index,
                       first_index + request.block_count);
  }
  return PoolStatus::kOk;
}

BlockBitmap list_absent_blocks(const ShardContext& context, const ExtentId& id,
                               MapVersion cut_version) {
  const Replica* replica = context.find_stored_replica(id.base_index);
  ExpandedExtent entries;
  if (replica != nullptr && cut_version != 0) {
    const SnapshotCut cut =
        *find_cut(context.get_map().get_retained_cuts(id.key.volume_id), cut_version);
    const CachedExtent* extent = replica->find_resident_extent(id.key);
    for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
      entries[index] = find_snapshot_entry(extent, index, cut);
    }
  } else if (const Extent* extent = replica != nullptr ? replica->find_extent(id.key) : nullptr) {
    entries = extent->expand_entries();
  }
  BlockBitmap blocks;
  for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
    if (entries[index].version == 0) blocks.set(index);
  }
  return blocks;
}

}  // namespace symblock::pool
