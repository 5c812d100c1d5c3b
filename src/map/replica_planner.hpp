// Chooses pool shards by the number of replicas that they hold.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "map/map_editor.hpp"

namespace symblock {

// Valid until a node entry is edited.
class ReplicaPlanner {
 public:
  explicit ReplicaPlanner(MapEditor& editor);

  // A base slice without replicas has no data to copy, so its new replicas are in sync at once.
  void add_missing_replicas(size_t base_index);
  // A move adds a third replica. drop_surplus_replicas completes it.
  void start_moves();
  void drop_surplus_replicas(BaseSlice& base);

 private:
  struct ShardLoad {
    const Node* node = nullptr;
    int64_t count = 0;
  };

  [[nodiscard]] const BaseSlice& get_base(size_t index) const { return *map_.base_slices[index]; }
  ShardLoad& get_load(ShardId shard) { return loads_.at(shard); }
  void add_load(const BaseSlice& base, int64_t change);
  [[nodiscard]] std::optional<ShardId> choose_shard(size_t base_index) const;
  // Returns the shard of the in-sync replica that a move should drop.
  ShardId choose_source(const BaseSlice& base);
  bool start_move(size_t base_index);
  void add_replica(size_t base_index, ShardId shard, ReplicaState state);

  MapEditor& editor_;
  const ClusterMap& map_;
  std::map<ShardId, ShardLoad> loads_;  // Of every pool shard that is up.
  std::optional<int64_t> min_count_;    // Before the first move.
};

}  // namespace symblock
