// Simulated pool nodes of one shard each, with a map that the test edits directly.
#pragma once

#include <deque>
#include <optional>

#include "block/storage_limits.hpp"
#include "map/pool_placement.hpp"
#include "pool/pool_shard.hpp"
#include "simulation/engine/disk.hpp"
#include "simulation/engine/network.hpp"

namespace symblock {

inline constexpr uint64_t kTestClusterId = 7;

struct PoolClusterOptions {
  uint64_t seed = 1;
  size_t node_count = 2;
  uint32_t base_slice_count = 2;
  uint64_t capacity = kMinPoolShardCapacity;
  PoolOptions pool{.failure_timeout = std::chrono::milliseconds(50), .index_cache_bytes = 0};
  bool reports_capacity = false;  // Otherwise placement ignores the replicas' sizes.
};

// Applies `transition` to the newest map of `store`.
Result<void> commit_transition(MapStore& store, const Transition& transition);

class PoolCluster final : public ControlPort {
 public:
  struct PoolNode {
    std::string name;
    simulation::Disk disk;
    std::optional<Error> open_error;
    MapPointer saved_map;  // If not null, each process has this map until it learns a newer one.
    std::unique_ptr<simulation::Process> process;
    std::unique_ptr<MapStore> store;
    std::unique_ptr<ShardMetrics> metrics;
    std::unique_ptr<PoolShard> shard;
  };

  // Starts the nodes and places the replicas.
  explicit PoolCluster(const PoolClusterOptions& options = {});
  ~PoolCluster() override;

  simulation::World& get_world() { return world_; }
  MapStore& get_store() { return store_; }
  [[nodiscard]] MapPointer get_map() const { return store_.get_map(); }
  PoolNode& get_node(NodeId id) { return nodes_.at(id - 1); }
  [[nodiscard]] size_t get_node_count() const { return nodes_.size(); }

  // The nodes learn of the change a little later.
  Result<void> change_map(const Transition& transition);
  void propose(Transition transition) override;
  // Proposals wait until this is called with false.
  void set_proposals_held(bool is_held);
  void report_unresponsive(NodeId /*node*/) override {}

  // Admits the node once it has opened its disk, or sets its open_error.
  void start_node(NodeId id);
  void kill_node(NodeId id);
  void cut_power(NodeId id);
  void evict(NodeId id);
  // Admits the running process again.
  void readmit(NodeId id);
  // Returns what the node's disk would hold after a power loss now.
  simulation::Disk copy_disk(NodeId id);

  // Whether every base slice has two replicas, both in sync and running.
  [[nodiscard]] bool is_healthy() const;
  [[nodiscard]] bool wait_until_healthy();

 private:
  void admit(const Node& node);

  PoolClusterOptions options_;
  simulation::World world_;
  MapStore store_;
  std::deque<PoolNode> nodes_;
  std::map<NodeId, uint64_t> incarnations_;  // Of the running processes.
  bool are_proposals_held_ = false;
  std::vector<Transition> held_proposals_;
  bool is_planning_ = false;
};

}  // namespace symblock
