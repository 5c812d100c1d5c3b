// The state that the parts of a control loop share.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "control/control_loop.hpp"
#include "control/cut_limiter.hpp"
#include "control/map_proposer.hpp"
#include "control/open_volume_table.hpp"
#include "wire/messenger.hpp"

namespace symblock {

struct OutgoingChannel {
  ChannelId id = 0;
  NodeId node = 0;
  uint64_t incarnation = 0;  // The one that the map named when the channel was opened.
};

// Of the disk that holds data_dir.
struct DiskState {
  Duration wait_time{};  // The longest current wait.
  // From a wait of disk_timeout until no wait has reached half of that for disk_timeout.
  bool is_stalled = false;
};

class ControlContext {
 public:
  ControlContext(Reactor& reactor, MapStore& store, MapDatabase& database, Node node,
                 std::span<const ShardMetrics> metrics, const ControlOptions& options,
                 ControlHooks hooks, MessageHandler& handler);

  // Advances the running time and samples the shards' progress.
  void handle_tick();
  // Counts only the time in which the loop ran, so that a pause of this process expires nothing.
  [[nodiscard]] Timestamp get_running_time() const { return running_time_; }
  // Returns how long the slowest shard has made no progress. A long batch counts as progress for a
  // limited time.
  [[nodiscard]] Duration get_shard_stall() const;

  // The adopted map. Null at first.
  [[nodiscard]] const MapPointer& get_map() const { return messenger.get_map(); }
  // Returns this process's node ID if `map` lists it as up, and otherwise 0.
  [[nodiscard]] NodeId get_admitted_id(const ClusterMap& map) const;
  // Returns the controller with the lowest ID that is up, or 0. One that is drained as slow is the
  // last choice. With the planner as `excluded_id`, this is its successor.
  [[nodiscard]] NodeId get_planner_id(NodeId excluded_id = 0) const;
  [[nodiscard]] bool is_planner() const;
  // Whether this node is up, and another one is the planner and is neither stalled nor silent.
  [[nodiscard]] bool can_rely_on_planner() const;
  void record_planner_state(bool is_stalled);

  // Returns the outgoing channel to a node of the adopted map, and connects if there is none.
  Channel& get_channel(NodeId id);
  Channel* find_channel(NodeId id);
  // The node is 0 unless `channel` was the outgoing channel to one.
  OutgoingChannel remove_channel(const Channel& channel);

  Reactor& reactor;
  MapStore& store;
  Node node;
  NodeStorage storage;
  const std::span<const ShardMetrics> metrics;
  const ControlOptions options;
  const ControlHooks hooks;
  DiskState disk;               // Written by DiskWatchdog.
  std::set<NodeId> slow_nodes;  // Written by the planner's SlowNodeMonitor.
  // The current silence that evicts a mirror for which a shard waits. Written by PeerMonitor.
  Duration pause_timeout{};
  // A mirror latency that many controllers have recently seen. The planner's SlowNodeMonitor
  // computes it, and its requests for load reports distribute it.
  Duration common_peak_latency{};
  Counter damaged_frame_count;
  Messenger messenger;
  MapProposer proposer;
  OpenVolumeTable open_volumes;
  CutLimiter cut_limiter;  // Written by SnapshotPlanner.

 private:
  struct ShardProgress {
    uint64_t count = 0;
    Timestamp change_time{};
    Duration cpu_time{};
    Duration busy_period{};  // From change_time until the thread was last seen running.
  };

  Timestamp tick_time_;
  Timestamp running_time_{};
  Timestamp planner_expiry_time_{};
  std::vector<ShardProgress> shard_progress_;
  std::map<NodeId, OutgoingChannel> channels_;
};

}  // namespace symblock
