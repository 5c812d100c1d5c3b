// Requests between the replicas of a base slice. Each gets one kPoolReply, in any order.
#pragma once

#include <vector>

#include "base/test_hooks.hpp"
#include "pool/pool_index.hpp"

namespace symblock::pool {

// Only the digests of the whole replicas are compared.
inline constexpr uint32_t kCompareDigestOnly = 1U << 0;
// Extents that the source lacks are listed even if it has no floor.
inline constexpr uint32_t kCompareListsAbsent = 1U << 1;

inline constexpr ExtentKey kEndExtentKey{UINT64_MAX, UINT64_MAX};
inline constexpr size_t kMaxExtentDigestCount = 8192;
// Of listing that many digests, or of comparing them and listing the extents that differ.
inline constexpr Duration kComparisonCost = 30 * kExtentCost;
inline constexpr size_t kMaxFetchedBlockCount = 512;
inline constexpr Duration kConfirmationCost = kBlockCost / 4;  // Of one overwrite.

// kReplicaCompare: followed by an ExtentDigest for each of the sender's extents in [first_key,
// end_key), in order. The source answers kStale if its pool epoch is newer than the frame's map
// version. Otherwise it answers once the writes that it has accepted are durable, from one instant.
struct CompareRequest {
  uint64_t tag = 0;
  uint32_t base_index = 0;
  uint32_t flags = 0;
  uint64_t digest = 0;
  ExtentKey first_key;
  ExtentKey end_key = kEndExtentKey;
};

struct ExtentDigest {
  ExtentKey key;
  uint64_t digest = 0;
};

// Followed by `marker_count` ShutdownMarkers, and by the source's version of the group
// (pool/extent_group.hpp) of each differing extent before `next_key`: an ExtentListing and its
// BlockRuns per extent. The rest is one RecordHeader for each completion record of those groups. If
// `next_key` is kEndExtentKey, it has every completion record of the base slice instead, and a
// later page than the first also lists the groups of those records.
struct CompareReply {
  WriteVersion complete_floor = 0;
  ExtentKey next_key;
  uint64_t extent_count = 0;
  uint64_t marker_count = 0;
};

struct ExtentListing {
  ExtentKey key;
  uint32_t run_count = 0;
  uint32_t history_size = 0;  // The HistoryEntries after the runs.
};
static_assert(sizeof(ExtentListing) == 24 && sizeof(HistoryEntry) == 16);

// kReplicaFetch: followed by StoredBlocks. A slot, unless it is kNoSlot, is from a listing, and
// finds a version that has been overwritten since. The reply has a FetchedBlock and 4 KiB for each.
struct FetchRequest {
  uint64_t tag = 0;
};
static_assert(sizeof(FetchRequest) == 8);

// kReplicaConfirm: followed by the StoredBlocks of versions that the sender has overwritten. The
// reply has one byte for each: 1 if no undo can make the sender return to that version for the
// receiver, normally because the receiver has durably replaced it too.
struct ConfirmRequest {
  uint64_t tag = 0;
  uint64_t flags = 0;
};
static_assert(sizeof(ConfirmRequest) == 16);

// Writes wait for the slots of these versions, so the receiver copies the overwrites that it lacks.
inline constexpr uint64_t kConfirmBlocksWrites = 1U << 0;

enum class FetchOutcome : uint32_t {
  kIntact = 0,
  kCorrupt = 1,     // The source has that version, but not its contents.
  kSuperseded = 2,  // The source has a newer version, and no snapshot needs that one.
  kAbsent = 3,
  kUnreadable = 4,  // The disk returned an error, so the block may be intact.
};

struct FetchedBlock {
  FetchOutcome outcome{};
  uint32_t checksum = 0;
};

inline constexpr size_t kFetchedBlockSize = sizeof(FetchedBlock) + kBlockSize;

// Replicas compare these digests, which unlike the stored ones include the histories.
inline uint64_t get_compared_digest(const ExtentDirectory& directory) {
  return directory.digest +
         (is_rule_enabled("pool.compare_history") ? directory.history_digest : 0);
}

inline uint64_t get_compared_digest(const ExtentDirectory& directory, const ExtentKey& key,
                                    const DirectoryEntry& entry) {
  const VersionSummary* summary = directory.find_summary(key, entry);
  return entry.digest + (summary != nullptr ? summary->record.digest : 0);
}

// Returns nothing unless `input` is a whole number of values.
template <PackedValue Value>
std::optional<std::vector<Value>> load_values(ByteSpan input) {
  if (input.size() % sizeof(Value) != 0) return std::nullopt;
  std::vector<Value> values(input.size() / sizeof(Value));
  store_bytes(std::as_writable_bytes(std::span(values)).data(), input);
  return values;
}

}  // namespace symblock::pool
