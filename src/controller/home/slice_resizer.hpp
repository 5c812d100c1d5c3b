// Completes a split or a merge that the map requests.
#pragma once

#include "controller/intent/lock_table.hpp"

namespace symblock {

class SliceResizer {
 public:
  SliceResizer(HomeContext& home, ReplicatedLog& log, const LockTable& locks)
      : home_(home), log_(log), locks_(locks) {}

  [[nodiscard]] bool is_resizing() const;
  [[nodiscard]] bool is_merge_proposed() const;
  void advance_split();
  void advance_merge();

 private:
  [[nodiscard]] bool is_marker_committed();

  HomeContext& home_;
  ReplicatedLog& log_;
  const LockTable& locks_;
  WriteVersion marker_version_ = 0;
  uint64_t marker_read_sequence_ = 0;
  bool is_split_proposed_ = false;
};

}  // namespace symblock
