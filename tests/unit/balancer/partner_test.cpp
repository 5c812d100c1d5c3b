#include <map>
#include <set>
#include <string>
#include <tuple>

#include "balancer/partner_ring.hpp"
#include "balancer/slice_layout.hpp"
#include "unit/balancer/traffic_simulation.hpp"

namespace symblock {
namespace {

using PeerTable = std::map<ShardId, std::set<ShardId>>;

// Returns the shards with which each shard shares slices.
PeerTable list_peers(const ClusterMap& map) {
  PeerTable peers;
  for (const Slice& slice : map.get_slices()) {
    peers[slice.home->shard].insert(slice.mirror->shard);
    peers[slice.mirror->shard].insert(slice.home->shard);
  }
  return peers;
}

void expect_all_partners(const ClusterMap& map, size_t shard_count) {
  const PeerTable table = list_peers(map);
  EXPECT_EQ(table.size(), shard_count);
  for (const auto& [shard, peers] : table) {
    EXPECT_EQ(peers.size(), map.find_node(shard.node)->shard_count == 1 ? 4 : 2);
  }
}

// Returns the most slices that two shards share.
uint32_t count_max_shared_slices(const ClusterMap& map) {
  std::map<std::pair<ShardId, ShardId>, uint32_t> counts;
  for (const Slice& slice : map.get_slices()) {
    ++counts[std::minmax(slice.home->shard, slice.mirror->shard)];
  }
  return std::ranges::max(std::views::values(counts));
}

// Runs the planner until it is idle. Returns the number of copies.
uint32_t count_copies_until_idle(MapBuilder& builder) {
  uint32_t copy_count = 0;
  for (bool has_changed = true; has_changed && copy_count < 100'000;) {
    has_changed = builder.plan();
    for (const Slice& slice : builder.get_map().get_slices()) copy_count += slice.syncing ? 1 : 0;
    has_changed |= builder.finish_shard_work();
  }
  return copy_count;
}

// Admits the controllers of each failure domain consecutively.
void admit_domains(MapBuilder& builder, uint32_t domain_count, uint32_t controllers_per_domain,
                   uint32_t shard_count) {
  for (uint32_t index = 0; index < domain_count * controllers_per_domain; ++index) {
    Node node = make_test_node(fmt::format("c{}", index + 1), NodeRole::kController, shard_count);
    node.failure_domain = fmt::format("rack{}", index / controllers_per_domain);
    ASSERT_EQ(builder.admit(node), 0);
  }
  builder.admit_cluster(0);
}

TEST(PartnerTest, EveryShardHasItsPartnersInSeveralDomainsWherePossible) {
  for (const auto& [domain_count, controllers_per_domain, shard_count] : {std::tuple(2, 1, 6),
                                                                          {2, 8, 2},
                                                                          {3, 1, 1},
                                                                          {3, 1, 4},
                                                                          {3, 1, 16},
                                                                          {3, 3, 2},
                                                                          {3, 8, 4},
                                                                          {3, 32, 4},
                                                                          {4, 1, 2},
                                                                          {4, 8, 1},
                                                                          {8, 1, 1},
                                                                          {8, 1, 2},
                                                                          {8, 1, 16},
                                                                          {4, 32, 4},
                                                                          {128, 1, 1}}) {
    SCOPED_TRACE(fmt::format("{} x {} x {}", domain_count, controllers_per_domain, shard_count));
    MapBuilder builder(4096);
    admit_domains(builder, domain_count, controllers_per_domain, shard_count);
    builder.converge();
    const ClusterMap& map = builder.get_map();
    const auto candidate_count =
        static_cast<size_t>(domain_count - 1) * controllers_per_domain * shard_count;
    const size_t partner_count = shard_count == 1 ? 4 : 2;
    size_t extra_partner_count = 0;
    size_t conflict_count = 0;
    for (const auto& [shard, peers] : list_peers(map)) {
      EXPECT_GE(peers.size(), std::min(partner_count, candidate_count));
      extra_partner_count += std::max(peers.size(), partner_count) - partner_count;
      std::set<std::string> domains;
      for (const ShardId peer : peers) domains.insert(map.find_node(peer.node)->failure_domain);
      conflict_count += domains.size() == 1 ? 1 : 0;
    }
    EXPECT_EQ(extra_partner_count, 0);
    if (domain_count > 2) {
      EXPECT_EQ(conflict_count, 0);
    }
  }
}

TEST(PartnerTest, ShardsOfOneControllerHavePartnersOnDifferentControllers) {
  for (const auto& [controller_count, shard_count, min_count] :
       {std::tuple(8, 2, 4), {8, 4, 6}, {8, 8, 7}, {32, 4, 8}}) {
    MapBuilder builder(1024);
    builder.admit_cluster(controller_count, shard_count);
    builder.converge();
    std::map<NodeId, std::set<NodeId>> controllers;
    for (const auto& [shard, peers] : list_peers(builder.get_map())) {
      for (const ShardId peer : peers) controllers[shard.node].insert(peer.node);
    }
    for (const auto& [id, others] : controllers) {
      EXPECT_GE(others.size(), min_count) << controller_count << " x " << shard_count;
    }
  }
}

TEST(PartnerTest, JoinKeepsTheOrderOfTheOtherShards) {
  MapBuilder builder;
  for (uint32_t index = 0; index < 40; ++index) {
    const std::vector<ShardId> previous_ring = build_partner_ring(builder.get_map());
    Node node = make_test_node(fmt::format("c{}", index), NodeRole::kController, 1 + index % 4);
    node.failure_domain = fmt::format("rack{}", index % 5);
    builder.admit(node);
    std::vector<ShardId> ring = build_partner_ring(builder.get_map());
    const NodeId id = builder.get_node(node.name).id;
    EXPECT_EQ(std::erase_if(ring, [&](ShardId shard) { return shard.node == id; }),
              node.shard_count);
    EXPECT_EQ(ring, previous_ring);
  }
}

TEST(PartnerTest, MajorityOfControllersDecidesThePartnerCount) {
  for (const auto& [single_shard_count, partner_count] : {std::pair(2U, 2U), {3U, 4U}}) {
    MapBuilder builder(16);
    MapEditor editor(std::make_shared<ClusterMap>(builder.get_map()));
    for (NodeId id = 1; id <= 5; ++id) {
      editor.put_node({.id = id, .shard_count = id <= single_shard_count ? 1U : 8U});
    }
    EXPECT_EQ(choose_partner_count(editor.get_map()), partner_count);
  }
}

TEST(PartnerTest, SwapsAlongTheRingEvenOutACrashBeforeTheRepairEnds) {
  for (const char* victim : {"c1", "c4", "c7"}) {
    SCOPED_TRACE(victim);
    TrafficSimulation simulation(8, 1, 1024);
    simulation.run_rounds(10);
    simulation.evict(victim);
    for (int index = 0; index < 4; ++index) {
      simulation.plan();
      for (const Decision& decision : simulation.decisions) {
        EXPECT_EQ(decision.kind, DecisionKind::kSwap);
      }
    }
    // Without swaps, the victim's partners would have 1.09.
    EXPECT_LE(simulation.compute_balance().operations_ratio, 1.06);
    simulation.run_rounds(1);
    EXPECT_LE(simulation.compute_balance().operations_ratio, 1.05);
    EXPECT_LE(simulation.compute_balance().work_ratio, 1.05);
    expect_all_partners(simulation.get_map(), 7);
  }
}

TEST(PartnerTest, JoinDrainAndRejoinCopyLittle) {
  for (const uint32_t shard_count : {1, 4}) {
    SCOPED_TRACE(shard_count);
    MapBuilder builder(4096);
    builder.admit_cluster(7, shard_count);
    builder.converge();
    const auto expect_convergence = [&](uint32_t controller_count) {
      // One of 8 controllers has 1024 copies, and 293 slices must also change their other shard.
      EXPECT_LE(count_copies_until_idle(builder), 1.6 * 1024);
      expect_all_partners(builder.get_map(), size_t{controller_count} * shard_count);
      const uint32_t pair_count = controller_count * shard_count * (shard_count == 1 ? 2 : 1);
      EXPECT_LE(count_max_shared_slices(builder.get_map()), 1.5 * 4096 / pair_count);
    };
    builder.admit(make_test_node("c8", NodeRole::kController, shard_count));
    expect_convergence(8);
    for (const char* name : {"c1", "c4", "c8"}) {
      for (const bool is_draining : {true, false}) {
        SCOPED_TRACE(fmt::format("{} is_draining={}", name, is_draining));
        builder.run_transition(
            [&](MapEditor& editor) { return set_node_draining(editor, name, is_draining); });
        expect_convergence(is_draining ? 7 : 8);
      }
    }
  }
}

TEST(PartnerTest, PlacementWithSevenPartnersConvergesGradually) {
  TrafficSimulation simulation(8, 1, 1024);
  simulation.set_paused(true);
  simulation.commit([](MapEditor& editor) {
    for (uint32_t index = 0; index < 1024; ++index) {
      const auto home = static_cast<NodeId>(index % 8 + 1);
      const auto mirror = static_cast<NodeId>((home + index / 8 % 7) % 8 + 1);
      ASSERT_TRUE(start_move(editor, get_first_base_key(index, 1024), {{home, 0}, {mirror, 0}}));
    }
  });
  simulation.run_rounds(5);
  EXPECT_EQ(list_peers(simulation.get_map()).at({1, 0}).size(), 7);

  simulation.set_paused(false);
  simulation.plan();
  EXPECT_LE(simulation.decisions.size(), 8 * simulation.options.planner.max_moves_per_shard / 2);
  // 3 of 7 slices need one new copy.
  EXPECT_LE(count_copies_until_idle(simulation), 1.1 * 1024 * 3 / 7);
  expect_all_partners(simulation.get_map(), 8);
  EXPECT_LE(simulation.compute_balance().work_ratio, 1.05);
}

}  // namespace
}  // namespace symblock
