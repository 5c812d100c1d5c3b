#include "balancer/load_model.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "map/move_transitions.hpp"

namespace symblock {
namespace {

// A total that differs from the mean by this factor belongs to other traffic.
constexpr double kRateChangeFactor = 1.5;
// Fractions of BalancerOptions::idle_rate, at which a cluster becomes busy and idle.
constexpr double kBusyFraction = 1.0 / 4;
constexpr double kIdleFraction = 1.0 / 8;
constexpr double kPromisedRatio = 1.25;  // P5.
// More rounds than a split and the moves of its pieces take.
constexpr uint32_t kMinOverloadedRoundCount = 10;

Load square_load(const Load& load) {
  return {load.operations * load.operations, load.home_work * load.home_work,
          load.mirror_work * load.mirror_work};
}

Load select_minimum(const Load& left, const Load& right) {
  return {std::min(left.operations, right.operations), std::min(left.home_work, right.home_work),
          std::min(left.mirror_work, right.mirror_work)};
}

// The sum of one round's reports.
struct Observations {
  std::map<RoutingKey, SliceLoad> slices;
  std::set<NodeId> nodes;
  // Split or merged between a report and now, so that the report fits no slice.
  std::set<size_t> resized_base_indexes;
  Load total;
  float combined_operations = 0;
};

Observations sum_reports(const ClusterMap& map, std::span<const LoadReport> reports) {
  Observations sum;
  for (const LoadReport& report : reports) {
    sum.nodes.insert(report.node);
    sum.combined_operations += report.combined_operations;
    for (const SliceLoad& entry : report.slices) {
      const Slice& slice = map.get_slice(entry.first_key);
      if (slice.first_key != entry.first_key || slice.last_key != entry.last_key) {
        sum.resized_base_indexes.insert(map.get_base_index(entry.first_key));
      }
      SliceLoad& observation = sum.slices[slice.first_key];
      observation.load += entry.load;
      observation.ranges.insert(observation.ranges.end(), entry.ranges.begin(), entry.ranges.end());
      sum.total += entry.load;
    }
  }
  return sum;
}

// A piece that is still hot has been so for as long as the slice that it was split from.
SliceEstimate start_estimate(const Slice& slice, std::span<const SliceEstimate> old_estimates) {
  const auto parent =
      std::ranges::lower_bound(old_estimates, slice.last_key, {}, &SliceEstimate::last_key);
  return {.first_key = slice.first_key,
          .last_key = slice.last_key,
          .hot_round_count = parent == old_estimates.end() ? 0 : parent->hot_round_count};
}

// Sums the slice's ranges that start in the same aligned group of `block_count` blocks.
std::vector<HotBlock> sum_ranges(const SliceEstimate& estimate, uint64_t block_count) {
  std::vector<HotBlock> sums;
  RoutingKey group = 0;
  for (const RangeLoad& range : estimate.ranges) {
    if (sums.empty() || range.key / block_count != group) {
      sums.push_back({range.volume_id, range.block_index});
    }
    group = range.key / block_count;
    sums.back().operations += range.operations;
    sums.back().block_count = range.block_index - sums.back().block_index + 1;
  }
  return sums;
}

}  // namespace

void LoadModel::add_round(const ClusterMap& map, std::span<const LoadReport> reports) {
  Observations observations = sum_reports(map, reports);
  uint32_t shard_count = 0;
  for (const Node* node : map.list_up_nodes(NodeRole::kController)) {
    if (!node->is_draining) shard_count += node->shard_count;
  }
  has_recent_failure_ =
      std::exchange(shard_count_, shard_count) > shard_count || has_repair_copies(map);
  const double previous_total = latest_total_.home_work + 1;
  latest_total_ = observations.total;
  latest_combined_operations_ = observations.combined_operations;
  latest_share_ = latest_total_ * (1.0 / std::max(shard_count, 1U)) +
                  Load{options_.idle_rate, options_.idle_rate, 0};
  ++round_count_;
  restart_after_rate_change();

  // After a drop of the total, the history would outweigh the new traffic for many rounds.
  const double previous_work = mean_total_.home_work + 1;
  const double total = latest_total_.home_work + 1;
  const RoundScales scales{
      .history = std::clamp(2 * total / previous_work, 0.5, 1.0),
      .latest = std::min(previous_total / total, 1.0),
      .previous = std::min(total / previous_total, 1.0),
      .sample_weight = std::max(latest_share_.operations / kSamplesPerSecond, 1.0)};

  std::vector<SliceEstimate> estimates;
  estimates.reserve(estimates_.size());
  auto previous = estimates_.begin();
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    const std::vector<Slice>& slices = map.base_slices[index]->slices;
    const auto end = std::ranges::upper_bound(previous, estimates_.end(), slices.back().last_key,
                                              {}, &SliceEstimate::first_key);
    const std::span old_estimates(std::exchange(previous, end), end);
    if (observations.resized_base_indexes.contains(index)) {
      std::ranges::move(old_estimates, std::back_inserter(estimates));
      continue;
    }
    for (const Slice& slice : slices) {
      const auto old =
          std::ranges::lower_bound(old_estimates, slice.first_key, {}, &SliceEstimate::first_key);
      const bool is_known = old != old_estimates.end() && old->first_key == slice.first_key &&
                            old->last_key == slice.last_key;
      estimates.push_back(is_known ? std::move(*old) : start_estimate(slice, old_estimates));
      if (slice.home && observations.nodes.contains(slice.home->shard.node)) {
        update_estimate(estimates.back(), observations.slices[slice.first_key], scales);
      }
    }
    count_cold_rounds(std::span(estimates).last(slices.size()));
  }
  estimates_ = std::move(estimates);
  mean_total_ = {};
  for (const SliceEstimate& estimate : estimates_) mean_total_ += estimate.mean;
  is_idle_ = mean_total_.operations <=
             (is_idle_ ? kBusyFraction : kIdleFraction) * options_.idle_rate * shard_count;
  const bool is_waiting = std::ranges::any_of(
      estimates_, [this](const SliceEstimate& estimate) { return is_becoming_hot(estimate); });
  waiting_round_count_ = is_waiting ? waiting_round_count_ + 1 : 0;
  overloaded_round_count_ = list_overloaded_homes(map).empty() ? 0 : overloaded_round_count_ + 1;

  std::map<ShardId, float> forwarding_work;
  for (const LoadReport& report : reports) {
    for (uint32_t index = 0; index < report.forwarding_work.size(); ++index) {
      const float work = get_forwarding_work({report.node, index});
      forwarding_work[{report.node, index}] =
          work + options_.smoothing_factor * (report.forwarding_work[index] - work);
    }
  }
  forwarding_work_ = std::move(forwarding_work);
}

// When a load starts, the moving averages would take 10 rounds to reach it, while new pieces have
// their full load at once. So the history is discarded in the second round of a changed total.
void LoadModel::restart_after_rate_change() {
  const double ratio = (latest_total_.operations + options_.idle_rate) /
                       (mean_total_.operations + options_.idle_rate);
  const int sign = (ratio > kRateChangeFactor ? 1 : 0) - (ratio < 1 / kRateChangeFactor ? 1 : 0);
  if (std::exchange(rate_change_sign_, sign) != sign || sign == 0) return;
  for (SliceEstimate& estimate : estimates_) estimate.round_count = 0;
}

// The variance comes from the differences between successive rounds. So it covers sampling noise
// and bursts, while a lasting change raises it only once. A change of the total does not raise it.
void LoadModel::update_estimate(SliceEstimate& estimate, SliceLoad& observation,
                                const RoundScales& scales) const {
  const Load& load = observation.load;
  const double factor = options_.smoothing_factor;
  const double inverse_count = 1.0 / ++estimate.round_count;
  const double weight = std::max(inverse_count, factor);
  // What has no counterpart in the previous round is assumed to be a Poisson count.
  const Load poisson_variance =
      square_load(load) * (1 / std::max(load.operations / scales.sample_weight, 1.0));
  const Load variance =
      estimate.round_count == 1
          ? poisson_variance
          : square_load(load * scales.latest - estimate.latest * scales.previous) * 0.5 +
                poisson_variance * (1 - scales.latest);
  estimate.mean = estimate.mean * (scales.history * (1 - weight)) + load * weight;
  estimate.round_variance =
      estimate.round_variance * (scales.history * scales.history * (1 - weight)) +
      variance * weight;
  // Denormal numbers are slow.
  if (estimate.mean.home_work < 1e-6F) estimate.mean = {};
  if (estimate.round_variance.home_work < 1e-12F) estimate.round_variance = {};
  // After a burst the deviation decays more slowly than the mean, and must not outlast it.
  estimate.mean_variance =
      select_minimum(estimate.round_variance * std::max(inverse_count, factor / (2 - factor)),
                     square_load(estimate.mean));
  estimate.latest = load;

  const bool is_hot =
      load.operations >= options_.min_split_rate && count_shares(load) >= options_.split_share;
  if (is_hot && load.operations >= get_flood_rate()) {
    estimate.hot_round_count = options_.hot_round_count;
  } else if (is_hot) {
    ++estimate.hot_round_count;
  } else if (count_shares(estimate.mean) < options_.split_share) {
    // The rest of a burst would keep the slice's shards above their shares for several rounds.
    if (estimate.hot_round_count != 0 && load.home_work < estimate.mean.home_work / 2) {
      estimate.mean = load;
      estimate.mean_variance = estimate.round_variance = poisson_variance;
    }
    estimate.hot_round_count = 0;
  }
  estimate.ranges = is_hot ? std::move(observation.ranges) : std::vector<RangeLoad>();
  std::ranges::stable_sort(estimate.ranges, {}, &RangeLoad::key);
}

void LoadModel::count_cold_rounds(std::span<SliceEstimate> siblings) const {
  Load total;
  for (const SliceEstimate& estimate : siblings) total += estimate.latest;
  const bool is_base_cold = count_shares(total) <= options_.split_share / 2;
  for (SliceEstimate& estimate : siblings) {
    const bool is_cold = is_base_cold || count_shares(estimate.latest) <= options_.piece_share / 2;
    estimate.cold_round_count = is_cold ? estimate.cold_round_count + 1 : 0;
  }
}

const SliceEstimate* LoadModel::find_estimate(const Slice& slice) const {
  const auto estimate =
      std::ranges::lower_bound(estimates_, slice.first_key, {}, &SliceEstimate::first_key);
  return estimate != estimates_.end() && estimate->first_key == slice.first_key ? &*estimate
                                                                                : nullptr;
}

bool LoadModel::is_becoming_hot(const SliceEstimate& estimate) const {
  return estimate.hot_round_count > 0 && estimate.hot_round_count < options_.hot_round_count;
}

bool LoadModel::is_split_expected(const SliceEstimate& estimate) const {
  return is_becoming_hot(estimate) && is_any_split_expected();
}

// A succession of briefly hot slices must not stop all moves.
bool LoadModel::is_any_split_expected() const {
  return waiting_round_count_ != 0 && waiting_round_count_ <= 2 * options_.hot_round_count;
}

float LoadModel::get_forwarding_work(ShardId shard) const {
  const auto entry = forwarding_work_.find(shard);
  return entry == forwarding_work_.end() ? 0 : entry->second;
}

double LoadModel::count_shares(const Load& load) const {
  return std::max(load.operations / latest_share_.operations,
                  load.home_work / latest_share_.home_work);
}

// Slightly lower than the model's own, because the next round's share may be lower.
Load LoadModel::get_hot_threshold() const { return latest_share_ * (0.75 * options_.split_share); }

float LoadModel::get_flood_rate() const {
  return std::max(latest_share_.operations, options_.min_flood_rate);
}

float LoadModel::count_controller_shares(const ClusterMap& map, float operations) const {
  return operations * static_cast<float>(map.list_up_nodes(NodeRole::kController).size()) /
         std::max(latest_total_.operations + latest_combined_operations_, 1.0F);
}

std::set<NodeId> LoadModel::list_overloaded_homes(const ClusterMap& map) const {
  std::map<NodeId, float> hot_operations;
  std::set<NodeId> nodes;
  for (const SliceEstimate& estimate : estimates_) {
    if (estimate.ranges.empty()) continue;
    const auto& home = map.get_slice(estimate.first_key).home;
    if (!home) continue;
    const float operations = hot_operations[home->shard.node] += estimate.latest.operations;
    if (count_controller_shares(map, operations) > kPromisedRatio) nodes.insert(home->shard.node);
  }
  return nodes;
}

std::vector<HotBlock> LoadModel::list_hot_blocks(const ClusterMap& map) const {
  const std::set<NodeId> overloaded_homes = overloaded_round_count_ >= kMinOverloadedRoundCount
                                                ? list_overloaded_homes(map)
                                                : std::set<NodeId>();
  std::vector<HotBlock> blocks;
  for (const SliceEstimate& estimate : estimates_) {
    if (estimate.ranges.empty()) continue;
    const size_t previous_count = blocks.size();
    if (estimate.hot_round_count >= options_.hot_round_count) {
      std::ranges::copy_if(
          sum_ranges(estimate, 1), std::back_inserter(blocks), [&](const HotBlock& block) {
            return count_controller_shares(map, block.operations) > 1 + options_.tolerance;
          });
    }
    // Several blocks that share a home, or a stream that moves on before its slice is split.
    const auto& home = map.get_slice(estimate.first_key).home;
    if (blocks.size() == previous_count && home && overloaded_homes.contains(home->shard.node)) {
      blocks.push_back(
          std::ranges::max(sum_ranges(estimate, kBlocksPerExtent), {}, &HotBlock::operations));
    }
  }
  for (HotBlock& block : blocks) block.share = count_controller_shares(map, block.operations);
  return blocks;
}

}  // namespace symblock
