// Chooses pool shards by their replicas per capacity, among those that have the space.
#pragma once

#include <cmath>
#include <cstdint>
#include <map>
#include <optional>

#include "map/map_editor.hpp"
#include "map/pool_space.hpp"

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
  // Drops the replicas of a fully redundant base slice that are not in sync. If one that is in sync
  // must go too, lists that last (can_confirm_drop).
  void choose_excess_replica(size_t base_index);
  // A move adds a further replica. make_caught_up_transition completes it. First reassigns the
  // unfinished copies of shards that are draining, overloaded or too full.
  void start_moves();
  // Returns the shard of the in-sync replica that a move should drop.
  ShardId choose_source(const BaseSlice& base);

 private:
  struct ShardLoad {
    const ShardSpace& space;
    const Node& node;
    double weight = 1;
    // The sources of moves. Their space becomes free only at the end of the move.
    int64_t departing_count = 0;
    int64_t departing_bytes = 0;

    [[nodiscard]] double get_utilization(int64_t count_change) const {
      return static_cast<double>(space.replica_count - departing_count + count_change) / weight;
    }
  };

  // Over all possible targets, before the first move.
  struct TargetBounds {
    double min_utilization = HUGE_VAL;  // With one more replica.
    int64_t max_free_bytes = 0;
  };

  static bool is_move_obsolete(const ShardLoad& source, const ShardLoad& target);

  [[nodiscard]] const BaseSlice& get_base(size_t index) const { return *map_.base_slices[index]; }
  ShardLoad& get_load(ShardId shard) { return loads_.at(shard); }
  const TargetBounds& get_target_bounds(int64_t limit_percent);
  // Prefers a shard that stays within `limit_percent` of its capacity. It may be in the failure
  // domain of `source`, the node that the replica moves from. Without `source`, it is on a draining
  // node if no other is eligible.
  [[nodiscard]] std::optional<ShardId> choose_shard(size_t base_index, int64_t limit_percent,
                                                    const Node* source = nullptr) const;
  // Returns a shard for a replica of `source`, if `source` is draining. Otherwise the replica must
  // fit, and `source` must lack space or have more replicas than that shard.
  std::optional<ShardId> choose_better_shard(size_t base_index, const ShardLoad& source,
                                             bool lacks_space, int64_t limit_percent);
  void reassign_copies(size_t base_index);
  void reassign_copy(size_t base_index, const PoolReplica& copy);
  bool start_move(size_t base_index);
  void add_departures(ShardId source, size_t base_index, int64_t count);
  void add_replica(size_t base_index, ShardId shard, ReplicaState state);

  MapEditor& editor_;
  const ClusterMap& map_;
  SpaceForecast space_;
  std::map<ShardId, ShardLoad> loads_;             // Of every pool shard that is up.
  std::map<int64_t, TargetBounds> target_bounds_;  // By limit_percent.
  // By base index, for the moves in progress. Counting a departure can change choose_source.
  std::map<size_t, ShardId> move_sources_;
};

}  // namespace symblock
