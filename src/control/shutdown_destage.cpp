#include "control/shutdown_destage.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/test_hooks.hpp"
#include "control/node_messages.hpp"
#include "map/drain_transitions.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

bool is_pool_online(const ClusterMap& map) {
  return std::ranges::all_of(map.base_slices, [](const auto& base) {
    return count_pool_replicas(*base, ReplicaState::kInSync) != 0;
  });
}

}  // namespace

bool ShutdownDestage::advance_destage() {
  const ClusterMap& map = *context_.get_map();
  const bool is_controller = context_.node.role == NodeRole::kController;
  if (context_.get_admitted_id(map) == 0 ||
      !is_rule_enabled(is_controller ? "control.controller_awaits_destage"
                                     : "control.pool_awaits_destage")) {
    return true;
  }
  const Timestamp now = context_.get_running_time();
  if (!progress_time_) {
    spdlog::info("shutting down: waiting for the cached writes to be destaged");
    progress_time_ = now;
    update_requests();
  }
  std::vector<const Node*> peers =
      map.list_up_nodes(is_controller ? NodeRole::kPool : NodeRole::kController);
  send_requests(peers);
  std::erase_if(peers, [&](const Node* peer) { return peers_[peer->id].has_exited; });

  std::vector<std::string_view> awaited_names;
  uint64_t destaged_bytes = 0;
  const auto add_controller = [&](const Node& node, const DestageReply& reply) {
    destaged_bytes += reply.destaged_bytes;
    // Replies of different versions could both omit a slice that has moved.
    if (reply.complete_version != map.version) awaited_names.push_back(node.name);
  };
  if (is_controller) {
    add_controller(context_.node, make_reply());
  } else {
    for (const Node* peer : peers) add_controller(*peer, peers_[peer->id].reply);
  }
  if (std::exchange(destaged_bytes_, destaged_bytes) != destaged_bytes) progress_time_ = now;
  // A home that has taken over since the pool's exit does not know of its predecessor's marker.
  if (awaited_names.empty() || (peers.empty() && is_request_confirmed_)) return true;
  if (!peers.empty() && now - *progress_time_ < context_.options.shutdown.progress_timeout) {
    return false;
  }
  if (!std::exchange(is_failure_logged_, true)) {
    record_probe("control.shutdown_destage_incomplete");
    spdlog::warn(
        "the destage of {} is not confirmed, because {}: a power-off may lose unflushed writes",
        fmt::join(awaited_names, ", "),
        peers.empty() ? "no pool node is running" : "it has stopped making progress");
  }
  return true;
}

void ShutdownDestage::send_requests(const std::vector<const Node*>& peers) {
  if (context_.get_running_time() < next_request_time_) return;
  next_request_time_ = context_.get_running_time() + context_.options.heartbeat_interval;
  for (const Node* peer : peers) {
    send_encoded(context_.get_channel(peer->id), MessageType::kDestageRequest,
                 DestageRequest{context_.node.incarnation});
  }
}

void ShutdownDestage::handle_request(Channel& channel, const DestageRequest& request) {
  if (context_.node.role == NodeRole::kController) {
    requester_incarnations_[channel.get_peer().shard.node] = request.incarnation;
    update_requests();
  }
  const DestageReply reply = make_reply();
  is_request_confirmed_ |= reply.complete_version != 0;
  send_encoded(channel, MessageType::kDestageReply, reply);
}

void ShutdownDestage::handle_reply(NodeId peer, const DestageReply& reply) {
  peers_[peer] = {reply};
}

void ShutdownDestage::handle_close(NodeId peer, int error) {
  if (progress_time_ && error == ECONNREFUSED) peers_[peer].has_exited = true;
}

void ShutdownDestage::update_requests() {
  if (context_.node.role != NodeRole::kController) return;
  // While the pool is offline, writes that were cached again could not be destaged at a shutdown.
  if (!requester_incarnations_.empty() &&
      (is_pool_online(*context_.get_map()) || !is_rule_enabled("control.request_outlasts_pool"))) {
    std::erase_if(requester_incarnations_, [&](const auto& requester) {
      const Node* node = context_.get_map()->find_node(requester.first);
      return node == nullptr || !node->is_up || node->incarnation != requester.second;
    });
  }
  // Such a stop can mark no slice clean, but markers let its data survive a power-off.
  const ClusterMap& map = *context_.get_map();
  const bool is_stop_degraded = map.settings.is_stopping &&
                                count_up_domains(map, NodeRole::kPool) < kMinPoolReplicaCount &&
                                std::ranges::any_of(map.get_slices(), &Slice::may_be_dirty) &&
                                is_rule_enabled("control.stop_destages_to_one_replica");
  const bool is_requested = progress_time_ || !requester_incarnations_.empty() || is_stop_degraded;
  if (is_requested == (request_number_ != 0)) return;
  request_number_ = is_requested ? ++request_count_ : 0;
  is_request_confirmed_ = false;
  for (const ShardMetrics& shard : context_.metrics) shard.destage_request_number = request_number_;
  if (progress_time_) return;
  spdlog::info(is_requested ? "destaging for a shutdown: writes go through to the pool"
                            : "the destage for a shutdown has ended");
}

DestageReply ShutdownDestage::make_reply() const {
  const DestageCompletion expected{request_number_, context_.get_map()->version};
  DestageReply reply{.complete_version = expected.map_version};
  for (const ShardMetrics& shard : context_.metrics) {
    reply.destaged_bytes += shard.destaged_bytes;
    if (shard.destage_completion.load() != expected) reply.complete_version = 0;
  }
  return reply;
}

}  // namespace symblock
