#include "cli/etcd_status.hpp"

#include <algorithm>
#include <map>

namespace symblock {
namespace {

std::string_view get_state_name(EtcdMemberState state) {
  if (state == EtcdMemberState::kUp) return "up";
  return state == EtcdMemberState::kNoQuorum ? "no_quorum" : "down";
}

}  // namespace

std::vector<EtcdMemberStatus> summarize_etcd_members(const ClusterStatus& status) {
  std::map<std::string, std::vector<EtcdMemberStatus>> reports_by_url;
  for (const NodeMetrics& metrics : status.metrics) {
    for (const EtcdMemberStatus& report : metrics.etcd_members) {
      reports_by_url[report.url].push_back(report);
    }
  }
  std::vector<EtcdMemberStatus> members;
  for (auto& [url, reports] : reports_by_url) {
    std::ranges::sort(reports, {}, &EtcdMemberStatus::state);
    members.push_back(reports[(reports.size() - 1) / 2]);
  }
  std::ranges::sort(members, {}, &EtcdMemberStatus::name);
  return members;
}

Json describe_etcd_members(const ClusterStatus& status) {
  Json rows = Json::array();
  for (const EtcdMemberStatus& member : summarize_etcd_members(status)) {
    rows.push_back(
        {{"name", member.name}, {"state", get_state_name(member.state)}, {"url", member.url}});
  }
  return rows;
}

void add_etcd_risks(const ClusterStatus& status, RiskList& risks) {
  const std::vector<EtcdMemberStatus> members = summarize_etcd_members(status);
  const auto up_count = static_cast<size_t>(
      std::ranges::count(members, EtcdMemberState::kUp, &EtcdMemberStatus::state));
  const std::string action =
      up_count == get_quorum_size(members.size())
          ? "The failure of one more would stop takeovers. Start them before you stop another."
          : "Start them, or see their logs.";
  for (const EtcdMemberStatus& member : members) {
    if (member.state == EtcdMemberState::kUp) continue;
    risks.add_node_risk(Health::kDegraded, member.name,
                        member.state == EtcdMemberState::kNoQuorum
                            ? "etcd members that reach no quorum"
                            : "etcd members that are down",
                        member.state == EtcdMemberState::kNoQuorum ? "" : action);
  }
}

}  // namespace symblock
