// Bounds the space of tombstones, which stay until their base slice's version floor passes them.
#pragma once

#include <map>

#include "base/types.hpp"

namespace symblock::pool {

struct ShardContext;

class TombstoneLimiter {
 public:
  explicit TombstoneLimiter(ShardContext& context) : context_(context) {}

  // Records the floor that a slice's home has sent. Returns that of its base slice, or 0 while
  // another of its slices has sent none.
  WriteVersion combine_floors(RoutingKey slice_key, WriteVersion floor);
  // Returns false if a write with trims has to wait until tombstones are collected.
  bool admit_trims(WriteVersion first_record_version, WriteVersion last_trim_version);

  [[nodiscard]] bool needs_floors() const;
  [[nodiscard]] WriteVersion get_deletion_version() const { return deletion_version_; }

 private:
  struct SliceFloor {
    MapVersion epoch = 0;  // The newer of the slice's epoch and the pool epoch.
    WriteVersion floor = 0;
  };

  ShardContext& context_;
  std::map<size_t, std::map<RoutingKey, SliceFloor>> slice_floors_;  // Of split base slices.
  WriteVersion deletion_version_ = 0;
  Timestamp next_admission_time_{};  // Above the limit.
};

}  // namespace symblock::pool
