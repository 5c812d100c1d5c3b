#include "control/cluster_clock.hpp"

#include <gtest/gtest.h>

#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

TEST(ClusterClock, MachineWithMostNodesCountsOnce) {
  MapBuilder builder;
  builder.admit_cluster(3);
  std::vector<NodeId> ids;
  std::vector<NodeMetrics> reports;
  builder.commit([&](MapEditor& editor) {
    uint16_t port = 2000;
    for (const char* name : {"c1", "c2", "c3", "p1", "p2", "p3"}) {
      Node node = builder.get_node(name);
      const bool is_on_first_machine = node.role == NodeRole::kPool || node.name == "c1";
      if (is_on_first_machine) node.control_endpoint = {"c1", port += 100};
      editor.put_node(node);
      ids.push_back(node.id);
      reports.push_back({.node = node.id, .wall_time = is_on_first_machine ? 900U : 100U});
    }
  });
  const MedianTimes times =
      find_median_times(builder.get_map(), ids, reports).value_or(MedianTimes());
  EXPECT_EQ(times.lower, 100U);
  EXPECT_EQ(times.upper, 100U);
  reports.erase(reports.begin() + 1, reports.begin() + 3);
  EXPECT_FALSE(find_median_times(builder.get_map(), ids, reports));
}

}  // namespace
}  // namespace symblock
