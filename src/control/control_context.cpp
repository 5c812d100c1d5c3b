#include "control/control_context.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "map/drain_transitions.hpp"

namespace symblock {
namespace {

// A longer gap between two ticks counts as a pause of this process.
constexpr int kMaxCountedTicks = 3;
// In rounds of load reports. It covers the replacement of a failed planner.
constexpr int kPlannerTimeout = 3;
// In failure timeouts. A thread that runs for longer without finishing a batch may be in a loop.
constexpr int kMaxBusyPeriod = 3;

Identity make_identity(const Node& node, const ControlOptions& options) {
  return {.cluster_id = options.cluster_id,
          .kind = PeerKind::kNode,
          .name = node.name,
          .shard = {.index = kControlShardIndex},
          .incarnation = node.incarnation,
          .credential = options.credential};
}

}  // namespace

ControlContext::ControlContext(Reactor& reactor, MapStore& store, MapDatabase& database, Node node,
                               std::span<const ShardMetrics> metrics, const ControlOptions& options,
                               ControlHooks hooks, MessageHandler& handler)
    : reactor(reactor),
      store(store),
      node(std::move(node)),
      metrics(metrics),
      options(options),
      hooks(std::move(hooks)),
      messenger(reactor, store, make_identity(this->node, options), handler,
                {.damaged_frame_count = &damaged_frame_count}),
      proposer(reactor, store, database, this->options, this->node.incarnation),
      tick_time_(reactor.get_time()),
      shard_progress_(metrics.size()) {
  record_planner_state(false);
}

void ControlContext::handle_tick() {
  const Duration elapsed = reactor.get_time() - std::exchange(tick_time_, reactor.get_time());
  running_time_ += std::min(elapsed, kMaxCountedTicks * options.tick_interval);
  proposer.set_planner(get_map() != nullptr && is_planner());
  for (size_t index = 0; index < metrics.size(); ++index) {
    const uint64_t count = metrics[index].progress_count;
    ShardProgress& progress = shard_progress_[index];
    if (count != progress.count) progress = {count, running_time_};
    const Duration period = running_time_ - progress.change_time;
    if (period < options.failure_timeout / 4 || period > kMaxBusyPeriod * options.failure_timeout) {
      continue;
    }
    const Duration previous_time = std::exchange(progress.cpu_time, hooks.get_cpu_time(index));
    if (previous_time != Duration() && previous_time != progress.cpu_time) {
      progress.busy_period = period;
    }
  }
}

Duration ControlContext::get_shard_stall() const {
  Duration stall{};
  for (const ShardProgress& progress : shard_progress_) {
    stall = std::max(stall, running_time_ - progress.change_time - progress.busy_period);
  }
  return stall;
}

NodeId ControlContext::get_admitted_id(const ClusterMap& map) const {
  // The search by name takes linear time, and each tick calls this several times.
  const Node* entry = map.find_node(messenger.get_identity().shard.node);
  if (entry == nullptr || entry->name != node.name) entry = map.find_node(node.name);
  return entry != nullptr && entry->is_up && entry->incarnation == node.incarnation ? entry->id : 0;
}

NodeId ControlContext::get_planner_id(NodeId excluded_id) const {
  NodeId slow_id = 0;
  for (const auto& [id, entry] : *get_map()->nodes) {
    if (!entry.is_up || entry.role != NodeRole::kController || id == excluded_id) continue;
    if (!is_drained_as_slow(&entry)) return id;
    slow_id = id;
  }
  return slow_id;
}

bool ControlContext::is_planner() const {
  const NodeId self = get_admitted_id(*get_map());
  return self != 0 && self == get_planner_id();
}

bool ControlContext::can_rely_on_planner() const {
  return running_time_ < planner_expiry_time_ && get_map() != nullptr &&
         get_admitted_id(*get_map()) != 0 && get_planner_id() != 0 && !is_planner();
}

void ControlContext::record_planner_state(bool is_stalled) {
  planner_expiry_time_ = running_time_;
  if (is_stalled) return record_probe("control.planner_stalled");
  planner_expiry_time_ += kPlannerTimeout * options.planner.balancer.round_interval;
}

Channel& ControlContext::get_channel(NodeId id) {
  if (Channel* channel = find_channel(id)) return *channel;
  Channel& channel = messenger.connect(ShardId{id, kControlShardIndex});
  channels_[id] = {channel.get_id(), id, get_map()->find_node(id)->incarnation};
  return channel;
}

Channel* ControlContext::find_channel(NodeId id) {
  const auto position = channels_.find(id);
  return position == channels_.end() ? nullptr : messenger.find_channel(position->second.id);
}

OutgoingChannel ControlContext::remove_channel(const Channel& channel) {
  const auto position = std::ranges::find_if(
      channels_, [&](const auto& entry) { return entry.second.id == channel.get_id(); });
  return position == channels_.end() ? OutgoingChannel{} : channels_.extract(position).mapped();
}

}  // namespace symblock
