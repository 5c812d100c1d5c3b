// What the pool shards' reports (PoolUsage) say about the replicas' sizes and the pool's capacity.
#pragma once

#include <cstdint>
#include <map>

#include "map/map_editor.hpp"

namespace symblock {

// Each is a share of a shard's capacity. A copy stops at the first if the data that it replaces
// still exists, so that hosts can keep allocating, and otherwise at the second.
inline constexpr int64_t kReplacementLimitPercent = 95;
inline constexpr int64_t kRebuildLimitPercent = 105;
// Plans stay this far below those limits, because the reports are rounded.
inline constexpr int64_t kPlanningMarginPercent = 2;
// A report lists each replica that has at least this fraction of the shard's capacity.
inline constexpr uint64_t kLargeReplicaDivisor = 64;

// Whether `copy` is a move's target, or the replacement of a replica that may return.
bool is_replacing_existing_replica(const ClusterMap& map, const BaseSlice& base,
                                   const PoolReplica& copy);
int64_t get_copy_limit_percent(const ClusterMap& map, const BaseSlice& base,
                               const PoolReplica& copy);

// Whether the base slice takes writes without any of its partial replicas, and lacks redundancy.
bool is_replacement_optional(const ClusterMap& map, const BaseSlice& base);

// Returns the shard's report, or that of an empty shard.
PoolUsage get_shard_usage(const Node& node, uint32_t shard_index);
uint64_t get_replica_bytes(const PoolUsage& usage, uint32_t base_index);
Transition make_usage_transition(ShardId shard, PoolUsage usage);

// What a shard will hold once its copies are complete.
struct ShardSpace {
  const Node* node = nullptr;
  PoolUsage usage;
  int64_t replica_count = 0;
  int64_t bytes = 0;
  int64_t rebuilt_bytes = 0;  // In the unfinished copies of base slices that lack redundancy.
  int64_t rebuild_limit_percent = kRebuildLimitPercent;  // The lowest of those copies.

  // Returns the space below `percent` of the capacity, or 0.
  [[nodiscard]] int64_t get_free_bytes(int64_t percent) const;
  // Returns by how much `bytes` and `added_bytes` exceed `percent` of the capacity, or 0.
  [[nodiscard]] int64_t get_excess_bytes(int64_t percent, int64_t added_bytes = 0) const;
};

// Valid until a node entry is edited.
class SpaceForecast {
 public:
  explicit SpaceForecast(const ClusterMap& map);

  // Has every pool shard that is up.
  [[nodiscard]] const std::map<ShardId, ShardSpace>& get_shards() const { return shards_; }
  [[nodiscard]] const ShardSpace& get_shard(ShardId shard) const { return shards_.at(shard); }
  // Returns the size of a complete replica.
  [[nodiscard]] int64_t estimate_replica_bytes(size_t base_index) const;
  // Whether a further replica of the base slice could be completed on `shard`.
  [[nodiscard]] bool can_hold_replica(ShardId shard, size_t base_index) const;
  // Returns the space that the rebuilds lack on their shards, and that of the optional replacements
  // that no shard can hold.
  [[nodiscard]] uint64_t count_blocked_bytes() const;

  // `count` is 1 for a new replica, and -1 for a dropped one.
  void add_replicas(ShardId shard, size_t base_index, int64_t count);

 private:
  const ClusterMap& map_;
  std::map<ShardId, ShardSpace> shards_;
  bool has_reports_ = false;
};

// Returns how much of `capacity_bytes` is left beside the index pages that further data may need.
// Both sizes count one replica, and `shard_count` is that of the whole pool.
uint64_t subtract_index_pages(const ClusterMap& map, uint64_t capacity_bytes, uint64_t used_bytes,
                              uint64_t shard_count);
// Counts the failure domains of the nodes that estimate_usable_bytes counts.
size_t count_pool_domains(const ClusterMap& map);
// Returns the replicas of a block in `domain_count` failure domains, which may be below the target.
uint32_t count_storable_replicas(const ClusterMap& map, size_t domain_count);
// Whether estimate_usable_bytes keeps space for a rebuild.
bool reserves_rebuild_space(const ClusterMap& map);
// Returns the data that the pool can rebuild after any failure domain has failed, or with two
// domains, after a machine or a node of one has. Where no write could wait for a rebuild, it is all
// that fits. Nodes that are down count, and those that an administrator has drained do not.
uint64_t estimate_usable_bytes(const ClusterMap& map);

}  // namespace symblock
