#include <gmock/gmock.h>

#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

TEST(MapVersionLimitTest, NoVersionBeyondTheLimitIsCommitted) {
  ControlCluster cluster;
  cluster.start_cluster(2);
  ClusterMap map = cluster.get_map();
  map.version = kMaxMapVersion - 1;
  cluster.database.reseed(map);
  ASSERT_TRUE(cluster.history.apply_update(encode_map_snapshot(map)));
  EXPECT_TRUE(cluster.run_request({.operation = AdminOperation::kPauseBalancer}));
  EXPECT_FALSE(cluster.run_request({.operation = AdminOperation::kResumeBalancer}, 3s));
  EXPECT_EQ(cluster.database.get_contents().head.version, kMaxMapVersion);
  const AdminReply reply = cluster.run_request({.operation = AdminOperation::kGetMetrics}).value();
  EXPECT_THAT(reply.metrics.at(0).database_error, testing::HasSubstr("last version"));
}

}  // namespace
}  // namespace symblock
