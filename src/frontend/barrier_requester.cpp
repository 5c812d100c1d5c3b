#include "frontend/barrier_requester.hpp"

#include <spdlog/spdlog.h>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

// Stands for the host's sessions that were closed before this one opened. Those of earlier releases
// may have had connections without attachments.
constexpr SessionId kPredecessorId = 0;

}  // namespace

BarrierRequester::BarrierRequester(const SessionContext& context,
                                   WriteOrder::Registry& write_orders)
    : context_(context), write_orders_(write_orders) {
  write_orders_.add_session(context_.session.id);
  fence_predecessors();
}

BarrierRequester::~BarrierRequester() { write_orders_.remove_session(context_.session.id); }

void BarrierRequester::start_barrier(const Attachment& attachment,
                                     const std::shared_ptr<WriteOrder>& order) {
  if (!is_rule_enabled("nbd.order_across_servers")) return;
  Wait wait{.request = {.attachment_id = attachment.id,
                        .volume_id = attachment.volume_id,
                        .attach_version = attachment.since_version},
            .order = order,
            .barrier = std::make_shared<char>()};
  const AwaitedBarrier barrier = wait.barrier;
  start_wait(std::move(wait));
  order->await_barrier(barrier);
}

bool BarrierRequester::has_remote_siblings(VolumeId volume_id) {
  return is_rule_enabled("nbd.order_across_servers") &&
         !std::ranges::all_of(select_sessions(*context_.store.get_map(), volume_id),
                              [&](SessionId id) { return has_close_taken_effect(id, volume_id); });
}

void BarrierRequester::announce_writes(BarrierMessage request, Barrier barrier) {
  start_wait({.request = std::move(request), .barrier = std::move(barrier)});
}

void BarrierRequester::start_wait(Wait wait) {
  wait.request.source = context_.session.id;
  const MapPointer map = context_.store.get_map();
  for (const SessionId id : select_sessions(*map, wait.request.volume_id)) {
    wait.silent_times.try_emplace(id);
  }
  wait.silent_times.try_emplace(kPredecessorId);
  if (advance_wait(map, wait)) return;
  send_requests(*map, wait);
  const AttachmentId id = wait.request.attachment_id;
  waits_.emplace(id, std::move(wait));
}

// A client that reconnects stays on its host, so a host never waits for another host's session.
// An administrator's client may run on any host.
void BarrierRequester::update_selection(const ClusterMap& map) {
  if (map.attachments == selected_attachments_ && map.sessions == selected_sessions_) return;
  selected_attachments_ = map.attachments;
  selected_sessions_ = map.sessions;
  sibling_sessions_.clear();
  writable_volume_ids_.clear();
  const HostId host_id = context_.session.host_id;
  for (const auto& [id, other] : *map.attachments) {
    if (!other.is_writable || other.is_dropped) continue;
    if (other.session_id == context_.session.id) writable_volume_ids_.insert(other.volume_id);
    if (host_id != 0 && other.host_id != 0 && other.host_id != host_id) continue;
    if (const Session* session = map.find_session(other.session_id)) {
      // A host could not close the session of an administrator's agent.
      const bool is_exempt = host_id != 0 && other.host_id == 0 && session->owner_node == 0;
      if (is_exempt || write_orders_.has_session(session->id)) continue;
    }
    sibling_sessions_[other.volume_id].insert(other.session_id);
  }
}

const std::set<SessionId>& BarrierRequester::select_sessions(const ClusterMap& map,
                                                             VolumeId volume_id) {
  update_selection(map);
  return sibling_sessions_[volume_id];
}

void BarrierRequester::send_requests(const ClusterMap& map, const Wait& wait) const {
  BarrierMessage request = wait.request;
  for (const SessionId id : std::views::keys(wait.silent_times)) {
    if (map.find_session(id) != nullptr) request.destinations.push_back(id);
    if (request.destinations.size() < kMaxBarrierDestinationCount) continue;
    context_.admin_client.send_barrier(request);
    request.destinations.clear();
  }
  if (!request.destinations.empty()) context_.admin_client.send_barrier(request);
}

bool BarrierRequester::advance_wait(const MapPointer& map, Wait& wait) {
  const VolumeId volume_id = wait.request.volume_id;
  const auto is_final = [&](SessionId id) { return has_close_taken_effect(id, volume_id); };
  std::erase_if(wait.silent_times, [&](const auto& entry) { return is_final(entry.first); });
  if (wait.silent_times.empty()) return true;
  const auto is_closed = [&](SessionId id) { return map->find_session(id) == nullptr; };
  if (std::ranges::any_of(std::views::keys(wait.silent_times), is_closed)) {
    fence_volume(map, volume_id);
  }
  return false;
}

void BarrierRequester::fence_volume(MapPointer map, VolumeId volume_id) {
  VolumeFence& fence = volume_fences_[volume_id];
  if (std::exchange(fence.is_pending, true)) return;
  context_.submit_request(
      {.operation = AdminOperation::kCloseSessions, .awaited_volume_id = volume_id},
      [this, &fence, map = std::move(map)](const Result<AdminReply>& reply) {
        fence.is_pending = false;
        if (!reply) return;
        fence = {.version = map->version, .open_sessions = map->sessions};
        handle_map();
      });
}

// Afterward a volume's first connection needs no fence of its own.
void BarrierRequester::fence_predecessors() {
  context_.submit_request({.operation = AdminOperation::kCloseSessions},
                          [this](const Result<AdminReply>& reply) {
                            are_predecessors_fenced_ = reply.has_value();
                            handle_map();
                          });
}

bool BarrierRequester::has_close_taken_effect(SessionId id, VolumeId volume_id) const {
  if (id == kPredecessorId && are_predecessors_fenced_) return true;
  const auto entry = volume_fences_.find(volume_id);
  if (entry == volume_fences_.end() || entry->second.open_sessions == nullptr) return false;
  return get_opening_version(id) <= entry->second.version &&
         !entry->second.open_sessions->contains(id);
}

void BarrierRequester::handle_reply(const BarrierMessage& reply) {
  const auto position = waits_.find(reply.attachment_id);
  if (position == waits_.end()) return;
  Wait& wait = position->second;
  if (reply.sequence != wait.request.sequence || !wait.silent_times.contains(reply.source)) return;
  wait.silent_times[reply.source] = {};
  // A server that loses a session abandons its writes. The reply has brought that map version.
  const MapPointer map = context_.store.get_map();
  if (reply.state != BarrierState::kFinished || map->find_session(reply.source) == nullptr) return;
  wait.silent_times.erase(reply.source);
  if (wait.silent_times.empty() && advance_wait(map, wait)) waits_.erase(position);
}

void BarrierRequester::handle_map() {
  const MapPointer map = context_.store.get_map();
  for (auto position = waits_.begin(); position != waits_.end();) {
    position = advance_wait(map, position->second) ? waits_.erase(position) : std::next(position);
  }
  // A fence needs etcd and every slice, which may be unavailable by the time of the next write.
  update_selection(*map);
  std::vector<VolumeId> unfenced_volume_ids;
  for (const VolumeId volume_id : writable_volume_ids_) {
    const auto needs_fence = [&](SessionId id) {
      return map->find_session(id) == nullptr && !has_close_taken_effect(id, volume_id);
    };
    if (std::ranges::any_of(sibling_sessions_[volume_id], needs_fence)) {
      unfenced_volume_ids.push_back(volume_id);
    }
  }
  for (const VolumeId volume_id : unfenced_volume_ids) fence_volume(map, volume_id);
}

void BarrierRequester::fetch_map() {
  if (std::exchange(is_fetching_, true)) return;
  context_.submit_request({.operation = AdminOperation::kFetchMap},
                          [this](const Result<AdminReply>& reply) {
                            is_fetching_ = false;
                            has_fetched_ = reply.has_value();
                          });
}

void BarrierRequester::handle_tick() {
  handle_map();
  const bool has_fetched = std::exchange(has_fetched_, false);
  const MapPointer map = context_.store.get_map();
  for (auto& [attachment_id, wait] : waits_) {
    send_requests(*map, wait);
    const std::shared_ptr<WriteOrder> order = wait.order.lock();
    const bool has_held_write =
        wait.request.sequence != 0 || (order != nullptr && order->has_held_write());
    for (auto& [id, silent_time] : wait.silent_times) {
      const Session* session = map->find_session(id);
      if (session == nullptr || !has_held_write) continue;
      // This server or its relay may be the one that is cut off, so most of the silence counts only
      // while the relay reaches etcd. A fetch that stalls also makes the client try another relay.
      const bool needs_fetch = silent_time >= context_.options.agent_timeout / 4;
      if (needs_fetch) fetch_map();
      if (needs_fetch && !has_fetched) continue;
      silent_time += context_.options.check_interval;
      // The failure detector evicts controllers, but knows no agents.
      if (session->owner_node != 0) continue;
      if (is_closing_ || silent_time < context_.options.agent_timeout) continue;
      spdlog::warn("closing session {:#x} of the unresponsive agent {:?}, which has volume {} open",
                   id, session->owner_name, wait.request.volume_id);
      is_closing_ = true;
      context_.submit_request(
          {.operation = AdminOperation::kCloseSessions, .ids = {id}, .returns_at_commit = true},
          [this](const Result<AdminReply>& /*reply*/) { is_closing_ = false; });
    }
  }
}

}  // namespace symblock
