// A host's request to a volume. The caller owns its memory, so submitting one allocates nothing.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/result.hpp"
#include "base/types.hpp"
#include "map/map_store.hpp"

namespace symblock {

// A volume's ID and a lower bound on its size. Volumes never shrink, so a range within `size` is
// valid without a lookup in the map. Any other range is checked against the newest map.
struct VolumeHandle {
  VolumeId id = 0;
  uint64_t size = 0;
  // The map version at which the user opened the volume. Requests fail with EIO once a later
  // version has accepted a loss of the volume.
  MapVersion open_version = 0;
  // The open_version of an earlier NBD connection that may be the same user's.
  MapVersion earlier_open_version = UINT32_MAX;
  uint64_t handle_id = 0;  // Distinguishes the handles with one open_version.
  // If not 0, the handle is of the volume's snapshot with this cut, which must be durable.
  MapVersion cut_version = 0;
  // If not 0, the cut of an earlier snapshot. A query then marks the blocks that were written or
  // trimmed between the two.
  MapVersion base_cut_version = 0;
  // The user has had a flush's error for the writes that were damaged up to this map version.
  MapVersion reported_damage_version = 0;
};

enum class RequestType : uint8_t {
  // Up to kMaxRequestSize. Each block is read atomically.
  kRead,
  // Up to kMaxRequestSize, and atomic as a whole.
  kWrite,
  // Any length. The range then reads as zeros. Atomic up to kMaxRequestSize. It has no buffer.
  kTrim,
  // Any length. Sets bit i % 8 of buffer[i / 8] if the i-th touched block may hold data, and clears
  // it otherwise.
  kQueryAllocation,
  // Completes once every write and trim of the volume that completed before it, through any client,
  // is on two disks. It has no buffer, and its offset and length are 0.
  kFlush,
};

struct BlockRequest;
class Writer;
struct WriteReceipt;

class CompletionHandler {
 public:
  virtual ~CompletionHandler() = default;
  // Runs from the event loop. It may submit requests, but must not destroy the client. `error` is 0
  // or one of these:
  //   ENODEV     The volume or the snapshot was deleted.
  //   ESHUTDOWN  The session was closed. A write may or may not have been applied.
  //   EACCES     The host has no grant that allows it. If one was revoked, as for ESHUTDOWN.
  //   ENOSPC     The pool is full.
  //   EIO        The data was lost or repeatedly failed its checksum, or open_version is too old.
  //   EINVAL     A controller refused the request.
  //   ECANCELED  The request's writer has ended. An earlier attempt may have been applied.
  //   ENOENT     The request of a lookup was not applied.
  virtual void handle_completion(BlockRequest& request, int error) = 0;
};

// The request and its buffer stay valid and unmodified until its completion, or until the client is
// destroyed. Derive from it to attach state.
struct BlockRequest {
  RequestType type = RequestType::kRead;
  bool is_fua = false;  // A write or a trim completes only once it is on two disks.
  VolumeHandle volume;
  uint64_t offset = 0;  // Offset and length are multiples of kSectorSize, and length is not 0.
  uint64_t length = 0;
  std::byte* buffer = nullptr;  // Any alignment. A write only reads it.
  CompletionHandler* handler = nullptr;
  Writer* writer = nullptr;  // Of a write or a trim. Null stands for the process.
  // Of a write or a trim of up to kMaxRequestSize. Its state gets the request ID before the first
  // attempt, and the outcome before the watermark passes that ID.
  WriteReceipt* receipt = nullptr;
  // If not 0, such a request is a lookup (wire/write_lookup.hpp), and changes no block. It
  // completes as a duplicate of this request of a closed session would, or with ENOENT.
  SessionId lookup_session_id = 0;
  uint64_t lookup_request_id = 0;
  // A query ends early instead of examining more extents that may hold data. With 0 it uses no
  // buffer.
  uint32_t max_examined_extent_count = UINT32_MAX;

  // The length that a completed query covers.
  [[nodiscard]] uint64_t get_covered_length() const { return progress.issued_length; }
  // Whether the request waits for its volume's rate limit, and has not been sent.
  [[nodiscard]] bool is_throttled() const { return progress.awaits_tokens; }
  // Sends the rest of an unfinished trim as atomic trims of kMaxRequestSize, 4 GiB of them at once.
  // That costs intents, but few probes of its writer confirm them all.
  void enlarge_trim_parts() { progress.has_large_parts = true; }

  // Private to Client.
  struct Progress {
    uint64_t issued_length = 0;
    uint32_t operation_count = 0;
    uint32_t issued_operation_count = 0;
    int error = 0;
    bool has_large_parts = false;
    bool awaits_tokens = false;
    bool was_throttled = false;  // See kIoWasThrottled.
  } progress;
};

// Fails with EINVAL for a bad alignment or length, ERANGE past the end of the volume, EROFS for a
// write, a trim or a flush of a snapshot, or ENODEV. Thread-safe.
Result<void> validate_request(const BlockRequest& request, const MapStore& store);

// Returns a static, null-terminated description of an error of handle_completion.
const char* describe_completion_error(int error);

}  // namespace symblock
