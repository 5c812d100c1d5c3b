// Decides which homes of a shard copy their slice to a syncing copy, and throttles them.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "controller/peer_link.hpp"
#include "map/slice_report.hpp"

namespace symblock {

class SyncScheduler {
 public:
  explicit SyncScheduler(ShardContext& context);
  ~SyncScheduler();

  // `home` has a syncing copy that it has not started to fill.
  void enqueue(SliceHome& home);
  void add_in_flight(uint32_t block_count) { in_flight_block_count_ += block_count; }
  void remove_in_flight(uint32_t block_count) { in_flight_block_count_ -= block_count; }
  // During a repair, the reports wait to share a map version.
  void report_copy(const SliceReport& report);
  void advance_copies();

  // Returns how long the shard has had slices without a mirror to copy, if it has any.
  [[nodiscard]] std::optional<Duration> get_repair_time() const;
  // Returns the number of copied blocks that all other shards together may have in flight to this.
  [[nodiscard]] uint32_t get_receive_limit() const;

 private:
  [[nodiscard]] uint32_t scale_to_load(int64_t limit) const;
  [[nodiscard]] uint32_t get_send_limit() const;
  void send_copies();
  bool start_next_copy();

  ShardContext& context_;
  std::vector<HomePointer> waiting_homes_;
  std::vector<HomePointer> copying_homes_;
  uint32_t in_flight_block_count_ = 0;
  bool is_repairing_ = false;
  Timestamp repair_start_time_{};
  std::vector<SliceReport> held_reports_;
  Timestamp report_time_{};  // Of held_reports_.
};

}  // namespace symblock
