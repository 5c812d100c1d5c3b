// Disks that make no progress, or only slow progress.
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "block/storage_limits.hpp"
#include "map/drain_transitions.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr DiskOptions kStalledDisk{.stalled_operations = kAllDiskOperations};

ClusterOptions make_pool_options(uint32_t pool_count) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = pool_count;
  return options;
}

void set_disk_options(SimulatedNode& node, const DiskOptions& options) {
  for (Disk& disk : node.get_disks()) disk.get_options() = options;
}

void set_all_disk_options(Scenario& scenario, const DiskOptions& options) {
  for (SimulatedNode& node : scenario.get_nodes()) set_disk_options(node, options);
}

void require_constant_membership(Scenario& scenario) {
  const auto count_up_nodes = [&] {
    return std::ranges::count_if(std::views::values(*scenario.get_map()->nodes), &Node::is_up);
  };
  if (scenario.run_until([&, count = count_up_nodes()] { return count_up_nodes() != count; },
                         5 * kDiskTimeout)) {
    throw SimulationFailure("a node was evicted or admitted");
  }
}

TEST(StalledDisk, WritesContinueWithoutADiskThatCannotCommit) {
  for (const DiskOptions& options :
       {DiskOptions{.stalled_operations = kDiskWrite}, DiskOptions{.stalled_operations = kDiskSync},
        DiskOptions{.write_error_probability = 1}}) {
    const auto script = [&](Scenario& scenario) {
      scenario.use_new_volume(WritePolicy::kWriteThrough);
      SimulatedNode& replica = scenario.get_replica(0);
      set_disk_options(replica, options);
      scenario.write(0);
      set_disk_options(replica, {});
      scenario.finish_scenario();
    };
    run_scenario("control.evict_stalled_disk", script, make_pool_options(3), RuleKind::kLiveness);
  }
}

TEST(StalledDisk, ReadsContinueOnTheLastPoolNode) {
  for (const DiskOptions& options :
       {DiskOptions{.stalled_operations = kDiskRead}, DiskOptions{.read_error_probability = 1}}) {
    const auto script = [&](Scenario& scenario) {
      scenario.write(0);
      scenario.empty_caches();
      SimulatedNode& replica = scenario.get_replica(0);
      set_disk_options(replica, options);
      scenario.read(1);
      scenario.wait_for_eviction(replica);
      set_disk_options(replica, {});
      scenario.finish_scenario();
    };
    run_scenario("control.evict_stalled_disk", script, make_pool_options(2), RuleKind::kLiveness);
  }
}

TEST(StalledDisk, DeallocationThatNeverCompletesIsAStall) {
  ClusterOptions options = make_pool_options(3);
  options.disk_size = kMinPoolShardCapacity;
  const auto script = [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    SimulatedNode& replica = scenario.get_replica(0);
    set_disk_options(replica, {.stalled_operations = kDiskDeallocate});
    for (int count = 0; count < 100; ++count) scenario.write(0, kBlock - 7, 8);
    scenario.scrub_node(replica);  // Its checkpoint frees the overwritten segments.
    scenario.wait_for_eviction(replica);
    set_disk_options(replica, {});
    scenario.finish_scenario();
  };
  run_scenario("control.evict_stalled_disk", script, options, RuleKind::kLiveness);
}

TEST(StalledDisk, NodeStaysOutWhileEachOperationTimesOut) {
  run_scenario("control.await_disk_recovery", [](Scenario& scenario) {
    SimulatedNode& replica = scenario.get_replica(0);
    set_disk_options(replica, {.min_delay = 2 * kDiskTimeout, .max_delay = 2 * kDiskTimeout});
    scenario.wait_for_eviction(replica);
    require_constant_membership(scenario);
    set_disk_options(replica, {});
    scenario.finish_scenario();
  });
}

TEST(StalledDisk, StallOfAllDisksEvictsNoNode) {
  const auto script = [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    set_all_disk_options(scenario, kStalledDisk);
    scenario.submit(0, RequestType::kWrite);
    require_constant_membership(scenario);
    for (SimulatedNode& node : scenario.get_nodes()) {
      set_disk_options(node, {});
      scenario.run_for(kFailureTimeout);
    }
    require_constant_membership(scenario);
    Scenario::require(test_hooks.probe_counts["control.disk_eviction"] == 0, "no eviction");
    scenario.finish_scenario();
  };
  run_scenario("control.compare_disks", script, make_pool_options(5));
}

TEST(StalledDisk, RebuildFromASlowDiskEvictsNoNode) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    constexpr Duration kDelay = kDiskTimeout * 3 / 4;
    set_disk_options(scenario.get_replica(0), {.min_delay = kDelay, .max_delay = kDelay});
    SimulatedNode& other_replica = scenario.get_replica(1);
    other_replica.kill();
    scenario.wait_for_eviction(other_replica);
    require_constant_membership(scenario);
    set_all_disk_options(scenario, {});
    scenario.finish_scenario();
  };
  run_scenario("pool.ping_peers", script, make_pool_options(5));
}

TEST(StalledDisk, DrainCompletesAlthoughMostDisksAreStalled) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    SimulatedNode& replica = scenario.get_replica(0);
    set_all_disk_options(scenario, kStalledDisk);
    scenario.run_admin_request(
        {.operation = AdminOperation::kDrainNode, .name = replica.get_name()});
    scenario.wait_for_eviction(replica);
    set_all_disk_options(scenario, {});
    set_disk_options(replica, kStalledDisk);
    scenario.poll_until("the node is drained", [&] {
      const MapPointer map = scenario.get_map();
      return count_node_copies(*map, *map->find_node(replica.get_name())) == 0;
    });
    scenario.run_admin_request(
        {.operation = AdminOperation::kRemoveNode, .name = replica.get_name()});
    scenario.destroy_node(replica);
    scenario.finish_scenario();
  };
  run_scenario("control.evict_stalled_disk", script, make_pool_options(3), RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
