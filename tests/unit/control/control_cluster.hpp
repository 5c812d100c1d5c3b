// Control loops on the simulator, with shards that finish every copy and destage at once.
#pragma once

#include <memory>
#include <optional>

#include "admin/admin_client.hpp"
#include "control/control_loop.hpp"
#include "map/map_format.hpp"
#include "map/map_health.hpp"
#include "simulation/engine/memory_database.hpp"
#include "simulation/engine/network.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {

using namespace std::chrono_literals;

class TestNode {
 public:
  TestNode(simulation::World& world, simulation::MemoryDatabase& database, const Node& node,
           const ControlOptions& options, ByteVector& saved_map)
      : process(world, node.control_endpoint.host),
        reactor(process.add_reactor()),
        store(MapSupport{node.max_cluster_version}),
        node_(node),
        database_(database.connect(reactor)),
        loop(reactor, store, *database_, node, {&metrics, 1}, options,
             {.handle_fatal_error = [this](const Error& error) { fatal_error = error; },
              .save_map =
                  [&saved_map](const MapPointer& map) { saved_map = encode_map_snapshot(*map); },
              .get_busy_time = [this](uint32_t) { return shard_busy_time; },
              .start_scrub = [this] { ++metrics.pool_scrub_count; },
              .get_resource_shortage = [this] { return resource_shortage; },
              .get_cpu_time = [this](uint32_t) { return shard_cpu_time; },
              .map_confirmation =
                  node.role == NodeRole::kController ? &map_confirmation : nullptr}) {
    SYMBLOCK_CHECK(store.apply_update(saved_map));
    SYMBLOCK_CHECK(loop.start({.id = node.storage_id}));
    timer_ = reactor.add_timer(20ms, [this] { run_shard(); });
  }

  simulation::Process process;
  simulation::SimulatedReactor& reactor;
  MapStore store;
  ShardMetrics metrics;
  MapConfirmation map_confirmation;
  std::optional<Error> fatal_error;
  std::string resource_shortage;
  bool is_shard_hung = false;
  Duration shard_cpu_time = 1s;
  Duration shard_busy_time = 5ns;
  Duration busy_time_per_tick{};  // A tick takes 20 ms.
  bool has_unfinished_write = false;
  bool has_unstored_volume = false;
  bool has_unfinished_copy = false;  // The shard then reports no slice.
  bool has_datagrams = true;
  std::vector<NodeId> awaited_nodes;  // The shard reports these nodes as unresponsive.
  LinkLatencies latencies;            // The shard reports these at each tick.
  uint64_t operations_per_tick = 10;
  uint64_t retransmissions_per_tick = 0;
  uint64_t received_bytes_per_tick = 0;

 private:
  void run_shard() {
    if (is_shard_hung) return;
    ++metrics.progress_count;
    shard_busy_time += busy_time_per_tick;
    metrics.received_bytes += received_bytes_per_tick;
    for (const NodeId node : awaited_nodes) loop.report_unresponsive(node);
    if (!latencies.empty()) {
      loop.report_latencies(latencies);
      metrics.host_operation_count += operations_per_tick;
      if (has_datagrams) metrics.datagram_request_count += operations_per_tick;
      metrics.datagram_loss_count += retransmissions_per_tick;
    }
    const MapPointer map = store.get_map();
    if (map == nullptr) return;
    if (!has_unfinished_write) metrics.fenced_map_version = map->version;
    if (!has_unstored_volume) metrics.stored_map_version = map->version;
    if (const uint32_t number = metrics.destage_request_number; number != 0) {
      metrics.destage_completion.store({number, map->version});
    }
    const Node* entry = map->find_node(node_.name);
    if (entry == nullptr || !entry->is_up || entry->incarnation != node_.incarnation ||
        std::exchange(handled_version_, map->version) == map->version) {
      return;
    }
    if (auto reports = list_slice_reports(*map, *entry); !reports.empty() && !has_unfinished_copy) {
      loop.report_slices(std::move(reports));
    }
    for (Transition& transition : list_shard_transitions(*map, *entry)) {
      loop.propose(std::move(transition));
    }
  }

  Node node_;
  std::unique_ptr<MapDatabase> database_;
  std::unique_ptr<Registration> timer_;
  MapVersion handled_version_ = 0;

 public:
  ControlLoop loop;
};

class ControlCluster {
 public:
  explicit ControlCluster(uint64_t seed = 1) : world(seed) {
    database.set_commit_observer([this](MapHead, ByteSpan delta) {
      committed_bytes += delta.size();
      const MapPointer previous = history.get_map();
      const auto result =
          history.apply_update(delta).and_then([&] { return check_map(get_map()); });
      EXPECT_TRUE(result) << result.error().message;
      for (const auto& [id, node] : *get_map().nodes) {
        if (!node.is_up && previous->is_node_up(id)) evicted_names.push_back(node.name);
      }
    });
  }

  // Starts "c1" to "cN" and "p1" to "p3", and waits until the cluster is healthy and idle.
  void start_cluster(uint32_t controller_count = 4) {
    options.expected_node_count = controller_count + 3;
    for (uint32_t number = 1; number <= controller_count; ++number) {
      start_node(fmt::format("c{}", number));
    }
    for (const char* name : {"p1", "p2", "p3"}) start_node(name);
    ASSERT_TRUE(wait_until_healthy());
    world.run_for(options.startup_timeout + 1s);
  }

  // The process runs on `host`, which is by default the node's name, and replaces any that ran
  // there.
  void start_node(const std::string& name, std::string host = {}) {
    if (host.empty()) host = name;
    Node node = make_test_node(name, name[0] == 'c' ? NodeRole::kController : NodeRole::kPool, 1);
    node.control_endpoint.host = host;
    node.incarnation = ++last_incarnation_;
    node.storage_id = std::hash<std::string>()(name);
    if (failure_domains.contains(name)) node.failure_domain = failure_domains[name];
    node.max_cluster_version = max_cluster_version;
    kill_node(host);
    nodes[host] = std::make_unique<TestNode>(world, database, node, options, saved_maps_[host]);
  }

  void kill_node(const std::string& host) {
    if (nodes.contains(host)) nodes[host]->process.kill();
    nodes.erase(host);
  }

  [[nodiscard]] const ClusterMap& get_map() const { return *history.get_map(); }
  [[nodiscard]] bool is_up(const std::string& name) const {
    return get_map().find_node(name)->is_up;
  }

  // Tests `condition` every 5 ms of simulated time.
  bool wait_until(const std::function<bool()>& condition, Duration timeout = 120s) {
    for (const Timestamp end = world.get_time() + timeout; !condition(); world.run_for(5ms)) {
      if (world.get_time() >= end) return false;
    }
    return true;
  }

  // Waits until exactly the running processes are up, and every slice has all its copies.
  bool wait_until_healthy() {
    return wait_until([&] {
      if (history.get_map() == nullptr || get_map().nodes->size() < nodes.size()) return false;
      for (const auto& [id, node] : *get_map().nodes) {
        const auto process = nodes.find(node.control_endpoint.host);
        if (node.is_up != (process != nodes.end())) return false;
      }
      const HealthSummary summary = summarize_health(get_map());
      return summary.health == Health::kOk && summary.syncing_count == 0;
    });
  }

  void submit(const AdminRequest& request, Duration timeout,
              std::optional<Result<AdminReply>>& result) {
    client_reactor_.post([=, this, &result] {
      client->submit(request, timeout,
                     [&](Result<AdminReply> reply) { result = std::move(reply); });
    });
  }

  void replace_client(std::vector<Endpoint> endpoints, uint64_t first_choice) {
    client = std::make_unique<AdminClient>(
        client_reactor_, client_store,
        Identity{.cluster_id = kTestClusterId, .name = "client", .credential = options.credential},
        AdminClientOptions{.endpoints = std::move(endpoints), .first_choice = first_choice});
  }

  Result<AdminReply> run_request(const AdminRequest& request, Duration timeout = 60s) {
    std::optional<Result<AdminReply>> result;
    submit(request, timeout, result);
    SYMBLOCK_CHECK(wait_until([&] { return result.has_value(); }));
    return *result;
  }

  simulation::World world;
  simulation::Network& network = world.get_network();
  simulation::MemoryDatabase database{world};
  // Not the default key, so that a connection that omits the credential fails.
  ControlOptions options{
      .cluster_id = kTestClusterId, .base_slice_count = 64, .credential = {.key = {std::byte{1}}}};
  std::map<std::string, std::string> failure_domains;    // By node name, if not that name.
  uint32_t max_cluster_version = kMaxClusterVersion;     // Of the processes that start from now on.
  MapStore history{MapSupport{kMaxClusterVersion + 1}};  // Of the database's commits.
  uint64_t committed_bytes = 0;
  std::vector<std::string> evicted_names;

 private:
  std::map<std::string, ByteVector> saved_maps_;
  uint64_t last_incarnation_ = 0;
  simulation::Process client_process_{world, "client"};
  Reactor& client_reactor_ = client_process_.add_reactor();

 public:
  std::map<std::string, std::unique_ptr<TestNode>> nodes;  // By host.
  MapStore client_store{MapSupport{.is_read_only = true}};
  std::unique_ptr<AdminClient> client = std::make_unique<AdminClient>(
      client_reactor_, client_store,
      Identity{.cluster_id = kTestClusterId, .name = "client", .credential = options.credential},
      AdminClientOptions{.endpoints = {{"c1", 1000}, {"c2", 1000}},
                         .session_renewal_interval = 1s});
};

}  // namespace symblock
