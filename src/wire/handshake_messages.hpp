// The frames that Messenger exchanges by itself. docs/wire-format.md describes their order.
#pragma once

#include <cstdint>

#include "base/checksum.hpp"
#include "base/types.hpp"
#include "security/credential.hpp"
#include "wire/message_type.hpp"

namespace symblock {

// The limit on a frame's body until the handshake completes, except for a requested kMapUpdate.
inline constexpr uint32_t kMaxHandshakeBodySize = 1024;
// The limit on a frame's body from a host, except for kIoRequest.
inline constexpr uint32_t kMaxHostControlBodySize = 8192;
inline constexpr size_t kMaxPeerNameSize = 512;

// kHelloReply, and the start of kHello. Both end with the sender's name.
struct HandshakeHeader {
  // The first field in every protocol version. The sender's highest in kHello, and the agreed one
  // in kHelloReply.
  uint32_t protocol_version = kProtocolVersion;
  uint16_t is_node = 0;
  uint16_t min_protocol_version = kMinProtocolVersion;  // 0 in protocol version 1.
  uint64_t cluster_id = 0;
  ShardId shard;
  uint64_t incarnation = 0;
};

// kHello: follows the HandshakeHeader.
struct HelloRequest {
  ShardId target;  // Node 0 accepts any node of the cluster.
  uint64_t target_incarnation = 0;
  uint64_t sequence = 0;  // Increases with each connection that the sender opens.
  uint64_t map_hash = 0;  // Of the frame's map version.
  CredentialRole role : 8 {};
  AdministratorId administrator_id : 24 = 0;  // As in Credential.
  MapVersion key_version = 0;
  Secret nonce{};
};

static_assert(sizeof(HelloRequest) == 72);

// kChallenge: answered by kProof, whose body is the connecting side's proof.
struct Challenge {
  Secret nonce{};
  Secret proof{};
};

// Binds the proofs to the connecting side's key and to everything that its hello claims.
inline Secret derive_connection_secret(const Secret& key, const FrameHeader& hello_header,
                                       ByteSpan hello_body) {
  return compute_mac(key, "symblock hello", {get_value_bytes(hello_header), hello_body});
}

// Returns the proof of a frame of `type`, which is kChallenge or kProof.
inline Secret compute_proof(const Secret& connection_secret, MessageType type,
                            const Secret& challenge_nonce) {
  return compute_mac(connection_secret, "symblock proof", {get_value_bytes(type), challenge_nonce});
}

// kRefusal: followed by a reason in UTF-8. The layout is the same in every protocol version. Once a
// version from kFirstHashedProtocolVersion on is agreed, a 0 and compute_refusal_checksum follow.
enum class RefusalCode : uint32_t {
  kIncompatible = 1,  // Another protocol version, cluster or map history.
  kWrongTarget = 2,
  kNotAdmitted = 3,
  kStaleSender = 4,
  kRevokedKey = 5,
};

inline constexpr size_t kRefusalTrailerSize = 1 + sizeof(uint32_t);

// `contents` is the code and the reason.
inline uint32_t compute_refusal_checksum(const FrameHeader& header, ByteSpan contents) {
  ByteVector bytes;
  append_value(bytes, header);
  append_bytes(bytes, contents);
  return compute_checksum(bytes);
}

// kMapRequest: answered by kMapUpdate, whose body is MapStore::encode_update's result.
struct MapRequest {
  MapVersion known_version = 0;
};

}  // namespace symblock
