#include "cache/cache_file.hpp"
#include "cache/cached_slice.hpp"
#include "controller/intent/control_blocks.hpp"
#include "formats/description.hpp"

namespace symblock::formats {
namespace {

constexpr CacheIdentity kIdentity{
    .cluster_id = kSampleClusterId, .cache_id = 0xcac4e, .shard_count = kSampleCacheShardCount};
constexpr uint32_t kLockNumber = 2;
constexpr uint64_t kLockBlock = make_auxiliary_block(9, kLockNumber);
constexpr uint64_t kIntentBlock = make_auxiliary_block(8, kIntentIndex);

void append_record(CachedSlice& slice, RecordHeader header, ByteSpan value = {}) {
  header.volume_id = kSampleVolumeId;
  slice.append(header, [&](uint32_t index, MutableByteSpan block) {
    store_bytes(block.data(), make_sample_block(header.first_block + index, header.version));
    store_bytes(block.data(), value);
    return compute_checksum(block);
  });
}

void commit_record(CachedSlice& slice, const RecordHeader& header, ByteSpan value = {}) {
  append_record(slice, header, value);
  slice.raise_shared_version(header.version);
  slice.commit_record(slice.get_log().front(), false);
}

void write_shard(ShardCache& cache) {
  const RoutingKey key = get_routing_key(kSampleVolumeId, 0);
  CachedSlice slice(cache, key, key + kBlocksPerExtent - 1);
  commit_record(slice, {.version = 9, .first_block = 7, .block_count = 1});
  slice.mark_clean_through(9);
  commit_record(slice, {.version = 10,
                        .session_id = kSampleSessionId,
                        .request_id = 21,
                        .watermark = 20,
                        .block_count = 2});
  commit_record(slice, {.version = 11, .first_block = 1, .block_count = 1});
  const IntentId id{.session_id = kSampleSessionId,
                    .request_id = 22,
                    .volume_id = kSampleVolumeId,
                    .anchor_block = 8,
                    .map_version = 6};
  const LockValue lock{
      .intent = id, .first_block = 9, .block_count = 247, .auxiliary_index = kLockNumber};
  commit_record(slice, {.version = 12, .first_block = kLockBlock, .block_count = 1},
                get_value_bytes(lock));
  const IntentValue intent{.id = id, .offset = 32768, .length = 1 << 20, .is_trim = 1};
  commit_record(slice, {.version = 13, .first_block = kIntentBlock, .block_count = 1},
                get_value_bytes(intent));
  append_record(slice, {.version = 14,
                        .first_block = 2,
                        .session_id = kSampleSessionId,
                        .request_id = 23,
                        .watermark = 20,
                        .block_count = 2});
  append_record(slice,
                {.version = 15, .block_count = 1, .flags = kRecordDeletes | kRecordNeedsPool});
}

std::string describe_intent_id(const IntentId& id) {
  return fmt::format("{:x}/{} from {}/{:x} at map {}", id.session_id, id.request_id, id.volume_id,
                     id.anchor_block, id.map_version);
}

std::string describe_slot(const SlotArena& arena, const Slot& slot) {
  return describe_block(slot.address, slot.version, arena.get_data(slot), slot.checksum);
}

std::string describe_control_cell(const ControlCell& cell) {
  if (cell.is_lock()) {
    const LockValue lock = cell.get_lock();
    return fmt::format("lock {} version {}: {} of {:x}+{}", lock.auxiliary_index, cell.version,
                       describe_intent_id(lock.intent), lock.first_block, lock.block_count);
  }
  const IntentValue intent = cell.get_intent();
  return fmt::format("intent {} of {}+{} trim {}", describe_intent_id(intent.id), intent.offset,
                     intent.length, intent.is_trim);
}

void describe_slice(const SlotArena& arena, CachedSlice& slice, std::vector<std::string>& lines) {
  lines.push_back(fmt::format("slice {:x} to {:x} shared {}", slice.get_first_key(),
                              slice.get_last_key(), slice.get_shared_version()));
  for (const Slot& slot : slice.get_dirty_slots()) lines.push_back(describe_slot(arena, slot));
  for (const ControlCell& cell : slice.list_control_cells())
    lines.push_back(describe_control_cell(cell));
  for (const LogRecord& record : slice.get_log()) {
    const RecordHeader& header = record.header;
    lines.push_back(fmt::format("record {} of {}/{:x}+{} flags {} request {:x}/{} watermark {}",
                                header.version, header.volume_id, header.first_block,
                                header.block_count, header.flags, header.session_id,
                                header.request_id, header.watermark));
    for (const Slot& slot : record.slots) lines.push_back("pending " + describe_slot(arena, slot));
  }
}

}  // namespace

ByteVector write_cache_sample() {
  ByteVector memory(kSampleCacheSize);
  SYMBLOCK_CHECK(open_cache_memory(memory, kIdentity));
  {
    ShardCache cache(get_shard_region(memory, kSampleCacheShardCount, 1));
    write_shard(cache);
  }
  return memory;
}

Result<std::vector<std::string>> read_cache_sample(MutableByteSpan memory) {
  CacheIdentity expected = kIdentity;
  expected.cache_id = 1;
  return open_cache_memory(memory, expected).map([&](const CacheIdentity& identity) {
    std::vector<std::string> lines{fmt::format("cache {:x}", identity.cache_id)};
    for (uint32_t index = 0; index < kSampleCacheShardCount; ++index) {
      ShardCache cache(get_shard_region(memory, kSampleCacheShardCount, index));
      const auto slices = CachedSlice::recover_slices(cache);
      lines.push_back(fmt::format("shard {} has {} slices", index, slices.size()));
      for (const auto& slice : slices) describe_slice(cache.arena, *slice, lines);
      describe_completions(cache.completions, lines);
    }
    return lines;
  });
}

std::vector<std::string> list_cache_sample_contents() {
  return {"cache cac4e",
          "shard 0 has 0 slices",
          "shard 1 has 1 slices",
          "slice 6e2fe159ca45ea00 to 6e2fe159ca45eaff shared 13",
          "block 3/0 version 10",
          "block 3/1 version 11",
          "intent 900000001/22 from 3/8 at map 6 of 32768+1048576 trim 1",
          "lock 2 version 12: 900000001/22 from 3/8 at map 6 of 9+247",
          "record 14 of 3/2+2 flags 0 request 900000001/23 watermark 20",
          "pending block 3/2 version 14",
          "pending block 3/3 version 14",
          "record 15 of 3/0+1 flags 3 request 0/0 watermark 0",
          "session 900000001 watermark 20 request 0 at 0/0",
          "session 900000001 watermark 20 request 21 at 3/0"};
}

}  // namespace symblock::formats
