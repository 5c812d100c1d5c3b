#include "wire/extent_list.hpp"

#include <algorithm>

namespace symblock {

uint64_t ExtentList::find_next_extent(uint64_t extent) const {
  const auto next = offsets_.lower_bound(static_cast<uint32_t>(extent - first_extent_));
  return first_extent_ + (next == offsets_.end() ? extent_count_ : *next);
}

void ExtentList::add_extent(uint64_t extent) {
  if (extent < first_extent_ || extent >= get_end_extent()) return;
  offsets_.insert(static_cast<uint32_t>(extent - first_extent_));
  if (offsets_.size() > kMaxSize) shorten_range(*offsets_.rbegin());
}

void ExtentList::add_all_extents() {
  offsets_.clear();
  for (uint64_t extent = first_extent_; extent < get_end_extent(); ++extent) add_extent(extent);
}

void ExtentList::shorten_range(uint32_t extent_count) {
  extent_count_ = std::min(extent_count_, extent_count);
  offsets_.erase(offsets_.lower_bound(extent_count_), offsets_.end());
}

bool ExtentList::merge_encoded(ByteSpan bytes) {
  const auto extent_count = consume_value<uint32_t>(bytes);
  const auto size = consume_value<uint32_t>(bytes);
  if (!extent_count || !size || *extent_count == 0 || bytes.size() < *size * sizeof(uint32_t)) {
    return false;
  }
  shorten_range(*extent_count);
  for (size_t index = 0; index < *size; ++index) {
    add_extent(first_extent_ + load_value<uint32_t>(&bytes[index * sizeof(uint32_t)]));
  }
  return true;
}

ByteVector ExtentList::encode() const {
  ByteVector bytes((2 + offsets_.size()) * sizeof(uint32_t));
  std::byte* output = store_value(bytes.data(), extent_count_);
  output = store_value(output, static_cast<uint32_t>(offsets_.size()));
  for (const uint32_t offset : offsets_) output = store_value(output, offset);
  return bytes;
}

}  // namespace symblock
