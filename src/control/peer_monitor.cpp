#include "control/peer_monitor.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "control/node_selection.hpp"
#include "map/node_transitions.hpp"

namespace symblock {
namespace {

constexpr size_t kMinLargeEvictionNodeCount = 5;
constexpr int kMaxDeferralPeriod = 3;  // In failure timeouts.
constexpr int kPlannerTickCount = 10;  // How long other nodes leave an eviction to the planner.
constexpr uint64_t kMinCongestionBytes = 16 << 10;  // Per notice.

bool can_evict(const ClusterMap& map, const Eviction& eviction) {
  const Node* node = map.find_node(eviction.node);
  if (node == nullptr || !node->is_up || node->incarnation != eviction.incarnation) return false;
  // The two ends of a broken link propose to evict each other, and only the first succeeds.
  if (eviction.unreachable_peer != 0 && !map.is_node_up(eviction.unreachable_peer)) return false;
  return node->role == NodeRole::kPool || map.list_up_nodes(NodeRole::kController).size() > 1;
}

}  // namespace

PeerMonitor::PeerMonitor(ControlContext& context, MapMaintainer& maintainer,
                         const SequenceRecorder& recorder)
    : context_(context), maintainer_(maintainer), recorder_(recorder), detector_(context.options) {}

void PeerMonitor::handle_tick() {
  detector_.set_time(context_.get_running_time());
  pause_detector_.set_time(context_.get_running_time());
  pause_detector_.set_common_peak_latency(context_.common_peak_latency);
  context_.pause_timeout = std::min(pause_detector_.get_timeout(), detector_.get_timeout());
  detector_.set_exhausted(!context_.hooks.get_resource_shortage().empty() &&
                          is_rule_enabled("control.blame_exhausted_node"));
  detect_own_congestion();
  for (const NodeId node : detector_.list_monitored_nodes()) {
    if (is_link_congested(node)) detector_.record_congestion(node);
  }
  const Heartbeat heartbeat = make_heartbeat();
  defer_batches_to_eviction(heartbeat.suspects.size());
  if (context_.get_running_time() >= next_heartbeat_time_) {
    next_heartbeat_time_ = context_.get_running_time() + context_.options.heartbeat_interval;
    send_heartbeats();
  } else if ((!heartbeat.suspects.empty() || !heartbeat.late_nodes.empty()) && !is_proposing_) {
    // Keep asking the observers until one of them has seen the failure too.
    for (const NodeId node : detector_.get_neighbors()) {
      if (!unanswered_times_.contains(node) && context_.find_channel(node) != nullptr) {
        send_heartbeat(node, heartbeat);
      }
    }
  }
  propose_evictions();
}

void PeerMonitor::handle_map() {
  const MapPointer& map = context_.get_map();
  detector_.set_map(map, context_.get_admitted_id(*map));
  // Connecting to a new neighbor at once makes its crash visible at once.
  for (const NodeId node : detector_.list_monitored_nodes()) {
    if (context_.find_channel(node) == nullptr) next_heartbeat_time_ = {};
  }
}

void PeerMonitor::report_wait(NodeId node, Duration duration) {
  pause_detector_.record_wait(*context_.get_map(), node, duration);
  probe_nodes(pause_detector_.list_awaited_nodes());
  propose_evictions();
}

void PeerMonitor::record_latencies(const LinkLatencies& latencies) {
  if (const auto latency = find_peak_mirror_latency(*context_.get_map(), latencies)) {
    pause_detector_.record_latency(*latency);
  }
}

// A full incoming link delays all replies, but still lets this node's heartbeats out.
void PeerMonitor::detect_own_congestion() {
  uint64_t received_bytes = 0;
  for (const ShardMetrics& shard : context_.metrics) received_bytes += shard.received_bytes;
  const uint64_t new_bytes = received_bytes - std::exchange(received_bytes_, received_bytes);
  if (new_bytes == 0 || detector_.get_neighbors().empty()) return;
  const ClusterMap& map = *context_.get_map();
  const Node* self = map.find_node(context_.get_admitted_id(map));
  if (self == nullptr) return;
  std::vector<NodeId> neighbors = detector_.get_neighbors();
  std::erase_if(neighbors, [&](NodeId id) {
    return !map.is_node_up(id) || is_same_machine(*self, *map.find_node(id));
  });
  const auto is_late = [&](NodeId id) {
    return pause_detector_.get_silence(id) > context_.options.tick_interval / 2;
  };
  const bool are_all_late = !neighbors.empty() && std::ranges::all_of(neighbors, is_late);
  congestion_bytes_ = are_all_late ? congestion_bytes_ + new_bytes : 0;
  if (congestion_bytes_ >= kMinCongestionBytes) {
    congestion_bytes_ = 0;
    record_congestion_notice({self->id, self->incarnation, received_bytes});
  }
}

// The neighbors get the first notice of a node at the next tick, and pass it on likewise.
void PeerMonitor::record_congestion_notice(const CongestionNotice& notice) {
  if (congestion_.record_notice(*context_.get_map(), notice, context_.get_running_time(),
                                get_min_notice_time())) {
    next_heartbeat_time_ = {};
  }
}

Timestamp PeerMonitor::get_min_notice_time() const {
  return context_.get_running_time() - kCongestionPeriod * context_.options.failure_timeout;
}

bool PeerMonitor::is_link_congested(NodeId node) const {
  const ClusterMap& map = *context_.get_map();
  // This machine's own notices are renewed without a delay.
  return congestion_.is_congested(map, node, get_min_notice_time()) ||
         congestion_.is_congested(
             map, context_.get_admitted_id(map),
             context_.get_running_time() - 2 * context_.options.heartbeat_interval);
}

Heartbeat PeerMonitor::make_heartbeat() const {
  return {.suspects = detector_.list_suspects(),
          .late_nodes = pause_detector_.list_late_nodes(),
          .min_silence_nanoseconds = pause_detector_.get_min_silence().count(),
          .congestion_notices = congestion_.list_notices(get_min_notice_time())};
}

void PeerMonitor::probe_nodes(std::span<const NodeId> nodes) {
  const MapPointer& map = context_.get_map();
  for (const NodeId node : nodes) {
    if (map != nullptr && map->is_node_up(node) && node != context_.get_admitted_id(*map) &&
        !unanswered_times_.contains(node)) {
      send_heartbeat(node, {detector_.list_suspects()});
    }
  }
}

void PeerMonitor::send_heartbeats() {
  const Heartbeat heartbeat = make_heartbeat();
  for (const NodeId node : detector_.list_monitored_nodes()) send_heartbeat(node, heartbeat);
}

void PeerMonitor::send_heartbeat(NodeId node, const Heartbeat& heartbeat) {
  const Timestamp now = context_.get_running_time();
  Channel& channel = context_.get_channel(node);
  const Timestamp unanswered_time = unanswered_times_.try_emplace(node, now).first->second;
  if (now - unanswered_time > detector_.get_timeout() && !is_link_congested(node)) {
    // After a partition, a new connection works long before the old one's next retransmission.
    context_.messenger.close(channel);
  } else {
    Heartbeat sent_heartbeat = heartbeat;
    if (!detector_.is_observer(node)) sent_heartbeat.suspects.clear();
    sent_heartbeat.send_nanoseconds = now.count();
    sent_heartbeat.is_awaited = detector_.is_awaited(node);
    send_encoded(channel, MessageType::kHeartbeat, sent_heartbeat);
  }
}

void PeerMonitor::handle_heartbeat(Channel& channel, const Heartbeat& heartbeat) {
  for (const CongestionNotice& notice : heartbeat.congestion_notices) {
    record_congestion_notice(notice);
  }
  if (heartbeat.is_awaited) detector_.record_late_link(channel.get_peer().shard.node);
  defer_batches_to_eviction(heartbeat.suspects.size());
  HeartbeatReply reply = detector_.observe_suspects(heartbeat.suspects);
  const auto stall = duration_cast<std::chrono::microseconds>(context_.get_shard_stall());
  reply.stall_microseconds = static_cast<uint32_t>(std::min<int64_t>(stall.count(), UINT32_MAX));
  reply.send_nanoseconds = heartbeat.send_nanoseconds;
  reply.sequence_record = recorder_.read_current_record();
  probe_nodes(heartbeat.late_nodes);
  std::ranges::copy_if(
      heartbeat.late_nodes, std::back_inserter(reply.silent_nodes), [&](NodeId id) {
        return pause_detector_.get_silence(id) >= Duration(heartbeat.min_silence_nanoseconds);
      });
  send_encoded(channel, MessageType::kHeartbeatReply, reply);
}

void PeerMonitor::handle_heartbeat_reply(NodeId node, HeartbeatReply reply) {
  const Duration round_trip =
      context_.get_running_time() - Timestamp(std::max<int64_t>(reply.send_nanoseconds, 0));
  unanswered_times_.erase(node);
  sequence_records_[node] = std::exchange(reply.sequence_record, {});
  const bool has_observations = !reply.failed_nodes.empty() || !reply.silent_nodes.empty();
  pause_detector_.record_reply(node, reply.silent_nodes);
  detector_.record_reply(node, std::move(reply), round_trip);
  if (has_observations) propose_evictions();
}

void PeerMonitor::handle_close(NodeId node, bool was_established, int error) {
  unanswered_times_.erase(node);
  if (std::ranges::count(detector_.list_monitored_nodes(), node) == 0) return;
  const std::vector<NodeId> previous_suspects = detector_.list_suspects();
  if (error == ECONNREFUSED) {
    detector_.record_refusal(node);
    if (detector_.list_suspects() != previous_suspects) send_heartbeats();
    propose_evictions();
  } else if (was_established) {
    send_heartbeat(node, {previous_suspects});
  } else if (error == ECONNRESET || error == 0) {
    // An exiting process may close its listener after its connections.
    next_heartbeat_time_ = {};
  }
}

// A large eviction is slow to compute and to store, and would lose every race against small deltas.
void PeerMonitor::defer_batches_to_eviction(size_t suspect_count) {
  if (suspect_count < kMinLargeEvictionNodeCount) return;
  const Timestamp now = context_.get_running_time();
  const Duration timeout = context_.options.failure_timeout;
  if (now - std::exchange(last_deferral_time_, now) > timeout) first_deferral_time_ = now;
  if (now - first_deferral_time_ < kMaxDeferralPeriod * timeout) {
    context_.proposer.defer_batches(context_.options.heartbeat_interval * 3 / 2);
  }
}

std::vector<Eviction> PeerMonitor::list_evictions() const {
  std::vector<Eviction> evictions = detector_.list_evictions();
  if (!evictions.empty()) return evictions;
  const ClusterMap& map = *context_.get_map();
  evictions =
      pause_detector_.list_evictions(map, context_.get_admitted_id(map), detector_.get_neighbors());
  std::erase_if(evictions,
                [&](const Eviction& eviction) { return is_link_congested(eviction.node); });
  return evictions;
}

// The planner and its successor can add swaps to the eviction. They learn of an exit as early as
// this node if they monitor the controller.
bool PeerMonitor::should_await_planner(std::span<const Eviction> evictions) {
  const ClusterMap& map = *context_.get_map();
  const NodeId failed_id = evictions.front().node;
  if (evictions.size() != 1 || !detector_.has_exited(failed_id) ||
      map.find_node(failed_id)->role != NodeRole::kController) {
    return false;
  }
  const NodeId self = context_.get_admitted_id(map);
  const NodeId planner_id = context_.get_planner_id();
  const std::array planner_ids{planner_id, context_.get_planner_id(planner_id)};
  const auto proposer = std::ranges::find_if(planner_ids, [&](NodeId id) {
    return id == self || (id != 0 && id != failed_id && detector_.are_neighbors(id, failed_id));
  });
  if (proposer == planner_ids.end() || *proposer == self ||
      !is_rule_enabled("control.await_planner")) {
    return false;
  }
  const Timestamp now = context_.get_running_time();
  if (!planner_deadline_)
    planner_deadline_ = now + kPlannerTickCount * context_.options.tick_interval;
  return now < *planner_deadline_;
}

void PeerMonitor::propose_evictions() {
  const auto is_applicable = [&](const Eviction& eviction) {
    return can_evict(*context_.get_map(), eviction);
  };
  if (is_proposing_) return;
  const std::vector<Eviction> evictions = list_evictions();
  if (std::ranges::none_of(evictions, is_applicable)) {
    planner_deadline_.reset();
    return;
  }
  if (should_await_planner(evictions)) return;
  is_proposing_ = true;
  const auto log_evictions = [this](const Result<void>& result) {
    is_proposing_ = false;
    if (!result) return;
    maintainer_.record_takeover();
    for (const Eviction& eviction : proposed_evictions_) {
      record_probe(eviction.unreachable_peer == 0 ? "control.eviction" : "control.link_eviction");
      const Node* node = context_.get_map()->find_node(eviction.node);
      spdlog::warn("evicted {}, which {}", node == nullptr ? "a node" : node->name,
                   eviction.reason);
    }
  };
  context_.proposer.propose([this](MapEditor& editor) { return evict_failed_nodes(editor); },
                            Urgency::kImmediate, log_evictions);
}

// Asks the detector again at each attempt, since a peer may recover while the database is down.
Result<void> PeerMonitor::evict_failed_nodes(MapEditor& editor) {
  proposed_evictions_.clear();
  for (const Eviction& eviction : list_evictions()) {
    if (context_.get_admitted_id(editor.get_map()) != 0 && can_evict(editor.get_map(), eviction)) {
      if (is_rule_enabled("control.record_sequence_at_eviction")) {
        raise_sequence_numbers(editor, eviction.node, sequence_records_[eviction.node]);
      }
      evict_node(editor, eviction.node, eviction.unreachable_peer);
      proposed_evictions_.push_back(eviction);
    }
  }
  if (proposed_evictions_.empty()) return make_error(ESTALE, "no node is to be evicted");
  const auto is_pool_node = [&](const Eviction& eviction) {
    return editor.get_map().find_node(eviction.node)->role == NodeRole::kPool;
  };
  maintainer_.plan_takeover(editor, !std::ranges::all_of(proposed_evictions_, is_pool_node),
                            std::ranges::any_of(proposed_evictions_, is_pool_node));
  return {};
}

}  // namespace symblock
