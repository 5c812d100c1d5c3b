#include "bench/workload.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "bench/request_source.hpp"

namespace symblock::bench {
namespace {

using testing::HasSubstr;

constexpr uint64_t kCacheCapacity = uint64_t{8} << 30;

struct Traffic {
  explicit Traffic(const std::string& name, const std::vector<std::string>& overrides = {},
                   Duration elapsed = {})
      : workload(load_workload(name, overrides).value()),
        layout(plan_layout(workload, kCacheCapacity).value()) {
    TrafficPosition position;
    std::seed_seq seed{1};
    TrafficGenerator generator(workload, layout, position, seed);
    for (int count = 0; count < 100'000; ++count) {
      plans.push_back(generator.generate_request(elapsed).value());
    }
  }

  double compute_fraction(const std::function<bool(const RequestPlan&)>& predicate) const {
    return static_cast<double>(std::ranges::count_if(plans, predicate)) /
           static_cast<double>(plans.size());
  }

  Workload workload;
  DataLayout layout;
  std::vector<RequestPlan> plans;
};

bool is_read(const RequestPlan& plan) { return plan.request_class == RequestClass::kRead; }

TEST(WorkloadTest, EveryBuiltInWorkloadStaysAlignedAndInRange) {
  EXPECT_THAT(list_workload_names(),
              testing::UnorderedElementsAre("log-hot-spot", "mixed", "narrow-hot-spot", "uniform",
                                            "vireo", "vireo-bursty", "vireo-databases",
                                            "vireo-durable", "vireo-sustained"));
  for (const std::string& name : list_workload_names()) {
    const Traffic traffic(name);
    const DataLayout& layout = traffic.layout;
    const auto is_valid = [&](const RequestPlan& plan) {
      return plan.length > 0 && (plan.offset | plan.length) % layout.alignment == 0 &&
             plan.offset + plan.length <= layout.volume_sizes.at(plan.volume_index);
    };
    EXPECT_EQ(traffic.compute_fraction(is_valid), 1) << name;
  }
}

TEST(WorkloadTest, LogStartsAfterLogDelay) {
  const auto is_log = [](auto& plan) { return plan.request_class == RequestClass::kLogWrite; };
  const Traffic early_traffic("vireo", {"log_delay=5s"}, std::chrono::seconds(4));
  EXPECT_EQ(early_traffic.compute_fraction(is_log), 0);
  EXPECT_NEAR(early_traffic.compute_fraction(is_read), 0.3, 0.01);
  const Traffic late_traffic("vireo", {"log_delay=5s"}, std::chrono::seconds(5));
  EXPECT_NEAR(late_traffic.compute_fraction(is_log), 0.075, 0.005);
}

TEST(WorkloadTest, VireoHasZipfVolumesAndSequentialLog) {
  const Traffic traffic("vireo");
  EXPECT_EQ(traffic.layout.data_volume_count, 3000);
  EXPECT_LE(traffic.layout.volume_sizes[0] * 3000, kCacheCapacity / 4);
  EXPECT_NEAR(traffic.compute_fraction(is_read), 0.3, 0.01);
  // 0.925 divided by the sum of 1 / rank^0.9.
  EXPECT_NEAR(traffic.compute_fraction([](auto& plan) { return plan.volume_index == 0; }), 0.072,
              0.005);
  uint64_t log_count = 0;
  for (const RequestPlan& plan : traffic.plans) {
    if (plan.request_class != RequestClass::kLogWrite) continue;
    ASSERT_EQ(plan.offset, log_count++ * kBlockSize % kExtentSize);
  }
  EXPECT_NEAR(static_cast<double>(log_count), 7500, 500);
}

TEST(WorkloadTest, DurableHasFuaOnTheLogAndFlushesEachVolumeOncePerInterval) {
  const Traffic traffic("vireo-durable", {}, std::chrono::seconds(10));
  std::vector<int> flush_counts(traffic.layout.volume_sizes.size());
  for (const RequestPlan& plan : traffic.plans) {
    ASSERT_EQ(plan.is_fua, plan.request_class == RequestClass::kLogWrite);
    if (plan.request_class == RequestClass::kFlush) ++flush_counts.at(plan.volume_index);
  }
  EXPECT_THAT(flush_counts, testing::Each(2));
}

TEST(WorkloadTest, OnlyTheFlushedFractionOfTheVolumesIsFlushed) {
  const Traffic traffic("vireo", {"flush_interval=1s", "flushed_volume_fraction=0.5"},
                        std::chrono::seconds(2));
  std::vector<int> flush_counts(traffic.layout.volume_sizes.size());
  for (const RequestPlan& plan : traffic.plans) {
    if (plan.request_class == RequestClass::kFlush) ++flush_counts.at(plan.volume_index);
  }
  for (size_t index = 0; index < flush_counts.size(); ++index) {
    ASSERT_EQ(flush_counts[index], index % 2 == 0 ? 2 : 0) << index;
  }
}

TEST(WorkloadTest, DatabaseHostsFlushAndCommitTheirOwnVolumes) {
  constexpr uint32_t kThreadCount = 8;
  const Workload workload = load_workload("vireo-databases", {}).value();
  const DataLayout layout = plan_layout(workload, kCacheCapacity).value();
  ASSERT_EQ(layout.volume_sizes.size(), 3000U);
  const uint64_t data_size = layout.volume_sizes.back();
  std::map<uint32_t, std::set<std::pair<uint32_t, uint32_t>>> hosts_by_volume;
  std::vector<int> flush_counts(layout.volume_sizes.size());
  std::multiset<uint32_t> committing_volumes;
  TrafficPosition position;
  for (uint32_t thread_index = 0; thread_index < kThreadCount; ++thread_index) {
    std::seed_seq seed{thread_index};
    TrafficGenerator generator(workload, layout, position, seed, {thread_index, kThreadCount});
    for (int count = 0; count < 100'000; ++count) {
      const RequestPlan plan = generator.generate_request(std::chrono::seconds(3)).value();
      hosts_by_volume[plan.volume_index].emplace(thread_index, plan.host_index.value());
      ASSERT_LE(plan.offset + plan.length, data_size);
      if (plan.request_class == RequestClass::kFlush) ++flush_counts[plan.volume_index];
    }
    for (RequestPlan plan : generator.start_commits()) {
      committing_volumes.insert(plan.volume_index);
      ASSERT_EQ(layout.volume_sizes[plan.volume_index], data_size + kExtentSize);
      for (uint64_t index = 0; index < 2 * kBlocksPerExtent; ++index) {
        hosts_by_volume[plan.volume_index].emplace(thread_index, plan.host_index.value());
        ASSERT_EQ(plan.request_class, RequestClass::kLogWrite);
        ASSERT_EQ(plan.offset, data_size + (index % kBlocksPerExtent * kBlockSize));
        ASSERT_EQ(plan.length, kBlockSize);
        plan = generator.continue_commits(plan);
        ASSERT_TRUE(plan.request_class == RequestClass::kFlush && plan.is_commit);
        plan = generator.continue_commits(plan);
      }
    }
  }
  EXPECT_THAT(flush_counts, testing::Each(3));
  EXPECT_THAT(hosts_by_volume, testing::Each(testing::Pair(testing::_, testing::SizeIs(1))));
  EXPECT_TRUE(std::ranges::equal(committing_volumes, std::views::iota(0U, 30U)));
}

TEST(WorkloadTest, CommitLogsCanBeRemovedAndNeedHostsWithVolumesOfTheirOwn) {
  const Traffic traffic("vireo-databases", {"commit_logs=0"});
  EXPECT_THAT(traffic.layout.volume_sizes, testing::Each(traffic.layout.volume_sizes.front()));
  EXPECT_THAT(load_workload("vireo", {"commit_logs=1"}).error().message,
              HasSubstr("max_host_burst"));
}

TEST(WorkloadTest, BurstyHostsOwnTheirVolumesAndKeepTheRateAndTheSkew) {
  constexpr uint32_t kThreadCount = 8;
  constexpr double kIntervalCount = 100'000;
  const Workload workload = load_workload("vireo-bursty", {}).value();
  const DataLayout layout = plan_layout(workload, kCacheCapacity).value();
  std::map<std::pair<uint32_t, uint32_t>, std::set<uint32_t>> volumes_by_host;
  std::map<uint32_t, double> shares_by_volume;
  std::set<int> burst_lengths;
  double total_share = 0;
  for (uint32_t thread_index = 0; thread_index < kThreadCount; ++thread_index) {
    TrafficPosition position;
    std::seed_seq seed{thread_index};
    TrafficGenerator generator(workload, layout, position, seed, {thread_index, kThreadCount});
    std::vector<uint32_t> burst_hosts;
    double elapsed_intervals = 0;
    while (elapsed_intervals < kIntervalCount) {
      const RequestPlan plan = generator.generate_request({}).value();
      burst_hosts.push_back(plan.host_index.value());
      total_share += 1 / (kIntervalCount * kThreadCount);
      if (plan.request_class != RequestClass::kLogWrite) {
        volumes_by_host[{thread_index, burst_hosts.back()}].insert(plan.volume_index);
        shares_by_volume[plan.volume_index] += 1 / (kIntervalCount * kThreadCount);
      }
      if (plan.interval_factor == 0) continue;
      elapsed_intervals += plan.interval_factor;
      ASSERT_THAT(burst_hosts, testing::Each(burst_hosts.front()));
      burst_lengths.insert(static_cast<int>(burst_hosts.size()));
      burst_hosts.clear();
    }
  }
  size_t owned_volume_count = 0;
  for (const auto& [host, volumes] : volumes_by_host) {
    EXPECT_LT(host.second, 600 / kThreadCount);
    EXPECT_LE(volumes.size(), 5);
    owned_volume_count += volumes.size();
  }
  EXPECT_EQ(volumes_by_host.size(), 600);
  EXPECT_EQ(owned_volume_count, shares_by_volume.size());
  EXPECT_EQ(burst_lengths.size(), 32);
  EXPECT_EQ(*burst_lengths.rbegin(), 32);
  EXPECT_NEAR(total_share, 1, 0.02);
  EXPECT_NEAR(shares_by_volume[0], 0.072, 0.005);
}

TEST(WorkloadTest, FuaFractionAppliesOnlyToWrites) {
  const Traffic traffic("uniform", {"fua_fraction=0.5"}, std::chrono::seconds(10));
  EXPECT_NEAR(traffic.compute_fraction(&RequestPlan::is_fua), 0.35, 0.01);
}

TEST(WorkloadTest, SustainedDataExceedsTheCacheAndIsSkewed) {
  const Traffic traffic("vireo-sustained", {"log_fraction=0"});
  EXPECT_GE(traffic.layout.get_total_size(), 4 * kCacheCapacity);
  const uint64_t hot_size = traffic.layout.volume_sizes[0] / 5;
  EXPECT_NEAR(traffic.compute_fraction([&](auto& plan) { return plan.offset < hot_size; }), 0.8,
              0.01);
}

TEST(WorkloadTest, HotSpotJumpsAtItsInterval) {
  const Traffic traffic("narrow-hot-spot", {"hot_spot_size=64K", "hot_spot_jump_interval=10s"},
                        std::chrono::seconds(25));
  const auto is_in_third_position = [](const RequestPlan& plan) {
    return plan.volume_index == 3000 && plan.offset / 65536 == 2 * kExtentSize / 65536;
  };
  EXPECT_NEAR(traffic.compute_fraction(is_in_third_position), 0.3, 0.01);
}

TEST(WorkloadTest, MixedHasAllSizesAndBurstingVolumes) {
  const Traffic traffic("mixed");
  EXPECT_EQ(traffic.layout.data_volume_count, 512);
  EXPECT_NEAR(traffic.compute_fraction(is_read), 0.65, 0.01);
  EXPECT_EQ(std::ranges::min(traffic.plans, {}, &RequestPlan::length).length, kSectorSize);
  EXPECT_EQ(std::ranges::max(traffic.plans, {}, &RequestPlan::length).length, kExtentSize);
  std::vector<double> counts(traffic.layout.data_volume_count);
  for (const RequestPlan& plan : traffic.plans) ++counts[plan.volume_index];
  std::ranges::sort(counts);
  EXPECT_NEAR(counts[counts.size() - 10] / counts[counts.size() / 2], 10, 1);
}

TEST(WorkloadTest, ScanCoversEveryVolumeOnce) {
  const DataLayout layout{.volume_sizes = {kExtentSize + kBlockSize, kBlockSize}};
  VolumeScan scan(layout, RequestClass::kRead);
  std::vector<uint64_t> sizes(2);
  while (const auto plan = scan.generate_request({})) {
    EXPECT_EQ(plan->offset, sizes[plan->volume_index]);
    sizes[plan->volume_index] += plan->length;
  }
  EXPECT_EQ(sizes, layout.volume_sizes);
}

TEST(WorkloadTest, ErrorsNameTheKeyAndTheValue) {
  const auto get_error = [](const std::string& assignment) {
    const auto workload = load_workload("vireo", {assignment});
    return workload ? "" : workload.error().message;
  };
  EXPECT_THAT(get_error("write_fraction=1.5"), HasSubstr("write_fraction = 1.5: expected 0 to 1"));
  EXPECT_THAT(get_error("write_fraction=nan"), HasSubstr("write_fraction = nan"));
  EXPECT_THAT(get_error("log_write_size=3000"), HasSubstr("3000: expected a power of two"));
  EXPECT_THAT(get_error("write_fraction=0.01"), HasSubstr("log_fraction (0.075) exceeds"));
  EXPECT_THAT(get_error("hostz=1"), HasSubstr("hostz = 1: unknown key"));
  EXPECT_THAT(get_error("hosts"), HasSubstr("expected KEY=VALUE"));
  EXPECT_THAT(load_workload("missing", {}).error().message, HasSubstr("neither a file nor"));
  EXPECT_THAT(load_workload("/dev/null", {}).error().message, HasSubstr("has no keys"));
  EXPECT_THAT(plan_layout({.data_size = 1}, 0).error().message, HasSubstr("1 B of data"));
}

}  // namespace
}  // namespace symblock::bench
