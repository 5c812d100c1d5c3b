// Planned changes, and the faults that need an operator or an otherwise healthy cluster.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "map/pool_placement.hpp"
#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {

// The request may be refused, for example because too few nodes would remain.
void FaultInjector::submit_in_background(AdminRequest request, std::function<void(bool)> callback) {
  ++pending_admin_request_count_;
  cluster_.submit_admin_request(
      std::move(request), [this, callback = std::move(callback)](const Result<AdminReply>& reply) {
        if (!reply) spdlog::info("admin request failed: {}", reply.error().message);
        if (callback) callback(reply.has_value());
        --pending_admin_request_count_;
      });
}

// Submits `inverse` after both the fault's end and the reply to `request`.
FaultInjector::Undo FaultInjector::submit_with_inverse(AdminRequest request, AdminRequest inverse) {
  auto finish_step = [this, inverse = std::move(inverse), count = std::make_shared<int>(0)] {
    if (++*count == 2) submit_in_background(inverse);
  };
  submit_in_background(std::move(request), [finish_step](bool) { finish_step(); });
  return finish_step;
}

FaultInjector::Undo FaultInjector::drain_node() {
  const std::string name = draw_node().get_name();
  return submit_with_inverse({.operation = AdminOperation::kDrainNode, .name = name},
                             {.operation = AdminOperation::kResumeNode, .name = name});
}

// The node is down or draining, and later joins as a new node, mostly with its old storage.
FaultInjector::Undo FaultInjector::remove_node() {
  SimulatedNode& node = draw_node();
  Undo undo = random_.draw_chance(0.7)
                  ? crash_node(node, random_.draw_chance(0.3))
                  : submit_with_inverse(
                        {.operation = AdminOperation::kDrainNode, .name = node.get_name()},
                        {.operation = AdminOperation::kResumeNode, .name = node.get_name()});
  workload_.submit_burst();
  cluster_.run_for(random_.draw_duration(1ms, 3 * kFailureTimeout));
  submit_in_background({.operation = AdminOperation::kRemoveNode,
                        .name = node.get_name(),
                        .accept_data_loss = random_.draw_chance(0.3)});
  return undo;
}

FaultInjector::Undo FaultInjector::stop_cluster() {
  return submit_with_inverse({.operation = AdminOperation::kStopCluster},
                             {.operation = AdminOperation::kResumeCluster});
}

// The fault's end raises the limits, so that the rest of the run still uses tokens.
FaultInjector::Undo FaultInjector::limit_volume() {
  AdminRequest request{.operation = AdminOperation::kSetVolumeLimits,
                       .names = {random_.draw_element(workload_.get_volumes()).name}};
  AdminRequest inverse = request;
  request.limits = {.max_iops = random_.draw_value<uint64_t>({0, 100, 2000}),
                    .max_bandwidth = random_.draw_value<uint64_t>({0, 16 << 20}),
                    .weight = random_.draw_value<uint32_t>({1, 100, 1000})};
  inverse.limits = {.max_iops = random_.draw_value<uint64_t>({0, 100'000}), .max_bandwidth = 0};
  return submit_with_inverse(std::move(request), std::move(inverse));
}

// The end of the fault is a second signal, which may interrupt any step of the shutdown.
FaultInjector::Undo FaultInjector::shut_down_node() {
  SimulatedNode& node = draw_node();
  node.shut_down();
  return [&node] {
    node.kill();
    node.start();
  };
}

FaultInjector::Undo FaultInjector::shut_down_several_nodes() {
  const double probability = random_.draw_value({0.5, 1.0});
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!random_.draw_chance(probability)) continue;
    node.shut_down();
    nodes.push_back(&node);
  }
  return [this, nodes] {
    for (SimulatedNode* node : nodes) node->kill();
    restart_nodes_gradually();
  };
}

// The nodes and the database get their signals in any order, and a power-off follows.
FaultInjector::Undo FaultInjector::shut_down_site() {
  // A start that an earlier fault has scheduled would restart a node that has exited.
  cluster_.run_for(kMaxRestartDelay);
  const LossVersions losses = cluster_.get_map()->newest_losses;
  const Duration max_delay =
      random_.draw_value<Duration>({2ms, kFailureTimeout, 20 * kFailureTimeout});
  const auto draw_delay = [&] { return Duration(random_.draw_below(max_delay.count())); };
  World& world = cluster_.get_world();
  workload_.submit_burst();
  for (SimulatedNode& node : cluster_.get_nodes()) {
    world.schedule(draw_delay(), [&node] { node.shut_down(); });
  }
  if (random_.draw_chance(0.8)) {
    world.schedule(draw_delay(), [this] { network_.set_isolated(MemoryDatabase::kHost, true); });
  }
  cluster_.run_for(max_delay);
  cluster_.poll_until("every node exits", [&] {
    return std::ranges::none_of(cluster_.get_nodes(), &SimulatedNode::is_running);
  });
  cut_power_without_images();
  network_.set_isolated(MemoryDatabase::kHost, false);
  restart_nodes_gradually();
  cluster_.wait_for_redundancy();
  if (cluster_.get_map()->newest_losses != losses) {
    throw SimulationFailure("data loss after a shutdown of every node");
  }
  return nullptr;
}

// Some nodes store markers, or ask for them. The cluster then goes on, and may lose their caches.
FaultInjector::Undo FaultInjector::interrupt_shutdown_destage() {
  const Undo start_database = stop_database();
  const double probability = random_.draw_value({0.2, 0.5, 1.0});
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!random_.draw_chance(probability)) continue;
    node.shut_down();
    nodes.push_back(&node);
  }
  cluster_.run_for(cluster_.get_environment().options.control.shutdown.database_timeout);
  workload_.submit_burst();
  cluster_.run_for(random_.draw_duration(10ms, kFailureTimeout));
  start_database();
  return [this, nodes] {
    for (SimulatedNode* node : nodes) {
      node->kill();
      if (random_.draw_chance(0.5)) node->cut_power();
    }
    restart_nodes_gradually();
  };
}

FaultInjector::Undo FaultInjector::replace_volume() {
  workload_.replace_volume();
  return nullptr;
}

FaultInjector::Undo FaultInjector::fence_host() {
  SimulatedHost& host = random_.draw_element(cluster_.get_hosts());
  if (!host.is_ready()) return nullptr;
  const size_t history_index = cluster_.get_checker().begin_session_close(host.get_session_id());
  submit_in_background(
      {.operation = AdminOperation::kCloseSessions, .ids = {host.get_session_id()}},
      [this, history_index](bool is_closed) {
        if (is_closed) cluster_.get_checker().end_session_close(history_index);
      });
  return [&host] {
    host.kill();
    host.start();
  };
}

void FaultInjector::stop_and_power_cycle() {
  cluster_.run_admin_request({.operation = AdminOperation::kStopCluster});
  for (SimulatedNode& node : cluster_.get_nodes()) node.cut_power();
  if (random_.draw_chance(0.3)) draw_node(NodeRole::kPool).erase_storage();
  cluster_.run_for(random_.draw_duration(1ms, kFailureTimeout));
  restart_nodes_gradually();
  cluster_.wait_for_redundancy();
}

FaultInjector::Undo FaultInjector::run_planned_stop() {
  workload_.submit_burst();
  stop_and_power_cycle();
  return nullptr;
}

FaultInjector::Undo FaultInjector::take_snapshots() {
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (random_.draw_chance(0.5))
      storage_snapshots_[node.get_name()] = node.take_storage_snapshot();
  }
  database_snapshot_ = cluster_.get_environment().database.get_contents();
  return nullptr;
}

// Returns a snapshot from before earlier faults, or else from a moment ago.
SimulatedNode::StorageSnapshot FaultInjector::obtain_old_snapshot(const SimulatedNode& node) {
  const auto entry = storage_snapshots_.find(node.get_name());
  if (entry != storage_snapshots_.end() && random_.draw_chance(0.7)) return entry->second;
  workload_.submit_burst();
  cluster_.run_for(random_.draw_duration(10us, 2ms));
  SimulatedNode::StorageSnapshot snapshot = node.take_storage_snapshot();
  workload_.submit_burst();
  cluster_.run_for(random_.draw_duration(100us, 2 * kFailureTimeout));
  return snapshot;
}

FaultInjector::Undo FaultInjector::roll_back_node() {
  SimulatedNode& node = draw_node();
  const SimulatedNode::StorageSnapshot snapshot = obtain_old_snapshot(node);
  node.kill();
  node.roll_back_storage(snapshot);
  cluster_.run_for(random_.draw_duration(10us, 2 * kFailureTimeout));
  node.start();
  cluster_.wait_for_redundancy();
  return nullptr;
}

// All nodes of one role crash, and the one with old storage restarts first.
FaultInjector::Undo FaultInjector::roll_back_one_of_all_nodes() {
  SimulatedNode& node = draw_node();
  const SimulatedNode::StorageSnapshot snapshot = obtain_old_snapshot(node);
  for (SimulatedNode& other : cluster_.get_nodes()) {
    if (other.is_controller() == node.is_controller()) other.kill();
  }
  node.roll_back_storage(snapshot);
  cluster_.run_for(random_.draw_duration(10us, 2 * kFailureTimeout));
  node.start();
  cluster_.run_for(random_.draw_duration(10us, 20 * kFailureTimeout));
  cluster_.start_all();
  cluster_.wait_for_redundancy();
  return nullptr;
}

// Every node has the newest version, so none can fork the history from the older one.
FaultInjector::Undo FaultInjector::roll_back_database() {
  MemoryDatabase::Contents& contents = cluster_.get_environment().database.get_contents();
  const auto is_head_known = [&] {
    return std::ranges::all_of(cluster_.get_nodes(), [&](const auto& node) {
      return node.is_running() && node.get_map()->version == contents.head.version;
    });
  };
  if (!cluster_.run_until(is_head_known, 5 * kFailureTimeout)) return nullptr;
  spdlog::info("roll the database back to version {}", database_snapshot_.head.version);
  contents = database_snapshot_;
  move_slices();
  cluster_.run_for(random_.draw_duration(10ms, 5 * kFailureTimeout));
  cluster_.wait_for_requests();
  if (contents.head.version < cluster_.get_map()->version) {
    cluster_.get_environment().database.reseed(*cluster_.get_map());
  }
  return nullptr;
}

FaultInjector::Undo FaultInjector::corrupt_disk() {
  SimulatedNode& node = draw_node(NodeRole::kPool);
  for (int count = random_.draw_logarithmic(1, 30); count > 0; --count) node.corrupt_random_block();
  workload_.submit_burst();
  cluster_.run_for(random_.draw_duration(1ms, 2 * kFailureTimeout));
  // The only intact copy of a block may then be on a node that is down.
  for (int count = random_.draw_between(0, 3); count > 0; --count) {
    SimulatedNode& other = draw_node();
    if (&other != &node) other.kill();
    workload_.submit_burst();
    cluster_.run_for(random_.draw_duration(1ms, 4 * kFailureTimeout));
  }
  cluster_.start_all();
  cluster_.wait_for_redundancy();
  if (random_.draw_chance(0.3)) {
    node.kill();
    node.start();
    cluster_.wait_for_redundancy();
  }
  cluster_.scrub_node(node);
  cluster_.wait_for_redundancy();
  return nullptr;
}

}  // namespace symblock::simulation
