#include <gmock/gmock.h>

#include <cerrno>

#include "map/catalog_transitions.hpp"
#include "map/cut_transitions.hpp"
#include "map/host_transitions.hpp"
#include "map/nvme_transitions.hpp"
#include "map/schedule_runs.hpp"
#include "map/schedule_transitions.hpp"
#include "map/snapshot_transitions.hpp"
#include "map/volume_rollback.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

using testing::ElementsAre;

class ScheduleTest : public testing::Test, public MapBuilder {
 protected:
  using NameList = std::vector<std::string>;
  static constexpr uint64_t kMinute = 60 * uint64_t{std::nano::den};
  static constexpr uint64_t kHour = 60 * kMinute;

  ScheduleTest() : MapBuilder(4) {
    admit_cluster(3);
    converge();
    run_transition([](MapEditor& editor) {
      return create_volumes(editor, NameList{"a", "b", "c"}, kExtentSize, {});
    });
  }

  int add_schedule(const std::string& name, const NameList& volume_names, uint32_t keep_count,
                   FullPoolAction action = FullPoolAction::kKeep) {
    const Schedule schedule{.name = name,
                            .interval_seconds = 3600,
                            .keep_count = keep_count,
                            .full_pool_action = action};
    return run_transition(
        [&](MapEditor& editor) { return store_schedule(editor, schedule, volume_names, {}); });
  }
  bool begin_due_runs(uint64_t time) {
    return commit([&](MapEditor& editor) { begin_runs(editor, time); });
  }
  void run_cut() {
    commit(begin_cut);
    for (int step = 0; step < 2; ++step) {
      commit([&](MapEditor& editor) { EXPECT_TRUE(advance_cut(editor, get_map().version)); });
    }
  }
  void make_durable() {
    commit([&](MapEditor& editor) { mark_snapshots_durable(editor, get_map().version); });
  }
  void expire(PoolPressure pressure = PoolPressure::kLow) {
    commit([&](MapEditor& editor) { expire_snapshots(editor, pressure); });
  }
  void run_next_hours(int hour_count) {
    for (; hour_count > 0; --hour_count) {
      ASSERT_TRUE(begin_due_runs(++hour_ * kHour));
      run_cut();
      make_durable();
      expire();
    }
  }
  std::vector<uint64_t> list_hours(const std::string& volume_name) {
    std::vector<uint64_t> hours;
    for (const auto& [volume, snapshot] : list_volume_snapshots(VolumeView(get_map(), ""))) {
      if (volume->name == volume_name && snapshot->schedule_id != 0) {
        hours.push_back(snapshot->creation_time / kHour);
      }
    }
    return hours;
  }
  int begin_rollback_to(const std::string& name, MapVersion known_version = UINT32_MAX) {
    return run_transition([&](MapEditor& editor) {
      return begin_rollback(editor, {.names = {&name, 1}, .known_version = known_version});
    });
  }
  int finish_rollback_of(const std::string& name, MapVersion rollback_version) {
    const VolumeId id = get_map().find_volume(name)->id;
    return run_transition(
        [&](MapEditor& editor) { return finish_rollback(editor, {&id, 1}, rollback_version); });
  }
  Schedule get_hourly() { return get_schedule(get_map(), "hourly").value(); }

 private:
  uint64_t hour_ = 0;
};

TEST_F(ScheduleTest, RunIsDueUntilItsSnapshotCloses) {
  ASSERT_EQ(add_schedule("hourly", {"a"}, 5), 0);
  ASSERT_TRUE(begin_due_runs(kHour));
  EXPECT_FALSE(begin_due_runs(kHour + kMinute));
  commit([](MapEditor& editor) {
    remove_snapshot_volumes(editor, [](const Snapshot&, VolumeId) { return true; });
  });
  ASSERT_TRUE(begin_due_runs(kHour + 2 * kMinute));
  run_cut();
  EXPECT_EQ(get_map().snapshots->begin()->second.name, "hourly-19700101T010200Z");
  EXPECT_FALSE(begin_due_runs(2 * kHour - 1));
  EXPECT_FALSE(is_schedule_behind(get_map(), get_hourly(), 2 * kHour + 5 * kMinute));
  EXPECT_TRUE(is_schedule_behind(get_map(), get_hourly(), 2 * kHour + 6 * kMinute));
  ASSERT_TRUE(begin_due_runs(9 * kHour));
  run_cut();
  EXPECT_FALSE(begin_due_runs(9 * kHour + kMinute));
}

TEST_F(ScheduleTest, WrongClockNeitherRepeatsNorStopsRuns) {
  ASSERT_EQ(add_schedule("hourly", {"a"}, 5), 0);
  ASSERT_TRUE(begin_due_runs(100 * kHour));
  run_cut();
  EXPECT_FALSE(begin_due_runs(100 * kHour - 5 * kMinute));
  EXPECT_TRUE(begin_due_runs(2 * kHour));
}

TEST_F(ScheduleTest, DueSchedulesShareAsFewCutsAsPossible) {
  for (const std::string name : {"a", "b", "c"}) {
    ASSERT_EQ(add_schedule(name + "-first", {name}, 1), 0);
    ASSERT_EQ(add_schedule(name + "-second", {name}, 1), 0);
  }
  for (int cut_count = 0; cut_count < 2; ++cut_count) {
    ASSERT_TRUE(begin_due_runs(kHour));
    run_cut();
  }
  EXPECT_FALSE(begin_due_runs(kHour));
  EXPECT_TRUE(std::ranges::all_of(std::views::values(*get_map().snapshots), is_closed));
}

TEST_F(ScheduleTest, SkippedVolumeKeepsItsSnapshots) {
  ASSERT_EQ(add_schedule("hourly", {"a", "b"}, 2), 0);
  run_next_hours(2);
  ASSERT_EQ(begin_rollback_to("b@hourly-19700101T010000Z"), 0);
  run_cut();
  run_next_hours(3);
  EXPECT_THAT(list_hours("a"), ElementsAre(4, 5));
  EXPECT_THAT(list_hours("b"), ElementsAre(1, 2));
  EXPECT_EQ(get_hourly().skipped_volume_count, 1);
}

TEST_F(ScheduleTest, DeletedVolumeIsNeitherTakenNorCountedAsSkipped) {
  ASSERT_EQ(add_schedule("hourly", {"a", "b"}, 1), 0);
  run_next_hours(1);
  commit([&](MapEditor& editor) {
    Volume volume = *get_map().find_volume("b");
    volume.deletion_version = get_map().version;
    editor.put_volume(volume);
  });
  run_next_hours(2);
  EXPECT_EQ(get_map().snapshots->size(), 2);
  EXPECT_EQ(get_hourly().skipped_volume_count, 0);
  EXPECT_EQ(get_hourly().volume_ids.size(), 2);
}

TEST_F(ScheduleTest, SnapshotExpiresOnlyAfterANewerOneIsDurable) {
  ASSERT_EQ(add_schedule("hourly", {"a"}, 1), 0);
  run_next_hours(1);
  ASSERT_TRUE(begin_due_runs(2 * kHour));
  run_cut();
  expire();
  EXPECT_THAT(list_hours("a"), ElementsAre(1, 2));
  make_durable();
  expire();
  EXPECT_THAT(list_hours("a"), ElementsAre(2));
}

TEST_F(ScheduleTest, ExpirationsShareASweepUnlessThePoolIsLow) {
  const auto get_prune_version = [&] { return get_map().find_volume("a")->prune_version; };
  ASSERT_EQ(add_schedule("hourly", {"a"}, 24), 0);
  run_next_hours(26);
  EXPECT_EQ(get_prune_version(), 0);
  run_next_hours(1);
  EXPECT_EQ(get_prune_version(), get_map().version);
  run_next_hours(1);
  expire(PoolPressure::kHigh);
  EXPECT_EQ(get_prune_version(), get_map().version);
  run_next_hours(1);
  commit([&](MapEditor& editor) { delete_schedule(editor, get_hourly()); });
  EXPECT_EQ(get_prune_version(), get_map().version);
}

TEST_F(ScheduleTest, FullPoolTakesOneSnapshotAtATimeAndNeverTheLast) {
  ASSERT_EQ(add_schedule("hourly", {"a"}, 5, FullPoolAction::kDeleteOldest), 0);
  ASSERT_EQ(add_schedule("kept", {"b"}, 5), 0);
  run_next_hours(3);
  expire(PoolPressure::kCritical);
  EXPECT_THAT(list_hours("a"), ElementsAre(2, 3));
  for (int count = 0; count < 3; ++count) expire(PoolPressure::kCritical);
  EXPECT_THAT(list_hours("a"), ElementsAre(3));
  EXPECT_THAT(list_hours("b"), ElementsAre(1, 2, 3));
}

TEST_F(ScheduleTest, SchedulesMustFitTheLimitOfAllSnapshots) {
  NameList names;
  for (int index = 0; index < 3000; ++index) names.push_back(fmt::format("volume-{}", index));
  run_transition([&](MapEditor& editor) { return create_volumes(editor, names, kExtentSize, {}); });
  EXPECT_EQ(add_schedule("hourly", names, 174), ENOSPC);
  EXPECT_EQ(add_schedule("hourly", names, 173), 0);
}

TEST_F(ScheduleTest, RollbackHoldsItsTargetAndLeavesTheSnapshotsThatWait) {
  ASSERT_EQ(add_schedule("hourly", {"a", "b"}, 2), 0);
  run_next_hours(2);
  ASSERT_TRUE(begin_due_runs(3 * kHour));
  ASSERT_EQ(begin_rollback_to("a@hourly-19700101T010000Z"), 0);
  run_cut();
  run_transition([&](MapEditor& editor) {
    Schedule schedule = get_hourly();
    schedule.keep_count = 1;
    return store_schedule(editor, schedule, {}, {});
  });
  expire();
  EXPECT_THAT(list_hours("a"), ElementsAre(1, 2));
  EXPECT_THAT(list_hours("b"), ElementsAre(2, 3));
  ASSERT_EQ(finish_rollback_of("a", get_map().version), 0);
  expire();
  EXPECT_THAT(list_hours("a"), ElementsAre(2));
}

TEST_F(ScheduleTest, NvmeHostGetsNoNamespaceUntilTheRollbackEnds) {
  ASSERT_EQ(add_schedule("hourly", {"a"}, 2), 0);
  run_next_hours(1);
  ASSERT_EQ(begin_rollback_to("a@hourly-19700101T010000Z"), 0);
  commit([](MapEditor& editor) {
    EXPECT_TRUE(create_host(editor, "host", {.nqn = "nqn.host"}));
    EXPECT_TRUE(grant_volumes(editor, "host", NameList{"a"}, GrantMode::kExclusive, false));
    assign_namespace_ids(editor);
  });
  EXPECT_EQ(get_map().find_host("host")->grants.front().namespace_id, 0);
  commit([&](MapEditor& editor) {
    const VolumeId id = get_map().find_volume("a")->id;
    EXPECT_TRUE(finish_rollback(editor, {&id, 1}, get_map().version));
    assign_namespace_ids(editor);
  });
  EXPECT_EQ(get_map().find_host("host")->grants.front().namespace_version, get_map().version);
}

TEST_F(ScheduleTest, DelayedStepsOfARollbackChangeNothing) {
  const std::string name = "a@hourly-19700101T010000Z";
  ASSERT_EQ(add_schedule("hourly", {"a"}, 2), 0);
  run_next_hours(1);
  const MapVersion known_version = get_map().version;
  ASSERT_EQ(begin_rollback_to(name, known_version), 0);
  ASSERT_EQ(begin_rollback_to(name), 0);
  EXPECT_EQ(finish_rollback_of("a", known_version + 1), ECANCELED);
  ASSERT_EQ(finish_rollback_of("a", known_version + 2), 0);
  EXPECT_EQ(begin_rollback_to(name, known_version), ESTALE);
}

}  // namespace
}  // namespace symblock
