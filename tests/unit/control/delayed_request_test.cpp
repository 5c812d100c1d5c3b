// Admin requests that are delayed, outlast their receipts, or fail. All times are simulated.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/serialization.hpp"
#include "control/admin_transition.hpp"
#include "control/host_requests.hpp"
#include "map/catalog_transitions.hpp"
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

using enum AdminOperation;

// The header of an AdminRequest's array, its operation, and the length of its name.
constexpr size_t kRequestPrefixSize = 5;

AdminRequest make_request(AdminOperation operation) {
  return {.operation = operation, .names = {"disk"}, .size = kBlockSize, .host_name = "host"};
}

class DelayedRequestTest : public testing::Test, public ControlCluster {
 protected:
  void SetUp() override {
    start_cluster(2);
    ASSERT_TRUE(run_request(make_request(kCreateVolumes)));
    ASSERT_TRUE(run_request(make_request(kCreateHost)));
  }

  // Commits `request` for another administrator, of which `client` learns nothing.
  void commit_request(const AdminRequest& request, size_t repeat_count = 1) {
    const uint64_t first_token = std::exchange(next_token, next_token + repeat_count);
    nodes["p1"]->loop.propose_urgently([=](MapEditor& editor) {
      for (size_t index = 0; index < repeat_count; ++index) {
        execute_admin_request(editor, {first_token + index, editor.get_map().version, request});
      }
      return Result<void>();
    });
    ASSERT_TRUE(wait_until([&] { return get_map().find_receipt(next_token - 1) != nullptr; }));
  }

  void drop_receipts() { commit_request({.operation = kResumeBalancer}, kMaxReceiptCount); }

  // Returns the error code of `request`, which reaches a controller after `newer_requests`.
  int run_delayed_request(const AdminRequest& request,
                          const std::vector<AdminRequest>& newer_requests) {
    std::optional<simulation::StreamId> held_stream;
    // Only the operation and the name, because the client may complete the other fields.
    ByteVector body = encode_value(request);
    body.resize(kRequestPrefixSize + request.name.size());
    network.set_send_observer([&](const simulation::StreamInfo& stream, ByteSpan bytes) {
      if (std::ranges::search(bytes, body).empty()) return;
      held_stream = stream.id;
      network.set_held(stream.id, true);
    });
    std::optional<Result<AdminReply>> result;
    submit(request, 60s, result);
    EXPECT_TRUE(wait_until([&] { return held_stream.has_value(); }));
    for (const AdminRequest& newer_request : newer_requests) commit_request(newer_request);
    network.set_send_observer({});
    network.heal();
    EXPECT_TRUE(wait_until([&] { return result.has_value(); }));
    return get_error_code(result.value());
  }

  uint64_t next_token = 1;
};

TEST_F(DelayedRequestTest, UnfenceKeepsANewerFence) {
  EXPECT_EQ(run_delayed_request(make_request(kUnfenceHost), {make_request(kFenceHost)}), ESTALE);
  EXPECT_TRUE(get_map().find_host("host")->is_fenced);
}

TEST_F(DelayedRequestTest, WaitingFenceFollowsAConcurrentUnfence) {
  EXPECT_EQ(run_delayed_request(make_request(kFenceHost), {make_request(kUnfenceHost)}), 0);
  EXPECT_TRUE(get_map().find_host("host")->is_fenced);
}

TEST_F(DelayedRequestTest, FenceAndRevocationKeepANewerHostAndVolume) {
  EXPECT_EQ(run_delayed_request(make_request(kFenceHost),
                                {make_request(kDeleteHost), make_request(kCreateHost)}),
            ECANCELED);
  EXPECT_EQ(run_delayed_request(make_request(kRevokeVolumes),
                                {make_request(kDeleteVolumes), make_request(kCreateVolumes),
                                 make_request(kGrantVolumes)}),
            ECANCELED);
  EXPECT_FALSE(get_map().find_host("host")->is_fenced);
  EXPECT_EQ(get_map().find_host("host")->grants.size(), 1U);
}

TEST_F(DelayedRequestTest, GrantKeepsANewerRevocation) {
  EXPECT_EQ(run_delayed_request(make_request(kGrantVolumes), {make_request(kRevokeVolumes)}),
            ESTALE);
  EXPECT_TRUE(get_map().find_host("host")->grants.empty());
}

TEST_F(DelayedRequestTest, PolicyChangeKeepsANewerPolicy) {
  AdminRequest request = make_request(kSetVolumePolicy);
  request.policy = WritePolicy::kBatteryBacked;
  EXPECT_EQ(run_delayed_request(request, {make_request(kSetVolumePolicy)}), ESTALE);
  EXPECT_EQ(get_map().find_volume("disk")->policy, WritePolicy::kWriteBack);
}

TEST_F(DelayedRequestTest, ResumptionKeepsANewerStop) {
  EXPECT_EQ(run_delayed_request({.operation = kResumeCluster}, {{.operation = kStopCluster}}),
            ESTALE);
  EXPECT_TRUE(get_map().settings.is_stopping);
}

TEST_F(DelayedRequestTest, DeletionAndRekeyKeepANewerHost) {
  for (const AdminOperation operation : {kRekeyHost, kDeleteHost}) {
    EXPECT_EQ(run_delayed_request(make_request(operation),
                                  {make_request(kDeleteHost), make_request(kCreateHost)}),
              ESTALE);
  }
  EXPECT_NE(get_map().find_host("host"), nullptr);
}

TEST_F(DelayedRequestTest, RenameAndResizeKeepANewerVolume) {
  for (const AdminOperation operation : {kResizeVolume, kRenameVolume}) {
    const AdminRequest request{
        .operation = operation, .name = "disk", .new_name = "other", .size = kExtentSize};
    ASSERT_EQ(
        run_delayed_request(request, {make_request(kDeleteVolumes), make_request(kCreateVolumes)}),
        ECANCELED);
    EXPECT_EQ(get_map().find_volume("disk")->size, kBlockSize);
  }
}

TEST_F(DelayedRequestTest, GrantAndPolicyChangeKeepANewerVolume) {
  for (const AdminOperation operation : {kGrantVolumes, kSetVolumePolicy}) {
    EXPECT_EQ(run_delayed_request(make_request(operation),
                                  {make_request(kDeleteVolumes), make_request(kCreateVolumes)}),
              ECANCELED);
  }
  EXPECT_TRUE(get_map().find_host("host")->grants.empty());
}

TEST_F(DelayedRequestTest, ReadOnlyGrantRefusesOnlyOlderGrantsOfItsVolume) {
  ASSERT_TRUE(run_request({.operation = kCreateVolumes, .names = {"other"}, .size = kBlockSize}));
  AdminRequest restriction = make_request(kGrantVolumes);
  restriction.grant_mode = GrantMode::kReadOnly;
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(run_delayed_request(make_request(kGrantVolumes), {restriction}), ESTALE);
  }
  restriction.names = {"other"};
  EXPECT_EQ(run_delayed_request(make_request(kGrantVolumes), {restriction}), 0);
}

TEST_F(DelayedRequestTest, ClientWithAnOldMapCanUndoAnEarlierFence) {
  commit_request(make_request(kFenceHost));
  drop_receipts();
  EXPECT_TRUE(run_request(make_request(kUnfenceHost)));
  drop_receipts();
  EXPECT_TRUE(run_request({.operation = kPauseBalancer}));
}

TEST_F(DelayedRequestTest, FenceThatOutlastsItsReceiptRunsOnce) {
  world.run_for(100ms);
  nodes["c2"]->has_unfinished_write = true;
  std::optional<Result<AdminReply>> result;
  submit(make_request(kFenceHost), 60s, result);
  ASSERT_TRUE(wait_until([&] { return get_map().find_host("host")->is_fenced; }));
  commit_request(make_request(kUnfenceHost));
  drop_receipts();
  world.run_for(200ms);
  nodes["c2"]->has_unfinished_write = false;
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
  EXPECT_FALSE(get_map().find_host("host")->is_fenced);
}

TEST_F(DelayedRequestTest, FailedCloseIsRepeated) {
  const SessionId session =
      run_request({.operation = kOpenSessions, .name = "owner", .count = 1}).value().first_id;
  for (const char* name : {"c1", "c2"}) kill_node(name);
  EXPECT_EQ(get_error_code(run_request({.operation = kCloseSessions, .ids = {session}}, 1s)),
            ETIMEDOUT);
  for (const char* name : {"c1", "c2"}) start_node(name);
  EXPECT_TRUE(wait_until([&] { return get_map().find_session(session) == nullptr; }, 10s));
}

TEST_F(DelayedRequestTest, NodeResumptionKeepsANewerDrain) {
  start_node("c3");
  for (const char* name : {"c3", "p3"}) {
    ASSERT_TRUE(wait_until_healthy());
    run_delayed_request({.operation = kResumeNode, .name = name},
                        {{.operation = kDrainNode, .name = name}});
    ASSERT_EQ(get_map().find_receipt(next_token - 1)->error.code, 0);
    const bool is_draining = get_map().find_node(name)->is_draining;
    EXPECT_TRUE(is_draining);
  }
}

TEST_F(DelayedRequestTest, DetachmentKeepsANewerAttachment) {
  const SessionId session_id =
      run_request({.operation = kOpenSessions, .name = "owner", .count = 1}).value().first_id;
  const auto make_interruption = [&](AttachmentId id) {
    AdminRequest update{.operation = kUpdateAttachments, .ids = {session_id}};
    update.attachments.opened = {{.id = id,
                                  .volume_id = get_map().find_volume("disk")->id,
                                  .export_name = "disk",
                                  .is_writable = true}};
    update.attachments.interrupted_ids = {id};
    return update;
  };
  commit_request(make_interruption(7));
  ASSERT_NE(get_map().find_attachment(7), nullptr);
  commit_request({.operation = kDetachClients, .ids = {7}});
  ASSERT_TRUE(get_map().attachments->empty());

  commit_request(make_interruption(8));
  run_delayed_request({.operation = kDetachClients, .ids = {8}}, {make_interruption(9)});
  EXPECT_NE(get_map().find_attachment(9), nullptr);
}

TEST_F(DelayedRequestTest, GrantIgnoresANewerRevocationOfAnotherVolume) {
  ASSERT_TRUE(run_request({.operation = kCreateVolumes, .names = {"other"}, .size = kBlockSize}));
  ASSERT_TRUE(run_request({.operation = kGrantVolumes, .names = {"other"}, .host_name = "host"}));
  const int error_code =
      run_delayed_request(make_request(kGrantVolumes),
                          {{.operation = kRevokeVolumes, .names = {"other"}, .host_name = "host"}});
  EXPECT_NE(error_code, ESTALE);
}

TEST_F(DelayedRequestTest, GrantKeepsANewerRevocationThatAnotherHostsHasFollowed) {
  ASSERT_TRUE(run_request({.operation = kCreateHost, .host_name = "other"}));
  const AdminRequest other{.operation = kRevokeVolumes, .names = {"disk"}, .host_name = "other"};
  EXPECT_EQ(run_delayed_request(make_request(kGrantVolumes), {make_request(kRevokeVolumes), other}),
            ESTALE);
}

TEST_F(DelayedRequestTest, GrantIgnoresNewerRevocationsOfAnotherVolumeFromTwoHosts) {
  ASSERT_TRUE(run_request({.operation = kCreateVolumes, .names = {"other"}, .size = kBlockSize}));
  ASSERT_TRUE(run_request({.operation = kCreateHost, .host_name = "peer"}));
  const int error_code =
      run_delayed_request(make_request(kGrantVolumes),
                          {{.operation = kRevokeVolumes, .names = {"other"}, .host_name = "host"},
                           {.operation = kRevokeVolumes, .names = {"other"}, .host_name = "peer"}});
  EXPECT_EQ(error_code, 0);
  EXPECT_TRUE(run_request(make_request(kGrantVolumes)));
}

TEST(HostRequestFilterTest, HostAtItsRateLimitCanCloseEverySession) {
  MapBuilder builder;
  SessionId session_id = 0;
  builder.commit([&](MapEditor& editor) {
    EXPECT_TRUE(create_host(editor, "host"));
    session_id = open_sessions(editor, "owner", 0, 1, "host").value();
  });
  HostRequestFilter filter;
  const auto count_admitted_requests = [&](AdminOperation operation) {
    AdminRequest request{.operation = operation, .ids = {session_id}};
    size_t count = 0;
    while (filter.admit_request(builder.get_map(), {.host_id = 1}, 0, {}, request)) ++count;
    return count;
  };
  EXPECT_EQ(count_admitted_requests(kOpenSessions), 2 * kMaxHostSessionCount);
  EXPECT_GE(count_admitted_requests(kCloseSessions), kMaxHostSessionCount);
}

TEST(HostRequestFilterTest, BusySessionStarvesNoOtherSessionsUpdates) {
  MapBuilder builder;
  SessionId busy_id = 0;
  SessionId other_id = 0;
  builder.commit([&](MapEditor& editor) {
    EXPECT_TRUE(create_host(editor, "host"));
    busy_id = open_sessions(editor, "busy", 0, 1, "host").value();
  });
  builder.commit(
      [&](MapEditor& editor) { other_id = open_sessions(editor, "other", 0, 1, "host").value(); });
  HostRequestFilter filter;
  const auto count_admitted_updates = [&](SessionId id, Timestamp now) {
    AdminRequest request{.operation = kUpdateAttachments, .ids = {id}};
    size_t count = 0;
    while (filter.admit_request(builder.get_map(), {.host_id = 1}, 0, now, request)) ++count;
    return count;
  };
  EXPECT_EQ(count_admitted_updates(busy_id, {}), 2 * kMaxHostSessionCount);
  size_t busy_count = 0;
  size_t other_count = 0;
  for (int tick = 1; tick <= 100; ++tick) {
    const Timestamp now = Timestamp() + tick * std::chrono::milliseconds(100);
    busy_count += count_admitted_updates(busy_id, now);
    other_count += count_admitted_updates(other_id, now);
  }
  EXPECT_EQ(other_count, 10U);
  EXPECT_EQ(busy_count + other_count, 200U);
}

}  // namespace
}  // namespace symblock
