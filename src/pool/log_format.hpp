// The stored format of a pool shard's file. docs/stored-formats.md describes it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/types.hpp"
#include "block/routing.hpp"

namespace symblock::pool {

inline constexpr uint64_t kPoolMagic = 0x4c4f4f504b4c4253;  // "SBLKPOOL"
inline constexpr uint32_t kPoolFormatVersion = 5;
// A file has this version, and no slot with a hash, until the cluster has version 5.
inline constexpr uint32_t kUnhashedPoolFormatVersion = 4;
inline constexpr uint32_t kOldestPoolFormatVersion = 1;
inline constexpr uint32_t kSuperblockCount = 2;
inline constexpr uint64_t kLogOffset = kSuperblockCount * kBlockSize;

// The end of a commit group.
struct LogPosition {
  uint64_t sequence = 0;
  uint64_t group_id = 0;
  uint32_t next_slot = 0;  // The first metadata slot of the next group.
  uint32_t reserved = 0;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

inline constexpr size_t kReplayHintCount = 160;

// The rest of the scrub includes a block that no replica had intact.
inline constexpr uint32_t kScrubFindsDamage = 2;

// All zeros in a file that has never been scrubbed.
struct ScrubState {
  uint64_t age_nanoseconds = 0;  // The shard's running time since the last scrub started.
  uint32_t is_running = 0;       // kScrubFindsDamage, or another value except 0 if it runs.
  // The next extent of the running scrub.
  uint32_t base_index = 0;
  BlockAddress address;
};

// The first three fields have these offsets in every format version.
struct Superblock {
  uint32_t checksum = 0;  // Of the rest of the 4 KiB block.
  uint32_t format_version = kUnhashedPoolFormatVersion;
  uint64_t magic = kPoolMagic;
  uint64_t generation = 0;  // Modulo kSuperblockCount, the index of the block that stores it.
  uint64_t cluster_id = 0;
  uint64_t disk_id = 0;
  uint64_t file_size = 0;
  uint32_t shard_index = 0;
  uint32_t slots_per_segment = 0;
  uint64_t durable_sequence = 0;  // A log that ends before this group is corrupt.
  LogPosition checkpoint;         // Replaying from here rebuilds the whole index.
  uint64_t start_version = 0;     // The Node::start_version of the last process that appended.
  ScrubState scrub;
  uint64_t checkpoint_end_sequence = 0;  // The pages that later groups list are already known.
  // The ends of some durable groups, in any order. A replay reads ahead from each.
  std::array<LogPosition, kReplayHintCount> replay_hints;
};

// A slot is this header and one block. In a metadata slot only the checksum is not 0. An index
// page also has a version: kPageVersionFlag plus the checksum.
struct SlotHeader {
  BlockAddress address;
  WriteVersion version = 0;
  uint16_t base_index = 0;
  // 0 unless the slot has a hash, which covers the address, the version and the block. Then it has
  // 16 bits of that, and `checksum` is XORed with 32 others.
  uint16_t hash_check = 0;
  uint32_t checksum = 0;  // Of the block.
};

inline constexpr WriteVersion kPageVersionFlag = uint64_t{1} << 32;
inline constexpr uint32_t kNoSlot = UINT32_MAX;
inline constexpr uint32_t kSlotSize = sizeof(SlotHeader) + kBlockSize;
// A stripe is the shortest run of slots that is aligned to kBlockSize.
inline constexpr uint32_t kSlotsPerStripe = kBlockSize / sizeof(SlotHeader);
inline constexpr uint32_t kStripeSize = kSlotsPerStripe * kSlotSize;
inline constexpr uint32_t kMaxSlotsPerSegment = 128 * kSlotsPerStripe;

constexpr uint64_t get_slot_offset(uint32_t slot) {
  return kLogOffset + uint64_t{slot} * kSlotSize;
}

// The aligned byte range that contains the slots [first_slot, end_slot).
struct SlotRange {
  constexpr SlotRange(uint32_t first_slot, uint32_t end_slot)
      : offset(get_slot_offset(first_slot) / kBlockSize * kBlockSize),
        size((get_slot_offset(end_slot) - offset + kBlockSize - 1) / kBlockSize * kBlockSize) {}

  uint64_t offset;
  size_t size;
};

// Starts the block of a metadata slot, and is followed by operations.
struct MetadataHeader {
  uint64_t sequence = 0;
  uint64_t group_id = 0;  // Random, so that a leftover of an abandoned group never matches.
  uint64_t previous_group_id = 0;
  uint32_t next_slot = 0;  // The next metadata slot, of this group or of its successor.
  uint16_t operations_size = 0;
  uint16_t is_last = 0;  // In its group.
};

inline constexpr size_t kMaxOperationsSize = kBlockSize - sizeof(MetadataHeader);

enum class OperationType : uint32_t {
  // The first three apply to `block_count` blocks at `address`, except those with a higher version.
  kPut = 1,     // The blocks are in consecutive slots from `slot`.
  kDelete = 2,  // Leaves tombstones.
  kErase = 3,   // Removes blocks and tombstones, and leaves nothing.
  // Part of a checkpoint up to format version 2. The payload has a BlockBitmap, then a BlockEntry
  // per set bit. It does not
  // replace an equal version, which a relocation earlier in the log may have moved.
  kRestoreExtent = 4,
  kRaiseState = 5,        // The payload is a StoredReplicaState.
  kResetReplica = 6,      // Likewise. Empties the replica, and replaces its state.
  kAddCompletion = 7,     // The payload is a StoredCompletion, which belongs to `address`.
  kEraseCompletions = 8,  // The payload is a KeyRange.
  kAddMarker = 9,         // The payload is a ShutdownMarker.
  kEraseMarkers = 10,
  // The next three are snapshots: they replace extents by their state after the group whose
  // sequence number is `version`. The operations of later groups apply on top.
  kStoreExtent = 11,  // The payload is the encoded extent at `address`.
  kStorePages = 12,   // The payload has PageRecords, whose pages are part of this group.
  kListPages = 13,    // Likewise, for pages of earlier groups.
  // The payload is a bitmap of the segments that are not free, from the segment `slot`.
  kListUsedSegments = 14,
  // A kPut and a kDelete in a volume with snapshots, so that their replay needs the map.
  kPutVersion = 15,
  kDeleteVersion = 16,
  kEraseVersion = 17,  // Removes only the entries with exactly this version.
  // Like 11 to 13, for one extent that may differ between its volume and a snapshot.
  kStoreVersionedExtent = 18,  // The payload ends with `slot` entries of the history.
  kStoreVersionedPages = 19,   // The PageRecord precedes a HistoryRecord and the history's pages.
  kListVersionedPages = 20,
  // A snapshot like 12. The payload is a PageRecord for a page of an earlier group, and a
  // PageDelta.
  kStorePageDelta = 21,
  // The payload is the PageDelta of the extent at `address`, which this group has listed.
  kListPageDelta = 22,
};

constexpr bool is_put(OperationType type) {
  return type == OperationType::kPut || type == OperationType::kPutVersion;
}

constexpr bool is_block_erasure(OperationType type) {
  return type == OperationType::kErase || type == OperationType::kEraseVersion;
}

constexpr bool stores_pages(OperationType type) {
  return type == OperationType::kStorePages || type == OperationType::kStoreVersionedPages;
}

constexpr bool lists_pages(OperationType type) {
  return type == OperationType::kListPages || type == OperationType::kListVersionedPages ||
         type == OperationType::kListPageDelta;
}

struct LogOperation {
  OperationType type{};
  uint32_t base_index = 0;
  BlockAddress address;
  WriteVersion version = 0;
  uint32_t slot = 0;
  uint16_t block_count = 0;
  uint16_t payload_size = 0;
};

#pragma pack(push, 4)
// A block; or a tombstone, if `slot` is kNoSlot; or nothing, if `version` is 0 too.
struct BlockEntry {
  WriteVersion version = 0;
  uint32_t slot = kNoSlot;

  [[nodiscard]] bool has_data() const { return slot != kNoSlot; }
  friend bool operator==(BlockEntry left, BlockEntry right) {
    return left.version == right.version && left.slot == right.slot;
  }
};
#pragma pack(pop)

// An index page stores one extent. Each copy has a slot, and no two share a disk block.
inline constexpr size_t kPageCopyCount = 2;

struct PageLocation {
  std::array<uint32_t, kPageCopyCount> slots{kNoSlot, kNoSlot};
  uint32_t checksum = 0;

  [[nodiscard]] bool is_valid() const { return slots[0] != kNoSlot; }
  friend bool operator==(const PageLocation&, const PageLocation&) = default;
};

// Starts the block of a page. In an extent's page the payload is the encoded extent, which a 2-byte
// count and that many history entries follow. In a history page it is the entries of the blocks
// from `address` on.
struct PageHeader {
  BlockAddress address;
  uint32_t base_index = 0;
  uint32_t payload_size = 0;
};

struct PageRecord {
  BlockAddress address;
  uint64_t digest = 0;
  PageLocation page;
  uint16_t block_count = 0;
  uint16_t has_tombstones = 0;
};

struct HistoryRecord {
  uint64_t digest = 0;
  uint32_t block_count = 0;
  MapVersion changed_version = 0;  // The highest map version among the extent's entries.
  MapVersion pruned_version = 0;   // The history has only entries that this map version needs.
  uint32_t reserved = 0;
};

struct StoredReplicaState {
  MapVersion since_epoch = 0;  // 0 if the shard has no replica of the base slice.
  // The replica has every write that was acknowledged before this pool epoch.
  MapVersion in_sync_epoch = 0;
  // Homes' records up to this version are dropped.
  WriteVersion write_floor = 0;
  // The replica has every block whose newest version is at most this, so one that it lacks was
  // deleted. Tombstones up to this version are collected. At most write_floor.
  WriteVersion complete_floor = 0;

  void raise_to(const StoredReplicaState& minimum) {
    since_epoch = std::max(since_epoch, minimum.since_epoch);
    in_sync_epoch = std::max(in_sync_epoch, minimum.in_sync_epoch);
    write_floor = std::max(write_floor, minimum.write_floor);
    complete_floor = std::max(complete_floor, minimum.complete_floor);
  }
  friend bool operator==(const StoredReplicaState&, const StoredReplicaState&) = default;
};

struct StoredCompletion {
  SessionId session_id = 0;
  uint64_t request_id = 0;  // 0 for a watermark alone.
  uint64_t watermark = 0;
};

struct KeyRange {
  RoutingKey first_key = 0;
  RoutingKey last_key = 0;
};

// Calls `visit(const LogOperation&, ByteSpan payload)` for the first of `operations`, and removes
// it. Returns false if it is truncated or `visit` returns false.
bool consume_operation(ByteSpan& operations, auto&& visit) {
  const auto operation = consume_value<LogOperation>(operations);
  if (!operation || operation->payload_size > operations.size()) return false;
  const ByteSpan payload = operations.first(operation->payload_size);
  operations = operations.subspan(payload.size());
  return visit(*operation, payload);
}

bool for_each_operation(ByteSpan operations, auto&& visit) {
  while (!operations.empty()) {
    if (!consume_operation(operations, visit)) return false;
  }
  return true;
}

// For estimate_slot_count, which assumes a smaller payload than a ShutdownMarker.
inline constexpr uint64_t kOperationsPerMarker = 2;

// Returns an upper bound of the slots that a commit of so many blocks and other operations takes.
constexpr uint64_t estimate_slot_count(uint64_t block_count, uint64_t operation_count) {
  constexpr size_t kOperationsPerSlot =
      kMaxOperationsSize / (sizeof(LogOperation) + sizeof(StoredCompletion));
  return block_count + (block_count + operation_count) / kOperationsPerSlot + 4;
}

}  // namespace symblock::pool
