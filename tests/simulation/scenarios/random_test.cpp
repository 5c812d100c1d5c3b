// The quick set of random simulations.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/seed_runner.hpp"

namespace symblock::simulation {
namespace {

constexpr uint64_t kSeedsPerBatch = 20;

class SeedBatch : public testing::TestWithParam<int> {};

TEST_P(SeedBatch, KeepsThePromises) {
  const RunnerOptions options{.first = {.seed = 1 + GetParam() * kSeedsPerBatch},
                              .seed_count = kSeedsPerBatch};
  run_seeds(options, [](uint64_t seed, const SeedResult& result) {
    EXPECT_EQ(result.failure, "") << "seed " << seed;
    return true;
  });
}

INSTANTIATE_TEST_SUITE_P(Random, SeedBatch, testing::Range(0, 10));

void check_seeds(uint64_t first_seed, uint64_t seed_count) {
  run_seeds({.first = {.seed = first_seed}, .seed_count = seed_count},
            [](uint64_t seed, const SeedResult& result) {
              EXPECT_EQ(result.failure, "") << "seed " << seed;
              return true;
            });
}

TEST(Random, ShutdownsKeepThePromises) { check_seeds(kFirstShutdownSeed, 30); }

TEST(Random, IsolatedFaultsKeepThePromises) { check_seeds(kFirstIsolatedFaultSeed, 30); }

TEST(Random, PrefilledPoolKeepsThePromises) { check_seeds(kFirstPrefilledPoolSeed, 8); }

TEST(Random, SnapshotsKeepThePromises) {
  check_seeds(kFirstSnapshotSeed, 12);
  check_seeds(kFirstSnapshotSeed + kFirstIsolatedFaultSeed, 4);
  check_seeds(kFirstSnapshotSeed + kFirstShutdownSeed, 4);
  check_seeds(kFirstSnapshotSeed + kFirstPrefilledPoolSeed, 2);
}

TEST(Random, ClonesKeepThePromises) {
  constexpr uint64_t kFirstSeed = kFirstSnapshotSeed + kCloneSeedOffset;
  check_seeds(kFirstSeed, 10);
  check_seeds(kFirstSeed + kFirstIsolatedFaultSeed, 3);
  check_seeds(kFirstSeed + kFirstShutdownSeed, 3);
  check_seeds(kFirstSeed + kFirstPrefilledPoolSeed, 1);
}

TEST(Random, SchedulesAndRollbacksKeepThePromises) {
  constexpr uint64_t kFirstSeed = kFirstSnapshotSeed + kBackupSeedOffset;
  check_seeds(kFirstSeed, 5);
  check_seeds(kFirstSeed + kFirstIsolatedFaultSeed, 1);
  check_seeds(kFirstSeed + kFirstShutdownSeed, 1);
}

TEST(Random, ThreePoolReplicasKeepThePromises) {
  check_seeds(kFirstThreeReplicaSeed, 10);
  check_seeds(kFirstThreeReplicaSeed + kFirstIsolatedFaultSeed, 2);
  check_seeds(kFirstThreeReplicaSeed + kFirstShutdownSeed, 2);
  check_seeds(kFirstThreeReplicaSeed + kFirstSnapshotSeed, 2);
}

TEST(Random, FrontEndsKeepThePromises) {
  check_seeds(kFirstIsolatedFaultSeed + kFrontEndSeedOffset, 12);
}

TEST(Random, GuestDetectsAnAbandonedWrite) {
  bool is_detected = false;
  run_seeds({.first = {.seed = kFirstIsolatedFaultSeed + kFrontEndSeedOffset,
                       .disabled_rule = "nvme.writer_per_association"},
             .seed_count = 60},
            [&](uint64_t, const SeedResult& result) {
              is_detected = result.failure.starts_with("the guest's block");
              return !is_detected;
            });
  EXPECT_TRUE(is_detected);
}

// These failed with earlier protocols: see journal/seed-failures.md. A change of the protocol
// changes what a seed does, so a pass does not show that the bug is fixed.
TEST(Random, FormerlyFailingSeedsKeepThePromises) {
  for (const uint64_t seed : {20207921U, 1000303911U, 3000305067U}) check_seeds(seed, 1);
}

// Each of these runs in at least 2% of the seeds (`simulate --probes`), so about 100 seeds reach
// them all. A rarer branch needs a scripted scenario instead.
TEST(Random, ReachesTheRareBranches) {
  std::set<std::string> missing_probes{"balancer.drain_without_target",
                                       "balancer.merge_requested",
                                       "balancer.partner_move",
                                       "balancer.split_requested",
                                       "client.shard_silent",
                                       "client.split_at_slice",
                                       "control.append_unknown",
                                       "control.disk_eviction",
                                       "control.link_eviction",
                                       "control.only_distrusted_copies",
                                       "control.readmission",
                                       "control.reports_forwarded",
                                       "controller.control_block_loaded",
                                       "controller.duplicate",
                                       "controller.duplicate_rewritten",
                                       "controller.fetch_invalidated",
                                       "controller.fetch_repeated",
                                       "controller.follower_refused",
                                       "controller.group_dissolved",
                                       "controller.home_restarted",
                                       "controller.intent_dropped",
                                       "controller.intent_resumed",
                                       "controller.intent_started",
                                       "controller.intent_undone",
                                       "controller.lock_abandoned",
                                       "controller.miss_awaits_write",
                                       "controller.part_superseded",
                                       "controller.read_combined",
                                       "controller.record_resent",
                                       "controller.recovering_home",
                                       "controller.request_needs_space",
                                       "controller.rewritten_during_destage",
                                       "controller.write_combined",
                                       "controller.write_covered",
                                       "datagram.duplicate_reply",
                                       "datagram.duplicate_request",
                                       "datagram.frame_reassembled",
                                       "datagram.loss_reported",
                                       "datagram.path_blocked",
                                       "datagram.pending_request_repeated",
                                       "datagram.rejected",
                                       "datagram.reply_retransmitted",
                                       "map.slice_lost",
                                       "map.slice_split",
                                       "map.slices_merged",
                                       "map.snapshot_fallback",
                                       "messenger.damaged_frame",
                                       "mirror.log_truncated",
                                       "mirror.stale_message",
                                       "pool.collect_segment",
                                       "pool.collect_tombstones",
                                       "pool.commit_failed",
                                       "pool.infer_deletion",
                                       "pool.merge",
                                       "pool.postponed_work",
                                       "pool.prefetched_group",
                                       "pool.read_corrupt_block",
                                       "pool.read_page",
                                       "pool.replica_rolled_back",
                                       "pool.revert_block",
                                       "pool.sole_replica_marked",
                                       "pool.write_below_floor",
                                       "segment.duplicate",
                                       "segment.out_of_order",
                                       "segment.probe_sent",
                                       "segment.progress_timeout",
                                       "segment.rejected",
                                       "segment.repeated_on_connection",
                                       "segment.retransmitted",
                                       "simulation.cache_loss_accepted",
                                       "simulation.node_removed",
                                       "simulation.pool_filled",
                                       "simulation.policy_changed",
                                       "simulation.pool_loss",
                                       "simulation.pool_loss_accepted"};
  // In batches, because a job of a long range runs many seeds before it reports one.
  for (uint64_t first_seed = 1001; first_seed < 3001 && !missing_probes.empty();
       first_seed += kSeedsPerBatch) {
    run_seeds({.first = {.seed = first_seed}, .seed_count = kSeedsPerBatch, .job_count = 2},
              [&](uint64_t seed, const SeedResult& result) {
                EXPECT_EQ(result.failure, "") << "seed " << seed;
                for (const auto& [name, count] : result.probe_counts) {
                  if (count != 0) missing_probes.erase(name);
                }
                return !missing_probes.empty();
              });
  }
  EXPECT_THAT(missing_probes, testing::IsEmpty());
}

class BrokenInvariant : public testing::TestWithParam<const char*> {};

TEST_P(BrokenInvariant, IsCaught) {
  SeedOptions options{.disabled_rule = GetParam()};
  // Each rule fails in 5% of the seeds or more.
  for (; options.seed <= 300; ++options.seed) {
    bool is_caught = false;
    run_seeds({.first = options}, [&](uint64_t, const SeedResult& result) {
      const std::string& failure = result.failure;
      is_caught =
          !failure.empty() && !failure.starts_with("timeout") && !failure.starts_with("crash");
      return true;
    });
    if (is_caught) return;
  }
  FAIL() << "no wrong answer and no false loss without the rule " << GetParam();
}

// I1 to I5, and P7. Map.HomeOfAForkedHistoryServesNothing covers I6, since no random fault forks
// the map.
INSTANTIATE_TEST_SUITE_P(Random, BrokenInvariant,
                         testing::Values("commit_after_mirror", "await_inherited",
                                         "clean_only_destaged_version", "refuse_duplicates",
                                         "map.retain_dropped_copies", "flush_destages",
                                         "fua_awaits_pool", "refuse_before_loss"));

// It fails in a third of the seeds.
TEST(Random, SnapshotWithoutItsDirtyBlocksIsCaught) {
  SeedOptions options{.seed = kFirstSnapshotSeed, .disabled_rule = "preserve_dirty_block"};
  for (; options.seed < kFirstSnapshotSeed + 50; ++options.seed) {
    const std::string failure = run_seed(options).failure;
    if (failure.starts_with("stale_read") || failure.starts_with("partial_write")) return;
  }
  FAIL() << "no snapshot had wrong contents";
}

TEST(Random, RollbackThatServesOldHandlesIsCaught) {
  SeedOptions options{.seed = kFirstSnapshotSeed + kBackupSeedOffset,
                      .disabled_rule = "map.rollback_fails_handles"};
  for (int count = 0; count < 50; ++count, ++options.seed) {
    if (run_seed(options).failure.starts_with("incomplete rollback")) return;
  }
  FAIL() << "every rollback restored its volumes";
}

TEST(Random, SeedReproducesItsRunExactly) {
  std::set<uint64_t> hashes;
  // Each of these runs in a new process, and is then repeated in this one.
  run_seeds({.seed_count = 5}, [&](uint64_t seed, const SeedResult& result) {
    const SeedResult repeated = run_seed({.seed = seed});
    EXPECT_EQ(repeated.event_hash, result.event_hash) << "seed " << seed;
    EXPECT_EQ(repeated.probe_counts, result.probe_counts) << "seed " << seed;
    hashes.insert(result.event_hash);
    return true;
  });
  EXPECT_EQ(hashes.size(), 5);
}

}  // namespace
}  // namespace symblock::simulation
