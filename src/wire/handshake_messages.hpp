// The frames that Messenger exchanges by itself. docs/wire-format.md describes their order.
#pragma once

#include <cstdint>

#include "base/types.hpp"
#include "wire/message_type.hpp"

namespace symblock {

// The limit on a frame's body until the handshake completes, except for a requested kMapUpdate.
inline constexpr uint32_t kMaxHandshakeBodySize = 1024;
inline constexpr size_t kMaxPeerNameSize = 512;

// kHelloReply, and the start of kHello. Both end with the sender's name.
struct Greeting {
  uint32_t protocol_version = kProtocolVersion;  // The first field in every protocol version.
  uint32_t is_node = 0;
  uint64_t cluster_id = 0;
  ShardId shard;
  uint64_t incarnation = 0;
};

// kHello: follows the Greeting.
struct HelloRequest {
  ShardId target;  // Node 0 accepts any node of the cluster.
  uint64_t target_incarnation = 0;
  uint64_t sequence = 0;  // Increases with each connection that the sender opens.
  uint64_t map_hash = 0;  // Of the frame's map version.
};

// kRefusal: followed by a reason in UTF-8. The layout is the same in every protocol version.
enum class RefusalCode : uint32_t {
  kIncompatible = 1,  // Another protocol version, cluster or map history.
  kWrongTarget = 2,
  kNotAdmitted = 3,
  kStaleSender = 4,
};

// kMapRequest: answered by kMapUpdate, whose body is MapStore::encode_update's result.
struct MapRequest {
  MapVersion known_version = 0;
};

}  // namespace symblock
