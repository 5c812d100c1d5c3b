#include <gtest/gtest.h>

#include "unit/control/control_cluster.hpp"
#include "wire/message_type.hpp"

namespace symblock {
namespace {

TEST(DamagedHandshake, OneDamagedChallengeIsNoDenial) {
  ControlCluster cluster;
  cluster.start_cluster();
  cluster.replace_client({cluster.get_map().find_node("c1")->control_endpoint}, 0);
  int challenge_count = 0;
  cluster.network.set_send_observer([&](const simulation::StreamInfo& stream, ByteSpan bytes) {
    const auto header = consume_value<FrameHeader>(bytes);
    if (header && header->type == MessageType::kChallenge && *stream.destination_host == "client" &&
        challenge_count++ == 0) {
      cluster.network.flip_bit(stream.id, 0);
    }
  });
  const Result<AdminReply> reply = cluster.run_request({.operation = AdminOperation::kFetchMap});
  cluster.network.set_send_observer({});
  EXPECT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(challenge_count, 2);
}

}  // namespace
}  // namespace symblock
