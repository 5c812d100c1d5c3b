#include "control/load_collector.hpp"

#include <algorithm>
#include <string_view>

#include "balancer/load_table.hpp"

namespace symblock {
namespace {

// The first round may cover any time, and the variance needs two more.
constexpr uint32_t kMinRoundCount = 3;
// The samples behind the loads of volumes and hosts, per round and over all controllers.
constexpr size_t kClientSampleCount = 16384;
constexpr double kClientSmoothingFactor = 0.4;
constexpr float kMinClientRate = 0.05F;
// Of all operations. Too much only spreads a slice further than necessary.
constexpr float kAssumedFloodFraction = 1.0F / 16;
constexpr size_t kMaxListedCount = 32;
constexpr size_t kMaxThrottledCount = 1024;
constexpr float kMinThrottledFraction = 0.005F;
constexpr size_t kMaxDecisionCount = 128;

template <typename Entry>
std::vector<Entry> select_busiest(std::vector<Entry> entries, auto get_operations,
                                  size_t max_count = kMaxListedCount) {
  const size_t count = std::min(entries.size(), max_count);
  std::ranges::partial_sort(entries, entries.begin() + count, std::greater(), get_operations);
  entries.resize(count);
  return entries;
}

template <typename Id>
std::vector<ClientLoad> select_busiest_clients(const std::map<Id, ClientLoad>& table) {
  const auto values = std::views::values(table);
  const std::vector<ClientLoad> clients(values.begin(), values.end());
  std::vector<ClientLoad> selection = select_busiest(clients, &ClientLoad::operations);
  std::vector<ClientLoad> throttled;
  std::ranges::copy_if(clients, std::back_inserter(throttled), [](const ClientLoad& client) {
    return client.get_throttled_fraction() >= kMinThrottledFraction;
  });
  for (const auto& candidates :
       {select_busiest(clients, &ClientLoad::bytes),
        select_busiest(clients, &ClientLoad::get_mean_latency),
        select_busiest(throttled, &ClientLoad::throttled_operations, kMaxThrottledCount)}) {
    for (const ClientLoad& client : candidates) {
      if (std::ranges::count(selection, client.id, &ClientLoad::id) == 0) {
        selection.push_back(client);
      }
    }
  }
  return selection;
}

}  // namespace

LoadCollector::LoadCollector(ControlContext& context, MetricsCollector& collector)
    : context_(context), collector_(collector) {
  collector.set_balancer_source([this] { return get_status(); });
  collector.set_load_handler([this](NodeMetrics metrics, bool is_flooded) {
    has_flood_report_ |= is_flooded;
    const NodeId node = metrics.node;
    pending_metrics_[node] = std::move(metrics);
  });
}

void LoadCollector::handle_tick() {
  const BalancerOptions& options = context_.options.planner.balancer;
  // The other controllers need enough samples for an early round too.
  const Duration interval =
      options.round_interval / (has_flood_report_ ? kMaxReportsPerRound - 1 : 1);
  if (context_.get_running_time() - round_time_ < interval) return;
  has_flood_report_ = false;
  round_time_ = context_.get_running_time();
  // The planner's successor keeps a model too, which it needs as soon as the planner fails.
  const NodeId self = context_.get_admitted_id(*context_.get_map());
  const bool is_standby = self != 0 && self == context_.get_planner_id(context_.get_planner_id());
  if (!context_.is_planner() && !is_standby) {
    model_.reset();
    pending_metrics_.clear();
    volumes_.clear();
    sessions_.clear();
    return;
  }
  if (!model_) model_.emplace(options);
  std::vector<NodeId> ids;
  const auto add_nodes = [&](NodeRole role) {
    for (const Node* node : context_.get_map()->list_up_nodes(role)) ids.push_back(node->id);
  };
  add_nodes(NodeRole::kController);
  const LoadQuery query{model_->get_hot_threshold(),
                        static_cast<uint32_t>(kClientSampleCount / ids.size() + 1), is_standby,
                        model_->get_flood_rate(),
                        kAssumedFloodFraction * model_->get_mean_total().operations};
  // The request also tells a node whether the planner can commit its reports.
  if (!is_standby) add_nodes(NodeRole::kPool);
  collector_.collect_metrics(
      ids, [this](std::vector<NodeMetrics> metrics) { add_round(std::move(metrics)); },
      {.load_query = query});
}

const LoadModel* LoadCollector::find_model() const {
  return context_.is_planner() ? find_takeover_model() : nullptr;
}

const LoadModel* LoadCollector::find_takeover_model() const {
  return model_ && model_->get_round_count() >= kMinRoundCount ? &*model_ : nullptr;
}

void LoadCollector::add_round(std::vector<NodeMetrics> metrics) {
  if (!model_) return;
  std::vector<LoadReport> reports;
  std::map<ShardId, ShardActivity> activities;
  for (NodeMetrics& entry : metrics) {
    const NodeId node = entry.node;
    if (entry.load) pending_metrics_[node] = std::move(entry);
  }
  for (auto& [node, entry] : std::exchange(pending_metrics_, {})) {
    for (uint32_t index = 0; index < entry.shards.size(); ++index) {
      const ShardSample& sample = entry.shards[index];
      activities[{entry.node, index}] = {sample.busy_nanoseconds, sample.host_operation_count};
    }
    entry.load->node = entry.node;
    reports.push_back(std::move(*entry.load));
  }
  model_->add_round(*context_.get_map(), reports);
  model_->get_speeds().add_round(activities);
  update_clients(volumes_, reports, &LoadReport::volumes);
  update_clients(sessions_, reports, &LoadReport::sessions);
  update_status();
}

void LoadCollector::update_clients(ClientTable& table, std::span<const LoadReport> reports,
                                   std::vector<ClientLoad> LoadReport::* clients) const {
  const auto weight =
      static_cast<float>(std::max(kClientSmoothingFactor, 1.0 / model_->get_round_count()));
  for (auto& [id, client] : table) client.add_scaled(client, -weight);
  std::erase_if(table, [](const auto& entry) { return entry.second.operations < kMinClientRate; });
  for (const LoadReport& report : reports) {
    for (const ClientLoad& observation : report.*clients) {
      table.try_emplace(observation.id, ClientLoad{observation.id})
          .first->second.add_scaled(observation, weight);
    }
  }
}

std::vector<ClientLoad> LoadCollector::list_hosts() const {
  std::map<std::string_view, ClientLoad> hosts;
  for (const auto& [id, load] : sessions_) {
    const Session* session = context_.get_map()->find_session(id);
    if (session == nullptr) continue;
    ClientLoad& host = hosts[session->owner_name];
    host.id = id;
    host.add_scaled(load, 1);
  }
  return select_busiest_clients(hosts);
}

void LoadCollector::update_status() {
  MapEditor editor(context_.get_map());
  const SliceLayout layout(editor);
  const LoadVector imbalance = LoadTable(layout, *model_).get_imbalance();
  status_.operations_ratio = static_cast<float>(imbalance[kOperations]);
  status_.work_ratio = static_cast<float>(imbalance[kWork]);
  status_.hot_blocks = model_->list_hot_blocks(*context_.get_map());
  std::vector<SliceLoad> slices;
  for (const SliceEstimate& estimate : model_->get_estimates()) {
    if (estimate.latest.operations > 0) {
      slices.push_back({estimate.first_key, estimate.last_key, estimate.latest});
    }
  }
  status_.slices = select_busiest(std::move(slices),
                                  [](const SliceLoad& slice) { return slice.load.operations; });
  status_.volumes = select_busiest_clients(volumes_);
  status_.hosts = list_hosts();
}

void LoadCollector::record_decisions(std::span<const Decision> decisions, MapVersion version) {
  for (Decision decision : decisions) {
    status_.swap_count += decision.kind == DecisionKind::kSwap ? 1 : 0;
    status_.move_count += decision.kind == DecisionKind::kMove ? 1 : 0;
    status_.split_count += decision.kind == DecisionKind::kSplit ? 1 : 0;
    status_.merge_count += decision.kind == DecisionKind::kMerge ? 1 : 0;
    decision.version = version;
    decisions_.emplace_front(context_.reactor.get_time(), decision);
    if (decisions_.size() > kMaxDecisionCount) decisions_.pop_back();
  }
}

std::optional<BalancerStatus> LoadCollector::get_status() const {
  if (!model_ || model_->get_round_count() == 0 || !context_.is_planner()) return std::nullopt;
  BalancerStatus status = status_;
  for (const auto& [time, decision] : decisions_) {
    status.decisions.push_back(decision);
    status.decisions.back().age_seconds =
        std::chrono::duration<float>(context_.reactor.get_time() - time).count();
  }
  return status;
}

}  // namespace symblock
