#include "node/cpu_placement.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "base/machine_resources.hpp"

namespace symblock {
namespace {

void add_placed_controller(ClusterConfig& config, const std::string& address,
                           uint32_t shard_count) {
  config.controllers.push_back({{.control_endpoint = {address, 1}, .shard_count = shard_count}});
}

TEST(CpuPlacement, ShardsOfOneAddressTakeAtMostHalfOfTheCpus) {
  const uint32_t half_count = choose_thread_count(1, UINT32_MAX) / 2;
  ClusterConfig config;
  add_placed_controller(config, "192.0.2.1", half_count);
  add_placed_controller(config, "192.0.2.2", half_count + 1);
  EXPECT_THAT(
      choose_shard_cpus(config, "192.0.2.1", /*is_network_private=*/false),
      testing::AllOf(testing::SizeIs(half_count), testing::IsSubsetOf(list_allowed_cpus())));
  EXPECT_THAT(choose_shard_cpus(config, "192.0.2.2", /*is_network_private=*/false),
              testing::IsEmpty());
  EXPECT_THAT(choose_shard_cpus(config, "192.0.2.3", /*is_network_private=*/false),
              testing::IsEmpty());
  config.pins_shards = false;
  EXPECT_THAT(choose_shard_cpus(config, "192.0.2.1", /*is_network_private=*/false),
              testing::IsEmpty());
}

TEST(CpuPlacement, PinShardsLeavesAtLeastOneCpu) {
  const uint32_t cpu_count = choose_thread_count(1, UINT32_MAX);
  ClusterConfig config{.pins_shards = true};
  add_placed_controller(config, "192.0.2.1", cpu_count - 1);
  add_placed_controller(config, "192.0.2.2", cpu_count);
  EXPECT_THAT(choose_shard_cpus(config, "192.0.2.1", /*is_network_private=*/false),
              testing::SizeIs(cpu_count - 1));
  EXPECT_THAT(choose_shard_cpus(config, "192.0.2.2", /*is_network_private=*/false),
              testing::IsEmpty());
}

TEST(CpuPlacement, ContainerPinsShardsOnlyIfItHasAllControllers) {
  const uint32_t half_count = choose_thread_count(1, UINT32_MAX) / 2;
  ClusterConfig config;
  add_placed_controller(config, "192.0.2.1", half_count);
  EXPECT_THAT(choose_shard_cpus(config, "192.0.2.1", /*is_network_private=*/true),
              testing::SizeIs(half_count));
  add_placed_controller(config, "192.0.2.2", half_count);
  EXPECT_THAT(choose_shard_cpus(config, "192.0.2.1", /*is_network_private=*/true),
              testing::IsEmpty());
}

TEST(CpuPlacement, NewNetworkNamespaceIsPrivate) {
  std::thread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs root";
    EXPECT_TRUE(has_private_network());
  }).join();
}

TEST(CpuPlacement, OnlyOneShardIsPinnedToACpuAtATime) {
  const std::vector<int> allowed_cpus = list_allowed_cpus();
  // A running cluster never claims the lowest CPU.
  const std::vector<int> cpus{allowed_cpus.front()};
  const auto start_shard = [&](const std::vector<int>& expected_cpus) {
    FileDescriptor claim;
    std::thread([&] {
      avoid_cpus(cpus);
      claim = claim_cpu(cpus);
      EXPECT_EQ(list_allowed_cpus(), expected_cpus);
    }).join();
    return claim;
  };
  FileDescriptor claim = start_shard(cpus);
  EXPECT_FALSE(start_shard(allowed_cpus).is_open());
  std::thread([&] {
    avoid_claimed_cpus(allowed_cpus.size());
    EXPECT_EQ(list_allowed_cpus(), allowed_cpus);
    avoid_claimed_cpus(1);
    EXPECT_EQ(list_allowed_cpus().front() == cpus.front(), allowed_cpus.size() == 1);
  }).join();
  claim = {};
  EXPECT_TRUE(start_shard(cpus).is_open());
}

}  // namespace
}  // namespace symblock
