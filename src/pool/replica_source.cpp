#include "pool/replica_source.hpp"

#include <set>

#include "base/test_hooks.hpp"
#include "pool/extent_group.hpp"
#include "pool/replica_messages.hpp"
#include "pool/unpinned_read.hpp"
#include "pool/verified_read.hpp"

namespace symblock::pool {
namespace {

void encode_extent(const ExtentKey& key, const CachedExtent* extent, ByteVector& output) {
  std::vector<BlockRun> runs;
  if (extent != nullptr) {
    const ExpandedExtent entries = extent->contents.expand_entries();
    for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
      if (entries[index].version != 0) append_to_runs(runs, index, entries[index]);
    }
  }
  const HistoryEntries history = extent != nullptr ? extent->get_history() : HistoryEntries();
  append_value(output, ExtentListing{key, static_cast<uint32_t>(runs.size()),
                                     static_cast<uint32_t>(history.size())});
  append_bytes(output, std::as_bytes(std::span(runs)));
  append_bytes(output, std::as_bytes(history));
}

// Returns the keys of up to `max_count` groups, and sets reply.next_key. A history page counts as a
// group.
std::set<ExtentKey> list_differing_groups(const Replica& replica, const CompareRequest& request,
                                          std::span<const ExtentDigest> digests, size_t max_count,
                                          CompareReply& reply) {
  std::set<ExtentKey> group_keys;
  const bool lists_absent = (request.flags & kCompareListsAbsent) != 0 || reply.complete_floor != 0;
  auto own = replica.get_extents().lower_bound(request.first_key);
  auto other = digests.begin();
  size_t history_page_count = 0;
  while (true) {
    const ExtentKey own_key = own == replica.get_extents().end() ? kEndExtentKey : own->first;
    const ExtentKey other_key = other == digests.end() ? kEndExtentKey : other->key;
    reply.next_key = std::min({own_key, other_key, request.end_key});
    if (reply.next_key == request.end_key) return group_keys;
    const DirectoryEntry* extent = own_key == reply.next_key ? &(own++)->second : nullptr;
    const ExtentDigest* digest = other_key == reply.next_key ? &*other++ : nullptr;
    if (extent == nullptr
            ? !lists_absent
            : digest != nullptr &&
                  digest->digest == get_compared_digest(*replica.directory, own_key, *extent)) {
      continue;
    }
    const ExtentKey group_key = get_group_key(reply.next_key.get_address(0));
    if (group_keys.size() + history_page_count >= max_count && !group_keys.contains(group_key)) {
      return group_keys;
    }
    group_keys.insert(group_key);
    if (extent != nullptr && extent->has_summary) {
      history_page_count += replica.directory->summaries.at(own_key).page_count;
    }
  }
}

// Adds the extents that the reply lists to `ids`, and returns nothing unless all are resident.
std::optional<ByteVector> encode_reply(ShardContext& context, const CompareRequest& request,
                                       std::span<const ExtentDigest> digests,
                                       std::vector<ExtentId>& ids) {
  PoolIndex& index = context.store.get_index();
  const Replica& replica = index.get_replica(request.base_index);
  CompareReply reply{.complete_floor = replica.state.complete_floor};
  std::set<ExtentKey> group_keys;
  if ((request.flags & kCompareDigestOnly) == 0) {
    group_keys = list_differing_groups(replica, request, digests,
                                       context.options.max_compared_extent_count, reply);
  } else if (request.digest == get_compared_digest(*replica.directory)) {
    reply.next_key = kEndExtentKey;
  }
  const bool is_last = reply.next_key == kEndExtentKey;
  ByteVector completions;
  const KeyRange range = context.get_key_range(request.base_index);
  index.get_completions().for_each_record(
      range.first_key, range.last_key, [&](const RecordHeader& header) {
        const ExtentKey group_key = get_group_key({header.volume_id, header.first_block});
        // The write may have arrived after an earlier page compared its group.
        if (is_last && request.first_key != ExtentKey()) {
          group_keys.insert(group_key);
        }
        if (is_last || group_keys.contains(group_key)) append_value(completions, header);
      });
  ByteVector output(sizeof reply);
  reply.marker_count = replica.markers.size();
  append_bytes(output, std::as_bytes(std::span(replica.markers)));
  bool are_all_resident = true;
  for (const ExtentKey& group_key : group_keys) {
    for (const ExtentKey& key : list_group_extents(replica, group_key)) {
      ids.push_back({request.base_index, key});
      are_all_resident = are_all_resident && index.is_resident({request.base_index, key});
      ++reply.extent_count;
      if (!are_all_resident) continue;
      index.prune_compared_history({request.base_index, key});
      encode_extent(key, replica.find_resident_extent(key), output);
    }
  }
  if (!are_all_resident) return std::nullopt;
  append_bytes(output, completions);
  store_value(output.data(), reply);
  return output;
}

Task<> compare_replica(ShardContext& context, RequestOrigin origin, CompareRequest request,
                       std::vector<ExtentDigest> digests) {
  if (is_rule_enabled("pool.compare_barrier")) {
    const PoolReplica* own = context.find_own_replica(request.base_index, origin.map_version);
    PoolStatus status = PoolStatus::kNoSpace;
    // This shard's space may wait for a merge that compares with the sender in turn.
    if (own == nullptr || !is_partial(*own) || context.is_replica_created(request.base_index) ||
        !context.store.is_space_short() || !is_rule_enabled("pool.compare_without_space")) {
      status = co_await context.synchronize_replica(request.base_index, origin.map_version);
    }
    // A replacement that could not even be created for lack of space has nothing.
    if (status == PoolStatus::kNoSpace &&
        is_partial(*context.find_own_replica(request.base_index)) &&
        is_rule_enabled("pool.compare_unstored_replica")) {
      const CompareReply reply{.next_key = kEndExtentKey};
      co_return context.send_reply(origin, PoolStatus::kOk, get_value_bytes(reply));
    }
    if (status != PoolStatus::kOk) {
      context.send_reply(origin, status);
      co_return;
    }
  }
  ExtentPins pins(context.store.get_index().get_cache());
  const bool is_digest_only = (request.flags & kCompareDigestOnly) != 0;
  while (true) {
    bool is_loaded = co_await context.store.get_loader().load_pinned_extents(pins);
    co_await context.scheduler.acquire_cpu_time(is_digest_only ? kLookupCost : kComparisonCost);
    if (is_loaded) {
      is_loaded = co_await context.store.get_sweeper().update_directory(request.base_index);
    }
    const bool is_stale =
        context.find_own_replica(request.base_index, origin.map_version) == nullptr;
    if (is_stale || !is_loaded) {
      co_return context.send_reply(origin,
                                   is_stale ? PoolStatus::kStale : PoolStatus::kUnavailable);
    }
    std::vector<ExtentId> ids;
    if (const auto reply = encode_reply(context, request, digests, ids)) {
      co_return context.send_reply(origin, PoolStatus::kOk, *reply);
    }
    context.store.get_loader().pin_extents(ids, pins);
  }
}

FetchOutcome get_failed_outcome(PoolIndex& index, const StoredBlock& block) {
  if (block.slot != kNoSlot && index.is_current(block)) return FetchOutcome::kCorrupt;
  return index.has_or_supersedes(block) ? FetchOutcome::kSuperseded : FetchOutcome::kAbsent;
}

// A rolled-back replica may have emptied an extent whose page was lost. It is dropped once its
// replacement is in sync, so only its log can show that it has no copy. Returns false while another
// request searches the log.
Task<bool> search_forgotten_blocks(ShardContext& context, std::vector<StoredBlock> blocks,
                                   IntactCopies& copies) {
  const bool is_loaded = co_await context.store.get_loader().load_block_extents(blocks);
  if (!is_loaded) co_return false;
  std::erase_if(blocks, [&](const StoredBlock& block) {
    const PoolReplica* own = context.find_own_replica(block.base_index);
    return own == nullptr || !own->is_rolled_back ||
           get_map_version(block.version) > own->retained_epoch ||
           context.store.get_index().has_or_supersedes(block);
  });
  if (blocks.empty() || !is_rule_enabled("pool.search_log_for_peer")) co_return true;
  if (std::exchange(context.is_searching_log, true)) co_return false;
  co_await copies.search_log(context, std::move(blocks));
  context.is_searching_log = false;
  co_return true;
}

Task<> fetch_blocks(ShardContext& context, RequestOrigin origin, std::vector<StoredBlock> blocks) {
  PoolIndex& index = context.store.get_index();
  // A repair names no slots. Answering it with another repair would never end.
  const bool is_repair = !blocks.empty() && blocks.front().slot == kNoSlot;
  IntactCopies copies;
  if (is_repair) {
    const bool is_searched = co_await search_forgotten_blocks(context, blocks, copies);
    if (!is_searched) co_return context.send_reply(origin, PoolStatus::kUnavailable);
  }
  bool is_loaded = co_await context.store.get_loader().load_block_extents(blocks);
  if (!is_loaded) co_return context.send_reply(origin, PoolStatus::kUnavailable);
  std::vector<StoredBlock> readable_blocks;
  for (StoredBlock& block : blocks) {
    const BlockEntry entry =
        index.get_replica(block.base_index).find_version(block.address, block.version);
    if (entry.version == block.version) block.slot = entry.slot;
    if (block.slot != kNoSlot) readable_blocks.push_back(block);
  }
  BlockReader reader;
  const int error = co_await read_possibly_dead_slots(
      context.store, context.store.get_background_file(), readable_blocks, reader);
  if (error != 0) ++context.metrics.pool_disk_error_count;
  co_await context.scheduler.acquire_cpu_time(std::ssize(blocks) * kBlockCost);
  is_loaded = co_await context.store.get_loader().load_block_extents(blocks);
  if (!is_loaded) co_return context.send_reply(origin, PoolStatus::kUnavailable);
  std::byte* output =
      context.append_reply(origin, PoolStatus::kOk, blocks.size() * kFetchedBlockSize);
  if (output == nullptr) co_return;
  size_t read_count = 0;
  for (const StoredBlock& block : blocks) {
    BlockData data = block.slot == kNoSlot ? get_corrupt_block() : reader.get_block(read_count++);
    if (is_repair && !data.is_intact()) data = copies.get_block(block);
    FetchOutcome outcome = FetchOutcome::kIntact;
    if (!data.is_intact()) {
      outcome = get_failed_outcome(index, block);
      if (outcome == FetchOutcome::kCorrupt && !is_repair)
        context.store.report_damaged_block(block);
      if (block.slot != kNoSlot && reader.has_read_failed(read_count - 1))
        outcome = FetchOutcome::kUnreadable;
      data = get_corrupt_block();
    }
    output =
        store_bytes(store_value(output, FetchedBlock{outcome, data.checksum}), data.get_bytes());
  }
}

}  // namespace

bool handle_compare_request(ShardContext& context, const RequestOrigin& origin, ByteSpan body) {
  const auto request = consume_value<CompareRequest>(body);
  auto digests = load_values<ExtentDigest>(body);
  if (!request || !digests || request->base_index >= context.get_map().base_slices.size()) {
    return false;
  }
  context.scheduler.add_task(compare_replica(context, origin, *request, std::move(*digests)));
  return true;
}

std::optional<std::vector<StoredBlock>> load_requested_blocks(const ShardContext& context,
                                                              ByteSpan input) {
  auto blocks = load_values<StoredBlock>(input);
  if (!blocks || blocks->size() > kMaxFetchedBlockCount) return std::nullopt;
  for (const StoredBlock& block : *blocks) {
    if (block.base_index >= context.get_map().base_slices.size() ||
        (block.slot != kNoSlot && block.slot >= context.store.get_slot_count())) {
      return std::nullopt;
    }
  }
  return blocks;
}

bool handle_fetch_request(ShardContext& context, const RequestOrigin& origin, ByteSpan body) {
  const auto request = consume_value<FetchRequest>(body);
  auto blocks = load_requested_blocks(context, body);
  if (!request || !blocks) return false;
  context.scheduler.add_task(fetch_blocks(context, origin, std::move(*blocks)));
  return true;
}

}  // namespace symblock::pool
