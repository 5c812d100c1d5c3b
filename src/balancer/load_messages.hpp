// What controllers report of their load, and what the balancer reports to administrators. Encoded
// with base/serialization.hpp. All loads are per second.
#pragma once

#include <cstdint>
#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

// The unit of work is the cost of a 4 KiB read at its home.
struct Load {
  float operations = 0;
  float home_work = 0;
  float mirror_work = 0;

  Load& operator+=(const Load& other) { return *this = *this + other; }
  friend Load operator+(const Load& left, const Load& right) {
    return {left.operations + right.operations, left.home_work + right.home_work,
            left.mirror_work + right.mirror_work};
  }
  friend Load operator-(const Load& left, const Load& right) { return left + right * -1; }
  friend Load operator*(const Load& load, double factor) {
    const auto scale = static_cast<float>(factor);
    return {load.operations * scale, load.home_work * scale, load.mirror_work * scale};
  }
};

struct LoadQuery {
  // The report has the requests of each slice with at least these operations or this home_work.
  Load hot_threshold;
  uint32_t max_client_sample_count = 0;  // Bounds the report's volumes and sessions.
  bool is_from_standby = false;          // Repeats the report that the planner got last.
  // A shard with this many operations in one base slice reports without waiting for the next query.
  float flood_rate = 0;
  // A home cannot measure the demand for a slice whose hosts have a backlog, and assumes this one.
  float assumed_flood_demand = 0;
};

// The requests that start at one block and have one length.
struct RangeLoad {
  RoutingKey key = 0;
  uint32_t block_count = 0;  // Up to the end of the extent.
  float operations = 0;
  float work = 0;        // At the home.
  float write_work = 0;  // The part of `work` that writes cause.
  VolumeId volume_id = 0;
  uint64_t block_index = 0;
};

struct SliceLoad {
  RoutingKey first_key = 0;
  RoutingKey last_key = 0;
  Load load;
  std::vector<RangeLoad> ranges;  // Ordered by key. Empty unless the slice is hot.
};

// Of a volume or a session.
struct ClientLoad {
  uint64_t id = 0;
  float operations = 0;
  float bytes = 0;
  // Only for a volume.
  float replies = 0;
  float reply_seconds = 0;         // The sum of their latencies.
  float throttled_operations = 0;  // Those with kIoWasThrottled. Also for a session.

  [[nodiscard]] float get_mean_latency() const { return replies > 0 ? reply_seconds / replies : 0; }
  [[nodiscard]] float get_throttled_fraction() const {
    return operations > 0 ? throttled_operations / operations : 0;
  }
  // Adds `factor` times the rates of `other`.
  void add_scaled(const ClientLoad& other, float factor) {
    operations += factor * other.operations;
    bytes += factor * other.bytes;
    replies += factor * other.replies;
    reply_seconds += factor * other.reply_seconds;
    throttled_operations += factor * other.throttled_operations;
  }
};

struct LoadReport {
  NodeId node = 0;
  std::vector<SliceLoad> slices;       // Those that had requests.
  std::vector<float> forwarding_work;  // By shard index.
  std::vector<ClientLoad> volumes;
  std::vector<ClientLoad> sessions;
  float combined_operations = 0;  // Of its slices, but answered by other shards.
};

enum class DecisionKind : uint8_t { kSwap, kMove, kSplit, kMerge };
enum class DecisionReason : uint8_t {
  kOperations,
  kWork,
  kDraining,
  kHotSlice,
  kColdSlices,
  kNotPartners
};

struct Decision {
  DecisionKind kind{};
  DecisionReason reason{};
  RoutingKey first_key = 0;
  Placement source;
  Placement target;
  float operations = 0;      // Of the slice.
  uint32_t slice_count = 0;  // That a split creates or a merge joins.
  // For kOperations and kWork: the shard that was furthest from its share. For kDraining: a
  // draining shard.
  ShardId shard;
  float share = 0;         // The load of that shard, or of a hot slice, over a shard's mean.
  MapVersion version = 0;  // Set once the decision is committed, like the age.
  float age_seconds = 0;
};

// Blocks whose requests keep their home above a controller's mean, wherever they are placed.
struct HotBlock {
  VolumeId volume_id = 0;
  uint64_t block_index = 0;
  float operations = 0;
  float share = 0;  // Over a controller's mean.
  uint64_t block_count = 1;
};

struct BalancerStatus {
  // The busiest controller over the mean, as estimated.
  float operations_ratio = 0;
  float work_ratio = 0;
  // Since this controller's process started.
  uint64_t swap_count = 0;
  uint64_t move_count = 0;
  uint64_t split_count = 0;
  uint64_t merge_count = 0;
  std::vector<Decision> decisions;  // Newest first.
  std::vector<HotBlock> hot_blocks;
  std::vector<SliceLoad> slices;  // The busiest first.
  // Those with the most operations, bytes or latency, and the throttled ones. A host is named by
  // one of its sessions.
  std::vector<ClientLoad> volumes;
  std::vector<ClientLoad> hosts;
};

}  // namespace symblock
