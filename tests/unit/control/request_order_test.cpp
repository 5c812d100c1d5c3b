// A request that arrives after a later command, or after its names have passed to other objects.
#include <gtest/gtest.h>

#include "admin/snapshot_client.hpp"
#include "control/admin_transition.hpp"
#include "map/map_format.hpp"
#include "map/map_store.hpp"
#include "map/snapshot_transitions.hpp"

namespace symblock {
namespace {

using enum AdminOperation;

class RequestOrderTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(store.apply_update(encode_genesis_map(1, 2).value()));
    run_request({.operation = kCreateVolumes, .names = {"live", "next"}, .size = kBlockSize});
    run_request({.operation = kCreateHost, .host_name = "host"});
    run_request({.operation = kCreateSnapshots, .names = {"live@old", "next@old"}});
    Snapshot snapshot = *store.get_map()->find_snapshot(1);
    snapshot.state = SnapshotState::kDurable;
    snapshot.cut_version = snapshot.prepare_version + 1;
    snapshot.close_version = snapshot.prepare_version + 2;
    advance_version(2);
    MapEditor editor(store.get_map());
    editor.replace_snapshots({snapshot});
    ASSERT_TRUE(store.apply_update(editor.encode_delta()));
  }

  void advance_version(size_t count) {
    for (; count > 0; --count) {
      ASSERT_TRUE(store.apply_update(MapEditor(store.get_map()).encode_delta()));
    }
  }

  int execute_request(const AdminRequest& request, MapVersion base_version) {
    MapEditor editor(store.get_map());
    EXPECT_TRUE(execute_admin_request(editor, {++token, base_version, request}));
    EXPECT_TRUE(store.apply_update(editor.encode_delta()));
    return editor.get_map().find_receipt(token)->error.code;
  }

  void run_request(const AdminRequest& request) {
    EXPECT_EQ(execute_request(request, store.get_version()), 0);
  }

  // Returns the error code of `request`, which is executed after `later_requests`.
  int run_delayed_request(const AdminRequest& request,
                          const std::vector<AdminRequest>& later_requests) {
    const MapVersion base_version = store.get_version();
    for (const AdminRequest& later_request : later_requests) run_request(later_request);
    return execute_request(request, base_version);
  }

  static AdminRequest make_rename(const std::string& name, const std::string& new_name) {
    return {.operation = kRenameVolume, .name = name, .new_name = new_name};
  }

  MapStore store;
  uint64_t token = 0;
  const AdminRequest hold{.operation = kHoldSnapshots, .names = {"live@old"}};
  const AdminRequest release{.operation = kReleaseSnapshots, .names = {"live@old"}};
  const AdminRequest grant{.operation = kGrantVolumes, .names = {"live"}, .host_name = "host"};
};

TEST_F(RequestOrderTest, ReleaseKeepsARepeatedHold) {
  run_request(hold);
  EXPECT_EQ(run_delayed_request(release, {hold}), ESTALE);
  const AdminRequest renamed_hold{.operation = kHoldSnapshots, .names = {"other@old"}};
  EXPECT_EQ(run_delayed_request(release, {make_rename("live", "other"), renamed_hold,
                                          make_rename("other", "live")}),
            ESTALE);
  EXPECT_EQ(run_delayed_request(release, {{.operation = kHoldSnapshots, .names = {"next@old"}}}),
            0);
}

TEST_F(RequestOrderTest, GrantOfSnapshotsKeepsALaterGrantWithoutThem) {
  AdminRequest snapshot_grant = grant;
  snapshot_grant.includes_snapshots = true;
  for (int count = 0; count < 2; ++count) {  // A new grant, and its repetition.
    EXPECT_EQ(run_delayed_request(snapshot_grant, {grant}), ESTALE);
    EXPECT_FALSE(store.get_map()->find_host("host")->grants.front().allows_snapshots);
  }
  EXPECT_EQ(run_delayed_request(grant, {grant}), 0);
}

TEST_F(RequestOrderTest, LaterCommandWithManyNamesCoversEach) {
  AdminRequest creation{.operation = kCreateVolumes, .size = kBlockSize};
  for (int index = 0; index < 100; ++index) creation.names.push_back(std::to_string(index));
  run_request(creation);
  AdminRequest large_grant = grant;
  large_grant.names = creation.names;
  EXPECT_EQ(run_delayed_request({.operation = kRevokeVolumes, .names = {"7"}, .host_name = "host"},
                                {large_grant}),
            ESTALE);
  EXPECT_EQ(store.get_map()->find_receipt(token - 1)->changed_keys.size(), 1U);
}

TEST_F(RequestOrderTest, SenderThatStillWaitsRepeatsARenameAfterACommandWithManyNames) {
  AdminRequest creation{.operation = kCreateVolumes, .size = kBlockSize};
  for (int index = 0; index < 17; ++index) creation.names.push_back(std::to_string(index));
  AdminRequest rename = make_rename("live", "other");
  rename.max_cluster_version = kMaxClusterVersion;
  EXPECT_EQ(run_delayed_request(rename, {creation}), ERESTART);
  EXPECT_EQ(run_delayed_request(rename, {rename, make_rename("other", "live")}), ESTALE);
}

TEST_F(RequestOrderTest, NoCommandUndoesALaterOne) {
  const AdminRequest creation{.operation = kCreateVolumes, .names = {"new"}, .size = kBlockSize};
  const AdminRequest deletion{.operation = kDeleteVolumes, .names = {"new"}};
  const AdminRequest new_host{.operation = kCreateHost, .host_name = "new"};
  const AdminRequest new_administrator{.operation = kCreateAdministrator, .name = "new"};
  const std::vector<std::pair<AdminRequest, std::vector<AdminRequest>>> cases{
      {hold, {release}},
      {{.operation = kRevokeVolumes, .names = {"live"}, .host_name = "host"}, {grant}},
      {{.operation = kFenceHost, .host_name = "host"},
       {{.operation = kUnfenceHost, .host_name = "host"}}},
      {{.operation = kStopCluster}, {{.operation = kResumeCluster}}},
      {{.operation = kResumeBalancer}, {{.operation = kPauseBalancer}}},
      {make_rename("live", "other"), {make_rename("live", "other"), make_rename("other", "live")}},
      {creation, {creation, deletion}},
      {deletion, {{.operation = kUndeleteVolume, .new_name = "new", .ids = {3}}}},
      {new_host, {new_host, {.operation = kDeleteHost, .host_name = "new"}}},
      {new_administrator, {new_administrator, {.operation = kDeleteAdministrator, .name = "new"}}}};
  for (const auto& [request, later_requests] : cases) {
    EXPECT_EQ(run_delayed_request(request, later_requests), ESTALE)
        << static_cast<int>(request.operation);
  }
}

TEST_F(RequestOrderTest, SnapshotRequestKeepsAnotherVolumeOfItsGroup) {
  const MapPointer map = store.get_map();
  const auto snapshots = get_named_snapshots(VolumeView(*map, ""), hold.names).value();
  run_request(make_rename("live", "retired"));
  run_request(make_rename("next", "live"));
  for (const AdminOperation operation :
       {kDeleteSnapshots, kHoldSnapshots, kReleaseSnapshots, kBeginRollback}) {
    EXPECT_EQ(execute_request(make_snapshot_request(operation, snapshots), store.get_version()),
              ECANCELED);
  }
}

TEST_F(RequestOrderTest, VolumesWithOneIdInTwoCopiesOfAClusterHaveDifferentOrigins) {
  std::vector<VolumeOrigin> origins;
  for (const uint64_t request_token : {100, 200}) {
    MapEditor editor(store.get_map());
    execute_admin_request(editor,
                          {request_token,
                           store.get_version(),
                           {.operation = kCreateVolumes, .names = {"new"}, .size = kBlockSize}});
    origins.push_back(get_volume_origin(editor.get_map(), *editor.get_map().find_volume("new")));
  }
  EXPECT_NE(origins.front(), origins.back());
}

}  // namespace
}  // namespace symblock
