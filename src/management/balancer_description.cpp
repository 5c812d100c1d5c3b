#include "management/balancer_description.hpp"

#include <algorithm>
#include <cmath>

#include "base/units.hpp"
#include "map/move_transitions.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxHotBlockRiskCount = 3;

double round_ratio(float ratio) { return std::round(ratio * 100.0) / 100; }

// Omits the index of a controller's only shard.
std::string format_shard(const ClusterMap& map, ShardId shard) {
  const Node* node = map.find_node(shard.node);
  if (node == nullptr) return fmt::format("removed node {}", shard.node);
  return node->shard_count == 1 ? node->name : fmt::format("{}/{}", node->name, shard.index);
}

Json describe_placement(const ClusterMap& map, const Placement& placement) {
  return Json::array({format_shard(map, placement.home), format_shard(map, placement.mirror)});
}

std::string_view get_kind_name(DecisionKind kind) {
  switch (kind) {
    case DecisionKind::kSwap:
      return "swap";
    case DecisionKind::kMove:
      return "move";
    case DecisionKind::kSplit:
      return "split";
    case DecisionKind::kMerge:
      return "merge";
  }
  return "unknown";
}

std::string format_reason(const ClusterMap& map, const Decision& decision) {
  switch (decision.reason) {
    case DecisionReason::kOperations:
    case DecisionReason::kWork:
      return fmt::format("{} had {:.2f} times the mean {}", format_shard(map, decision.shard),
                         decision.share,
                         decision.reason == DecisionReason::kWork ? "work" : "host operations");
    case DecisionReason::kDraining:
      return fmt::format("{} is draining", format_shard(map, decision.shard));
    case DecisionReason::kHotSlice:
      return fmt::format("it had {:.2f} times a shard's mean load: {} pieces", decision.share,
                         decision.slice_count);
    case DecisionReason::kNotPartners:
      return "its home and its mirror are not partners";
    case DecisionReason::kColdSlices:
      return decision.kind == DecisionKind::kMerge
                 ? fmt::format("{} neighbors are cold", decision.slice_count)
                 : "it is cold, and is to merge with its neighbors";
  }
  return "unknown";
}

Json describe_decisions(const ClusterMap& map, const BalancerStatus& balancer) {
  Json rows = Json::array();
  for (const Decision& decision : balancer.decisions) {
    rows.push_back({{"age_seconds", round_ratio(decision.age_seconds)},
                    {"map_version", decision.version},
                    {"action", get_kind_name(decision.kind)},
                    {"first_key", fmt::format("{:016x}", decision.first_key)},
                    {"from", describe_placement(map, decision.source)},
                    {"to", describe_placement(map, decision.target)},
                    {"ops_per_second", std::lround(decision.operations)},
                    {"reason", format_reason(map, decision)}});
  }
  return rows;
}

Json describe_hot_blocks(const ClusterStatus& status) {
  Json rows = Json::array();
  const NodeMetrics* node = status.find_balancer();
  if (node == nullptr) return rows;
  for (const HotBlock& block : node->balancer->hot_blocks) {
    const Volume* volume = status.map->find_volume(block.volume_id);
    if (volume == nullptr) continue;
    const Slice& slice = status.map->get_slice(get_routing_key(volume->id, block.block_index));
    if (!slice.home) continue;
    rows.push_back({{"volume", volume->name},
                    {"home", status.map->find_node(slice.home->shard.node)->name},
                    {"offset", block.block_index * kBlockSize},
                    {"length", block.block_count * kBlockSize},
                    {"ops_per_second", std::lround(block.operations)},
                    {"controller_shares", round_ratio(block.share)}});
  }
  return rows;
}

}  // namespace

Json describe_balancer(const ClusterStatus& status) {
  const ClusterMap& map = *status.map;
  const NodeMetrics* node = status.find_balancer();
  const BalancerStatus balancer = node == nullptr ? BalancerStatus() : *node->balancer;
  const std::string_view active_state = node == nullptr ? "starting" : "running";
  return {
      {"state", map.settings.is_balancer_paused ? "paused" : active_state},
      {"controller", node == nullptr ? Json() : Json(map.find_node(node->node)->name)},
      {"host_ops_ratio", node == nullptr ? Json() : Json(round_ratio(balancer.operations_ratio))},
      {"work_ratio", node == nullptr ? Json() : Json(round_ratio(balancer.work_ratio))},
      {"slice_count", status.summary.slice_count},
      {"base_slice_count", map.base_slices.size()},
      {"moving_slice_count", std::ranges::count_if(map.get_slices(), is_moving)},
      {"swaps_total", balancer.swap_count},
      {"moves_total", balancer.move_count},
      {"splits_total", balancer.split_count},
      {"merges_total", balancer.merge_count},
      {"hot_blocks", describe_hot_blocks(status)},
      {"recent", describe_decisions(map, balancer)}};
}

std::vector<std::string> list_balance_risks(const ClusterStatus& status) {
  std::vector<std::string> risks;
  for (const Json& block : describe_hot_blocks(status)) {
    if (risks.size() == kMaxHotBlockRiskCount) break;
    risks.push_back(
        fmt::format("The {} at offset {} of volume {} get {} requests per second, {:.1f} times a "
                    "controller's mean, on {}. They cannot be balanced.",
                    format_size(block["length"].get<uint64_t>()), block["offset"].get<uint64_t>(),
                    block["volume"].get<std::string>(), block["ops_per_second"].get<int64_t>(),
                    block["controller_shares"].get<double>(), block["home"].get<std::string>()));
  }
  return risks;
}

}  // namespace symblock
