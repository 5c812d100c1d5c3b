#include "simulation/cluster/random_simulation.hpp"

#include <spdlog/spdlog.h>

#include "base/test_hooks.hpp"
#include "block/storage_limits.hpp"
#include "map/deleted_volumes.hpp"
#include "simulation/cluster/backup_workload.hpp"
#include "simulation/cluster/fault_injector.hpp"
#include "simulation/cluster/front_end_workload.hpp"
#include "simulation/cluster/snapshot_workload.hpp"

namespace symblock::simulation {
namespace {

DatagramOptions draw_datagram_options(Random& random) {
  return {.loss_probability = random.draw_value({0.0, 0.01, 0.2}),
          .duplication_probability = random.draw_value({0.0, 0.02, 0.3}),
          .damage_probability = random.draw_value({0.0, 0.0, 0.02}),
          .max_size = random.draw_value<size_t>({0, 1232, 1472, 1472, 8972, 8972, 8972, 8972}),
          .max_buffer_size = random.draw_value<size_t>({16, 416, 8192}) << 10};
}

bool has_backups(const ClusterOptions& options) {
  return options.has_snapshots && options.seed % kFirstIsolatedFaultSeed >= kBackupSeedOffset;
}

ClusterOptions draw_cluster_options(uint64_t seed) {
  Random random(~seed);
  ClusterOptions options{.seed = seed};
  options.controller_count = random.draw_chance(0.1) ? random.draw_between(6U, 16U)
                                                     : random.draw_value({2U, 3U, 3U, 3U, 4U, 5U});
  options.max_controller_shard_count = random.draw_value({1U, 1U, 2U, 3U});
  // One shard of such a controller answers flushes for the others.
  if (options.max_controller_shard_count == 3 && seed % 2 == 0)
    options.min_controller_shard_count = 3;
  options.pool_count = random.draw_value({2U, 3U, 3U, 3U, 4U, 5U});
  options.max_pool_shard_count = random.draw_value({1U, 1U, 2U});
  options.host_count = random.draw_between(2U, 5U);
  options.has_shared_machines = random.draw_chance(0.25);
  options.shard_cache_size = random.draw_value<size_t>({256, 256, 512, 2048}) << 10;
  // Large enough for writes that span three extents.
  if (options.controller_count <= 4 && random.draw_chance(0.04)) {
    options.shard_cache_size = size_t{20} << 20;
  }
  options.disk_size = random.draw_value<uint64_t>({16, 24, 64}) << 20;
  if (options.shard_cache_size > kMinPoolShardCapacity) options.disk_size = uint64_t{128} << 20;

  options.control.base_slice_count = 2U << random.draw_value({0, 1, 1, 2, 2, 3, 4});
  options.map_history_length = random.draw_value<size_t>({8, 1024});
  if (random.draw_chance(0.3)) {
    options.control.slow_drain = {
        .min_latency = 1ms, .window = 100ms, .window_count = 2, .min_resume_delay = 50ms};
  }
  // A balancer that follows the noise, so that it splits, moves and merges all the time.
  if (random.draw_chance(0.4)) {
    options.control.planner.balancer = {
        .round_interval = random.draw_value<Duration>({20ms, 100ms}),
        .smoothing_factor = 0.5,
        .noise_factor = random.draw_value({0.0, 3.0}),
        .idle_rate = 1,
        .piece_share = random.draw_value({1.0 / 16, 1.0 / 4}),
        .min_split_rate = 1,
        .hot_round_count = random.draw_between(1U, 2U),
        .min_flood_rate = seed % 3 == 0 ? 1 : BalancerOptions().min_flood_rate,
        .cold_round_count = random.draw_between(1U, 4U)};
  }
  options.control.snapshot_interval = random.draw_value({4U, 64U});
  options.control.monitored_node_count = random.draw_value({3U, 8U});
  options.controller.max_dirty_age = random.draw_value<Duration>({20ms, 200ms, 1s});
  options.control.mark_idle_timeout = options.controller.max_dirty_age * (seed % 2 == 0 ? 1 : 5);
  options.controller.destage_threshold = random.draw_value({0.2, 0.6});
  // Every range is hot after one request.
  if (seed % 5 == 1) {
    options.controller.hot_range_rate = 1;
    options.controller.combining_interval = seed % 2 == 0 ? 100us : 5ms;
  }
  options.controller.step_block_count = std::array{512U, 1U, 3U}[seed / 5 % 3];
  // Four small requests, or one, fill a shard.
  if (seed % 13 < 3) options.controller.memory_divisor = seed % 2 == 0 ? 1024 : 4096;
  options.pool.index_cache_bytes = std::array{0U, 8U, 32U, 1024U}[seed / 3 % 4] << 10;
  options.pool.max_inline_entry_count = std::array{0U, 2U, 32U}[seed / 12 % 3];
  if (seed % 11 < 4) options.pool.step_limit = {.budget = {}, .pause = 10us};
  options.pool.checkpoint_interval_bytes = random.draw_value<uint64_t>({64, 1024}) << 10;
  options.pool.max_compared_extent_count = random.draw_value({1U, 256U});
  options.pool.rebuild_bytes_per_second = random.draw_value<uint64_t>({8, 400}) << 20;
  if (random.draw_chance(0.3)) {
    options.client.max_credit = random.draw_between(1U, 4U) * kBlockSize;
    options.client.request_id_window = random.draw_between(2U, 16U);
  }
  if (random.draw_chance(0.2)) options.domain_count = random.draw_between(2U, 3U);
  if (seed % 4 < 2) options.client.min_listed_length = 1;
  // Sole writers are then set and revoked all the time.
  if (seed % 7 < 4) {
    options.client.sole_writer_flush_count = 1;
    options.client.sole_writer_request_interval = seed % 2 == 0 ? 0ms : 50ms;
    options.controller.min_sole_writer_duration = 0s;
  }
  options.marks_final_state = seed % 13 != 0;
  if (seed % 3 == 0) options.control.deleted_volume_retention = 300ms;
  options.has_unequal_disks = seed % 7 < 2;
  options.datagrams = draw_datagram_options(random);
  if (seed >= kFirstThreeReplicaSeed) {
    options.control.pool_replica_count = kMaxPoolReplicaCount;
    ++options.pool_count;
    if (options.domain_count != 0) ++options.domain_count;
  }
  options.has_snapshots = seed % kFirstThreeReplicaSeed >= kFirstSnapshotSeed;
  if (options.has_snapshots) options.disk_size *= 2;
  options.has_clones = options.has_snapshots && seed % kFirstIsolatedFaultSeed >= kCloneSeedOffset;
  if (options.has_clones) options.disk_size *= has_backups(options) ? 3 : 2;
  const uint64_t fault_seed = seed % kFirstSnapshotSeed;
  options.has_front_ends = fault_seed >= kFirstIsolatedFaultSeed + kFrontEndSeedOffset &&
                           fault_seed < kFirstIsolatedFaultSeed + kCloneSeedOffset;
  if (fault_seed >= kFirstIsolatedFaultSeed) {
    // Thresholds that follow the noise drain healthy nodes on purpose.
    options.control.slow_drain = make_control_options().slow_drain;
  }
  if (fault_seed >= kFirstPrefilledPoolSeed) options.disk_size = 2 * kMinPoolShardCapacity;
  return options;
}

bool has_request_memory(const SimulatedNode& node) {
  return node.is_running() &&
         std::ranges::any_of(node.get_metrics(), [](const ShardMetrics& shard) {
           return shard.admitted_bytes != 0 || shard.unadmitted_request_count != 0;
         });
}

// Undeletes, reads and purges each volume that has stayed deleted through the faults.
void check_deleted_volumes(SimulatedCluster& cluster, FaultInjector& faults) {
  const MapPointer map = cluster.get_map();
  for (const Volume* deleted : list_deleted_volumes(*map)) {
    std::optional<Result<AdminReply>> reply;
    cluster.run_admin_request({.operation = AdminOperation::kFetchMap});
    cluster.submit_admin_request({.operation = AdminOperation::kUndeleteVolume,
                                  .new_name = "undeleted",
                                  .ids = {deleted->id}},
                                 [&](const Result<AdminReply>& result) { reply = result; });
    cluster.wait_until("the undeletion completes", [&] { return reply.has_value(); });
    if (cluster.get_map()->find_volume(deleted->id) == nullptr) continue;
    if (!*reply) throw SimulationFailure("undeletion failed: " + reply->error().message);
    faults.recover_cluster();
    if (deleted->rollback_version == 0)
      cluster.read_back(Volume(*cluster.get_map()->find_volume(deleted->id)));
    cluster.run_admin_request({.operation = AdminOperation::kDeleteVolumes,
                               .names = {"undeleted"},
                               .includes_snapshots = true,
                               .purges = true});
  }
}

void check_final_state(SimulatedCluster& cluster, RandomWorkload& workload, FaultInjector& faults,
                       std::optional<SnapshotWorkload>& snapshots,
                       std::optional<BackupWorkload>& backups) {
  faults.recover_cluster();
  if (snapshots) snapshots->stop();
  if (backups) backups->finish();
  workload.set_paused(true);
  cluster.poll_until("the policy change completes", [&] { return !workload.is_changing_policy(); });
  cluster.wait_for_requests();
  check_deleted_volumes(cluster, faults);
  for (const Volume& volume : workload.get_volumes()) cluster.read_back(volume);
  Random& random = cluster.get_world().get_random();
  if (snapshots && random.draw_chance(0.7)) snapshots->read_back();
  if (random.draw_chance(0.5)) cluster.wait_for_destage();
  if (random.draw_chance(0.5)) {
    faults.stop_and_power_cycle();
    for (const Volume& volume : workload.get_volumes()) cluster.read_back(volume);
  }
  if (snapshots) {
    snapshots->read_back();
    snapshots->delete_snapshots();
    for (const Volume& volume : workload.get_volumes()) cluster.read_back(volume);
    snapshots->delete_clones();
  }
  if (random.draw_chance(0.3)) cluster.wait_for_quiescence(/*has_workload=*/false);
  cluster.poll_until("the cluster is healthy",
                     [&] { return summarize_health(*cluster.get_map()).health == Health::kOk; });
  cluster.check_history();
  cluster.poll_until("no shard has admitted memory or tickets",
                     [&] { return std::ranges::none_of(cluster.get_nodes(), has_request_memory); });
}

void run_simulation(SimulatedCluster& cluster, bool has_faults) {
  const ClusterOptions& options = cluster.get_environment().options;
  Random& random = cluster.get_world().get_random();
  NetworkOptions& network = cluster.get_network().get_options();
  network.max_delay = random.draw_value<Duration>({50us, 300us, 2ms});
  network.cut_probability = random.draw_value({0.0, 0.05, 0.3});
  network.does_reset_drop_held_input = false;
  network.socket_buffer_size = random.draw_value<size_t>({32, 256, 4096}) << 10;
  if (options.shard_cache_size > kExtentSize) network.socket_buffer_size *= 8;
  spdlog::info("{} controllers with {} KiB per shard, {} pool nodes, {} base slices",
               options.controller_count, options.shard_cache_size >> 10, options.pool_count,
               options.control.base_slice_count);

  cluster.start_all();
  RandomWorkload workload(cluster);
  FaultInjector faults(cluster, workload);
  std::optional<SnapshotWorkload> snapshots;
  if (options.has_snapshots) snapshots.emplace(cluster, workload);
  std::optional<BackupWorkload> backups;
  if (has_backups(options)) backups.emplace(cluster, workload);
  std::optional<FrontEndWorkload> guest;
  if (options.has_front_ends) guest.emplace(cluster);
  const uint64_t fault_seed = options.seed % kFirstSnapshotSeed;
  // Single faults presuppose two copies. Overlapping ones may also hit a cluster that is starting.
  const bool are_faults_single = random.draw_chance(0.2);
  if (are_faults_single || random.draw_chance(0.9)) cluster.wait_for_redundancy();
  if (!has_faults) {
    cluster.run_for(1s);
  } else if (fault_seed >= kFirstPrefilledPoolSeed) {
    faults.prefill_pool(random.draw_between(60, 85) / 100.0);
    faults.run_isolated_faults(random.draw_between(2, 5));
  } else if (fault_seed >= kFirstShutdownSeed) {
    faults.run_shutdowns(random.draw_between(1, 3));
  } else if (fault_seed >= kFirstIsolatedFaultSeed) {
    faults.run_isolated_faults(random.draw_between(3, 8));
  } else if (are_faults_single) {
    faults.run_single_faults(random.draw_between(3, 10));
  } else {
    faults.run_overlapping_faults(random.draw_between(8, 40));
  }
  if (guest) guest->finish();
  check_final_state(cluster, workload, faults, snapshots, backups);
}

}  // namespace

SeedResult run_seed(const SeedOptions& options) {
  test_hooks = {.disabled_rule = options.disabled_rule};
  SimulatedCluster cluster(draw_cluster_options(options.seed), options.trace_level);
  SeedResult result;
  try {
    run_simulation(cluster, options.has_faults);
  } catch (const SimulationFailure& failure) {
    result.failure = failure.what();
  }
  const World& world = cluster.get_world();
  result.event_hash = world.get_event_hash();
  result.event_count = world.get_event_count();
  result.operation_count = cluster.get_checker().get_history().get_operations().size();
  result.simulated_milliseconds = static_cast<uint64_t>(world.get_time() / 1ms);
  for (const auto& [name, count] : test_hooks.probe_counts)
    result.probe_counts.emplace(name, count);
  test_hooks = {};
  return result;
}

}  // namespace symblock::simulation
