#include "nbd/barrier_requester.hpp"

#include <spdlog/spdlog.h>

#include "base/test_hooks.hpp"

namespace symblock::nbd {
namespace {

// A controller has sessions for several hosts.
bool is_same_server(const Session& left, const Session& right) {
  return left.owner_node == right.owner_node && left.owner_name == right.owner_name &&
         (left.owner_node != 0 || left.host_id == right.host_id);
}

}  // namespace

void BarrierRequester::start_barrier(AttachmentId id, VolumeId volume_id, MapVersion attach_version,
                                     const std::shared_ptr<WriteOrder>& order) {
  if (!is_rule_enabled("nbd.order_across_servers")) return;
  Wait wait{.request = {.source = context_.session.id,
                        .attachment_id = id,
                        .volume_id = volume_id,
                        .attach_version = attach_version},
            .order = order,
            .barrier = std::make_shared<char>()};
  const MapPointer map = context_.store.get_map();
  select_sessions(*map, wait);
  if (advance_wait(map, wait)) return;
  order->await_barrier(wait.barrier);
  send_requests(*map, wait);
  waits_.emplace(id, std::move(wait));
}

// A client that reconnects stays on its host, so a host never waits for another host's session.
// An administrator's client may run on any host.
bool BarrierRequester::select_sessions(const ClusterMap& map, Wait& wait) const {
  const Session& own = context_.session;
  const size_t previous_count = wait.selected_ids.size();
  const auto select_session = [&](SessionId id) {
    const Session* session = map.find_session(id);
    if (session != nullptr && is_same_server(*session, own)) return;
    if (wait.selected_ids.insert(id).second) wait.silent_times.try_emplace(id);
  };
  for (const Attachment* other : list_attachments(map, wait.request.volume_id)) {
    const Session* session = map.find_session(other->session_id);
    // A host could not close the session of an administrator's agent.
    const bool is_agent = session != nullptr && session->owner_node == 0;
    const bool may_be_same_client =
        own.host_id == 0 || other->host_id == own.host_id || (other->host_id == 0 && !is_agent);
    if (other->is_writable && !other->is_dropped && may_be_same_client) {
      select_session(other->session_id);
    }
  }
  // A controller may have a connection that it could not record. If this one is not recorded, the
  // map may be stale, and the replies of all controllers bring it up to date.
  for (const auto& [id, session] : *map.sessions) {
    const bool is_map_source = wait.request.attach_version == 0 && session.host_id == 0;
    if (session.owner_node != 0 && (session.host_id == own.host_id || is_map_source)) {
      select_session(id);
    }
  }
  return wait.selected_ids.size() != previous_count;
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
  if (wait.request.attach_version == 0 && select_sessions(*map, wait)) send_requests(*map, wait);
  std::erase_if(wait.silent_times,
                [this](const auto& entry) { return has_close_taken_effect(entry.first); });
  if (wait.silent_times.empty()) {
    recorder_.record_reconnection(wait.request.attachment_id);
    return true;
  }
  const auto is_closed = [&](SessionId id) { return map->find_session(id) == nullptr; };
  if (!is_closing_ && std::ranges::any_of(std::views::keys(wait.silent_times), is_closed)) {
    close_sessions(map, {});
  }
  return false;
}

// The reply also means that every earlier close has taken effect.
void BarrierRequester::close_sessions(MapPointer map, std::vector<SessionId> ids) {
  is_closing_ = true;
  context_.submit_request({.operation = AdminOperation::kCloseSessions, .ids = std::move(ids)},
                          [this, map = std::move(map)](const Result<AdminReply>& reply) {
                            is_closing_ = false;
                            if (!reply) return;
                            fenced_map_ = map;
                            handle_map();
                          });
}

bool BarrierRequester::has_close_taken_effect(SessionId id) const {
  return fenced_map_ != nullptr && get_opening_version(id) <= fenced_map_->version &&
         fenced_map_->find_session(id) == nullptr;
}

void BarrierRequester::handle_reply(const BarrierMessage& reply) {
  const auto position = waits_.find(reply.attachment_id);
  if (position == waits_.end()) return;
  Wait& wait = position->second;
  if (!wait.silent_times.contains(reply.source)) return;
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
}

void BarrierRequester::handle_tick() {
  handle_map();
  const MapPointer map = context_.store.get_map();
  for (auto& [attachment_id, wait] : waits_) {
    send_requests(*map, wait);
    const std::shared_ptr<WriteOrder> order = wait.order.lock();
    for (auto& [id, silent_time] : wait.silent_times) {
      if (context_.admin_client.is_connected()) silent_time += context_.options.check_interval;
      const Session* session = map->find_session(id);
      // The failure detector evicts controllers, but knows no agents.
      if (session == nullptr || session->owner_node != 0 || is_closing_ || order == nullptr ||
          !order->has_held_write() || silent_time < context_.options.agent_timeout) {
        continue;
      }
      spdlog::warn("closing session {:#x} of the unresponsive agent {:?}, which has volume {} open",
                   id, session->owner_name, wait.request.volume_id);
      close_sessions(map, {id});
    }
  }
}

}  // namespace symblock::nbd
