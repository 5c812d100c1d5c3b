// Requests that invalidate handles wait for every home. All times are simulated.
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

using enum AdminOperation;

class HandleFenceTest : public testing::Test, public ControlCluster {
 protected:
  HandleFenceTest() {
    start_cluster(3);
    EXPECT_TRUE(run_request({.operation = kCreateVolumes, .names = {"disk"}, .size = kBlockSize}));
  }

  // The shard of c3 then reports no newer map version.
  void set_home_stale(bool is_stale) { nodes["c3"]->has_unfinished_write = is_stale; }
};

TEST_F(HandleFenceTest, RecoverAndReopenChangeNothingUntilEveryHomeIsCurrent) {
  for (const AdminOperation operation : {kAcceptLoss, kFinishRollback}) {
    set_home_stale(true);
    ASSERT_TRUE(run_request({.operation = kOpenSessions, .name = "host", .count = 1}));
    const uint64_t entry_count = get_map().settings.audit_entry_count;
    EXPECT_EQ(get_error_code(run_request({.operation = operation}, 5s)), ETIMEDOUT);
    EXPECT_EQ(get_map().settings.audit_entry_count, entry_count);
    set_home_stale(false);
    EXPECT_TRUE(run_request({.operation = operation}));
  }
}

TEST_F(HandleFenceTest, GrantWaitsOnlyIfItEndsTheAccessToSnapshots) {
  ASSERT_TRUE(run_request({.operation = kCreateHost, .host_name = "db"}));
  set_home_stale(true);
  AdminRequest grant{.operation = kGrantVolumes, .names = {"disk"}, .host_name = "db"};
  ASSERT_TRUE(run_request(grant, 5s));
  grant.includes_snapshots = true;
  ASSERT_TRUE(run_request(grant, 5s));
  grant.includes_snapshots = false;
  EXPECT_EQ(get_error_code(run_request(grant, 5s)), ETIMEDOUT);
  EXPECT_EQ(get_error_code(run_request(grant, 5s)), ETIMEDOUT);
  set_home_stale(false);
  EXPECT_TRUE(run_request(grant));
}

}  // namespace
}  // namespace symblock
