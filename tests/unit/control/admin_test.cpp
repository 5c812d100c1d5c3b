#include <gmock/gmock.h>

#include "base/retry_stride.hpp"
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

using enum AdminOperation;
using testing::HasSubstr;

// All times are simulated.
class AdminTest : public testing::Test, public ControlCluster {
 protected:
  Result<AdminReply> create_volume(const std::string& name, Duration timeout = 60s) {
    return run_request({.operation = kCreateVolumes, .names = {name}, .size = kBlockSize}, timeout);
  }

  SessionId open_session() {
    return run_request({.operation = kOpenSessions, .name = "host", .count = 1}).value().first_id;
  }
};

TEST_F(AdminTest, FirstStartTakesFewVersions) {
  options.base_slice_count = 1024;
  start_cluster(8);
  // The first version, 11 admissions, the placement, and two batches of mirrors per controller:
  // its first proposals are appended at once, and the rest arrive meanwhile.
  EXPECT_LE(get_map().version, 1 + 11 + 1 + 2 * 8);
}

TEST_F(AdminTest, ReportsWhyNoControllerAnswers) {
  const auto reply = run_request({.operation = kFetchMap}, 1s);
  ASSERT_EQ(get_error_code(reply), ETIMEDOUT);
  EXPECT_THAT(reply.error().message, HasSubstr(":1000"));
}

TEST_F(AdminTest, OpensASessionWithARoundTripOfOneSecond) {
  start_cluster();
  network.set_link_speed("client", 500ms, 0);
  EXPECT_TRUE(run_request({.operation = kOpenSessions, .name = "host", .count = 1}, kAdminTimeout));
}

TEST_F(AdminTest, FindsTheOnlyControllerAmongSixtySilentOnes) {
  start_cluster();
  std::vector<Endpoint> endpoints{{"c1", 1000}};
  network.set_powered("silent", false);
  for (uint16_t port = 1; port <= 60; ++port) endpoints.push_back({"silent", port});
  // A round that starts there tries "c1" last.
  replace_client(endpoints, get_retry_stride(endpoints.size()));
  EXPECT_TRUE(run_request({.operation = kFetchMap}, kAdminTimeout));
}

TEST_F(AdminTest, RefusesBadRequests) {
  start_cluster();
  EXPECT_THAT(create_volume("a b").error().message, HasSubstr("\"a b\""));
  EXPECT_EQ(get_error_code(create_volume(std::string(kMaxAdminRequestSize, 'a'))), E2BIG);
  EXPECT_EQ(get_error_code(run_request({.operation = AdminOperation{200}})), ENOTSUP);
  EXPECT_EQ(get_error_code(run_request({.operation = kScrubPool, .name = "c1"})), ENOENT);
}

TEST_F(AdminTest, RequestsTakeEffectOnceDespiteUnknownOutcomes) {
  options.snapshot_interval = 4;
  start_cluster();
  database.get_options().timeout_probability = 0.5;
  for (uint64_t number = 1; number <= 40; ++number) {
    if (number % 5 == 0) world.schedule(2ms, [&] { start_node("c1"); });
    const std::string name = fmt::format("volume-{}", number);
    const auto reply = create_volume(name);
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_EQ(reply->first_id, number);
    EXPECT_NE(client_store.get_map()->find_volume(name), nullptr);
  }
  EXPECT_LT(database.get_contents().deltas.size(), get_map().version / 2);
  database.get_options().timeout_probability = 0;
  const auto entries = run_request({.operation = kReadAuditLog, .ids = {1, 100}})->audit_entries;
  ASSERT_EQ(entries.size(), 40);
  for (const AuditEntry& entry : entries) {
    EXPECT_THAT(entry.request, HasSubstr(fmt::format("\"volume-{}\"", entry.id)));
  }
}

TEST_F(AdminTest, RefusesAuditReadsBeyondItsLimits) {
  start_cluster();
  EXPECT_EQ(get_error_code(run_request({.operation = kReadAuditLog, .ids = {1, UINT64_MAX}})),
            EINVAL);
  std::vector<std::optional<Result<AdminReply>>> replies(100);
  for (auto& reply : replies) submit({.operation = kReadAuditLog, .ids = {1, 2}}, 60s, reply);
  std::vector<int> codes;
  for (const auto& reply : replies) {
    ASSERT_TRUE(wait_until([&] { return reply.has_value(); }));
    codes.push_back(get_error_code(reply.value()));
  }
  EXPECT_THAT(codes, testing::AllOf(testing::Contains(0), testing::Contains(EAGAIN)));
}

TEST_F(AdminTest, MetricsNeedNeitherTheDatabaseNorEveryNode) {
  start_cluster();
  ASSERT_TRUE(run_request({.operation = kScrubPool}));
  database.get_options().is_available = false;
  nodes["c1"]->process.set_paused(true);
  world.run_for(3s);
  const auto reply = run_request({.operation = kGetMetrics}, 3s);
  ASSERT_TRUE(reply) << reply.error().message;
  ASSERT_EQ(reply->metrics.size(), 6);
  for (const NodeMetrics& metrics : reply->metrics) {
    EXPECT_EQ(metrics.total.busy_nanoseconds, 5);
    EXPECT_EQ(metrics.total.pool_scrub_count,
              get_map().find_node(metrics.node)->role == NodeRole::kPool ? 1 : 0);
    EXPECT_NE(metrics.database_error, "");
  }
}

TEST_F(AdminTest, CloseWaitsForUnfinishedWrites) {
  start_cluster();
  const SessionId session = open_session();
  world.run_for(100ms);
  nodes["c3"]->has_unfinished_write = true;
  std::optional<Result<AdminReply>> result;
  submit({.operation = kCloseSessions, .name = "host"}, AdminClient::kNoTimeout, result);
  world.run_for(5s);
  EXPECT_EQ(get_map().find_session(session), nullptr);
  EXPECT_FALSE(result);
  nodes["c3"]->has_unfinished_write = false;
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
  EXPECT_TRUE(*result);
}

TEST_F(AdminTest, CloseWaitsForSlicesWithoutAHome) {
  start_cluster();
  const SessionId session = open_session();
  kill_node("c3");
  kill_node("c4");
  const AdminRequest request{.operation = kCloseSessions, .ids = {session}};
  EXPECT_EQ(get_error_code(run_request(request, 5s)), ETIMEDOUT);
  start_node("c4");
  EXPECT_TRUE(run_request(request));
}

TEST_F(AdminTest, SessionExpiresOnlyAfterItsClientIsGone) {
  options.session_timeout = 5s;
  start_cluster();
  const SessionId session = open_session();
  world.run_for(30s);
  EXPECT_NE(get_map().find_session(session), nullptr);
  client.reset();
  world.run_for(7s);
  EXPECT_EQ(get_map().find_session(session), nullptr);
}

TEST_F(AdminTest, AbandonedSessionsExpireEarlyWhenFewAreLeft) {
  options.short_session_timeout = 5s;
  start_cluster(2);
  ASSERT_TRUE(
      run_request({.operation = kOpenSessions, .name = "client", .count = kMaxSessionCount}));
  world.run_for(7s);
  EXPECT_EQ(get_map().sessions->size(), kMaxSessionCount);
  client.reset();
  world.run_for(7s);
  EXPECT_EQ(get_map().sessions->size(), 0);
}

TEST_F(AdminTest, IdleMapGetsANewVersionPeriodically) {
  options.max_map_age = 10s;
  start_cluster();
  const MapVersion version = get_map().version;
  world.run_for(30s);
  EXPECT_GE(get_map().version, version + 3);
  EXPECT_LE(get_map().version, version + 12);
}

TEST_F(AdminTest, StopReturnsWhenCleanAndARestartResumes) {
  start_cluster(2);
  ASSERT_TRUE(run_request({.operation = kStopCluster}));
  EXPECT_EQ(summarize_health(get_map()).dirty_count, 0);
  for (const char* host : {"c1", "p1", "p2", "c2", "p3"}) {
    kill_node(host);
    world.run_for(100ms);
  }
  for (const char* host : {"c1", "p1", "p2", "c2", "p3"}) start_node(host);
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_TRUE(evicted_names.empty());
}

TEST_F(AdminTest, DrainedControllerIsRemovedAndStops) {
  start_cluster();
  ASSERT_TRUE(run_request({.operation = kDrainNode, .name = "c1"}));
  world.run_for(2s);
  ASSERT_TRUE(run_request({.operation = kRemoveNode, .name = "c1"}));
  EXPECT_TRUE(wait_until([&] { return nodes["c1"]->fatal_error.has_value(); }));
  EXPECT_EQ(summarize_health(get_map()).health, Health::kOk);
}

TEST_F(AdminTest, RolledBackDatabaseIsRefusedUntilItIsReseeded) {
  start_cluster();
  const auto old_contents = database.get_contents();
  ASSERT_TRUE(create_volume("kept"));
  world.run_for(1s);
  database.get_contents() = old_contents;
  start_node("c4");
  EXPECT_EQ(get_error_code(create_volume("refused", 3s)), ETIMEDOUT);
  EXPECT_EQ(database.get_contents().head, old_contents.head);
  EXPECT_THAT(run_request({.operation = kGetMetrics})->metrics[0].database_error,
              HasSubstr("behind"));

  database.reseed(get_map());
  EXPECT_TRUE(create_volume("accepted"));
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_NE(get_map().find_volume("kept"), nullptr);
}

}  // namespace
}  // namespace symblock
