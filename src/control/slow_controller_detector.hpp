// Drains a controller whose heartbeats lag far behind those of the other nodes, and resumes it once
// they no longer do. journal/slow-controllers.md explains the rules.
#pragma once

#include <map>

#include "control/control_context.hpp"
#include "control/node_messages.hpp"

namespace symblock {

class SlowControllerDetector {
 public:
  explicit SlowControllerDetector(ControlContext& context) : context_(context) {}

  void record_reply(NodeId node, const HeartbeatReply& reply);
  void handle_tick();

 private:
  struct Peer {
    uint64_t incarnation = 0;
    Duration lag_sum{};  // Of the current window.
    uint32_t reply_count = 0;
    // Of consecutive windows. Both restart when the peer's drain begins or ends.
    uint32_t slow_window_count = 0;
    uint32_t normal_window_count = 0;
    bool is_draining = false;
    Timestamp last_drain_time{};  // The last time at which it was seen draining, or first seen.

    [[nodiscard]] Duration get_mean_lag() const { return lag_sum / reply_count; }
  };

  void finish_window();
  // Returns the 75th percentile of the mean lags of the peers other than `excluded_node`.
  [[nodiscard]] Duration get_reference_lag(NodeId excluded_node) const;
  void update_drain_state(const Node& node, Peer& peer);

  ControlContext& context_;
  std::map<NodeId, Peer> peers_;
  Timestamp window_start_time_{};
  bool is_proposing_ = false;
};

}  // namespace symblock
