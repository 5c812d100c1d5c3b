#include "pool/extent.hpp"

#include <algorithm>
#include <bit>

namespace symblock::pool {
namespace {

uint64_t hash_entry(uint32_t index, BlockEntry entry) {
  const std::array<uint64_t, 2> input{entry.version, 2 * index + (entry.has_data() ? 1U : 0U)};
  return XXH3_64bits(input.data(), sizeof input);
}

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

BlockEntry Extent::get_entry(uint32_t index) const {
  if (bitmap_.test(index)) return blocks_[count_blocks_before(index)];
  for (const BlockRun& run : tombstones_) {
    if (index - run.first_index < run.block_count) return {run.version, kNoSlot};
  }
  return {};
}

ExpandedExtent Extent::expand_entries() const {
  ExpandedExtent entries;
  auto block = blocks_.begin();
  for (uint32_t index = 0; block != blocks_.end(); ++index) {
    if (bitmap_.test(index)) entries[index] = *block++;
  }
  for (const BlockRun& run : tombstones_) expand_run(run, entries);
  return entries;
}

void Extent::set_block(uint32_t index, BlockEntry entry) {
  const size_t position = count_blocks_before(index);
  digest_ += hash_entry(index, entry);
  if (bitmap_.test(index)) {
    digest_ -= hash_entry(index, blocks_[position]);
    blocks_[position] = entry;
    return;
  }
  // Growing by a quarter bounds the unused capacity of a partly written extent.
  if (blocks_.size() == blocks_.capacity()) {
    blocks_.reserve(std::min<size_t>(blocks_.size() * 5 / 4 + 2, kBlocksPerExtent));
  }
  bitmap_.set(index);
  blocks_.insert(blocks_.begin() + static_cast<ptrdiff_t>(position), entry);
}

void Extent::assign_entries(const ExpandedExtent& entries) {
  *this = {};
  blocks_.reserve(std::ranges::count_if(entries, &BlockEntry::has_data));
  for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
    const BlockEntry entry = entries[index];
    if (entry.version == 0) continue;
    digest_ += hash_entry(index, entry);
    if (entry.has_data()) {
      bitmap_.set(index);
      blocks_.push_back(entry);
    } else {
      append_to_runs(tombstones_, index, entry);
    }
  }
}

size_t Extent::count_blocks_before(uint32_t index) const {
  size_t count = std::popcount(bitmap_.words[index / 64] & ((uint64_t{1} << (index % 64)) - 1));
  for (uint32_t word = 0; word < index / 64; ++word) count += std::popcount(bitmap_.words[word]);
  return count;
}

}  // namespace symblock::pool
