#include "controller/request/credit_table.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/test_hooks.hpp"
#include "controller/replication/link.hpp"

namespace symblock {
namespace {

// The budget for requests in transit is what the shard has answered in this many ticks.
constexpr uint32_t kBudgetTickCount = 10;
constexpr uint64_t kMaxTransitBudget = uint64_t{4} * kShardBudget;
// Requests that wait in the shard have a second budget, so that they do not stop their flow.
constexpr uint32_t kHeldBudget = 2 * kShardBudget;
// Beyond this, only a flow that gets final replies gets more credit.
constexpr uint64_t kMaxHeldCost = uint64_t{4} * kShardBudget;
// This many competing flows of one volume keep a shard busy with one block in transit each.
constexpr uint32_t kMinFloodFlowCount = 256;
// All hosts may start to use their unused credit at once, so it follows the used part.
constexpr uint32_t kGrowthFactor = 4;
// Longer than the time that an overloaded shard takes to answer its budget.
constexpr uint32_t kIdleTickCount = 100;

}  // namespace

bool CreditTable::update_flow(const ReplyTarget& target, const IoRequest& header,
                              uint32_t connection_cost) {
  FlowState& flow = flows_[FlowKey(target)];
  flow.outstanding_cost = std::min(header.outstanding_cost, kMaxFlowCredit);
  flow.request_cost = target.cost;
  flow.request_tick = tick_;
  if ((header.outstanding_cost > target.cost || (header.flags & kIoHasBacklog) != 0) &&
      !std::exchange(flow.is_competing, true)) {
    ++competing_flow_counts_[target.volume_id];
  }
  return (header.flags & kIoNeedsCredit) != 0 && connection_cost >= header.outstanding_cost &&
         held_cost_ < kMaxHeldCost &&
         compute_credit(target, connection_cost) > header.outstanding_cost;
}

void CreditTable::add_volume_load(VolumeId volume_id, uint64_t cost) {
  heavy_volumes_.add_load(volume_id, cost);
  total_load_ += cost;
  const auto entry = competing_flow_counts_.find(volume_id);
  if (entry != competing_flow_counts_.end() && entry->second >= kMinFloodFlowCount) {
    flood_load_ += cost;
  }
}

uint32_t CreditTable::compute_credit(const ReplyTarget& target, uint32_t connection_cost) const {
  if (!is_rule_enabled("share_credits")) return kMaxFlowCredit;
  const auto entry = flows_.find(FlowKey(target));
  if (entry == flows_.end()) return kInitialCredit;
  const FlowState& flow = entry->second;
  const uint32_t competitor_count =
      flow.is_competing ? competing_flow_counts_.at(target.volume_id) : 0;
  const bool is_flood = may_be_flooded_ && competitor_count >= kMinFloodFlowCount;
  const bool is_weighted =
      credit_per_weight_ != 0 && flow.is_competing && !is_flood && is_heavy(target.volume_id);
  // A light volume's request waits for three batches, and behind the mirror link's records.
  if (flow.is_competing && !is_flood && !is_weighted && light_volume_tick_count_ != 0 &&
      is_heavy(target.volume_id) && is_rule_enabled("limit_heavy_volumes")) {
    const size_t flow_count = heavy_volumes_.count_hot_keys() * competitor_count;
    return std::max(static_cast<uint32_t>(kHeavyVolumeBudget / flow_count), kInitialCredit);
  }
  // Single large requests take no share from other flows, but all of them may start to compete.
  const auto divisor = static_cast<uint32_t>(
      flow.is_competing ? competing_flow_counts_.size() * competitor_count : flows_.size());
  const uint32_t transit_credit =
      is_flood ? kBlockSize
               : std::min(transit_budget_ / divisor,
                          kGrowthFactor * std::max(flow.outstanding_cost, kInitialCredit));
  const uint32_t held_credit =
      std::min({kHeldBudget / divisor, flow.outstanding_cost, connection_cost});
  const uint32_t credit = std::min(transit_credit + held_credit, kMaxFlowCredit);
  if (!is_weighted) return credit;
  const double share = credit_per_weight_ * get_weight(target.volume_id) / competitor_count;
  return static_cast<uint32_t>(std::min<double>(std::max<double>(share, kInitialCredit), credit));
}

void CreditTable::update_connection(uint64_t channel_id) {
  ConnectionState& connection = connections_[channel_id];
  connection.request_tick = tick_;
  connection.transit_credit = std::min<uint64_t>(
      uint64_t{kGrowthFactor} * connection.transit_credit, transit_budget_ / connections_.size());
}

uint32_t CreditTable::get_connection_credit(uint64_t channel_id, uint32_t connection_cost) const {
  if (!is_rule_enabled("share_credits") || !is_rule_enabled("connection_credits"))
    return kMaxConnectionCost;
  uint32_t transit_credit = kInitialCredit;
  uint32_t held_credit = connection_cost;
  if (const auto entry = connections_.find(channel_id); entry != connections_.end()) {
    const auto divisor = static_cast<uint32_t>(connections_.size());
    transit_credit = std::min(entry->second.transit_credit, transit_budget_ / divisor);
    if (is_congested_) held_credit = std::min(held_credit, kHeldBudget / divisor);
  }
  return std::min(transit_credit + held_credit, kMaxConnectionCost);
}

void CreditTable::handle_tick() {
  if (light_volume_tick_count_ != 0) --light_volume_tick_count_;
  if (++tick_ % kBudgetTickCount != 0) return;
  // In a saturated cluster, a volume with a small share of the load has many competing flows too.
  may_be_flooded_ = flood_load_ == 0 || flood_load_ >= total_load_ / 4;
  total_load_ = flood_load_ = 0;
  heavy_volumes_.finish_window(kBudgetTickCount * kTickInterval);
  transit_budget_ =
      std::clamp<uint64_t>(std::exchange(answered_cost_, 0), kShardBudget, kMaxTransitBudget);
  erase_idle_entries();
  credit_per_weight_ = compute_credit_per_weight();
}

// A saturated shard serves its flows in proportion to their bytes in flight. A flow can always send
// one request and kInitialCredit, so that is the share of the volume with the lowest weight.
double CreditTable::compute_credit_per_weight() const {
  if (limits_ == nullptr || heavy_volumes_.count_hot_keys() < 2) return 0;
  std::map<VolumeId, double> min_credits;
  for (const auto& [key, flow] : flows_) {
    if (!flow.is_competing || !is_heavy(key.volume_id)) continue;
    min_credits[key.volume_id] += std::max(flow.request_cost, kInitialCredit);
  }
  std::set<uint32_t> weights;
  double total_weight = 0;
  double credit_per_weight = 0;
  for (const auto& [volume_id, min_credit] : min_credits) {
    const uint32_t weight = get_weight(volume_id);
    weights.insert(weight);
    total_weight += weight;
    credit_per_weight = std::max(credit_per_weight, min_credit / weight);
  }
  if (weights.size() < 2 || !is_rule_enabled("weigh_credits")) return 0;
  return std::max(credit_per_weight, kHeavyVolumeBudget / total_weight);
}

void CreditTable::erase_idle_entries() {
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    const bool is_idle = tick_ - entry->second.request_tick >= kIdleTickCount;
    entry = is_idle ? connections_.erase(entry) : std::next(entry);
  }
  for (auto entry = flows_.begin(); entry != flows_.end();) {
    if (tick_ - entry->second.request_tick < kIdleTickCount) {
      ++entry;
      continue;
    }
    const VolumeId volume_id = entry->first.volume_id;
    if (entry->second.is_competing && --competing_flow_counts_.at(volume_id) == 0) {
      competing_flow_counts_.erase(volume_id);
    }
    entry = flows_.erase(entry);
  }
}

}  // namespace symblock
