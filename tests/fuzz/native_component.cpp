#include "fuzz/native_component.hpp"

#include <array>

#include "block/storage_limits.hpp"
#include "client/client.hpp"
#include "control/control_loop.hpp"
#include "controller/controller_shard.hpp"
#include "controller/replication/copy_worker.hpp"
#include "pool/pool_shard.hpp"
#include "simulation/engine/disk.hpp"
#include "simulation/engine/memory_database.hpp"

namespace symblock::fuzz {
namespace {

using namespace std::chrono_literals;

class ComponentProcess : public Component, public ControlPort {
 public:
  ComponentProcess(simulation::World& world, PeerId id)
      : node(make_node(id)), identity(make_identity(id, 0)), process(world, node.name) {
    SYMBLOCK_CHECK(store.apply_update(get_map_updates().front()));
  }

  // The transition runs, but the map does not change.
  void propose(Transition transition) override {
    MapEditor editor(store.get_map());
    std::ignore = transition(editor);
  }
  void report_unresponsive(NodeId /*node*/) override {}

  Node node;
  Identity identity;
  simulation::Process process;
  simulation::SimulatedReactor& reactor = process.add_reactor();
  MapStore store;
  ShardMetrics metrics;
};

class ControllerComponent final : public ComponentProcess {
 public:
  explicit ControllerComponent(simulation::World& world)
      : ComponentProcess(world, PeerId::kController) {
    SYMBLOCK_CHECK(shard_.listen(node.get_endpoint(0)));
  }

 private:
  ByteVector cache_ = ByteVector(size_t{48} * kBlockSize);
  CopyWorker copy_worker_{reactor, store, identity, cache_, ControllerOptions().failure_timeout};
  ControllerShard shard_{reactor,  store,  *this,        metrics,
                         identity, cache_, copy_worker_, {.max_dirty_age = 40ms}};
};

class PoolComponent final : public ComponentProcess {
 public:
  explicit PoolComponent(simulation::World& world)
      : ComponentProcess(world, PeerId::kPool), disk_(world, kMinPoolShardCapacity) {
    disk_.get_options().max_delay = 50us;
    shard_.open([this](const Result<uint64_t>& disk_id) {
      SYMBLOCK_CHECK(disk_id && shard_.listen(node.get_endpoint(0)));
    });
  }

 private:
  simulation::Disk disk_;
  PoolShard shard_{reactor, store, *this, metrics, identity, disk_.open(reactor), {}};
};

class ControlComponent final : public ComponentProcess {
 public:
  explicit ControlComponent(simulation::World& world)
      : ComponentProcess(world, PeerId::kController), database_(world) {
    database_.get_options().max_delay = 200us;
    database_.get_contents() = {.head = store.get_map()->get_head(),
                                .snapshot = get_map_updates().front(),
                                .snapshot_version = store.get_map()->version};
    SYMBLOCK_CHECK(loop_.start({.id = node.storage_id}));
  }

 private:
  simulation::MemoryDatabase database_;
  std::unique_ptr<MapDatabase> connection_ = database_.connect(reactor);
  ControlLoop loop_{reactor,
                    store,
                    *connection_,
                    node,
                    {&metrics, 1},
                    {.cluster_id = kClusterId, .heartbeat_interval = 10ms, .failure_timeout = 50ms},
                    {.handle_fatal_error = [](const Error& /*error*/) {}}};
};

// Keeps one request of each type in flight.
class ClientComponent final : public ComponentProcess, private CompletionHandler {
 public:
  explicit ClientComponent(simulation::World& world) : ComponentProcess(world, PeerId::kHost) {
    reactor.post([this] {
      client_.connect_all();
      for (const uint8_t index : {0, 1, 2, 3}) {
        buffers_[index].resize(RequestType{index} == RequestType::kQueryAllocation ? 1 : kLength);
        requests_[index] = {.type = RequestType{index},
                            .volume = {kVolumeId, kVolumeSize},
                            .offset = find_block(BaseRole::kMirror) * kBlockSize + kSectorSize,
                            .length = kLength,
                            .buffer = buffers_[index].data(),
                            .handler = this};
        SYMBLOCK_CHECK(client_.submit(requests_[index]));
      }
    });
  }

 private:
  static constexpr uint32_t kLength = 2 * kBlockSize;

  void handle_completion(BlockRequest& request, int /*error*/) override {
    std::ignore = client_.submit(request);
  }

  std::array<BlockRequest, 4> requests_;
  std::array<ByteVector, 4> buffers_;
  Client client_{reactor, store, identity, kSessionId, {.silence_timeout = 40ms}};
};

}  // namespace

PeerId get_component_id(ComponentKind kind) {
  if (kind == ComponentKind::kClient) return PeerId::kHost;
  return kind == ComponentKind::kPoolShard ? PeerId::kPool : PeerId::kController;
}

uint32_t get_shard_index(ComponentKind kind) {
  return kind == ComponentKind::kControlLoop ? kControlShardIndex : 0;
}

std::unique_ptr<Component> start_component(simulation::World& world, ComponentKind kind) {
  switch (kind) {
    case ComponentKind::kControllerShard:
      return std::make_unique<ControllerComponent>(world);
    case ComponentKind::kPoolShard:
      return std::make_unique<PoolComponent>(world);
    case ComponentKind::kControlLoop:
      return std::make_unique<ControlComponent>(world);
    default:
      return std::make_unique<ClientComponent>(world);
  }
}

}  // namespace symblock::fuzz
