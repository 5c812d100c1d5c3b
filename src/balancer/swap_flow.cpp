#include "balancer/swap_flow.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>

namespace symblock {
namespace {

// In the unit of get_swapped_load, of which a shard has about 2.
constexpr double kMaxFlowError = 0.02;
constexpr double kConvergedFlowChange = 0.001;
// What write-through and the copies add to the cost of a request (journal/takeover-backlog.md).
constexpr double kRepairCost = 0.4;
// Each round passes load on by one shard in either direction, and visits every pair once.
constexpr size_t kMaxRoundCount = 256;

double get_swapped_load(const MovableSlice* slice) {
  return slice->home_load[kOperations] + slice->home_load[kWork] - slice->mirror_work;
}

// The load that swaps pass from one shard to another. It is negative in the opposite direction.
struct PairFlow {
  double flow = 0;
  double min_flow = 0;
  double max_flow = 0;
  std::vector<MovableSlice*> slices;
};

// By the lower and the higher shard index. A positive flow goes from the first to the second.
using PairFlows = std::map<std::pair<size_t, size_t>, PairFlow>;

PairFlows list_pairs(LoadTable& table) {
  PairFlows pairs;
  for (MovableSlice& slice : table.get_slices()) {
    const auto [home, mirror] = slice.shards;
    if (slice.is_pinned || table.get_shard(home).is_draining ||
        table.get_shard(mirror).is_draining) {
      continue;
    }
    PairFlow& pair = pairs[std::minmax(home, mirror)];
    pair.slices.push_back(&slice);
    if (home < mirror) {
      pair.max_flow += get_swapped_load(&slice);
    } else {
      pair.min_flow -= get_swapped_load(&slice);
    }
  }
  return pairs;
}

// Coordinate descent: each step makes the two shards of a pair as equal as its slices allow.
void compute_flows(const LoadTable& table, PairFlows& pairs) {
  std::vector<double> loads;
  for (size_t index = 0; index < table.get_layout().get_shards().size(); ++index) {
    const ShardLoad& shard = table.get_shard(index);
    loads.push_back(shard.excess[kOperations] + shard.excess[kWork] +
                    kRepairCost * shard.unmirrored_load);
  }
  for (size_t round = 0; round < kMaxRoundCount; ++round) {
    double max_change = 0;
    for (auto& [shards, pair] : pairs) {
      const double flow = std::clamp(pair.flow + (loads[shards.first] - loads[shards.second]) / 2,
                                     pair.min_flow, pair.max_flow);
      const double change = flow - std::exchange(pair.flow, flow);
      loads[shards.first] -= change;
      loads[shards.second] += change;
      max_change = std::max(max_change, std::abs(change));
    }
    if (max_change < kConvergedFlowChange) return;
  }
}

}  // namespace

std::vector<MovableSlice*> select_even_swaps(LoadTable& table) {
  PairFlows pairs = list_pairs(table);
  compute_flows(table, pairs);
  std::vector<MovableSlice*> swaps;
  for (auto& [shards, pair] : pairs) {
    const size_t source = pair.flow > 0 ? shards.first : shards.second;
    double remaining_flow = std::abs(pair.flow);
    // The busiest slices pass the flow with the fewest map entries and activations.
    std::ranges::stable_sort(pair.slices, std::greater(), get_swapped_load);
    for (MovableSlice* slice : pair.slices) {
      if (remaining_flow < kMaxFlowError) break;
      const double load = get_swapped_load(slice);
      if (slice->shards.home != source || load > remaining_flow + kMaxFlowError) continue;
      swaps.push_back(slice);
      remaining_flow -= load;
    }
  }
  return swaps;
}

}  // namespace symblock
