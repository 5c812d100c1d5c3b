// Trims of clones, and third replicas, do not take the space that other writes need.
#include <gtest/gtest.h>

#include <cerrno>

#include "block/storage_limits.hpp"
#include "map/pool_space.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

ClusterOptions make_admission_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.disk_size = kMinPoolShardCapacity;
  options.may_fill_pool = true;
  return options;
}

// Trims `extent_count` extents, with `depth` requests of `request_extent_count` extents in flight.
// Returns false once one has failed for lack of space.
bool trim_extents(Scenario& scenario, uint64_t extent_count, uint64_t request_extent_count,
                  size_t depth) {
  std::vector<RequestPointer> trims;
  for (uint64_t extent = 0; extent < extent_count; extent += request_extent_count) {
    trims.push_back(scenario.submit(0, kTrim, extent * kBlocksPerExtent,
                                    request_extent_count * kBlocksPerExtent));
    if (trims.size() < depth) continue;
    scenario.wait_until("the trims complete",
                        [&] { return std::ranges::all_of(trims, &HostRequest::is_complete); });
    scenario.run_for(kFailureTimeout);
    const ShardMetrics& metrics = scenario.get_replica(0).get_metrics().front();
    if (metrics.used_bytes > metrics.capacity_bytes * 120 / 100) {
      throw SimulationFailure("trims have overfilled the pool");
    }
    if (std::ranges::count(std::exchange(trims, {}), ENOSPC, &HostRequest::error) != 0)
      return false;
  }
  return true;
}

void check_clone_trims(std::string_view rule, uint64_t request_extent_count, size_t depth) {
  constexpr uint64_t kExtentCount = 512;
  const auto script = [&](Scenario& scenario) {
    const Volume image = scenario.volume;
    scenario.write(0);
    const SnapshotHandle snapshot = scenario.create_snapshot(image);
    scenario.write(0);
    scenario.flush(0);
    scenario.volume = scenario.create_clone(snapshot);
    scenario.prepare_volume();
    Scenario::require(trim_extents(scenario, kExtentCount, request_extent_count, depth),
                      "space for the first trims");
    scenario.create_snapshot(scenario.volume);
    Scenario::require(!trim_extents(scenario, kExtentCount, request_extent_count, depth),
                      "a refused trim");
    scenario.volume = image;
    scenario.wait_for(scenario.submit_fua_write(0));
  };
  EXPECT_EQ(run_script(script, make_admission_options(), 1), "");
  EXPECT_NE(run_script(script, make_admission_options(), 1, rule), "");
}

TEST(PoolAdmission, ConcurrentTrimsOfACloneWithASnapshotAreRefusedInTime) {
  check_clone_trims("pool.promise_trim_space", 1, 512);
}

TEST(PoolAdmission, TrimsAcrossSlicesAreRefusedInTime) {
  check_clone_trims("check_trim_parts", 8, 1);
}

// Each extent's history gets a page, so the trims take the shards far above their capacity.
TEST(PoolAdmission, AcknowledgedWritesKeepTheirSpaceAfterTrimsOfSparseData) {
  constexpr uint64_t kSparseBlockCount = 17;
  ClusterOptions options = make_admission_options();
  options.controller.max_dirty_age = std::chrono::hours(1);
  const auto script = [](Scenario& scenario) {
    const auto get_usage_percent = [&] {
      const ShardMetrics& metrics = scenario.get_replica(0).get_metrics().front();
      return metrics.used_bytes * 100 / metrics.capacity_bytes;
    };
    const Volume other_volume = scenario.volume;
    scenario.use_new_volume(WritePolicy::kWriteBack);
    const Volume sparse_volume = scenario.volume;
    uint64_t extent_count = 0;
    const auto submit_sparse_requests = [&](RequestType type, uint64_t extent) {
      std::vector<RequestPointer> requests;
      requests.reserve(kSparseBlockCount);
      for (uint64_t index = 0; index < kSparseBlockCount; ++index) {
        requests.push_back(scenario.submit(0, type, extent * kBlocksPerExtent + 2 * index));
      }
      for (const RequestPointer& request : requests) scenario.wait_for(request);
    };
    for (; get_usage_percent() < 90; ++extent_count) {
      submit_sparse_requests(kWrite, extent_count);
      scenario.flush(0);
    }
    scenario.create_snapshot(sparse_volume);
    scenario.volume = other_volume;
    scenario.write(0, 0, 4);
    scenario.volume = sparse_volume;
    for (uint64_t extent = 0; extent < extent_count; ++extent)
      submit_sparse_requests(kTrim, extent);
    scenario.flush(0);
    scenario.run_for(kFailureTimeout);
    Scenario::require(get_usage_percent() > 116, "a shard above the limit for flushes");
    scenario.volume = other_volume;
    scenario.flush(0);
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "pool.keep_reservations_after_trims"),
            "unexpected error: errno 28 for volume 1 offset 0 length 0");
}

// The survivors of three nodes cannot hold the whole index.
TEST(PoolAdmission, RebuildStopsCopyingTombstonesThatDoNotFit) {
  ClusterOptions options = make_admission_options();
  options.pool_count = 3;
  options.control.base_slice_count = 64;
  const auto script = [](Scenario& scenario) {
    SimulatedNode& failed_node = scenario.get_replica(0);
    const uint64_t extent_count =
        failed_node.get_metrics().front().capacity_bytes / kBlockSize / 10;
    scenario.volume = scenario.create_clone(scenario.create_snapshot(scenario.volume));
    scenario.prepare_volume();
    trim_extents(scenario, extent_count, 1, extent_count);
    scenario.create_snapshot(scenario.volume);
    Scenario::require(trim_extents(scenario, extent_count, 1, extent_count), "space for the trims");
    failed_node.kill();
    scenario.run_for(40 * kFailureTimeout);
    for (const SimulatedNode& node : scenario.get_nodes()) {
      if (node.is_controller() || !node.is_running()) continue;
      const ShardMetrics& metrics = node.get_metrics().front();
      if (metrics.used_bytes > metrics.capacity_bytes * 105 / 100) {
        throw SimulationFailure("the rebuild has overfilled a shard");
      }
    }
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "pool.admit_copied_tombstones"),
            "the rebuild has overfilled a shard");
}

constexpr uint64_t kBlocksPerWrite = 16;

// Four machines have three replicas.
ClusterOptions make_third_replica_options() {
  ClusterOptions options = make_admission_options();
  options.has_shared_machines = true;
  options.domain_count = options.controller_count = options.pool_count = 4;
  options.disk_size = 2 * kMinPoolShardCapacity;
  options.shard_cache_size = size_t{1} << 20;
  options.control.base_slice_count = 64;
  options.control.pool_replica_count = kMaxPoolReplicaCount;
  return options;
}

void write_extents(Scenario& scenario, uint64_t extent_count) {
  for (uint64_t extent = 0; extent < extent_count; ++extent) {
    scenario.write(0, extent * kBlocksPerExtent, kBlocksPerWrite);
  }
  scenario.flush(0);
}

// Returns the extents that fill `percent` of all four machines.
uint64_t count_extents(Scenario& scenario, uint64_t percent) {
  const uint64_t capacity_bytes = scenario.get_replica(0).get_metrics().front().capacity_bytes;
  return capacity_bytes * 4 / 3 * percent / 100 / kBlockSize / kBlocksPerWrite;
}

void require_blocked_rebuild(Scenario& scenario) {
  scenario.run_for(20 * kFailureTimeout);
  const MapVersion version = scenario.get_map()->version;
  scenario.run_for(100 * kFailureTimeout);
  Scenario::require(scenario.get_map()->version < version + 10, "a stable placement");
  Scenario::require(SpaceForecast(*scenario.get_map()).count_blocked_bytes() != 0,
                    "a report of the missing space");
}

TEST(PoolAdmission, ThirdReplicasThatDoNotFitBlockNoOverwrite) {
  const auto script = [](Scenario& scenario) {
    uint64_t extent_count = 0;
    for (;; ++extent_count) {
      const RequestPointer write =
          scenario.submit(0, kWrite, extent_count * kBlocksPerExtent, kBlocksPerWrite);
      scenario.wait_until("the write completes", [&] { return write->is_complete; });
      if (write->error == ENOSPC) break;
    }
    scenario.flush(0);
    scenario.cut_power("machine-4");
    scenario.run_for(20 * kFailureTimeout);
    write_extents(scenario, extent_count);
    require_blocked_rebuild(scenario);
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_third_replica_options(), 1), "");
  EXPECT_NE(run_script(script, make_third_replica_options(), 1, "pool.limit_third_replicas"), "");
}

TEST(PoolAdmission, ThirdReplicaIsDroppedOnceTheDataOutgrowsIt) {
  ClusterOptions options = make_third_replica_options();
  options.pool.rebuild_bytes_per_second = kBlockSize;
  const auto script = [](Scenario& scenario) {
    const uint64_t extent_count = count_extents(scenario, 90);
    write_extents(scenario, extent_count * 2 / 3);
    scenario.cut_power("machine-4");
    scenario.run_for(20 * kFailureTimeout);
    write_extents(scenario, extent_count);
    scenario.wait_for_probe("pool.full_replacement_dropped");
    require_blocked_rebuild(scenario);
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_NE(run_script(script, options, 1, "pool.limit_third_replicas"), "");
}

}  // namespace
}  // namespace symblock::simulation
