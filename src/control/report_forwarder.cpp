#include "control/report_forwarder.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "control/node_messages.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxReportsPerMessage = 256;
// In failure timeouts.
constexpr int kForwardingTimeout = 4;

}  // namespace

void ReportForwarder::forward_reports(std::vector<SliceReport> reports) {
  const MapPointer& map = context_.get_map();
  if (map == nullptr || map->nodes->size() <= context_.options.max_direct_proposer_count ||
      context_.get_admitted_id(*map) == 0 || context_.is_planner()) {
    return propose_reports(std::move(reports));
  }
  record_probe("control.reports_forwarded");
  Channel& channel = context_.get_channel(context_.get_planner_id());
  for (auto first = reports.begin(); first != reports.end();) {
    const auto last = std::ranges::next(first, kMaxReportsPerMessage, reports.end());
    send_encoded(channel, MessageType::kSliceReports,
                 SliceReports{{std::exchange(first, last), last}});
  }
  const Duration timeout = kForwardingTimeout * context_.options.failure_timeout;
  forwarded_.push_back({context_.get_running_time() + timeout, std::move(reports)});
}

void ReportForwarder::propose_reports(std::vector<SliceReport> reports) {
  context_.proposer.propose(make_report_transition(std::move(reports)), Urgency::kBatched);
}

void ReportForwarder::handle_tick() {
  for (; !forwarded_.empty() && forwarded_.front().deadline <= context_.get_running_time();
       forwarded_.pop_front()) {
    if (is_rule_enabled("control.propose_forwarded_reports")) {
      propose_reports(std::move(forwarded_.front().reports));
    }
  }
}

}  // namespace symblock
