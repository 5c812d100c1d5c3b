// Drains the samplers of a controller's shards, and answers the balancer's load queries.
#pragma once

#include <optional>
#include <vector>

#include "balancer/load_window.hpp"
#include "control/control_context.hpp"

namespace symblock {

class LoadReporter {
 public:
  explicit LoadReporter(ControlContext& context);

  void handle_tick();
  // Covers the time since the previous report, and is empty if that was too short.
  std::optional<LoadReport> take_report(const LoadQuery& query);

 private:
  void drain_samplers();
  void restart_window();

  ControlContext& context_;
  LoadWindow window_;
  Timestamp window_start_;
  std::optional<LoadReport> last_report_;
  std::vector<double> recent_request_counts_;  // By shard. Decays at each tick.
};

}  // namespace symblock
