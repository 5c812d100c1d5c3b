#include "pool/packed_entries.hpp"

#include <bit>

namespace symblock::pool {
namespace {

constexpr uint64_t get_mask(unsigned width) { return (uint64_t{1} << width) - 1; }

constexpr uint64_t get_counter(WriteVersion version) {
  return version & get_mask(kWriteCounterBits);
}

}  // namespace

void PackedEntries::Widths::extend_to(BlockEntry entry) {
  slot = std::max<uint8_t>(slot, std::bit_width(entry.slot));
  counter = std::max<uint8_t>(counter, std::bit_width(get_counter(entry.version)));
  map_version = std::max<uint8_t>(map_version, std::bit_width(get_map_version(entry.version)));
}

BlockEntry PackedEntries::get_entry(size_t position) const {
  const size_t entry_size = widths_.get_entry_size();
  __uint128_t bits = 0;
  std::memcpy(&bits, bytes_.get() + position * entry_size, entry_size);
  const uint64_t counter = static_cast<uint64_t>(bits >> widths_.slot) & get_mask(widths_.counter);
  const auto map_version = static_cast<MapVersion>(bits >> (widths_.slot + widths_.counter));
  return {get_first_write_version(map_version) | counter,
          static_cast<uint32_t>(bits & get_mask(widths_.slot))};
}

std::vector<BlockEntry> PackedEntries::list_entries() const {
  std::vector<BlockEntry> entries(size_);
  for (size_t position = 0; position < size_; ++position) entries[position] = get_entry(position);
  return entries;
}

bool PackedEntries::can_store(BlockEntry entry) const {
  Widths widths = widths_;
  widths.extend_to(entry);
  return widths == widths_;
}

void PackedEntries::store_entry(size_t position, BlockEntry entry) {
  const size_t entry_size = widths_.get_entry_size();
  const __uint128_t version =
      __uint128_t{get_map_version(entry.version)} << widths_.counter | get_counter(entry.version);
  const __uint128_t bits = version << widths_.slot | entry.slot;
  std::memcpy(bytes_.get() + position * entry_size, &bits, entry_size);
}

void PackedEntries::set_entry(size_t position, BlockEntry entry) {
  if (can_store(entry)) return store_entry(position, entry);
  std::vector<BlockEntry> entries = list_entries();
  entries[position] = entry;
  assign_entries(entries, capacity_);
}

void PackedEntries::insert_entry(size_t position, BlockEntry entry) {
  if (size_ == capacity_ || !can_store(entry)) {
    std::vector<BlockEntry> entries = list_entries();
    entries.insert(entries.begin() + static_cast<ptrdiff_t>(position), entry);
    // Growing by a quarter bounds the unused capacity of a partly written extent.
    return assign_entries(entries, std::min<size_t>(size_ * 5 / 4 + 2, kBlocksPerExtent));
  }
  const size_t entry_size = widths_.get_entry_size();
  std::byte* gap = bytes_.get() + position * entry_size;
  std::memmove(gap + entry_size, gap, (size_++ - position) * entry_size);
  store_entry(position, entry);
}

void PackedEntries::assign_entries(std::span<const BlockEntry> entries, size_t capacity) {
  widths_ = {};
  for (const BlockEntry entry : entries) widths_.extend_to(entry);
  size_ = static_cast<uint16_t>(entries.size());
  capacity_ = static_cast<uint16_t>(capacity);
  bytes_ = capacity == 0
               ? nullptr
               : std::make_unique_for_overwrite<std::byte[]>(capacity * widths_.get_entry_size());
  for (size_t position = 0; position < size_; ++position) store_entry(position, entries[position]);
}

}  // namespace symblock::pool
