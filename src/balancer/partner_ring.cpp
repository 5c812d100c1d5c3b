#include "balancer/partner_ring.hpp"

#include <algorithm>
#include <climits>
#include <cstdint>
#include <map>
#include <ranges>
#include <string_view>
#include <tuple>

#include "base/hash.hpp"

namespace symblock {
namespace {

// The costs of two shards of one failure domain at distances 1 and 2.
constexpr int kNeighborConflictCost = 1 << 16;
constexpr int kSecondNeighborConflictCost = 1 << 8;
// With three domains, a ring without conflicts repeats them in one cyclic order. This is the cost
// of an insertion in the opposite order.
constexpr int kReversalCost = 1;
constexpr size_t kOrderedDomainCount = 3;
// The positions whose links between controllers are compared for each shard.
constexpr size_t kMaxProbeCount = 64;

struct RingEntry {
  ShardId shard;
  size_t controller_index = 0;
  size_t domain_index = 0;
  uint64_t hash = 0;  // Does not decrease along the ring.
};

class RingBuilder {
 public:
  explicit RingBuilder(size_t controller_count)
      : link_counts_(controller_count, std::vector<int>(controller_count)) {}

  // Inserts `entry` at the cheapest position, and among equal ones at the first after its hash.
  void insert_entry(RingEntry entry, bool has_shared_domain) {
    if (entries_.empty()) {
      ++get_link_count(entry, entry);
      return entries_.push_back(entry);
    }
    const auto first_index = static_cast<size_t>(
        std::ranges::upper_bound(entries_, entry.hash, {}, &RingEntry::hash) - entries_.begin());
    size_t index = choose_index(entry, first_index, has_shared_domain);
    const RingEntry& left = get_entry(index, -1);
    const RingEntry& right = get_entry(index, 0);
    if (domain_order_ == 0) domain_order_ = get_domain_order(entry, index);
    --get_link_count(left, right);
    ++get_link_count(left, entry);
    ++get_link_count(entry, right);
    if (index != first_index) entry.hash = left.hash;
    if (index > entries_.size()) index -= entries_.size();
    entries_.insert(entries_.begin() + static_cast<ptrdiff_t>(index), entry);
  }

  [[nodiscard]] std::vector<ShardId> list_shards() const {
    const auto shards = entries_ | std::views::transform(&RingEntry::shard);
    return {shards.begin(), shards.end()};
  }

 private:
  // `offset` is at least -2.
  [[nodiscard]] const RingEntry& get_entry(size_t index, int offset) const {
    index += 2 * entries_.size() + offset;
    while (index >= entries_.size()) index -= entries_.size();
    return entries_[index];
  }

  // Beyond kMaxProbeCount, a position must be better for the failure domains. That search is
  // quadratic, and is needed only once two controllers share a domain.
  size_t choose_index(const RingEntry& entry, size_t first_index, bool has_shared_domain) {
    const auto compute_domain_cost = [&](size_t index) {
      const bool is_reversed = get_domain_order(entry, index) * domain_order_ < 0;
      return compute_conflict_cost(entry, index) + (is_reversed ? kReversalCost : 0);
    };
    const size_t end_index = first_index + entries_.size();
    const size_t probe_end_index = std::min(end_index, first_index + kMaxProbeCount);
    std::tuple best(INT_MAX, 0, first_index);
    for (size_t index = first_index; index < probe_end_index; ++index) {
      best = std::min(best, {compute_domain_cost(index), compute_link_cost(entry, index), index});
    }
    auto [best_cost, link_cost, best_index] = best;
    if (!has_shared_domain) return best_index;
    for (size_t index = probe_end_index; index < end_index; ++index) {
      if (const int cost = compute_domain_cost(index); cost < best_cost) {
        best_cost = cost;
        best_index = index;
      }
    }
    return best_index;
  }

  // Returns 1 or -1 if `entry` and its neighbors before `index` are in the first three domains, in
  // ascending or descending cyclic order, and otherwise 0.
  [[nodiscard]] int get_domain_order(const RingEntry& entry, size_t index) const {
    const size_t left = get_entry(index, -1).domain_index;
    const size_t right = get_entry(index, 0).domain_index;
    const size_t middle = entry.domain_index;
    if (std::max({left, middle, right}) >= kOrderedDomainCount || left == middle ||
        middle == right || left == right) {
      return 0;
    }
    return middle == (left + 1) % kOrderedDomainCount ? 1 : -1;
  }

  int& get_link_count(const RingEntry& first, const RingEntry& second) {
    const auto [low, high] = std::minmax(first.controller_index, second.controller_index);
    return link_counts_[low][high];
  }

  // Returns the change of the ring's conflict costs if `entry` is inserted before the entry at
  // `index`.
  [[nodiscard]] int compute_conflict_cost(const RingEntry& entry, size_t index) const {
    const auto count_conflicts = [](const RingEntry& first, const auto&... others) {
      return ((first.domain_index == others.domain_index ? 1 : 0) + ...);
    };
    const RingEntry& far_left = get_entry(index, -2);
    const RingEntry& left = get_entry(index, -1);
    const RingEntry& right = get_entry(index, 0);
    const RingEntry& far_right = get_entry(index, 1);
    const int neighbor_count = count_conflicts(entry, left, right) - count_conflicts(left, right);
    const int second_neighbor_count =
        count_conflicts(entry, far_left, far_right) + count_conflicts(left, right) -
        count_conflicts(far_left, right) - count_conflicts(left, far_right);
    return kNeighborConflictCost * neighbor_count +
           kSecondNeighborConflictCost * second_neighbor_count;
  }

  // A link between two controllers costs 1 for each link that they already have.
  int compute_link_cost(const RingEntry& entry, size_t index) {
    const RingEntry& left = get_entry(index, -1);
    const RingEntry& right = get_entry(index, 0);
    return get_link_count(left, entry) + get_link_count(entry, right) -
           (get_link_count(left, right) - 1);
  }

  int domain_order_ = 0;  // The first result of get_domain_order that was not 0.
  std::vector<RingEntry> entries_;
  std::vector<std::vector<int>> link_counts_;  // By the lower and the higher controller index.
};

}  // namespace

// The majority decides, so that one unusual controller does not move half of all copies.
size_t choose_partner_count(const ClusterMap& map) {
  int single_shard_margin = 0;
  for (const auto& [id, node] : *map.nodes) {
    if (node.role == NodeRole::kController) single_shard_margin += node.shard_count == 1 ? 1 : -1;
  }
  return single_shard_margin > 0 ? 4 : 2;
}

std::vector<ShardId> build_partner_ring(const ClusterMap& map) {
  auto controllers = *map.nodes | std::views::values | std::views::filter([](const Node& node) {
    return node.role == NodeRole::kController;
  });
  RingBuilder builder(std::ranges::distance(controllers));
  std::map<std::string_view, size_t> domain_indexes;
  size_t controller_index = 0;
  for (const Node& node : controllers) {
    const size_t domain_index =
        domain_indexes.try_emplace(node.failure_domain, domain_indexes.size()).first->second;
    for (uint32_t index = 0; index < node.shard_count; ++index) {
      builder.insert_entry({.shard = {node.id, index},
                            .controller_index = controller_index,
                            .domain_index = domain_index,
                            .hash = IntegerHash()(uint64_t{node.id} << 32 | index)},
                           /*has_shared_domain=*/domain_indexes.size() <= controller_index);
    }
    ++controller_index;
  }
  return builder.list_shards();
}

}  // namespace symblock
