// Work that grows with the data is divided into steps.
#include "map/catalog_transitions.hpp"
#include "pool/scheduler.hpp"
#include "pool_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kStoredExtentCount = 1200;
// Each of the two replicas visits at most 32 extents in a step.
constexpr uint64_t kMinStepCount = 2 * (kStoredExtentCount / 32 - 1);

TEST(PoolScheduler, TasksShareTheBudgetOfAStepInTurn) {
  simulation::World world(1);
  simulation::Process process(world, "pool");
  pool::Scheduler scheduler(process.add_reactor(), 1ms, {.budget = 100us});
  std::map<Timestamp, std::string> steps;
  const auto run_work = [&](char name, Duration cost) -> pool::Task<> {
    for (int count = 0; count < 3; ++count) {
      co_await scheduler.acquire_cpu_time(cost);
      steps[scheduler.get_time()] += name;
    }
  };
  scheduler.add_task(run_work('a', 50us));
  scheduler.add_task(run_work('b', 300us));
  world.run_for(1ms);
  std::string order;
  for (const auto& [time, names] : steps) order += names + " ";
  EXPECT_EQ(order, "aa a b b b ");
}

class PoolStepLimit : public PoolFixture {
 public:
  PoolStepLimit() {
    start_cluster({.capacity = 4 * kMinPoolShardCapacity});
    for (uint64_t extent = 0; extent < kStoredExtentCount; ++extent) {
      write_blocks(extent * kBlocksPerExtent, 1, 1);
    }
    test_hooks = {};
  }

  static uint64_t count_steps() { return test_hooks.probe_counts["pool.postponed_work"]; }
};

TEST_F(PoolStepLimit, VolumeDeletion) {
  ASSERT_TRUE(cluster->change_map([](MapEditor& editor) {
    return delete_volumes(editor, std::vector<std::string>{"volume"});
  }));
  run_for(50ms);
  EXPECT_EQ(get_metrics(1).used_bytes, 0);
  EXPECT_GE(count_steps(), kMinStepCount);
}

TEST_F(PoolStepLimit, TombstoneCollectionVisitsOnlyTheTrimmedExtent) {
  ASSERT_EQ(home->write_record(TestHome::make_trim(0, 1, 2)), PoolStatus::kOk);
  ASSERT_EQ(home->write_all(0, {.version_floor = 2}), PoolStatus::kOk);
  run_for(50ms);
  EXPECT_EQ(test_hooks.probe_counts["pool.collect_tombstones"], 2);
}

TEST_F(PoolStepLimit, CountingTheLiveSlotsAfterARestart) {
  restart_all();
  run_for(50ms);
  EXPECT_GE(count_steps(), kMinStepCount);
}

}  // namespace
}  // namespace symblock
