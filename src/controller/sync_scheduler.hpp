// Decides which homes of a shard copy their slice to a syncing copy, and throttles them.
#pragma once

#include <cstdint>
#include <vector>

#include "controller/peer_link.hpp"

namespace symblock {

class SyncScheduler {
 public:
  explicit SyncScheduler(ShardContext& context);
  ~SyncScheduler();

  // `home` has a syncing copy that it has not started to fill.
  void enqueue(SliceHome& home);
  void add_in_flight(uint32_t block_count) { in_flight_block_count_ += block_count; }
  void remove_in_flight(uint32_t block_count) { in_flight_block_count_ -= block_count; }
  void run();

 private:
  [[nodiscard]] int64_t get_block_limit() const;
  bool start_next_copy();

  ShardContext& context_;
  std::vector<HomePointer> waiting_homes_;
  std::vector<HomePointer> copying_homes_;
  uint32_t in_flight_block_count_ = 0;
  uint64_t host_operation_count_ = 0;  // At the end of the previous batch.
  bool is_repairing_ = false;          // The newest copy is of a slice without a mirror.
  Timestamp repair_start_time_{};      // When a slice without a mirror was last enqueued.
};

}  // namespace symblock
