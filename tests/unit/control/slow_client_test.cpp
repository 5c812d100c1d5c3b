// Admin requests whose replies take longer than the first attempt's timeout, in simulated time.
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

class SlowClientTest : public testing::Test, public ControlCluster {};

TEST_F(SlowClientTest, FirstMapArrivesOverASlowLink) {
  options.base_slice_count = 4096;
  network.get_options().socket_buffer_size = 4096;
  start_cluster(2);
  network.set_link_speed("client", 1ms, history.encode_update(0).size() / 7);
  EXPECT_TRUE(run_request({.operation = AdminOperation::kFetchMap}));
}

TEST_F(SlowClientTest, RequestCompletesWithASlowDatabase) {
  start_cluster(2);
  database.get_options().request_timeout = 5s;
  database.get_options().min_delay = 600ms;
  database.get_options().max_delay = 600ms;
  EXPECT_TRUE(run_request({.operation = AdminOperation::kFetchMap}, 10s));
}

TEST_F(SlowClientTest, QueryOmitsASilentNodeWhateverTheFailureTimeout) {
  options.failure_timeout = 30s;
  start_cluster(2);
  nodes["p1"]->process.set_paused(true);
  const auto reply = run_request({.operation = AdminOperation::kGetMetrics}, 10s);
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->metrics.size(), 4);
}

}  // namespace
}  // namespace symblock
