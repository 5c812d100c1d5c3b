#include "pool_cluster.hpp"

#include "map/map_format.hpp"
#include "map/node_transitions.hpp"

namespace symblock {

using namespace std::chrono_literals;

Result<void> commit_transition(MapStore& store, const Transition& transition) {
  MapEditor editor(store.get_map());
  return transition(editor)
      .and_then([&] { return check_pool_replicas(editor.get_map()); })
      .and_then([&] { return store.apply_update(editor.encode_delta()); });
}

PoolCluster::PoolCluster(const PoolClusterOptions& options)
    : options_(options), world_(options.seed) {
  SYMBLOCK_CHECK(
      store_.apply_update(encode_genesis_map(kTestClusterId, options.base_slice_count).value()));
  for (NodeId id = 1; id <= options.node_count; ++id) {
    nodes_.push_back({fmt::format("pool-{}", id), simulation::Disk(world_, options.capacity)});
    start_node(id);
    SYMBLOCK_CHECK(world_.run_until([&] { return get_map()->is_node_up(id); }));
  }
  is_planning_ = true;
  SYMBLOCK_CHECK(change_map([](MapEditor&) { return Result<void>(); }));
}

PoolCluster::~PoolCluster() {
  for (NodeId id = 1; id <= nodes_.size(); ++id) kill_node(id);
}

Result<void> PoolCluster::change_map(const Transition& transition) {
  Result<void> result = commit_transition(store_, [&](MapEditor& editor) {
    return transition(editor).map([&] {
      if (is_planning_) plan_pool_replicas(editor);
    });
  });
  for (PoolNode& node : nodes_) {
    world_.schedule(world_.get_random().draw_duration(10us, 5ms), [this, &node] {
      if (node.store == nullptr) return;
      const MapPointer known = node.store->get_map();
      SYMBLOCK_CHECK(node.store->apply_update(store_.encode_update(known ? known->version : 0)));
    });
  }
  return result;
}

void PoolCluster::set_proposals_held(bool is_held) {
  are_proposals_held_ = is_held;
  for (Transition& transition : std::exchange(held_proposals_, {})) propose(std::move(transition));
}

void PoolCluster::propose(Transition transition) {
  if (are_proposals_held_) return held_proposals_.push_back(std::move(transition));
  world_.schedule(world_.get_random().draw_duration(10us, 5ms),
                  [this, transition = std::move(transition)] {
                    const Result<void> result = change_map(transition);
                    SYMBLOCK_CHECK(result || result.error().code == ESTALE);
                  });
}

void PoolCluster::start_node(NodeId id) {
  PoolNode& node = get_node(id);
  kill_node(id);
  node.open_error.reset();
  node.process = std::make_unique<simulation::Process>(world_, node.name);
  node.store = std::make_unique<MapStore>();
  if (node.saved_map)
    SYMBLOCK_CHECK(node.store->apply_update(encode_map_snapshot(*node.saved_map)));
  node.metrics = std::make_unique<ShardMetrics>();
  const Node entry{.name = node.name,
                   .role = NodeRole::kPool,
                   .failure_domain = node.name,
                   .control_endpoint = {node.name, 7000},
                   .shard_count = 1,
                   .incarnation = world_.get_random().draw_bits(),
                   .max_cluster_version = kMaxClusterVersion};
  incarnations_[id] = entry.incarnation;
  simulation::SimulatedReactor& reactor = node.process->add_reactor();
  node.shard = std::make_unique<PoolShard>(
      reactor, *node.store, *this, *node.metrics,
      Identity{kTestClusterId, PeerKind::kNode, node.name, {}, entry.incarnation},
      node.disk.open(reactor), options_.pool);
  node.shard->open([this, &node, entry](const Result<uint64_t>& disk_id) {
    if (!disk_id) {
      node.open_error = disk_id.error();
      return;
    }
    SYMBLOCK_CHECK(node.shard->listen(entry.get_endpoint(0)));
    Node admitted = entry;
    admitted.storage_id = *disk_id;
    if (options_.reports_capacity) admitted.shard_capacity = node.metrics->capacity_bytes;
    admit(admitted);
  });
}

void PoolCluster::kill_node(NodeId id) {
  PoolNode& node = get_node(id);
  if (node.process != nullptr) node.process->kill();
  node.shard.reset();
  node.store.reset();
  node.process.reset();
  incarnations_.erase(id);
}

void PoolCluster::cut_power(NodeId id) {
  PoolNode& node = get_node(id);
  if (node.process != nullptr) node.process->cut_power();
  kill_node(id);
  node.disk.cut_power();
}

void PoolCluster::evict(NodeId id) {
  if (!get_map()->is_node_up(id)) return;
  SYMBLOCK_CHECK(change_map([&](MapEditor& editor) {
    evict_node(editor, id);
    return Result<void>();
  }));
}

void PoolCluster::readmit(NodeId id) {
  const Node node = *get_map()->find_node(id);
  if (!node.is_up && incarnations_[id] == node.incarnation) admit(node);
}

void PoolCluster::admit(const Node& node) {
  SYMBLOCK_CHECK(change_map([&](MapEditor& editor) { return admit_node(editor, node); }));
}

simulation::Disk PoolCluster::copy_disk(NodeId id) {
  simulation::Disk disk = get_node(id).disk;
  disk.cut_power();
  return disk;
}

bool PoolCluster::is_healthy() const {
  const MapPointer map = get_map();
  const auto is_serving = [&](const PoolReplica& replica) {
    const auto running = incarnations_.find(replica.shard.node);
    return replica.state == ReplicaState::kInSync && running != incarnations_.end() &&
           running->second == map->find_node(replica.shard.node)->incarnation;
  };
  return std::ranges::all_of(map->base_slices, [&](const auto& base) {
    return base->pool_replicas.size() == 2 && std::ranges::all_of(base->pool_replicas, is_serving);
  });
}

bool PoolCluster::wait_until_healthy() {
  return world_.run_until([&] { return is_healthy(); });
}

}  // namespace symblock
