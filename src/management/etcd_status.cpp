#include "management/etcd_status.hpp"

#include <algorithm>
#include <map>

#include "io/endpoint_text.hpp"
#include "map/failure_domains.hpp"

namespace symblock {
namespace {

std::string_view get_state_name(EtcdMemberState state) {
  if (state == EtcdMemberState::kUp) return "up";
  return state == EtcdMemberState::kNoQuorum ? "no_quorum" : "down";
}

// A local cluster survives no failure of its machine, so only a single member is a risk there.
void add_placement_risk(const ClusterMap& map, const std::vector<EtcdMemberStatus>& members,
                        RiskList& risks) {
  std::vector<NodeLocation> locations;
  for (const EtcdMemberStatus& member : members) {
    const auto endpoint = parse_endpoint(member.url.substr(member.url.rfind('/') + 1));
    const std::string address = endpoint ? endpoint->host : member.url;
    locations.push_back({member.name, address, address});
  }
  const std::vector<NodeLocation> nodes = list_node_locations(map);
  const bool is_local = is_local_cluster(nodes);
  if (members.size() == 1) {
    risks.add_risk(is_local ? Health::kOk : Health::kDegraded,
                   "One failure would stop takeovers: etcd has only one member.");
  } else if (const auto majority = describe_etcd_majority(nodes, locations);
             majority && !is_local) {
    risks.add_risk(Health::kDegraded,
                   fmt::format("One failure would stop takeovers: {}. Move members to other "
                               "failure domains.",
                               *majority));
  }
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
  add_placement_risk(*status.map, members, risks);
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
