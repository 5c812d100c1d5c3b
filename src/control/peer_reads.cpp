#include "control/peer_reads.hpp"

#include "io/endpoint_text.hpp"

namespace symblock {
namespace {

constexpr size_t kReaderCount = 4;

// The cluster file may lack a node, and the map may be missing or old.
std::map<std::string, Endpoint> list_peer_endpoints(const ControlContext& context) {
  std::map<std::string, Endpoint> endpoints;
  const auto add_endpoint = [&](const Endpoint& endpoint) {
    if (endpoint != context.node.control_endpoint)
      endpoints[format_endpoint_text(endpoint)] = endpoint;
  };
  for (const Endpoint& endpoint : context.options.configured_endpoints) add_endpoint(endpoint);
  if (context.get_map() == nullptr) return endpoints;
  for (const auto& [id, node] : *context.get_map()->nodes) {
    if (node.is_up) add_endpoint(node.control_endpoint);
  }
  return endpoints;
}

}  // namespace

void PeerReads::send_requests() {
  if (!messenger_) {
    messenger_.emplace(context_.reactor, context_.store,
                       Identity{.cluster_id = context_.options.cluster_id,
                                .name = context_.node.name,
                                .credential = context_.options.credential},
                       static_cast<MessageHandler&>(*this));
  }
  auto endpoints = list_peer_endpoints(context_);
  for (size_t count = 0; count < kReaderCount && !endpoints.empty(); ++count) {
    const auto index =
        static_cast<ptrdiff_t>(context_.reactor.generate_random() % endpoints.size());
    const auto entry = endpoints.extract(std::next(endpoints.begin(), index));
    ChannelId& id = channel_ids_[entry.key()];
    Channel* channel = messenger_->find_channel(id);
    if (channel == nullptr) channel = &messenger_->connect(entry.mapped());
    id = channel->get_id();
    channel->append_frame(MessageType::kDatabaseReadRequest, 0);
  }
}

void PeerReads::handle_request(Channel& channel) {
  context_.messenger.announce_map(channel);  // This node may already have the version.
  requester_ids_.emplace(context_.proposer.request_read(), channel.get_id());
}

void PeerReads::answer_requests() {
  if (requester_ids_.empty() || context_.get_map() != context_.store.get_map()) return;
  while (!requester_ids_.empty() &&
         context_.proposer.is_read_complete(requester_ids_.begin()->first)) {
    const ChannelId id = requester_ids_.extract(requester_ids_.begin()).mapped();
    if (Channel* channel = context_.messenger.find_channel(id))
      context_.messenger.announce_map(*channel);
  }
}

}  // namespace symblock
