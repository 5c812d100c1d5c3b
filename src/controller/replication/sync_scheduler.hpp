// Decides which homes of a shard copy their slice to a syncing copy.
#pragma once

#include <map>
#include <vector>

#include "controller/replication/peer_link.hpp"
#include "map/slice_report.hpp"

namespace symblock {

class SyncScheduler {
 public:
  explicit SyncScheduler(ShardContext& context);
  ~SyncScheduler();

  // `home` has a syncing copy that it has not started to fill.
  void enqueue(SliceHome& home);
  // While other copies are unfinished, the reports wait to share a map version, until one of them
  // is urgent.
  void report_copy(const SliceReport& report, bool is_urgent = false);
  void advance_copies();
  [[nodiscard]] bool is_idle() const { return targets_.empty(); }

 private:
  struct Target {
    std::vector<HomePointer> waiting_homes;
    std::vector<HomePointer> copying_homes;
  };

  void send_copies();
  // Returns whether it started any. Each lowers `work_budget`, which is in blocks.
  static bool start_copies(Target& target, size_t& work_budget);

  ShardContext& context_;
  std::map<ShardId, Target> targets_;
  size_t first_target_index_ = 0;  // The targets take turns at using a batch's budget first.
  // The map version at which closed homes last left `waiting_homes`, or 0 after a new home.
  MapVersion pruned_version_ = 0;
  std::vector<SliceReport> held_reports_;
  Timestamp report_time_{};  // Of held_reports_.
};

}  // namespace symblock
