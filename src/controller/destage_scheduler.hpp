// Decides which homes of a shard destage, and bounds the batches in flight.
#pragma once

#include <cstddef>
#include <deque>
#include <utility>
#include <vector>

#include "base/types.hpp"
#include "controller/peer_link.hpp"

namespace symblock {

class DestageScheduler {
 public:
  explicit DestageScheduler(ShardContext& context);
  ~DestageScheduler();

  [[nodiscard]] bool is_cache_under_pressure() const { return is_under_pressure_; }
  // Makes the next run look for homes whose cache or mirror holds too much dirty data.
  void check_pressure() { should_check_pressure_ = true; }

  // `home` has a batch to send. An urgent one goes first.
  void enqueue(SliceHome& home, bool is_urgent);
  void handle_batch_end(size_t block_count);

  void handle_tick();
  void run();

 private:
  using Candidate = std::pair<WriteVersion, SliceHome*>;

  [[nodiscard]] bool is_background_paused() const;
  void start_age_passes();
  bool start_pressure_pass();

  ShardContext& context_;
  std::deque<HomePointer> queue_;
  std::vector<Candidate> candidates_;  // Only to reuse its memory.
  size_t in_flight_block_count_ = 0;
  size_t background_batch_size_;
  size_t run_count_ = 0;          // Since the last tick.
  uint64_t operation_count_ = 0;  // At the last tick.
  RoutingKey age_cursor_ = 0;
  Timestamp age_cursor_time_;
  bool is_under_pressure_ = false;
  bool should_check_pressure_ = false;
};

}  // namespace symblock
