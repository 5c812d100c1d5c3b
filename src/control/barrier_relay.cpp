#include "control/barrier_relay.hpp"

#include <set>
#include <utility>

#include "control/node_messages.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxUnsentSize = size_t{128} << 10;

// Drops the message if the receiver is not reading. Its requester repeats it.
void relay_message(Channel& channel, const BarrierMessage& message) {
  if (channel.get_unsent_size() > kMaxUnsentSize) return;
  send_encoded(channel, MessageType::kWriteBarrier, message);
}

}  // namespace

void BarrierRelay::handle_message(const Channel& channel, BarrierMessage message) {
  const Identity& peer = channel.get_peer();
  if (peer.kind == PeerKind::kNode) return deliver_message(std::move(message));
  const ClusterMap& map = *context_.get_map();
  const Session* source = map.find_session(message.source);
  if (source == nullptr || (peer.host_id != 0 && peer.host_id != source->host_id)) return;
  if (message.destinations.empty()) {
    handle_close(channel);  // A channel is the route to one session at a time.
    routes_[message.source] = channel.get_id();
    return;
  }

  const NodeId own_id = context_.get_admitted_id(map);
  if (own_id == 0) return;
  const bool is_request = message.state == BarrierState::kRequested;
  if (is_request) message.relay_node = own_id;
  for (const Node* node : map.list_up_nodes(NodeRole::kController)) {
    if (!is_request && node->id != message.relay_node) continue;
    if (node->id == own_id) {
      deliver_message(message);
    } else {
      relay_message(context_.get_channel(node->id), message);
    }
  }
}

void BarrierRelay::deliver_message(BarrierMessage message) {
  const std::set destinations(message.destinations.begin(), message.destinations.end());
  for (const SessionId destination : destinations) {
    const auto route = routes_.find(destination);
    if (route == routes_.end()) continue;
    message.destinations = {destination};
    relay_message(*context_.messenger.find_channel(route->second), message);
  }
}

void BarrierRelay::handle_close(const Channel& channel) {
  std::erase_if(routes_, [&](const auto& route) { return route.second == channel.get_id(); });
}

}  // namespace symblock
