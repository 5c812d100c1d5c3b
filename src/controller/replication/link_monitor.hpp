// Tells the control loop how long the shard's requests to other nodes take.
#pragma once

#include "controller/shard_context.hpp"

namespace symblock {

class LinkMonitor {
 public:
  explicit LinkMonitor(ShardContext& context) : context_(context) {}

  void handle_tick();

 private:
  [[nodiscard]] Duration get_probe_interval(bool is_drained) const;
  void monitor_peer_link(PeerLink& link);
  // A sample stands for at least `min_weight`.
  void collect_sample(Link& link, Duration min_weight);

  ShardContext& context_;
  LinkLatencies latencies_;
  uint64_t operation_count_ = 0;
  Timestamp operation_time_{};  // Of the last tick that followed an operation.
  Timestamp report_time_{};
};

}  // namespace symblock
