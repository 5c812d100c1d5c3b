// Requests from a slice's home to its pool replicas. Each gets one kPoolReply, in any order.
//
// Except for kPoolPing and kPoolReserve, a replica answers kStale unless, in its own map, the
// sender is the home of the slice and neither the slice's epoch nor the pool epoch is newer than
// the frame's map version. A shard whose free space has changed much also sends a kPoolReply with
// tag 0, without a request.
#pragma once

#include <cstdint>

#include "base/types.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

inline constexpr uint32_t kMaxPoolWriteSize = 2 * kExtentSize;

// A host is waiting for the write, which may therefore use the space that destage may not.
inline constexpr uint32_t kPoolWriteIsUrgent = 1U << 0;
// The sender mostly serves commits, so the receiver polls for the next urgent write.
inline constexpr uint32_t kPoolWriteNeedsPolling = 1U << 1;

// kPoolWrite: followed by up to kMaxPoolWriteSize bytes of records, which are applied in order and
// all or none. The reply means that they are durable. Records of deleted volumes and completion
// records of closed sessions are acknowledged and dropped.
struct PoolWriteRequest {
  uint64_t tag = 0;
  RoutingKey slice_key = 0;  // The slice's first key.
  // If not 0, every block of the slice whose newest version is at most this is durable on all
  // replicas. The lowest among its slices raises the base slice's version floor.
  WriteVersion version_floor = 0;
  uint32_t flags = 0;
  uint32_t reserved = 0;
  // If not 0, stores a shutdown marker of the slice with this version, together with the records.
  WriteVersion marker_version = 0;
};

inline constexpr uint32_t kPoolReadBitmapOnly = 1U << 0;
// For one block. The reply ends with its version, or else the highest version that is deleted.
inline constexpr uint32_t kPoolReadVersion = 1U << 1;
// For a clone. The reply ends with a BlockBitmap of the whole extent, which has the blocks with
// neither data nor a tombstone.
inline constexpr uint32_t kPoolReadAbsent = 1U << 2;

// kPoolRead: blocks of one extent, from an in-sync replica. The reply has a BlockBitmap of the
// blocks that exist, then their checksums, then their data. So does a kCorrupt reply, in which the
// damaged blocks do not match their checksums. A snapshot that the replica's map lacks gets kStale.
struct PoolReadRequest {
  uint64_t tag = 0;
  VolumeId volume_id = 0;
  uint64_t first_block = 0;
  uint32_t block_count = 0;
  uint32_t flags = 0;
  MapVersion cut_version = 0;  // If not 0, reads the volume's snapshot with this cut.
  // If not 0, an earlier snapshot. The bitmap then has the blocks that were written or trimmed
  // between the two. Requires kPoolReadBitmapOnly.
  MapVersion base_cut_version = 0;
};
static_assert(sizeof(PoolReadRequest) == 40);

// kPoolPing: answered at once. The reply's map version is the confirmation.
struct PoolPingRequest {
  uint64_t tag = 0;
};

// kPoolRecover: sent to every in-sync and syncing replica by a home that has no cached state. The
// replica durably copies what the others have and it lacks, including writes that they accepted
// and are still syncing. The reply has records: the slice's control blocks with their versions, a
// deletion for each stored extent of a payload, and its completion records.
struct PoolRecoverRequest {
  uint64_t tag = 0;
  RoutingKey slice_key = 0;
};

// The request is for a trim of a clone, whose tombstones take space in the index.
inline constexpr uint64_t kPoolChecksTrim = uint64_t{1} << 32;

// kPoolCheckSpace: answered with kOk if the replica has the blocks, or keeps space for them.
struct PoolSpaceRequest {
  uint64_t tag = 0;
  VolumeId volume_id = 0;
  uint64_t first_block = 0;
  BlockBitmap blocks;  // From first_block, within its extent.
  // Has kPoolExpectsSpace if any replica reports it. Otherwise the write is too large for a shard
  // that is not full, unless it is an overwrite.
  uint64_t flags = 0;
};

struct PoolSpace {
  uint64_t data_block_count = 0;
  uint64_t payload_block_count = 0;  // Of intents, which delete them again.

  [[nodiscard]] uint64_t get_block_count() const { return data_block_count + payload_block_count; }
  PoolSpace& operator+=(const PoolSpace& other) {
    data_block_count += other.data_block_count;
    payload_block_count += other.payload_block_count;
    return *this;
  }
  PoolSpace& operator-=(const PoolSpace& other) {
    data_block_count -= other.data_block_count;
    payload_block_count -= other.payload_block_count;
    return *this;
  }
  friend bool operator==(const PoolSpace&, const PoolSpace&) = default;
};

// kPoolReserve: replaces what the shard keeps free for the sender, which has one such request in
// flight. kUnavailable means that `demand` is queued, and must be repeated. Either reply has the
// 8-byte number of blocks that is added to the sender's credit.
struct PoolReserveRequest {
  uint64_t tag = 0;
  PoolSpace held;       // For the writes that the sender has admitted.
  uint64_t credit = 0;  // The blocks that it may admit without another request.
  PoolSpace demand;     // For the writes that wait. Granted whole or not at all.
  // The blocks of `held` that new homes have taken over since the previous request.
  uint64_t inherited_block_count = 0;
  uint64_t needs_purge = 0;  // 1 if a write exceeds the largest demand, and waits (kPoolCanPurge).
};

// kPoolListExtents: followed by the 4-byte indexes of base slices whose replicas are in sync. The
// reply is an ExtentList. The home's fence does not apply: the reply's map version shows a change.
struct PoolListRequest {
  uint64_t tag = 0;
  VolumeId volume_id = 0;
  uint64_t first_extent = 0;
  uint32_t extent_count = 0;
  uint32_t reserved = 0;
  // As in PoolReadRequest. The list has each extent for which that request may return a block.
  MapVersion cut_version = 0;
  MapVersion base_cut_version = 0;
};
static_assert(sizeof(PoolListRequest) == 40);

enum class PoolStatus : uint32_t {
  kOk = 0,
  kStale = 1,
  kNoSpace = 2,
  kUnavailable = 3,  // A disk error, or the replica cannot answer yet. The home retries.
  kCorrupt = 4,      // No replica has an intact copy of a requested block.
  // A block of the write does not match its checksum, and nothing was applied. The home verifies
  // its own copy and sends the write again.
  kChecksumMismatch = 5,
  kDeferred = 6,  // For kPoolCheckSpace: the blocks may fit once a fault has ended.
};

// The shard is full, so homes send kPoolCheckSpace before each write, until a reply lacks the flag.
inline constexpr uint32_t kPoolIsFull = 1U << 0;
// Most of the shard's free space is reserved, so homes destage their dirty blocks.
inline constexpr uint32_t kPoolNeedsDestage = 1U << 1;
// Tombstones take much space, so homes destage and raise their version floors.
inline constexpr uint32_t kPoolNeedsFloors = 1U << 2;
// Dirty blocks that no home has reported may need all free space. Homes act as for kPoolIsFull.
inline constexpr uint32_t kPoolIsRestricted = 1U << 3;
// A fault has lowered the largest demand, so a write that exceeds it waits instead of failing.
inline constexpr uint32_t kPoolExpectsSpace = 1U << 4;
// Deleted volumes have blocks in the shard. Such a write waits too, and asks for their purge.
inline constexpr uint32_t kPoolCanPurge = 1U << 5;

struct PoolReply {
  uint64_t tag = 0;
  PoolStatus status{};
  uint32_t flags = 0;
  // The fields of the durable SequenceNumber of the shard's log.
  uint64_t log_start_version = 0;
  uint64_t log_sequence = 0;
  // The largest demand that can be granted: its data blocks, and all its blocks. 0 if unknown.
  uint32_t max_data_block_count = 0;
  uint32_t max_block_count = 0;
  uint64_t credit_limit = 0;          // The credit that each controller shard should have.
  WriteVersion deletion_version = 0;  // The floors must pass it to release all tombstones.
};

}  // namespace symblock
