#include "unit/wire/messenger_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

class CatchUpTest : public MessengerFixture {
 protected:
  ScriptedPeer& connect_to_scripted_node(Peer& host, NodeId id) {
    ScriptedPeer& node = scripted_peers.emplace_back();
    const auto listener = listen_for_scripted_node(id, node);
    const ChannelId channel_id = host.messenger->connect(get_shard(id)).get_id();
    wait_for_frame(node, MessageType::kProof);
    node.send_value(MessageType::kHelloReply, *history.get_map(), make_handshake_header(id));
    wait_for_handshake(host, channel_id);
    return node;
  }
};

TEST_F(CatchUpTest, FetchesEachVersionBeforeItsFramesAndKeepsTheirOrder) {
  Peer& server = start_node(1);
  Peer& client = add_peer(get_identity(2));
  Channel& channel = establish_channel(client, 1);
  std::vector<uint32_t> expected_numbers;
  for (uint32_t number = 0; number < 200; ++number) {
    if (number % 3 == 0) advance_map(*client.store);
    if (number % 2 == 0) reactor->run_once(0ms);
    channel.send(kTestMessage, expected_numbers.emplace_back(number));
  }
  wait_for_messages(server, expected_numbers.size());
  EXPECT_EQ(server.get_numbers(), expected_numbers);
  EXPECT_EQ(server.messages.back().map_version, client.map_version);
}

TEST_F(CatchUpTest, NoticeMakesAHostFetchWithoutReachingItsHandler) {
  Peer& server = start_node(1);
  Peer& host = add_host();
  host.messenger->connect(get_shard(1)).send(kTestMessage, 1U);
  wait_for_messages(server, 1);
  advance_map(history);
  update_peer(server);
  server.messenger->announce_map(*server.messenger->find_channel(server.messages[0].channel_id));
  ASSERT_TRUE(run_until([&] { return host.map_version == 3; }));
  EXPECT_TRUE(host.messages.empty());
}

TEST_F(CatchUpTest, MessengersThatShareAStoreFetchOnce) {
  options.fetch_delay = 1h;
  const auto store = add_host().store;
  for (int index = 0; index < 20; ++index) connect_to_scripted_node(add_host(store), 1);
  advance_map(history);
  const MapPointer map = history.get_map();
  for (const ScriptedPeer& node : scripted_peers) node.send_value(kTestMessage, *map, 1U);
  const auto is_asked = [](const ScriptedPeer& node) {
    return node.has_frame(MessageType::kMapRequest);
  };
  ASSERT_TRUE(run_until([&] { return std::ranges::any_of(scripted_peers, is_asked); }));
  std::ranges::find_if(scripted_peers, is_asked)
      ->send_frame(MessageType::kMapUpdate, *map, history.encode_update(2));
  for (size_t index = 1; index < peers.size(); ++index) wait_for_messages(peers[index], 1);
  run_for(5ms);
  EXPECT_EQ(std::ranges::count_if(scripted_peers, is_asked), 1);
}

TEST_F(CatchUpTest, DeliversAnIndependentFrameAtOnceAndStillFetchesItsVersion) {
  Peer& host = add_host();
  host.independent_number = 1;
  const ScriptedPeer& node = connect_to_scripted_node(host, 1);
  advance_map(history);
  const MapPointer map = history.get_map();
  node.send_value(kTestMessage, *map, 1U);
  wait_for_frame(node, MessageType::kMapRequest);
  node.send_value(kTestMessage, *map, 2U);
  node.send_value(kTestMessage, *map, 1U);
  wait_for_messages(host, 2);
  EXPECT_EQ(host.map_version, 2);
  node.send_frame(MessageType::kMapUpdate, *map, history.encode_update(2));
  wait_for_messages(host, 3);
  EXPECT_EQ(host.get_numbers(), std::vector<uint32_t>({1, 1, 2}));
}

TEST_F(CatchUpTest, AsksAnotherPeerIfTheFirstIsSilent) {
  Peer& host = add_host();
  const ScriptedPeer& silent_node = connect_to_scripted_node(host, 1);
  advance_map(history);
  silent_node.send_value(kTestMessage, *history.get_map(), 1U);
  wait_for_frame(silent_node, MessageType::kMapRequest);
  start_node(2);
  establish_channel(host, 2);
  wait_for_messages(host, 1);
  EXPECT_EQ(host.map_version, 3);
}

TEST_F(CatchUpTest, ClosesWhenTooMuchIsDeferredOrTheUpdateIsUseless) {
  options.max_deferred_size = 10'000;
  options.fetch_delay = 1ms;
  Peer& host = add_host();
  const ScriptedPeer& fast_node = connect_to_scripted_node(host, 1);
  const ScriptedPeer& damaged_node = connect_to_scripted_node(host, 2);
  const ScriptedPeer& empty_node = connect_to_scripted_node(host, 3);
  advance_map(history);
  const MapPointer map = history.get_map();
  for (int index = 0; index < 5; ++index)
    fast_node.send_frame(kTestMessage, *map, ByteVector(4096));
  expect_close(host, ENOBUFS, "10000 bytes");

  const auto send_update = [&](const ScriptedPeer& node, const ByteVector& update) {
    node.send_value(kTestMessage, *map, 1U);
    wait_for_frame(node, MessageType::kMapRequest);
    node.send_frame(MessageType::kMapUpdate, *map, update);
  };
  send_update(damaged_node, make_random_bytes(100, 1));
  expect_close(host, EPROTO, "map was refused");
  send_update(empty_node, {});
  expect_close(host, EPROTO, "frame of type 4");
  EXPECT_TRUE(host.messages.empty());
}

TEST_F(CatchUpTest, NodeWaitsForItsOwnStoreWhenAHostIsAhead) {
  options.max_deferred_size = 16 * kExtentSize;
  options.fetch_delay = 1ms;
  Peer& server = start_node(1);
  const ScriptedPeer& host = establish_scripted_peer(1, {.cluster_id = kClusterId});
  advance_map(history);
  // More than max_deferred_size, so the node has to pause its input.
  constexpr size_t kFrameCount = 70;
  const ByteVector body(kExtentSize);
  for (size_t index = 0; index < kFrameCount; ++index) {
    host.send_frame(kTestMessage, *history.get_map(), body);
  }
  run_for(300ms);
  EXPECT_TRUE(server.messages.empty());
  EXPECT_GT(host.connection->get_unsent_size(), 0);
  EXPECT_FALSE(host.has_frame(MessageType::kMapRequest));
  update_peer(server);
  wait_for_messages(server, kFrameCount);
}

TEST_F(CatchUpTest, NodeTakesNoMapFromAHost) {
  options.catch_up_timeout = 20ms;
  Peer& server = start_node(1);
  const ScriptedPeer& pushing_host = establish_scripted_peer(1, {.cluster_id = kClusterId});
  const ScriptedPeer& waiting_host = establish_scripted_peer(1, {.cluster_id = kClusterId});
  advance_map(history);
  pushing_host.send_frame(MessageType::kMapUpdate, *history.get_map(), history.encode_update(2));
  expect_close(server, EPROTO, "frame of type 4");
  waiting_host.send_value(kTestMessage, *history.get_map(), 1U);
  expect_close(server, ETIMEDOUT, "the map update");
  EXPECT_EQ(server.store->get_map()->version, 2);
}

TEST_F(CatchUpTest, ServesEachVersionOncePerChannel) {
  Peer& server = start_node(1);
  const ScriptedPeer& host = establish_scripted_peer(1, {.cluster_id = kClusterId});
  host.send_value(MessageType::kMapRequest, {}, MapRequest{0});
  wait_for_frame(host, MessageType::kMapUpdate);
  host.send_value(MessageType::kMapRequest, {}, MapRequest{0});
  expect_close(server, EPROTO, "frame of type 3");
}

TEST_F(CatchUpTest, DetectsAForkAfterTheHandshake) {
  Peer& server = start_node(1);
  const ScriptedPeer& node = establish_scripted_peer(1, make_handshake_header(2));
  advance_map(*server.store);
  ClusterMap forked_map = *server.store->get_map();
  ++forked_map.hash;
  node.send_value(kTestMessage, forked_map, 1U);
  expect_close(server, EPROTO, "forked");
  EXPECT_TRUE(server.messages.empty());
}

}  // namespace
}  // namespace symblock
