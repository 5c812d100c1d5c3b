// Swaps, moves, splits and merges at random moments, and faults in the middle of them.
#include <spdlog/spdlog.h>

#include "simulation/cluster/fault_injector.hpp"
#include "simulation/cluster/slice_moves.hpp"

namespace symblock::simulation {

void FaultInjector::change_slice(const std::set<RoutingKey>& keys) {
  SimulatedNode& proposer = draw_any_node(NodeRole::kController);
  const Node* target =
      cluster_.get_map()->find_node(draw_any_node(NodeRole::kController).get_name());
  if (!proposer.is_running() || target == nullptr) return;
  ControlPort& port = proposer.get_control_port();
  const RoutingKey key = *keys.begin();
  const size_t slice_count = cluster_.get_map()->get_base_slice(key).slices.size();
  if (!random_.draw_chance(resize_probability_)) {
    const ShardId shard{target->id, random_.draw_between(0U, target->shard_count - 1)};
    port.propose(random_.draw_chance(0.5) ? make_forced_swap(key) : make_forced_copy(key, shard));
  } else if (random_.draw_below(slice_count + 1) < 2) {
    port.propose(make_forced_split(keys));
  } else {
    port.propose(make_forced_merge(key));
  }
  if (random_.draw_chance(0.3)) workload_.submit_burst();
}

void FaultInjector::schedule_constant_changes(Duration max_interval) {
  cluster_.get_world().schedule(random_.draw_duration(max_interval / 8, max_interval), [=, this] {
    if (are_slices_changing_) change_slice(workload_.draw_keys());
    schedule_constant_changes(max_interval);
  });
}

FaultInjector::Undo FaultInjector::move_slices() {
  for (int count = random_.draw_logarithmic(1, 16); count > 0; --count) {
    cluster_.get_world().schedule(random_.draw_duration(10us, 20ms),
                                  [this] { change_slice(workload_.draw_keys()); });
  }
  return nullptr;
}

// The fault hits one of the slice's holders within a few round trips of one of its next epochs.
FaultInjector::Undo FaultInjector::interrupt_slice_change() {
  const std::set<RoutingKey> keys = workload_.draw_keys();
  const auto get_slice = [&] { return cluster_.get_map()->get_slice(*keys.begin()); };
  change_slice(keys);
  for (int count = random_.draw_between(1, 2); count > 0; --count) {
    cluster_.run_until([&, epoch = get_slice().epoch] { return get_slice().epoch != epoch; },
                       kFailureTimeout / 2);
    workload_.submit_burst();
  }
  cluster_.run_for(random_.draw_duration(20us, 3ms));
  const Slice slice = get_slice();
  const auto victim = random_.draw_value({slice.home, slice.home, slice.mirror, slice.syncing});
  if (!victim) return nullptr;
  SimulatedNode& node = cluster_.get_node(victim->shard);
  if (!node.is_running()) return nullptr;
  faulty_hosts_.insert(node.get_host());
  if (random_.draw_chance(0.3)) return pause_reactors(node.get_process().get_reactors());
  if (random_.draw_chance(0.3)) return reset_host_connections(node.get_host());
  return crash_node(node, random_.draw_chance(0.5));
}

}  // namespace symblock::simulation
