#include "balancer/queue_model.hpp"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace symblock {
namespace {

// A shard is slow in a round if its latency reaches all three limits. Its partners have a part of
// its latency, which the last limit excludes.
constexpr double kMinLatencyMicroseconds = 10000;
constexpr double kMinRatioToMedian = 2.5;
constexpr double kMinRatioToMaximum = 1.0 / 3;
// A pause or a takeover makes one round slow.
constexpr uint32_t kMinSlowRoundCount = 2;
// Below this, the queue is gone.
constexpr double kRecoveredRatioToMedian = 1.5;
// In shares per round. The moves of a step take a few rounds.
constexpr double kIncreaseStep = 0.08;
constexpr double kDecreaseStep = 0.005;
constexpr double kMaxReduction = 0.6;
// Bounds the load that the other shards gain.
constexpr double kMaxMeanReduction = 0.08;
// Per shard and round.
constexpr uint64_t kMinRequestCount = 100;

}  // namespace

std::map<ShardId, double> QueueModel::update_activities(
    const ClusterMap& map, const std::map<ShardId, ShardActivity>& activities) {
  std::map<ShardId, double> latencies;
  for (const auto& [shard, activity] : activities) {
    const auto [entry, is_new] = estimates_.try_emplace(shard);
    const ShardActivity previous = std::exchange(entry->second.activity, activity);
    if (activity.request_count < previous.request_count) entry->second = {activity};
    if (!is_new && activity.request_count >= previous.request_count + kMinRequestCount &&
        activity.request_microseconds >= previous.request_microseconds) {
      latencies[shard] =
          static_cast<double>(activity.request_microseconds - previous.request_microseconds) /
          static_cast<double>(activity.request_count - previous.request_count);
    }
  }
  const auto is_absent = [&](const auto& entry) {
    return !map.is_node_up(entry.first.node) || map.find_node(entry.first.node)->is_draining;
  };
  std::erase_if(estimates_, is_absent);
  std::erase_if(latencies, is_absent);
  return latencies;
}

void QueueModel::add_round(const ClusterMap& map,
                           const std::map<ShardId, ShardActivity>& activities) {
  const std::map<ShardId, double> latencies = update_activities(map, activities);
  const auto values = std::views::values(latencies);
  std::vector<double> sorted_values(values.begin(), values.end());
  std::ranges::sort(sorted_values);
  const double median = latencies.empty() ? 0 : sorted_values[sorted_values.size() / 2];
  const double maximum = latencies.empty() ? 0 : sorted_values.back();
  const double min_slow_latency =
      std::max({kMinLatencyMicroseconds, kMinRatioToMedian * median, kMinRatioToMaximum * maximum});
  for (auto& [shard, estimate] : estimates_) {
    if (!activities.contains(shard)) continue;
    const double latency = latencies.contains(shard) ? latencies.at(shard) : 0;
    estimate.slow_round_count = latency >= min_slow_latency ? estimate.slow_round_count + 1 : 0;
    if (estimate.slow_round_count >= kMinSlowRoundCount) {
      estimate.reduction = std::min(estimate.reduction + kIncreaseStep, kMaxReduction);
    } else if (latency <= std::max(kRecoveredRatioToMedian * median, kMinLatencyMicroseconds)) {
      estimate.reduction = std::max(estimate.reduction - kDecreaseStep, 0.0);
    }
  }
  limit_total_reduction();
}

void QueueModel::limit_total_reduction() {
  double total = 0;
  for (const auto& [shard, estimate] : estimates_) total += estimate.reduction;
  const double limit = kMaxMeanReduction * static_cast<double>(estimates_.size());
  if (total <= limit) return;
  for (auto& [shard, estimate] : estimates_) estimate.reduction *= limit / total;
}

double QueueModel::get_reduction(ShardId shard) const {
  const auto entry = estimates_.find(shard);
  return entry == estimates_.end() ? 0 : entry->second.reduction;
}

}  // namespace symblock
