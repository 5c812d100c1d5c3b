// Estimates each slice's load, and the error of that estimate, from rounds of load reports. The
// estimates belong to key ranges, so they stay valid when slices move.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "balancer/balancer_options.hpp"
#include "balancer/load_messages.hpp"
#include "balancer/speed_model.hpp"

namespace symblock {

struct SliceEstimate {
  RoutingKey first_key = 0;
  RoutingKey last_key = 0;
  Load mean;
  Load mean_variance;
  Load latest;
  Load round_variance;
  std::vector<RangeLoad> ranges;  // Of the latest round, if it was hot.
  uint32_t round_count = 0;
  uint32_t hot_round_count = 0;   // Since neither the latest round nor the mean was hot.
  uint32_t cold_round_count = 0;  // Consecutive, up to the latest round.
};

// A model without any round describes an idle cluster.
class LoadModel {
 public:
  explicit LoadModel(const BalancerOptions& options = {}) : options_(options) {}

  // A slice whose home is missing from `reports` keeps its estimate.
  void add_round(const ClusterMap& map, std::span<const LoadReport> reports);

  // Returns null for a slice that was not the start of one in the latest round. After a split, the
  // first piece has its parent's estimate, with another last_key.
  [[nodiscard]] const SliceEstimate* find_estimate(const Slice& slice) const;
  // Whether the slice is likely to be split within a few rounds, so that moves should wait for it.
  [[nodiscard]] bool is_split_expected(const SliceEstimate& estimate) const;
  [[nodiscard]] bool is_any_split_expected() const;
  [[nodiscard]] float get_forwarding_work(ShardId shard) const;
  // Returns `load` in shares of the latest round, by operations or by work, whichever is more.
  [[nodiscard]] double count_shares(const Load& load) const;
  [[nodiscard]] Load get_hot_threshold() const;
  [[nodiscard]] float get_flood_rate() const;
  [[nodiscard]] std::vector<HotBlock> list_hot_blocks(const ClusterMap& map) const;
  [[nodiscard]] const std::vector<SliceEstimate>& get_estimates() const { return estimates_; }
  [[nodiscard]] const BalancerOptions& get_options() const { return options_; }
  [[nodiscard]] SpeedModel& get_speeds() { return speeds_; }
  [[nodiscard]] const SpeedModel& get_speeds() const { return speeds_; }
  [[nodiscard]] const Load& get_mean_total() const { return mean_total_; }
  // Whether there are too few requests to balance.
  [[nodiscard]] bool is_idle() const { return is_idle_; }
  // Whether the latest round saw a repair, or fewer shards than the previous one.
  [[nodiscard]] bool has_recent_failure() const { return has_recent_failure_; }
  [[nodiscard]] uint32_t get_round_count() const { return round_count_; }

 private:
  struct RoundScales {
    double history = 1;  // Of the estimates so far.
    // Bring this round's and the previous round's totals to the lower of the two.
    double latest = 1;
    double previous = 1;
    double sample_weight = 1;  // The mean number of requests per sample.
  };

  void restart_after_rate_change();
  void update_estimate(SliceEstimate& estimate, SliceLoad& observation,
                       const RoundScales& scales) const;
  [[nodiscard]] bool is_becoming_hot(const SliceEstimate& estimate) const;
  void count_cold_rounds(std::span<SliceEstimate> siblings) const;
  [[nodiscard]] float count_controller_shares(const ClusterMap& map, float operations) const;
  // Returns the controllers whose hot slices alone exceeded P5's limit in the latest round.
  [[nodiscard]] std::set<NodeId> list_overloaded_homes(const ClusterMap& map) const;

  BalancerOptions options_;
  std::vector<SliceEstimate> estimates_;  // Ordered by key.
  std::map<ShardId, float> forwarding_work_;
  SpeedModel speeds_;
  Load latest_total_;
  float latest_combined_operations_ = 0;
  Load mean_total_;
  bool is_idle_ = true;
  bool has_recent_failure_ = false;
  uint32_t shard_count_ = 0;
  int rate_change_sign_ = 0;  // Of the latest round's total, if it was far from the mean.
  Load latest_share_{options_.idle_rate, options_.idle_rate, 0};
  uint32_t round_count_ = 0;
  uint32_t waiting_round_count_ = 0;     // Consecutive rounds in which some slice was becoming hot.
  uint32_t overloaded_round_count_ = 0;  // Consecutive rounds with an overloaded home.
};

}  // namespace symblock
