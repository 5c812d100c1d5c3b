// The block reader's fetches of clones, which continue at the parent's home for the blocks that
// have neither data nor a tombstone in the pool.
#include "base/test_hooks.hpp"
#include "controller/home/block_reader.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/clone_parents.hpp"
#include "map/pool_placement.hpp"
#include "map/snapshot_table.hpp"
#include "wire/base_cut.hpp"

namespace symblock {
namespace {

void clear_blocks(BlockBitmap& extent_blocks, const RecordHeader& header) {
  for (uint32_t offset = 0; offset < header.block_count; ++offset) {
    extent_blocks.reset(header.first_block % kBlocksPerExtent + offset);
  }
}

// Whether no replica that is now unavailable can have an intact copy of the inherited block.
bool is_damage_final(const ClusterMap& map, Ancestors ancestors, uint64_t block_index) {
  return std::ranges::all_of(ancestors, [&](const Ancestor& ancestor) {
    const BaseSlice& base = map.get_base_slice(get_routing_key(ancestor.volume_id, block_index));
    return are_all_replicas_in_sync(base) || is_snapshot_range_lost(base, ancestor.cut.cut_version);
  });
}

}  // namespace

Ancestors BlockReader::get_ancestors(const Request& request, uint64_t first_block) const {
  const Ancestors ancestors = home_.shard.get_map().get_ancestors(request.header.volume_id);
  // The changes between two snapshots of a clone are its own.
  return may_inherit_block(ancestors, first_block) && get_base_cut_version(request.header) == 0 &&
                 is_rule_enabled("read_inherited_blocks")
             ? ancestors
             : Ancestors();
}

InheritanceCache::Entry* BlockReader::find_inheritance(VolumeId volume_id, uint64_t block_index) {
  if (home_tag_ == 0) return nullptr;
  return home_.shard.inheritance_cache.find_entry(
      {home_tag_, volume_id, block_index / kBlocksPerExtent});
}

InheritanceCache::Entry& BlockReader::get_or_add_inheritance(VolumeId volume_id,
                                                             uint64_t block_index) {
  // A merge of replicas may bring back a write that the previous ones lacked.
  const MapVersion pool_epoch = home_.get_base_slice().pool_epoch;
  if (InheritanceCache::Entry* entry = find_inheritance(volume_id, block_index);
      entry != nullptr && entry->pool_epoch == pool_epoch) {
    return *entry;
  }
  const uint64_t extent_index = block_index / kBlocksPerExtent;
  const BlockRange extent{volume_id, extent_index * kBlocksPerExtent, kBlocksPerExtent};
  BlockBitmap blocks;
  blocks.words.fill(UINT64_MAX);
  if (home_.cache.get_dirty_index().find_extent(volume_id, extent_index) == extent_index &&
      is_rule_enabled("dirty_block_is_not_inherited")) {
    for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
      const Slot* slot = home_.shard.cache.arena.find({volume_id, extent.first_block + index});
      if (slot != nullptr && slot->state != SlotState::kClean) blocks.reset(index);
    }
  }
  for (const LogRecord& record : home_.cache.get_log()) {
    if (get_range(record.header).is_overlapping(extent) &&
        is_rule_enabled("logged_block_is_not_inherited")) {
      clear_blocks(blocks, record.header);
    }
  }
  InheritanceCache& cache = home_.shard.inheritance_cache;
  if (home_tag_ == 0) home_tag_ = cache.allocate_tag();
  return cache.add_entry({home_tag_, volume_id, extent_index}, pool_epoch, blocks);
}

void BlockReader::end_inheritance(const RecordHeader& header) {
  if (InheritanceCache::Entry* entry = find_inheritance(header.volume_id, header.first_block);
      entry != nullptr && is_rule_enabled("record_ends_inheritance")) {
    clear_blocks(entry->blocks, header);
  }
}

std::optional<BlockBitmap> BlockReader::select_inherited_blocks(
    const Request& request, const InheritanceCache::Entry& entry, uint64_t first_block,
    uint32_t block_count) const {
  if (!entry.is_complete || request.header.operation == IoOperation::kQueryAllocation) {
    return std::nullopt;
  }
  BlockBitmap blocks;
  for (uint32_t index = 0; index < block_count; ++index) {
    const uint64_t block_index = first_block + index;
    if (entry.blocks.test(block_index % kBlocksPerExtent)) {
      blocks.set(index);
    } else if (home_.shard.cache.arena.find({entry.key.volume_id, block_index}) == nullptr) {
      return std::nullopt;
    }
  }
  return blocks.count_below(block_count) != 0 ? std::optional(blocks) : std::nullopt;
}

bool BlockReader::start_inherited_fetch(Request& request, uint64_t first_block,
                                        uint32_t block_count, const BlockBitmap& blocks) {
  Fetch& fetch = request.fetch;
  fetch.first_block = first_block;
  fetch.block_count = block_count;
  fetch.valid_blocks = fetch.inherited_blocks = blocks;
  fetch.reply.assign(sizeof(BlockBitmap), std::byte{0});
  fetch.has_damaged_block = false;
  if (!start_parent_read(request)) return false;
  record_probe("controller.inheritance_cache_hit");
  request.retain_payload();
  if (!request.fetch_hook.is_linked()) fetching_requests_.push_back(request);
  return true;
}

bool BlockReader::find_inherited_blocks(Request& request, BlockBitmap absent_blocks) {
  Fetch& fetch = request.fetch;
  const Ancestors ancestors = get_ancestors(request, fetch.first_block);
  const uint64_t first_index = fetch.first_block % kBlocksPerExtent;
  for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
    if (!may_inherit_block(ancestors, fetch.first_block - first_index + index)) {
      absent_blocks.reset(index);
    }
  }
  if (auto* entry = find_inheritance(request.get_cached_volume_id(), fetch.first_block);
      entry != nullptr && entry->tag == fetch.inheritance_tag) {
    std::ranges::transform(entry->blocks.words, absent_blocks.words, entry->blocks.words.begin(),
                           std::bit_and());
    entry->is_complete = true;
  }
  fetch.inherited_blocks = {};
  for (uint32_t index = 0; index < fetch.block_count; ++index) {
    if (fetch.valid_blocks.test(index) && absent_blocks.test(first_index + index)) {
      fetch.inherited_blocks.set(index);
    }
  }
  return fetch.inherited_blocks.count_below(fetch.block_count) != 0;
}

bool BlockReader::start_parent_read(Request& request) {
  Fetch& fetch = request.fetch;
  uint32_t first_index = 0;
  uint32_t end_index = fetch.block_count;
  while (!fetch.inherited_blocks.test(first_index)) ++first_index;
  while (!fetch.inherited_blocks.test(end_index - 1)) --end_index;
  const bool is_query = request.header.operation == IoOperation::kQueryAllocation;
  const auto handle_blocks = [this, &request](const std::shared_ptr<const ParentBlocks>& blocks) {
    finish_parent_read(request, blocks);
  };
  if (!home_.shard.parent_reader.start_read(
          get_ancestors(request, fetch.first_block),
          is_query ? IoOperation::kQueryAllocation : IoOperation::kRead,
          fetch.first_block + first_index, end_index - first_index, request.header.restart_count,
          home_.bind_callback(handle_blocks))) {
    return false;
  }
  fetch.state = Fetch::State::kInFlight;
  return true;
}

// After a failure the request waits in its host, or a part in its coordinator. Here it would hold
// memory, and a back-off would delay the pool requests of other volumes.
void BlockReader::finish_parent_read(Request& request,
                                     const std::shared_ptr<const ParentBlocks>& blocks) {
  if (!blocks) return home_.shard.router.finish_request(request, IoStatus::kRetry);
  Fetch& fetch = request.fetch;
  const ClusterMap& map = home_.shard.get_map();
  auto allocated_blocks = load_value<BlockBitmap>(fetch.reply.data());
  const bool is_query = request.header.operation == IoOperation::kQueryAllocation;
  const auto first_index = static_cast<uint32_t>(blocks->first_block - fetch.first_block);
  for (uint32_t offset = 0; offset < blocks->block_count; ++offset) {
    if (!blocks->marked_blocks.test(offset) || !fetch.inherited_blocks.test(first_index + offset)) {
      continue;
    }
    if (is_query) {
      allocated_blocks.set(first_index + offset);
      continue;
    }
    record_probe("controller.inherited_block_damaged");
    fetch.has_damaged_block = true;
    // A part cannot fail, and stores the block as damaged.
    if (request.part.operation == PartOperation::kLockAndApply &&
        !is_damage_final(map, map.get_ancestors(request.header.volume_id),
                         blocks->first_block + offset)) {
      return home_.shard.router.finish_request(request, IoStatus::kRetry);
    }
  }
  if (is_query) {
    store_value(fetch.reply.data(), allocated_blocks);
  } else {
    fetch.parent_blocks = blocks;
  }
  complete_fetch(request);
}

}  // namespace symblock
