// The extents of a volume's range that may hold data.
#pragma once

#include <boost/container/flat_set.hpp>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/types.hpp"

namespace symblock {

// Every extent in [get_first_extent, get_end_extent) that is not listed reads as zeros. If the list
// would exceed kMaxSize, the range is shortened.
class ExtentList {
 public:
  static constexpr uint32_t kMaxSize = kBlockSize / sizeof(uint32_t) - 2;

  ExtentList() = default;
  ExtentList(uint64_t first_extent, uint32_t extent_count)
      : first_extent_(first_extent), extent_count_(extent_count) {}

  [[nodiscard]] uint64_t get_first_extent() const { return first_extent_; }
  [[nodiscard]] uint64_t get_end_extent() const { return first_extent_ + extent_count_; }
  [[nodiscard]] uint32_t get_extent_count() const { return extent_count_; }
  [[nodiscard]] size_t get_size() const { return offsets_.size(); }
  // Returns the first listed extent from `extent`, which is in the range, or else the range's end.
  [[nodiscard]] uint64_t find_next_extent(uint64_t extent) const;

  // Ignores an extent outside the range.
  void add_extent(uint64_t extent);
  // Lists every extent, which is a correct answer for any data.
  void add_all_extents();
  // Adds the extents of an encoded list with the same first extent. Returns false if it is
  // malformed.
  [[nodiscard]] bool merge_encoded(ByteSpan bytes);
  // The extent count of the range, the list's size, and each extent minus the first: 4 bytes each.
  [[nodiscard]] ByteVector encode() const;

 private:
  void shorten_range(uint32_t extent_count);

  uint64_t first_extent_ = 0;
  uint32_t extent_count_ = 0;
  boost::container::flat_set<uint32_t> offsets_;
};

}  // namespace symblock
