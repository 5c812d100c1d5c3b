#include "control/host_requests.hpp"

#include <cerrno>

#include "admin/admin_operations.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

// A change costs a map version, which every process applies. A host can open and close all of its
// sessions at once, and then make 20 changes per second.
constexpr size_t kMaxBurstCount = 2 * kMaxHostSessionCount;
constexpr Duration kChangeInterval = std::chrono::milliseconds(50);
// Closes may exceed the burst, so that a host whose opens are refused can still close its sessions.
constexpr size_t kMaxCloseBurstCount = kMaxBurstCount + 2 * kMaxHostSessionCount;
// Other NBD servers close a session whose report or close they miss for
// FrontEndOptions::sibling_server_timeout. So no session's updates are refused for longer than
// this.
constexpr Duration kMaxRefusalTime = std::chrono::seconds(1);

}  // namespace

Result<void> HostRequestFilter::admit_request(const ClusterMap& map, const Identity& host,
                                              size_t pending_count, Timestamp now,
                                              AdminRequest& request) {
  const AdminOperation operation = request.operation;
  if (get_operation_traits(operation).sender != AdminSender::kAnyHost) {
    return make_administrator_error(host.name);
  }
  if (operation == AdminOperation::kReportOpenVolumes) {
    request.host_name = host.name;
    return {};
  }
  const bool names_snapshots =
      operation == AdminOperation::kCreateSnapshots || operation == AdminOperation::kFlushSnapshots;
  if (!names_snapshots) request.names.clear();
  std::erase_if(request.expected_objects, [&](const ExpectedObject& object) {
    return !names_snapshots || object.kind != ObjectKind::kVolume;
  });
  std::erase_if(request.ids, [&](SessionId id) {
    const Session* session = names_snapshots ? nullptr : map.find_session(id);
    return session != nullptr && session->host_id != host.host_id;
  });
  request = {.operation = operation,
             .name = request.name.substr(0, kMaxOwnerNameSize + 1),
             .names = std::move(request.names),
             .ids = std::move(request.ids),
             .count = request.count,
             .host_name = host.name,
             .attachments = std::move(request.attachments),
             .library_id = request.library_id,
             .returns_at_commit = request.returns_at_commit,
             .creation_time = request.creation_time,
             .max_cluster_version = request.max_cluster_version,
             .expected_objects = std::move(request.expected_objects)};
  if (operation == AdminOperation::kRenewSessions && request.ids.empty()) return {};
  const bool closes_session =
      operation == AdminOperation::kCloseSessions &&
      std::ranges::any_of(request.ids, [&](SessionId id) { return map.sessions->contains(id); });
  const size_t max_burst_count = closes_session ? kMaxCloseBurstCount : kMaxBurstCount;
  if (pending_count >= max_burst_count) {
    return make_error(EBUSY, "host {:?} has {} unanswered requests", host.name, pending_count);
  }
  if (operation == AdminOperation::kFetchMap) return {};

  const bool is_attachment = operation == AdminOperation::kUpdateAttachments;
  Timestamp& sustained_time =
      sustained_times_.try_emplace({host.host_id, is_attachment}, now).first->second;
  const bool updates_session =
      is_attachment && request.ids.size() == 1 && map.sessions->contains(request.ids[0]);
  const Duration burst_time = static_cast<int>(max_burst_count) * kChangeInterval;
  if (sustained_time - now >= burst_time &&
      !(updates_session && is_update_overdue(request.ids[0], now))) {
    const char* action = is_attachment     ? "opens or closes NBD connections"
                         : names_snapshots ? "changes snapshots or sessions"
                                           : "opens or closes sessions";
    return make_error(EBUSY, "host {:?} {} more than {} times per second", host.name, action,
                      std::chrono::seconds(1) / kChangeInterval);
  }
  // Overdue updates count toward the rate too, but their debt is bounded.
  sustained_time =
      std::min(std::max(sustained_time, now) + kChangeInterval, now + burst_time + kMaxRefusalTime);
  if (updates_session) record_update(map, request.ids[0], now);
  return {};
}

bool HostRequestFilter::is_update_overdue(SessionId id, Timestamp now) const {
  const auto entry = update_times_.find(id);
  return entry == update_times_.end() || now - entry->second >= kMaxRefusalTime;
}

void HostRequestFilter::record_update(const ClusterMap& map, SessionId id, Timestamp now) {
  update_times_[id] = now;
  if (update_times_.size() <= 2 * map.sessions->size()) return;
  std::erase_if(update_times_,
                [&](const auto& entry) { return !map.sessions->contains(entry.first); });
}

}  // namespace symblock
