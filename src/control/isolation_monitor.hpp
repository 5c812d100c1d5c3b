// Confirms a controller's map for its front ends. A controller that is cut off stays up in its own
// map, so it must conclude from its witnesses' silence that it may be evicted.
#pragma once

#include <optional>
#include <vector>

#include "control/control_context.hpp"
#include "control/peer_monitor.hpp"

namespace symblock {

class IsolationMonitor {
 public:
  IsolationMonitor(ControlContext& context, PeerMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  // Does nothing without ControlHooks::map_confirmation.
  void handle_tick();

 private:
  struct Round {
    uint64_t number = 0;         // Of MapConfirmation.
    uint64_t read_sequence = 0;  // Of MapProposer.
    Timestamp start_time{};
    Timestamp pool_contact_time{};  // When probe_pool_domains last succeeded, or start_time.
  };

  // Whether this controller and those that have answered since `time` are a majority.
  bool probe_controllers(Timestamp time);
  // Whether this controller's failure domain and those whose pool node has answered since `time`
  // are a majority.
  bool probe_pool_domains(Timestamp time);
  // Whether this controller and those of `ids` that have answered since `time` are a majority.
  bool probe_majority(const std::vector<NodeId>& ids, Timestamp time);
  void set_isolated(bool is_isolated) const;

  ControlContext& context_;
  PeerMonitor& monitor_;
  std::optional<Round> round_;
  Timestamp contact_time_{};  // When the node last had a witness, or no suspect.
};

}  // namespace symblock
