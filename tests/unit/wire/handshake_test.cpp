#include "base/byte_string.hpp"
#include "unit/wire/messenger_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using HandshakeTest = MessengerFixture;

TEST_F(HandshakeTest, IdentifiesBothEndsAndDeliversFramesSentBeforeIt) {
  Peer& server = start_node(1);
  Peer& client = add_peer(get_identity(2));
  Channel& channel = client.messenger->connect(get_shard(1));
  channel.send(kTestMessage, 1U);
  EXPECT_FALSE(channel.is_established());
  EXPECT_EQ(channel.get_unsent_size(), sizeof(ChecksummedHeader) + 4);
  wait_for_messages(server, 1);

  Channel& incoming = *server.messenger->find_channel(server.messages[0].channel_id);
  EXPECT_FALSE(incoming.is_outgoing());
  EXPECT_EQ(incoming.get_peer().name, "node-2");
  EXPECT_EQ(incoming.get_peer().shard, get_shard(2));
  EXPECT_EQ(channel.get_peer().incarnation, 100);
  incoming.send(kTestMessage, 2U);
  wait_for_messages(client, 1);
  EXPECT_THAT(client.get_numbers(), ElementsAre(2));
}

TEST_F(HandshakeTest, HostWithoutAMapFetchesIt) {
  start_node(1);
  Peer& host = add_host(std::make_shared<MapStore>());
  const Channel& channel = host.messenger->connect(get_endpoint(1));
  ASSERT_TRUE(run_until([&] { return host.map_version == 2; }));
  EXPECT_EQ(channel.get_peer().shard, get_shard(1));
}

TEST_F(HandshakeTest, RefusesWhenAnotherIdentityHasThePort) {
  Peer& host = add_host();
  host.messenger->connect(get_shard(1));
  expect_close(host, ECONNREFUSED, "Connection refused");

  Identity other_shard = get_identity(1);
  other_shard.shard.index = 0;
  Identity other_incarnation = get_identity(1);
  other_incarnation.incarnation = 101;
  for (const Identity& identity : {other_shard, get_identity(2), other_incarnation}) {
    Peer& server = start_listener(1, identity);
    host.messenger->connect(get_shard(1)).send(kTestMessage, 1U);
    expect_close(host, ECONNREFUSED, "the port belongs to");
    EXPECT_TRUE(server.messages.empty());
    EXPECT_TRUE(server.closes.empty());
    server.messenger.reset();
  }
}

TEST_F(HandshakeTest, RefusesAnotherClusterAndServesItNoMap) {
  start_node(1);
  Peer& host = add_peer({0xc2, PeerKind::kHost, "host"}, std::make_shared<MapStore>());
  host.messenger->connect(get_endpoint(1));
  expect_close(host, EPROTO, "cluster 00000000000000c1, not to cluster 00000000000000c2");

  ScriptedPeer& peer = connect_scripted_peer(1);
  peer.send_hello({}, {.cluster_id = 0xc2});
  peer.send_value(MessageType::kMapRequest, {}, MapRequest{0});
  ASSERT_TRUE(run_until([&] { return peer.is_closed; }));
  EXPECT_FALSE(peer.has_frame(MessageType::kMapUpdate));
}

TEST_F(HandshakeTest, AgreesOnTheHighestCommonProtocolVersion) {
  options.min_protocol_version = 4;
  options.max_protocol_version = 6;
  Peer& server = start_node(1);
  for (const auto& [min_version, max_version, expected_version] :
       {std::tuple(2, 4, 4), std::tuple(5, 5, 5), std::tuple(3, 9, 6), std::tuple(6, 7, 6)}) {
    options.min_protocol_version = min_version;
    options.max_protocol_version = max_version;
    Channel& channel = establish_channel(add_host(), 1);
    EXPECT_EQ(channel.get_protocol_version(), expected_version);
    channel.send(kTestMessage, 1U);
    wait_for_messages(server, server.messages.size() + 1);
    EXPECT_EQ(
        server.messenger->find_channel(server.messages.back().channel_id)->get_protocol_version(),
        expected_version);
  }
}

TEST_F(HandshakeTest, RefusesDisjointProtocolVersionsAndNamesTheOlderEnd) {
  options.min_protocol_version = 4;
  options.max_protocol_version = 6;
  start_node(1);
  for (const auto& [min_version, expected_reason] :
       {std::pair(2,
                  R"(3 of "host" is not supported: the node speaks versions 4 to 6; upgrade that)"),
        std::pair(
            7, R"(7 of "host" is not supported: the node speaks versions 4 to 6; upgrade the)")}) {
    options.min_protocol_version = min_version;
    options.max_protocol_version = min_version + 1;
    Peer& host = add_host();
    host.messenger->connect(get_shard(1));
    expect_close(host, EPROTO, expected_reason);
  }
}

TEST_F(HandshakeTest, RefusesEachEarlierReleaseAndNamesBothVersions) {
  start_node(1);
  for (const auto& [min_version, version] : {std::pair(0, 1), std::pair(2, 2), std::pair(3, 3)}) {
    for (const bool is_node : {false, true}) {
      ScriptedPeer& peer = connect_scripted_peer(1);
      peer.send_hello({}, {.protocol_version = static_cast<uint32_t>(version),
                           .is_node = is_node,
                           .min_protocol_version = static_cast<uint16_t>(min_version),
                           .cluster_id = kClusterId});
      wait_for_frame(peer, MessageType::kRefusal);
      ByteSpan body = peer.frames.back().body;
      EXPECT_EQ(consume_value<RefusalCode>(body), RefusalCode::kIncompatible);
      EXPECT_THAT(std::string(as_string_view(body)),
                  testing::ContainsRegex(
                      fmt::format("version {} of .* the node speaks versions 4 to", version)));
    }
  }
}

TEST_F(HandshakeTest, RefusesAForkedHistoryAtAnEqualOrOlderVersion) {
  Peer& server = start_node(1);
  Peer& host = add_host();
  advance_map(*host.store, 2);
  wait_for_adoption(host);
  for (int round = 0; round < 2; ++round) {
    advance_map(*server.store);
    host.messenger->connect(get_shard(1));
    expect_close(host, EPROTO, "forked: version 3");
  }
}

TEST_F(HandshakeTest, RestartedNodeConnectsOnlyOnceAdmitted) {
  Peer& stale_host = add_host();
  start_node(2);
  Identity identity = get_identity(1);
  identity.incarnation = 101;
  Peer& restarted = start_listener(1, identity);
  stale_host.messenger->connect(get_endpoint(1));
  expect_close(stale_host, EAGAIN, "has not admitted");
  restarted.messenger->connect(get_shard(2));
  expect_close(restarted, ESTALE, "does not name the connecting node's incarnation");

  set_incarnation(1, 101);
  update_peer(restarted);
  establish_channel(restarted, 2);
  // The refusal brings the host's map up to date, so its second attempt succeeds.
  stale_host.messenger->connect(get_shard(1));
  expect_close(stale_host, ECONNREFUSED, "incarnation 0000000000000065");
  establish_channel(stale_host, 1);
}

TEST_F(HandshakeTest, ChannelsCloseWhenTheMapNamesAnotherIncarnation) {
  Peer& server = start_node(1);
  Peer& client = add_peer(get_identity(2));
  Peer& host = add_host();
  establish_channel(client, 1);
  establish_channel(host, 1);
  set_incarnation(2, 201);
  update_peer(server);
  expect_close(server, ESTALE, "node-2");
  set_incarnation(1, 101);
  update_peer(host);
  expect_close(host, ESTALE, "node-1");
}

TEST_F(HandshakeTest, OnlyTheNewestConnectionOfAShardDelivers) {
  Peer& server = start_node(1);
  const MapPointer map = history.get_map();
  ScriptedPeer& first = establish_scripted_peer(1, make_handshake_header(2));
  ScriptedPeer& third = connect_scripted_peer(1);
  third.send_hello(*map, make_handshake_header(2), 3);
  wait_for_frame(third, MessageType::kHelloReply);
  expect_close(server, ECONNRESET, "newer connection");
  first.send_value(kTestMessage, *map, 1U);
  third.send_value(kTestMessage, *map, 3U);
  wait_for_messages(server, 1);
  third.connection.reset();
  expect_close(server, 0, "closed");

  ScriptedPeer& second = connect_scripted_peer(1);
  second.send_hello(*map, make_handshake_header(2), 2);
  wait_for_frame(second, MessageType::kRefusal);
  second.send_value(kTestMessage, *map, 2U);
  ASSERT_TRUE(run_until([&] { return second.is_closed; }));
  EXPECT_THAT(server.get_numbers(), ElementsAre(3));
}

TEST_F(HandshakeTest, ClosesForMalformedInputBeforeIt) {
  Peer& server = start_node(1);
  connect_scripted_peer(1).send_bytes(
      encode_frame({kMaxHandshakeBodySize + 1, MessageType::kHello}));
  connect_scripted_peer(1).send_value(MessageType::kHello, {}, kProtocolVersion);
  for (const MessageType type : {MessageType::kHelloReply, MessageType::kMapRequest,
                                 MessageType::kMapUpdate, MessageType::kRefusal, kTestMessage}) {
    connect_scripted_peer(1).send_value(type, {}, uint64_t{0});
  }
  ASSERT_TRUE(
      run_until([&] { return std::ranges::all_of(scripted_peers, &ScriptedPeer::is_closed); }));
  for (const ScriptedPeer& peer : scripted_peers) EXPECT_TRUE(peer.frames.empty());
  EXPECT_TRUE(server.messages.empty());
}

TEST_F(HandshakeTest, TimesOutOnBothEnds) {
  options.handshake_timeout = 10ms;
  start_node(1);
  const ScriptedPeer& silent_peer = connect_scripted_peer(1);
  ASSERT_TRUE(run_until([&] { return silent_peer.is_closed; }));

  const auto listener = listen_for_scripted_node(2, scripted_peers.emplace_back());
  scripted_peers.back().is_authenticating = false;
  Peer& host = add_host();
  host.messenger->connect(get_shard(2));
  expect_close(host, ETIMEDOUT, "the handshake did not complete within 10 ms");
}

}  // namespace
}  // namespace symblock
