#include "frontend/connection_order.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

// While a sibling waits, a server repeats its report this often per sibling_server_timeout.
constexpr int kReportsPerTimeout = 3;

// Whether a client of the session `older` may continue in `newer`. A client stays on its host, and
// an administrator's may run on any. A host waits for no other host's agent, whose session it could
// not close.
bool are_siblings(const Session& older, const Session& newer) {
  return newer.host_id == 0 || newer.host_id == older.host_id ||
         (older.owner_node != 0 && (older.host_id == 0 || older.owner_node == newer.owner_node));
}

bool is_sibling(const ClusterMap& map, const Attachment& older, const Session& newer) {
  const Session* session = map.find_session(older.session_id);
  if (session != nullptr) return are_siblings(*session, newer);
  return newer.host_id == 0 || older.host_id == 0 || older.host_id == newer.host_id;
}

bool is_newer_sibling(const ClusterMap& map, const Attachment& newer, const Session& older) {
  const Session* session = map.find_session(newer.session_id);
  return session != nullptr && are_siblings(older, *session) &&
         (newer.finished_version != 0 || session->id == older.id);
}

}  // namespace

ConnectionOrder::Member::Member(ConnectionOrder& order, AttachmentId attachment_id)
    : order_(order),
      attachment_(*order.context_.store.get_map()->find_attachment(attachment_id)),
      requested_version_(attachment_.since_version),
      finished_version_(attachment_.since_version) {
  order.members_.push_back(*this);
  order.schedule_update();
}

void ConnectionOrder::Member::finish_barrier(MapVersion version) {
  finished_version_ = version;
  if (version == kLastBarrierVersion && is_linked()) {
    order_.recorder_.record_progress({attachment_.id, 0});
    unlink();
  }
  order_.schedule_update();
}

void ConnectionOrder::Member::stop_waiting() {
  is_blocked_ = false;
  awaited_sessions_.clear();
  closed_session_ids_.clear();
}

void ConnectionOrder::Member::leave() {
  unlink();
  order_.schedule_update();
}

ConnectionOrder::ConnectionOrder(const SessionContext& context, AttachmentRecorder& recorder)
    : context_(context),
      recorder_(recorder),
      map_subscription_(context.store.subscribe(context.reactor, [this] { handle_map(); })) {}

void ConnectionOrder::handle_map() {
  const MapPointer map = context_.store.get_map();
  const bool has_changed = map->attachments != attachments_ || map->sessions != sessions_ ||
                           map->settings.cluster_version != cluster_version_;
  if (has_changed && !members_.empty()) update_members();
}

void ConnectionOrder::schedule_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  context_.reactor.post([this, owner = std::weak_ptr(context_.lifetime)] {
    if (owner.expired()) return;
    is_update_scheduled_ = false;
    update_members();
  });
}

void ConnectionOrder::handle_tick() {
  if (pending_fence_.version != 0 && context_.reactor.get_time() >= fence_deadline_) {
    record_probe("nbd.fence_timeout");
    finish_fence(fence_count_);
  }
  if (!reports_.empty()) update_members();
  report_superseded_members();
  check_silent_sessions();
}

void ConnectionOrder::update_members() {
  const MapPointer map = context_.store.get_map();
  if (map->find_session(context_.session.id) == nullptr) return;
  attachments_ = map->attachments;
  sessions_ = map->sessions;
  cluster_version_ = map->settings.cluster_version;
  std::map<VolumeId, VolumeConnections> volumes;
  for (Member& member : members_) volumes[member.attachment_.volume_id].members.push_back(&member);
  std::erase_if(reports_, [&](const auto& entry) { return !volumes.contains(entry.first); });
  for (const auto& [id, attachment] : *map->attachments) {
    const auto entry = volumes.find(attachment.volume_id);
    if (entry == volumes.end() || !attachment.is_writable || attachment.is_dropped) continue;
    entry->second.attachments.push_back(&attachment);
  }
  bool needs_fence = false;
  for (auto& [volume_id, connections] : volumes) {
    start_barriers(*map, connections);
    std::erase_if(connections.members, [](const Member* member) { return !member->is_linked(); });
    if (connections.members.empty()) continue;
    report_progress(*map, connections);
    for (Member* member : connections.members) {
      if (member->is_blocked_) update_wait(*map, connections, *member);
      needs_fence |= !member->closed_session_ids_.empty();
    }
  }
  if (needs_fence) start_fence(*map);
}

void ConnectionOrder::start_barriers(const ClusterMap& map, const VolumeConnections& connections) {
  MapVersion version = 0;
  for (const Attachment* attachment : connections.attachments) {
    if (!is_newer_sibling(map, *attachment, context_.session)) continue;
    version = std::max(version, attachment->since_version);
  }
  for (Member* member : connections.members) {
    member->has_had_siblings_ |= connections.attachments.size() > 1;
    const Attachment* attachment = map.find_attachment(member->attachment_.id);
    const bool is_superseded = attachment != nullptr && attachment->is_superseded;
    if (is_superseded) member->stop_waiting();
    const MapVersion barrier_version = is_superseded ? kLastBarrierVersion : version;
    if (barrier_version <= member->requested_version_) continue;
    member->requested_version_ = barrier_version;
    member->report_time_ = context_.reactor.get_time();
    if (member->handle_barrier_) {
      member->handle_barrier_(barrier_version);
    } else {
      member->finish_barrier(barrier_version);
    }
  }
}

// One attachment carries the report for all of the session's connections to the volume.
void ConnectionOrder::report_progress(const ClusterMap& map, const VolumeConnections& connections) {
  if (map.settings.cluster_version < kClusterVersion5) return;
  const Attachment& first = std::ranges::min(connections.members, {}, [](const Member* member) {
                              return member->attachment_.since_version;
                            })->attachment_;
  // It stays below kLastBarrierVersion, which only a member that has left has finished.
  WriteProgress progress{first.id, kLastBarrierVersion};
  for (const Member* member : connections.members) {
    progress.finished_version = std::min(progress.finished_version, member->finished_version_);
  }
  MapVersion stored_version = 0;
  MapVersion awaited_version = 0;
  for (const Attachment* attachment : connections.attachments) {
    if (attachment->session_id == context_.session.id) {
      stored_version = std::max(stored_version, attachment->finished_version);
    } else if (attachment->since_version > first.since_version &&
               is_newer_sibling(map, *attachment, context_.session)) {
      awaited_version = std::max(awaited_version, attachment->since_version);
    }
  }
  // No sibling waits for a connection from before cluster version 5 until its first report.
  const Attachment* stored = map.find_attachment(first.id);
  const bool is_unreported = stored != nullptr && stored->finished_version == 0;
  if (!is_unreported && stored_version >= awaited_version) {
    reports_.erase(first.volume_id);
    return;
  }
  const Timestamp now = context_.reactor.get_time();
  Report& report = reports_.try_emplace(first.volume_id, Report{.time = now}).first->second;
  const bool is_new =
      progress.finished_version > std::max(stored_version, first.since_version) || is_unreported;
  const bool is_sent = report.progress.id == progress.id &&
                       report.progress.finished_version == progress.finished_version;
  // Repetitions would accumulate without etcd.
  const bool is_repetition_due =
      now - report.time >= context_.options.sibling_server_timeout / kReportsPerTimeout &&
      !recorder_.has_pending_progress(progress.id);
  if ((!is_new || is_sent) && !is_repetition_due) return;
  report = {progress, now};
  recorder_.record_progress(progress);
}

// The newer connection may be any host's, and stops waiting if report_version does not advance.
void ConnectionOrder::report_superseded_members() {
  if (cluster_version_ < kClusterVersion5) return;
  const Timestamp now = context_.reactor.get_time();
  for (Member& member : members_) {
    if (member.requested_version_ != kLastBarrierVersion ||
        now - member.report_time_ < context_.options.sibling_server_timeout / kReportsPerTimeout ||
        recorder_.has_pending_progress(member.attachment_.id)) {
      continue;
    }
    member.report_time_ = now;
    recorder_.record_progress({member.attachment_.id, kInitialFinishedVersion});
  }
}

void ConnectionOrder::update_wait(const ClusterMap& map, const VolumeConnections& connections,
                                  Member& member) {
  struct SessionProgress {
    MapVersion finished_version = 0;
    MapVersion report_version = 0;
    bool has_older_sibling = false;
  };
  const MapVersion version = member.attachment_.since_version;
  std::map<SessionId, SessionProgress> sessions;
  for (const Attachment* other : connections.attachments) {
    if (other->session_id == context_.session.id || !is_sibling(map, *other, context_.session)) {
      continue;
    }
    SessionProgress& progress = sessions[other->session_id];
    progress.finished_version = std::max(progress.finished_version, other->finished_version);
    progress.report_version = std::max(progress.report_version, other->report_version);
    // A handshake ends after its version is committed, so a client has abandoned no connection of
    // the same or a later version.
    progress.has_older_sibling |= other->since_version < version &&
                                  (other->finished_version != 0 || is_interrupted(map, *other));
  }

  auto awaited_sessions = std::exchange(member.awaited_sessions_, {});
  // Neither a pinned name nor an absorbed mark names the earlier sessions. ID 0 stands for those.
  if (member.attachment_.first_version != 0) member.closed_session_ids_.insert(0);
  for (const SessionId id : std::views::keys(awaited_sessions)) {
    if (map.find_session(id) == nullptr) member.closed_session_ids_.insert(id);
  }
  for (const auto& [id, progress] : sessions) {
    if (!progress.has_older_sibling || progress.finished_version >= version) continue;
    if (map.find_session(id) == nullptr) {
      member.closed_session_ids_.insert(id);
    } else {
      const Member::AwaitedSession& awaited = awaited_sessions[id];
      member.awaited_sessions_[id] = awaited.report_version == progress.report_version
                                         ? awaited
                                         : Member::AwaitedSession{progress.report_version};
    }
  }
  std::erase_if(member.closed_session_ids_, [this](SessionId id) {
    return is_fenced(id) || !is_rule_enabled("nbd.fence_closed_siblings");
  });
  const bool awaits_member = std::ranges::any_of(
      connections.members, [&](const Member* other) { return other->finished_version_ < version; });
  const bool is_blocked =
      (awaits_member || !member.awaited_sessions_.empty() || !member.closed_session_ids_.empty()) &&
      is_rule_enabled("nbd.order_new_connection");
  if (!is_blocked) member.stop_waiting();
}

bool ConnectionOrder::is_fenced(SessionId id) const {
  return finished_fence_.version != 0 && get_opening_version(id) <= finished_fence_.version &&
         !finished_fence_.open_sessions->contains(id);
}

// One fence covers all volumes, and all sessions of the host that are closed by now.
void ConnectionOrder::start_fence(const ClusterMap& map) {
  if (pending_fence_.version != 0) return;
  pending_fence_ = {map.version, map.sessions};
  fence_deadline_ = context_.reactor.get_time() + context_.options.sibling_fence_timeout;
  context_.submit_request({.operation = AdminOperation::kCloseSessions},
                          [this, number = ++fence_count_](const Result<AdminReply>& reply) {
                            if (reply) finish_fence(number);
                          });
}

// After the timeout, a closed session's write can reach only blocks that nobody has rewritten,
// because nobody confirms its challenges.
void ConnectionOrder::finish_fence(uint64_t fence_number) {
  if (fence_number != fence_count_ || pending_fence_.version == 0) return;
  finished_fence_ = std::exchange(pending_fence_, {});
  update_members();
}

void ConnectionOrder::check_silent_sessions() {
  const FrontEndOptions& options = context_.options;
  const bool has_fetched = std::exchange(has_fetched_, false);
  for (Member& member : members_) {
    if (!member.has_held_write_) continue;
    for (auto& [id, awaited] : member.awaited_sessions_) {
      // No server can report without etcd, and this one may be cut off. So most of the silence
      // counts only while this server reaches etcd.
      const bool needs_fetch = awaited.silent_time >= options.sibling_server_timeout / 4;
      if (needs_fetch) fetch_map();
      if (needs_fetch && !has_fetched) continue;
      awaited.silent_time += options.check_interval;
      const MapPointer map = context_.store.get_map();
      const Session* session = map->find_session(id);
      // Any other session belongs to a controller, which the failure detector evicts.
      const bool can_close = session != nullptr && (context_.session.host_id == 0 ||
                                                    context_.session.host_id == session->host_id);
      if (awaited.silent_time < options.sibling_server_timeout || !can_close ||
          std::exchange(is_closing_session_, true)) {
        continue;
      }
      spdlog::warn("closing session {:#x} of the unresponsive server {:?}, which has {:?} open", id,
                   session->owner_name, member.attachment_.export_name);
      context_.submit_request(
          {.operation = AdminOperation::kCloseSessions, .ids = {id}, .returns_at_commit = true},
          [this](const Result<AdminReply>& /*reply*/) { is_closing_session_ = false; });
    }
  }
}

void ConnectionOrder::fetch_map() {
  if (std::exchange(is_fetching_, true)) return;
  context_.submit_request({.operation = AdminOperation::kFetchMap},
                          [this](const Result<AdminReply>& reply) {
                            is_fetching_ = false;
                            has_fetched_ = reply.has_value();
                          });
}

}  // namespace symblock
