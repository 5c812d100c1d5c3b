#include "etcd/quorum_check.hpp"

#include <gtest/gtest.h>

namespace symblock {
namespace {

TEST(QuorumCheck, PeerIsActiveWithAnyPositiveTransportCount) {
  const std::string metrics = R"(# TYPE etcd_network_active_peers gauge
etcd_network_active_peers{Local="a1",Remote="b2"} 0
etcd_network_active_peers{Local="a1",Remote="c3"} 1
etcd_network_active_peers{Local="a1",Remote="d4"} 2
)";
  EXPECT_FALSE(is_peer_active(metrics, 0xa1, 0xb2));
  EXPECT_TRUE(is_peer_active(metrics, 0xa1, 0xc3));
  EXPECT_TRUE(is_peer_active(metrics, 0xa1, 0xd4));
  EXPECT_FALSE(is_peer_active(metrics, 0xa1, 0xe5));
}

}  // namespace
}  // namespace symblock
