#include <cstdio>
#include <ctime>

#include "map/resize_transitions.hpp"
#include "unit/balancer/traffic_simulation.hpp"

namespace symblock {
namespace {

constexpr VolumeId kHot = TrafficSimulation::kHotVolumeId;
constexpr TrafficSource kLog{.volume_id = kHot, .fraction = 0.075, .write_fraction = 1};
constexpr TrafficSource kHotSpot{.volume_id = kHot, .fraction = 0.3};

void expect_balance(const TrafficSimulation& simulation, double max_ratio = 1.10) {
  const auto balance = simulation.compute_balance();
  EXPECT_LE(balance.operations_ratio, max_ratio);
  EXPECT_LE(balance.work_ratio, max_ratio);
  EXPECT_LE(balance.shard_operations_ratio, max_ratio);
}

TEST(PolicyTest, PausedBalancerLeavesTheLogAndResumedOneSpreadsIt) {
  TrafficSimulation simulation(8, 1, 512);
  simulation.set_paused(true);
  simulation.set_traffic({kLog});
  simulation.run_rounds(5);
  EXPECT_NEAR(simulation.compute_balance().operations_ratio, 1.52, 0.15);
  EXPECT_EQ(simulation.take_move_count(), 0);
  EXPECT_EQ(simulation.count_slices(), 512);
  simulation.set_paused(false);
  simulation.run_rounds(5);
  expect_balance(simulation);
}

TEST(PolicyTest, SteadyTrafficCausesAlmostNoMoves) {
  TrafficSimulation simulation(8, 1, 512);
  simulation.set_traffic({kLog}, 0.9);
  simulation.run_rounds(20);
  expect_balance(simulation);
  simulation.take_move_count();
  simulation.run_rounds(60);
  EXPECT_LE(simulation.take_move_count(), 8);
}

TEST(PolicyTest, LightLoadOnFewExtentsMovesOnlyTheirSlices) {
  for (const double rate : {100, 400, 1000, 4000}) {
    SCOPED_TRACE(rate);
    TrafficSimulation simulation(8, 1, 4096);
    std::vector<TrafficSource> sources;
    for (VolumeId id = kHot; id < kHot + 64; ++id) sources.push_back({id, 1.0 / 64});
    simulation.set_traffic(sources);
    simulation.rate = rate;
    simulation.run_rounds(30);
    EXPECT_LE(simulation.take_move_count(), 32);
    if (!simulation.load_model.is_idle()) expect_balance(simulation, 1.15);
  }
}

TEST(PolicyTest, NewLoadIsBalancedWithinFiveRoundsAndThenStays) {
  for (const double previous_rate : {0, 100'000}) {
    SCOPED_TRACE(previous_rate);
    TrafficSimulation simulation(8, 1, 1024);
    simulation.rate = previous_rate;
    simulation.run_rounds(6);
    simulation.set_traffic({kLog}, 0.9);
    simulation.rate = 32'000;
    simulation.run_rounds(4);
    expect_balance(simulation, 1.06);
    EXPECT_LE(simulation.take_move_count(), 100);
    // The estimates become more accurate, which may cause one more correction.
    simulation.run_rounds(26);
    EXPECT_LE(simulation.take_move_count(), 8);
    simulation.run_rounds(60);
    EXPECT_EQ(simulation.take_move_count(), 0);
  }
}

// Returns the highest busy time over the mean in the next 5 rounds.
double measure_busy_ratio(TrafficSimulation& simulation) {
  const auto initial_activities = simulation.activities;
  simulation.run_rounds(5);
  uint64_t max_time = 0;
  uint64_t total_time = 0;
  for (const auto& [shard, activity] : simulation.activities) {
    const uint64_t time = activity.busy_nanoseconds - initial_activities.at(shard).busy_nanoseconds;
    max_time = std::max(max_time, time);
    total_time += time;
  }
  return static_cast<double>(max_time * initial_activities.size()) /
         static_cast<double>(total_time);
}

TEST(PolicyTest, SlowControllersGetLessWorkUntilTheyRecover) {
  for (const std::map<NodeId, double>& cost_factors :
       {std::map<NodeId, double>{{2, 1.6}}, {{1, 1.7}, {2, 1.7}, {3, 1.7}, {4, 1.7}}}) {
    TrafficSimulation simulation(8, 1, 512);
    simulation.set_traffic({kLog});
    simulation.cost_factors = cost_factors;
    simulation.set_paused(true);
    simulation.run_rounds(1);
    EXPECT_GT(measure_busy_ratio(simulation), 1.25);
    simulation.set_paused(false);
    simulation.run_rounds(20);
    EXPECT_LE(measure_busy_ratio(simulation), 1.20);
    EXPECT_LE(simulation.compute_balance().operations_ratio, 1.20);
    simulation.take_move_count();
    simulation.run_rounds(30);
    EXPECT_LE(simulation.take_move_count(), 16);

    simulation.cost_factors = {{1, 1}};
    simulation.run_rounds(30);
    expect_balance(simulation);
  }
}

TEST(PolicyTest, BrieflySlowCoresCauseNoMoves) {
  TrafficSimulation simulation(8, 1, 512);
  simulation.cost_factors = {{1, 1}};
  simulation.set_traffic({kLog});
  simulation.run_rounds(60);
  simulation.take_move_count();
  for (NodeId id = 1; id <= 8; ++id) {
    simulation.cost_factors = {{id, 1.22}};
    simulation.run_rounds(4);
  }
  EXPECT_EQ(simulation.take_move_count(), 0);
}

TEST(PolicyTest, HotSpotIsNotMistakenForASlowCore) {
  TrafficSimulation simulation(8, 1, 512);
  simulation.cost_factors = {{1, 1}};
  simulation.set_traffic({kHotSpot});
  simulation.run_rounds(10);
  expect_balance(simulation);
}

TEST(PolicyTest, ShardsOfTwoControllersAreEvenedOut) {
  TrafficSimulation simulation(2, 4, 256);
  simulation.set_traffic({kHotSpot});
  simulation.run_rounds(10);
  expect_balance(simulation);
}

TEST(PolicyTest, HotSpotSpreadsBeyondItsPartnersWithinThePartnerBound) {
  TrafficSimulation simulation(32, 1, 1024);
  simulation.set_traffic({kHotSpot});
  simulation.run_rounds(10);
  expect_balance(simulation);
  std::map<ShardId, std::set<ShardId>> partners;
  for (const Slice& slice : simulation.get_map().get_slices()) {
    partners[slice.home->shard].insert(slice.mirror->shard);
    partners[slice.mirror->shard].insert(slice.home->shard);
  }
  for (const auto& [shard, shards] : partners) EXPECT_EQ(shards.size(), 4);
}

TEST(PolicyTest, PiecesLeaveABottleneckAtOnceAndNothingElseMovesUntilTheyHave) {
  TrafficSimulation simulation(32, 1, 1024);
  simulation.run_rounds(5);
  simulation.set_traffic({kHotSpot});
  while (simulation.count_slices() == 1024) {
    simulation.add_round();
    simulation.plan();
    simulation.finish_shard_work();
  }
  RoutingKey key = get_routing_key(kHot, 0);
  while (simulation.get_map().get_slice(key).last_key == key) ++key;
  const ShardId home = simulation.get_map().get_slice(key).home->shard;
  simulation.commit([&](MapEditor& editor) { ASSERT_TRUE(request_split(editor, key, {key + 1})); });
  size_t move_count = 0;
  // No copy finishes, as if the home could not commit.
  for (int round = 0; round < 4; ++round) {
    simulation.add_round();
    simulation.plan();
    for (const Decision& decision : simulation.decisions) EXPECT_EQ(decision.source.home, home);
    move_count += simulation.decisions.size();
  }
  EXPECT_GT(move_count, 100U);
  simulation.run_rounds(10);
  expect_balance(simulation);
}

TEST(PolicyTest, JumpingHotSpotLeavesNoSlicesBehind) {
  TrafficSimulation simulation(4, 1, 128);
  for (VolumeId id = kHot; id < kHot + 4; ++id) {
    simulation.set_traffic({{.volume_id = id, .fraction = 0.3, .region_block_count = 16}});
    simulation.run_rounds(25);
    expect_balance(simulation);
    EXPECT_GT(simulation.count_slices(), 128);
    EXPECT_LT(simulation.count_slices(), 128 + 16);
  }
  simulation.rate = 0;
  simulation.run_rounds(25);
  EXPECT_EQ(simulation.count_slices(), 128);
}

TEST(PolicyTest, CountsDoNotSeparateThePiecesOfAMerge) {
  TrafficSimulation simulation(3, 3, 16);
  simulation.commit([](MapEditor& editor) {
    for (RoutingKey index = 0; index < 64; ++index) {
      if (index % 4 != 0) editor.split_slice(index << 58);
    }
  });
  simulation.rate = 0;
  simulation.run_rounds(25);
  EXPECT_EQ(simulation.count_slices(), 16);
  simulation.take_move_count();
  simulation.run_rounds(5);
  EXPECT_EQ(simulation.take_move_count(), 0);
}

TEST(PolicyTest, SplitsDoNotCutLogWrites) {
  for (const uint32_t block_count : {2, 3, 16}) {
    TrafficSimulation simulation(8, 1, 256);
    simulation.set_traffic({{kHot, 0.075, kBlocksPerExtent, block_count, block_count, 1}});
    simulation.run_rounds(10);
    EXPECT_GT(simulation.count_slices(), 256);
    EXPECT_EQ(simulation.compute_balance().crossing_fraction, 0);
    expect_balance(simulation);
  }
}

TEST(PolicyTest, UnalignedWritesGetFewerPieces) {
  TrafficSimulation simulation(8, 1, 256);
  simulation.set_traffic({{kHot, 0.075, kBlocksPerExtent, 4, 1, 1}});
  simulation.run_rounds(15);
  EXPECT_GT(simulation.count_slices(), 256);
  // The limit of 1/16 applies to the sampled writes.
  EXPECT_LE(simulation.compute_balance().crossing_fraction, 0.1);
  expect_balance(simulation);
}

TEST(PolicyTest, StreamThatOutrunsSplitsIsNamed) {
  TrafficSimulation simulation(8, 1, 256);
  for (VolumeId step = 0; step <= 13; ++step) {
    simulation.set_traffic({{.volume_id = kHot + step, .fraction = 0.9}});
    simulation.run_rounds(1);
  }
  const auto blocks = simulation.load_model.list_hot_blocks(simulation.get_map());
  ASSERT_EQ(blocks.size(), 1);
  EXPECT_EQ(blocks[0].volume_id, kHot + 13);
  EXPECT_EQ(blocks[0].block_count, kBlocksPerExtent);
  EXPECT_NEAR(blocks[0].share, 7.2, 0.3);
  simulation.run_rounds(10);
  EXPECT_TRUE(simulation.load_model.list_hot_blocks(simulation.get_map()).empty());
}

TEST(PolicyTest, HotBlocksThatMustShareAHomeAreNamed) {
  TrafficSimulation simulation(6, 1, 256);
  simulation.set_traffic({{.volume_id = kHot, .fraction = 0.9, .region_block_count = 7}});
  simulation.run_rounds(30);
  const auto blocks = simulation.load_model.list_hot_blocks(simulation.get_map());
  ASSERT_EQ(blocks.size(), 2);
  EXPECT_NEAR(blocks[0].share + blocks[1].share, 1.54, 0.1);
}

TEST(PolicyTest, OneHotBlockIsNamedAndCausesNoFurtherMoves) {
  TrafficSimulation simulation(8, 1, 256);
  simulation.set_traffic({{.volume_id = kHot, .fraction = 0.3, .region_block_count = 1}});
  simulation.run_rounds(25);
  const auto blocks = simulation.load_model.list_hot_blocks(simulation.get_map());
  ASSERT_EQ(blocks.size(), 1);
  EXPECT_EQ(blocks[0].volume_id, kHot);
  EXPECT_EQ(blocks[0].block_index, 0);
  EXPECT_NEAR(blocks[0].share, 2.4, 0.1);
  // Its home has given away everything else.
  EXPECT_NEAR(simulation.compute_balance().operations_ratio, 2.4, 0.05);
  simulation.take_move_count();
  simulation.run_rounds(25);
  EXPECT_LE(simulation.take_move_count(), 8);
}

TEST(PolicyTest, ShortBurstIsNotSplit) {
  TrafficSimulation simulation(8, 1, 512);
  simulation.run_rounds(15);
  simulation.take_move_count();
  simulation.set_traffic({kHotSpot});
  simulation.run_rounds(1);
  simulation.set_traffic({});
  simulation.run_rounds(10);
  EXPECT_EQ(simulation.decision_counts[DecisionKind::kSplit], 0);
  EXPECT_LE(simulation.take_move_count(), 8);
}

TEST(PolicyTest, ColdCopiesWaitForRemirroringAndBalanceReturns) {
  TrafficSimulation simulation(8, 1, 1024);
  simulation.set_traffic({kLog});
  simulation.run_rounds(10);
  simulation.evict("c3");
  for (int round = 0; round < 5; ++round) {
    simulation.add_round();
    simulation.plan();
    for (const Decision& decision : simulation.decisions) {
      const bool is_piece =
          simulation.get_map().get_base_slice(decision.first_key).slices.size() > 1;
      EXPECT_TRUE(decision.kind != DecisionKind::kMove || is_piece);
    }
  }
  simulation.run_rounds(5);
  expect_balance(simulation);
}

// Restarts "c2" with an empty cache, and expects it to get its share of the keys within 20 rounds.
void expect_share_after_restart(TrafficSimulation& simulation,
                                const std::function<void()>& vary_traffic) {
  const auto run_rounds = [&](int round_count) {
    for (int round = 0; round < round_count; ++round) {
      vary_traffic();
      simulation.run_rounds(1);
    }
  };
  simulation.evict("c2");
  run_rounds(6);
  simulation.restart("c2", true);
  run_rounds(20);
  const NodeId id = simulation.get_node("c2").id;
  double key_fraction = 0;
  for (const Slice& slice : simulation.get_map().get_slices()) {
    if (has_copy_on_node(slice, id)) key_fraction += (slice.last_key - slice.first_key) * 0x1p-64;
  }
  // Each of 4 controllers has a copy of half of the keys.
  EXPECT_GE(key_fraction, 0.4);
}

TEST(PolicyTest, RestartedControllerGetsItsShareOfSkewedTraffic) {
  TrafficSimulation simulation(4, 1, 256);
  simulation.set_traffic({kHotSpot}, 0.9);
  expect_share_after_restart(simulation, [] {});
  expect_balance(simulation);
}

TEST(PolicyTest, RestartedControllerGetsItsShareAfterABulkLoad) {
  TrafficSimulation simulation(4, 1, 128);
  simulation.set_traffic({}, 0.9);
  simulation.rate = 500'000;
  simulation.run_rounds(3);
  expect_share_after_restart(simulation, [&] { simulation.rate = 400; });
  expect_balance(simulation, 1.25);
}

TEST(PolicyTest, RestartedControllerGetsItsShareWhileSlicesAreBrieflyHot) {
  TrafficSimulation simulation(4, 1, 128);
  simulation.rate = 1000;
  VolumeId id = kHot;
  expect_share_after_restart(
      simulation, [&] { simulation.set_traffic({{++id, 0.15}, {++id, 0.15}, {++id, 0.15}}); });
  // The next round's hot slices are unknown to any policy.
  simulation.set_traffic({});
  expect_balance(simulation, 1.25);
}

// A shard is the home of one or two of these blocks, so even shards do not give even controllers.
TEST(PolicyTest, FewHotBlocksAreSpreadOverControllersWithSeveralShards) {
  for (const auto& [controller_count, shard_count, block_count] :
       {std::tuple(8, 2, 22), {6, 2, 16}, {6, 2, 17}, {6, 1, 17}, {8, 1, 22}}) {
    SCOPED_TRACE(
        fmt::format("{} x {} shards, {} blocks", controller_count, shard_count, block_count));
    TrafficSimulation simulation(controller_count, shard_count, 256);
    simulation.rate = 500.0 * controller_count * shard_count;
    simulation.set_traffic({{.volume_id = kHot,
                             .fraction = 0.9,
                             .region_block_count = static_cast<uint32_t>(block_count),
                             .write_fraction = 0.05}});
    simulation.run_rounds(20);
    EXPECT_LE(simulation.compute_balance().operations_ratio, 1.20);
    simulation.evict("c1");
    simulation.run_rounds(10);
    simulation.restart("c1", true);
    simulation.run_rounds(20);
    EXPECT_LE(simulation.compute_balance().operations_ratio, 1.20);
  }
}

TEST(PolicyTest, IntermittentHotSpotIsSplit) {
  TrafficSimulation simulation(4, 1, 128);
  simulation.set_traffic({{.volume_id = kHot, .fraction = 0.6}});
  for (int round = 0; round < 20; ++round) {
    simulation.rate = round % 2 == 0 ? 4000 : 0;
    simulation.run_rounds(1);
  }
  expect_balance(simulation, 1.25);
}

TEST(PolicyTest, DrainProceedsWhilePaused) {
  TrafficSimulation simulation(4, 2, 256);
  simulation.set_traffic({kHotSpot});
  simulation.run_rounds(8);
  simulation.set_paused(true);
  simulation.run_transition(
      [](MapEditor& editor) { return set_node_draining(editor, "c2", true); });
  simulation.run_rounds(3);
  const NodeId id = simulation.get_node("c2").id;
  for (const Slice& slice : simulation.get_map().get_slices()) {
    ASSERT_FALSE(has_copy_on_node(slice, id));
  }
}

// Prints the tables of journal/load-balancing.md. Run it with --gtest_also_run_disabled_tests.
TEST(PolicyComparison, DISABLED_PrintsEachAlternative) {
  struct Policy {
    const char* name;
    BalancerOptions options;
    bool is_mirror_work_ignored = false;
    bool is_paused = false;
  };
  const std::vector<Policy> policies{{"default"},
                                     {.name = "paused", .is_paused = true},
                                     {"no splits", {.split_share = 1e9}},
                                     {"pieces of 1/2", {.split_share = 1, .piece_share = 0.5}},
                                     {"pieces of 1/4", {.split_share = 0.5, .piece_share = 0.25}},
                                     {.name = "no mirror work", .is_mirror_work_ignored = true},
                                     {"no noise term", {.noise_factor = 0}},
                                     {"no hysteresis", {.tolerance = 0, .noise_factor = 0}},
                                     {"no smoothing", {.smoothing_factor = 1}}};
  for (const uint32_t controller_count : {8, 32, 256}) {
    for (const TrafficSource& source : {kLog, kHotSpot}) {
      fmt::print("{} controllers, {} on one extent\n", controller_count, source.fraction);
      const size_t policy_count = controller_count > 32 ? 1 : policies.size();
      for (const Policy& policy : std::span(policies).first(policy_count)) {
        TrafficSimulation simulation(controller_count, 1, controller_count > 32 ? 8192 : 4096);
        simulation.load_model = LoadModel(policy.options);
        simulation.is_mirror_work_ignored = policy.is_mirror_work_ignored;
        simulation.set_paused(policy.is_paused);
        simulation.set_traffic({source});
        simulation.run_rounds(10);
        const auto early = simulation.compute_balance();
        simulation.run_rounds(20);
        const auto late = simulation.compute_balance();
        const uint32_t move_count = simulation.take_move_count();
        const uint32_t copy_count = simulation.copy_count;
        simulation.run_rounds(30);
        fmt::print("| {} | {:.2f}, {:.2f} | {:.2f}, {:.2f} | {} | {} | {} |\n", policy.name,
                   early.operations_ratio, early.work_ratio, late.operations_ratio, late.work_ratio,
                   move_count, copy_count, simulation.take_move_count());
        std::fflush(stdout);
      }
    }
  }
}

// Prints a table of journal/partner-ring.md.
TEST(PolicyComparison, DISABLED_PrintsTheBalanceOfEachSkew) {
  const std::vector<std::tuple<const char*, TrafficSource, double>> skews{
      {"log", kLog, 0},
      {"log, Zipf 0.9", kLog, 0.9},
      {"log, Zipf 1.2", kLog, 1.2},
      {"30% on 1 MiB", kHotSpot, 0},
      {"60% reads of 1 MiB", {.volume_id = kHot, .fraction = 0.6, .write_fraction = 0}, 0}};
  for (const auto& [controller_count, shard_count] :
       {std::pair(4, 1), {8, 1}, {8, 2}, {32, 1}, {128, 1}}) {
    for (const auto& [name, source, zipf_exponent] : skews) {
      TrafficSimulation simulation(controller_count, shard_count, 4096);
      const auto print_phase = [&](uint32_t round_count) {
        simulation.run_rounds(round_count);
        const auto balance = simulation.compute_balance();
        fmt::print(" {:.2f}, {} |", std::max(balance.operations_ratio, balance.work_ratio),
                   simulation.take_move_count());
      };
      fmt::print("| {} x {} | {} |", controller_count, shard_count, name);
      simulation.set_traffic({source}, zipf_exponent);
      for (const uint32_t round_count : {5, 25, 30}) print_phase(round_count);
      simulation.evict("c3");
      print_phase(2);
      simulation.restart("c3", true);
      print_phase(30);
      fmt::print("\n");
      std::fflush(stdout);
    }
  }
}

// 90% of the requests go to a few blocks. The optimum has equally many on each controller.
TEST(PolicyComparison, DISABLED_PrintsTheBalanceOfFewHotBlocks) {
  for (const auto& [controller_count, shard_count] :
       {std::pair(4U, 2U), {6, 1}, {6, 2}, {6, 3}, {8, 1}, {8, 2}, {8, 4}}) {
    fmt::print("{} x {}:", controller_count, shard_count);
    for (uint32_t block_count = 2 * controller_count; block_count <= 5 * controller_count;
         ++block_count) {
      const double optimum =
          0.9 * controller_count / block_count * std::ceil(1.0 * block_count / controller_count);
      if (optimum > 1.2) continue;
      TrafficSimulation simulation(controller_count, shard_count, 256);
      simulation.rate = 500.0 * controller_count * shard_count;
      simulation.set_traffic({{kHot, 0.9, block_count, 1, 1, 0.05}});
      simulation.run_rounds(30);
      const double first_ratio = simulation.compute_balance().operations_ratio;
      simulation.evict("c1");
      simulation.run_rounds(10);
      simulation.restart("c1", true);
      simulation.run_rounds(30);
      fmt::print(" {:.2f}", std::max(first_ratio, simulation.compute_balance().operations_ratio));
    }
    fmt::print("\n");
  }
}

TEST(PolicyComparison, DISABLED_PrintsThePlanningTimeOfALargeCluster) {
  TrafficSimulation simulation(256, 8, 32768);
  simulation.rate = 1'000'000;
  simulation.set_traffic({kLog});
  for (int round = 1; round <= 15; ++round) {
    simulation.run_rounds(1);
    simulation.add_round();
    MapEditor editor(simulation.store.get_map());
    const std::clock_t start_time = std::clock();
    plan_placement(editor, simulation.options, {false, true, &simulation.load_model});
    const std::clock_t milliseconds = (std::clock() - start_time) * 1000 / CLOCKS_PER_SEC;
    fmt::print("round {}: a plan takes {} ms, the busiest controller has {:.2f}, {} moves\n",
               2 * round, milliseconds, simulation.compute_balance().operations_ratio,
               simulation.take_move_count());
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace symblock
