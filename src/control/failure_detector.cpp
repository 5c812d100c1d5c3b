#include "control/failure_detector.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace symblock {
namespace {

// In multiples of the failure timeout.
constexpr int kMonitoringPeriod = 4;
constexpr int kMinorityTimeout = 3;
constexpr int kMaxReportGap = 2;
constexpr int kStallTimeout = 6;

}  // namespace

void FailureDetector::set_time(Timestamp running_time) {
  now_ = running_time;
  std::erase_if(peers_, [&](const auto& entry) {
    return !entry.second.is_neighbor && now_ > entry.second.monitoring_end;
  });
  // Without a neighbor left, look for observers among all nodes.
  const auto is_live_neighbor = [&](const Peer& peer) {
    return peer.is_neighbor && !has_failed(peer, timeout_);
  };
  if (self_ != 0 && std::ranges::none_of(std::views::values(peers_), is_live_neighbor)) {
    for (const auto& [id, node] : *map_->nodes) monitor_node(id);
  }
}

void FailureDetector::set_map(MapPointer map, NodeId self) {
  const bool has_same_nodes = map_ != nullptr && map_->nodes == map->nodes;
  map_ = std::move(map);
  self_ = self;
  // The processes of a stopped cluster exit one by one, which must not rebuild any replica.
  is_cluster_stopped_ =
      map_->settings.is_stopping && std::ranges::none_of(map_->get_slices(), &Slice::may_be_dirty);
  timeout_ = is_cluster_stopped_ ? std::max(options_.failure_timeout, options_.startup_timeout)
                                 : options_.failure_timeout;
  if (has_same_nodes) return;
  std::erase_if(peers_, [&](const auto& entry) {
    return self == 0 || !map_->is_node_up(entry.first) ||
           map_->find_node(entry.first)->incarnation != entry.second.incarnation;
  });
  if (self == 0) return;
  if (!startup_end_) startup_end_ = now_ + options_.startup_timeout;
  for (auto& [id, peer] : peers_) peer.is_neighbor = false;
  for (const NodeId id : list_neighbors()) monitor_node(id)->is_neighbor = true;
}

// Returns the nearest nodes on both sides of a hash ring, so neighbors share observers.
std::vector<NodeId> FailureDetector::list_neighbors() const {
  std::vector<NodeId> ring;
  for (const auto& [id, node] : *map_->nodes) {
    if (node.is_up) ring.push_back(id);
  }
  std::ranges::sort(ring, {}, [](NodeId id) { return std::pair(IntegerHash()(id), id); });
  std::ranges::rotate(ring, std::ranges::find(ring, self_));
  ring.erase(ring.begin());
  const size_t side_count = std::max(2U, options_.monitored_node_count / 2);
  if (ring.size() > 2 * side_count) ring.erase(ring.begin() + side_count, ring.end() - side_count);
  return ring;
}

FailureDetector::Peer* FailureDetector::monitor_node(NodeId id) {
  if (self_ == 0 || id == self_ || !map_->is_node_up(id)) return nullptr;
  const Node& node = *map_->find_node(id);
  const auto [position, is_new] = peers_.try_emplace(id);
  Peer& peer = position->second;
  if (is_new) {
    peer.incarnation = node.incarnation;
    // After a restart of the whole cluster, the map lists the old processes as up.
    const bool is_older = node.start_version < map_->find_node(self_)->start_version;
    peer.progress_time = is_older ? std::max(now_, *startup_end_) : now_;
  }
  peer.monitoring_end = now_ + kMonitoringPeriod * timeout_;
  return &peer;
}

void FailureDetector::record_reply(NodeId node, HeartbeatReply reply) {
  const auto position = peers_.find(node);
  if (position == peers_.end()) return;
  Peer& peer = position->second;
  peer.progress_time = now_ - std::chrono::microseconds(reply.stall_microseconds);
  peer.is_refused = false;
  peer.has_replied = true;
  peer.reply_time = now_;
  peer.reply = std::move(reply);
}

void FailureDetector::record_refusal(NodeId node) {
  const auto position = peers_.find(node);
  if (position == peers_.end() || position->second.progress_time > now_) return;
  position->second.is_refused = true;
  if (is_cluster_stopped_) return;
  // Its machine may have lost other processes, which the same map change should evict.
  const std::string& domain = map_->find_node(node)->failure_domain;
  for (const auto& [id, other] : *map_->nodes) {
    if (other.failure_domain == domain) monitor_node(id);
  }
}

void FailureDetector::record_shard_report(NodeId node) {
  Peer* peer = monitor_node(node);
  if (peer == nullptr) return;
  if (!peer->first_report_time || now_ - peer->last_report_time > kMaxReportGap * timeout_) {
    peer->first_report_time = now_;
  }
  peer->last_report_time = now_;
}

HeartbeatReply FailureDetector::observe_suspects(std::span<const NodeId> suspects) {
  HeartbeatReply reply;
  for (const NodeId id : suspects) {
    const Peer* peer = monitor_node(id);
    if (peer == nullptr) continue;
    // Observers last heard from a failed node up to one heartbeat interval apart.
    if (has_failed(*peer, timeout_ * 3 / 4)) {
      reply.failed_nodes.push_back(id);
    } else if (is_responsive(*peer)) {
      reply.responsive_nodes.push_back(id);
    }
  }
  return reply;
}

bool FailureDetector::has_failed(const Peer& peer, Duration timeout) const {
  return (peer.is_refused && !is_cluster_stopped_) || get_silence(peer) >= timeout;
}

bool FailureDetector::is_responsive(const Peer& peer) const {
  return peer.has_replied && !has_failed(peer, timeout_ / 2);
}

bool FailureDetector::is_observed_as(std::vector<NodeId> HeartbeatReply::* list,
                                     NodeId node) const {
  return std::ranges::any_of(std::views::values(peers_), [&](const Peer& observer) {
    return is_responsive(observer) && std::ranges::count(observer.reply.*list, node) != 0;
  });
}

std::vector<NodeId> FailureDetector::list_monitored_nodes() const {
  const auto ids = std::views::keys(peers_);
  return {ids.begin(), ids.end()};
}

std::vector<NodeId> FailureDetector::list_suspects() const {
  std::vector<NodeId> suspects;
  for (const auto& [id, peer] : peers_) {
    if (has_failed(peer, timeout_ * 3 / 4)) suspects.push_back(id);
  }
  return suspects;
}

Verdict FailureDetector::make_verdict(NodeId node, NodeId peer, std::string_view reason) const {
  return {node, map_->find_node(node)->incarnation, peer, reason};
}

bool FailureDetector::is_domain_failing(NodeId node, std::span<const Verdict> verdicts) const {
  return std::ranges::any_of(verdicts, [&](const Verdict& verdict) {
    return map_->find_node(verdict.node)->failure_domain == map_->find_node(node)->failure_domain;
  });
}

// Both ends are healthy for other observers, so evicting either one removes the link from use.
Verdict FailureDetector::choose_link_eviction(std::span<const NodeId> peers) const {
  NodeId evicted_node = peers.front();
  NodeId remaining_node = self_;
  // Replacing a controller copies dirty data only, and replacing a pool node copies a whole disk.
  const auto get_eviction_cost = [&](NodeId id) {
    if (map_->find_node(id)->role == NodeRole::kPool) return 1;
    return map_->list_up_nodes(NodeRole::kController).size() > 1 ? 0 : 2;
  };
  const int own_cost = get_eviction_cost(self_);
  if (own_cost < get_eviction_cost(evicted_node) || (peers.size() > 1 && own_cost != 2)) {
    std::swap(evicted_node, remaining_node);
  }
  return make_verdict(evicted_node, remaining_node, "has a broken link to another node");
}

bool FailureDetector::is_stalled(NodeId node, const Peer& peer) const {
  if (!peer.first_report_time || !is_responsive(peer) || now_ - peer.last_report_time > timeout_ ||
      peer.last_report_time - *peer.first_report_time < kStallTimeout * timeout_) {
    return false;
  }
  // With fewer than two pool nodes left, writes would wait anyway.
  return map_->find_node(node)->role == NodeRole::kController ||
         map_->list_up_nodes(NodeRole::kPool).size() > 2;
}

std::vector<Verdict> FailureDetector::list_verdicts() const {
  const std::vector<NodeId> suspects = list_suspects();
  // If the cluster is split, the larger side gets time to evict the smaller one.
  const bool is_in_minority = 2 * suspects.size() > peers_.size() + 1;
  std::vector<Verdict> verdicts;
  std::vector<NodeId> corroborated_nodes;
  std::vector<NodeId> unreachable_nodes;
  for (const NodeId id : suspects) {
    const Peer& peer = peers_.at(id);
    if (is_in_minority && get_silence(peer) < kMinorityTimeout * timeout_) continue;
    if (peers_.size() == 1 || is_observed_as(&HeartbeatReply::failed_nodes, id)) {
      if (has_failed(peer, timeout_)) {
        verdicts.push_back(make_verdict(id, 0, peer.is_refused ? "has exited" : "is silent"));
      } else {
        corroborated_nodes.push_back(id);
      }
    } else if (is_observed_as(&HeartbeatReply::responsive_nodes, id) &&
               get_silence(peer) >= timeout_ * 3 / 2) {
      unreachable_nodes.push_back(id);
    }
  }
  for (const NodeId id : corroborated_nodes) {
    if (is_domain_failing(id, verdicts)) verdicts.push_back(make_verdict(id, 0, "is silent"));
  }
  if (!verdicts.empty()) return verdicts;
  if (!unreachable_nodes.empty()) return {choose_link_eviction(unreachable_nodes)};
  for (const auto& [id, peer] : peers_) {
    if (is_stalled(id, peer)) return {make_verdict(id, 0, "does not answer the shards' requests")};
  }
  return {};
}

}  // namespace symblock
