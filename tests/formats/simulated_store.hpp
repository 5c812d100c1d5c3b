// A pool shard's storage on a simulated disk, without the network.
#pragma once

#include "block/storage_limits.hpp"
#include "pool/pool_store.hpp"
#include "simulation/engine/disk.hpp"

namespace symblock::formats {

class SimulatedStore {
 public:
  // `image` has the first bytes of the disk.
  explicit SimulatedStore(ByteSpan image = {}, uint64_t capacity = kMinPoolShardCapacity,
                          uint32_t max_inline_entry_count = 1);
  ~SimulatedStore();

  Result<uint64_t> open(uint64_t cluster_id);
  // Starts commits, checkpoints and garbage collection.
  void start(uint64_t cluster_id);
  void start(MapPointer map);
  pool::PoolStore& get_store() { return store_; }
  pool::Scheduler& get_scheduler() { return scheduler_; }
  simulation::World& get_world() { return world_; }

  template <typename Value>
  Value run_task(pool::Task<Value> task) {
    SYMBLOCK_CHECK(world_.run_until([&] { return task.await_ready(); }));
    return task.await_resume();
  }
  // Keeps all extents resident. Returns false if a page is corrupt.
  bool load_index();
  // Calls `visit(const StoredBlock&, BlockData)` for every block that load_index found.
  void read_blocks(const std::function<void(const pool::StoredBlock&, pool::BlockData)>& visit);
  // Afterward only copy_image may be called.
  void cut_power();
  [[nodiscard]] ByteVector copy_image() const;

 private:
  simulation::World world_;
  simulation::Disk disk_;
  simulation::Process process_{world_, "pool"};
  simulation::SimulatedReactor& reactor_ = process_.add_reactor();
  std::unique_ptr<File> file_ = disk_.open(reactor_);
  pool::Scheduler scheduler_{reactor_, std::chrono::milliseconds(1)};
  ShardMetrics metrics_;
  PoolOptions options_;
  pool::PoolStore store_{*file_, scheduler_, metrics_, options_};
  pool::ExtentPins pins_{store_.get_index().get_cache()};
  std::unique_ptr<Registration> timer_;
  std::unique_ptr<Registration> batch_hook_;
};

}  // namespace symblock::formats
