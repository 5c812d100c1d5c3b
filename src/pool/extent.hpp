// The newest entries of one extent: a version and a slot per stored block, and runs of tombstones.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "pool/log_format.hpp"
#include "wire/io_messages.hpp"

namespace symblock::pool {

using ExpandedExtent = std::array<BlockEntry, kBlocksPerExtent>;

// Consecutive blocks with one version: in consecutive slots, or tombstones if `slot` is kNoSlot.
struct BlockRun {
  WriteVersion version = 0;
  uint32_t slot = kNoSlot;
  uint16_t first_index = 0;
  uint16_t block_count = 0;
};

// Appends the entry at `index` to `runs`, extending the last run if possible.
void append_to_runs(std::vector<BlockRun>& runs, uint32_t index, BlockEntry entry);
// `run` lies within the extent.
void expand_run(const BlockRun& run, ExpandedExtent& entries);

// Returns the term of one block or tombstone in its extent's digest.
inline uint64_t hash_entry(uint32_t index, BlockEntry entry) {
  const std::array<uint64_t, 2> input{entry.version, 2 * index + (entry.has_data() ? 1U : 0U)};
  return XXH3_64bits(input.data(), sizeof input);
}
// Returns the extent's term in its replica's digest. `digest` is Extent::get_digest.
uint64_t hash_extent(const BlockAddress& first_address, uint64_t digest);

class Extent {
 public:
  static constexpr size_t kMaxEncodedSize = sizeof(BlockBitmap) + sizeof(ExpandedExtent);

  // Returns nothing if `input` is malformed, or has a slot that is not below `slot_count`.
  static std::optional<Extent> decode_entries(ByteSpan input, uint64_t slot_count);
  // Returns the end of the output.
  std::byte* encode_entries(std::byte* output) const;
  [[nodiscard]] size_t get_encoded_size() const {
    return sizeof bitmap_ + (blocks_.size() + tombstones_.size()) * sizeof(BlockEntry);
  }

  [[nodiscard]] BlockEntry get_entry(uint32_t index) const;
  // Omits the tombstones up to `tombstone_floor`.
  [[nodiscard]] ExpandedExtent expand_entries(WriteVersion tombstone_floor = 0) const;
  // A hash of the versions of the blocks and tombstones, equal on replicas with equal contents.
  [[nodiscard]] uint64_t get_digest() const { return digest_; }
  // Returns 0 for an empty extent.
  [[nodiscard]] WriteVersion find_highest_version() const;
  [[nodiscard]] bool is_empty() const { return blocks_.empty() && tombstones_.empty(); }

  [[nodiscard]] const BlockBitmap& get_bitmap() const { return bitmap_; }
  [[nodiscard]] size_t get_block_count() const { return blocks_.size(); }
  // One per set bit.
  [[nodiscard]] const std::vector<BlockEntry>& get_blocks() const { return blocks_; }
  [[nodiscard]] const std::vector<BlockRun>& get_tombstones() const { return tombstones_; }

  // `entry` has data, and the block has no tombstone.
  void set_block(uint32_t index, BlockEntry entry);
  void assign_entries(const ExpandedExtent& entries);
  // Includes every block whose entry has changed since decode_entries or clear_changed_blocks.
  [[nodiscard]] const BlockBitmap& get_changed_blocks() const { return changed_blocks_; }
  void clear_changed_blocks() { changed_blocks_ = {}; }

 private:
  BlockBitmap bitmap_;
  BlockBitmap changed_blocks_;
  std::vector<BlockEntry> blocks_;  // One per set bit.
  std::vector<BlockRun> tombstones_;
  uint64_t digest_ = 0;
};

}  // namespace symblock::pool
