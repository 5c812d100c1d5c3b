// Decides from heartbeats which nodes to evict. It does no I/O. docs/control-plane.md has the
// rules.
#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "control/control_options.hpp"
#include "control/link_history.hpp"
#include "control/node_messages.hpp"
#include "control/peak_delay.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

struct Eviction {
  NodeId node = 0;
  uint64_t incarnation = 0;
  NodeId unreachable_peer = 0;  // The other end of a broken link.
  std::string_view reason;
};

// In failure timeouts: how long a congestion notice is valid, and the most silence that it excuses.
inline constexpr int kCongestionPeriod = 3;

class FailureDetector {
 public:
  explicit FailureDetector(const ControlOptions& options);

  // `running_time` excludes the periods in which this process did not run.
  void set_time(Timestamp running_time);
  // `self` is 0 while this process is not admitted, and nothing is then monitored.
  void set_map(MapPointer map, NodeId self);
  // While this process is out of a local resource, it may be unable to open or accept connections.
  void set_exhausted(bool is_exhausted) { is_exhausted_ = is_exhausted; }

  void record_reply(NodeId node, HeartbeatReply reply, Duration round_trip);
  void record_refusal(NodeId node);
  // A shard of this node has waited too long for `node`.
  void record_shard_report(NodeId node);
  void record_late_link(NodeId node) { history_.record_late_link(node, now_); }
  // At this tick, heartbeats to `node` or their replies may be queued behind requests.
  void record_congestion(NodeId node);
  // Monitors `node` for a while, and returns whether it has answered a heartbeat since `time`.
  bool probe_liveness(NodeId node, Timestamp time);
  // Monitors `suspects` for a while, and returns what is known of them.
  HeartbeatReply observe_suspects(std::span<const NodeId> suspects);

  [[nodiscard]] Duration get_timeout() const { return timeout_; }
  // Returns whether a shard of this node is waiting too long for `node`.
  [[nodiscard]] bool is_awaited(NodeId node) const;
  [[nodiscard]] const std::vector<NodeId>& get_neighbors() const { return neighbors_; }
  // Returns whether two other nodes monitor each other.
  [[nodiscard]] bool are_neighbors(NodeId first, NodeId second) const;
  [[nodiscard]] bool has_exited(NodeId node) const;
  // Returns whether `node` is asked to observe the suspects.
  [[nodiscard]] bool is_observer(NodeId node) const;
  [[nodiscard]] std::vector<NodeId> list_monitored_nodes() const;
  // Returns the nodes that this one has lost, whatever other observers say. A node that it monitors
  // only for another's sake is not listed, or suspicions would spread through the whole cluster.
  [[nodiscard]] std::vector<NodeId> list_suspects() const;
  // May include the last controller, which the caller must not evict.
  [[nodiscard]] std::vector<Eviction> list_evictions() const;

 private:
  struct Peer {
    PeakDelay round_trip;
    uint64_t incarnation = 0;
    bool is_neighbor = false;
    Timestamp monitoring_end{};  // For a peer that is not a neighbor.
    Timestamp suspicion_end{};   // From then on, it is monitored only for other nodes.
    Timestamp progress_time{};   // In the future while the peer may still be starting.
    Timestamp congestion_end{};  // Silence until then is no evidence of a failure.
    bool is_refused = false;
    bool has_replied = false;
    HeartbeatReply reply;
    // The current series of shard reports.
    std::optional<Timestamp> first_report_time;
    Timestamp last_report_time{};
  };

  // What the responsive peers say about a suspect.
  struct Observations {
    uint32_t responsive_count = 0;
    uint32_t failed_count = 0;        // For observers in other failure domains than this node's.
    bool has_failed_locally = false;  // For one in this node's.
  };

  void update_timeout();
  Peer* observe_node(NodeId id, Duration period);
  Peer* monitor_node(NodeId id, Duration period);
  Peer* monitor_node(NodeId id);
  void monitor_domains_of_late_neighbors();
  [[nodiscard]] size_t get_side_count() const;
  [[nodiscard]] Duration get_silence(const Peer& peer) const {
    return now_ - std::max(peer.progress_time, peer.congestion_end);
  }
  [[nodiscard]] bool has_failed(const Peer& peer, Duration timeout) const;
  [[nodiscard]] bool has_answered_within(const Peer& peer, Duration period) const;
  [[nodiscard]] bool is_responsive(const Peer& peer) const;
  static bool is_link_in_use(const Peer& peer) {
    return peer.is_neighbor || peer.first_report_time;
  }
  [[nodiscard]] bool is_suspect(const Peer& peer) const;
  [[nodiscard]] Observations count_observations(NodeId node) const;
  // Returns the silence after which the link to a node that others hear counts as broken.
  [[nodiscard]] Duration get_link_timeout() const;
  // `duration` is how long the link that causes `eviction` has been silent or stalled.
  [[nodiscard]] bool is_postponed_by_repair(const Eviction& eviction, Duration duration) const;
  [[nodiscard]] bool is_spared_for_only_copy(NodeId node, const Peer& peer) const;
  void add_rest_of_failed_domains(std::vector<Eviction>& evictions) const;
  [[nodiscard]] bool is_in_minority(std::span<const NodeId> suspects) const;
  [[nodiscard]] bool is_domain_failing(NodeId node, std::span<const Eviction> evictions) const;
  [[nodiscard]] Eviction make_eviction(NodeId node, NodeId peer, std::string_view reason) const;
  [[nodiscard]] bool is_eviction_due(std::span<const Eviction> evictions) const;
  [[nodiscard]] size_t get_ring_distance(NodeId node) const;
  [[nodiscard]] int get_eviction_cost(NodeId node) const;
  [[nodiscard]] bool is_exhausted(NodeId node) const;
  [[nodiscard]] std::optional<Eviction> choose_exhausted_end(NodeId node) const;
  [[nodiscard]] Eviction choose_link_eviction(NodeId node) const;
  [[nodiscard]] std::optional<Eviction> choose_stall_eviction(NodeId node, const Peer& peer) const;

  const ControlOptions& options_;
  MapPointer map_;
  NodeId self_ = 0;
  Timestamp now_{};
  std::optional<Timestamp> startup_end_;
  bool is_cluster_stopped_ = false;
  bool is_exhausted_ = false;
  bool has_live_neighbor_ = true;
  Duration timeout_{};
  std::vector<NodeId> ring_;  // The other nodes that are up, in hash order, from this one on.
  std::vector<NodeId> neighbors_;
  std::map<NodeId, Peer> peers_;
  LinkHistory history_;
  PeakDelay ended_silence_;  // The intervals between two replies of any one peer.
};

}  // namespace symblock
