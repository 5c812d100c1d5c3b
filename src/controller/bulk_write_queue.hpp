// The large writes that are still dirty. Under pressure they are destaged first, so that a bulk
// writer does not displace the dirty blocks of other volumes (journal/heavy-volumes.md).
#pragma once

#include <deque>

#include "block/record.hpp"

namespace symblock {

struct ShardContext;

class BulkWriteQueue {
 public:
  explicit BulkWriteQueue(ShardContext& context) : context_(context) {}

  // A home has committed the record as dirty.
  void add_record(const RecordHeader& header);
  // Starts destage passes for the oldest writes whose homes' destage is urgent. Returns whether
  // other dirty blocks should wait for those.
  bool start_passes();

 private:
  [[nodiscard]] bool is_dirty(const RecordHeader& header, uint32_t index) const;

  ShardContext& context_;
  std::deque<RecordHeader> records_;
};

}  // namespace symblock
