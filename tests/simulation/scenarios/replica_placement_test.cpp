// Restarts and failures of pool nodes while the pool has too little space for a complete rebuild.
#include <gtest/gtest.h>

#include "block/storage_limits.hpp"
#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr uint64_t kExtentCount = 512;

// Three machines, or two failure domains with two machines each.
ClusterOptions make_machine_options(uint32_t domain_count) {
  ClusterOptions options = make_scenario_options();
  options.has_shared_machines = true;
  options.domain_count = domain_count;
  options.controller_count = options.pool_count = domain_count == 2 ? 4 : 3;
  options.disk_size = 2 * kMinPoolShardCapacity;
  options.shard_cache_size = size_t{1} << 20;
  options.control.base_slice_count = 128;
  options.control.shutdown.pool_restart_timeout = 2s;
  return options;
}

// Writes the first blocks of each extent, up to a percentage of the pool's capacity.
class FilledPool {
 public:
  FilledPool(Scenario& scenario, uint64_t percent) : scenario_(scenario) {
    uint64_t capacity_bytes = 0;
    for (const SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller()) capacity_bytes += node.get_metrics().front().capacity_bytes;
    }
    block_count_ = capacity_bytes / 2 / kBlockSize * percent / 100;
    write_extents(1);
  }

  void write_extents(uint64_t stride) {
    for (uint64_t extent = 0; extent < kExtentCount; extent += stride) {
      scenario_.write(0, extent * kBlocksPerExtent, (block_count_ + extent) / kExtentCount);
    }
    scenario_.flush(0);
  }

  // Reads every extent, and overwrites as many as the remaining nodes always have space for.
  void check_service() {
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      scenario_.read(1, extent * kBlocksPerExtent);
    }
    if (count_running_domains() >= 2) write_extents(8);
  }

 private:
  size_t count_running_domains() {
    std::set<std::string> domains;
    for (const SimulatedNode& node : scenario_.get_nodes()) {
      if (node.is_running())
        domains.insert(scenario_.get_map()->find_node(node.get_name())->failure_domain);
    }
    return domains.size();
  }

  Scenario& scenario_;
  uint64_t block_count_ = 0;
};

using PoolFault = void (*)(Scenario&, FilledPool&);

void restart_cluster_without(Scenario& scenario, FilledPool& pool,
                             const std::set<std::string>& hosts) {
  for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (!hosts.contains(node.get_host())) node.start();
    if (scenario.get_world().get_random().draw_chance(0.3)) scenario.run_for(10 * kFailureTimeout);
  }
  pool.check_service();
}

std::string draw_machine(Scenario& scenario) {
  const uint32_t count = scenario.get_environment().options.pool_count;
  return fmt::format("machine-{}", (scenario.get_environment().options.seed % count) + 1);
}

void restart_without_machine(Scenario& scenario, FilledPool& pool) {
  scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
  restart_cluster_without(scenario, pool, {draw_machine(scenario)});
}

// The database stops first, so the map keeps every slice dirty.
void shut_down_and_restart_without_machine(Scenario& scenario, FilledPool& pool) {
  scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
  for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
  scenario.wait_until("the nodes exit", [&] {
    return std::ranges::none_of(scenario.get_nodes(), &SimulatedNode::is_running);
  });
  scenario.get_network().heal();
  restart_cluster_without(scenario, pool, {draw_machine(scenario)});
}

void restart_without_domain(Scenario& scenario, FilledPool& pool) {
  scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
  restart_cluster_without(scenario, pool, {"machine-1", "machine-3"});
}

void restart_nodes_in_turn(Scenario& scenario, FilledPool& pool) {
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (node.is_controller()) continue;
    node.shut_down();
    scenario.wait_until("the node exits", [&] { return !node.is_running(); });
    pool.write_extents(8);
    node.start();
    scenario.wait_for_redundancy();
  }
}

void lose_machine(Scenario& scenario, FilledPool& pool) {
  scenario.cut_power(draw_machine(scenario));
  scenario.run_for(20 * kFailureTimeout);
  pool.check_service();
}

// The unfinished replacements of the lost machine's replicas restart too.
void lose_machine_and_restart_node(Scenario& scenario, FilledPool& pool) {
  scenario.cut_power("machine-3");
  scenario.run_for(20 * kFailureTimeout);
  scenario.get_node("pool-1").kill();
  scenario.get_node("pool-1").start();
  pool.check_service();
}

void replace_disk(Scenario& scenario, FilledPool& /*pool*/) {
  SimulatedNode& node = scenario.get_replica(0);
  scenario.destroy_node(node);
  scenario.wait_for_eviction(node);
}

auto make_script(PoolFault fault, uint64_t percent) {
  return [=](Scenario& scenario) {
    FilledPool pool(scenario, percent);
    fault(scenario, pool);
    scenario.end_faults();
    pool.write_extents(4);
    scenario.finish_scenario();
  };
}

// The parameters are the number of failure domains and the used percentage of the capacity.
class FilledPoolTest : public testing::TestWithParam<std::tuple<uint32_t, uint64_t>> {
 protected:
  static void run_fault(PoolFault fault) {
    const auto [domain_count, percent] = GetParam();
    run_scenario({}, make_script(fault, percent), make_machine_options(domain_count));
  }
};

TEST_P(FilledPoolTest, StartsWithoutOneMachine) { run_fault(restart_without_machine); }
TEST_P(FilledPoolTest, SurvivesARollingRestart) { run_fault(restart_nodes_in_turn); }
TEST_P(FilledPoolTest, SurvivesTheLossOfAMachine) { run_fault(lose_machine); }
TEST_P(FilledPoolTest, RebuildsAReplacedDisk) { run_fault(replace_disk); }

INSTANTIATE_TEST_SUITE_P(ReplicaPlacement, FilledPoolTest,
                         testing::Combine(testing::Values(2, 3), testing::Values(30, 60, 85)));

void check_rule(std::string_view rule, PoolFault fault, uint32_t domain_count, uint64_t percent) {
  run_scenario(rule, make_script(fault, percent), make_machine_options(domain_count),
               RuleKind::kLiveness);
}

TEST(ReplicaPlacement, MergeDoesNotWaitForAnAbsentDomain) {
  check_rule("pool.merge_without_down_nodes", restart_without_domain, 2, 30);
}

TEST(ReplicaPlacement, MergeDoesNotWaitAfterAShutdownWithoutTheDatabase) {
  check_rule("pool.merge_without_down_nodes", shut_down_and_restart_without_machine, 3, 30);
}

TEST(ReplicaPlacement, HomeLoadsAlthoughTheReplacementHasNoSpace) {
  check_rule("pool.load_without_replacement", restart_without_machine, 3, 85);
}

TEST(ReplicaPlacement, UnfinishedReplacementTakesWritesAfterItsRestart) {
  check_rule("pool.resume_partial_replica", lose_machine_and_restart_node, 3, 85);
}

TEST(ReplicaPlacement, DrainThatDoesNotFitStopsNoWrite) {
  const auto drain_node = [](Scenario& scenario, FilledPool& pool) {
    scenario.run_admin_request({.operation = AdminOperation::kDrainNode, .name = "pool-1"});
    scenario.run_for(20 * kFailureTimeout);
    scenario.write(0, kExtentCount * kBlocksPerExtent);
    pool.write_extents(1);
    scenario.run_admin_request({.operation = AdminOperation::kResumeNode, .name = "pool-1"});
  };
  run_scenario({}, make_script(drain_node, 85), make_machine_options(3));
}

TEST(ReplicaPlacement, DestroyedDiskIsNoLossAfterALoadWithoutTheReplacement) {
  const auto script = [](Scenario& scenario) {
    FilledPool pool(scenario, 85);
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    restart_cluster_without(scenario, pool, {"machine-3"});
    scenario.destroy_node(scenario.get_node("pool-1"));
    scenario.end_faults();
    if (scenario.get_map()->newest_losses != LossVersions()) throw SimulationFailure("false loss");
  };
  run_scenario("pool.digest_beside_full_replacement", script, make_machine_options(3));
}

// Expected to fail: after the first overwrites, no digest shows that no write was interrupted.
TEST(ReplicaPlacement, DestroyedDiskIsNoLossAfterWritesAndASecondLoad) {
  const auto script = [](Scenario& scenario) {
    FilledPool pool(scenario, 85);
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    restart_cluster_without(scenario, pool, {"machine-3"});
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    scenario.get_node("controller-1").kill();
    pool.check_service();
    scenario.destroy_node(scenario.get_node("pool-1"));
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.end_faults();
    if (scenario.get_map()->newest_losses != LossVersions()) throw SimulationFailure("false loss");
  };
  expect_known_failure("false loss", script, make_machine_options(3));
}

TEST(ReplicaPlacement, SliceLoadsWithoutOneReplicaAfterACrashOfAllPoolNodes) {
  const auto script = [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    scenario.write(0);
    const SimulatedNode& absent_node = scenario.get_replica(0);
    for (SimulatedNode& node : scenario.get_nodes()) node.kill();
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (&node != &absent_node) node.start();
    }
    scenario.wait_for_eviction(absent_node);
    const RequestPointer read = scenario.submit(1, RequestType::kRead);
    scenario.run_for(kLivenessTimeout);
    const bool was_blocked = !read->is_complete;
    scenario.finish_scenario();
    if (was_blocked) throw SimulationFailure("the read waited for the absent node");
  };
  run_scenario("map.verify_replicas", script);
}

TEST(ReplicaPlacement, RedundancyReturnsAfterADiskIsReplacedWhileHostsFillThePool) {
  const auto script = [](Scenario& scenario) {
    uint64_t write_count = 0;
    const auto fill_pool = [&] {
      for (int refusal_count = 0; refusal_count < 50; ++write_count) {
        const uint64_t block =
            write_count % kExtentCount * kBlocksPerExtent + write_count / kExtentCount * 8;
        const RequestPointer write = scenario.submit(0, RequestType::kWrite, block, 8);
        if (!scenario.run_until([&] { return write->is_complete; }, 100ms) || write->error != 0) {
          ++refusal_count;
        }
      }
    };
    FilledPool pool(scenario, 10);
    fill_pool();
    for (const char* name : {"pool-1", "pool-2"}) {
      SimulatedNode& node = scenario.get_node(name);
      scenario.destroy_node(node);
      scenario.wait_for_eviction(node);
      node.start();
      fill_pool();
      scenario.wait_for_redundancy();
    }
  };
  ClusterOptions options = make_machine_options(3);
  options.may_fill_pool = true;
  EXPECT_EQ(run_script(script, options, 1), "");
}

// Expected to fail: the rebuild and the overwrites together fill a remaining pool node.
TEST(ReplicaPlacement, AllDataCanBeOverwrittenWhileAMachineIsDown) {
  const auto script = [](uint64_t percent, Scenario& scenario) {
    FilledPool pool(scenario, percent);
    scenario.cut_power("machine-3");
    scenario.run_for(20 * kFailureTimeout);
    try {
      pool.write_extents(1);
    } catch (const SimulationFailure& failure) {
      for (const SimulatedNode& node : scenario.get_nodes()) {
        if (node.is_controller() || !node.is_running()) continue;
        const ShardMetrics& metrics = node.get_metrics().front();
        if (metrics.used_bytes < metrics.capacity_bytes) continue;
        throw SimulationFailure(fmt::format("{} is full: {}", node.get_name(), failure.what()));
      }
      throw;
    }
  };
  EXPECT_EQ(run_script(std::bind_front(script, 60), make_machine_options(3), 1), "");
  expect_known_failure("is full: timeout", std::bind_front(script, 85), make_machine_options(3));
  expect_known_failure("is full: timeout", std::bind_front(script, 60), make_machine_options(2));
}

}  // namespace
}  // namespace symblock::simulation
