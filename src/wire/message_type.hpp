// Frames of the native protocol. docs/protocol.md describes the exchanges.
#pragma once

#include <cstdint>

#include "base/types.hpp"

namespace symblock {

// This release speaks every version in this range. Peers use the highest one that both speak.
inline constexpr uint16_t kMinProtocolVersion = 4;
inline constexpr uint32_t kProtocolVersion = 5;
// From this version on, hashes cover the blocks in frames, and refusals have a checksum.
inline constexpr uint32_t kFirstHashedProtocolVersion = 5;
inline constexpr uint32_t kMaxFrameBodySize = kMaxRequestSize + kExtentSize;

enum class MessageType : uint16_t {
  // Handled by Messenger.
  kHello = 1,
  kHelloReply = 2,
  kMapRequest = 3,
  kMapUpdate = 4,
  kMapNotice = 5,
  kRefusal = 6,
  kChallenge = 7,
  kProof = 8,
  // Likewise: wire/datagram_packet.hpp.
  kDatagramOffer = 9,
  kDatagramAccept = 10,
  kDatagramReport = 11,
  kSlotRequest = 12,
  kSlotReply = 13,
  kSegment = 14,  // wire/segment_packet.hpp

  // Hosts and forwarding shards to controller shards: wire/io_messages.hpp.
  kIoRequest = 16,
  kIoReply = 17,
  kWriteChallenge = 18,
  kWriteConfirmation = 19,
  kCancelReservation = 22,  // wire/reservation.hpp

  // Between controller shards: controller/replication/peer_messages.hpp.
  kActivate = 32,
  kActivateReply = 33,
  kMirrorRecord = 34,
  kMirrorBarrier = 35,
  kMirrorAck = 36,
  kSliceProgress = 37,
  kSyncBegin = 38,
  kSyncRecords = 39,
  kSyncEnd = 40,
  kPartRequest = 41,
  kVolumeProgress = 42,
  kShardFlush = 43,  // controller/durability/flush_messages.hpp
  kShardFlushReply = 52,
  kShardListExtents = 60,
  kBlockFetch = 44,
  kSyncList = 48,
  kSyncCompare = 49,

  // Between the copy workers of controller shards: controller/replication/copy_worker.hpp.
  kCopyRead = 50,
  kCopyBlock = 51,

  // Controller shards to pool shards: wire/pool_messages.hpp.
  kPoolWrite = 64,
  kPoolRead = 65,
  kPoolPing = 66,
  kPoolRecover = 67,
  kPoolReply = 68,
  kPoolCheckSpace = 69,
  kPoolListExtents = 70,
  kPoolReserve = 71,

  // Between pool shards: pool/replica_messages.hpp.
  kReplicaConfirm = 72,
  kReplicaCompare = 80,
  kReplicaFetch = 81,

  // To control loops, 96 to 127: admin/admin_messages.hpp and control/node_messages.hpp.
  kAdminRequest = 96,
  kAdminReply = 97,
  kHeartbeat = 98,
  kHeartbeatReply = 99,
  kMetricsRequest = 100,
  kMetricsReply = 101,
  kSessionRenewal = 102,
  kScrubRequest = 103,
  kSliceReports = 104,
  kLatencyReport = 107,
  kDatabaseReadRequest = 109,
  kDestageRequest = 110,
  kDestageReply = 111,
  kWrittenVolumes = 120,
};

struct FrameHeader {
  uint32_t body_size = 0;
  MessageType type{};
  uint16_t map_tag = 0;        // The low bits of map_version's hash, to detect a fork.
  MapVersion map_version = 0;  // The version that the sender had adopted when it built the frame.
};

}  // namespace symblock
