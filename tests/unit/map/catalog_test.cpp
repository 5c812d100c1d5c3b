#include "control/admin_transition.hpp"
#include "map/affected_ranges.hpp"
#include "map/catalog_transitions.hpp"
#include "map/map_health.hpp"
#include "map/mark_transitions.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

using enum AdminOperation;

class CatalogTest : public testing::Test, public MapBuilder {
 protected:
  AdminEnvelope make_envelope(AdminRequest request) {
    return {++last_token, get_map().version, std::move(request)};
  }

  Receipt execute(const AdminEnvelope& envelope) {
    commit([&](MapEditor& editor) { execute_admin_request(editor, envelope); });
    return *get_map().find_receipt(envelope.token);
  }

  int run_request(AdminRequest request) {
    return execute(make_envelope(std::move(request))).error.code;
  }

  int create(std::vector<std::string> names, uint64_t size = kExtentSize,
             WritePolicy policy = WritePolicy::kWriteBack) {
    return run_request(
        {.operation = kCreateVolumes, .names = std::move(names), .size = size, .policy = policy});
  }

  uint64_t last_token = 0;
};

TEST_F(CatalogTest, CreatesAllVolumesOrNone) {
  EXPECT_EQ(create({"a", "b"}), 0);
  EXPECT_EQ(create({"c", "a"}), EEXIST);
  EXPECT_EQ(create({"c", "c"}), EINVAL);
  for (const char* name : {"", "-a", "a b", "a/b", "a\n"}) EXPECT_EQ(create({"c", name}), EINVAL);
  EXPECT_EQ(create({std::string(kMaxNameSize + 1, 'x')}), ENAMETOOLONG);
  for (const uint64_t size : {uint64_t{0}, uint64_t{513}, kMaxVolumeSize + kSectorSize}) {
    EXPECT_EQ(create({"c"}, size), EINVAL);
  }
  EXPECT_EQ(create({"c"}, kBlockSize, WritePolicy{9}), EINVAL);
  EXPECT_EQ(create(std::vector<std::string>(kMaxVolumeCount, "c")), ENOSPC);
  EXPECT_EQ(get_map().volumes->size(), 2);
}

TEST_F(CatalogTest, ResizesRenamesAndNeverReusesAnId) {
  create({"a", "b"});
  EXPECT_EQ(run_request({.operation = kResizeVolume, .name = "a", .size = kBlockSize}), EINVAL);
  EXPECT_EQ(run_request({.operation = kResizeVolume, .name = "a", .size = 2 * kExtentSize}), 0);
  EXPECT_EQ(run_request({.operation = kRenameVolume, .name = "a", .new_name = "b"}), EEXIST);
  EXPECT_EQ(run_request({.operation = kRenameVolume, .name = "a", .new_name = "c"}), 0);
  EXPECT_EQ(get_map().find_volume("a"), nullptr);
  EXPECT_EQ(get_map().find_volume("c")->size, 2 * kExtentSize);
  EXPECT_EQ(run_request({.operation = kDeleteVolumes, .names = {"b", "a"}}), ENOENT);
  EXPECT_EQ(run_request({.operation = kDeleteVolumes, .names = {"b"}}), 0);
  create({"b"});
  EXPECT_EQ(get_map().find_volume("b")->id, 3);
}

TEST_F(CatalogTest, DeletedVolumeSharesItsNameWithItsSuccessor) {
  create({"a"});
  EXPECT_EQ(run_request({.operation = kDeleteVolumes, .names = {"a"}}), 0);
  EXPECT_EQ(get_map().find_volume("a"), nullptr);
  create({"a"});
  EXPECT_EQ(run_request({.operation = kUndeleteVolume, .new_name = "a", .ids = {1}}), EEXIST);
  EXPECT_EQ(run_request({.operation = kPurgeVolumes, .ids = {1, 2}}), ECANCELED);
  EXPECT_EQ(run_request({.operation = kPurgeVolumes, .ids = {1}}), 0);
  EXPECT_EQ(get_map().find_volume("a")->id, 2);
  EXPECT_EQ(run_request({.operation = kUndeleteVolume, .new_name = "b", .ids = {1}}), ENOENT);
}

TEST_F(CatalogTest, DelayedPurgeSparesAVolumeThatWasDeletedAgain) {
  create({"a"});
  run_request({.operation = kDeleteVolumes, .names = {"a"}});
  const AdminEnvelope purge = make_envelope({.operation = kPurgeVolumes, .ids = {1}});
  EXPECT_EQ(run_request({.operation = kUndeleteVolume, .new_name = "b", .ids = {1}}), 0);
  run_request({.operation = kDeleteVolumes, .names = {"b"}});
  EXPECT_EQ(execute(purge).error.code, ECANCELED);
  EXPECT_NE(get_map().find_volume(VolumeId{1}), nullptr);
}

TEST_F(CatalogTest, CreationAtTheLimitPurgesTheOldestDeletedVolume) {
  std::vector<std::string> names(kMaxVolumeCount);
  for (size_t index = 0; index < names.size(); ++index) names[index] = std::to_string(index + 1);
  ASSERT_EQ(create(names), 0);
  for (const char* name : {"2", "1"}) run_request({.operation = kDeleteVolumes, .names = {name}});
  EXPECT_EQ(create({"a", "b", "c"}), ENOSPC);
  EXPECT_EQ(create({"a"}), 0);
  EXPECT_EQ(get_map().find_volume(VolumeId{2}), nullptr);
  EXPECT_NE(get_map().find_volume(VolumeId{1}), nullptr);
}

TEST_F(CatalogTest, SessionsOfOneVersionHaveDistinctIds) {
  commit([](MapEditor& editor) {
    const SessionId first = open_sessions(editor, "first", 0, 2).value();
    close_sessions(editor, [](const Session&) { return true; });
    EXPECT_EQ(open_sessions(editor, "second", 0, 1).value(), first + 2);
  });
  EXPECT_EQ(run_request({.operation = kOpenSessions, .name = "", .count = 1}), EINVAL);
  EXPECT_EQ(run_request({.operation = kOpenSessions, .name = "a", .count = UINT32_MAX}), ENOSPC);
}

TEST_F(CatalogTest, EvictionClosesTheControllersSessions) {
  admit_cluster(2);
  const AdminRequest request{.operation = kOpenSessions, .name = "c1", .count = 1, .owner_node = 1};
  EXPECT_EQ(run_request(request), 0);
  EXPECT_EQ(run_request({.operation = kOpenSessions, .name = "host", .count = 1}), 0);
  evict("c1");
  EXPECT_EQ(get_map().sessions->size(), 1);
  EXPECT_EQ(run_request(request), EAGAIN);
}

TEST_F(CatalogTest, LateDeletionKeepsANewerVolumeOfTheSameName) {
  create({"a", "b"});
  const AdminRequest request{.operation = kDeleteVolumes, .names = {"a"}, .ids = {1}};
  const AdminEnvelope delayed = make_envelope(request);
  EXPECT_EQ(run_request(request), 0);
  EXPECT_EQ(run_request({.operation = kRenameVolume, .name = "b", .new_name = "a"}), 0);
  EXPECT_EQ(execute(delayed).error.code, ECANCELED);
  EXPECT_NE(get_map().find_volume("a"), nullptr);
}

TEST_F(CatalogTest, LateRequestDoesNotUndoANewerRestriction) {
  create({"a"});
  const auto make_request = [](AdminOperation operation, GrantMode mode = GrantMode::kShared) {
    return AdminRequest{
        .operation = operation, .names = {"a"}, .host_name = "host", .grant_mode = mode};
  };
  run_request(make_request(kCreateHost));
  for (const auto& [release, restriction] :
       {std::pair(make_request(kUnfenceHost), make_request(kFenceHost)),
        std::pair(make_request(kGrantVolumes), make_request(kRevokeVolumes)),
        std::pair(make_request(kGrantVolumes),
                  make_request(kGrantVolumes, GrantMode::kReadOnly))}) {
    const AdminEnvelope delayed = make_envelope(release);
    EXPECT_EQ(run_request(restriction), 0);
    EXPECT_EQ(execute(delayed).error.code, ESTALE);
    const Host& host = *get_map().find_host("host");
    EXPECT_TRUE(host.is_fenced || host.grants.empty() || !host.grants.front().is_writable);
    EXPECT_EQ(run_request(release), 0);
  }
}

TEST_F(CatalogTest, LateDuplicateOfARequestHasNoEffect) {
  const AdminRequest request{.operation = kCreateVolumes, .names = {"a"}, .size = kBlockSize};
  const AdminEnvelope accepted = make_envelope(request);
  const AdminEnvelope rejected = make_envelope(request);
  execute(accepted);
  execute(rejected);
  run_request({.operation = kDeleteVolumes, .names = {"a"}});
  EXPECT_EQ(execute(accepted).first_id, 1);
  EXPECT_EQ(execute(rejected).error.code, EEXIST);

  commit([&](MapEditor& editor) {
    for (size_t count = 0; count < kMaxReceiptCount; ++count) {
      execute_admin_request(editor, make_envelope({.operation = kResumeCluster}));
    }
  });
  EXPECT_EQ(get_map().receipts->size(), kMaxReceiptCount);
  EXPECT_TRUE(is_receipt_expired(get_map(), accepted));
  EXPECT_FALSE(commit([&](MapEditor& editor) { execute_admin_request(editor, accepted); }));
  EXPECT_TRUE(get_map().volume_ids->empty());
  EXPECT_EQ(get_map().volumes->size(), 1);
}

TEST_F(CatalogTest, LossIsAcceptedVolumeByVolume) {
  admit_cluster(2);
  converge();
  create({"a", "b"}, 4 * kExtentSize);
  create({"through"}, kExtentSize, WritePolicy::kWriteThrough);
  commit([](MapEditor& editor) { set_marks(editor, std::vector<VolumeId>{1, 2}); });
  const AdminEnvelope early = make_envelope({.operation = kAcceptLoss, .names = {"a"}});
  restart("c1", true);
  restart("c2", true);
  converge();
  create({"newer"});
  execute(early);

  const HealthSummary summary = summarize_health(get_map());
  EXPECT_EQ(summary.health, Health::kOffline);
  EXPECT_EQ(summary.lost_count, 64);
  EXPECT_EQ(summary.lost_volumes, (std::vector<VolumeId>{1, 2}));
  const auto ranges = list_affected_ranges(get_map(), *get_map().find_volume("a"), 10);
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].length, 4 * kExtentSize);
  Volume huge = *get_map().find_volume("a");
  huge.size = uint64_t{1} << 50;
  EXPECT_EQ(list_affected_ranges(get_map(), huge, 10).at(0).length, huge.size);
  EXPECT_TRUE(list_affected_ranges(get_map(), *get_map().find_volume("through"), 10).empty());

  run_request({.operation = kAcceptLoss, .names = {"a"}});
  EXPECT_EQ(summarize_health(get_map()).lost_volumes, std::vector<VolumeId>{2});
  run_request({.operation = kAcceptLoss, .names = {"b"}});
  EXPECT_EQ(summarize_health(get_map()).health, Health::kOk);
}

TEST(CatalogNames, InvalidUtf8IsEscapedInTheMessage) {
  const Result<void> result = check_name("node-\xea", "volume");
  ASSERT_FALSE(result);
  EXPECT_TRUE(result.error().message.starts_with(R"(volume name "node-\xea" is invalid)"))
      << result.error().message;
}

}  // namespace
}  // namespace symblock
