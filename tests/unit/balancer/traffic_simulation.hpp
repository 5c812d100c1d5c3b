// Runs the planner against synthetic traffic, one round per simulated second, without any I/O.
#pragma once

#include <numeric>
#include <random>

#include "balancer/load_window.hpp"
#include "map/move_transitions.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {

// Requests of `block_count` blocks at multiples of `alignment` blocks, in one region of an extent.
struct TrafficSource {
  VolumeId volume_id = 0;
  double fraction = 0;  // Of all requests.
  uint32_t region_block_count = kBlocksPerExtent;
  uint32_t block_count = 1;
  uint32_t alignment = 1;
  double write_fraction = 0.7;

  [[nodiscard]] uint32_t count_positions() const {
    return (region_block_count - block_count) / alignment + 1;
  }
};

class TrafficSimulation : public MapBuilder {
 public:
  static constexpr VolumeId kHotVolumeId = 1'000'000;

  TrafficSimulation(uint32_t controller_count, uint32_t shard_count, uint32_t slice_count)
      : MapBuilder(slice_count), rate(2000.0 * controller_count * shard_count) {
    admit_cluster(controller_count, shard_count);
    converge();
    extent_count_ = 4 * slice_count;
    set_traffic({});
  }

  // The other requests go to many extents, the one of rank r with the weight r^-zipf_exponent.
  void set_traffic(std::vector<TrafficSource> hot_sources, double zipf_exponent = 0) {
    double remainder = 1;
    for (const TrafficSource& source : hot_sources) remainder -= source.fraction;
    double total_weight = 0;
    for (uint32_t rank = 1; rank <= extent_count_; ++rank) {
      total_weight += std::pow(rank, -zipf_exponent);
    }
    sources_ = std::move(hot_sources);
    for (uint32_t rank = 1; rank <= extent_count_; ++rank) {
      sources_.push_back({rank, remainder * std::pow(rank, -zipf_exponent) / total_weight});
    }
    std::vector<double> weights;
    weights.reserve(sources_.size());
    for (const TrafficSource& source : sources_) weights.push_back(source.fraction);
    source_distribution_ = {weights.begin(), weights.end()};
  }

  // A round has up to kPlansPerRound plans, and a copy takes until the next plan.
  void run_rounds(uint32_t round_count) {
    constexpr uint32_t kPlansPerRound = 8;
    for (uint32_t round = 0; round < round_count; ++round) {
      add_round();
      for (uint32_t index = 0; index < kPlansPerRound; ++index) {
        const bool has_planned = plan();
        for (const Decision& decision : decisions) ++decision_counts[decision.kind];
        for (const Slice& slice : get_map().get_slices()) copy_count += slice.syncing ? 1 : 0;
        if (!finish_shard_work() && !has_planned) break;
      }
    }
  }

  void add_round() {
    std::map<NodeId, LoadWindow> windows;
    for (const Node* node : get_map().list_up_nodes(NodeRole::kController)) {
      windows.emplace(node->id, node->shard_count);
    }
    for (auto count = static_cast<size_t>(rate); count > 0; --count) {
      const TrafficSource& source = sources_[source_distribution_(random_)];
      RequestSample sample = make_sample(source, random_() % source.count_positions());
      sample.is_write = std::bernoulli_distribution(source.write_fraction)(random_);
      const ShardId home = get_map().get_slice(sample.key).home->shard;
      windows.at(home.node).add_sample(home.index, sample);
      if (!cost_factors.empty()) record_activity(sample);
    }
    std::vector<LoadReport> reports;
    for (auto& [id, window] : windows) {
      reports.push_back(window.build_report(get_map(), {load_model.get_hot_threshold()},
                                            std::chrono::seconds(1)));
      reports.back().node = id;
      if (is_mirror_work_ignored) {
        for (SliceLoad& slice : reports.back().slices) slice.load.mirror_work = 0;
      }
    }
    load_model.add_round(get_map(), reports);
    load_model.get_speeds().add_round(activities);
  }

  // The exact expectations of the traffic. A ratio is the highest load over the mean.
  struct Balance {
    double operations_ratio = 0;
    double work_ratio = 0;
    double shard_operations_ratio = 0;
    double crossing_fraction = 0;  // Of the first source's requests: those that span slices.
  };

  [[nodiscard]] Balance compute_balance() const {
    const ClusterMap& map = get_map();
    std::map<NodeId, double> operations;
    std::map<NodeId, double> work;
    std::map<ShardId, double> shard_operations;
    for (const Node* node : map.list_up_nodes(NodeRole::kController)) {
      operations[node->id] = work[node->id] = 0;
      for (uint32_t index = 0; index < node->shard_count; ++index) {
        shard_operations[{node->id, index}] = 0;
      }
    }
    Balance balance;
    for (const TrafficSource& source : sources_) {
      const bool is_split = map.get_base_slice(make_sample(source, 0).key).slices.size() > 1;
      const uint32_t position_count = is_split ? source.count_positions() : 1;
      for (uint32_t position = 0; position < position_count; ++position) {
        RequestSample sample = make_sample(source, position);
        Load load = estimate_request_load(sample) * (1 - source.write_fraction);
        sample.is_write = true;
        load += estimate_request_load(sample) * source.write_fraction;
        load = load * (source.fraction / position_count);
        const Slice& slice = map.get_slice(sample.key);
        const Placement placement = get_placement(slice);
        operations[placement.home.node] += load.operations;
        shard_operations[placement.home] += load.operations;
        work[placement.home.node] += load.home_work;
        if (slice.mirror) work[placement.mirror.node] += load.mirror_work;
        if (&source == sources_.data() &&
            count_blocks_in_slice(slice, sample.key) < source.block_count) {
          balance.crossing_fraction += 1.0 / position_count;
        }
      }
    }
    balance.operations_ratio = compute_ratio(operations);
    balance.work_ratio = compute_ratio(work);
    balance.shard_operations_ratio = compute_ratio(shard_operations);
    return balance;
  }

  [[nodiscard]] size_t count_slices() const {
    return std::ranges::distance(get_map().get_slices());
  }

  // Returns the swaps and moves since the previous call.
  uint32_t take_move_count() {
    return std::exchange(decision_counts[DecisionKind::kSwap], 0) +
           std::exchange(decision_counts[DecisionKind::kMove], 0);
  }

  void set_paused(bool is_paused) {
    commit([&](MapEditor& editor) { editor.edit_settings().is_balancer_paused = is_paused; });
  }

  double rate;  // Requests per second.
  bool is_mirror_work_ignored = false;
  std::map<DecisionKind, uint32_t> decision_counts;
  uint32_t copy_count = 0;
  // A node's time per unit of work, 1 by default. If it is empty, no busy time is reported.
  std::map<NodeId, double> cost_factors;
  std::map<ShardId, ShardActivity> activities;

 private:
  void record_activity(const RequestSample& sample) {
    const Slice& slice = get_map().get_slice(sample.key);
    const Load load = estimate_request_load(sample);
    const auto add_work = [&](ShardId shard, double work) {
      const double factor = cost_factors.try_emplace(shard.node, 1).first->second;
      activities[shard].busy_nanoseconds += static_cast<uint64_t>(10'000 * work * factor);
    };
    ++activities[slice.home->shard].operation_count;
    add_work(slice.home->shard, load.home_work);
    if (slice.mirror) add_work(slice.mirror->shard, load.mirror_work);
  }

  static RequestSample make_sample(const TrafficSource& source, uint64_t position) {
    const uint64_t block_index = position * source.alignment;
    return {.key = get_routing_key(source.volume_id, block_index),
            .volume_id = source.volume_id,
            .offset = block_index * kBlockSize,
            .length = source.block_count * kBlockSize,
            .weight = 1};
  }

  template <typename Id>
  static double compute_ratio(const std::map<Id, double>& loads) {
    const auto values = std::views::values(loads);
    return std::ranges::max(values) * static_cast<double>(loads.size()) /
           std::reduce(values.begin(), values.end());
  }

  uint32_t extent_count_ = 0;
  std::vector<TrafficSource> sources_;
  std::mt19937_64 random_;
  std::discrete_distribution<size_t> source_distribution_;
};

}  // namespace symblock
