// Chooses pool shards by their replicas per capacity.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "map/map_editor.hpp"

namespace symblock {

// Returns an upper bound of the replicas that balancing leaves on a shard of `node`, once every
// pool node is up and only an administrator's drains are left.
double estimate_balanced_replica_count(const ClusterMap& map, const Node& node);

// Valid until a node entry is edited.
class ReplicaPlanner {
 public:
  explicit ReplicaPlanner(MapEditor& editor);

  // A base slice without replicas has no data to copy, so its new replicas are in sync at once.
  void add_missing_replicas(size_t base_index, bool may_use_draining_node = false);
  // Leaves a fully redundant base slice with the target's number of replicas.
  void drop_excess_replicas(size_t base_index);
  // A move adds a further replica. make_caught_up_transition completes it. First reassigns the
  // unfinished copies of shards that are draining or overloaded.
  void start_moves();
  // Returns the shard of the in-sync replica that a move should drop.
  ShardId choose_source(const BaseSlice& base);

 private:
  struct ShardLoad {
    const Node* node = nullptr;
    double weight = 1;
    int64_t count = 0;

    [[nodiscard]] double get_utilization(int64_t count_change) const {
      return static_cast<double>(count + count_change) / weight;
    }
  };

  [[nodiscard]] const BaseSlice& get_base(size_t index) const { return *map_.base_slices[index]; }
  ShardLoad& get_load(ShardId shard) { return loads_.at(shard); }
  // The shard may be in the failure domain of `source`, the node that the replica moves from.
  // Without `source`, it is on a draining node if no other is eligible.
  [[nodiscard]] std::optional<ShardId> choose_shard(size_t base_index,
                                                    const Node* source = nullptr) const;
  // Returns a shard for a replica of `source`, if `source` is draining or fuller than that shard.
  std::optional<ShardId> choose_better_shard(size_t base_index, const ShardLoad& source);
  void reassign_copy(size_t base_index);
  bool start_move(size_t base_index);
  void add_replica(size_t base_index, ShardId shard, ReplicaState state);

  MapEditor& editor_;
  const ClusterMap& map_;
  std::map<ShardId, ShardLoad> loads_;     // Of every pool shard that is up.
  std::optional<double> min_utilization_;  // With one more replica, before the first move.
};

}  // namespace symblock
