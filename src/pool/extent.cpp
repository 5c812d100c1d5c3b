#include "pool/extent.hpp"

#include <algorithm>
#include <utility>

namespace symblock::pool {
namespace {

BlockEntry get_run_entry(const BlockRun& run, uint32_t index) {
  return {run.version, run.slot == kNoSlot ? kNoSlot : run.slot + index - run.first_index};
}

}  // namespace

void append_to_runs(std::vector<BlockRun>& runs, uint32_t index, BlockEntry entry) {
  if (!runs.empty() && runs.back().first_index + runs.back().block_count == index &&
      get_run_entry(runs.back(), index) == entry) {
    ++runs.back().block_count;
    return;
  }
  runs.push_back({entry.version, entry.slot, static_cast<uint16_t>(index), 1});
}

void expand_run(const BlockRun& run, ExpandedExtent& entries) {
  for (uint32_t offset = 0; offset < run.block_count; ++offset) {
    entries[run.first_index + offset] = get_run_entry(run, run.first_index + offset);
  }
}

uint64_t hash_extent(const BlockAddress& first_address, uint64_t digest) {
  if (digest == 0) return 0;
  const std::array<uint64_t, 3> input{first_address.block_index, first_address.volume_id, digest};
  return XXH3_64bits(input.data(), sizeof input);
}

// A run of tombstones is a BlockEntry whose slot field has its first index and its block count.
std::byte* Extent::encode_entries(std::byte* output) const {
  output = store_value(output, bitmap_);
  output = store_bytes(output, std::as_bytes(std::span(blocks_)));
  for (const BlockRun& run : tombstones_) {
    output = store_value(
        output, BlockEntry{run.version, run.first_index | uint32_t{run.block_count} << 16});
  }
  return output;
}

std::optional<Extent> Extent::decode_entries(ByteSpan input, uint64_t slot_count) {
  const auto bitmap = consume_value<BlockBitmap>(input);
  if (!bitmap) return std::nullopt;
  Extent extent;
  extent.bitmap_ = *bitmap;
  extent.blocks_.resize(bitmap->count_below(kBlocksPerExtent));
  const MutableByteSpan block_bytes = std::as_writable_bytes(std::span(extent.blocks_));
  if (input.size() < block_bytes.size()) return std::nullopt;
  store_bytes(block_bytes.data(), input.first(block_bytes.size()));
  input = input.subspan(block_bytes.size());
  for (uint32_t index = 0, position = 0; position < extent.blocks_.size(); ++index) {
    if (!bitmap->test(index)) continue;
    const BlockEntry entry = extent.blocks_[position++];
    if (entry.slot >= slot_count || entry.version == 0) return std::nullopt;
    extent.digest_ += hash_entry(index, entry);
  }
  if (input.empty()) return extent;
  ExpandedExtent entries = extent.expand_entries();
  while (const auto entry = consume_value<BlockEntry>(input)) {
    const BlockRun run{entry->version, kNoSlot, static_cast<uint16_t>(entry->slot),
                       static_cast<uint16_t>(entry->slot >> 16)};
    if (uint32_t{run.first_index} + run.block_count > kBlocksPerExtent) return std::nullopt;
    expand_run(run, entries);
  }
  if (!input.empty()) return std::nullopt;
  extent.assign_entries(entries);
  extent.clear_changed_blocks();
  return extent;
}

BlockEntry Extent::get_entry(uint32_t index) const {
  if (bitmap_.test(index)) return blocks_[bitmap_.count_below(index)];
  for (const BlockRun& run : tombstones_) {
    if (index - run.first_index < run.block_count) return {run.version, kNoSlot};
  }
  return {};
}

ExpandedExtent Extent::expand_entries(WriteVersion tombstone_floor) const {
  ExpandedExtent entries;
  for (uint32_t index = 0, position = 0; position < blocks_.size(); ++index) {
    if (bitmap_.test(index)) entries[index] = blocks_[position++];
  }
  for (const BlockRun& run : tombstones_) {
    if (run.version > tombstone_floor) expand_run(run, entries);
  }
  return entries;
}

WriteVersion Extent::find_highest_version() const {
  WriteVersion version = 0;
  for (const BlockEntry block : blocks_) version = std::max(version, WriteVersion{block.version});
  for (const BlockRun& run : tombstones_) version = std::max(version, run.version);
  return version;
}

void Extent::set_block(uint32_t index, BlockEntry entry) {
  const size_t position = bitmap_.count_below(index);
  changed_blocks_.set(index);
  digest_ += hash_entry(index, entry);
  if (bitmap_.test(index)) {
    digest_ -= hash_entry(index, blocks_[position]);
    blocks_[position] = entry;
    return;
  }
  bitmap_.set(index);
  // Growing by a quarter bounds the unused capacity of a partly written extent.
  if (blocks_.size() == blocks_.capacity()) {
    blocks_.reserve(std::min<size_t>(blocks_.size() * 5 / 4 + 2, kBlocksPerExtent));
  }
  blocks_.insert(blocks_.begin() + static_cast<ptrdiff_t>(position), entry);
}

void Extent::assign_entries(const ExpandedExtent& entries) {
  const ExpandedExtent previous_entries = expand_entries();
  changed_blocks_ = std::exchange(*this, {}).changed_blocks_;
  ExpandedExtent blocks;
  size_t block_count = 0;
  for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
    const BlockEntry entry = entries[index];
    if (entry != previous_entries[index]) changed_blocks_.set(index);
    if (entry.version == 0) continue;
    digest_ += hash_entry(index, entry);
    if (entry.has_data()) {
      bitmap_.set(index);
      blocks[block_count++] = entry;
    } else {
      append_to_runs(tombstones_, index, entry);
    }
  }
  blocks_.assign(blocks.data(), blocks.data() + block_count);
}

}  // namespace symblock::pool
