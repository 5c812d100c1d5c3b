// Lists a copy's dirty blocks in version order, in steps between which the copy may change.
#pragma once

#include <deque>
#include <vector>

#include "cache/cached_slice.hpp"

namespace symblock {

class DirtyBlockCursor {
 public:
  enum class Order : uint8_t {
    // Lists every block that is dirty from the first step to the last, in at least one version.
    kOldestFirst,
    // Lists every version that is dirty from the first step to the last, and perhaps later ones.
    kNewestFirst,
  };

  // `slice` must not be split, merged or cleared between steps.
  DirtyBlockCursor(const CachedSlice& slice, Order order) : slice_(slice), order_(order) {}

  // Takes time in proportion to `max_count`. May return no block although some are unlisted.
  std::vector<ListedBlock> list_next_blocks(size_t max_count);
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  const CachedSlice& slice_;
  Order order_;
  bool is_finished_ = false;
  // The next step continues after the last of these that is still dirty.
  std::deque<ListedBlock> listed_blocks_;
};

}  // namespace symblock
