// Each map version is planned over all base slices, so their number must not grow with the slices.
#include <gtest/gtest.h>

#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

uint32_t count_versions_to_fill_new_pool_node(uint32_t slice_count) {
  MapBuilder builder(slice_count);
  builder.admit_cluster(2);
  builder.converge();
  EXPECT_EQ(builder.admit(make_test_node("p4", NodeRole::kPool, 1)), 0);
  return builder.converge();
}

TEST(RebalancingCost, MapVersionsDoNotGrowWithTheSlices) {
  const uint32_t version_count = count_versions_to_fill_new_pool_node(4096);
  EXPECT_GE(version_count, 32);
  EXPECT_LE(count_versions_to_fill_new_pool_node(8192), version_count + version_count / 8);
}

}  // namespace
}  // namespace symblock
