#include "control/report_forwarder.hpp"

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "control/node_messages.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxReportsPerMessage = 256;
constexpr int kResendInterval = 2;  // In failure timeouts.

// Homes wait for a confirmation before they use the pool.
Urgency get_urgency(const std::vector<SliceReport>& reports) {
  return std::ranges::count(reports, SliceStep::kConfirmation, &SliceReport::step) != 0
             ? Urgency::kImmediate
             : Urgency::kBatched;
}

}  // namespace

void ReportForwarder::submit_reports(std::vector<SliceReport> reports) {
  if (context_.can_rely_on_planner()) return send_reports(std::move(reports));
  // Proposals that outlast an outage of the database would all compete with the planner's.
  const auto transition =
      [this, apply_reports = make_report_transition(reports)](MapEditor& editor) -> Result<void> {
    if (context_.can_rely_on_planner())
      return make_error(EAGAIN, "the planner commits the reports");
    return apply_reports(editor);
  };
  const Urgency urgency = context_.get_map() != nullptr && context_.is_planner()
                              ? get_urgency(reports)
                              : Urgency::kBatched;
  context_.proposer.propose(transition, urgency,
                            [this, reports = std::move(reports)](const Result<void>& result) {
                              if (!result && result.error().code == EAGAIN) submit_reports(reports);
                            });
}

void ReportForwarder::send_reports(std::vector<SliceReport> reports) {
  record_probe("control.reports_forwarded");
  const NodeId planner = context_.get_planner_id();
  Channel& channel = context_.get_channel(planner);
  for (auto first = reports.begin(); first != reports.end();) {
    const auto last = std::ranges::next(first, kMaxReportsPerMessage, reports.end());
    send_encoded(channel, MessageType::kSliceReports,
                 SliceReports{{std::exchange(first, last), last}});
  }
  // A shard repeats its newest usage by itself, which an older one must not replace.
  std::erase_if(reports,
                [](const SliceReport& report) { return report.step == SliceStep::kPoolUsage; });
  const Duration interval = kResendInterval * context_.options.failure_timeout;
  forwarded_.push_back(
      {context_.get_running_time() + interval, planner, channel.get_id(), std::move(reports)});
}

void ReportForwarder::handle_reports(std::vector<SliceReport> reports) {
  const Urgency urgency = get_urgency(reports);
  context_.proposer.propose(make_report_transition(std::move(reports)), urgency);
}

void ReportForwarder::handle_tick() {
  std::vector<SliceReport> reports;
  const auto is_due = [this](const ForwardedReports& entry) {
    return entry.resend_time <= context_.get_running_time() ||
           entry.planner != context_.get_planner_id() ||
           context_.messenger.find_channel(entry.channel_id) == nullptr;
  };
  for (; !forwarded_.empty() && is_due(forwarded_.front()); forwarded_.pop_front()) {
    std::ranges::copy(forwarded_.front().reports, std::back_inserter(reports));
  }
  if (reports.empty() || !is_rule_enabled("control.resubmit_forwarded_reports")) return;
  // The store is never behind the shards, unlike this loop's adopted map.
  MapEditor editor(context_.store.get_map());
  std::erase_if(reports, [&](const SliceReport& report) { return !apply_report(editor, report); });
  if (!reports.empty()) submit_reports(std::move(reports));
}

}  // namespace symblock
