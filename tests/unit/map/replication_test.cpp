#include <gmock/gmock.h>

#include <cerrno>

#include "map/catalog_transitions.hpp"
#include "map/deleted_volumes.hpp"
#include "map/schedule_transitions.hpp"
#include "map/snapshot_transitions.hpp"
#include "map/volume_replication.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

using testing::ElementsAre;

class ReplicaTest : public testing::Test, public MapBuilder {
 protected:
  using NameList = std::vector<std::string>;

  ReplicaTest() : MapBuilder(4) {
    admit_cluster(3);
    converge();
    run_transition([this](MapEditor& editor) {
      return create_replicas(editor, NameList{"a", "b"}, replicas_);
    });
  }

  int begin_round(MapVersion known_version = UINT32_MAX, bool converts_volumes = false) {
    return run_transition([&](MapEditor& editor) {
      return begin_replication(editor, replicas_, {known_version}, converts_volumes);
    });
  }
  int request_snapshot(const std::string& name, MapVersion round_version) {
    return run_transition([&](MapEditor& editor) {
      return snapshot_replicas(editor, {replicas_, round_version}, name, 1);
    });
  }
  void run_cut() {
    commit(begin_cut);
    for (int step = 0; step < 2; ++step) {
      commit([&](MapEditor& editor) { advance_cut(editor, get_map().version); });
    }
  }
  void make_durable() {
    commit([&](MapEditor& editor) { mark_snapshots_durable(editor, get_map().version); });
  }
  int commit_snapshot(const std::string& name) {
    std::vector<ReplicaChange> replicas = replicas_;
    for (ReplicaChange& replica : replicas) {
      replica.cut_version =
          get_readable_snapshot(VolumeView(get_map(), ""), "a@" + name)->get_cut_version();
    }
    return run_transition(
        [&](MapEditor& editor) { return commit_replication(editor, replicas, 2); });
  }
  void run_uncommitted_round(const std::string& name) {
    ASSERT_EQ(begin_round(), 0);
    run_cut();
    ASSERT_EQ(request_snapshot(name, get_round_version()), 0);
    run_cut();
  }
  void run_round(const std::string& name) {
    run_uncommitted_round(name);
    make_durable();
    ASSERT_EQ(commit_snapshot(name), 0);
  }
  int reopen_volume(VolumeId id) {
    return run_transition(
        [&](MapEditor& editor) { return finish_rollback(editor, {&id, 1}, UINT32_MAX); });
  }
  MapVersion get_round_version() { return get_map().find_volume("a")->rollback_version; }
  NameList list_snapshot_names() {
    NameList names;
    for (const VolumeSnapshot& entry : list_volume_snapshots(VolumeView(get_map(), ""))) {
      names.push_back(entry.get_name());
    }
    return names;
  }

 private:
  std::vector<ReplicaChange> replicas_{{.id = 1, .size = kExtentSize, .origin = {9, 5}},
                                       {.id = 2, .size = kExtentSize, .origin = {9, 6}}};
};

TEST_F(ReplicaTest, OnlyTheNewestRoundTakesASnapshot) {
  const MapVersion planned_version = get_map().version;
  ASSERT_EQ(begin_round(planned_version), 0);
  const MapVersion first_version = get_round_version();
  EXPECT_EQ(begin_round(planned_version), ESTALE);
  ASSERT_EQ(request_snapshot("uncut", first_version), 0);
  ASSERT_EQ(begin_round(), 0);
  EXPECT_EQ(request_snapshot("stale", first_version), ECANCELED);
  run_cut();
  ASSERT_EQ(request_snapshot("new", get_round_version()), 0);
  EXPECT_THAT(list_snapshot_names(), ElementsAre("a@new", "b@new"));
}

TEST_F(ReplicaTest, AVolumeThatOpensLeavesAnUncutSnapshot) {
  ASSERT_EQ(begin_round(), 0);
  run_cut();
  ASSERT_EQ(request_snapshot("uncut", get_round_version()), 0);
  ASSERT_EQ(reopen_volume(2), 0);
  EXPECT_THAT(list_snapshot_names(), ElementsAre("a@uncut"));
  EXPECT_EQ(begin_round(), ECANCELED);
}

TEST_F(ReplicaTest, ADelayedConversionDoesNotUndoAFailover) {
  run_round("first");
  const MapVersion planned_version = get_map().version;
  const NameList names{"a@first", "b@first"};
  ASSERT_EQ(run_transition([&](MapEditor& editor) {
              return begin_rollback(editor, {.names = names, .known_version = planned_version});
            }),
            0);
  EXPECT_TRUE(get_map().find_volume("a")->is_rolling_back());
  EXPECT_EQ(begin_round(), ECANCELED);
  EXPECT_EQ(begin_round(planned_version, /*converts_volumes=*/true), ESTALE);
  EXPECT_EQ(commit_snapshot("first"), ECANCELED);
}

TEST_F(ReplicaTest, AnUndeletionEndsTheRound) {
  ASSERT_EQ(begin_round(), 0);
  run_transition([](MapEditor& editor) { return mark_volumes_deleted(editor, NameList{"b"}, 1); });
  EXPECT_EQ(request_snapshot("first", get_round_version()), ENOENT);
  run_transition([](MapEditor& editor) { return undelete_volume(editor, 2, "b", UINT32_MAX); });
  EXPECT_EQ(request_snapshot("first", get_round_version()), ECANCELED);
}

TEST_F(ReplicaTest, OlderGroupsRemainUntilADurableOneIsCommitted) {
  run_round("1");
  run_round("2");
  run_uncommitted_round("3");
  EXPECT_EQ(commit_snapshot("3"), EAGAIN);
  ASSERT_EQ(commit_snapshot("2"), 0);
  EXPECT_THAT(list_snapshot_names(), ElementsAre("a@1", "a@2", "a@3", "b@1", "b@2", "b@3"));
  make_durable();
  ASSERT_EQ(commit_snapshot("3"), 0);
  EXPECT_THAT(list_snapshot_names(), ElementsAre("a@2", "a@3", "b@2", "b@3"));
  EXPECT_EQ(commit_snapshot("2"), ECANCELED);
}

TEST_F(ReplicaTest, AConversionHoldsTheSnapshotOfThePresentContents) {
  run_round("first");
  ASSERT_EQ(reopen_volume(2), 0);
  ASSERT_EQ(begin_round(UINT32_MAX, /*converts_volumes=*/true), 0);
  const std::string name = "b@" + format_discarded_snapshot_name(get_round_version());
  run_cut();
  run_round("second");
  EXPECT_THAT(list_snapshot_names(),
              testing::UnorderedElementsAre("a@first", "a@second", "b@first", name, "b@second"));
}

TEST_F(ReplicaTest, AFormerSourceAtTheSnapshotLimitIsReplicatedAndFailsOver) {
  ASSERT_EQ(reopen_volume(1), 0);
  for (size_t index = 0; index < kMaxVolumeSnapshotCount - 3; ++index) {
    const NameList names{fmt::format("a@own-{}", index)};
    ASSERT_EQ(
        run_transition([&](MapEditor& editor) { return create_snapshots(editor, "", names, 1); }),
        0);
    run_cut();
  }
  ASSERT_EQ(begin_round(UINT32_MAX, /*converts_volumes=*/true), 0);
  run_cut();
  for (const std::string name : {"1", "2", "3"}) ASSERT_NO_FATAL_FAILURE(run_round(name));
  ASSERT_EQ(begin_round(), 0);
  run_cut();
  ASSERT_EQ(get_map().get_cuts(1).size(), kMaxVolumeSnapshotCount);
  const NameList names{"a@3", "b@3"};
  EXPECT_EQ(run_transition([&](MapEditor& editor) {
              return begin_rollback(editor, {.names = names, .known_version = UINT32_MAX});
            }),
            0);
}

TEST_F(ReplicaTest, AHoldKeepsLaterSnapshotsAndEachTargetHasItsOwn) {
  std::vector<SnapshotId> ids;
  for (const std::string name : {"1", "2"}) {
    run_round(name);
    ids.push_back(get_map().settings.next_snapshot_id - 1);
  }
  run_transition([](MapEditor& editor) {
    return store_schedule(editor, {.name = "hourly", .interval_seconds = 10, .keep_count = 1},
                          NameList{"a"}, {});
  });
  constexpr uint64_t kSecond = std::nano::den;
  const auto hold = [&](uint64_t target_id, SnapshotId id, uint64_t replicated_time) {
    return run_transition([&](MapEditor& editor) {
      return hold_replicated_snapshots(editor, "hourly",
                                       {target_id, {id}, replicated_time, kSecond});
    });
  };
  const auto get_hourly = [&] { return get_schedule(get_map(), "hourly").value(); };
  EXPECT_FALSE(is_replication_lagging(get_hourly(), 1000 * kSecond));
  EXPECT_EQ(hold(1, ids[1] + 1, 0), EAGAIN);
  ASSERT_EQ(hold(1, ids[1], 20 * kSecond), 0);
  ASSERT_EQ(hold(1, ids[0], 0), 0);
  EXPECT_EQ(get_hourly().replication_holds.front().snapshot_ids, ids);
  EXPECT_FALSE(is_replication_lagging(get_hourly(), 100 * kSecond));
  EXPECT_TRUE(is_replication_lagging(get_hourly(), 101 * kSecond));
  for (uint64_t target_id = 2; target_id <= kMaxReplicationTargetCount; ++target_id) {
    ASSERT_EQ(hold(target_id, ids[0], 0), 0);
  }
  EXPECT_EQ(hold(100, ids[0], 0), ENOSPC);
  // The round that sends the older snapshot may still commit it.
  ASSERT_EQ(hold(1, ids[1], 0), 0);
  EXPECT_EQ(get_hourly().replication_holds.front().snapshot_ids, ids);
  ASSERT_EQ(hold(1, ids[1], 20 * kSecond), 0);
  EXPECT_THAT(get_hourly().replication_holds.front().snapshot_ids, ElementsAre(ids[1]));
  EXPECT_EQ(list_snapshots_held_for_replication(get_map()).size(), 2U);
  EXPECT_EQ(get_replication_lag_seconds(get_hourly(), 100 * kSecond), 99U);
}

}  // namespace
}  // namespace symblock
