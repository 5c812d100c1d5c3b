#include "frontend/barrier_responder.hpp"

#include "map/map_check.hpp"

namespace symblock {

void BarrierResponder::handle_request(const BarrierMessage& request) {
  if (!can_write(request)) return send_reply(request, BarrierState::kFinished);
  if (requests_.size() >= kMaxAttachmentCount) return send_reply(request, BarrierState::kPending);
  const auto [position, is_new] =
      requests_.try_emplace({request.source, request.attachment_id, request.sequence});
  PendingRequest& pending = position->second;
  pending.request = request;  // A repetition may come through another relay.
  pending.request.ranges = std::vector<WriteRange>();
  if (!is_new) return send_reply(request, BarrierState::kPending);
  const BarrierListener& listener =
      pending.listener.emplace(context_.reactor, [this, entry = position] {
        send_reply(entry->second.request, BarrierState::kFinished);
        requests_.erase(entry);
      });
  write_orders_.handle_remote_request(request, listener.create_barrier());
}

// A host must not affect the connections of a volume that it cannot write.
bool BarrierResponder::can_write(const BarrierMessage& request) const {
  const MapPointer map = context_.store.get_map();
  const Session* session = map->find_session(request.source);
  if (session == nullptr) return false;
  const Host* host = map->find_host(session->host_id);
  if (host == nullptr) return true;
  const Grant* grant = host->find_grant(request.volume_id);
  return grant != nullptr && grant->is_writable;
}

void BarrierResponder::send_reply(BarrierMessage request, BarrierState state) const {
  request.destinations = {std::exchange(request.source, context_.session.id)};
  request.state = state;
  request.ranges.clear();
  context_.admin_client.send_barrier(request);
}

}  // namespace symblock
