// Block requests from hosts to controller shards.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstdint>

#include "base/types.hpp"
#include "block/request_id.hpp"

namespace symblock {

// A flow is the reads, or the writes, trims and flushes, of one volume on one host connection. It
// sends while the sum of get_credit_cost over its unanswered requests is below its credit, which
// each reply sets.
inline constexpr uint32_t kInitialCredit = 8 * kBlockSize;
inline constexpr uint32_t kMaxFlowCredit = 4 * kExtentSize;
// The connection has a credit too, for all of its flows together, from kInitialCredit up to this.
inline constexpr uint32_t kMaxConnectionCost = 2 * kMaxRequestSize;
// What all hosts together may have in transit to a slow shard, and likewise all forwarders.
inline constexpr uint32_t kShardBudget = 2 * kMaxFlowCredit;

// Above the MTU of jumbo frames.
inline constexpr size_t kPingPaddingSize = size_t{3} * kBlockSize;

enum class IoOperation : uint8_t {
  // Within one slice and one extent. The reply has the checksums and then the data of every block
  // that the range touches.
  kRead = 1,
  // Up to kMaxRequestSize, sent to the home of its first block. The request is followed by one
  // checksum per touched block, over the request's bytes in that block, and then by the data.
  kWrite = 2,
  // As kWrite, but without a payload. The range then reads as zeros.
  kTrim = 3,
  // As kRead, but the reply is a BlockBitmap. A block whose bit is clear reads as zeros.
  kQueryAllocation = 4,
  // Answered at once by any shard. Only the tag is used. Up to kPingPaddingSize bytes may follow,
  // and the reply returns them. From a controller, it may report the restart_count of a write with
  // this volume_id and offset.
  kPing = 5,
  // Sent to any shard, with an offset and a length of 0. Answered once every write to the volume
  // that was acknowledged before it is on two disks.
  kFlush = 6,
  // Answered by any shard. The offset is that of an extent, and the length counts extents. The
  // reply is an ExtentList (wire/extent_list.hpp), padded to kBlockSize.
  kListExtents = 7,
  // For a volume with a rate limit, with an offset and a length of 0. A TokenRequest follows, and
  // the reply is a TokenGrant (wire/token_messages.hpp).
  kAcquireTokens = 8,
};

// Force unit access: a write or a trim is answered only once it is on two disks.
inline constexpr uint16_t kIoFua = 1U << 0;
// The request exhausts its flow's credit. It may get a kPending reply before its final one.
inline constexpr uint16_t kIoNeedsCredit = 1U << 1;
// More requests of the flow are waiting in the host.
inline constexpr uint16_t kIoHasBacklog = 1U << 2;
// On a repetition of a failed write: the home logs its completion record without its data, so no
// earlier attempt can take effect after the reply.
inline constexpr uint16_t kIoCancel = 1U << 3;
// As kIoNeedsCredit, for the connection's credit.
inline constexpr uint16_t kIoNeedsConnectionCredit = 1U << 4;
// The first attempt of a request for a hot range, sent to a shard that may answer it together with
// equal ones. A write that is answered that way has no completion record, and needs none.
inline constexpr uint16_t kIoCombine = 1U << 5;
// Such a request on its way to the home. `outstanding_cost` is the number of the equal ones.
inline constexpr uint16_t kIoLeader = 1U << 6;
// On a flush, which then destages nothing. It is answered once every home has finished the volume's
// writes that span slices and that started before its last accepted loss.
inline constexpr uint16_t kIoBarrier = 1U << 7;
// A leader that overwrites followers with another writer_id, which the home does not see.
inline constexpr uint16_t kIoHasOtherWriters = 1U << 8;
// The volume's rate limit was delaying the session's requests when this one started.
inline constexpr uint16_t kIoWasThrottled = 1U << 12;
// A write without its payload, which asks for a kReserved reply (wire/reservation.hpp).
inline constexpr uint16_t kIoNeedsReservation = 1U << 13;
// From the home of a clone: a read or a query of its parent snapshot, which may be deleted. It has
// no session. The reply also has the damaged blocks, which do not match their checksums.
inline constexpr uint16_t kIoInherited = 1U << 14;
// The request uses the reservation of a kReserved reply.
inline constexpr uint16_t kIoHasReservation = 1U << 15;

constexpr bool is_mutation(IoOperation operation) {
  return operation == IoOperation::kWrite || operation == IoOperation::kTrim;
}

// A Lamport clock that orders competing requests by age. It has the layout of a WriteVersion, and
// its counter advances at each write that spans slices.
using LogicalTime = uint64_t;

// The nanoseconds of a shard's clock, from an origin of its own. A write that returns one from a
// reply shows that its writer was running after that time (controller/request/recent_writes.hpp).
using ShardTime = uint64_t;

struct IoRequest {
  uint64_t tag = 0;  // Returned in the reply.
  SessionId session_id = 0;
  uint64_t request_id = 0;  // Writes and trims only. A retry keeps its ID.
  uint64_t watermark = 0;   // The lowest unanswered ID in the window of request_id.
  VolumeId volume_id = 0;
  uint64_t offset = 0;  // Offset and length are multiples of kSectorSize.
  uint32_t length = 0;
  IoOperation operation{};
  uint8_t hop_count = 0;
  uint16_t flags = 0;
  LogicalTime logical_time = 0;   // The host's, at the first attempt. A part has that of its write.
  MapVersion open_version = 0;    // Of the VolumeHandle. Unused in a part.
  uint32_t outstanding_cost = 0;  // Of the host's flow, with this request.
  ShardTime shard_time = 0;       // The writer's evidence, of the home's clock.
  WriterId writer_id = 0;
  uint16_t timeout_count = 0;  // The kUnconfirmed replies to earlier attempts.
  // The earlier attempts that a new epoch of the request's slice, or of an ancestor's, followed.
  uint16_t restart_count = 0;
  // If not 0, a read, a query or a listing is for the volume's snapshot with this cut.
  MapVersion cut_version = 0;
};
static_assert(sizeof(IoRequest) == 96);

// kWriteChallenge: the home holds the request with `tag` until its writer has confirmed it.
struct WriteChallenge {
  uint64_t tag = 0;
  ShardTime time = 0;  // Of the home's clock. No other challenge of that shard has it.
};
static_assert(sizeof(WriteChallenge) == 16);

// kWriteConfirmation: the answer, on the same channel.
struct WriteConfirmation {
  WriteChallenge challenge;
  // 1 if the writer was running after the challenge had arrived. 0 makes the home drop the write.
  uint64_t is_writer_running = 0;
};
static_assert(sizeof(WriteConfirmation) == 24);

enum class IoStatus : uint32_t {
  kOk = 0,
  kRetry = 1,  // Outcome unknown. Route again with a map at least as new as the reply's.
  kInvalid = 2,
  kOutOfRange = 3,
  kNoVolume = 4,
  kSessionClosed = 5,
  kChecksumMismatch = 6,  // The request's payload was damaged in transit and was not applied.
  kNoSpace = 7,
  kDataLost = 8,
  kAccessDenied = 9,  // The session's host has no grant that allows the request.
  kPending = 10,      // Only sets the credit. It may arrive after the final reply.
  kUnconfirmed = 11,  // The write's challenge failed or timed out, so it was not applied.
  // These two mean that the request had no effect.
  kReserved = 16,          // A Reservation follows. Send the request again at once, or cancel that.
  kNeedsReservation = 17,  // The write's payload was discarded. Send it with kIoNeedsReservation.
};

struct IoReply {
  uint64_t tag = 0;
  IoStatus status{};
  uint32_t credit = 0;           // Of the request's flow.
  LogicalTime logical_time = 0;  // The shard's.
  uint32_t connection_credit = kMaxConnectionCost;
  uint32_t is_range_hot = 0;  // Further equal requests should have kIoCombine.
  ShardTime shard_time = 0;   // The home's, if the reply is relayed.
};

// Bit i (word i / 64, bit i % 64) stands for the request's i-th block.
struct BlockBitmap {
  std::array<uint64_t, kBlocksPerExtent / 64> words{};

  void set(uint32_t index) { words[index / 64] |= uint64_t{1} << (index % 64); }
  void reset(uint32_t index) { words[index / 64] &= ~(uint64_t{1} << (index % 64)); }
  [[nodiscard]] bool test(uint32_t index) const {
    return ((words[index / 64] >> (index % 64)) & 1) != 0;
  }
  // Returns the number of set bits below `index`, which is at most kBlocksPerExtent.
  [[nodiscard]] uint32_t count_below(uint32_t index) const {
    uint32_t count = 0;
    for (uint32_t word = 0; word < index / 64; ++word) count += std::popcount(words[word]);
    if (index % 64 != 0) count += std::popcount(words[index / 64] << (64 - index % 64));
    return count;
  }
};

// Returns the number of blocks that a non-empty byte range touches.
constexpr uint32_t count_touched_blocks(uint64_t offset, uint32_t length) {
  return static_cast<uint32_t>((offset % kBlockSize + length + kBlockSize - 1) / kBlockSize);
}

// Returns the size of what follows a successful IoReply.
constexpr size_t get_reply_payload_size(IoOperation operation, uint64_t offset, uint32_t length) {
  if (operation == IoOperation::kQueryAllocation) return sizeof(BlockBitmap);
  if (operation == IoOperation::kListExtents) return kBlockSize;
  if (operation != IoOperation::kRead) return 0;
  return count_touched_blocks(offset, length) * (sizeof(uint32_t) + kBlockSize);
}

constexpr uint32_t get_request_cost(IoOperation operation, uint32_t length) {
  return operation == IoOperation::kRead || operation == IoOperation::kWrite ? length : kBlockSize;
}

constexpr uint32_t get_credit_cost(IoOperation operation, uint32_t length) {
  return std::clamp(get_request_cost(operation, length), kBlockSize, kMaxRequestSize);
}

}  // namespace symblock
