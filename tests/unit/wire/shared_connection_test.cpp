// One connection for both directions between two shards.
#include "unit/wire/messenger_fixture.hpp"

namespace symblock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SharedConnectionTest : public MessengerFixture {
 protected:
  static Channel& connect(const Peer& peer, NodeId id) {
    return peer.messenger->connect_shared(get_shard(id));
  }
};

TEST_F(SharedConnectionTest, AcceptingShardSendsOnTheSameConnection) {
  const Peer& first = start_node(1);
  const Peer& second = start_node(2);
  Channel& outgoing = connect(second, 1);
  outgoing.send(kTestMessage, uint32_t{1});
  wait_for_messages(first, 1);

  Channel& incoming = connect(first, 2);
  EXPECT_EQ(incoming.get_id(), first.messages[0].channel_id);
  incoming.send(kTestMessage, uint32_t{2});
  wait_for_messages(second, 1);
  EXPECT_EQ(second.messages[0].channel_id, outgoing.get_id());
}

TEST_F(SharedConnectionTest, LowerShardWinsIfBothConnectAtOnce) {
  const Peer& lower = start_node(1);
  Peer& higher = start_node(2);
  connect(higher, 1).send(kTestMessage, uint32_t{1});
  connect(lower, 2).send(kTestMessage, uint32_t{2});
  expect_close(higher, ECONNRESET, "newer connection");

  connect(higher, 1).send(kTestMessage, uint32_t{3});
  wait_for_messages(lower, 1);
  wait_for_messages(higher, 1);
  EXPECT_THAT(lower.get_numbers(), ElementsAre(3));
  EXPECT_THAT(higher.get_numbers(), ElementsAre(2));
  EXPECT_THAT(lower.closes, IsEmpty());
}

// The peer has given the connection up, and its close has not arrived.
TEST_F(SharedConnectionTest, NewConnectionOfThePeerClosesTheOutgoingOne) {
  Peer& lower = start_node(1);
  start_node(2);
  const ChannelId old_id = wait_for_handshake(lower, connect(lower, 2).get_id()).get_id();

  establish_scripted_peer(1, make_handshake_header(2));
  expect_close(lower, ECONNRESET, "newer connection");
  EXPECT_NE(connect(lower, 2).get_id(), old_id);
  EXPECT_FALSE(connect(lower, 2).is_outgoing());
}

}  // namespace
}  // namespace symblock
