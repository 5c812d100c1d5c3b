// The estimated load of every shard, once the moves in progress have ended.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "balancer/load_model.hpp"
#include "balancer/slice_layout.hpp"

namespace symblock {

// Indexes of LoadVector.
inline constexpr size_t kOperations = 0;
inline constexpr size_t kWork = 1;
// In shares.
using LoadVector = std::array<double, 2>;

// A Placement as indexes into SliceLayout::get_shards.
struct ShardPair {
  size_t home = 0;
  size_t mirror = 0;

  friend bool operator==(const ShardPair&, const ShardPair&) = default;
};

struct ShardLoad {
  LoadVector excess{};         // The load minus the shard's share, which is 0 if it is draining.
  LoadVector deviation{};      // The standard deviation of the estimate.
  double key_share = 0;        // The keys of its homes and mirrors, over the mean.
  double unmirrored_load = 0;  // The operations plus the work of its homes that await a mirror.
  size_t controller_index = 0;
  uint32_t move_count = 0;  // Those in progress that involve the shard, and those of this plan.
  bool is_draining = false;
  bool is_bottleneck = false;  // Any number of its slices may move at once.
  // Has a slice that is about to be split, or whose pieces have no estimates yet.
  bool is_awaiting_split = false;
};

// A slice with a mirror that no move or copy is changing.
struct MovableSlice {
  RoutingKey first_key = 0;
  ShardPair shards;
  LoadVector home_load{};
  double mirror_work = 0;
  double key_share = 0;   // What one copy adds to ShardLoad::key_share.
  float operations = 0;   // Per second.
  bool is_piece = false;  // Its base slice is split.
  bool is_heavy = false;  // A piece, or so busy that it moves before the others.
  // Moved by this plan, or a cold piece, which stays where its merge needs it.
  bool is_pinned = false;
};

struct LoadChange {
  size_t index = 0;
  LoadVector load{};
  double heavy_operations = 0;
};

// Has each shard index at most once.
using LoadChanges = boost::container::small_vector<LoadChange, 4>;

// Adds the effects of moving `slice` to `target`.
void add_move_changes(LoadChanges& changes, const MovableSlice& slice, ShardPair target);
LoadChanges list_changes(const MovableSlice& slice, ShardPair target);

// Returns the shards that are the home of several shares in pieces of split slices. Hosts wait for
// such a shard, which distorts all other loads, so the balancer relieves it before anything else
// (journal/hot-spot-at-scale.md).
std::set<ShardId> list_bottlenecks(const ClusterMap& map, const LoadModel& model);

class LoadTable {
 public:
  LoadTable(const SliceLayout& layout, const LoadModel& model);

  [[nodiscard]] const SliceLayout& get_layout() const { return layout_; }
  [[nodiscard]] const ShardLoad& get_shard(size_t index) const { return shards_[index]; }
  // In key order.
  [[nodiscard]] std::vector<MovableSlice>& get_slices() { return slices_; }
  // Whether a slice without a mirror is being copied.
  [[nodiscard]] bool is_repairing() const { return is_repairing_; }
  // The shards that are not draining, as (load, index), the least loaded first.
  [[nodiscard]] const std::set<std::pair<double, size_t>>& get_ranks() const { return ranks_; }
  // Returns the busiest controller's load over the mean.
  [[nodiscard]] LoadVector get_imbalance() const;
  [[nodiscard]] Placement get_placement(ShardPair shards) const;

  // The imbalance is the sum of the squared excesses of all shards and all controllers, plus a
  // penalty for overloaded controllers. Returns how much `changes` would lower it.
  [[nodiscard]] double compute_gain(const LoadChanges& changes) const;
  // Returns the gain that `changes` would have if each shard's estimate were off, in their favor,
  // by `margin` plus `noise_factor` standard deviations.
  [[nodiscard]] double compute_false_gain(const LoadChanges& changes, double margin,
                                          double noise_factor) const;
  // Returns the keys that two shards have in common, over the mean of all pairs of partners.
  [[nodiscard]] double get_pair_key_share(ShardPair shards) const;
  // Returns how much a move to another pair would lower the sum of the pairs' squared key shares.
  // With equal pairs, the partners of a failed shard take over equal parts.
  [[nodiscard]] double compute_pair_gain(const MovableSlice& slice, ShardPair target) const;
  // Pins all slices but the pieces whose home is one of `bottlenecks`, unless that set is empty.
  void focus_on_bottlenecks(const std::set<ShardId>& bottlenecks);
  void move_slice(MovableSlice& slice, ShardPair target);

 private:
  struct ControllerLoad {
    LoadVector excess{};  // The sum over its shards.
    double shard_count = 0;
    double heavy_operations = 0;  // Of the heavy slices whose home it is.
  };

  void add_slices(const LoadModel& model, const Load& idle_load, const LoadVector& scale,
                  double serving_count);
  void add_load(const LoadChange& change);
  void add_keys(ShardPair shards, double key_share);
  [[nodiscard]] std::pair<double, size_t> get_rank(size_t index) const;

  const SliceLayout& layout_;
  std::vector<ShardLoad> shards_;
  std::vector<ControllerLoad> controllers_;
  std::vector<MovableSlice> slices_;
  std::set<std::pair<double, size_t>> ranks_;
  std::map<std::pair<size_t, size_t>, double> pair_key_shares_;  // The lower index is first.
  double partner_count_ = 0;  // The mean of the shards that are not draining.
  bool is_repairing_ = false;
};

}  // namespace symblock
