#include "control/fence_tracker.hpp"

#include <algorithm>
#include <utility>

#include "map/map_check.hpp"

namespace symblock {
namespace {

std::string get_host_name(const ClusterMap& map, const Session& session) {
  const Host* host = map.find_host(session.host_id);
  return host != nullptr ? host->name : "";
}

}  // namespace

void FenceTracker::handle_map(const MapPointer& map) {
  if (map == map_) return;
  const MapPointer previous = std::exchange(map_, map);
  if (previous == nullptr) return;
  const auto record_close = [&](SessionId id, const Session* session) {
    if (session != nullptr) return;
    closed_session_hosts_[id] = get_host_name(*previous, *previous->find_session(id));
    closed_session_ids_.push_back(id);
    if (closed_session_ids_.size() <= kMaxSessionCount) return;
    closed_session_hosts_.erase(closed_session_ids_.front());
    closed_session_ids_.pop_front();
  };
  map->sessions->for_each_change(find_table(previous.get(), &ClusterMap::sessions), record_close);
}

void FenceTracker::add_reports(const ClusterMap& map, const std::vector<NodeMetrics>& reports,
                               MapVersion awaited_version) {
  std::map<NodeId, MapVersion> node_versions;
  std::map<NodeId, MapVersion> home_versions;
  for (const NodeMetrics& report : reports) {
    node_versions[report.node] = report.fenced_map_version;
    if (!report.is_ahead_of_reply) home_versions[report.node] = report.fenced_map_version;
    reported_writes_.insert(report.revoked_writes.begin(), report.revoked_writes.end());
  }
  // The writes in an absent copy take effect before any request is served for their blocks.
  MapVersion version = barrier_.add_reports(map, home_versions, InterimHomes::kCounted);
  for (const Node* node : map.list_up_nodes(NodeRole::kController)) {
    version = std::min(version, node_versions[node->id]);
  }
  if (version < awaited_version) return;
  fenced_version_ = version;
  unfinished_writes_ = std::exchange(reported_writes_, {});
  barrier_ = {};
}

bool FenceTracker::has_taken_effect(const AdminRequest& request, MapVersion version) const {
  return version <= fenced_version_ &&
         std::ranges::none_of(unfinished_writes_, [&](const RevokedWrite& write) {
           return is_in_scope(request, write);
         });
}

bool FenceTracker::is_in_scope(const AdminRequest& request, const RevokedWrite& write) const {
  const auto has_id = [&](uint64_t id) { return std::ranges::count(request.ids, id) != 0; };
  if (request.operation == AdminOperation::kSealVolumes ||
      request.operation == AdminOperation::kSetVolumePolicy) {
    return request.ids.empty() || has_id(write.volume_id);
  }
  if (request.operation == AdminOperation::kCloseSessions && request.name.empty() &&
      !request.ids.empty()) {
    return write.session_id == 0 || has_id(write.session_id);
  }
  return request.host_name.empty() || may_belong_to_host(write.session_id, request.host_name);
}

bool FenceTracker::may_belong_to_host(SessionId id, const std::string& host_name) const {
  if (const Session* session = map_->find_session(id)) {
    return get_host_name(*map_, *session) == host_name;
  }
  const auto entry = closed_session_hosts_.find(id);
  return entry == closed_session_hosts_.end() || entry->second == host_name;
}

}  // namespace symblock
