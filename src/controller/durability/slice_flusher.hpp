// A home's part in the flushes of its shard.
#pragma once

#include <list>
#include <vector>

#include "controller/durability/destager.hpp"
#include "controller/durability/shard_flusher.hpp"

namespace symblock {

class SliceFlusher {
 public:
  // Every record in the log of `home` is inherited.
  SliceFlusher(HomeContext& home, ReplicatedLog& log, Destager& destager);

  // Finishes a part of `round` once every write of its volume that this slice has acknowledged is
  // in the pool.
  void start_flush(const RoundPointer& round);
  void advance_flushes();
  void close();
  [[nodiscard]] bool is_idle() const {
    return waiting_flushes_.empty() && sending_flushes_.empty() && inherited_volumes_.empty();
  }
  [[nodiscard]] bool has_flush_started_by(Timestamp time) const;

 private:
  struct SliceFlush {
    RoundPointer round;
    Timestamp start_time;
    PassPointer pass;  // Null until the volume's inherited records have committed.
    bool is_sending = false;
  };
  using FlushPosition = std::list<SliceFlush>::iterator;

  void advance_flush(FlushPosition flush);
  void start_pass(FlushPosition flush);
  void set_sending(FlushPosition flush, bool is_sending);
  void remove_inherited_volumes();

  HomeContext& home_;
  ReplicatedLog& log_;
  Destager& destager_;
  std::list<SliceFlush> waiting_flushes_;    // Each full run examines them.
  std::list<SliceFlush> sending_flushes_;    // Their passes are queued, or have batches in flight.
  std::vector<VolumeId> inherited_volumes_;  // Sorted. Empty once all their records have committed.
};

}  // namespace symblock
