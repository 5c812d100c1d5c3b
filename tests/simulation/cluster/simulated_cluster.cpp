#include "simulation/cluster/simulated_cluster.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.hpp"
#include "map/pool_placement.hpp"

namespace symblock::simulation {

SimulatedCluster::SimulatedCluster(const ClusterOptions& options, TraceLevel trace_level)
    : environment_(options),
      log_capture_(environment_.world, trace_level),
      checker_(environment_,
               [this](const std::string& name, uint64_t incarnation) {
                 return get_node(name).is_storage_destroyed(incarnation);
               }),
      operator_host_(environment_, checker_, "operator") {
  environment_.database.set_commit_observer(
      [this](MapHead head, ByteSpan delta) { handle_commit(head, delta); });
  if (options.has_shared_maps) {
    environment_.find_shared_map = [this](MapHead head) { return checker_.find_map(head); };
  }
  if (trace_level == TraceLevel::kFrames) {
    get_frame_tap().add_observer([](const Frame& frame) { spdlog::info(describe_frame(frame)); });
  }
  for (uint32_t index = 0; index < options.controller_count; ++index) {
    add_node(NodeRole::kController, index);
  }
  environment_.options.client.control_endpoints = environment_.controller_endpoints;
  for (uint32_t index = 0; index < options.pool_count; ++index) add_node(NodeRole::kPool, index);
  for (uint32_t index = 0; index < options.host_count; ++index) {
    hosts_.emplace_back(environment_, checker_, fmt::format("host-{}", index + 1));
  }
}

void SimulatedCluster::add_node(NodeRole role, uint32_t index) {
  const ClusterOptions& options = environment_.options;
  const bool is_controller = role == NodeRole::kController;
  Node node{.name = fmt::format("{}-{}", is_controller ? "controller" : "pool", index + 1),
            .role = role,
            .max_cluster_version = kMaxClusterVersion};
  const std::string host =
      options.has_shared_machines ? fmt::format("machine-{}", index + 1) : node.name;
  node.failure_domain = options.domain_count == 0
                            ? host
                            : fmt::format("domain-{}", (index % options.domain_count) + 1);
  node.control_endpoint = {host, static_cast<uint16_t>(is_controller ? 100 : 200)};
  node.shard_count = get_world().get_random().draw_between(
      is_controller ? options.min_controller_shard_count : 1U,
      is_controller ? options.max_controller_shard_count : options.max_pool_shard_count);
  if (is_controller && options.has_front_ends) node.nvme_endpoint = {host, 4420};
  if (is_controller) environment_.controller_endpoints.push_back(node.control_endpoint);
  nodes_.emplace_back(environment_, std::move(node));
}

void SimulatedCluster::handle_commit(MapHead head, ByteSpan delta) {
  const MapPointer previous = get_map();
  if (previous != nullptr && head.version <= previous->version) {
    if (environment_.options.may_fork_map) return;
    return environment_.report_failure("forked map: version {} was committed twice", head.version);
  }
  if (const auto result = committed_maps_.apply_update(delta); !result) {
    if (environment_.options.may_fork_map) return;
    return environment_.report_failure("invalid delta: {}", result.error().message);
  }
  const MapPointer map = committed_maps_.get_map();
  if (spdlog::should_log(spdlog::level::info)) {
    spdlog::info(describe_map_change(previous.get(), *map));
  }
  if (map_observer_ && previous != nullptr) map_observer_(*previous, *map);
  std::vector<const Node*> removed_nodes;
  for (const SimulatedNode& node : nodes_) {
    const Node* entry = previous == nullptr ? nullptr : previous->find_node(node.get_name());
    if (entry != nullptr && map->find_node(entry->id) == nullptr) removed_nodes.push_back(entry);
  }
  // Removals without accept_data_loss may contribute to a later loss, but must not declare one.
  const bool is_loss_accepted = std::ranges::any_of(
      removed_nodes, [&](const Node* node) { return accepted_loss_nodes_.contains(node->name); });
  if (!is_loss_accepted) checker_.add_map(map);
  for (const Node* node : removed_nodes) {
    record_probe("simulation.node_removed");
    get_node(node->name).abandon_storage(node->incarnation);
  }
  if (is_loss_accepted) checker_.add_map(map);
}

SimulatedNode& SimulatedCluster::get_node(std::string_view name) {
  const auto node = std::ranges::find(nodes_, name, &SimulatedNode::get_name);
  SYMBLOCK_CHECK(node != nodes_.end());
  return *node;
}

FrameTap& SimulatedCluster::get_frame_tap() {
  return frame_tap_ ? *frame_tap_ : frame_tap_.emplace(get_network());
}

void SimulatedCluster::start_all() {
  for (SimulatedNode& node : nodes_) node.start();
  for (SimulatedHost& host : hosts_) host.start();
  operator_host_.start();
}

void SimulatedCluster::cut_power(const std::string& host) {
  for (SimulatedNode& node : nodes_) {
    if (node.get_host() == host) node.cut_power();
  }
}

void SimulatedCluster::throw_if_failed() const {
  if (!environment_.failure.empty()) throw SimulationFailure(environment_.failure);
}

void SimulatedCluster::throw_timeout(std::string_view description) {
  // A wrong answer matters more than the stall that may have followed it.
  check_history();
  std::string message = fmt::format("timeout: {}", description);
  for (const SimulatedHost& host : hosts_) {
    if (host.get_pending_requests().empty()) continue;
    const HostRequest& request = *host.get_pending_requests().front();
    const RoutingKey key = get_routing_key(request.volume.id, request.offset / kBlockSize);
    message += fmt::format(
        "\n{} waits for {} requests, the oldest of type {} at volume {} offset {} length {} in "
        "slice {:016x}",
        host.get_name(), host.get_pending_requests().size(), static_cast<int>(request.type),
        request.volume.id, request.offset, request.length, get_map()->get_slice(key).first_key);
  }
  if (get_map() != nullptr) spdlog::info("final {}", describe_map_change(nullptr, *get_map()));
  throw SimulationFailure(message);
}

bool SimulatedCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const bool is_met =
      get_world().run_until([&] { return !environment_.failure.empty() || condition(); }, timeout);
  throw_if_failed();
  return is_met;
}

void SimulatedCluster::run_for(Duration duration) {
  get_world().run_for(duration);
  throw_if_failed();
}

void SimulatedCluster::wait_until(std::string_view description,
                                  const std::function<bool()>& condition) {
  spdlog::info("wait until {}", description);
  if (!run_until(condition, kLivenessTimeout)) throw_timeout(description);
}

void SimulatedCluster::poll_until(std::string_view description,
                                  const std::function<bool()>& condition) {
  spdlog::info("wait until {}", description);
  const Timestamp deadline = get_world().get_time() + kLivenessTimeout;
  while (!condition()) {
    if (get_world().get_time() > deadline) throw_timeout(description);
    run_for(1ms);
  }
}

bool SimulatedCluster::is_redundant() const {
  const MapPointer map = get_map();
  if (map == nullptr) return false;
  return std::ranges::all_of(nodes_, [&](const auto& node) { return node.is_admitted(*map); }) &&
         std::ranges::all_of(map->get_slices(),
                             [](const Slice& slice) { return slice.mirror.has_value(); }) &&
         std::ranges::all_of(map->base_slices, [&](const auto& base) {
           return count_pool_replicas(*base, ReplicaState::kInSync) >=
                  map->settings.pool_replica_count;
         });
}

void SimulatedCluster::wait_for_redundancy() {
  poll_until("every node is up and every slice has all its copies", [&] { return is_redundant(); });
}

void SimulatedCluster::wait_for_quiescence(bool has_workload) {
  // The balancer follows the workload for as long as it runs.
  run_admin_request({.operation = AdminOperation::kPauseBalancer});
  // So do the dirty marks and the snapshots. A refused creation changes only the receipts.
  const auto is_caused_by_workload = [&](const ClusterMap& previous, const ClusterMap& next) {
    if (environment_.options.has_front_ends && previous.base_slices == next.base_slices &&
        previous.nodes == next.nodes) {
      return has_workload;  // A guest's reconnections also change sessions and attachments.
    }
    return has_workload &&
           (previous.volumes != next.volumes || previous.snapshots != next.snapshots ||
            previous.schedules != next.schedules ||
            (environment_.options.has_snapshots && previous.receipts != next.receipts)) &&
           previous.base_slices == next.base_slices && previous.nodes == next.nodes &&
           previous.sessions == next.sessions;
  };
  MapPointer map;
  Timestamp change_time{};
  poll_until("the map is stable", [&] {
    const Timestamp now = get_world().get_time();
    const MapPointer previous = std::exchange(map, get_map());
    if (previous == nullptr || (previous != map && !is_caused_by_workload(*previous, *map)))
      change_time = now;
    return now - change_time > 4 * kFailureTimeout && is_redundant();
  });
  run_admin_request({.operation = AdminOperation::kResumeBalancer});
}

void SimulatedCluster::wait_for_hosts() {
  poll_until("every host has a session",
             [&] { return std::ranges::all_of(hosts_, &SimulatedHost::is_ready); });
}

void SimulatedCluster::wait_for_requests(
    const std::function<bool(const HostRequest&)>& is_awaited) {
  std::vector<std::pair<const SimulatedHost*, RequestPointer>> requests;
  for (const SimulatedHost& host : hosts_) {
    for (const RequestPointer& request : host.get_pending_requests()) {
      requests.emplace_back(&host, request);
    }
  }
  poll_until("the pending requests complete", [&] {
    return std::ranges::none_of(requests, [&](const auto& entry) {
      return std::ranges::count(entry.first->get_pending_requests(), entry.second) != 0 &&
             (!is_awaited || is_awaited(*entry.second));
    });
  });
}

void SimulatedCluster::wait_for_destage() {
  run_for(20ms);  // A shard updates dirty_bytes only every 10 ms.
  poll_until("no cache has dirty data", [&] {
    return std::ranges::all_of(nodes_, [](const SimulatedNode& node) {
      return !node.is_running() ||
             std::ranges::all_of(node.get_metrics(), [](const ShardMetrics& metrics) {
               return metrics.dirty_bytes == 0;
             });
    });
  });
}

void SimulatedCluster::scrub_node(SimulatedNode& node) {
  std::vector<uint64_t> initial_counts;
  for (const ShardMetrics& metrics : node.get_metrics()) {
    initial_counts.push_back(metrics.pool_scrub_count);
  }
  node.start_scrub();
  poll_until("the scrub has finished", [&] {
    return std::ranges::equal(initial_counts, node.get_metrics(), std::less<uint64_t>(), {},
                              &ShardMetrics::pool_scrub_count);
  });
}

void SimulatedCluster::submit_admin_request(AdminRequest request, AdminClient::Callback callback) {
  spdlog::info("admin operation {} {}{}", static_cast<int>(request.operation), request.name,
               request.names.empty() ? "" : request.names.front());
  if (request.operation == AdminOperation::kRemoveNode && request.accept_data_loss) {
    accepted_loss_nodes_.insert(request.name);
  }
  operator_host_.get_admin_client().submit(std::move(request), AdminClient::kNoTimeout,
                                           std::move(callback));
}

AdminReply SimulatedCluster::run_admin_request(const AdminRequest& request) {
  const auto reply = std::make_shared<std::optional<Result<AdminReply>>>();
  submit_admin_request(request, [reply](Result<AdminReply> result) { *reply = std::move(result); });
  const std::string name = fmt::format("admin operation {}", static_cast<int>(request.operation));
  wait_until(name + " completes", [&] { return reply->has_value(); });
  if (!**reply) throw SimulationFailure(name + " failed: " + (*reply)->error().message);
  return ***reply;
}

Volume SimulatedCluster::create_volume(const std::string& name, uint64_t size, WritePolicy policy) {
  const AdminReply reply = run_admin_request({.operation = AdminOperation::kCreateVolumes,
                                              .names = {name},
                                              .size = size,
                                              .policy = policy});
  return *get_map()->find_volume(reply.first_id);
}

void SimulatedCluster::open_volume(SimulatedHost& host, const Volume& volume) {
  poll_until("a host has opened the volume", [&] { return host.open_volume(volume); });
}

void SimulatedCluster::refresh_host_maps() {
  poll_until("every host has the newest map", [&, version = get_map()->version] {
    return std::ranges::count_if(hosts_, [&](SimulatedHost& host) {
             return !host.request_map_version(version);
           }) == 0;
  });
}

std::vector<std::pair<uint64_t, uint64_t>> SimulatedCluster::list_written_ranges(
    VolumeId volume_id) const {
  std::vector<std::pair<uint64_t, uint64_t>> ranges;
  const std::set<uint64_t> blocks = checker_.list_written_blocks(volume_id);
  const uint32_t max_block_count = environment_.options.get_max_write_block_count();
  for (auto first = blocks.begin(); first != blocks.end();) {
    uint64_t block_count = 1;
    while (block_count < max_block_count && blocks.contains(*first + block_count)) ++block_count;
    ranges.emplace_back(*first, block_count);
    first = blocks.lower_bound(*first + block_count);
  }
  return ranges;
}

void SimulatedCluster::read_back(const Volume& volume) {
  SimulatedHost& host = get_world().get_random().draw_element(hosts_);
  open_volume(host, volume);
  for (const auto& [first_block, block_count] : list_written_ranges(volume.id)) {
    host.submit(make_request(RequestType::kRead, volume, first_block * kBlockSize,
                             block_count * kBlockSize));
  }
  wait_for_requests();
}

void SimulatedCluster::accept_loss(const Volume& volume) {
  // The operator accepts only the losses that it has seen.
  run_admin_request({.operation = AdminOperation::kFetchMap});
  run_admin_request({.operation = AdminOperation::kAcceptLoss, .names = {volume.name}});
  refresh_host_maps();
}

void SimulatedCluster::restore_volume(const Volume& volume) {
  accept_loss(volume);
  read_back(volume);
}

void SimulatedCluster::check_history() {
  checker_.check_history();
  throw_if_failed();
}

}  // namespace symblock::simulation
