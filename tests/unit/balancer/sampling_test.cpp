#include <set>

#include "balancer/load_window.hpp"
#include "balancer/resize_planner.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

TEST(SamplerTest, WeightsAddUpAcrossAnOverflowAndCoverASequentialLog) {
  constexpr uint64_t kRequestCount = 1'000'000;
  RequestSampler sampler;
  sampler.set_interval(16);
  uint64_t total_weight = 0;
  std::set<RoutingKey> keys;
  const auto add_sample = [&](const RequestSample& sample) {
    total_weight += sample.weight;
    keys.insert(sample.key);
  };
  for (uint64_t index = 0; index < kRequestCount; ++index) {
    if (sampler.count_request()) sampler.push_sample({.key = index % 16});
    if (index >= kRequestCount / 2) sampler.drain_samples(add_sample);
  }
  EXPECT_NEAR(total_weight, kRequestCount, 32);
  EXPECT_EQ(keys.size(), 16);
}

TEST(LoadWindowTest, SeparatesHostOperationsPartsAndForwarding) {
  const MapBuilder builder(2);
  LoadWindow window(2);
  const RequestSample read{.key = 5, .volume_id = 7, .session_id = 9, .length = 4096, .weight = 10};
  RequestSample part = read;
  part.is_part = true;
  RequestSample forwarded = read;
  forwarded.is_forwarded = true;
  for (const RequestSample& sample : {read, part, forwarded}) window.add_sample(1, sample);
  const LoadReport report =
      window.build_report(builder.get_map(), {{6, 100, 0}, 100}, std::chrono::seconds(2));
  ASSERT_EQ(report.slices.size(), 1);
  EXPECT_EQ(report.slices[0].load.operations, 5);
  EXPECT_EQ(report.slices[0].load.home_work, 10);
  EXPECT_TRUE(report.slices[0].ranges.empty());
  EXPECT_EQ(report.forwarding_work, (std::vector<float>{0, 5}));
  ASSERT_EQ(report.volumes.size(), 1);
  EXPECT_EQ(report.volumes[0].id, 7);
  EXPECT_EQ(report.volumes[0].bytes, 5 * 4096);
}

TEST(SplitKeyTest, PrefersBoundariesThatNoWriteCrosses) {
  // Writes of 4 blocks, and a few of one block at every position.
  std::vector<RangeLoad> ranges;
  for (RoutingKey key = 0; key < 64; ++key) {
    ranges.push_back({.key = key, .block_count = 1, .work = 1, .write_work = 1});
    if (key % 4 == 0) ranges.push_back({.key = key, .block_count = 4, .work = 1, .write_work = 1});
  }
  const std::vector<RoutingKey> keys = choose_split_keys(ranges, 18, 0.5);
  EXPECT_EQ(keys, (std::vector<RoutingKey>{16, 32, 48}));
}

TEST(SplitKeyTest, IsolatesAHeavyBlockAndNeverSplitsOneRange) {
  const std::vector<RangeLoad> ranges{{0, 1, 0, 6}, {1, 1, 0, 100}, {2, 1, 0, 6}};
  EXPECT_EQ(choose_split_keys(ranges, 10, 0), (std::vector<RoutingKey>{1, 2}));
  EXPECT_TRUE(choose_split_keys(std::span(ranges).first(1), 1, 1).empty());
  EXPECT_TRUE(choose_split_keys({}, 1, 1).empty());
}

}  // namespace
}  // namespace symblock
