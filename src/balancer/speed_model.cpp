#include "balancer/speed_model.hpp"

#include <algorithm>
#include <utility>

namespace symblock {
namespace {

constexpr double kSmoothingFactor = 0.3;
// Busy time is not proportional to load, so the penalty moves in steps until the ratio is between
// these two (journal/load-balancing.md).
constexpr double kMaxBusyRatio = 1.12;
constexpr double kMinBusyRatio = 1.03;
// A rising penalty stops at this ratio, so that noise does not raise it again later.
constexpr double kTargetBusyRatio = 1.10;
constexpr double kPenaltyStep = 0.04;
constexpr double kMaxPenalty = 1;
// A higher penalty can give the other shards too many requests. It therefore rises only while every
// shard's operations ratio is below the first of these limits, and falls above the second.
constexpr double kMaxSafePenalty = 0.4;
constexpr double kSafeOperationsRatio = 1.15;
constexpr double kMaxOperationsRatio = 1.2;
// A shard whose busy ratio is within this of its operations ratio only has too many requests.
constexpr double kMinUnexplainedRatio = 0.08;
// Busy time varies by 15% between rounds on shared cores, and each step of a penalty causes moves.
// So below kUrgentBusyRatio, a shard must have been slow, or fast, in each of this many rounds.
constexpr uint32_t kMinRoundCount = 5;
constexpr double kUrgentBusyRatio = 1.2;
// Per shard and round. Below it, busy time is mostly that of timers.
constexpr double kMinOperationCount = 500;

}  // namespace

void SpeedModel::Estimate::update(double latest_busy_ratio, double latest_operations_ratio,
                                  double max_operations_ratio) {
  busy_ratio += kSmoothingFactor * (latest_busy_ratio - busy_ratio);
  operations_ratio += kSmoothingFactor * (latest_operations_ratio - operations_ratio);
  const double limit = slow_round_count >= kMinRoundCount ? kTargetBusyRatio : kMaxBusyRatio;
  slow_round_count = latest_busy_ratio > limit ? slow_round_count + 1 : 0;
  fast_round_count = latest_busy_ratio < kMinBusyRatio ? fast_round_count + 1 : 0;
  const double max_ratio = slow_round_count >= kMinRoundCount ? limit : kUrgentBusyRatio;
  const bool is_fast = busy_ratio < kMinBusyRatio && fast_round_count >= kMinRoundCount;
  if (penalty > kMaxSafePenalty && (is_fast || max_operations_ratio > kMaxOperationsRatio)) {
    penalty = std::max(penalty - 2 * kPenaltyStep, kMaxSafePenalty);
  } else if (busy_ratio > std::max(max_ratio, operations_ratio + kMinUnexplainedRatio)) {
    const double max_penalty = max_operations_ratio < kSafeOperationsRatio
                                   ? kMaxPenalty
                                   : std::max(penalty, kMaxSafePenalty);
    penalty = std::min(penalty + kPenaltyStep, max_penalty);
  } else if (is_fast) {
    penalty = std::max(penalty - kPenaltyStep / 2, 0.0);
  }
}

void SpeedModel::add_round(const std::map<ShardId, ShardActivity>& activities) {
  std::erase_if(estimates_, [&](const auto& entry) {
    const auto activity = activities.find(entry.first);
    return activity == activities.end() ||
           activity->second.busy_nanoseconds < entry.second.activity.busy_nanoseconds ||
           activity->second.operation_count < entry.second.activity.operation_count;
  });
  const auto get_increase = [&](ShardId shard, uint64_t ShardActivity::* counter) {
    return static_cast<double>(activities.at(shard).*counter -
                               estimates_.at(shard).activity.*counter);
  };
  const auto get_mean_increase = [&](uint64_t ShardActivity::* counter) {
    double sum = 0;
    for (const auto& [shard, estimate] : estimates_) sum += get_increase(shard, counter);
    return sum / static_cast<double>(std::max<size_t>(estimates_.size(), 1));
  };
  const double mean_busy_time = get_mean_increase(&ShardActivity::busy_nanoseconds);
  const double mean_count = get_mean_increase(&ShardActivity::operation_count);
  double max_operations_ratio = 0;
  for (const auto& [shard, estimate] : estimates_) {
    max_operations_ratio = std::max(max_operations_ratio, estimate.operations_ratio);
  }
  for (auto& [shard, estimate] : estimates_) {
    if (mean_count < kMinOperationCount || mean_busy_time == 0) {
      estimate.update(1, 1, 1);
    } else {
      estimate.update(get_increase(shard, &ShardActivity::busy_nanoseconds) / mean_busy_time,
                      get_increase(shard, &ShardActivity::operation_count) / mean_count,
                      max_operations_ratio);
    }
  }
  for (const auto& [shard, activity] : activities) estimates_[shard].activity = activity;
}

double SpeedModel::get_penalty(ShardId shard) const {
  const auto entry = estimates_.find(shard);
  return entry == estimates_.end() ? 0 : entry->second.penalty;
}

}  // namespace symblock
