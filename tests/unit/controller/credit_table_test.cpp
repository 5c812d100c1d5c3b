#include "controller/request/credit_table.hpp"

#include <gtest/gtest.h>

namespace symblock {
namespace {

constexpr uint32_t kHostCount = 512;

class CreditTableTest : public testing::Test {
 protected:
  static ReplyTarget make_target(uint64_t channel_id, VolumeId volume_id) {
    return {.channel_id = channel_id, .cost = kBlockSize, .volume_id = volume_id};
  }

  // Returns whether the request gets a pending reply.
  bool exhaust_credit(const ReplyTarget& target, uint32_t outstanding_cost,
                      uint32_t held_cost = 0) {
    return table.update_flow(
        target, {.flags = kIoNeedsCredit, .outstanding_cost = outstanding_cost}, held_cost);
  }

  void add_competitors() {
    for (uint32_t id = 1; id <= kHostCount; ++id)
      exhaust_credit(make_target(id, id), kMaxFlowCredit);
  }

  void run_ticks(int tick_count) {
    for (int index = 0; index < tick_count; ++index) table.handle_tick();
  }

  CreditTable table;
  ReplyTarget flow = make_target(1, 1);
};

TEST_F(CreditTableTest, CompetitorsShareBothBudgets) {
  add_competitors();
  EXPECT_EQ(table.get_credit(flow, 0), kShardBudget / kHostCount);
  EXPECT_EQ(table.get_credit(flow, kMaxFlowCredit), 3 * kShardBudget / kHostCount);
  EXPECT_FALSE(exhaust_credit(flow, 3 * kShardBudget / kHostCount, kMaxFlowCredit));
}

TEST_F(CreditTableTest, FastShardHasFourTimesTheBudget) {
  add_competitors();
  table.add_request(8 * kShardBudget);
  table.remove_requests(uint64_t{8} * kShardBudget);
  run_ticks(10);
  EXPECT_EQ(table.get_credit(flow, 0), 4 * kShardBudget / kHostCount);
  run_ticks(10);
  EXPECT_EQ(table.get_credit(flow, 0), kShardBudget / kHostCount);
}

TEST_F(CreditTableTest, VolumeWithManyConnectionsGetsOneShare) {
  add_competitors();
  for (uint64_t id = 2; id <= 4; ++id) exhaust_credit(make_target(id, 1), kMaxFlowCredit);
  EXPECT_EQ(table.get_credit(flow, 0), kShardBudget / kHostCount / 4);
  EXPECT_EQ(table.get_credit(make_target(2, 2), 0), kShardBudget / kHostCount);
}

TEST_F(CreditTableTest, VolumeThatHundredsOfHostsFloodGetsOneBlockPerFlow) {
  for (uint64_t id = 1; id <= kHostCount; ++id) exhaust_credit(make_target(id, 1), kInitialCredit);
  EXPECT_EQ(table.get_credit(flow, 0), kBlockSize);
  EXPECT_EQ(table.get_credit(make_target(1, 2), 0), kInitialCredit);
}

TEST_F(CreditTableTest, HeavyVolumeIsLimitedOnlyBesideALightOne) {
  const ReplyTarget light_flow = make_target(2, 2);
  const auto run_second = [&](bool has_light_volume) {
    for (int tick = 0; tick < 100; ++tick) {
      table.add_volume_load(1, CreditTable::kHeavyVolumeRate / 50);
      table.record_volume(1);
      exhaust_credit(flow, kMaxFlowCredit);
      exhaust_credit(make_target(3, 1), kMaxFlowCredit);
      if (has_light_volume) table.record_volume(2);
      table.handle_tick();
    }
  };
  run_second(true);
  EXPECT_EQ(table.get_credit(flow, kMaxFlowCredit), CreditTable::kHeavyVolumeBudget / 2);
  exhaust_credit(light_flow, kMaxFlowCredit);
  EXPECT_EQ(table.get_credit(light_flow, 0), kMaxFlowCredit);
  run_second(false);
  EXPECT_EQ(table.get_credit(flow, 0), kMaxFlowCredit);
}

TEST_F(CreditTableTest, CreditGrowsWithItsUseAndExpires) {
  uint32_t credit = table.get_credit(flow, 0);
  for (const uint32_t expected_kibibytes : {128, 512, 2048, 4096, 4096}) {
    exhaust_credit(flow, credit);
    credit = table.get_credit(flow, 0);
    EXPECT_EQ(credit, expected_kibibytes << 10);
  }
  run_ticks(100);
  EXPECT_EQ(table.get_credit(flow, 0), kInitialCredit);
}

TEST_F(CreditTableTest, IdleFlowsAndSingleLargeRequestsTakeNoShare) {
  add_competitors();
  run_ticks(100);
  for (uint32_t id = 2; id <= kHostCount; ++id) {
    exhaust_credit({.channel_id = id, .cost = kExtentSize, .volume_id = id}, kExtentSize);
  }
  exhaust_credit(flow, kMaxFlowCredit);
  EXPECT_EQ(table.get_credit(flow, 0), kMaxFlowCredit);
  EXPECT_EQ(table.get_credit(make_target(2, 2), 0), kShardBudget / kHostCount);
}

TEST_F(CreditTableTest, PendingReplyRequiresThatAllRequestsArrivedAndThatTheShardHasRoom) {
  EXPECT_FALSE(exhaust_credit(flow, kInitialCredit, kInitialCredit - kBlockSize));
  EXPECT_TRUE(exhaust_credit(flow, kInitialCredit, kInitialCredit));
  table.add_request(4 * kShardBudget);
  EXPECT_FALSE(exhaust_credit(flow, kInitialCredit, kInitialCredit));
}

TEST_F(CreditTableTest, ConnectionCreditCoversHeldRequestsUnlessTheShardIsCongested) {
  EXPECT_EQ(table.get_connection_credit(1, kExtentSize), kExtentSize + kInitialCredit);
  table.update_connection(1);
  EXPECT_EQ(table.get_connection_credit(1, 0), 4 * kInitialCredit);
  for (uint64_t id = 2; id <= kHostCount; ++id) table.update_connection(id);
  EXPECT_EQ(table.get_connection_credit(1, kExtentSize), kExtentSize + kShardBudget / kHostCount);
  table.set_congested(true);
  EXPECT_EQ(table.get_connection_credit(1, kExtentSize), 3 * kShardBudget / kHostCount);
  run_ticks(100);
  EXPECT_EQ(table.get_connection_credit(1, 0), kInitialCredit);
}

}  // namespace
}  // namespace symblock
