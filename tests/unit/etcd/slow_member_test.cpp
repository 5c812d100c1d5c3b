#include <gtest/gtest.h>

#include <deque>
#include <future>
#include <random>

#include "base/byte_string.hpp"
#include "etcd/delaying_proxy.hpp"
#include "etcd/etcd_map_client.hpp"
#include "etcd/local_etcd.hpp"
#include "etcd/member_connections.hpp"

namespace symblock {
namespace {

constexpr Duration kDelay = std::chrono::milliseconds(400);  // Above the request timeout.
constexpr uint16_t kProxyPort = 2380;

bool wait_until(const auto& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(40);
  for (; !condition(); std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  return true;
}

class SlowMemberTest : public testing::Test {
 public:
  SlowMemberTest() { config.etcd_members[0].client_port = kProxyPort; }

  static bool commit_first_version(EtcdMapClient& client) {
    return wait_until([&client] {
      const auto history = client.read_history(0);
      if (!history) return false;
      return history->head.version == 1 ||
             client.append_delta({}, {1, 1}, copy_bytes("delta")) == AppendOutcome::kCommitted;
    });
  }

  LocalEtcd etcd{1};
  ClusterConfig config = etcd.get_config();
  const EtcdConfig member = config.etcd_members[0];
  DelayingProxy proxy{{member.address, kProxyPort}, {member.address, member.client_port}};
};

TEST_F(SlowMemberTest, CommitsIfTheHandshakeExceedsTheTimeout) {
  proxy.connect_delay = kDelay;
  EtcdCluster cluster(config);
  EtcdMapClient client(cluster);
  EXPECT_TRUE(commit_first_version(client));
}

TEST_F(SlowMemberTest, CommitsIfEveryRequestExceedsTheTimeout) {
  proxy.request_delay = kDelay;
  EtcdCluster cluster(config);
  EtcdMapClient client(cluster);
  EXPECT_TRUE(commit_first_version(client));
}

TEST_F(SlowMemberTest, SilenceDoesNotLengthenTheTimeout) {
  constexpr Duration kTimeout = std::chrono::milliseconds(20);
  etcd.pause_member(0);
  MemberConnections connections(config);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(
        connections.post_request(0, "kv/range", make_linearizable_read(), kTimeout).error().code,
        ETIMEDOUT);
    EXPECT_EQ(connections.get_timeout(kTimeout), kTimeout);
  }
}

TEST_F(SlowMemberTest, ConnectsBeforeTheFirstRequest) {
  const MemberConnections connections(config);
  EXPECT_TRUE(wait_until([this] { return proxy.connection_count == 1; }));
}

TEST_F(SlowMemberTest, DelayedReseedKeepsLaterVersions) {
  ByteVector snapshot(8192);
  std::ranges::generate(snapshot, [generator = std::mt19937()]() mutable {
    return static_cast<std::byte>(generator());  // Incompressible.
  });
  proxy.min_held_size = std::ssize(snapshot) / 2;
  EtcdCluster slow_cluster(config);
  EtcdCluster cluster(etcd.get_config());
  slow_cluster.request_timeout = cluster.request_timeout = std::chrono::seconds(40);
  auto delayed_reseed = std::async(std::launch::async, [&] {
    return EtcdMapClient(slow_cluster).reseed_history({}, {1, 1}, snapshot);
  });
  ASSERT_TRUE(wait_until([this] { return proxy.has_held_piece.load(); }));

  EtcdMapClient client(cluster);
  ASSERT_TRUE(client.reseed_history({}, {1, 1}, snapshot));
  ASSERT_EQ(client.append_delta({1, 1}, {2, 2}, copy_bytes("delta")), AppendOutcome::kCommitted);
  proxy.min_held_size = SSIZE_MAX;
  EXPECT_FALSE(delayed_reseed.get());
  EXPECT_EQ(client.read_history(1).value().head.version, 2);
}

TEST(SlowClusterTest, MemberWithAnEmptyDiskJoins) {
  LocalEtcd etcd(3);
  etcd.kill_member(2);
  etcd.wait_for_member(0);
  ClusterConfig config = etcd.get_config();
  std::filesystem::remove_all(config.etcd_members[2].data_directory);
  std::deque<DelayingProxy> proxies;
  for (const uint16_t index : {0, 1}) {
    EtcdConfig& member = config.etcd_members[index];
    const Endpoint server{member.address, member.client_port};
    member.client_port = kProxyPort + index;
    // Above the first timeout of a starting member.
    proxies.emplace_back(Endpoint{member.address, member.client_port}, server).connect_delay =
        std::chrono::milliseconds(1100);
  }
  EXPECT_TRUE(prepare_test_member(config, 2));
}

}  // namespace
}  // namespace symblock
