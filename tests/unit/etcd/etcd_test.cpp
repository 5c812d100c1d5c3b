#include <gmock/gmock.h>

#include <future>
#include <random>

#include "base/byte_string.hpp"
#include "etcd/compression.hpp"
#include "etcd/etcd_map_client.hpp"
#include "etcd/etcd_map_database.hpp"
#include "etcd/local_etcd.hpp"
#include "io/uring_reactor.hpp"

namespace symblock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

MapHead make_head(MapVersion version) { return {version, version == 0 ? 0 : UINT64_MAX - version}; }

ByteVector make_delta(MapVersion version) {
  return copy_bytes(fmt::format("delta{}\xff{}", '\0', version));
}

class EtcdTest : public testing::Test {
 public:
  explicit EtcdTest(uint16_t member_count = 1) : etcd(member_count) {
    cluster.request_timeout = std::chrono::seconds(20);
  }

  AppendOutcome append_version(MapVersion version) {
    return client.append_delta(make_head(version - 1), make_head(version), make_delta(version));
  }

  void append_versions(MapVersion first_version, MapVersion last_version) {
    for (MapVersion version = first_version; version <= last_version; ++version) {
      ASSERT_EQ(append_version(version), AppendOutcome::kCommitted);
    }
  }

  LocalEtcd etcd;
  EtcdCluster cluster{etcd.get_config()};
  EtcdMapClient client{cluster};
};

TEST_F(EtcdTest, AuditEntriesCommitWithTheirVersionAndAreBounded) {
  const auto append_entries = [&](MapVersion version, const std::vector<AuditEntry>& entries) {
    return client.append_delta(make_head(version - 1), make_head(version), make_delta(version),
                               entries);
  };
  const auto read_ids = [&](uint64_t first_id) {
    const std::vector<AuditEntry> entries = client.read_audit_entries(first_id, UINT64_MAX).value();
    std::vector<uint64_t> ids(entries.size());
    std::ranges::transform(entries, ids.begin(), &AuditEntry::id);
    return ids;
  };
  EXPECT_EQ(append_entries(1, {{.id = 1}, {.id = 2}}), AppendOutcome::kCommitted);
  EXPECT_EQ(append_entries(1, {{.id = 3}}), AppendOutcome::kConflict);
  EXPECT_THAT(read_ids(0), ElementsAre(1, 2));
  EXPECT_EQ(append_entries(2, {{.id = 3}}), AppendOutcome::kCommitted);
  EXPECT_THAT(read_ids(2), ElementsAre(3));
  EXPECT_EQ(append_entries(3, {{.id = kMaxAuditEntryCount + 2}}), AppendOutcome::kCommitted);
  EXPECT_THAT(read_ids(0), ElementsAre(3, kMaxAuditEntryCount + 2));
}

TEST_F(EtcdTest, AppendsOnlyToTheExpectedHead) {
  EXPECT_EQ(client.read_history(0).value().head, MapHead{});
  EXPECT_EQ(append_version(2), AppendOutcome::kConflict);
  append_versions(1, 3);
  EXPECT_EQ(append_version(1), AppendOutcome::kConflict);
  EXPECT_EQ(client.append_delta({3, 12345}, make_head(4), make_delta(4)), AppendOutcome::kConflict);

  const MapHistory history = client.read_history(1).value();
  EXPECT_EQ(history.head, make_head(3));
  EXPECT_THAT(history.snapshot, IsEmpty());
  EXPECT_THAT(history.deltas, ElementsAre(make_delta(2), make_delta(3)));
  EXPECT_THAT(client.read_history(3).value().deltas, IsEmpty());
  EXPECT_EQ(client.read_history(9).value().head, make_head(3));
}

TEST_F(EtcdTest, KeepsOneRecordPerNodeOutsideTheHistory) {
  EXPECT_THAT(client.read_node_record("pool-1").value(), IsEmpty());
  ASSERT_TRUE(client.store_node_record("pool-1", make_delta(1)));
  ASSERT_TRUE(client.store_node_record("pool-1", make_delta(2)));
  ASSERT_TRUE(client.store_node_record("pool-10", make_delta(3)));
  EXPECT_EQ(client.read_node_record("pool-1").value(), make_delta(2));
  EXPECT_EQ(client.read_history(0).value().head, MapHead{});
}

TEST_F(EtcdTest, RecordIsNotRepairedAfterANewMapVersion) {
  append_versions(1, 2);
  ASSERT_TRUE(client.store_node_record("pool-1", make_delta(1)));
  EXPECT_FALSE(client.replace_node_record(make_head(1), "pool-1", make_delta(1), make_delta(2)));
  EXPECT_FALSE(client.replace_node_record(make_head(2), "pool-1", {}, make_delta(2)));
  EXPECT_EQ(client.read_node_record("pool-1").value(), make_delta(1));
  ASSERT_TRUE(client.replace_node_record(make_head(2), "pool-1", make_delta(1), make_delta(2)));
  EXPECT_EQ(client.read_node_record("pool-1").value(), make_delta(2));
}

TEST_F(EtcdTest, ReturnsTheSnapshotOnlyOnceTheNextDeltaIsDiscarded) {
  const ByteVector snapshot = copy_bytes("snapshot");
  append_versions(1, 10);
  EXPECT_EQ(client.store_snapshot(make_head(9), snapshot, 9).error().code, ESTALE);
  ASSERT_TRUE(client.store_snapshot(make_head(10), snapshot, 9));
  append_versions(11, 11);

  const MapHistory recent = client.read_history(8).value();
  EXPECT_THAT(recent.snapshot, IsEmpty());
  EXPECT_THAT(recent.deltas, ElementsAre(make_delta(9), make_delta(10), make_delta(11)));
  const MapHistory old = client.read_history(7).value();
  EXPECT_EQ(old.snapshot, snapshot);
  EXPECT_THAT(old.deltas, ElementsAre(make_delta(11)));
}

TEST_F(EtcdTest, SnapshotsCompactOldRevisions) {
  const Json old_read{{"key", encode_base64(cluster.key_prefix + "head")}, {"revision", "2"}};
  append_versions(1, 2);
  ASSERT_TRUE(client.store_snapshot(make_head(2), copy_bytes("first"), 2));
  EXPECT_TRUE(etcd.post_request(0, "kv/range", old_read));
  append_versions(3, 4);
  ASSERT_TRUE(client.store_snapshot(make_head(4), copy_bytes("second"), 4));
  EXPECT_THAT(etcd.post_request(0, "kv/range", old_read).error().message, HasSubstr("compacted"));
}

TEST_F(EtcdTest, SnapshotCompactsEvenIfItFails) {
  const Json old_read{{"key", encode_base64(cluster.key_prefix + "head")}, {"revision", "2"}};
  append_versions(1, 2);
  ASSERT_TRUE(client.store_snapshot(make_head(2), copy_bytes("first"), 2));
  append_versions(3, 4);
  // The reply has no header, which the gateway reports as an error.
  (void)etcd.post_request(0, "maintenance/alarm",
                          {{"action", "ACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", "1"}});
  EXPECT_FALSE(client.store_snapshot(make_head(4), copy_bytes("second"), 4));
  const auto response = etcd.post_request(0, "kv/range", old_read);
  ASSERT_FALSE(response);
  EXPECT_THAT(response.error().message, HasSubstr("compacted"));
}

TEST_F(EtcdTest, RepeatedSnapshotAddsNoRevision) {
  const auto get_revision = [this] {
    return get_string_field(etcd.post_request(0, "kv/range", make_linearizable_read()).value(),
                            "/header/revision");
  };
  append_versions(1, 2);
  ASSERT_TRUE(client.store_snapshot(make_head(2), copy_bytes("snapshot"), 2));
  const std::string revision = get_revision();
  EXPECT_TRUE(client.store_snapshot(make_head(2), copy_bytes("snapshot"), 2));
  EXPECT_EQ(get_revision(), revision);
}

TEST_F(EtcdTest, StoresValuesOfTheMaximumSize) {
  ByteVector value(kMaxMapValueSize);
  std::ranges::generate(value, [generator = std::mt19937()]() mutable {
    return static_cast<std::byte>(generator());  // Incompressible.
  });
  append_versions(1, 1);
  ASSERT_TRUE(client.store_snapshot(make_head(1), value, 2));
  ASSERT_EQ(client.append_delta(make_head(1), make_head(2), value), AppendOutcome::kCommitted);
  const auto history = client.read_history(0);
  ASSERT_TRUE(history) << history.error().message;
  EXPECT_TRUE(history->snapshot == value);
  EXPECT_TRUE(history->deltas == std::vector<ByteVector>{value});
}

TEST_F(EtcdTest, ReseedReplacesALongerHistory) {
  append_versions(1, 5);
  ASSERT_TRUE(client.reseed_history(make_head(5), make_head(3), copy_bytes("reseeded")));
  const MapHistory history = client.read_history(1).value();
  EXPECT_EQ(history.head, make_head(3));
  EXPECT_EQ(history.snapshot, copy_bytes("reseeded"));
  EXPECT_THAT(history.deltas, IsEmpty());
  EXPECT_EQ(append_version(4), AppendOutcome::kCommitted);
}

TEST_F(EtcdTest, ReseedKeepsVersionsThatFollowedItsRead) {
  const MapHead examined_head = client.read_history(3).value().head;
  ASSERT_TRUE(client.reseed_history(examined_head, make_head(3), copy_bytes("first")));
  append_versions(4, 4);
  EXPECT_EQ(client.reseed_history(examined_head, make_head(3), copy_bytes("second")).error().code,
            ESTALE);
  EXPECT_THAT(client.read_history(3).value().deltas, ElementsAre(make_delta(4)));
}

TEST_F(EtcdTest, ReseedFillsAnEmptyDatabase) {
  ASSERT_TRUE(client.reseed_history({}, make_head(3), copy_bytes("reseeded")));
  EXPECT_EQ(client.read_history(0).value().snapshot, copy_bytes("reseeded"));
}

// Later releases must read these keys, so the test spells them out.
TEST_F(EtcdTest, ReadsTheKeysOfFormatVersion1) {
  const std::map<std::string, std::string> values{
      {"head", "1 41 18446744073709551574"},
      {"snapshot_version", "40"},
      {"snapshot", compress_value(copy_bytes("whole map"))},
      {"delta/0000000041", compress_value(make_delta(41))}};
  for (const auto& [name, value] : values) {
    const std::string key = fmt::format("/symblock/{:016x}/{}", etcd.get_config().cluster_id, name);
    ASSERT_TRUE(etcd.post_request(0, "kv/put",
                                  {{"key", encode_base64(key)}, {"value", encode_base64(value)}}));
  }
  const MapHistory history = client.read_history(0).value();
  EXPECT_EQ(history.head, make_head(41));
  EXPECT_EQ(history.snapshot, copy_bytes("whole map"));
  EXPECT_THAT(history.deltas, ElementsAre(make_delta(41)));
  EXPECT_EQ(append_version(42), AppendOutcome::kCommitted);
}

TEST_F(EtcdTest, RefusesAnUnknownFormatVersion) {
  ASSERT_TRUE(etcd.post_request(
      0, "kv/put",
      {{"key", encode_base64(cluster.key_prefix + "head")}, {"value", encode_base64("2 1 1")}}));
  EXPECT_THAT(client.read_history(0).error().message, HasSubstr("expected format version 1"));
  EXPECT_EQ(append_version(1), AppendOutcome::kConflict);
}

TEST_F(EtcdTest, RefusesAMalformedDelta) {
  append_versions(1, 1);
  ASSERT_TRUE(etcd.post_request(0, "kv/put",
                                {{"key", encode_base64(cluster.key_prefix + "delta/0000000001")},
                                 {"value", encode_base64(std::string("\4\0\0\0text", 8))}}));
  EXPECT_EQ(client.read_history(0).error().code, EBADMSG);
}

// Without an EtcdCluster, whose threads would read the environment meanwhile.
TEST(EtcdGatewayTest, IgnoresProxyVariables) {
  LocalEtcd etcd(1);
  const EtcdConfig& member = etcd.get_config().etcd_members[0];
  ASSERT_EQ(setenv("https_proxy", fmt::format("http://{}:2369", member.address).c_str(), 1), 0);
  EXPECT_TRUE(etcd.post_request(0, "kv/range", make_linearizable_read()));
  unsetenv("https_proxy");
}

TEST_F(EtcdTest, KeepsItsDataAcrossARestart) {
  append_versions(1, 2);
  etcd.kill_member(0);
  EXPECT_EQ(append_version(3), AppendOutcome::kUnknown);
  EXPECT_EQ(client.read_history(0).error().code, ECONNREFUSED);
  etcd.start_member(0);
  etcd.wait_for_member(0);
  EXPECT_EQ(append_version(3), AppendOutcome::kCommitted);
}

TEST_F(EtcdTest, DatabaseCompletesRequestsOnTheReactorUntilItIsDestroyed) {
  append_versions(1, 1);
  const auto reactor = UringReactor::create({.receive_buffer_count = 64}).value();
  auto database = std::make_unique<EtcdMapDatabase>(*reactor, etcd.get_config());
  Result<MapHistory> history = make_error(EAGAIN, "not read yet");
  while (!history) {  // A read may time out on a loaded machine.
    bool is_complete = false;
    database->read(0, [&, thread_id = std::this_thread::get_id()](Result<MapHistory> result) {
      EXPECT_EQ(std::this_thread::get_id(), thread_id);
      history = std::move(result);
      is_complete = true;
    });
    while (!is_complete) reactor->run_once(std::chrono::milliseconds(10));
    ASSERT_TRUE(history || history.error().code == ETIMEDOUT) << history.error().message;
  }
  EXPECT_THAT(history->deltas, ElementsAre(make_delta(1)));

  database->append(make_head(1), make_head(2), make_delta(2), {},
                   [](AppendOutcome /*outcome*/) { ADD_FAILURE() << "ran after destruction"; });
  EXPECT_TRUE(client.read_history(0));
  database.reset();
  reactor->run_once(Duration::zero());
}

class ReplicatedEtcdTest : public EtcdTest {
 public:
  ReplicatedEtcdTest() : EtcdTest(3) {}

  [[nodiscard]] std::filesystem::path get_data_directory(size_t index) const {
    return etcd.get_config().etcd_members[index].data_directory;
  }
};

TEST_F(ReplicatedEtcdTest, SkipsADeadMemberWithinOneRequest) {
  append_versions(1, 1);
  etcd.kill_member(0);
  etcd.wait_for_member(1);
  EXPECT_EQ(append_version(2), AppendOutcome::kCommitted);
}

TEST_F(ReplicatedEtcdTest, MovesToAnotherMemberAfterATimeout) {
  append_versions(1, 1);
  etcd.pause_member(0);
  etcd.wait_for_member(1);
  const Duration timeout = std::exchange(cluster.request_timeout, std::chrono::milliseconds(100));
  EXPECT_EQ(append_version(2), AppendOutcome::kUnknown);
  cluster.request_timeout = timeout;
  EXPECT_EQ(client.read_history(0).value().head, make_head(1));
}

TEST_F(ReplicatedEtcdTest, MemberWithAnOldDiskJoinsUnderANewId) {
  const std::filesystem::path backup = get_data_directory(2).string() + "-backup";
  etcd.kill_member(2);
  std::filesystem::copy(get_data_directory(2), backup, std::filesystem::copy_options::recursive);
  etcd.start_member(2);
  const std::string previous_id = etcd.wait_for_member(2);
  append_versions(1, 5);

  etcd.kill_member(2);
  std::filesystem::remove_all(get_data_directory(2));
  std::filesystem::rename(backup, get_data_directory(2));
  etcd.start_member(2);
  EXPECT_NE(etcd.wait_for_member(2), previous_id);
  etcd.kill_member(0);
  etcd.wait_for_member(2);
  EXPECT_EQ(append_version(6), AppendOutcome::kCommitted);
}

// Members 0 and 1 commit version 2, which member 2 misses. If member 1 voted after losing its disk,
// it and member 2 would form a quorum without that version.
TEST_F(ReplicatedEtcdTest, MemberWithAnEmptyDiskWaitsForAQuorumOfTheOthers) {
  append_versions(1, 1);
  etcd.kill_member(2);
  etcd.wait_for_member(0);
  append_versions(2, 2);
  etcd.kill_member(0);
  etcd.kill_member(1);
  std::filesystem::remove_all(get_data_directory(1));
  etcd.start_member(2);

  auto command =
      std::async(std::launch::async, [this] { return prepare_test_member(etcd.get_config(), 1); });
  EXPECT_EQ(command.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
  etcd.start_member(0);
  EXPECT_TRUE(command.get());
  etcd.start_member(1);  // Replaces the member that was added and never started.
  etcd.wait_for_member(1);
  cluster.member_index = 1;
  EXPECT_EQ(client.read_history(0).value().head, make_head(2));
}

TEST_F(ReplicatedEtcdTest, MemberDoesNotJoinAnotherClusterOnTheSamePorts) {
  etcd.kill_member(2);
  etcd.wait_for_member(0);
  const auto list_members = [this] {
    return etcd.post_request(0, "cluster/member/list", Json::object()).value().at("members");
  };
  const Json members = list_members();
  ClusterConfig other_config = etcd.get_config();
  other_config.cluster_id = 2;
  ASSERT_TRUE(prepare_test_member(other_config, 2));
  EXPECT_EQ(list_members(), members);
  EXPECT_TRUE(std::filesystem::exists(get_data_directory(2) / "member"));
}

}  // namespace
}  // namespace symblock
