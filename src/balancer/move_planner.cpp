#include "balancer/move_planner.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <limits>
#include <optional>
#include <queue>

#include "balancer/swap_chain.hpp"
#include "base/hash.hpp"
#include "base/test_hooks.hpp"
#include "map/drain_transitions.hpp"

namespace symblock {
namespace {

// An outlier with fewer keys than this, over the mean, gets slices of any load before busy ones.
constexpr double kMinKeyShare = 0.9;
// However noisy the traffic is, the tolerance stays below the promised 25%.
constexpr double kMaxTolerance = 0.2;
// Rebalancing a shard ends at this fraction of its tolerance.
constexpr double kConvergedFraction = 1.0 / 3;
// A slice moves for load if its weight reaches kSufficientWeight or the operations of an average
// slice. On a shard above kUrgentExcess, kMinUrgentWeightFraction of the latter is enough.
constexpr double kSufficientWeight = 1.0 / 128;
constexpr double kUrgentExcess = 0.08;
constexpr double kMinUrgentWeightFraction = 1.0 / 8;
// The slices per pass whose copies are evaluated, which bounds how long the control loop is busy.
constexpr size_t kMaxEvaluationCount = 4096;
// Bounds the search for a shard outside a slice's partners.
constexpr size_t kMaxRankCount = 16;
// A heavy slice needs room on both of its shards, and on their controllers.
constexpr size_t kHeavyRankCount = 8;
// The operations that one chain of swaps passes on, in the order in which they are tried.
constexpr std::array kChainShares{1.0 / 16, 1.0 / 32, 1.0 / 64, 1.0 / 128};
// Swaps copy nothing, so chains may exceed a shard's limit of moves by this factor.
constexpr uint32_t kChainBudgetFactor = 8;
// Per plan and share. Like kMaxEvaluationCount, it bounds how long the control loop is busy.
constexpr size_t kMaxChainSearchCount = 256;

double get_weight(const MovableSlice& slice) {
  return slice.home_load[kOperations] + slice.home_load[kWork];
}

uint32_t count_new_copies(ShardPair source, ShardPair target) {
  const auto is_new = [&](size_t index) { return index != source.home && index != source.mirror; };
  return (is_new(target.home) ? 1 : 0) + (is_new(target.mirror) ? 1 : 0);
}

// Enumerates the placements that a slice may get, and records the chosen ones.
class MoveGenerator {
 public:
  MoveGenerator(LoadTable& table, uint32_t max_moves_per_shard, std::vector<Decision>& decisions)
      : table_(table), max_moves_per_shard_(max_moves_per_shard), decisions_(decisions) {}

  [[nodiscard]] bool has_budget(size_t index, uint32_t factor = 1) const {
    const ShardLoad& shard = table_.get_shard(index);
    return shard.move_count < factor * max_moves_per_shard_ || shard.is_bottleneck;
  }
  [[nodiscard]] bool can_receive(size_t index) const {
    return has_budget(index) && !table_.get_shard(index).is_draining;
  }

  // Visits the placements on `index` and one of its partners.
  void visit_partners(size_t index, const auto& visit) const {
    if (!can_receive(index)) return;
    for (const ShardUsage::Partner& partner : table_.get_layout().get_shards()[index].partners) {
      if (!can_receive(partner.index)) continue;
      visit(ShardPair{index, partner.index});
      visit(ShardPair{partner.index, index});
    }
  }

  // Visits the placements around the `shard_count` least loaded shards, which may be anywhere in
  // the cluster.
  void visit_least_loaded(const auto& visit, size_t shard_count = 1) const {
    for (const auto& [load, index] : table_.get_ranks() | std::views::take(kMaxRankCount)) {
      if (!can_receive(index)) continue;
      visit_partners(index, visit);
      if (--shard_count == 0) return;
    }
  }

  void move_slice(MovableSlice& slice, ShardPair target, Decision decision) {
    const bool is_swap = count_new_copies(slice.shards, target) == 0;
    decision.kind = is_swap ? DecisionKind::kSwap : DecisionKind::kMove;
    decision.first_key = slice.first_key;
    decision.source = table_.get_placement(slice.shards);
    decision.target = table_.get_placement(target);
    decision.operations = slice.operations;
    decisions_.push_back(decision);
    table_.move_slice(slice, target);
  }

 private:
  LoadTable& table_;
  uint32_t max_moves_per_shard_;
  std::vector<Decision>& decisions_;
};

// Selects the best placement for a slice that must move, even if the imbalance grows.
struct TargetSelector {
  const LoadTable& table;
  const MovableSlice& slice;
  std::optional<ShardPair> best;
  double best_gain = -std::numeric_limits<double>::infinity();

  void operator()(ShardPair target) {
    const double gain =
        table.compute_gain(list_changes(slice, target)) + table.compute_pair_gain(slice, target);
    if (gain <= best_gain) return;
    best = target;
    best_gain = gain;
  }
};

// Returns the best placement off the draining shards, with as few copies as possible.
std::optional<ShardPair> choose_drain_target(const LoadTable& table, const MoveGenerator& generator,
                                             const MovableSlice& slice) {
  TargetSelector selector{table, slice};
  const auto [home, mirror] = slice.shards;
  const size_t kept = table.get_shard(home).is_draining ? mirror : home;
  const std::vector<ShardUsage>& shards = table.get_layout().get_shards();
  if (table.get_shard(kept).is_draining) {
    generator.visit_least_loaded(std::ref(selector));
    if (selector.best) return selector.best;
  } else if (!shards[kept].partners.empty()) {
    generator.visit_partners(kept, std::ref(selector));
    // A slow home swaps with its mirror first, and is not the source of a copy.
    if (is_drained_as_slow(shards[kept == home ? mirror : home].node)) return selector.best;
    // Distant pairs get their part directly, which saves a copy on the draining shard's partners.
    generator.visit_least_loaded([&](ShardPair target) {
      if (table.get_pair_key_share(target) + 2 * slice.key_share <= 1) selector(target);
    });
    return selector.best;
  }

  // No partner serves. Any other failure domain will do, and without one the home at least leaves.
  if (table.get_ranks().empty()) return std::nullopt;
  const bool is_kept = !table.get_shard(kept).is_draining;
  const size_t new_home = is_kept ? kept : table.get_ranks().begin()->second;
  const auto is_separate = [&](size_t index) {
    return shards[index].node->failure_domain != shards[new_home].node->failure_domain;
  };
  if (!generator.has_budget(new_home)) return std::nullopt;
  for (const auto& [load, index] : table.get_ranks()) {
    if (!is_separate(index)) continue;
    return generator.has_budget(index) ? std::optional(ShardPair{new_home, index}) : std::nullopt;
  }
  record_probe("balancer.drain_without_target");
  if (new_home == mirror) return ShardPair{mirror, home};
  return is_separate(home) ? std::optional(ShardPair{home, new_home}) : std::nullopt;
}

class LoadPlanner {
 public:
  enum class Pass : uint8_t { kFill, kHeavySlices, kSwaps, kCopies };

  LoadPlanner(LoadTable& table, const LoadModel& model, MoveGenerator generator,
              std::span<const Decision> previous_decisions)
      : table_(table),
        options_(model.get_options()),
        generator_(generator),
        start_margin_(model.is_idle() ? 0 : options_.tolerance / 2),
        mean_slice_share_(
            static_cast<double>(table.get_ranks().size()) /
            static_cast<double>(table.get_layout().get_editor().get_map().base_slices.size())) {
    std::set<ShardId> previous_outliers;
    for (const Decision& decision : previous_decisions) previous_outliers.insert(decision.shard);
    const std::vector<ShardUsage>& shards = table.get_layout().get_shards();
    for (size_t index = 0; index < shards.size(); ++index) {
      was_outlier_.push_back(model.has_recent_failure() ||
                             previous_outliers.contains(shards[index].id));
      is_outlier_.push_back(
          is_eligible(index) &&
          find_excess_dimension(index, is_in_progress(index) ? kConvergedFraction : 1));
      outlier_count_ += is_outlier_.back() ? 1 : 0;
    }
    for (const ShardUsage& shard : shards) {
      has_outlier_partner_.push_back(std::ranges::any_of(
          shard.partners, [&](const auto& partner) { return is_outlier_[partner.index]; }));
    }
  }

  [[nodiscard]] bool has_outliers() const { return outlier_count_ != 0; }

  [[nodiscard]] bool lacks_keys(size_t index) const {
    const ShardLoad& shard = table_.get_shard(index);
    return is_outlier_[index] && shard.key_share < kMinKeyShare && shard.excess[kWork] < 0;
  }

  void run_pass(Pass pass) {
    const auto is_affected = [&](size_t index) {
      return is_outlier_[index] || (pass != Pass::kSwaps && has_outlier_partner_[index]);
    };
    size_t evaluation_count = 0;
    for (MovableSlice& slice : table_.get_slices()) {
      if (!has_outliers() || evaluation_count == kMaxEvaluationCount) return;
      const auto [home, mirror] = slice.shards;
      if (!slice.is_heavy && pass != Pass::kFill && !is_worth_moving(slice)) continue;
      if (slice.is_pinned || pass == (slice.is_heavy ? Pass::kFill : Pass::kHeavySlices) ||
          !is_eligible(home) || !is_eligible(mirror) || !generator_.has_budget(home) ||
          !(pass == Pass::kFill || is_affected(home) || is_affected(mirror))) {
        continue;
      }
      evaluation_count += pass == Pass::kSwaps ? 0 : 1;
      if (const auto target = choose_target(slice, pass)) move_slice(slice, *target);
    }
  }

  void plan_swap_chains() {
    const auto can_join = [this](size_t index) {
      return is_eligible(index) && generator_.has_budget(index, kChainBudgetFactor);
    };
    const auto can_swap = [&](const MovableSlice& slice) {
      return !slice.is_pinned && is_worth_moving(slice) && can_join(slice.shards.home) &&
             can_join(slice.shards.mirror);
    };
    const auto compute_score = [this](const SwapChain& chain) {
      return compute_net_gain(chain.changes) / std::sqrt(chain.slices.size());
    };
    const SwapChainFinder finder(table_, {can_swap, compute_score});
    for (const double share : kChainShares) {
      std::priority_queue<std::pair<double, size_t>> queue;
      const auto enqueue_outlier = [&](size_t index) {
        if (is_outlier_[index]) queue.emplace(std::abs(get_total_excess(index)), index);
      };
      for (size_t index = 0; index < is_outlier_.size(); ++index) enqueue_outlier(index);
      for (size_t count = 0; count < kMaxChainSearchCount && !queue.empty(); ++count) {
        const size_t index = queue.top().second;
        queue.pop();
        if (!is_outlier_[index]) continue;
        const SwapChain chain =
            finder.find_chain(index, std::copysign(share, get_total_excess(index)));
        if (chain.slices.empty()) continue;
        apply_chain(chain, index);
        enqueue_outlier(index);
      }
    }
  }

 private:
  [[nodiscard]] double get_max_excess(size_t index) const {
    return std::ranges::max(table_.get_shard(index).excess);
  }
  [[nodiscard]] double get_total_excess(size_t index) const {
    return table_.get_shard(index).excess[kOperations] + table_.get_shard(index).excess[kWork];
  }

  // A move's gain is proportional to the slice's load, and its cost is not.
  [[nodiscard]] bool is_worth_moving(const MovableSlice& slice) const {
    const bool is_urgent = std::max(get_max_excess(slice.shards.home),
                                    get_max_excess(slice.shards.mirror)) > kUrgentExcess;
    const double weight = get_weight(slice);
    return weight >= kMinUrgentWeightFraction * mean_slice_share_ &&
           (is_urgent || weight >= std::min(mean_slice_share_, kSufficientWeight));
  }

  [[nodiscard]] bool is_in_progress(size_t index) const {
    return was_outlier_[index] || table_.get_shard(index).move_count != 0;
  }

  // Returns the part of the gain that noise cannot explain, or 0. Beside a hot block, all other
  // shards are outliers, so a first move also needs them to differ by a whole tolerance.
  [[nodiscard]] double compute_net_gain(const LoadChanges& changes) const {
    const double gain = table_.compute_gain(changes);
    if (gain <= 0) return 0;
    const bool is_first_move = std::ranges::none_of(changes, [&](const LoadChange& change) {
      return is_in_progress(change.index) || get_max_excess(change.index) > kMaxTolerance;
    });
    const double margin = options_.tolerance / (is_first_move ? 2 : 4);
    const double noise_factor = options_.noise_factor / (is_first_move ? 2 : 3);
    return std::max(0.0, gain - table_.compute_false_gain(changes, margin, noise_factor));
  }

  [[nodiscard]] bool is_eligible(size_t index) const {
    return !table_.get_shard(index).is_draining && !table_.get_shard(index).is_awaiting_split;
  }

  // Returns the dimension in which the shard is furthest outside `fraction` of its tolerance.
  [[nodiscard]] std::optional<size_t> find_excess_dimension(size_t index, double fraction) const {
    const ShardLoad& shard = table_.get_shard(index);
    const auto get_overrun = [&](size_t dimension) {
      const double tolerance =
          options_.tolerance + options_.noise_factor * shard.deviation[dimension];
      if (fraction != 1)
        return std::abs(shard.excess[dimension]) - fraction * std::min(tolerance, kMaxTolerance);
      // All other shards share the cost of an underloaded one, so it takes more to start moves.
      const double factor = shard.excess[dimension] < 0 ? 2 : 1;
      return std::abs(shard.excess[dimension]) -
             std::min(factor * tolerance + start_margin_, kMaxTolerance);
    };
    const size_t dimension = get_overrun(kWork) > get_overrun(kOperations) ? kWork : kOperations;
    return get_overrun(dimension) > 0 ? std::optional(dimension) : std::nullopt;
  }

  // Whether the move gives a shard that lacks keys a slice of a pair that has more than its share.
  [[nodiscard]] bool is_filling(ShardPair source, ShardPair target) const {
    const auto is_filled = [&](size_t index) {
      return index != source.home && index != source.mirror && lacks_keys(index);
    };
    return (is_filled(target.home) || is_filled(target.mirror)) &&
           table_.get_pair_key_share(source) > 1 && table_.get_pair_key_share(target) < 1;
  }

  // Returns the outlier whose load the move changes that is furthest from its share.
  [[nodiscard]] std::optional<size_t> find_outlier(ShardPair source, ShardPair target) const {
    std::optional<size_t> outlier;
    double max_excess = -1;
    const auto evaluate_shard = [&](size_t index, size_t counterpart) {
      if (index == counterpart || !is_outlier_[index]) return;
      const LoadVector& excess = table_.get_shard(index).excess;
      const double magnitude = std::max(std::abs(excess[kOperations]), std::abs(excess[kWork]));
      if (magnitude <= max_excess) return;
      max_excess = magnitude;
      outlier = index;
    };
    evaluate_shard(source.home, target.home);
    evaluate_shard(target.home, source.home);
    evaluate_shard(source.mirror, target.mirror);
    evaluate_shard(target.mirror, source.mirror);
    return outlier;
  }

  [[nodiscard]] std::optional<ShardPair> choose_target(const MovableSlice& slice, Pass pass) const {
    std::optional<ShardPair> best;
    double best_score = 0;
    const auto evaluate_target = [&](ShardPair target) {
      if (!find_outlier(slice.shards, target) || !is_eligible(target.home) ||
          !is_eligible(target.mirror)) {
        return;
      }
      if (pass == Pass::kFill && !is_filling(slice.shards, target)) return;
      double score = compute_net_gain(list_changes(slice, target));
      // A second copy must do more than a second slice would.
      if (pass != Pass::kHeavySlices && count_new_copies(slice.shards, target) == 2) score /= 2.5;
      if (score <= best_score) return;
      best = target;
      best_score = score;
    };
    const auto [home, mirror] = slice.shards;
    if (generator_.has_budget(mirror)) evaluate_target({mirror, home});
    if (pass == Pass::kSwaps) return best;
    generator_.visit_partners(home, evaluate_target);
    generator_.visit_partners(mirror, evaluate_target);
    if (is_outlier_[home] || is_outlier_[mirror]) {
      generator_.visit_least_loaded(evaluate_target,
                                    pass == Pass::kHeavySlices ? kHeavyRankCount : 1);
    }
    return best;
  }

  [[nodiscard]] Decision describe_outlier(size_t index) const {
    const size_t dimension = find_excess_dimension(index, kConvergedFraction).value_or(kOperations);
    return {.reason = dimension == kWork ? DecisionReason::kWork : DecisionReason::kOperations,
            .shard = table_.get_layout().get_shards()[index].id,
            .share = static_cast<float>(1 + table_.get_shard(index).excess[dimension])};
  }

  void move_slice(MovableSlice& slice, ShardPair target) {
    const LoadChanges changes = list_changes(slice, target);
    generator_.move_slice(slice, target, describe_outlier(*find_outlier(slice.shards, target)));
    remove_converged_outliers(changes);
  }

  void apply_chain(const SwapChain& chain, size_t outlier) {
    if (chain.changes.size() > 2) record_probe("balancer.swap_chain");
    const Decision decision = describe_outlier(outlier);
    for (MovableSlice* slice : chain.slices) {
      generator_.move_slice(*slice, {slice->shards.mirror, slice->shards.home}, decision);
    }
    remove_converged_outliers(chain.changes);
  }

  void remove_converged_outliers(const LoadChanges& changes) {
    for (const auto& [index, load, heavy_operations] : changes) {
      if (!is_outlier_[index] || find_excess_dimension(index, kConvergedFraction)) continue;
      is_outlier_[index] = false;
      --outlier_count_;
    }
  }

  LoadTable& table_;
  const BalancerOptions& options_;
  MoveGenerator generator_;
  double start_margin_;  // Covers the error that earlier moves have left.
  double mean_slice_share_;
  std::vector<bool> was_outlier_;  // In the previous plan.
  std::vector<bool> is_outlier_;
  std::vector<bool> has_outlier_partner_;  // At the start of the plan.
  size_t outlier_count_ = 0;
};

}  // namespace

void plan_drain_moves(LoadTable& table, uint32_t max_moves_per_shard,
                      std::vector<Decision>& decisions) {
  MoveGenerator generator(table, max_moves_per_shard, decisions);
  for (MovableSlice& slice : table.get_slices()) {
    const auto [home, mirror] = slice.shards;
    const size_t draining = table.get_shard(home).is_draining ? home : mirror;
    if (!table.get_shard(draining).is_draining) continue;
    if (const auto target = choose_drain_target(table, generator, slice)) {
      generator.move_slice(slice, *target,
                           {.reason = DecisionReason::kDraining,
                            .shard = table.get_layout().get_shards()[draining].id});
    }
  }
}

void plan_partner_moves(LoadTable& table, uint32_t max_moves_per_shard,
                        std::vector<Decision>& decisions) {
  MoveGenerator generator(table, max_moves_per_shard, decisions);
  for (MovableSlice& slice : table.get_slices()) {
    const auto [home, mirror] = slice.shards;
    if (table.get_layout().has_partner(home, mirror) || !generator.can_receive(home) ||
        table.get_shard(home).is_awaiting_split || table.get_shard(mirror).is_draining) {
      continue;
    }
    TargetSelector selector{table, slice};
    generator.visit_partners(home, std::ref(selector));
    generator.visit_partners(mirror, std::ref(selector));
    if (!selector.best) continue;
    record_probe("balancer.partner_move");
    generator.move_slice(slice, *selector.best, {.reason = DecisionReason::kNotPartners});
  }
}

// The busiest slices go first, because they move the most load per map entry and per copied byte.
// Spreading the pieces of a hot spot also gives all shards the same mix of requests, which keeps
// their busy times equal whatever those requests cost.
void plan_load_moves(LoadTable& table, const LoadModel& model, uint32_t max_moves_per_shard,
                     std::span<const Decision> previous_decisions,
                     std::vector<Decision>& decisions) {
  LoadPlanner planner(table, model, {table, max_moves_per_shard, decisions}, previous_decisions);
  if (!planner.has_outliers()) return;
  // A new controller that took only the busiest slices would leave most of its cache unused.
  const auto indexes = std::views::iota(size_t{0}, table.get_layout().get_shards().size());
  if (!table.is_repairing() &&
      std::ranges::any_of(indexes, [&](size_t index) { return planner.lacks_keys(index); })) {
    // In a fixed order, two controllers that join in turn would share most of their slices, and the
    // failure of one would double the other's load.
    const uint64_t seed = IntegerHash()(table.get_layout().get_editor().get_map().version);
    std::ranges::sort(table.get_slices(), {}, [&](const MovableSlice& slice) {
      return IntegerHash()(slice.first_key ^ seed);
    });
    planner.run_pass(LoadPlanner::Pass::kFill);
  }
  std::ranges::stable_sort(table.get_slices(), std::greater(), get_weight);
  planner.run_pass(LoadPlanner::Pass::kHeavySlices);
  planner.plan_swap_chains();
  planner.run_pass(LoadPlanner::Pass::kSwaps);
  // Copies that restore redundancy get the bandwidth first. While a shard is being filled, the
  // differences between the others are temporary.
  const bool is_filling = std::ranges::any_of(indexes, [&](size_t index) {
    return planner.lacks_keys(index) && table.get_shard(index).move_count >= max_moves_per_shard;
  });
  if (!table.is_repairing() && !is_filling) planner.run_pass(LoadPlanner::Pass::kCopies);
}

}  // namespace symblock
