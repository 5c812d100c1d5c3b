// Random faults of the nodes of a PoolCluster, none of which may lose acknowledged data.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "pool_cluster.hpp"

namespace symblock {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;

inline PoolClusterOptions draw_fault_options(uint64_t seed) {
  simulation::Random random(seed);
  PoolClusterOptions options{.seed = seed, .node_count = random.draw_between<size_t>(2, 4)};
  options.pool.index_cache_bytes = seed % 3 * 8192;
  if (seed % 7 < 2) options.pool.page_delta_bytes = seed % 7 * 512;
  options.pool.max_inline_entry_count = seed % 4 * 4;
  if (seed % 5 < 2) options.pool.step_limit = {.budget = {}, .pause = 10us};
  options.pool.checkpoint_interval_bytes = random.draw_logarithmic(16 << 10, 1 << 20);
  options.pool.max_compared_extent_count = random.draw_value({1U, 2U, 256U});
  options.pool.rebuild_bytes_per_second = random.draw_value({20U << 20, 400U << 20});
  return options;
}

// SYMBLOCK_POOL_SEEDS="FIRST COUNT" selects other seeds.
inline void for_each_pool_seed(uint64_t seed_count, const std::function<void(uint64_t)>& run_seed) {
  uint64_t first_seed = 1;
  if (const char* seeds = std::getenv("SYMBLOCK_POOL_SEEDS")) {
    std::istringstream(seeds) >> first_seed >> seed_count;
  }
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_seed(seed);
  }
}

class PoolFaultInjector {
 public:
  explicit PoolFaultInjector(PoolCluster& cluster) : cluster_(cluster) {
    for (NodeId id = 1; id <= cluster_.get_node_count(); ++id) {
      old_disks_.push_back(cluster_.copy_disk(id));
    }
    supervise_nodes();
  }

  void inject_fault() {
    const auto node = random_.draw_between<NodeId>(1, cluster_.get_node_count());
    simulation::Disk& disk = cluster_.get_node(node).disk;
    // Further faults could leave an old disk as the only copy.
    if (is_disk_replaced_ && !is_healthy()) return;
    is_disk_replaced_ = false;
    const uint64_t choice = random_.draw_below(is_healthy() ? 9 : 6);
    if (choice < 2) {
      schedule_restart(node, [] {});
    } else if (choice == 2) {
      schedule_fault(
          node, [=, this] { set_isolated(node, true); }, [=, this] { set_isolated(node, false); });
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

  void isolate_and_evict(NodeId node) {
    cluster_.evict(node);
    set_isolated(node, true);
    schedule_fault(node, [] {}, [this, node] { set_isolated(node, false); });
  }

  [[nodiscard]] bool is_healthy() const {
    return fault_count_ == 0 && cluster_.is_healthy() &&
           cluster_.get_map()->list_up_nodes(NodeRole::kPool).size() == cluster_.get_node_count();
  }

  [[nodiscard]] bool wait_until_recovered() {
    return world_.run_until([this] { return fault_count_ == 0 && cluster_.is_healthy(); });
  }

 private:
  void set_isolated(NodeId node, bool is_isolated) {
    world_.get_network().set_isolated(cluster_.get_node(node).name, is_isolated);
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

  PoolCluster& cluster_;
  simulation::World& world_ = cluster_.get_world();
  simulation::Random& random_ = world_.get_random();
  std::vector<simulation::Disk> old_disks_;
  int fault_count_ = 0;
  bool is_disk_replaced_ = false;
};

}  // namespace symblock
