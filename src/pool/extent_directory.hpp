// The part of the index that is always in memory: a summary of each extent, and where its page is.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <list>
#include <tuple>

#include "pool/page_delta.hpp"
#include "pool/page_record.hpp"

namespace symblock::pool {

// Ordered by volume and block, with all auxiliary extents last.
struct ExtentKey {
  uint64_t first_block = 0;
  VolumeId volume_id = 0;

  [[nodiscard]] BlockAddress get_address(uint32_t index) const {
    return {volume_id, first_block + index};
  }
  friend bool operator==(const ExtentKey&, const ExtentKey&) = default;
  friend std::strong_ordering operator<=>(const ExtentKey& left, const ExtentKey& right) {
    if (left.volume_id != right.volume_id &&
        is_auxiliary_block(left.first_block) == is_auxiliary_block(right.first_block)) {
      return left.volume_id <=> right.volume_id;
    }
    return left.first_block <=> right.first_block;
  }
};

constexpr ExtentKey get_extent_key(const BlockAddress& address) {
  return {address.block_index - address.block_index % kBlocksPerExtent, address.volume_id};
}

struct ExtentId {
  uint32_t base_index = 0;
  ExtentKey key;

  friend auto operator<=>(const ExtentId&, const ExtentId&) = default;
};

// A put, a deletion or an erasure of the group `sequence`.
struct BlockOperation {
  uint64_t sequence = 0;
  BlockRun run;
  OperationType type{};
};

struct ExtentDirectory;

// An extent that is resident, is being loaded, or has operations that its page lacks.
struct CachedExtent {
  using Queue = std::list<CachedExtent*>;

  ExtentDirectory* directory = nullptr;
  ExtentKey key;
  Extent contents;                   // Valid if is_resident or has_newest_entries.
  std::unique_ptr<History> history;  // Valid if is_resident. Null stands for an empty one.
  std::vector<BlockOperation> deferred_operations;  // Empty if is_resident.
  Queue* queue = nullptr;
  Queue::iterator queue_position;
  uint32_t change_count = 0;
  uint32_t stored_change_count = 0;
  uint32_t page_change_count = 0;  // At the last snapshot that is not a delta.
  uint32_t pin_count = 0;
  bool is_resident = false;
  bool is_loading = false;
  bool has_damaged_copy = false;
  // Its page is loaded without its history pages, and it has no deferred operations.
  bool has_newest_entries : 1 = false;
  // What the replay has found depends on the snapshots. If it has no page, `contents` and `history`
  // are the base of the deferred operations.
  bool needs_map : 1 = false;
  // Its stored page has no history, is not being replaced, and differs from `contents` only in
  // their changed blocks.
  bool has_delta_base : 1 = false;

  [[nodiscard]] HistoryEntries get_history() const {
    return history == nullptr ? HistoryEntries() : history->get_entries();
  }
  [[nodiscard]] HistoryEntries get_history(IndexRange range) const {
    return select_entries(get_history(), range);
  }
  // Its own page and those of its history.
  [[nodiscard]] uint32_t get_page_count() const {
    return 1 + (history == nullptr ? 0 : history->get_page_count());
  }
  [[nodiscard]] bool has_deferred_work() const { return !deferred_operations.empty() || needs_map; }
  [[nodiscard]] bool is_dirty() const { return change_count != stored_change_count; }
};

struct DirectoryEntry {
  [[nodiscard]] bool is_empty() const { return block_count == 0 && !has_tombstones; }
  [[nodiscard]] bool is_resident() const { return cached != nullptr && cached->is_resident; }

  std::unique_ptr<CachedExtent> cached;
  // digest, block_count and has_tombstones exclude the deferred operations.
  uint64_t digest = 0;
  PageLocation page;
  uint16_t block_count = 0;
  bool has_tombstones = false;
  bool is_counted : 1 = false;  // The segment table includes the slots of its blocks and its pages.
  bool has_summary : 1 = false;
  bool has_delta : 1 = false;
  bool keeps_tombstones : 1 =
      false;  // It has some, and ExtentCache::keeps_tombstones held at its last edit.
};

// The extents of one replica.
struct ExtentDirectory {
  using Entries = absl::btree_map<ExtentKey, DirectoryEntry>;

  // `entry` is that of `key`. Returns null if it has no summary.
  [[nodiscard]] const VersionSummary* find_summary(const ExtentKey& key,
                                                   const DirectoryEntry& entry) const {
    return entry.has_summary ? &summaries.at(key) : nullptr;
  }

  // Likewise. Returns no bytes if it has no delta.
  [[nodiscard]] ByteSpan find_delta(const ExtentKey& key, const DirectoryEntry& entry) const {
    return entry.has_delta ? ByteSpan(deltas.at(key)) : ByteSpan();
  }

  uint32_t base_index = 0;
  bool is_discarded = false;  // By a reset of the replica. It remains until its slots are released.
  Entries entries;
  absl::btree_map<ExtentKey, VersionSummary> summaries;
  absl::btree_map<ExtentKey, PageDelta> deltas;  // The stored ones. None is empty.
  int64_t block_count = 0;                       // With those of the histories.
  int64_t data_block_count = 0;                  // Without auxiliary blocks.
  int64_t trim_index_size = 0;                   // Its part of both sizes in ExtentTotals.
  uint64_t digest = 0;                           // Of the newest entries.
  uint64_t history_digest = 0;
  absl::btree_set<ExtentKey> deferred_keys;         // Those with deferred work, after the replay.
  absl::btree_set<ExtentKey> tombstone_keys;        // The extents with tombstones to collect.
  WriteVersion min_tombstone_version = UINT64_MAX;  // A lower bound of the collectable ones.
};

}  // namespace symblock::pool
