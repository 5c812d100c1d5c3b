#include "balancer/partner_ring.hpp"

#include <algorithm>
#include <cstdint>
#include <map>
#include <ranges>
#include <string_view>

#include "base/hash.hpp"

namespace symblock {
namespace {

// The costs of two shards of one failure domain at distances 1 and 2. A link between two
// controllers costs 1 for each link that they already have.
constexpr int kNeighborConflictCost = 1 << 16;
constexpr int kSecondNeighborConflictCost = 1 << 8;
// The positions that are evaluated for each shard, which keeps the build time linear.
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
  void insert_entry(RingEntry entry) {
    if (entries_.empty()) {
      ++get_link_count(entry, entry);
      return entries_.push_back(entry);
    }
    const auto first_index = static_cast<size_t>(
        std::ranges::upper_bound(entries_, entry.hash, {}, &RingEntry::hash) - entries_.begin());
    size_t index =
        std::ranges::min(
            std::views::iota(first_index, first_index + std::min(entries_.size(), kMaxProbeCount)) |
            std::views::transform([&](size_t candidate) {
              return std::pair(compute_insertion_cost(entry, candidate), candidate);
            }))
            .second;
    const RingEntry& left = get_entry(index, -1);
    const RingEntry& right = get_entry(index, 0);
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
    return entries_[(index + 2 * entries_.size() + offset) % entries_.size()];
  }

  int& get_link_count(const RingEntry& first, const RingEntry& second) {
    const auto [low, high] = std::minmax(first.controller_index, second.controller_index);
    return link_counts_[low][high];
  }

  // Returns the change of the ring's cost if `entry` is inserted before the entry at `index`.
  int compute_insertion_cost(const RingEntry& entry, size_t index) {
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
           kSecondNeighborConflictCost * second_neighbor_count + get_link_count(left, entry) +
           get_link_count(entry, right) - (get_link_count(left, right) - 1);
  }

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
                            .hash = IntegerHash()(uint64_t{node.id} << 32 | index)});
    }
    ++controller_index;
  }
  return builder.list_shards();
}

}  // namespace symblock
