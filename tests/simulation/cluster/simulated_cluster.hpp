// A whole cluster of the product's cores in one world, with the operations of its operator. Every
// method that waits runs the world, and throws SimulationFailure at a timeout or a broken promise.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "map/map_health.hpp"
#include "simulation/cluster/simulated_host.hpp"
#include "simulation/cluster/simulated_node.hpp"
#include "simulation/cluster/tracing.hpp"

namespace symblock::simulation {

// One volume's part of a group snapshot.
struct SnapshotHandle {
  Volume volume;
  std::string name;
  SnapshotId id = 0;
  MapVersion cut_version = 0;
  history::WriteId history_id = 0;

  [[nodiscard]] AdminRequest make_command(AdminOperation operation) const;
  [[nodiscard]] AdminRequest make_clone_command(const std::string& clone_name) const;
  [[nodiscard]] RequestPointer make_request(RequestType type, uint64_t offset,
                                            uint64_t length) const;
};

class SimulatedCluster {
 public:
  explicit SimulatedCluster(const ClusterOptions& options, TraceLevel trace_level = {});

  Environment& get_environment() { return environment_; }
  World& get_world() { return environment_.world; }
  Network& get_network() { return environment_.world.get_network(); }
  PromiseChecker& get_checker() { return checker_; }
  // The controllers, then the pool nodes.
  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  std::deque<SimulatedHost>& get_hosts() { return hosts_; }
  SimulatedNode& get_node(std::string_view name);
  SimulatedNode& get_node(ShardId shard) {
    return get_node(get_map()->find_node(shard.node)->name);
  }
  // Call it before start_all.
  FrameTap& get_frame_tap();
  // The newest version that the database has ever committed.
  [[nodiscard]] MapPointer get_map() const { return checker_.get_map(); }

  // Calls `observer` with the previous and the new map at each later commit.
  using MapObserver = std::function<void(const ClusterMap&, const ClusterMap&)>;
  void set_map_observer(MapObserver observer) { map_observer_ = std::move(observer); }

  // Starts the nodes and hosts that are not running.
  void start_all();
  // Cuts the power of every node on the machine `host`.
  void cut_power(const std::string& host);

  void run_for(Duration duration);
  // Returns false at the timeout.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  void wait_until(std::string_view description, const std::function<bool()>& condition);
  // As wait_until for an expensive condition, which it tests once per millisecond.
  void poll_until(std::string_view description, const std::function<bool()>& condition);
  // Whether every node is admitted and every slice has all its copies. Ignores lost volumes.
  [[nodiscard]] bool is_redundant() const;
  void wait_for_redundancy();
  // Also waits until the map has not changed for several failure timeouts.
  // With `has_workload`, dirty marks and policies may continue to change.
  void wait_for_quiescence(bool has_workload = true);
  void wait_for_hosts();
  // Waits for the requests that are pending now, unless their hosts are killed or `is_awaited`
  // becomes false.
  void wait_for_requests(const std::function<bool(const HostRequest&)>& is_awaited = nullptr);
  void wait_for_destage();
  // Returns once every shard of the pool node has verified and repaired its blocks.
  void scrub_node(SimulatedNode& node);

  // The operator's host is never faulty.
  void submit_admin_request(AdminRequest request, AdminClient::Callback callback);
  // Throws if the request fails.
  AdminReply run_admin_request(const AdminRequest& request);
  Volume create_volume(const std::string& name, uint64_t size, WritePolicy policy);
  // Waits until `host` can use `volume`.
  void open_volume(SimulatedHost& host, const Volume& volume);
  void refresh_host_maps();

  // Reads every block that has been written. No range of the volume may be lost.
  void read_back(const Volume& volume);
  void accept_loss(const Volume& volume);
  // Accepts the volume's loss, and reads what has survived.
  void restore_volume(const Volume& volume);
  // Throws unless the history keeps the promises.
  void check_history();

  // `name` is unique in the cluster. `callback` gets the snapshots that exist at the reply.
  using SnapshotCallback = std::function<void(const std::vector<SnapshotHandle>&)>;
  void submit_snapshot_creation(const std::vector<Volume>& volumes, const std::string& name,
                                SnapshotCallback callback);
  SnapshotHandle create_snapshot(const Volume& volume);
  void delete_snapshot(const SnapshotHandle& snapshot);
  // Whether the snapshot is durable in the map of `host`. Otherwise that may fetch the map.
  bool open_snapshot(SimulatedHost& host, const SnapshotHandle& snapshot) const;
  // Reads every block that has been written to the volume, if `host` can open the snapshot.
  void submit_snapshot_reads(SimulatedHost& host, const SnapshotHandle& snapshot) const;
  // Makes the snapshot durable, and waits for those reads.
  void read_back(const SnapshotHandle& snapshot);
  void wait_for_snapshot_space();
  // Returns the closed snapshots that schedules have taken.
  [[nodiscard]] std::vector<SnapshotHandle> list_scheduled_snapshots() const;
  // Returns the first block and the block count of requests that cover every written block.
  [[nodiscard]] std::vector<std::pair<uint64_t, uint64_t>> list_written_ranges(
      VolumeId volume_id) const;

  // Makes the snapshot durable first.
  Volume create_clone(const SnapshotHandle& snapshot);
  // Also deletes its snapshots.
  void purge_volume(const Volume& volume);
  // Of all replicas, as in StoredBlockCounts.
  [[nodiscard]] std::map<VolumeId, uint64_t> count_stored_blocks() const;
  void wait_for_purged_space();

 private:
  void add_node(NodeRole role, uint32_t index);
  void handle_commit(MapHead head, ByteSpan delta);
  void throw_if_failed() const;
  [[noreturn]] void throw_timeout(std::string_view description);

  Environment environment_;
  LogCapture log_capture_;
  std::optional<FrameTap> frame_tap_;
  MapStore committed_maps_;
  MapObserver map_observer_;
  PromiseChecker checker_;
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedHost> hosts_;
  SimulatedHost operator_host_;
  // The names of the nodes whose removal was ever requested with accept_data_loss.
  std::set<std::string> accepted_loss_nodes_;
};

}  // namespace symblock::simulation
