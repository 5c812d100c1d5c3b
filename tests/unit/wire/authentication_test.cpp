#include <gtest/gtest-spi.h>

#include "map/administrators.hpp"
#include "map/host_transitions.hpp"
#include "unit/wire/messenger_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

// The map has the hosts "first" and "second".
class AuthenticationTest : public MessengerFixture {
 protected:
  AuthenticationTest() {
    edit_map(history, [](MapEditor& editor) {
      EXPECT_TRUE(create_host(editor, "first") && create_host(editor, "second"));
    });
  }

  [[nodiscard]] Identity get_host_identity(const std::string& name) const {
    const MapVersion key_version = history.get_map()->find_host(name)->key_version;
    return {.cluster_id = kClusterId,
            .name = name,
            .credential = derive_host_credential({}, name, key_version)};
  }

  ScriptedPeer& start_handshake(const Identity& identity,
                                const HandshakeHeader& sender = {.cluster_id = kClusterId}) {
    ScriptedPeer& peer = connect_scripted_peer(1);
    peer.name = identity.name;
    peer.credential = identity.credential;
    peer.send_hello(*history.get_map(), sender);
    return peer;
  }

  ScriptedPeer& establish_host(const std::string& name) {
    ScriptedPeer& peer = start_handshake(get_host_identity(name));
    wait_for_frame(peer, MessageType::kHelloReply);
    return peer;
  }

  void wait_for_close(const ScriptedPeer& peer) const {
    EXPECT_TRUE(run_until([&] { return peer.is_closed; }));
  }
};

TEST_F(AuthenticationTest, AcceptsEachRoleAndReportsIt) {
  Peer& server = start_node(1);
  const Identity administrator{.cluster_id = kClusterId,
                               .credential = derive_administrator_credential({})};
  for (const Identity& identity : {get_identity(2), administrator, get_host_identity("second")}) {
    add_peer(identity).messenger->connect(get_shard(1)).send(kTestMessage, 1U);
    wait_for_messages(server, 1);
    const Identity& peer =
        server.messenger->find_channel(server.messages[0].channel_id)->get_peer();
    EXPECT_EQ(peer.credential.role, identity.credential.role);
    EXPECT_EQ(peer.host_id, identity.name == "second" ? 2 : 0);
    server.messages.clear();
  }
}

TEST_F(AuthenticationTest, KeyProvesOnlyItsOwnIdentity) {
  Peer& server = start_node(1);
  const Identity host = get_host_identity("first");
  std::vector<Identity> identities{host, host, host, host, get_identity(2), get_identity(2)};
  identities[0].name = "second";
  identities[1].credential.role = CredentialRole::kAdministrator;
  identities[2].credential.role = CredentialRole::kNode;
  ++identities[3].credential.key_version;
  identities[4].credential.key = derive_administrator_credential({}).key;
  identities[5].credential.key = generate_key();
  for (const Identity& identity : identities) {
    Peer& client = add_peer(identity);
    client.messenger->connect(get_shard(1)).send(kTestMessage, 1U);
    expect_close(client, EACCES, "authentication failed");

    // This peer ignores the node's proof, and sends its own.
    const ScriptedPeer& peer = start_handshake(identity);
    wait_for_close(peer);
    EXPECT_FALSE(peer.has_frame(MessageType::kHelloReply));
  }
  const ScriptedPeer& false_node = start_handshake(host, make_handshake_header(2));
  wait_for_close(false_node);
  EXPECT_TRUE(false_node.frames.empty());
  EXPECT_TRUE(server.messages.empty());
}

TEST_F(AuthenticationTest, AdministratorNeedsItsOwnKeyAndItsEntry) {
  edit_map(history, [](MapEditor& editor) {
    EXPECT_EQ(create_administrator(editor, "operator", AdminRole::kOperator, 1), 2);
    EXPECT_EQ(create_administrator(editor, "viewer", AdminRole::kViewer, 1), 3);
  });
  Peer& server = start_node(1);
  const auto make_identity = [](AdministratorId id) {
    return Identity{.cluster_id = kClusterId,
                    .credential = derive_administrator_credential({}, id)};
  };
  const auto expect_refusal = [&](const Identity& identity, int error, const char* reason) {
    Peer& client = add_peer(identity);
    client.messenger->connect(get_shard(1)).send(kTestMessage, 1U);
    expect_close(client, error, reason);
  };
  expect_refusal(make_identity(4), EAGAIN, "is newer");
  Identity identity = make_identity(3);
  identity.credential.administrator_id = 1;
  expect_refusal(identity, EACCES, "authentication failed");
  identity.credential.role = CredentialRole::kNode;
  expect_refusal(identity, EACCES, "authentication failed");
  // The first administrator has issued this host's key.
  identity = get_host_identity("first");
  identity.credential =
      derive_host_credential(make_identity(3).credential, "first", identity.credential.key_version);
  expect_refusal(identity, EKEYREVOKED, "newer key");
  EXPECT_TRUE(server.messages.empty());

  ScriptedPeer& peer = start_handshake(make_identity(2));
  wait_for_frame(peer, MessageType::kHelloReply);
  edit_map(history,
           [](MapEditor& editor) { EXPECT_TRUE(delete_administrator(editor, "operator")); });
  update_peer(server);
  wait_for_close(peer);
  expect_refusal(make_identity(2), EKEYREVOKED, "was deleted");
}

TEST_F(AuthenticationTest, ReplayedAndReflectedProofsAreRefused) {
  start_node(1);
  const ScriptedPeer& original = establish_host("first");
  for (const bool is_replay : {true, false}) {
    ScriptedPeer& peer = start_handshake(get_host_identity("first"));
    peer.is_authenticating = false;
    wait_for_frame(peer, MessageType::kChallenge);
    ASSERT_EQ(peer.connection_secret, original.connection_secret);
    peer.send_value(MessageType::kProof, {},
                    is_replay ? original.make_proof(original.frames[0])
                              : load_value<Challenge>(peer.frames[0].body.data()).proof);
    wait_for_close(peer);
    EXPECT_FALSE(peer.has_frame(MessageType::kHelloReply));
  }
}

TEST_F(AuthenticationTest, UnprovenPeerNeitherGetsNorSuppliesAMap) {
  Peer& server = start_node(1);
  advance_map(history);
  const ByteVector request(sizeof(MapRequest));
  for (const MessageType type : {MessageType::kMapRequest, MessageType::kMapUpdate, kTestMessage}) {
    ScriptedPeer& peer = start_handshake(get_identity(2), make_handshake_header(2));
    peer.is_authenticating = false;
    peer.send_frame(type, {}, type == MessageType::kMapUpdate ? history.encode_update(3) : request);
    wait_for_close(peer);
    EXPECT_FALSE(peer.has_frame(MessageType::kMapUpdate) ||
                 peer.has_frame(MessageType::kMapRequest));
  }
  EXPECT_EQ(server.store->get_map()->version, 3);
  EXPECT_TRUE(server.messages.empty());
}

TEST_F(AuthenticationTest, ClientTrustsNoListenerThatLacksItsKey) {
  Peer& host = add_peer(get_host_identity("first"));
  for (const bool skips_challenge : {false, true}) {
    ScriptedPeer& listener = scripted_peers.emplace_back();
    listener.credential = get_host_identity("second").credential;
    listener.is_authenticating = !skips_challenge;
    const auto registration = listen_for_scripted_node(1, listener);
    host.messenger->connect(get_shard(1)).send(kTestMessage, 1U);
    wait_for_frame(listener, MessageType::kHello);
    listener.send_value(MessageType::kHelloReply, *history.get_map(), make_handshake_header(1));
    expect_close(host, skips_challenge ? EPROTO : EACCES, "");
    wait_for_close(listener);
    EXPECT_EQ(listener.frames.size(), 1);
  }
}

TEST_F(AuthenticationTest, RevokedKeyLosesItsConnectionsAndGetsNoMap) {
  Peer& server = start_node(1);
  const Identity old_identity = get_host_identity("first");
  const ScriptedPeer& connected_host = establish_host("first");
  const ScriptedPeer& other_host = establish_host("second");
  edit_map(history, [](MapEditor& editor) { EXPECT_TRUE(rekey_host(editor, "first")); });

  Peer& new_host = add_peer(get_host_identity("first"), std::make_shared<MapStore>());
  new_host.messenger->connect(get_endpoint(1));
  expect_close(new_host, EAGAIN, "key_version 4 is newer than the node's map version 3");
  update_peer(server);
  wait_for_close(connected_host);
  establish_channel(new_host, 1);

  Peer& old_host = add_peer(old_identity, std::make_shared<MapStore>());
  old_host.messenger->connect(get_endpoint(1));
  expect_close(old_host, EKEYREVOKED, "has a newer key");
  const ScriptedPeer& peer = start_handshake(old_identity);
  wait_for_frame(peer, MessageType::kRefusal);
  peer.send_value(MessageType::kMapRequest, {}, MapRequest{0});
  wait_for_close(peer);
  EXPECT_FALSE(peer.has_frame(MessageType::kMapUpdate));
  EXPECT_FALSE(other_host.is_closed);
}

TEST_F(AuthenticationTest, HostSendsOnlyBlockRequestsAndSmallAdminRequests) {
  Peer& server = start_node(1);
  for (const MessageType type :
       {MessageType::kMapUpdate, MessageType::kIoReply, MessageType::kMirrorRecord,
        MessageType::kPartRequest, MessageType::kPoolWrite, MessageType::kPoolReply,
        MessageType::kHeartbeat, MessageType::kAdminRequest}) {
    const size_t size = type == MessageType::kAdminRequest ? kMaxHostControlBodySize + 1 : 8;
    establish_host("first").send_frame(type, *history.get_map(), ByteVector(size));
    expect_close(server, EPROTO, "host \"first\" may not send");
  }
  EXPECT_TRUE(server.messages.empty());
}

TEST_F(AuthenticationTest, IdleConnectionsDisplaceOnlyEachOther) {
  options.max_pending_handshakes = 4;
  options.max_host_connections = 3;
  start_node(1);
  const ScriptedPeer& other_host = establish_host("second");
  for (int index = 0; index < 10; ++index) establish_host("first");
  for (int index = 0; index < 10; ++index) connect_scripted_peer(1);
  const auto count_open = [&] {
    return std::ranges::count(scripted_peers, false, &ScriptedPeer::is_closed);
  };
  EXPECT_TRUE(run_until([&] { return count_open() == 1 + 3 + 4; }));
  EXPECT_FALSE(other_host.is_closed);
  establish_host("second");
}

// Returns enough of a frame of kExtentSize for the receiver to allocate its buffer.
ByteVector encode_frame_start() {
  ByteVector bytes = encode_frame({kExtentSize, kTestMessage});
  bytes.resize(bytes.size() + kSectorSize);
  return bytes;
}

TEST_F(AuthenticationTest, HostsConnectionsShareOneMemoryLimit) {
  options.max_host_bytes = 5 * kExtentSize / 2;
  Peer& server = start_node(1);
  for (const char* name : {"first", "first", "second", "second", "first"}) {
    run_for(1ms);
    EXPECT_TRUE(server.closes.empty());
    establish_host(name).send_bytes(encode_frame_start());
  }
  expect_close(server, EPROTO, "the connections of host \"first\" hold more than");
}

// Connections that receive large frames in turn must not close each other for ever.
TEST_F(AuthenticationTest, MemoryLimitKeepsTheEarlierFrames) {
  options.max_host_bytes = 5 * kExtentSize / 2;
  start_node(1);
  for (int index = 0; index < 3; ++index) {
    establish_host("first").send_bytes(encode_frame_start());
    run_for(1ms);
  }
  EXPECT_TRUE(run_until([&] { return scripted_peers.back().is_closed; }));
  EXPECT_EQ(std::ranges::count(scripted_peers, true, &ScriptedPeer::is_closed), 1);
}

// Expected to fail: connections without input for a long time keep their memory too.
TEST_F(AuthenticationTest, IdleConnectionsLeaveMemoryForANewFrame) {
  options.max_host_bytes = 5 * kExtentSize / 2;
  start_node(1);
  for (int index = 0; index < 3; ++index) {
    establish_host("first").send_bytes(encode_frame_start());
    run_for(5s);
  }
  const bool is_newest_closed = scripted_peers.back().is_closed;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_newest_closed), "is_newest_closed");
}

TEST_F(AuthenticationTest, MapsOfARefusedHandshakeCountAgainstTheMemoryLimit) {
  options.max_host_bytes = history.encode_update(0).size();
  start_node(1);
  Identity identity = get_host_identity("first");
  identity.credential = derive_host_credential({}, "first", history.get_version() + 1);
  const ScriptedPeer& peer = start_handshake(identity);
  wait_for_frame(peer, MessageType::kRefusal);
  peer.send_value(MessageType::kMapRequest, {}, MapRequest{});
  ASSERT_TRUE(run_until([&] { return peer.is_closed || peer.has_frame(MessageType::kMapUpdate); }));
  EXPECT_TRUE(peer.is_closed);
}

}  // namespace
}  // namespace symblock
