#include "controller/request/token_server.hpp"

#include <gtest/gtest.h>

namespace symblock {
namespace {

using namespace std::chrono_literals;

class TokenServerTest : public testing::Test {
 protected:
  TokenServerTest() {
    PersistentMap<VolumeId, VolumeLimits> limits;
    limits.insert_or_assign(1, {.max_iops = 1000, .max_bandwidth = kExtentSize, .version = 1});
    map.nodes = std::make_shared<const PersistentMap<NodeId, Node>>();
    map.volume_limits = std::make_shared<const decltype(limits)>(limits);
  }

  TokenGrant request_tokens(SessionId session_id, const TokenRequest& request) {
    return server.grant_tokens(map, {1, 0}, 1, session_id, request, Timestamp(2h));
  }

  ClusterMap map;
  TokenServer server;
};

TEST_F(TokenServerTest, SessionThatKeepsAskingReservesAtMostTwoRequests) {
  constexpr TokenCounts kHugeCounts{INT64_MAX, INT64_MAX};
  int64_t byte_count = 0;
  for (int index = 0; index < 100; ++index) {
    byte_count += request_tokens(1, {kHugeCounts, kHugeCounts}).tokens[kByteTokens];
  }
  EXPECT_EQ(byte_count, 2 * int64_t{kMaxRequestSize});
  EXPECT_LE(Duration(request_tokens(2, {{1, 512}, {1, 512}}).delay_nanoseconds), 64s);
}

TEST_F(TokenServerTest, NegativeCountsReturnNoTokens) {
  request_tokens(1, {{1, kExtentSize}, {1, kExtentSize}});
  constexpr TokenCounts kNegativeCounts{INT64_MIN, -1};
  EXPECT_EQ(request_tokens(2, {kNegativeCounts, kNegativeCounts}).tokens, TokenCounts{});
  EXPECT_EQ(Duration(request_tokens(3, {{1, 512}, {1, 512}}).delay_nanoseconds), 900ms);
}

}  // namespace
}  // namespace symblock
