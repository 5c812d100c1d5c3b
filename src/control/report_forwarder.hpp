// Commits the shards' slice reports. Only one node's proposal wins per round trip to the database,
// so the planner commits them for all (journal/hot-spot-at-scale.md).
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
  void submit_reports(std::vector<SliceReport> reports);
  // `reports` are from another node.
  void handle_reports(std::vector<SliceReport> reports);
  // Submits again the forwarded reports that still apply, after a timeout, a closed channel or a
  // change of the planner.
  void handle_tick();

 private:
  struct ForwardedReports {
    Timestamp resend_time;
    NodeId planner;
    ChannelId channel_id;
    std::vector<SliceReport> reports;
  };

  void send_reports(std::vector<SliceReport> reports);

  ControlContext& context_;
  std::deque<ForwardedReports> forwarded_;
};

}  // namespace symblock
