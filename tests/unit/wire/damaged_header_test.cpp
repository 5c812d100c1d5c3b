// Fields that are acted on outside the verification of a whole frame.
#include "unit/wire/messenger_fixture.hpp"
#include "wire/reservation.hpp"

namespace symblock {
namespace {

class DamagedHeaderTest : public MessengerFixture {
 protected:
  // Answers the next handshake of `host` with a refusal, and returns the error of its close.
  int refuse_host(Peer& host, ByteSpan body) {
    ScriptedPeer& node = scripted_peers.emplace_back();
    host.messenger->connect(get_endpoint(1));
    accepting_node_ = &node;
    wait_for_frame(node, MessageType::kProof);
    node.send_frame(MessageType::kRefusal, {}, body);
    EXPECT_TRUE(run_until([&] { return !host.closes.empty(); }));
    return std::exchange(host.closes, {}).at(0).error;
  }

  std::unique_ptr<Registration> listen_for_hosts() {
    const auto accept_connection = [this](std::unique_ptr<Connection> connection) {
      accepting_node_->connection = std::move(connection);
      accepting_node_->connection->set_handler(*accepting_node_);
    };
    return reactor->listen(get_endpoint(1), accept_connection).value();
  }

  static ByteVector encode_refusal(RefusalCode code, bool has_checksum) {
    ByteVector body;
    append_value(body, code);
    append_value(body, 'x');
    if (!has_checksum) return body;
    const uint32_t checksum = compute_refusal_checksum(
        MapReference().make_header(MessageType::kRefusal, body.size() + kRefusalTrailerSize), body);
    append_value(body, uint8_t{0});
    append_value(body, checksum);
    return body;
  }

 private:
  ScriptedPeer* accepting_node_ = nullptr;
};

TEST_F(DamagedHeaderTest, RefusalWithAnotherCodeFailsItsChecksum) {
  const auto listener = listen_for_hosts();
  Peer& host = add_host();
  ByteVector body = encode_refusal(RefusalCode::kWrongTarget, /*has_checksum=*/true);
  store_value(body.data(), RefusalCode::kRevokedKey);
  EXPECT_EQ(refuse_host(host, body), EBADMSG);
  EXPECT_EQ(refuse_host(host, encode_refusal(RefusalCode::kRevokedKey, true)), EKEYREVOKED);
}

TEST_F(DamagedHeaderTest, RevocationWithoutAChecksumCountsOnlyIfItRepeats) {
  const auto listener = listen_for_hosts();
  Peer& host = add_host();
  const ByteVector body = encode_refusal(RefusalCode::kRevokedKey, /*has_checksum=*/false);
  EXPECT_EQ(refuse_host(host, body), EAGAIN);
  EXPECT_EQ(refuse_host(host, body), EKEYREVOKED);
}

// The handler decides on the header whether to discard the payload, which is then never verified.
TEST_F(DamagedHeaderTest, HeaderOfALargeRequestIsVerifiedBeforeItsPayloadArrives) {
  Peer& server = start_node(1);
  const MapPointer map = history.get_map();
  const ByteVector body(2 * size_t{kMaxUnreservedBodySize});
  for (const ChecksumScope scope :
       {choose_prefix_scope(kBodyHeadSize, kMinProtocolVersion),
        choose_prefix_scope(2 * size_t{kBodyHeadSize}, kProtocolVersion),
        choose_whole_scope(body.size(), kProtocolVersion)}) {
    const ScriptedPeer& peer = establish_scripted_peer(1, {.cluster_id = kClusterId});
    const MapReference reference{map->version, static_cast<uint16_t>(map->hash)};
    ByteVector frame =
        encode_frame(reference.make_header(MessageType::kIoRequest, body.size()), body);
    store_frame_checksums(frame, scope);
    frame[sizeof(ChecksummedHeader) + offsetof(IoRequest, tag)] ^= std::byte{1};
    peer.send_bytes(ByteSpan(frame).first(kBlockSize));
    expect_close(server, EBADMSG, "does not match its checksum");
  }
}

}  // namespace
}  // namespace symblock
