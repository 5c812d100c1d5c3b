#pragma once

#include <cstdint>

#include "base/types.hpp"

namespace symblock {

inline constexpr double kSamplesPerSecond = 4096;  // Per shard.

// A load report covers at least round_interval divided by this.
inline constexpr int kMaxReportsPerRound = 4;

// A share is the mean load of a shard. journal/load-balancing.md has the measured alternatives.
struct BalancerOptions {
  Duration round_interval = std::chrono::seconds(1);
  double smoothing_factor = 0.2;  // The weight of the newest round in a slice's estimate.

  // A shard is rebalanced once it differs from its share by more than `tolerance` plus
  // `noise_factor` standard deviations of its estimate.
  double tolerance = 0.03;
  double noise_factor = 3;
  // In requests per second and shard. Added to a share when slices are compared with it. Below a
  // quarter of it, the balancer evens out slice counts instead of the traffic.
  float idle_rate = 100;

  // A slice is split into pieces of `piece_share` after `hot_round_count` consecutive rounds above
  // both `split_share` and `min_split_rate`, which is in requests per second.
  double split_share = 1.0 / 4;
  double piece_share = 1.0 / 16;
  double min_split_rate = 100;
  uint32_t hot_round_count = 3;
  // A slice above both this rate and one share floods its home, and is split after one round.
  float min_flood_rate = 6000;
  uint32_t cold_round_count = 15;  // Neighbors merge after this many consecutive cold rounds.
};

}  // namespace symblock
