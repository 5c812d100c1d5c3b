#include "nbd/barrier_responder.hpp"

#include "map/map_check.hpp"

namespace symblock::nbd {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(1);

}  // namespace

void BarrierResponder::handle_request(const BarrierMessage& request) {
  if (requests_.size() >= kMaxAttachmentCount) return send_reply(request, BarrierState::kPending);
  const auto [position, is_new] = requests_.try_emplace({request.source, request.attachment_id});
  PendingRequest& pending = position->second;
  pending.request = request;  // A repetition may come through another relay.
  if (is_new && can_write(request)) {
    pending.barrier = write_orders_.start_remote_barrier(request.volume_id, request.attach_version);
  }
  if (reply_if_finished(pending)) {
    requests_.erase(position);
    return;
  }
  send_reply(request, BarrierState::kPending);
  if (timer_ != nullptr) return;
  timer_ = context_.reactor.add_timer(kPollInterval, [this] {
    std::erase_if(requests_, [this](const auto& entry) { return reply_if_finished(entry.second); });
    if (requests_.empty()) timer_.reset();
  });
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

bool BarrierResponder::reply_if_finished(const PendingRequest& pending) const {
  if (!pending.barrier.expired()) return false;
  send_reply(pending.request, BarrierState::kFinished);
  return true;
}

void BarrierResponder::send_reply(BarrierMessage request, BarrierState state) const {
  request.destinations = {std::exchange(request.source, context_.session.id)};
  request.state = state;
  context_.admin_client.send_barrier(request);
}

}  // namespace symblock::nbd
