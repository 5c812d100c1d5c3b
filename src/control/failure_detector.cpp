#include "control/failure_detector.hpp"

#include <algorithm>
#include <bit>
#include <set>

#include "base/hash.hpp"
#include "base/test_hooks.hpp"
#include "control/node_selection.hpp"
#include "control/repair_planner.hpp"
#include "map/move_transitions.hpp"

namespace symblock {
namespace {

// In multiples of the failure timeout.
constexpr int kMonitoringPeriod = 4;
constexpr int kMinorityTimeout = 3;
constexpr int kMaxReportGap = 2;
constexpr int kStallTimeout = 6;
constexpr int kAmbiguousStallTimeout = 24;
constexpr int kHistoryPeriod = 24;
constexpr int kRoundTripPeriod = 60;
constexpr int kMaxTimeout = 4;

constexpr int kRoundTripFactor = 4;
constexpr int kLastControllerCost = 2;
// That many failed machines of a domain in which no node answers are evidence against all of it.
constexpr size_t kMinDomainFailureMachineCount = 2;

bool has_only_copy(const ClusterMap& map, NodeId node) {
  return std::ranges::any_of(map.get_slices(), [node](const Slice& slice) {
    return slice.may_be_dirty && !slice.mirror && slice.syncing && slice.home &&
           slice.home->shard.node == node;
  });
}

}  // namespace

FailureDetector::FailureDetector(const ControlOptions& options)
    : options_(options), ended_silence_(kHistoryPeriod * options.failure_timeout, {}) {}

// Follows the median peer, so that one node's delays do not postpone its own eviction.
void FailureDetector::update_timeout() {
  timeout_ = options_.failure_timeout;
  if (options_.is_timeout_adaptive && !neighbors_.empty()) {
    std::vector<Duration> peaks;
    peaks.reserve(neighbors_.size());
    for (const NodeId id : neighbors_) peaks.push_back(peers_.at(id).round_trip.get_peak());
    std::ranges::sort(peaks);
    timeout_ = std::clamp(kRoundTripFactor * peaks[(peaks.size() - 1) / 2],
                          options_.failure_timeout, kMaxTimeout * options_.failure_timeout);
  }
  if (is_cluster_stopped_) timeout_ = std::max(timeout_, options_.startup_timeout);
}

void FailureDetector::set_time(Timestamp running_time) {
  now_ = running_time;
  update_timeout();
  std::erase_if(peers_, [&](const auto& entry) {
    return !entry.second.is_neighbor && now_ > entry.second.monitoring_end;
  });
  // Without a neighbor left, look for observers among all nodes.
  const auto is_live_neighbor = [&](const Peer& peer) {
    return peer.is_neighbor && !has_failed(peer, timeout_);
  };
  has_live_neighbor_ = std::ranges::any_of(std::views::values(peers_), is_live_neighbor);
  if (self_ != 0 && !has_live_neighbor_) {
    for (const auto& [id, node] : *map_->nodes) monitor_node(id);
  }
  monitor_domains_of_late_neighbors();
  history_.erase_before(now_ - kHistoryPeriod * timeout_);
  for (const NodeId id : list_suspects()) {
    if (is_link_in_use(peers_.at(id)) && count_observations(id).responsive_count != 0)
      record_late_link(id);
  }
}

// Starts early enough for the rest of a failed domain to be suspect when the neighbor times out.
void FailureDetector::monitor_domains_of_late_neighbors() {
  const Duration min_silence = std::max(timeout_ / 4, options_.heartbeat_interval * 3 / 2);
  std::set<std::string_view> domains;
  for (const NodeId id : neighbors_) {
    if (has_failed(peers_.at(id), min_silence)) domains.insert(map_->find_node(id)->failure_domain);
  }
  for (const auto& [id, peer] : peers_) {
    if (domains.empty()) return;
    if (has_answered_within(peer, min_silence)) domains.erase(map_->find_node(id)->failure_domain);
  }
  for (const auto& [id, node] : *map_->nodes) {
    if (domains.contains(node.failure_domain)) monitor_node(id, timeout_);
  }
}

void FailureDetector::set_map(MapPointer map, NodeId self) {
  const bool has_same_nodes = map_ != nullptr && map_->nodes == map->nodes;
  if (map_ != nullptr && !has_same_nodes) history_.record_evictions(*map_, *map, self_, now_);
  map_ = std::move(map);
  self_ = self;
  // The processes of a stopped cluster exit one by one, which must not rebuild any replica.
  // Once the controllers have restarted, the resumption awaits the eviction of absent pool nodes.
  is_cluster_stopped_ = map_->settings.is_stopping && !has_restarted_after_stop(*map_) &&
                        std::ranges::none_of(map_->get_slices(), &Slice::may_be_dirty);
  update_timeout();
  if (has_same_nodes) return;
  std::erase_if(peers_, [&](const auto& entry) {
    return self == 0 || !map_->is_node_up(entry.first) ||
           map_->find_node(entry.first)->incarnation != entry.second.incarnation;
  });
  ring_.clear();
  neighbors_.clear();
  if (self == 0) return;
  if (!startup_end_) startup_end_ = now_ + options_.startup_timeout;

  ring_ = list_up_node_ids(*map_);
  std::ranges::sort(ring_, {}, [](NodeId id) { return std::pair(IntegerHash()(id), id); });
  std::ranges::rotate(ring_, std::ranges::find(ring_, self_));
  ring_.erase(ring_.begin());
  // They are the nearest nodes on both sides, so neighbors share observers.
  neighbors_ = ring_;
  if (const size_t side_count = get_side_count(); neighbors_.size() > 2 * side_count) {
    neighbors_.erase(neighbors_.begin() + side_count, neighbors_.end() - side_count);
  }
  for (auto& [id, peer] : peers_) peer.is_neighbor = false;
  for (const NodeId id : neighbors_) monitor_node(id)->is_neighbor = true;
}

size_t FailureDetector::get_side_count() const {
  return std::max(2U, options_.monitored_node_count / 2);
}

FailureDetector::Peer* FailureDetector::monitor_node(NodeId id) {
  return monitor_node(id, kMonitoringPeriod * timeout_);
}

FailureDetector::Peer* FailureDetector::monitor_node(NodeId id, Duration period) {
  Peer* peer = observe_node(id, period);
  if (peer != nullptr) peer->suspicion_end = std::max(peer->suspicion_end, now_ + period);
  return peer;
}

FailureDetector::Peer* FailureDetector::observe_node(NodeId id, Duration period) {
  if (self_ == 0 || id == self_ || !map_->is_node_up(id)) return nullptr;
  const Node& node = *map_->find_node(id);
  const auto [position, is_new] =
      peers_.try_emplace(id, Peer{.round_trip = {kRoundTripPeriod * options_.failure_timeout, {}}});
  Peer& peer = position->second;
  if (is_new) {
    peer.incarnation = node.incarnation;
    // After a restart of the whole cluster, the map lists the old processes as up.
    const bool is_older = node.start_version < map_->find_node(self_)->start_version;
    peer.progress_time = is_older ? std::max(now_, *startup_end_) : now_;
  }
  peer.monitoring_end = std::max(peer.monitoring_end, now_ + period);
  return &peer;
}

void FailureDetector::record_reply(NodeId node, HeartbeatReply reply, Duration round_trip) {
  const auto position = peers_.find(node);
  if (position == peers_.end()) return;
  Peer& peer = position->second;
  if (peer.has_replied && is_suspect(peer)) record_late_link(node);
  // A stall of the peer's shards says nothing about the network.
  if (peer.has_replied) {
    ended_silence_.record_delay(
        now_ - peer.progress_time - std::chrono::microseconds(peer.reply.stall_microseconds), now_);
  }
  peer.progress_time = now_ - std::chrono::microseconds(reply.stall_microseconds);
  peer.round_trip.record_delay(round_trip, now_);
  peer.is_refused = false;
  peer.has_replied = true;
  peer.reply = std::move(reply);
}

void FailureDetector::record_refusal(NodeId node) {
  const auto position = peers_.find(node);
  if (position == peers_.end() || position->second.progress_time > now_) return;
  position->second.is_refused = true;
  monitor_domains_of_late_neighbors();
}

void FailureDetector::record_shard_report(NodeId node) {
  Peer* peer = monitor_node(node);
  if (peer == nullptr) return;
  if (!peer->first_report_time || now_ - peer->last_report_time > kMaxReportGap * timeout_) {
    peer->first_report_time = now_;
  }
  peer->last_report_time = now_;
  if (is_responsive(*peer)) record_late_link(node);
}

void FailureDetector::record_congestion(NodeId node) {
  Peer& peer = peers_.at(node);
  peer.congestion_end =
      std::min(now_, peer.progress_time + kCongestionPeriod * options_.failure_timeout);
}

bool FailureDetector::probe_liveness(NodeId node, Timestamp time) {
  const Peer* peer = monitor_node(node);
  return peer != nullptr && peer->has_replied && !peer->is_refused && peer->progress_time > time;
}

HeartbeatReply FailureDetector::observe_suspects(std::span<const NodeId> suspects) {
  HeartbeatReply reply;
  // A sender that suspects most nodes was probably cut off itself.
  const bool is_plausible = 2 * suspects.size() <= ring_.size();
  for (const NodeId id : suspects) {
    if (!is_plausible && !peers_.contains(id)) continue;
    const Peer* peer = observe_node(id, kMonitoringPeriod * timeout_);
    if (peer == nullptr) continue;
    if (is_suspect(*peer)) {
      // Without a connection, the silence may be due to this process alone.
      if (!is_exhausted_ || peer->has_replied || peer->is_refused) reply.failed_nodes.push_back(id);
    } else if (is_responsive(*peer)) {
      reply.responsive_nodes.push_back(id);
      if (std::ranges::count(peer->reply.exhausted_nodes, id) != 0) {
        reply.exhausted_nodes.push_back(id);
      }
    }
  }
  if (is_exhausted_) reply.exhausted_nodes.push_back(self_);
  if (self_ != 0) reply.late_link_count = history_.count_late_machines(*map_);
  return reply;
}

bool FailureDetector::has_failed(const Peer& peer, Duration timeout) const {
  return (peer.is_refused && !is_cluster_stopped_) || get_silence(peer) >= timeout;
}

// Unlike has_failed, it excuses no congestion.
bool FailureDetector::has_answered_within(const Peer& peer, Duration period) const {
  return peer.has_replied && !has_failed(peer, period) && now_ - peer.progress_time < period;
}

bool FailureDetector::is_responsive(const Peer& peer) const {
  return has_answered_within(peer, timeout_ / 2);
}

// Observers last heard from a failed node up to one heartbeat interval apart.
bool FailureDetector::is_suspect(const Peer& peer) const {
  return has_failed(peer, timeout_ * 3 / 4);
}

bool FailureDetector::is_awaited(NodeId node) const {
  const auto position = peers_.find(node);
  return position != peers_.end() && position->second.first_report_time &&
         now_ - position->second.last_report_time <= timeout_ && is_responsive(position->second);
}

FailureDetector::Observations FailureDetector::count_observations(NodeId node) const {
  Observations observations;
  for (const auto& [id, observer] : peers_) {
    if (!is_responsive(observer)) continue;
    observations.responsive_count += std::ranges::count(observer.reply.responsive_nodes, node);
    if (std::ranges::count(observer.reply.failed_nodes, node) == 0) continue;
    if (map_->find_node(id)->failure_domain == map_->find_node(self_)->failure_domain) {
      observations.has_failed_locally = true;
    } else {
      ++observations.failed_count;
    }
  }
  return observations;
}

bool FailureDetector::are_neighbors(NodeId first, NodeId second) const {
  const auto distance = static_cast<size_t>(
      std::abs(std::ranges::find(ring_, first) - std::ranges::find(ring_, second)));
  return std::min(distance, ring_.size() + 1 - distance) <= get_side_count();
}

bool FailureDetector::has_exited(NodeId node) const {
  const auto position = peers_.find(node);
  return position != peers_.end() && position->second.is_refused;
}

bool FailureDetector::is_observer(NodeId node) const {
  return !has_live_neighbor_ || std::ranges::count(neighbors_, node) != 0;
}

std::vector<NodeId> FailureDetector::list_monitored_nodes() const {
  const auto ids = std::views::keys(peers_);
  return {ids.begin(), ids.end()};
}

std::vector<NodeId> FailureDetector::list_suspects() const {
  std::vector<NodeId> suspects;
  for (const auto& [id, peer] : peers_) {
    if (is_suspect(peer) && (peer.is_neighbor || now_ <= peer.suspicion_end))
      suspects.push_back(id);
  }
  return suspects;
}

Eviction FailureDetector::make_eviction(NodeId node, NodeId peer, std::string_view reason) const {
  return {node, map_->find_node(node)->incarnation, peer, reason};
}

bool FailureDetector::is_domain_failing(NodeId node, std::span<const Eviction> evictions) const {
  return std::ranges::any_of(evictions, [&](const Eviction& eviction) {
    return map_->find_node(eviction.node)->failure_domain == map_->find_node(node)->failure_domain;
  });
}

// Counts only the nodes that are not suspects.
size_t FailureDetector::get_ring_distance(NodeId node) const {
  const auto is_live = [&](NodeId id) {
    return !peers_.contains(id) || !is_suspect(peers_.at(id));
  };
  const auto position = std::ranges::find(ring_, node);
  return std::min(std::count_if(ring_.begin(), position, is_live),
                  std::count_if(position, ring_.end(), is_live));
}

bool FailureDetector::is_eviction_due(std::span<const Eviction> evictions) const {
  Duration silence{};
  bool has_refusal = false;
  for (const Eviction& eviction : evictions) {
    silence = std::max(silence, get_silence(peers_.at(eviction.node)));
    has_refusal |= peers_.at(eviction.node).is_refused;
  }
  // Every node may know of a failed domain, and the database would have to log all their deltas.
  // So the neighbors of one failed node propose first, and then twice as many nodes in each step.
  const NodeId first_node = std::ranges::min(evictions, {}, &Eviction::node).node;
  const int step = std::bit_width(get_ring_distance(first_node) / get_side_count());
  if (step != 0) return silence >= timeout_ * (5 + step) / 4;

  // Waits for the rest of the domain, so that one map version evicts it.
  const auto is_undecided = [&](const auto& entry) {
    const auto& [id, peer] = entry;
    return !is_responsive(peer) && is_domain_failing(id, evictions) &&
           std::ranges::count(evictions, id, &Eviction::node) == 0 &&
           count_observations(id).responsive_count == 0;
  };
  return has_refusal || silence >= timeout_ * 3 / 2 || std::ranges::none_of(peers_, is_undecided);
}

// Replacing a controller copies dirty data only, and replacing a pool node copies a whole disk.
int FailureDetector::get_eviction_cost(NodeId node) const {
  if (map_->find_node(node)->role == NodeRole::kPool) return 1;
  return map_->list_up_nodes(NodeRole::kController).size() > 1 ? 0 : kLastControllerCost;
}

bool FailureDetector::is_exhausted(NodeId node) const {
  return std::ranges::any_of(std::views::values(peers_), [&](const Peer& observer) {
    return is_responsive(observer) && std::ranges::count(observer.reply.exhausted_nodes, node) != 0;
  });
}

// If only one end of the link to `node` is out of a local resource, that end is at fault.
std::optional<Eviction> FailureDetector::choose_exhausted_end(NodeId node) const {
  if (is_exhausted_ == is_exhausted(node)) return std::nullopt;
  constexpr std::string_view kReason = "is out of a local resource, and cannot reach another node";
  return is_exhausted_ ? make_eviction(self_, node, kReason) : make_eviction(node, self_, kReason);
}

// Both ends are healthy for other observers, so evicting either one removes the link from use.
Eviction FailureDetector::choose_link_eviction(NodeId node) const {
  if (const auto eviction = choose_exhausted_end(node)) return *eviction;
  const auto get_rank = [&](NodeId id, uint32_t late_link_count) {
    const int cost = get_eviction_cost(id);
    const uint32_t eviction_count = history_.count_evictions_on_machine(*map_, id);
    return std::tuple(cost != kLastControllerCost, std::max(late_link_count, 1U) + eviction_count,
                      -cost);
  };
  // The peer's own count dates from before the link broke.
  const uint32_t peer_count =
      std::max(peers_.at(node).reply.late_link_count, count_observations(node).failed_count + 1);
  constexpr std::string_view kReason = "has a broken link to another node";
  return get_rank(self_, history_.count_late_machines(*map_)) > get_rank(node, peer_count)
             ? make_eviction(self_, node, kReason)
             : make_eviction(node, self_, kReason);
}

std::optional<Eviction> FailureDetector::choose_stall_eviction(NodeId node,
                                                               const Peer& peer) const {
  if (!peer.first_report_time || !is_awaited(node)) return std::nullopt;
  const uint32_t own_count = history_.count_late_machines(*map_);
  const uint32_t peer_count = peer.reply.late_link_count;
  // Many late links at both ends indicate an overloaded network, which an eviction makes worse.
  const auto [min_count, max_count] = std::minmax(own_count, peer_count);
  const bool is_ambiguous =
      (min_count > 1 && max_count < 2 * min_count) || peer.congestion_end > *peer.first_report_time;
  if (peer.last_report_time - *peer.first_report_time <
      (is_ambiguous ? kAmbiguousStallTimeout : kStallTimeout) * timeout_) {
    return std::nullopt;
  }
  const Eviction eviction = choose_exhausted_end(node).value_or(
      own_count > std::max(peer_count, 1U) && get_eviction_cost(self_) != kLastControllerCost
          ? make_eviction(self_, node, "gets no answers to its shards' requests")
          : make_eviction(node, self_, "does not answer the shards' requests"));
  // With fewer than two pool nodes left, writes would wait anyway.
  if (map_->find_node(eviction.node)->role == NodeRole::kPool &&
      map_->list_up_nodes(NodeRole::kPool).size() <= 2) {
    return std::nullopt;
  }
  if (is_postponed_by_repair(eviction, peer.last_report_time - *peer.first_report_time))
    return std::nullopt;
  return eviction;
}

// On a lossy network, some of a large cluster's thousands of links always exceed a fixed timeout.
Duration FailureDetector::get_link_timeout() const {
  const Duration min_timeout = timeout_ * 3 / 2;
  if (!options_.is_timeout_adaptive || !is_rule_enabled("control.adapt_link_timeout"))
    return min_timeout;
  return std::clamp(kRoundTripFactor * ended_silence_.get_peak(), min_timeout,
                    kStallTimeout * timeout_);
}

// A repair congests every link, and an eviction would make the node's unmirrored slices offline.
bool FailureDetector::is_postponed_by_repair(const Eviction& eviction, Duration duration) const {
  if (duration >= kAmbiguousStallTimeout * timeout_ ||
      !is_rule_enabled("control.spare_links_in_repair"))
    return false;
  return has_only_copy(*map_, eviction.node) ||
         (duration < kStallTimeout * timeout_ && has_repair_copies(*map_));
}

// On a network without long silences, this adds nothing to the timeout.
bool FailureDetector::is_spared_for_only_copy(NodeId node, const Peer& peer) const {
  const Duration timeout =
      std::min(kRoundTripFactor * ended_silence_.get_peak(), kAmbiguousStallTimeout * timeout_);
  return options_.is_timeout_adaptive && timeout > timeout_ && !has_failed(peer, timeout) &&
         has_only_copy(*map_, node) && is_rule_enabled("control.spare_only_copy");
}

// Each observer has its own timeout and excuses congestion by itself, so waiting for a second
// observer of every node would spread a large domain's eviction over seconds.
void FailureDetector::add_rest_of_failed_domains(std::vector<Eviction>& evictions) const {
  std::map<std::string_view, std::set<std::string_view>> failed_machines;
  for (const Eviction& eviction : evictions) {
    const Node& node = *map_->find_node(eviction.node);
    failed_machines[node.failure_domain].insert(node.control_endpoint.host);
  }
  std::erase_if(failed_machines, [](const auto& entry) {
    return entry.second.size() < kMinDomainFailureMachineCount;
  });
  for (const auto& [id, peer] : peers_) {
    if (failed_machines.empty()) return;
    if (is_responsive(peer) || count_observations(id).responsive_count != 0) {
      failed_machines.erase(map_->find_node(id)->failure_domain);
    }
  }
  for (const auto& [id, peer] : peers_) {
    if (failed_machines.contains(map_->find_node(id)->failure_domain) &&
        now_ - peer.progress_time >= timeout_ / 2 &&
        std::ranges::count(evictions, id, &Eviction::node) == 0) {
      evictions.push_back(make_eviction(id, 0, "is silent, like its whole failure domain"));
    }
  }
}

bool FailureDetector::is_in_minority(std::span<const NodeId> suspects) const {
  const size_t lost_neighbor_count =
      std::ranges::count_if(suspects, [&](NodeId id) { return peers_.at(id).is_neighbor; });
  return 2 * lost_neighbor_count > neighbors_.size() + 1 || 2 * suspects.size() > ring_.size() + 1;
}

std::vector<Eviction> FailureDetector::list_evictions() const {
  const std::vector<NodeId> suspects = list_suspects();
  // If the cluster is split, the larger side gets time to evict the smaller one.
  const bool should_defer = is_in_minority(suspects);
  std::vector<Eviction> evictions;
  std::vector<NodeId> corroborated_nodes;
  std::optional<Eviction> link_eviction;
  for (const NodeId id : suspects) {
    const Peer& peer = peers_.at(id);
    const bool is_overdue = get_silence(peer) >= kMinorityTimeout * timeout_;
    if ((should_defer && !is_overdue) || is_spared_for_only_copy(id, peer)) continue;
    // An observer in this domain shares its congestion or partition, so it counts as a last resort.
    const Observations observations = count_observations(id);
    const uint32_t failed_count =
        observations.failed_count +
        (observations.has_failed_locally && (is_overdue || peer.is_refused) ? 1 : 0);
    // An observer may not have noticed a crash yet.
    if (peers_.size() == 1 ||
        failed_count > (peer.is_refused ? 0 : observations.responsive_count)) {
      if (has_failed(peer, timeout_)) {
        evictions.push_back(make_eviction(id, 0, peer.is_refused ? "has exited" : "is silent"));
      } else {
        corroborated_nodes.push_back(id);
      }
    } else if (observations.responsive_count != 0 && get_silence(peer) >= get_link_timeout() &&
               is_link_in_use(peer) && !link_eviction) {
      link_eviction = choose_link_eviction(id);
      if (is_postponed_by_repair(*link_eviction, get_silence(peer))) link_eviction.reset();
    }
  }
  for (const NodeId id : corroborated_nodes) {
    if (is_domain_failing(id, evictions)) evictions.push_back(make_eviction(id, 0, "is silent"));
  }
  if (is_rule_enabled("control.evict_whole_domain")) add_rest_of_failed_domains(evictions);
  if (!evictions.empty()) return is_eviction_due(evictions) ? evictions : std::vector<Eviction>();
  if (link_eviction) return {*link_eviction};
  for (const auto& [id, peer] : peers_) {
    if (const auto eviction = choose_stall_eviction(id, peer)) return {*eviction};
  }
  return {};
}

}  // namespace symblock
