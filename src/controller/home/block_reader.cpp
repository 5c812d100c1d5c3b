#include "controller/home/block_reader.hpp"

#include <algorithm>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/pool_placement.hpp"
#include "map/pool_replicas.hpp"
#include "wire/base_cut.hpp"

namespace symblock {
namespace {

uint32_t get_zero_checksum() {
  static const uint32_t checksum = compute_checksum(kZeroBlock);
  return checksum;
}

// Returns the reply to a read of one block, with a checksum that does not match.
ByteVector encode_damaged_block_reply() {
  ByteVector reply(sizeof(BlockBitmap) + sizeof(uint32_t) + kBlockSize);
  BlockBitmap bitmap;
  bitmap.set(0);
  store_value(store_value(reply.data(), bitmap), ~get_zero_checksum());
  return reply;
}

bool is_complete_reply(const Request& request, ByteSpan body) {
  const auto bitmap = consume_value<BlockBitmap>(body);
  if (!bitmap || request.header.operation == IoOperation::kQueryAllocation) {
    return bitmap.has_value();
  }
  return body.size() ==
         bitmap->count_below(request.fetch.block_count) * (sizeof(uint32_t) + kBlockSize);
}

}  // namespace

LogRecord* BlockReader::find_logged_record(const BlockAddress& address) const {
  RecordList& log = home_.cache.get_log();
  const auto newest = std::find_if(log.rbegin(), log.rend(), [&](const LogRecord& record) {
    return get_range(record.header).is_overlapping({address.volume_id, address.block_index, 1});
  });
  return newest == log.rend() ? nullptr : &*newest;
}

BlockView BlockReader::view_slot(Slot& slot) const {
  return {home_.shard.cache.arena.get_data(slot), slot.checksum, true, &slot};
}

std::optional<BlockView> BlockReader::find_committed_block(const Request& request,
                                                           uint64_t block_index) {
  if (Slot* slot = home_.shard.cache.arena.find({request.get_cached_volume_id(), block_index})) {
    if (request.fetch.state != Fetch::State::kDone) slot->record_use();
    return view_slot(*slot);
  }
  const Fetch& fetch = request.fetch;
  if (fetch.state != Fetch::State::kDone || block_index - fetch.first_block >= fetch.block_count) {
    return std::nullopt;
  }
  const auto index = static_cast<uint32_t>(block_index - fetch.first_block);
  if (!fetch.valid_blocks.test(index)) return std::nullopt;
  if (fetch.parent_blocks && fetch.inherited_blocks.test(index)) [[unlikely]] {
    const RecordView blocks = fetch.parent_blocks->get_record();
    const auto position = static_cast<uint32_t>(block_index - fetch.parent_blocks->first_block);
    return BlockView{blocks.get_block(position), blocks.get_checksum(position)};
  }
  const auto bitmap = load_value<BlockBitmap>(fetch.reply.data());
  if (!bitmap.test(index)) return BlockView{kZeroBlock, get_zero_checksum(), false};
  const RecordView blocks{{.block_count = bitmap.count_below(fetch.block_count)},
                          fetch.reply.data() + sizeof bitmap};
  const uint32_t position = bitmap.count_below(index);
  return BlockView{blocks.get_block(position), blocks.get_checksum(position)};
}

std::optional<BlockView> BlockReader::find_newest_block(const Request& request,
                                                        uint64_t block_index) {
  LogRecord* record = find_logged_record({request.get_cached_volume_id(), block_index});
  if (record == nullptr) return find_committed_block(request, block_index);
  if (record->header.is_deletion()) return BlockView{kZeroBlock, get_zero_checksum(), false};
  const auto index = static_cast<ptrdiff_t>(block_index - record->header.first_block);
  return view_slot(*std::next(record->slots.begin(), index));
}

// Reads missing blocks while the read is being confirmed.
void BlockReader::prefetch_blocks(Request& request) {
  SlotArena& arena = home_.shard.cache.arena;
  const bool is_query = request.header.operation == IoOperation::kQueryAllocation;
  uint32_t first_missing = UINT32_MAX;
  uint32_t last_missing = 0;
  for (uint32_t index = 0; index < request.block_count; ++index) {
    const Slot* slot = arena.find({request.get_cached_volume_id(), request.first_block + index});
    if (is_query || slot == nullptr) {
      first_missing = std::min(first_missing, index);
      last_missing = index;
    } else if (index == 0) {
      arena.prefetch_data(*slot);
    }
  }
  if (first_missing == UINT32_MAX) return;
  start_fetch(request, request.first_block + first_missing, last_missing - first_missing + 1);
}

bool BlockReader::start_fetch(Request& request, uint64_t first_block, uint32_t block_count) {
  Fetch& fetch = request.fetch;
  // Blocks that were cached at the first attempt may have been evicted since.
  const bool is_repeated = fetch.state == Fetch::State::kDone;
  if (is_repeated) {
    record_probe("controller.fetch_repeated");
    first_block = request.first_block;
    block_count = request.block_count;
  }
  uint32_t flags =
      request.header.operation == IoOperation::kQueryAllocation ? kPoolReadBitmapOnly : 0;
  fetch.inheritance_tag = 0;
  if (may_inherit(request, first_block)) [[unlikely]] {
    const auto& entry = get_or_add_inheritance(request.get_cached_volume_id(), first_block);
    if (const auto blocks = select_inherited_blocks(request, entry, first_block, block_count);
        blocks && !is_repeated) {
      return start_inherited_fetch(request, first_block, block_count, *blocks);
    }
    fetch.inheritance_tag = entry.tag;
    flags |= kPoolReadAbsent;
  }
  const auto handle_reply = [this, &request](PoolStatus status, ByteSpan body) {
    finish_fetch(request, status, body);
  };
  // One replica may be unable to read the extent, so the attempts after a failure alternate.
  std::optional<size_t> replica_index;
  if (fetch.failure_count != 0 && is_rule_enabled("alternate_replicas")) {
    replica_index = fetch.failure_count;
  }
  // An inherited read cannot wait here for the end of a back-off, which another request may renew
  // at each tick. It gets one attempt at each replica, and then its host backs off.
  if (home_.is_pool_backing_off() &&
      (!request.is_inherited() ||
       fetch.failure_count > count_pool_replicas(home_.get_base_slice(), ReplicaState::kInSync) ||
       !is_rule_enabled("inherited_read_ignores_backoff"))) {
    return false;
  }
  const PoolReadRequest read{.volume_id = request.header.volume_id,
                             .first_block = first_block,
                             .block_count = block_count,
                             .flags = flags,
                             .cut_version = request.header.cut_version,
                             .base_cut_version = get_base_cut_version(request.header)};
  if (!home_.shard.pool.send_read(request.key, read, home_.bind_pool_callback(handle_reply),
                                  replica_index)) {
    if (replica_index) ++fetch.failure_count;
    return false;
  }
  ++home_.shard.metrics.read_miss_count;
  request.retain_payload();
  fetch.state = Fetch::State::kInFlight;
  fetch.first_block = first_block;
  fetch.block_count = block_count;
  fetch.valid_blocks = {};
  fetch.parent_blocks = nullptr;
  for (uint32_t index = 0; index < block_count; ++index) {
    const Slot* slot =
        home_.shard.cache.arena.find({request.get_cached_volume_id(), first_block + index});
    if (slot == nullptr || slot->state == SlotState::kClean) fetch.valid_blocks.set(index);
  }
  if (is_rule_enabled("miss_awaits_pending_write")) {
    for (const LogRecord& record : home_.cache.get_log()) invalidate_fetch(request, record.header);
  }
  if (!request.fetch_hook.is_linked()) fetching_requests_.push_back(request);
  return true;
}

void BlockReader::invalidate_fetch(Request& request, const RecordHeader& header) {
  Fetch& fetch = request.fetch;
  if (!get_range(header).is_overlapping(
          {request.get_cached_volume_id(), fetch.first_block, fetch.block_count}) ||
      !is_rule_enabled("invalidate_fetch")) {
    return;
  }
  record_probe("controller.fetch_invalidated");
  const uint64_t end_block =
      std::min(header.first_block + header.block_count, fetch.first_block + fetch.block_count);
  for (uint64_t block = std::max(header.first_block, fetch.first_block); block < end_block;
       ++block) {
    fetch.valid_blocks.reset(static_cast<uint32_t>(block - fetch.first_block));
  }
}

void BlockReader::finish_fetch(Request& request, PoolStatus status, ByteSpan body) {
  Fetch& fetch = request.fetch;
  BlockBitmap absent_blocks;
  if (fetch.inheritance_tag != 0 && body.size() >= sizeof absent_blocks) [[unlikely]] {
    absent_blocks = load_value<BlockBitmap>(body.last(sizeof absent_blocks).data());
    body = body.first(body.size() - sizeof absent_blocks);
  }
  // The request fails only if it uses a damaged block, which a cached version may have replaced.
  fetch.has_damaged_block = status == PoolStatus::kCorrupt;
  if (fetch.has_damaged_block &&
      (!request.is_part() || request.part.operation == PartOperation::kCheckEdge)) {
    if (!is_rule_enabled("use_intact_fetched_blocks")) {
      return home_.shard.router.finish_request(request, IoStatus::kDataLost);
    }
    status = PoolStatus::kOk;
  }
  // A part cannot fail, because other parts of its write may have been applied.
  // In a lost range it completes a partly written block with zeros. No host reads those until the
  // loss is accepted.
  const BlockBitmap no_blocks;
  const Volume* volume = home_.shard.get_map().find_volume(request.header.volume_id);
  if (status == PoolStatus::kCorrupt && request.part.operation == PartOperation::kLockAndApply &&
      volume != nullptr && is_pool_data_lost(home_.get_base_slice(), *volume)) {
    record_probe("controller.part_in_lost_range");
    status = PoolStatus::kOk;
    body = get_value_bytes(no_blocks);
  }
  // A block that is damaged on every replica stays damaged, and the rest of the part is written.
  static const ByteVector damaged_block_reply = encode_damaged_block_reply();
  if (status == PoolStatus::kCorrupt && are_all_replicas_in_sync(home_.get_base_slice())) {
    if (fetch.block_count == 1) {
      record_probe("controller.part_in_damaged_block");
      status = PoolStatus::kOk;
      body = damaged_block_reply;
    } else if (request.is_read_only()) {
      home_.shard.router.finish_request(request, IoStatus::kDataLost);
      return;
    }
  }
  if (status != PoolStatus::kOk || !is_complete_reply(request, body)) {
    fetch.state = Fetch::State::kNone;
    ++fetch.failure_count;
    home_.start_pool_backoff();
    return home_.get_home().get_executor().resume_request(request);
  }
  fetch.reply.assign(body.begin(), body.end());
  if (fetch.inheritance_tag == 0 || !find_inherited_blocks(request, absent_blocks)) [[likely]] {
    return complete_fetch(request);
  }
  if (!start_parent_read(request)) finish_parent_read(request, nullptr);
}

void BlockReader::complete_fetch(Request& request) {
  request.fetch.state = Fetch::State::kDone;
  if (request.header.operation == IoOperation::kRead && !request.is_part() &&
      !request.fetch.has_damaged_block) {
    cache_fetched_blocks(request);
  }
  home_.get_home().get_executor().resume_request(request);
}

void BlockReader::cache_fetched_blocks(const Request& request) {
  const Fetch& fetch = request.fetch;
  for (uint32_t index = 0; index < fetch.block_count && home_.shard.cache.can_allocate(1);
       ++index) {
    const BlockAddress address{request.get_cached_volume_id(), fetch.first_block + index};
    if (!fetch.valid_blocks.test(index) ||
        (fetch.parent_blocks && fetch.inherited_blocks.test(index)) ||
        home_.shard.cache.arena.find(address) != nullptr) {
      continue;
    }
    if (const auto block = find_committed_block(request, address.block_index)) {
      home_.cache.add_clean(address, block->data, block->checksum);
    }
  }
}

}  // namespace symblock
