// Commits the shards' slice reports. Only one node's proposal wins per round trip to the database,
// so in a large cluster the planner commits them for all (journal/hot-spot-at-scale.md).
#pragma once

#include <deque>
#include <vector>

#include "control/control_context.hpp"
#include "map/slice_report.hpp"

namespace symblock {

class ReportForwarder {
 public:
  explicit ReportForwarder(ControlContext& context) : context_(context) {}

  // `reports` are from this node's shards.
  void forward_reports(std::vector<SliceReport> reports);
  void propose_reports(std::vector<SliceReport> reports);
  // Proposes the reports that the planner has had time to commit, in case it has not.
  void handle_tick();

 private:
  struct ForwardedReports {
    Timestamp deadline;
    std::vector<SliceReport> reports;
  };

  ControlContext& context_;
  std::deque<ForwardedReports> forwarded_;
};

}  // namespace symblock
