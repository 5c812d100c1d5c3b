#include "balancer/load_table.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "map/move_transitions.hpp"

namespace symblock {
namespace {

// The weight of slice counts in a busy cluster, relative to the traffic.
constexpr float kMinIdleFraction = 0.02F;
constexpr Load kIdleRequestLoad{1, 1, 1};
constexpr double kBottleneckShare = 2;
// A controller's operations count further once they exceed its share by this fraction.
constexpr double kOverloadFraction = 0.15;
constexpr double kOverloadWeight = 32;
// The mean of its operations and its work at the home, from which a slice is heavy.
constexpr double kHeavyShare = 1.0 / 8;
constexpr double kHeavyOverloadWeight = 4;

void add_change(LoadChanges& changes, const LoadChange& change) {
  const auto sum = std::ranges::find(changes, change.index, &LoadChange::index);
  if (sum == changes.end()) return changes.push_back(change);
  for (const size_t dimension : {kOperations, kWork})
    sum->load[dimension] += change.load[dimension];
  sum->heavy_operations += change.heavy_operations;
}

double compute_square_increase(const LoadVector& value, const LoadVector& change) {
  return change[kOperations] * (2 * value[kOperations] + change[kOperations]) +
         change[kWork] * (2 * value[kWork] + change[kWork]);
}

// With a few hot blocks, relieving a controller may leave the shards less even. The penalty gives
// the controller priority. It is 0 with one shard, where the two do not conflict.
double compute_overload_penalty(double excess_operations, double shard_count) {
  const double overload = std::max(excess_operations / shard_count - kOverloadFraction, 0.0);
  return kOverloadWeight * (shard_count - 1) * overload * overload;
}

// Once the other controllers have filled up with light slices, moving a hot block to one of them
// gains nothing by itself. The penalty anticipates that the light slices then move back.
double compute_heavy_penalty(double heavy_operations, double shard_count) {
  const double overload = std::max(heavy_operations - shard_count, 0.0);
  return kHeavyOverloadWeight * overload * overload / shard_count;
}

// During a repair, the partners of the failed shard cannot wait for a split that may never come.
bool is_awaiting_split(const Slice& slice, const SliceEstimate* estimate, const LoadModel& model,
                       bool is_repairing) {
  if (!slice.split_keys.empty()) return true;
  return estimate != nullptr && (estimate->last_key > slice.last_key ||
                                 (!is_repairing && model.is_split_expected(*estimate)));
}

}  // namespace

void add_move_changes(LoadChanges& changes, const MovableSlice& slice, ShardPair target) {
  const auto [operations, work] = slice.home_load;
  const double heavy_operations = slice.is_heavy ? operations : 0;
  add_change(changes, {slice.shards.home, {-operations, -work}, -heavy_operations});
  add_change(changes, {slice.shards.mirror, {0, -slice.mirror_work}});
  add_change(changes, {target.home, slice.home_load, heavy_operations});
  add_change(changes, {target.mirror, {0, slice.mirror_work}});
}

LoadChanges list_changes(const MovableSlice& slice, ShardPair target) {
  LoadChanges changes;
  add_move_changes(changes, slice, target);
  return changes;
}

std::set<ShardId> list_bottlenecks(const ClusterMap& map, const LoadModel& model) {
  std::map<ShardId, double> shares;
  std::set<ShardId> bottlenecks;
  for (const auto& base : map.base_slices) {
    if (base->slices.size() == 1) continue;
    for (const Slice& slice : base->slices) {
      const SliceEstimate* estimate = model.find_estimate(slice);
      if (!slice.mirror || estimate == nullptr || estimate->latest.operations == 0) continue;
      // A planned move is no relief yet, and no move relieves the home of one hot block.
      const ShardId home = slice.home->shard;
      shares[home] += std::min(model.count_shares(estimate->latest), 1.0);
      if (shares[home] > kBottleneckShare) bottlenecks.insert(home);
    }
  }
  return bottlenecks;
}

LoadTable::LoadTable(const SliceLayout& layout, const LoadModel& model)
    : layout_(layout), is_repairing_(has_repair_copies(layout.get_editor().get_map())) {
  const double traffic_factor = model.is_idle() ? 0 : 1;
  Load total = model.get_mean_total() * traffic_factor;
  float serving_count = 0;
  double forwarding_work = 0;
  double total_penalty = 0;
  for (const ShardUsage& shard : layout.get_shards()) {
    if (shard.id.index == 0) controllers_.push_back({.shard_count = 1.0 * shard.node->shard_count});
    shards_.push_back(
        {.controller_index = controllers_.size() - 1, .is_draining = shard.node->is_draining});
    serving_count += shard.node->is_draining ? 0 : 1;
    partner_count_ += shard.node->is_draining ? 0 : static_cast<double>(shard.partners.size());
    forwarding_work += traffic_factor * model.get_forwarding_work(shard.id);
    total_penalty += shard.node->is_draining ? 0 : model.get_speeds().get_penalty(shard.id);
  }
  serving_count = std::max(serving_count, 1.0F);
  partner_count_ /= serving_count;

  // Synthetic requests, spread over all keys, even out the slice counts of an idle cluster.
  const Load idle_load =
      kIdleRequestLoad * (model.is_idle() ? 1 : kMinIdleFraction * total.operations);
  total += idle_load;
  const LoadVector scale{serving_count / total.operations,
                         serving_count / (total.home_work + total.mirror_work + forwarding_work)};
  add_slices(model, idle_load, scale, serving_count);
  for (size_t index = 0; index < shards_.size(); ++index) {
    ShardLoad& shard = shards_[index];
    const double share = shard.is_draining ? 0 : 1;
    const ShardId id = layout.get_shards()[index].id;
    const double penalty = model.get_speeds().get_penalty(id) - total_penalty / serving_count;
    const double work = traffic_factor * model.get_forwarding_work(id) * scale[kWork];
    add_load({index, {-share, work + share * (penalty - 1)}});
    for (const size_t dimension : {kOperations, kWork}) {
      shard.deviation[dimension] = std::sqrt(shard.deviation[dimension]) * scale[dimension];
    }
    if (!shard.is_draining) ranks_.insert(get_rank(index));
  }
}

// A bottleneck has a long round trip to the database, so it commits its copies only while no other
// home changes the map.
void LoadTable::focus_on_bottlenecks(const std::set<ShardId>& bottlenecks) {
  if (bottlenecks.empty()) return;
  for (ShardLoad& shard : shards_) shard.is_awaiting_split = false;
  for (const ShardId id : bottlenecks) shards_[layout_.get_index(id)].is_bottleneck = true;
  const ClusterMap& map = layout_.get_editor().get_map();
  for (MovableSlice& slice : slices_) {
    slice.is_pinned |= !slice.is_piece || !shards_[slice.shards.home].is_bottleneck ||
                       !map.get_slice(slice.first_key).split_keys.empty();
  }
}

// Leaves the variances, per second squared, in ShardLoad::deviation.
void LoadTable::add_slices(const LoadModel& model, const Load& idle_load, const LoadVector& scale,
                           double serving_count) {
  const ClusterMap& map = layout_.get_editor().get_map();
  for (const Slice& slice : map.get_slices()) {
    if (!slice.home) continue;
    const SliceEstimate* estimate = model.find_estimate(slice);
    const bool has_traffic = estimate != nullptr && !model.is_idle();
    const Load measured = has_traffic ? estimate->mean : Load();
    const Load variance = has_traffic ? estimate->mean_variance : Load();
    const double key_fraction = static_cast<double>(slice.last_key - slice.first_key) * 0x1p-64;
    const Load load = measured + idle_load * key_fraction;
    const Placement placement = get_final_placement(map, slice);
    const bool has_mirror = placement.mirror.node != 0;
    const size_t home = layout_.get_index(placement.home);
    const size_t mirror = has_mirror ? layout_.get_index(placement.mirror) : home;
    const bool is_piece = map.get_base_slice(slice.first_key).slices.size() > 1;
    const bool is_cold =
        estimate != nullptr && estimate->cold_round_count >= model.get_options().cold_round_count;
    const LoadVector home_load{load.operations * scale[kOperations], load.home_work * scale[kWork]};
    const MovableSlice entry{
        .first_key = slice.first_key,
        .shards = {home, mirror},
        .home_load = home_load,
        .mirror_work = load.mirror_work * scale[kWork],
        .key_share = key_fraction * serving_count / 2,
        .operations = measured.operations,
        .is_piece = is_piece,
        .is_heavy = is_piece || home_load[kOperations] + home_load[kWork] >= 2 * kHeavyShare,
        .is_pinned = is_piece && is_cold};
    add_keys(entry.shards, entry.key_share);
    add_load({home, home_load, entry.is_heavy ? home_load[kOperations] : 0});
    add_load({mirror, {0, entry.mirror_work}});
    shards_[home].deviation[kOperations] += variance.operations;
    shards_[home].deviation[kWork] += variance.home_work;
    shards_[mirror].deviation[kWork] += variance.mirror_work;

    if (is_awaiting_split(slice, estimate, model, is_repairing_)) {
      shards_[home].is_awaiting_split = shards_[mirror].is_awaiting_split = true;
    }
    if (!slice.mirror) {
      shards_[home].unmirrored_load += home_load[kOperations] + home_load[kWork];
      continue;
    }
    if (!slice.syncing && !slice.target) {
      slices_.push_back(entry);
    } else {
      const size_t source = layout_.get_index(slice.home->shard);
      for (const size_t index : std::set{source, home, mirror}) ++shards_[index].move_count;
    }
  }
}

void LoadTable::add_load(const LoadChange& change) {
  ShardLoad& shard = shards_[change.index];
  ControllerLoad& controller = controllers_[shard.controller_index];
  for (const size_t dimension : {kOperations, kWork}) {
    shard.excess[dimension] += change.load[dimension];
    controller.excess[dimension] += change.load[dimension];
  }
  controller.heavy_operations += change.heavy_operations;
}

void LoadTable::add_keys(ShardPair shards, double key_share) {
  for (const size_t index : {shards.home, shards.mirror}) shards_[index].key_share += key_share;
  pair_key_shares_[std::minmax(shards.home, shards.mirror)] += partner_count_ * key_share;
}

std::pair<double, size_t> LoadTable::get_rank(size_t index) const {
  return {shards_[index].excess[kOperations] + shards_[index].excess[kWork], index};
}

LoadVector LoadTable::get_imbalance() const {
  LoadVector ratios{1, 1};
  for (const ControllerLoad& controller : controllers_) {
    for (const size_t dimension : {kOperations, kWork}) {
      ratios[dimension] =
          std::max(ratios[dimension], 1 + controller.excess[dimension] / controller.shard_count);
    }
  }
  return ratios;
}

Placement LoadTable::get_placement(ShardPair shards) const {
  return {layout_.get_shards()[shards.home].id, layout_.get_shards()[shards.mirror].id};
}

double LoadTable::compute_gain(const LoadChanges& changes) const {
  double increase = 0;
  LoadChanges controller_changes;
  for (const auto& [index, load, heavy_operations] : changes) {
    increase += compute_square_increase(shards_[index].excess, load);
    add_change(controller_changes, {shards_[index].controller_index, load, heavy_operations});
  }
  for (const auto& [index, load, heavy_operations] : controller_changes) {
    const ControllerLoad& controller = controllers_[index];
    increase += compute_square_increase(controller.excess, load) / controller.shard_count;
    const double excess = controller.excess[kOperations];
    increase += compute_overload_penalty(excess + load[kOperations], controller.shard_count) -
                compute_overload_penalty(excess, controller.shard_count);
    increase += compute_heavy_penalty(controller.heavy_operations + heavy_operations,
                                      controller.shard_count) -
                compute_heavy_penalty(controller.heavy_operations, controller.shard_count);
  }
  return -increase;
}

double LoadTable::compute_false_gain(const LoadChanges& changes, double margin,
                                     double noise_factor) const {
  double gain = 0;
  for (const auto& [index, load, heavy_operations] : changes) {
    const ShardLoad& shard = shards_[index];
    const double slope = 2 + 2 / controllers_[shard.controller_index].shard_count;
    for (const size_t dimension : {kOperations, kWork}) {
      gain +=
          slope * std::abs(load[dimension]) * (margin + noise_factor * shard.deviation[dimension]);
    }
  }
  return gain;
}

double LoadTable::get_pair_key_share(ShardPair shards) const {
  const auto entry = pair_key_shares_.find(std::minmax(shards.home, shards.mirror));
  return entry == pair_key_shares_.end() ? 0 : entry->second;
}

double LoadTable::compute_pair_gain(const MovableSlice& slice, ShardPair target) const {
  const double change = partner_count_ * slice.key_share;
  return 2 * change * (get_pair_key_share(slice.shards) - get_pair_key_share(target) - change);
}

void LoadTable::move_slice(MovableSlice& slice, ShardPair target) {
  for (const LoadChange& change : list_changes(slice, target)) {
    const bool is_ranked = ranks_.erase(get_rank(change.index)) != 0;
    add_load(change);
    if (is_ranked) ranks_.insert(get_rank(change.index));
    ++shards_[change.index].move_count;
  }
  add_keys(slice.shards, -slice.key_share);
  add_keys(target, slice.key_share);
  slice.shards = target;
  slice.is_pinned = true;
}

}  // namespace symblock
