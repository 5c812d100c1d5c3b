// The map version since which a base slice has taken no write.
#include <gtest/gtest.h>

#include "map/pool_replicas.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

class UnwritablePoolTest : public testing::Test, public MapBuilder {
 protected:
  MapVersion set_replicas(const std::vector<PoolReplica>& replicas) {
    commit([&](MapEditor& editor) { editor.edit_pool_placement(0).pool_replicas = replicas; });
    return get_map().version;
  }
};

TEST_F(UnwritablePoolTest, CountsFromTheEndOfTheLastSecondReplica) {
  admit_cluster(2);
  plan();
  const std::vector<PoolReplica> replicas = get_map().base_slices[0]->pool_replicas;
  const MapVersion first_version = set_replicas({replicas[0]});
  set_replicas({replicas[0]});
  EXPECT_TRUE(is_unwritable_since(*get_map().base_slices[0], first_version));
  const MapVersion writable_version = set_replicas(replicas);
  EXPECT_FALSE(is_unwritable_since(*get_map().base_slices[0], writable_version));
  const MapVersion last_version = set_replicas({replicas[0]});
  EXPECT_FALSE(is_unwritable_since(*get_map().base_slices[0], writable_version));
  EXPECT_TRUE(is_unwritable_since(*get_map().base_slices[0], last_version));
}

}  // namespace
}  // namespace symblock
