// Decides which homes of a shard copy their slice to a syncing copy.
#pragma once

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
  // While other copies are unfinished, the reports wait to share a map version.
  void report_copy(const SliceReport& report);
  void advance_copies();

 private:
  void send_copies();
  bool start_next_copy();

  ShardContext& context_;
  std::vector<HomePointer> waiting_homes_;
  std::vector<HomePointer> copying_homes_;
  std::vector<SliceReport> held_reports_;
  Timestamp report_time_{};  // Of held_reports_.
};

}  // namespace symblock
