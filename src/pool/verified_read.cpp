#include "pool/verified_read.hpp"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "pool/unpinned_read.hpp"

namespace symblock::pool {
namespace {

// Returns whether `replica`, which has not answered, may have `block` once it does.
bool may_return_block(ShardContext& context, const PoolReplica& replica, const StoredBlock& block) {
  const ClusterMap& map = context.get_map();
  const Node* node = map.find_node(replica.shard.node);
  if (node == nullptr || node->is_up) return node != nullptr;
  if (get_map_version(block.version) > replica.retained_epoch ||
      !is_rule_enabled("pool.await_intact_copy")) {
    return false;
  }
  if (std::exchange(context.corruption_log_version, map.version) != map.version) {
    spdlog::warn(
        "block {} of volume {} is corrupt, and pool node {} may have a copy: start or remove it",
        block.address.block_index, block.address.volume_id, node->name);
  }
  return true;
}

}  // namespace

Task<PoolStatus> IntactCopies::fetch_copies(ShardContext& context, PeerLinks& peers,
                                            std::vector<StoredBlock> blocks) {
  if (blocks.empty()) co_return PoolStatus::kOk;
  for (StoredBlock& block : blocks) block.slot = kNoSlot;
  const std::vector<PoolReplica> replicas = context.get_base(blocks[0].base_index).pool_replicas;
  PoolStatus failure = PoolStatus::kCorrupt;
  for (const PoolReplica& replica : replicas) {
    if (replica.shard == context.get_shard_id()) continue;
    std::vector<StoredBlock> missing_blocks;
    for (std::span<const StoredBlock> rest(blocks); !rest.empty();) {
      const auto part = rest.first(std::min(rest.size(), kMaxFetchedBlockCount));
      rest = rest.subspan(part.size());
      PeerReply reply = co_await peers.fetch_blocks(replica.shard, part);
      for (size_t index = 0; index < part.size(); ++index) {
        const bool has_answered = reply.status == PoolStatus::kOk;
        if (has_answered && reply.get_outcome(index) == FetchOutcome::kIntact) {
          blocks_[get_key(part[index])] = reply.get_block(index);
          continue;
        }
        missing_blocks.push_back(part[index]);
        if (!has_answered || reply.get_outcome(index) != FetchOutcome::kAbsent) {
          ++holder_counts_[get_key(part[index])];
        }
        if (has_answered ? (reply.get_outcome(index) == FetchOutcome::kSuperseded ||
                            reply.get_outcome(index) == FetchOutcome::kUnreadable)
                         : may_return_block(context, replica, part[index])) {
          failure = PoolStatus::kUnavailable;
        }
      }
      buffers_.push_back(std::move(reply.payload));
    }
    blocks = std::move(missing_blocks);
  }
  co_return blocks.empty() ? PoolStatus::kOk : failure;
}

bool IntactCopies::add_if_intact(const StoredBlock& block, BlockData data) {
  if (!data.is_intact()) return false;
  record_probe("pool.found_overwritten_copy");
  blocks_[get_key(block)] = {data.checksum,
                             buffers_.emplace_back(data.bytes, data.bytes + kBlockSize).data()};
  return true;
}

Task<> IntactCopies::read_own_history(ShardContext& context, std::vector<StoredBlock> blocks) {
  for (StoredBlock& block : blocks) {
    const Replica& replica = context.store.get_index().get_replica(block.base_index);
    // Collection may move the block during the read.
    for (block.slot = kNoSlot; !blocks_.contains(get_key(block));) {
      const bool is_loaded = co_await context.store.get_loader().load_extent(get_extent_id(block));
      if (!is_loaded || replica.get_entry(block.address).version <= block.version) break;
      const BlockEntry entry = replica.find_version(block.address, block.version);
      if (entry.version != block.version || !entry.has_data() || entry.slot == block.slot) break;
      block.slot = entry.slot;
      BlockReader reader;
      co_await read_live_slots(context.store, context.store.get_background_file(),
                               std::span(&block, 1), reader);
      add_if_intact(block, reader.get_block(0));
    }
  }
}

Task<> IntactCopies::search_log(ShardContext& context, std::vector<StoredBlock> blocks) {
  std::map<BlockKey, StoredBlock> missing_blocks;
  for (const StoredBlock& block : blocks) {
    if (!blocks_.contains(get_key(block))) missing_blocks[get_key(block)] = block;
  }
  if (missing_blocks.empty()) co_return;
  spdlog::warn("searching the log for overwritten copies of {} damaged blocks",
               missing_blocks.size());
  File& file = context.store.get_background_file();
  const AlignedBuffer buffer(kStripeSize);
  for (uint64_t slot = 0; slot < context.store.get_slot_count() && !missing_blocks.empty();
       slot += kSlotsPerStripe) {
    const int error = co_await read_bytes(file, get_slot_offset(slot), buffer.get_bytes());
    if (error != 0) {
      ++context.metrics.pool_disk_error_count;
      if (!is_rule_enabled("pool.search_readable_slots")) continue;
      co_await read_disk_blocks(file, get_slot_offset(slot), buffer.get_bytes());
    }
    for (ByteSpan rest = buffer.get_bytes(); !rest.empty(); rest = rest.subspan(kSlotSize)) {
      const auto header = load_value<SlotHeader>(rest.data());
      const auto entry = missing_blocks.find({header.address, header.version});
      if (entry != missing_blocks.end() &&
          add_if_intact(entry->second, get_slot_contents(rest.data(), entry->second))) {
        missing_blocks.erase(entry);
      }
    }
  }
  // Collection may have moved a slot into the part of the file that was already searched.
  for (auto& [key, block] : missing_blocks) {
    block.slot = context.store.get_index().get_cache().get_overwritten_blocks().find_slot(block);
    if (block.slot == kNoSlot) continue;
    BlockReader reader;
    co_await read_live_slots(context.store, file, std::span(&block, 1), reader);
    add_if_intact(block, reader.get_block(0));
  }
}

bool IntactCopies::is_unreplicated(const StoredBlock& block) const {
  const auto entry = holder_counts_.find(get_key(block));
  return !blocks_.contains(get_key(block)) && entry != holder_counts_.end() && entry->second == 1;
}

BlockData IntactCopies::get_block(const StoredBlock& block) const {
  const auto entry = blocks_.find(get_key(block));
  return entry == blocks_.end() ? get_corrupt_block() : entry->second;
}

Task<PoolStatus> VerifiedRead::read_blocks(File& file, std::span<const StoredBlock> blocks) {
  const int error = co_await read_live_slots(context_.store, file, blocks, reader_);
  if (error != 0) ++context_.metrics.pool_disk_error_count;
  data_.resize(blocks.size());
  corrupt_blocks_.clear();
  std::vector<size_t> corrupt_indexes;
  for (size_t index = 0; index < blocks.size(); ++index) {
    data_[index] = reader_.get_block(index);
    if (!data_[index].is_intact()) corrupt_indexes.push_back(index);
  }
  if (corrupt_indexes.empty()) co_return PoolStatus::kOk;

  const bool is_loaded = co_await context_.store.get_loader().load_block_extents(blocks);
  if (!is_loaded) co_return PoolStatus::kUnavailable;
  for (const size_t index : corrupt_indexes) {
    if (context_.store.get_index().is_current(blocks[index])) continue;
    record_probe("pool.read_reused_slot");
    co_return PoolStatus::kStale;
  }
  record_probe("pool.read_corrupt_block");
  for (const size_t index : corrupt_indexes) corrupt_blocks_.push_back(blocks[index]);
  copies_ = IntactCopies();
  const PoolStatus status = co_await copies_.fetch_copies(context_, peers_, corrupt_blocks_);
  if (status == PoolStatus::kUnavailable && is_rule_enabled("pool.retry_skipped_extents")) {
    for (const StoredBlock& block : corrupt_blocks_) context_.store.report_damaged_block(block);
  }
  // A block that could not be read may be intact.
  if (status == PoolStatus::kCorrupt && error != 0) co_return PoolStatus::kUnavailable;
  for (const size_t index : corrupt_indexes) {
    const BlockAddress& address = blocks[index].address;
    data_[index] = copies_.get_block(blocks[index]);
    if (status != PoolStatus::kCorrupt || data_[index].is_intact() || is_recheck_) continue;
    context_.unrepairable_extents.insert(get_extent_id(blocks[index]));
    ++context_.metrics.pool_unrepairable_block_count;
    spdlog::error("block {} of volume {} is corrupt, and no replica has an intact copy",
                  address.block_index, address.volume_id);
  }
  co_return status;
}

Task<bool> VerifiedRead::store_repairs() {
  PoolStore& store = context_.store;
  bool is_complete = true;
  for (const StoredBlock& block : corrupt_blocks_) {
    const BlockData data = copies_.get_block(block);
    if (!data.is_intact()) continue;
    bool is_loaded = co_await store.get_loader().load_extent(get_extent_id(block));
    while (is_loaded && (!store.has_space(estimate_slot_count(1, 0), false) ||
                         !store.get_log().can_copy_index())) {
      co_await context_.scheduler.wait_for_change();
      is_loaded = co_await store.get_loader().load_extent(get_extent_id(block));
    }
    int error = ESTALE;
    if (is_loaded && store.get_index().is_current(block)) {
      store.get_log().append_relocation(block, data);
      error = co_await store.get_log().commit();
    }
    is_complete = is_complete && error == 0;
    if (error != 0) continue;
    ++context_.metrics.pool_repaired_block_count;
    spdlog::warn("repaired block {} of volume {} from another replica", block.address.block_index,
                 block.address.volume_id);
  }
  corrupt_blocks_.clear();
  co_return is_complete;
}

}  // namespace symblock::pool
