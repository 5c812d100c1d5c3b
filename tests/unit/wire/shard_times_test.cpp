#include "wire/shard_times.hpp"

#include <gtest/gtest.h>

#include "map/map_editor.hpp"
#include "map/map_format.hpp"
#include "map/map_store.hpp"

namespace symblock {
namespace {

constexpr ShardTime kClockOrigin = ShardTime{1} << 60;

// Controllers 1 and 3 have `shard_count` shards each, and node 2 is a pool node.
ClusterMap make_timed_map(uint32_t shard_count, MapVersion last_start_version = 1) {
  MapStore store;
  EXPECT_TRUE(store.apply_update(encode_genesis_map(1, 2).value()));
  MapEditor editor(store.get_map());
  editor.put_node({.id = 1, .shard_count = shard_count, .start_version = 1});
  editor.put_node({.id = 2, .role = NodeRole::kPool, .shard_count = 1});
  editor.put_node({.id = 3, .shard_count = shard_count, .start_version = last_start_version});
  return editor.get_map();
}

ShardTimes make_shard_times(const ClusterMap& map) {
  ShardTimes times;
  times.adopt_nodes(map);
  return times;
}

void relay_times(ShardTimes& sender, ShardTimes& receiver) {
  ByteVector bytes(sender.get_encoded_size());
  sender.encode_times(bytes.data());
  EXPECT_TRUE(receiver.merge_times(bytes));
}

TEST(ShardTimes, MergeKeepsTheNewerTimeOfTheSameClock) {
  ShardTimes sender = make_shard_times(make_timed_map(2));
  ShardTimes receiver = sender;
  for (const ShardId shard : {ShardId{1, 0}, {1, 1}, {3, 0}, {3, 1}}) {
    receiver.set_time(shard, kClockOrigin + 5);
  }
  sender.set_time({1, 0}, kClockOrigin + 6);
  sender.set_time({1, 1}, kClockOrigin + 4);
  sender.set_time({3, 0}, 7);
  relay_times(sender, receiver);
  EXPECT_EQ(receiver.get_time({1, 0}), kClockOrigin + 6);
  EXPECT_EQ(receiver.get_time({1, 1}), kClockOrigin + 5);
  EXPECT_EQ(receiver.get_time({3, 0}), 7);
  EXPECT_EQ(receiver.get_time({3, 1}), kClockOrigin + 5);
  EXPECT_EQ(receiver.get_time({2, 0}), 0);
  EXPECT_EQ(receiver.get_time({1, 2}), 0);
}

TEST(ShardTimes, RestartDropsTheTimesOfThatController) {
  ShardTimes sender = make_shard_times(make_timed_map(1));
  sender.set_time({1, 0}, 5);
  sender.set_time({3, 0}, 6);
  ShardTimes receiver = sender;
  receiver.adopt_nodes(make_timed_map(1, 2));
  relay_times(sender, receiver);
  EXPECT_EQ(receiver.get_time({1, 0}), 5);
  EXPECT_EQ(receiver.get_time({3, 0}), 0);
}

TEST(ShardTimes, ConsecutiveMessagesCoverALargeCluster) {
  constexpr uint32_t kShardCount = 70;
  ShardTimes sender = make_shard_times(make_timed_map(kShardCount));
  ShardTimes receiver = sender;
  for (uint32_t index = 0; index < 2 * kShardCount; ++index) {
    sender.set_time({index < kShardCount ? 1U : 3U, index % kShardCount}, index + 1);
  }
  EXPECT_EQ(sender.get_encoded_size(), 520);
  for (int count = 0; count < 3; ++count) relay_times(sender, receiver);
  for (uint32_t index = 0; index < 2 * kShardCount; ++index) {
    EXPECT_EQ(receiver.get_time({index < kShardCount ? 1U : 3U, index % kShardCount}), index + 1);
  }
}

TEST(ShardTimes, RefusesPartialTimesAndIgnoresExcessOnes) {
  ShardTimes times = make_shard_times(make_timed_map(1));
  ByteVector bytes(times.get_encoded_size() + sizeof(ShardTime), std::byte{1});
  times.encode_times(bytes.data());
  EXPECT_TRUE(times.merge_times(bytes));
  EXPECT_EQ(times.get_time({3, 0}), 0);
  EXPECT_FALSE(times.merge_times(ByteSpan(bytes).first(4)));
  EXPECT_FALSE(times.merge_times(ByteSpan(bytes).first(12)));
}

}  // namespace
}  // namespace symblock
