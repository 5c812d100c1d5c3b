// The cache structures that all slices of a shard share.
#pragma once

#include <tsl/robin_map.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "base/object_pool.hpp"
#include "base/prefetch_entry.hpp"
#include "block/snapshot_cut.hpp"
#include "cache/cell_table.hpp"
#include "cache/dirty_block_index.hpp"
#include "cache/slot_arena.hpp"

namespace symblock {

// Where the answer to a request goes. The cache only carries it.
struct ReplyTarget {
  uint64_t channel_id = 0;  // 0 if nobody waits.
  uint64_t tag = 0;
  // Both are 0 until the request is charged.
  uint32_t cost : 29 = 0;
  uint32_t memory_class : 3 = 0;
  // For the latency histogram. The time wraps around.
  uint32_t arrival_microseconds : 31 = 0;
  uint32_t is_write : 1 = 0;
  // Not 0 if the request was sampled, for the latency per volume.
  uint64_t sample_weight : 23 = 0;
  uint64_t is_range_hot : 1 = 0;
  uint64_t volume_id : 40 = 0;
};

// What a home knows of an uncommitted record. It is neither stored nor mirrored.
struct RecordState {
  ReplyTarget reply;
  bool is_in_pool = false;
  // It deletes auxiliary blocks, has taken effect in the cache, and stays logged only for the pool.
  bool is_applied = false;
  // The record is all of a host's write or trim, and has no data of an earlier record.
  bool is_self_contained = false;
  bool has_damaged_edge = false;   // It covers only some of a damaged block, so its request fails.
  bool is_edge_unchecked = false;  // It answers a duplicate whose original may have had one.
  bool needs_flush = false;        // Its reply waits until its request's blocks are durable.
  uint16_t request_block_count = 0;  // Of the write or trim that it answers, from its first block.
};

// An uncommitted record.
struct LogRecord {
  ListHook hook;
  RecordHeader header;
  SlotList slots;
  CellTable::Handle cell = 0;
  // This shard ordered it, and no other home, in-sync mirror or pool replica is known to have it.
  bool may_withdraw = false;
  RecordState state;
};

using RecordList = IntrusiveList<LogRecord, &LogRecord::hook>;

// Destroying this or a CachedSlice leaves the stored contents as a crash would.
struct ShardCache {
  using RequestKey = std::pair<SessionId, uint64_t>;
  struct RequestKeyHash {
    size_t operator()(const RequestKey& key) const {
      return IntegerHash()(IntegerHash()(key.first) + key.second);
    }
  };

  explicit ShardCache(MutableByteSpan region) : arena(region), cells(arena), completions(cells) {}

  // Whether a record of the request is committed or in a log, or the request was answered.
  [[nodiscard]] bool is_duplicate(SessionId session_id, uint64_t request_id) const {
    return completions.contains(session_id, request_id) ||
           logged_requests.contains({session_id, request_id});
  }

  [[nodiscard]] SnapshotCuts get_cuts(VolumeId volume_id) const {
    if (volume_cuts.empty()) return {};
    const auto entry = volume_cuts.find(volume_id);
    return entry == volume_cuts.end() ? SnapshotCuts() : entry->second;
  }

  // Starts loading what is_duplicate and a commit of the request read into the CPU's cache.
  void prefetch_request(SessionId session_id, uint64_t request_id) const {
    completions.prefetch_request(session_id, request_id);
    prefetch_entry(logged_requests, {session_id, request_id});
  }

  // Call it periodically. A table that a burst has enlarged would miss the CPU's cache.
  void shrink_logged_requests() {
    const size_t bucket_count = 4 * logged_requests.size() + 128;
    if (logged_requests.bucket_count() > 4 * bucket_count) logged_requests.rehash(bucket_count);
  }

  // Frees some of the slots and index entries of dropped copies. Call it periodically.
  void release_dropped_batch() {
    constexpr size_t kMaxGroupCount = 4096;
    arena.release_dropped_batch();
    for (size_t count = kMaxGroupCount; count != 0 && !dropped_groups.empty();) {
      DirtyBlockIndex::GroupMap& groups = dropped_groups.back();
      const size_t erased_count = std::min(count, groups.size());
      groups.erase(groups.begin(), std::next(groups.begin(), static_cast<ptrdiff_t>(erased_count)));
      if (groups.empty()) dropped_groups.pop_back();
      count -= erased_count;
    }
  }

  // Whether `slot_count` more slots leave the reserve for cell pages intact.
  [[nodiscard]] bool can_allocate(size_t slot_count) const {
    return arena.get_used_count() + slot_count + arena.get_capacity() / 64 + 3 <=
           arena.get_capacity();
  }

  // How far a write's ID may be above its watermark, which bounds a window's completion records.
  // It falls to 0 as cells grow from 25% to 50% of the cache, so the oldest write of each window
  // keeps the space that it needs to complete, and so to free the others' records. The rest is
  // for the records that the cache takes as a mirror.
  [[nodiscard]] uint64_t get_max_request_distance() const {
    const size_t page_count = cells.get_page_count();
    if (page_count <= arena.get_capacity() / 4) return UINT64_MAX;
    const size_t limit = arena.get_capacity() / 2;
    return (limit - std::min(limit, page_count)) / 8;
  }

  SlotArena arena;
  CellTable cells;
  CompletionTable completions;
  // The number of records of each request. A duplicate has one too, and may be truncated alone.
  tsl::robin_map<RequestKey, uint32_t, RequestKeyHash> logged_requests;
  ObjectPool<LogRecord> records;
  DirtyVolumeIndex dirty_volumes;
  std::vector<DirtyBlockIndex::GroupMap> dropped_groups;
  // A flat copy of the map's table, which commits need. It lacks the volumes without snapshots.
  tsl::robin_map<VolumeId, std::vector<SnapshotCut>, IntegerHash> volume_cuts;
};

}  // namespace symblock
