// Messages between controller shards. A message about a slice is ignored unless its sender is the
// slice's home and its frame's map version is at least the slice's epoch.
#pragma once

#include <cstdint>

#include "base/types.hpp"
#include "block/routing.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

// kActivate and kActivateReply. The reply returns the tag, with the mirror's last version.
struct Activation {
  uint64_t tag = 0;
  RoutingKey slice_key = 0;
  WriteVersion last_version = 0;
  // In the reply: the mirror's MarkerVersions.
  WriteVersion started_marker_version = 0;
  WriteVersion stored_marker_version = 0;
};

// kMirrorRecord: followed by one record.
struct MirrorRecordHeader {
  RoutingKey slice_key = 0;
  WriteVersion commit_version = 0;
  // The pool has each committed record above this version that has kRecordNeedsMark.
  WriteVersion cached_version = 0;
};

// kSliceProgress.
struct SliceProgress {
  RoutingKey slice_key = 0;
  WriteVersion commit_version = 0;
  WriteVersion clean_version = 0;
  Duration destage_delay{};         // Until the slice's next destage by age.
  WriteVersion cached_version = 0;  // As in MirrorRecordHeader.
};

// kVolumeProgress: a volume's records have committed while older ones wait for the pool. It is
// followed by the ascending versions of the volume's records up to commit_version that still wait.
struct VolumeProgress {
  RoutingKey slice_key = 0;
  VolumeId volume_id = 0;
  WriteVersion commit_version = 0;
  WriteVersion cached_version = 0;  // As in MirrorRecordHeader.
};

// kBlockFetch: an IoRequest, of which only the tag is used, and this. Any shard answers it. If its
// cache has that version, the kIoReply has the checksum, the contents and the version. Otherwise it
// has only the last version of the shard's copy of the slice, which is 0 without one.
struct BlockFetch {
  BlockAddress address;
  WriteVersion version = 0;
};

// kSyncBegin, kSyncEnd, and the start of kSyncRecords, which continues with committed records.
// kSyncList continues with ListedBlocks. kSyncCompare is an IoRequest, of which only the tag is
// used, this, and a byte that is 1 if no further list follows. Its kIoReply has the 32-bit number
// of blocks that the copy has fetched, and one bit per block that was listed since the previous
// kSyncCompare, which is set if the copy still lacks it.
struct SyncHeader {
  RoutingKey slice_key = 0;
};

// kMirrorBarrier: asks for a kMirrorAck once all earlier frames of the connection are handled.
struct MirrorBarrier {
  uint64_t number = 0;
};

// The mirror's cache holds too much dirty data.
inline constexpr uint32_t kMirrorNeedsDestage = 1U << 0;
// It is nearly full, so the home throttles bulk writes.
inline constexpr uint32_t kMirrorSpaceLow = 1U << 1;

// Followed by the sender's ShardTimes. Also sent unasked, with the previous number,
// when the window opens or closes or a flag changes.
struct MirrorAck {
  uint64_t barrier_number = 0;
  uint32_t window_block_count = 0;  // The home sends no record while this many are unacknowledged.
  uint32_t flags = 0;
  // The home sends no more of a slice copy while more copied blocks than this are unacknowledged.
  uint32_t copy_window_block_count = 0;
  uint32_t max_request_distance = 0;  // As in ShardCache.
};

enum class PartOperation : uint16_t {
  // The IoRequest is a write or a trim within one slice. With a write_span it takes no lock, and
  // has no effect unless kStage has locked its blocks. The reply has a body of one byte if the
  // request has kIoFua and its blocks are only in the caches.
  kLockAndApply = 1,
  kUnlock = 2,       // Releases the request's locks in the IoRequest's range.
  kReadPayload = 3,  // The IoRequest is a read of the intent's payload, by its offset in it.
  kCheckSpace = 4,   // Fails with kNoSpace unless every block of the range is allocated.
  kCheckEdge = 5,    // Fails with kDataLost if the partly covered block is damaged in every copy.
  kStage = 6,        // Locks the blocks of a write or a trim, and stores the data beside the lock.
  kReadStaged = 7,   // Reads the staged data of the IoRequest's blocks, up to the end of one lock.
  kCheckLock = 8,    // Fails with kDataLost unless the intent has locked every block of the range.
  kConfirmLock = 9,  // The intent's locks in the range are no longer tentative.
  // Fails with kNoSpace if a clone's tombstones do not fit. Sent from cluster version 5 on.
  kCheckTrim = 10,
};

// kPartRequest: an IoRequest, this, and then the IoRequest's payload. The answer is a kIoReply.
struct PartHeader {
  uint64_t anchor_block = 0;
  MapVersion intent_map_version = 0;
  PartOperation operation{};
  uint8_t is_damaged = 0;  // The data of kLockAndApply is lost, so reads of its blocks must fail.
  // A kStage that is sent beside others, and so out of address order. It gets kRetry instead of
  // waiting.
  uint8_t is_speculative = 0;
  uint32_t write_span = 0;  // As in LockValue.
  // For kLockAndApply: the map version of the intent's own record, which decides the snapshots that
  // contain the write.
  MapVersion record_map_version = 0;
};

}  // namespace symblock
