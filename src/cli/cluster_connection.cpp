#include "cli/cluster_connection.hpp"

#include "cli/command_error.hpp"

namespace symblock {

ClusterConnection::ClusterConnection(const ClientConfig& config)
    : reactor_(require_success(
          UringReactor::create({.receive_buffer_count = 64, .max_poll_time = Duration::zero()}))),
      client_(*reactor_, store_, {.cluster_id = config.cluster_id, .name = config.host_name},
              {.endpoints = config.controller_endpoints}) {}

ClusterConnection::PendingReply ClusterConnection::submit_request(AdminRequest request,
                                                                  Duration timeout) {
  auto reply = std::make_shared<std::optional<Result<AdminReply>>>();
  client_.submit(std::move(request), timeout,
                 [reply](Result<AdminReply> result) { *reply = std::move(result); });
  return reply;
}

bool ClusterConnection::wait_for_reply(const PendingReply& reply, Duration timeout) {
  const Timestamp deadline = reactor_->get_time() + timeout;
  for (Timestamp now = reactor_->get_time(); !*reply && now < deadline;) {
    reactor_->run_once(deadline - now);
    now = reactor_->get_time();
  }
  return reply->has_value();
}

Result<AdminReply> ClusterConnection::send_request(AdminRequest request, Duration timeout) {
  const PendingReply reply = submit_request(std::move(request), timeout);
  while (!*reply) reactor_->run_once(timeout);
  return **reply;
}

MapPointer ClusterConnection::apply_change(AdminRequest request) {
  require_success(send_request(std::move(request)));
  return get_map();
}

MapPointer ClusterConnection::fetch_map() {
  return apply_change({.operation = AdminOperation::kFetchMap});
}

const Volume& require_volume(const ClusterMap& map, const std::string& name) {
  const Volume* volume = map.find_volume(name);
  if (volume == nullptr) throw CommandError("volume '{}' does not exist", name);
  return *volume;
}

const Node& require_node(const ClusterMap& map, const std::string& name, NodeRole role) {
  const Node* node = map.find_node(name);
  if (node == nullptr || node->role != role) {
    throw CommandError("{} '{}' does not exist",
                       role == NodeRole::kController ? "controller" : "pool node", name);
  }
  return *node;
}

}  // namespace symblock
