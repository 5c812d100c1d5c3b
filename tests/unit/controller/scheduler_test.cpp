#include "controller/request/scheduler.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "simulation/engine/process.hpp"
#include "simulation/engine/world.hpp"

namespace symblock {
namespace {

using enum IoOperation;

constexpr uint32_t kLimit = Scheduler::kBulkBlockLimit;

class SchedulerTest : public testing::Test, public ScheduledRequestHandler {
 protected:
  void submit_requests(int request_count, VolumeId volume_id, IoOperation operation,
                       uint32_t block_count, PartOperation part_operation = {}) {
    for (int index = 0; index < request_count; ++index) {
      Request& request = requests.emplace_back();
      request.header = {.volume_id = volume_id, .operation = operation};
      request.part.operation = part_operation;
      request.block_count = block_count;
      if (!scheduler.try_defer_request(request)) start_request(request);
    }
  }

  void start_request(Request& request) override {
    started_block_counts[request.header.volume_id] += request.block_count;
  }
  [[nodiscard]] bool is_space_low(const Request& /*request*/) const override {
    return has_low_space;
  }
  [[nodiscard]] bool is_mirror_busy(const Request& /*request*/) const override {
    return has_busy_mirror;
  }

  simulation::World world;
  simulation::Process process{world, "controller"};
  std::deque<Request> requests;
  std::map<VolumeId, uint32_t> started_block_counts;
  bool has_low_space = false;
  bool has_busy_mirror = false;
  Scheduler scheduler{process.add_reactor(), *this};
};

TEST_F(SchedulerTest, BatchLimitsOnlyBulkRequests) {
  submit_requests(3, 1, kWrite, kLimit);
  submit_requests(100, 2, kWrite, kMaxSmallBlockCount);
  submit_requests(2, 3, kTrim, kLimit);
  EXPECT_EQ(started_block_counts[2], 100 * kMaxSmallBlockCount);
  EXPECT_EQ(started_block_counts[3], 2 * kLimit);
  for (uint32_t batch_count = 1; batch_count <= 3; ++batch_count) {
    EXPECT_EQ(scheduler.finish_batch(), batch_count < 3);
    EXPECT_EQ(started_block_counts[1], batch_count * kLimit);
  }
}

TEST_F(SchedulerTest, VolumesGetBulkBlocksInProportionToTheirWeights) {
  PersistentMap<VolumeId, VolumeLimits> limits;
  limits.insert_or_assign(2, {.weight = 3 * kDefaultVolumeWeight});
  scheduler.get_credits().set_limits(std::make_shared<const decltype(limits)>(limits));
  has_busy_mirror = true;
  submit_requests(100, 1, kWrite, kLimit);
  submit_requests(400, 2, kWrite, kLimit / 4);
  has_busy_mirror = false;
  for (int batch = 0; batch < 40; ++batch) scheduler.finish_batch();
  EXPECT_NEAR(started_block_counts[2], 3 * started_block_counts[1], 3 * kLimit);
  EXPECT_GE(started_block_counts[1], 9 * kLimit);
}

TEST_F(SchedulerTest, BulkLimitsAreHigherWithoutSmallRequests) {
  for (uint32_t tick = 0; tick < Scheduler::kBulkOnlyTickCount; ++tick) scheduler.handle_tick();
  submit_requests(20, 1, kWrite, kLimit);
  EXPECT_TRUE(scheduler.finish_batch());
  EXPECT_EQ(started_block_counts[1], Scheduler::kBulkOnlyBlockLimit);
  scheduler.add_in_flight(WorkClass::kBulk, kLimit);
  EXPECT_TRUE(scheduler.can_send_bulk_record(kLimit));

  submit_requests(1, 2, kRead, 1);
  EXPECT_TRUE(scheduler.finish_batch());
  EXPECT_EQ(started_block_counts[1], Scheduler::kBulkOnlyBlockLimit + kLimit);
  EXPECT_FALSE(scheduler.can_send_bulk_record(kLimit));
}

TEST_F(SchedulerTest, VolumesGetEqualBlockCountsWithAnyRequestSize) {
  submit_requests(100, 1, kRead, kLimit);
  submit_requests(800, 2, kRead, kLimit / 8);
  for (int index = 0; index < 50; ++index) scheduler.finish_batch();
  EXPECT_GE(started_block_counts[1], 25 * kLimit);
  EXPECT_NEAR(started_block_counts[1], started_block_counts[2], 2 * kLimit);
}

TEST_F(SchedulerTest, ReleasedRequestsDoNotStart) {
  for (VolumeId volume_id = 1; volume_id <= 3; ++volume_id)
    submit_requests(2, volume_id, kWrite, kLimit);
  scheduler.for_each_deferred_request([](Request& request) {
    if (request.header.volume_id == 2) request.queue_hook.unlink();
  });
  while (scheduler.finish_batch()) {
  }
  EXPECT_EQ(started_block_counts, (std::map<VolumeId, uint32_t>{{1, 2 * kLimit}, {3, 2 * kLimit}}));
}

TEST_F(SchedulerTest, ReadsAndWritesAlternate) {
  submit_requests(20, 1, kRead, kLimit);
  submit_requests(20, 2, kWrite, kLimit);
  for (int index = 0; index < 10; ++index) scheduler.finish_batch();
  EXPECT_EQ(started_block_counts[1], 5 * kLimit);
  EXPECT_EQ(started_block_counts[2], 5 * kLimit);
}

TEST_F(SchedulerTest, LowSpaceLimitsSmallWritesOnlyOfAHeavyVolume) {
  const auto finish_window = [&] {
    for (int tick = 0; tick < 10; ++tick) scheduler.get_credits().handle_tick();
  };
  scheduler.get_credits().add_volume_load(1, CreditTable::kHeavyVolumeRate);
  finish_window();
  submit_requests(1, 1, kWrite, 1);
  has_low_space = true;
  scheduler.set_any_space_low(true);
  submit_requests(10, 1, kWrite, 1);
  submit_requests(1, 1, kRead, 1);
  submit_requests(10, 2, kWrite, 1);
  // The volume is not heavy any more, but still has waiting writes.
  finish_window();
  submit_requests(10, 1, kWrite, 1);
  EXPECT_EQ(started_block_counts[1], 2U);
  EXPECT_EQ(started_block_counts[2], 10U);

  scheduler.record_destage(10, false);
  EXPECT_FALSE(scheduler.finish_batch());
  EXPECT_EQ(started_block_counts[1], 7U);
  scheduler.record_destage(32, true);
  EXPECT_FALSE(scheduler.finish_batch());
  EXPECT_EQ(started_block_counts[1], 9U);
}

TEST_F(SchedulerTest, BusyMirrorDelaysOnlyWrites) {
  has_busy_mirror = true;
  submit_requests(1, 1, kWrite, kLimit);
  submit_requests(1, 2, kRead, kLimit);
  EXPECT_FALSE(scheduler.finish_batch());
  EXPECT_EQ(started_block_counts, (std::map<VolumeId, uint32_t>{{2, kLimit}}));
  has_busy_mirror = false;
  EXPECT_FALSE(scheduler.finish_batch());
  EXPECT_EQ(started_block_counts[1], kLimit);
}

TEST_F(SchedulerTest, LowSpaceLimitsBulkWritesToHalfOfTheDestageRate) {
  has_low_space = true;
  submit_requests(10, 1, kWrite, kLimit);
  submit_requests(1, 2, kRead, kLimit / 2);
  submit_requests(1, 2, kWrite, kLimit / 2, PartOperation::kLockAndApply);
  EXPECT_FALSE(scheduler.finish_batch());
  EXPECT_EQ(started_block_counts[1], 0U);
  EXPECT_EQ(started_block_counts[2], kLimit);

  for (const uint32_t expected_write_count : {1, 1, 2, 2}) {
    scheduler.record_destage(kLimit, false);
    EXPECT_FALSE(scheduler.finish_batch());
    EXPECT_EQ(started_block_counts[1], expected_write_count * kLimit);
  }

  scheduler.handle_tick();
  EXPECT_FALSE(scheduler.finish_batch());
  EXPECT_EQ(started_block_counts[1], 3 * kLimit);
}

TEST_F(SchedulerTest, ClassesHaveSeparateLimitsOnBlocksInFlight) {
  scheduler.add_in_flight(WorkClass::kSmall, 10000);
  EXPECT_TRUE(scheduler.can_send_bulk_record(10000));
  scheduler.add_in_flight(WorkClass::kBulk, kLimit);
  EXPECT_FALSE(scheduler.can_send_bulk_record(kLimit));
  EXPECT_TRUE(scheduler.can_send_bulk_record(0));
  EXPECT_TRUE(scheduler.can_send_copy());
  scheduler.add_in_flight(WorkClass::kRepair, kLimit);
  EXPECT_FALSE(scheduler.can_send_copy());
  EXPECT_TRUE(scheduler.can_send_destage(DestagePriority::kBackground));
  scheduler.add_in_flight(WorkClass::kDestage, 2048);
  EXPECT_FALSE(scheduler.can_send_destage(DestagePriority::kUrgent));
  EXPECT_TRUE(scheduler.can_send_destage(DestagePriority::kFlush));
}

}  // namespace
}  // namespace symblock
