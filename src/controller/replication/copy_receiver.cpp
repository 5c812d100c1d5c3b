#include "controller/replication/copy_receiver.hpp"

#include <utility>

#include "base/test_hooks.hpp"
#include "controller/replication/copy_worker.hpp"
#include "controller/shard_context.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

// Bounds the time that copies add to one batch of the event loop.
constexpr size_t kMaxBatchBlockCount = 128;

// Leaves what a recovery from this copy would.
void resolve_log(CachedSlice& cache) {
  if (is_rule_enabled("resync.drop_unshared_records")) {
    cache.truncate_log(is_rule_enabled("resync.keep_shared_records") ? cache.get_shared_version()
                                                                     : 0);
  }
  while (!cache.get_log().empty()) cache.commit_record(cache.get_log().front(), false);
}

bool has_intact_block(SlotArena& arena, const ListedBlock& block) {
  if (!is_rule_enabled("resync.compare_versions")) return arena.find(block.address) != nullptr;
  const Slot* slot = arena.find_version(block.address, block.version);
  return slot != nullptr && slot->checksum == block.checksum &&
         (compute_checksum(arena.get_data(*slot)) == block.checksum ||
          !is_rule_enabled("resync.verify_kept_blocks"));
}

void set_bit(ByteVector& bitmap, size_t index) { bitmap[index / 8] |= std::byte{1} << index % 8; }

}  // namespace

bool CopyReceiver::handle_message(Channel& channel, const Message& message) {
  using enum MessageType;
  if (message.type == kSyncCompare) return handle_compare(channel, message);
  if (message.type != kSyncBegin && message.type != kSyncList && message.type != kSyncRecords &&
      message.type != kSyncEnd) {
    return false;
  }
  ByteSpan body = message.body;
  const auto header = consume_value<SyncHeader>(body);
  if (!header) return false;
  LocalCopy* copy = context_.mirror_server.find_current_copy(channel, message, header->slice_key);
  if (copy == nullptr || copy->role != CopyRole::kSyncing) return true;
  if (message.type == kSyncRecords) return add_records(channel, *copy->cache, body);
  if (message.type == kSyncBegin) {
    begin_copy(*copy);
  } else if (message.type == kSyncEnd) {
    copy->cache->raise_shared_version(copy->cache->get_last_version());
  } else {
    std::vector<ListedBlock>& blocks = partial_lists_[copy->home_shard];
    while (const auto block = consume_value<ListedBlock>(body)) blocks.push_back(*block);
  }
  return body.empty();
}

void CopyReceiver::begin_copy(LocalCopy& copy) {
  partial_lists_.erase(copy.home_shard);
  for (const auto& comparison : comparisons_) {
    if (comparison->first_key == copy.first_key) comparison->epoch = 0;
  }
  if (is_resyncing(context_.get_map().get_slice(copy.first_key)) &&
      is_rule_enabled("resync.keep_retained_copy")) {
    return;
  }
  copy.cache->truncate_log(0);
  if (is_rule_enabled("clear_at_sync_begin")) copy.cache->clear();
}

bool CopyReceiver::add_records(Channel& channel, CachedSlice& cache, ByteSpan records) {
  while (!records.empty()) {
    const auto record = consume_record(records);
    if (!record) return false;
    if (!context_.mirror_server.accept_record(channel, *record)) return true;
    cache.add_committed(*record);
  }
  return true;
}

void CopyReceiver::keep_listed_blocks(CachedSlice& cache, std::span<const ListedBlock> blocks) {
  resolve_log(cache);
  if (is_rule_enabled("clear_at_sync_begin")) cache.keep_listed_blocks(blocks);
  if (cache.get_dirty_count() != 0) record_probe("mirror.listed_blocks_kept");
  // Dropped blocks count as free space, which other records may have taken.
  if (cache.get_shared_version() == 0 && context_.count_free_mirror_slots() == 0) cache.clear();
  context_.has_new_space = true;
}

bool CopyReceiver::handle_compare(Channel& channel, const Message& message) {
  ByteSpan body = message.body;
  const auto request = consume_value<IoRequest>(body);
  const auto header = consume_value<SyncHeader>(body);
  const auto is_last = consume_value<uint8_t>(body);
  if (!request || !header || !is_last) return false;
  std::vector<ListedBlock> blocks = std::exchange(partial_lists_[channel.get_peer().shard], {});
  const LocalCopy* copy =
      context_.mirror_server.find_current_copy(channel, message, header->slice_key);
  if (copy == nullptr || copy->role != CopyRole::kSyncing) {
    channel.send(MessageType::kIoReply, IoReply{request->tag, IoStatus::kRetry});
    return true;
  }
  if (is_resyncing(context_.get_map().get_slice(copy->first_key))) {
    keep_listed_blocks(*copy->cache, blocks);
  }
  const size_t block_count = blocks.size();
  comparisons_.push_back(std::make_shared<Comparison>(
      Comparison{.first_key = copy->first_key,
                 .epoch = copy->epoch,
                 .source = copy->home_shard,
                 .channel_id = channel.get_id(),
                 .tag = request->tag,
                 .must_release_range = *is_last != 0,
                 .blocks = std::move(blocks),
                 .unvisited_count = block_count,
                 .missing_bitmap = ByteVector((block_count + 7) / 8)}));
  // The home has listed the blocks that these will replace.
  for (const LogRecord& record : copy->cache->get_log()) {
    if (is_rule_enabled("skip_logged_blocks"))
      comparisons_.back()->add_changed_blocks(record.header);
  }
  return true;
}

void CopyReceiver::handle_record(RoutingKey first_key, const RecordHeader& header) {
  for (const auto& comparison : comparisons_) {
    if (comparison->first_key == first_key) comparison->add_changed_blocks(header);
  }
}

void CopyReceiver::Comparison::add_changed_blocks(const RecordHeader& header) {
  if (!is_rule_enabled("skip_changed_blocks")) return;
  for (uint32_t index = 0; index < header.block_count; ++index) {
    changed_blocks.insert({header.volume_id, header.first_block + index});
  }
}

CachedSlice* CopyReceiver::find_cache(const Comparison& comparison) {
  const LocalCopy* copy = context_.slices.find_copy(comparison.first_key);
  const bool is_current = copy != nullptr && copy->epoch == comparison.epoch &&
                          context_.messenger.find_channel(comparison.channel_id) != nullptr;
  return is_current ? copy->cache.get() : nullptr;
}

void CopyReceiver::advance_copies() {
  if (comparisons_.empty()) return;
  // Each source has its own limit, so that a silent one stops no other.
  std::map<ShardId, size_t> in_flight_counts;
  for (const auto& comparison : comparisons_) {
    in_flight_counts[comparison->source] += comparison->in_flight_count;
  }
  size_t visited_count = 0;
  for (const auto& comparison : comparisons_) {
    CachedSlice* cache = find_cache(*comparison);
    if (cache == nullptr) {
      comparison->unvisited_count = 0;
      comparison->must_release_range = false;
      continue;
    }
    const bool is_repair = !context_.get_map().get_slice(comparison->first_key).mirror;
    const size_t limit = context_.scheduler.get_fetch_limit(is_repair, in_flight_counts.size());
    size_t& in_flight_count = in_flight_counts[comparison->source];
    while (comparison->unvisited_count != 0 && in_flight_count < limit &&
           visited_count < kMaxBatchBlockCount) {
      in_flight_count -= comparison->in_flight_count;
      visited_count += fetch_blocks(comparison, *cache);
      in_flight_count += comparison->in_flight_count;
    }
    if (comparison->must_release_range && comparison->unvisited_count == 0 &&
        visited_count < kMaxBatchBlockCount) {
      comparison->must_release_range =
          !cache->release_dropped_slots(context_.options.step_block_count);
      if (comparison->must_release_range) visited_count = kMaxBatchBlockCount;
    }
  }
  if (visited_count >= kMaxBatchBlockCount) context_.request_batch();
  std::erase_if(comparisons_, [this](const auto& comparison) {
    const bool is_finished = comparison->unvisited_count + comparison->in_flight_count == 0 &&
                             !comparison->must_release_range;
    if (is_finished) send_result(*comparison);
    return is_finished;
  });
}

size_t CopyReceiver::fetch_blocks(const std::shared_ptr<Comparison>& comparison,
                                  CachedSlice& cache) {
  SlotArena& arena = context_.cache.arena;
  const size_t block_count = std::min(comparison->unvisited_count, kMaxCopyReadBlockCount);
  std::vector<BlockTransfer> transfers;
  IndexedSlots slots;
  for (size_t count = 0; count < block_count; ++count) {
    const size_t index = --comparison->unvisited_count;
    const ListedBlock& block = comparison->blocks[index];
    if (is_control_block(block.address.block_index)) continue;
    // Dropped blocks count as free space, which other records may have taken.
    cache.reclaim_dropped_block(block, context_.count_free_mirror_slots() != 0);
    if (has_intact_block(arena, block)) continue;
    if (context_.count_free_mirror_slots() == 0 || !cache.is_in_range(block.address)) {
      set_bit(comparison->missing_bitmap, index);
      continue;
    }
    Slot& slot = arena.allocate();
    slots.emplace_back(index, &slot);
    transfers.push_back({block, arena.get_data(slot).data()});
  }
  if (slots.empty()) return block_count;
  comparison->in_flight_count += slots.size();
  // Only this object owns a comparison, and it keeps each until its fetches have ended.
  auto handle_result = [this, weak_comparison = std::weak_ptr(comparison),
                        slots = std::move(slots)](const std::vector<BlockTransfer>& results) {
    if (const auto owner = weak_comparison.lock()) finish_fetch(*owner, slots, results);
  };
  worker_.fetch_blocks(comparison->source, std::move(transfers),
                       [&reactor = context_.reactor, handle_result = std::move(handle_result)](
                           std::vector<BlockTransfer> results) {
                         reactor.post(std::bind_front(handle_result, std::move(results)));
                       });
  return block_count;
}

void CopyReceiver::finish_fetch(Comparison& comparison, const IndexedSlots& slots,
                                const std::vector<BlockTransfer>& transfers) {
  CachedSlice* cache = find_cache(comparison);
  comparison.in_flight_count -= slots.size();
  auto transfer = transfers.begin();
  for (const auto& [index, slot] : slots) {
    const ListedBlock& block = comparison.blocks[index];
    if (transfer++->is_complete && cache != nullptr &&
        !comparison.changed_blocks.contains(block.address)) {
      cache->add_committed_slot(*slot, block);
      ++comparison.fetched_count;
    } else {
      record_probe("mirror.fetched_block_dropped");
      context_.cache.arena.release(*slot);
      context_.has_new_space = true;
      set_bit(comparison.missing_bitmap, index);
    }
  }
}

void CopyReceiver::send_result(const Comparison& comparison) {
  Channel* channel = context_.messenger.find_channel(comparison.channel_id);
  if (channel == nullptr) return;
  if (find_cache(comparison) == nullptr) {
    return channel->send(MessageType::kIoReply, IoReply{comparison.tag, IoStatus::kRetry});
  }
  ByteVector result;
  append_value(result, comparison.fetched_count);
  // Without the bitmap, the home sends every block.
  if (comparison.missing_bitmap.size() <= kMaxRequestSize) {
    append_bytes(result, comparison.missing_bitmap);
  }
  channel->send(MessageType::kIoReply, IoReply{comparison.tag}, result);
}

}  // namespace symblock
