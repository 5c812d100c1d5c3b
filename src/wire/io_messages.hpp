// Block requests from hosts to controller shards.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/types.hpp"

namespace symblock {

// A host's credits on one connection. A request costs its length, except that a trim, a query or a
// flush costs kBlockSize. One request of any cost is allowed when none is outstanding.
inline constexpr uint32_t kMaxOutstandingRequests = 1024;
inline constexpr uint32_t kMaxOutstandingBytes = 4 * kExtentSize;
// What all hosts together may have in transit to a slow shard, and likewise all forwarders.
inline constexpr uint32_t kShardBudget = 2 * kMaxOutstandingBytes;
// A session's request IDs are less than its watermark plus this.
inline constexpr uint64_t kMaxRequestIdWindow = 16384;

enum class IoOperation : uint8_t {
  // Within one slice and one extent. The reply has the checksums and then the data of every block
  // that the range touches.
  kRead = 1,
  // Up to kMaxRequestSize, sent to the home of its first block. The request is followed by one
  // checksum per touched block, over the request's bytes in that block, and then by the data.
  kWrite = 2,
  // As kWrite, but without a payload, and aligned to kBlockSize. The range then reads as zeros.
  kTrim = 3,
  // As kRead, but the reply is a BlockBitmap. A block whose bit is clear reads as zeros.
  kQueryAllocation = 4,
  // Answered at once by any shard. Only the tag is used.
  kPing = 5,
  // Sent to the home of the volume's first block, with an offset and a length of 0. Answered once
  // every write to the volume that was acknowledged before it is on two disks.
  kFlush = 6,
};

// Force unit access: a write or a trim is answered only once it is on two disks.
inline constexpr uint16_t kIoFua = 1U << 0;

constexpr bool is_mutation(IoOperation operation) {
  return operation == IoOperation::kWrite || operation == IoOperation::kTrim;
}

// A Lamport clock that orders competing requests by age. It has the layout of a WriteVersion, and
// its counter advances at each write that spans slices.
using LogicalTime = uint64_t;

struct IoRequest {
  uint64_t tag = 0;  // Returned in the reply.
  SessionId session_id = 0;
  uint64_t request_id = 0;  // Writes and trims only. Starts at 1; a retry keeps its ID.
  uint64_t watermark = 0;   // The session's lowest unanswered request ID.
  VolumeId volume_id = 0;
  uint64_t offset = 0;  // Offset and length are multiples of kSectorSize.
  uint32_t length = 0;
  IoOperation operation{};
  uint8_t hop_count = 0;
  uint16_t flags = 0;
  LogicalTime logical_time = 0;  // The host's, at the first attempt. A part has that of its write.
  MapVersion open_version = 0;   // Of the VolumeHandle. Unused in a part.
  uint32_t reserved = 0;
};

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
};

struct IoReply {
  uint64_t tag = 0;
  IoStatus status{};
  uint32_t ping_count = 0;       // The pings that the shard has received, modulo 2^32.
  LogicalTime logical_time = 0;  // The shard's.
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
  if (operation != IoOperation::kRead) return 0;
  return count_touched_blocks(offset, length) * (sizeof(uint32_t) + kBlockSize);
}

constexpr uint32_t get_request_cost(IoOperation operation, uint32_t length) {
  return operation == IoOperation::kRead || operation == IoOperation::kWrite ? length : kBlockSize;
}

}  // namespace symblock
