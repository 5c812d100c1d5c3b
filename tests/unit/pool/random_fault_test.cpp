// One home writes, trims and reads while pool nodes fail. Every read must match a model.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "test_home.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kExtentCount = 8;
constexpr uint32_t kUsedBlockCount = 160;  // Of each extent.

PoolClusterOptions draw_options(uint64_t seed) {
  simulation::Random random(seed);
  PoolClusterOptions options{.seed = seed, .node_count = random.draw_between<size_t>(2, 4)};
  options.pool.index_cache_bytes = seed % 3 * 8192;
  options.pool.max_inline_entry_count = seed % 4 * 4;
  if (seed % 5 < 2) options.pool.step_limit = {.budget = {}, .pause = 10us};
  options.pool.checkpoint_interval_bytes = random.draw_logarithmic(16 << 10, 1 << 20);
  options.pool.max_compared_extent_count = random.draw_value({1U, 2U, 256U});
  options.pool.rebuild_bytes_per_second = random.draw_value({20U << 20, 400U << 20});
  return options;
}

class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed) : cluster_(draw_options(seed)) {
    for (NodeId id = 1; id <= cluster_.get_node_count(); ++id) {
      old_disks_.push_back(cluster_.copy_disk(id));
    }
    supervise_nodes();
  }

  void run_operations() {
    for (int step = 0; step < 300 && !testing::Test::HasFailure(); ++step) {
      const uint64_t extent = random_.draw_below(kExtentCount);
      const uint64_t choice = random_.draw_below(100);
      if (choice < 62) {
        write_extent(extent);
      } else if (choice < 68) {
        interrupt_write(extent);
      } else if (choice < 88) {
        EXPECT_EQ(read_extent(extent), model_[extent]);
      } else {
        inject_fault();
      }
    }
    ASSERT_TRUE(world_.run_until([&] { return fault_count_ == 0 && cluster_.is_healthy(); }));
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      for (int count = 0; count < 4; ++count) EXPECT_EQ(read_extent(extent), model_[extent]);
    }
  }

 private:
  TestWrite draw_write(uint64_t extent, BlockVersions& versions) {
    TestWrite write{.version_floor = random_.draw_chance(0.2) ? version_ : 0};
    for (int count = random_.draw_between(1, 3); count > 0; --count) {
      const auto size = random_.draw_logarithmic(1U, kUsedBlockCount);
      const auto first = random_.draw_between(0U, kUsedBlockCount - size);
      const bool is_trim = random_.draw_chance(0.15);
      const auto make_record = is_trim ? TestHome::make_trim : TestHome::make_put;
      write.records.push_back(make_record(extent * kBlocksPerExtent + first, size, ++version_));
      std::fill_n(versions.begin() + first, size, is_trim ? 0 : version_);
    }
    write.records.back().session_id = home_.get_session();
    write.records.back().request_id = version_;
    write.records.back().watermark = version_;
    return write;
  }

  void write_extent(uint64_t extent) {
    const TestWrite write = draw_write(extent, model_[extent]);
    EXPECT_EQ(home_.write_all(extent * kBlocksPerExtent, write), PoolStatus::kOk);
  }

  // The home sends a write to some replicas and fails. Its successor must see all of it or none.
  void interrupt_write(uint64_t extent) {
    const uint64_t block = extent * kBlocksPerExtent;
    BlockVersions versions = model_[extent];
    const TestWrite write = draw_write(extent, versions);
    for (const NodeId node : home_.list_active_nodes(block)) {
      if (random_.draw_chance(0.5)) home_.send_write(node, block, write);
    }
    world_.run_for(random_.draw_duration(10us, 20ms));
    if (random_.draw_chance(0.5)) inject_fault();
    world_.run_for(random_.draw_duration(10us, 20ms));
    home_.take_over();
    const bool is_completed =
        std::ranges::any_of(home_.recover_all(block), [&](const RecordHeader& record) {
          return record.request_id == write.records.back().request_id;
        });
    if (is_completed) model_[extent] = versions;
    EXPECT_EQ(read_extent(extent), model_[extent]);
  }

  BlockVersions read_extent(uint64_t extent) {
    const uint64_t block = extent * kBlocksPerExtent;
    for (int attempt = 0; attempt < 5000; ++attempt, world_.run_for(2ms)) {
      const std::vector<NodeId> nodes = home_.list_in_sync_nodes(block);
      if (nodes.empty()) continue;
      const TestRead read = home_.read_from(random_.draw_element(nodes), block, kUsedBlockCount);
      EXPECT_NE(read.status, PoolStatus::kCorrupt);
      if (read.status == PoolStatus::kOk) return read.versions;
    }
    return {};
  }

  // Runs `begin` soon, then perhaps evicts the node, and then runs `end`.
  void schedule_fault(NodeId node, const Reactor::Task& begin, const Reactor::Task& end) {
    ++fault_count_;
    const Duration delay = random_.draw_duration(1us, 3ms);
    const Duration length = random_.draw_duration(1ms, 200ms);
    world_.schedule(delay, begin);
    if (random_.draw_chance(0.7)) {
      world_.schedule(delay + random_.draw_duration(1us, length / 2),
                      [this, node] { cluster_.evict(node); });
    }
    world_.schedule(delay + length, [this, end] {
      end();
      --fault_count_;
    });
  }

  void schedule_restart(NodeId node, const Reactor::Task& replace_disk) {
    const bool cuts_power = random_.draw_chance(0.6);
    schedule_fault(
        node, [=, this] { cuts_power ? cluster_.cut_power(node) : cluster_.kill_node(node); },
        [=, this] {
          cluster_.kill_node(node);
          replace_disk();
          cluster_.start_node(node);
        });
  }

  void inject_fault() {
    const auto node = random_.draw_between<NodeId>(1, cluster_.get_node_count());
    simulation::Disk& disk = cluster_.get_node(node).disk;
    const bool is_healthy = fault_count_ == 0 && cluster_.is_healthy() && are_all_nodes_admitted();
    // Further faults could leave an old disk as the only copy.
    if (is_disk_replaced_ && !is_healthy) return;
    is_disk_replaced_ = false;
    const uint64_t choice = random_.draw_below(is_healthy ? 9 : 6);
    if (choice < 2) {
      schedule_restart(node, [] {});
    } else if (choice == 2) {
      const auto set_isolated = [this, node](bool is_isolated) {
        world_.get_network().set_isolated(cluster_.get_node(node).name, is_isolated);
      };
      schedule_fault(node, [=] { set_isolated(true); }, [=] { set_isolated(false); });
    } else if (choice == 3) {
      schedule_fault(
          node,
          [&disk] {
            disk.get_options() = {.read_error_probability = 0.02,
                                  .write_error_probability = 0.1,
                                  .sync_error_probability = 0.2};
          },
          [&disk] { disk.get_options() = {}; });
    } else if (choice == 4) {
      old_disks_[node - 1] = cluster_.copy_disk(node);
      old_disks_[node - 1].get_options() = {};
    } else if (choice == 5) {
      for (NodeId id = 1; id <= cluster_.get_node_count(); ++id) schedule_restart(id, [] {});
    } else {
      is_disk_replaced_ = true;
      schedule_restart(node, [this, node, choice, &disk] {
        if (choice == 6) {
          disk.erase();
        } else {
          disk = old_disks_[node - 1];
        }
      });
    }
  }

  bool are_all_nodes_admitted() {
    return cluster_.get_map()->list_up_nodes(NodeRole::kPool).size() == cluster_.get_node_count();
  }

  // Restarts nodes that met a disk error while opening, and readmits evicted ones.
  void supervise_nodes() {
    for (NodeId id = 1; id <= cluster_.get_node_count(); ++id) {
      if (const auto error = cluster_.get_node(id).open_error) {
        EXPECT_EQ(error->code, EIO) << error->message;
        cluster_.start_node(id);
      } else if (fault_count_ == 0) {
        cluster_.readmit(id);
      }
    }
    world_.schedule(10ms, [this] { supervise_nodes(); });
  }

  PoolCluster cluster_;
  simulation::World& world_ = cluster_.get_world();
  simulation::Random& random_ = world_.get_random();
  TestHome home_{cluster_};
  std::vector<BlockVersions> model_{kExtentCount, BlockVersions(kUsedBlockCount)};
  std::vector<simulation::Disk> old_disks_;
  WriteVersion version_ = 0;
  int fault_count_ = 0;
  bool is_disk_replaced_ = false;
};

// SYMBLOCK_POOL_SEEDS="FIRST COUNT" selects other seeds.
TEST(PoolRandomFaults, ReadsMatchTheModel) {
  uint64_t first_seed = 1;
  uint64_t seed_count = 20;
  if (const char* seeds = std::getenv("SYMBLOCK_POOL_SEEDS")) {
    std::istringstream(seeds) >> first_seed >> seed_count;
  }
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomFaultRun(seed).run_operations();
  }
}

}  // namespace
}  // namespace symblock
