// Takes this node through the steps of a planned shutdown, with a timeout on each of them.
#pragma once

#include <functional>
#include <optional>

#include "control/control_context.hpp"
#include "control/map_maintainer.hpp"
#include "control/peer_monitor.hpp"
#include "control/shutdown_destage.hpp"
#include "map/shutdown_transitions.hpp"

namespace symblock {

class NodeShutdown {
 public:
  NodeShutdown(ControlContext& context, MapMaintainer& maintainer, PeerMonitor& monitor,
               ShutdownDestage& destage)
      : context_(context), maintainer_(maintainer), monitor_(monitor), destage_(destage) {}

  // `callback` runs once, from a tick, when the process may exit.
  void start(std::function<void()> callback);
  // A node that is exiting joins again only to destage.
  [[nodiscard]] bool allows_admission() const {
    return !start_time_ || (step_.needs_admission && !is_handover_abandoned_);
  }
  // Call it on every node, since the planner ends the wait for other nodes' restarts.
  void handle_tick();

 private:
  // Returns true once the process may exit.
  bool advance_shutdown();
  // Returns step_, or a wait if it is an eviction and one of its partners may have crashed.
  ShutdownStep await_partners();
  void record_progress(const ShutdownStep& step, bool has_another_begun);
  [[nodiscard]] bool has_timed_out() const;
  void propose_step(NodeId id, ShutdownAction action);
  void expire_awaited_restarts();

  ControlContext& context_;
  MapMaintainer& maintainer_;
  PeerMonitor& monitor_;
  ShutdownDestage& destage_;
  std::function<void()> callback_;
  std::optional<Timestamp> start_time_;
  Timestamp progress_time_{};
  Timestamp commit_time_{};  // Of the newest step.
  Timestamp next_log_time_{};
  MapVersion planned_version_ = 0;
  ShutdownStep step_;
  Timestamp step_time_{};         // Since when the steps have had step_.action.
  std::vector<NodeId> partners_;  // If step_ is an eviction.
  ShutdownStep lowest_step_;      // The lowest awaited_count so far of the current wait.
  ptrdiff_t stopping_count_ = 0;  // Of all nodes that are shutting down.
  uint64_t destaged_bytes_ = 0;
  bool is_proposing_ = false;
  bool is_handover_abandoned_ = false;  // Only the destage is left.
  MapVersion scanned_version_ = 0;
  bool is_any_restart_awaited_ = false;  // In scanned_version_.
  Timestamp restart_wait_start_time_{};
};

}  // namespace symblock
