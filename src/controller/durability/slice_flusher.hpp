// A home's part in the flushes of its shard.
#pragma once

#include <vector>

#include "controller/durability/destager.hpp"
#include "controller/durability/shard_flusher.hpp"

namespace symblock {

class SliceFlusher {
 public:
  SliceFlusher(HomeContext& home, ReplicatedLog& log, Destager& destager)
      : home_(home), log_(log), destager_(destager) {}

  // Finishes a part of `round` once every write of its volume that this slice has acknowledged is
  // in the pool, and the witnesses have confirmed that no other home has acknowledged any.
  void start_flush(const RoundPointer& round);
  void advance_flushes();
  void close();
  [[nodiscard]] bool is_idle() const { return flushes_.empty(); }

 private:
  struct SliceFlush {
    RoundPointer round;
    PassPointer pass;  // Null until the volume's inherited records have committed.
    uint64_t read_sequence = 0;
  };

  // Returns true once the flush has ended.
  bool advance_flush(SliceFlush& flush);

  HomeContext& home_;
  ReplicatedLog& log_;
  Destager& destager_;
  std::vector<SliceFlush> flushes_;
};

}  // namespace symblock
