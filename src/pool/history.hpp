// The older versions of an extent's blocks that snapshots need, and their division into pages.
#pragma once

#include <span>
#include <vector>

#include "block/snapshot_cut.hpp"
#include "pool/extent.hpp"

namespace symblock::pool {

// A block, or a tombstone if `slot` is kNoSlot.
struct HistoryEntry {
  WriteVersion version = 0;
  uint32_t slot = kNoSlot;
  uint32_t index = 0;  // In the extent.

  [[nodiscard]] BlockEntry get_block_entry() const { return {version, slot}; }
  friend bool operator==(const HistoryEntry&, const HistoryEntry&) = default;
};

// Ordered by index, and then by version.
using HistoryEntries = std::span<const HistoryEntry>;

// The block indexes [first_index, end_index) of an extent.
struct IndexRange {
  uint32_t first_index = 0;
  uint32_t end_index = kBlocksPerExtent;

  friend bool operator==(const IndexRange&, const IndexRange&) = default;
};

inline constexpr size_t kEncodedHistoryEntrySize = sizeof(uint8_t) + sizeof(BlockEntry);
// An extent's page has space for this many entries. A longer history has pages of its own.
inline constexpr size_t kMaxUnpagedHistorySize = 64;
inline constexpr size_t kMaxHistoryPageSize =
    (kBlockSize - sizeof(PageHeader)) / kEncodedHistoryEntrySize;
static_assert(kMaxHistoryPageSize >= kMaxRetainedCutCount, "a block's history fits one page");
static_assert(sizeof(PageHeader) + Extent::kMaxEncodedSize + sizeof(uint16_t) +
                  kMaxUnpagedHistorySize * kEncodedHistoryEntrySize <=
              kBlockSize);

HistoryEntries select_entries(HistoryEntries entries, IndexRange range);
// Returns the range from `first_index` that ends with the block that exceeds `max_size` entries.
IndexRange find_next_range(HistoryEntries entries, uint32_t first_index, size_t max_size);
// Returns the end of the output.
std::byte* encode_history(HistoryEntries entries, std::byte* output);
// Returns nothing if `input` is malformed, or has a slot that is not below `slot_count`.
std::optional<std::vector<HistoryEntry>> decode_history(ByteSpan input, uint64_t slot_count);
// Whether `entries` are ordered, and each is older than its block's entry in `newest_entries`.
bool is_valid_history(HistoryEntries entries, const Extent& newest_entries);

class History {
 public:
  History() = default;
  // `entries` are those of the stored pages.
  explicit History(HistoryEntries entries);

  [[nodiscard]] HistoryEntries get_entries() const { return entries_; }
  // As Extent::get_digest. It is 0 without entries.
  [[nodiscard]] uint64_t get_digest() const { return digest_; }
  // Without tombstones.
  [[nodiscard]] uint32_t get_block_count() const { return block_count_; }
  // `entries` lie in `range`.
  void replace_entries(IndexRange range, HistoryEntries entries);

  // The extent is halved until each range fits a page. Empty ranges have none.
  [[nodiscard]] std::vector<IndexRange> list_page_ranges() const;
  [[nodiscard]] uint32_t get_page_count() const { return page_count_; }
  // Also counts the splits that are close, so that one more entry per block adds at most 4 pages.
  [[nodiscard]] uint32_t get_expected_page_count() const { return expected_page_count_; }

  // Whether the index still has the stored page of `range` when a write that begins now is applied,
  // and that page has these entries.
  [[nodiscard]] bool can_reuse_page(IndexRange range) const;
  void invalidate_page(IndexRange range);
  // Call it once the pages that the write stores or drops are invalidated.
  void begin_write();
  void end_write(bool is_committed);

 private:
  // `sign` is 1 to add the entries to the digest and the block count, and -1 to subtract them.
  void update_sums(HistoryEntries entries, int sign);
  void count_pages();

  std::vector<HistoryEntry> entries_;
  uint64_t digest_ = 0;
  uint32_t block_count_ = 0;
  uint32_t page_count_ = 0;
  uint32_t expected_page_count_ = 0;
  BlockBitmap changed_blocks_;  // Since the last write began.
  BlockBitmap written_blocks_;  // By the writes in progress.
  uint32_t write_count_ = 0;
};

}  // namespace symblock::pool
