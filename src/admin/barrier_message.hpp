// The body of kWriteBarrier, by which one NBD server waits for the writes that others have
// received. Agents accept no native connections, so control loops relay it between sessions.
#pragma once

#include <cstdint>
#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

// These keep a message within the limit of a host's frame.
inline constexpr size_t kMaxBarrierDestinationCount = 512;
inline constexpr size_t kMaxBarrierRangeCount = 128;

struct WriteRange {
  uint64_t offset = 0;
  uint32_t length = 0;
};

enum class BarrierState : uint8_t { kRequested, kPending, kFinished };

// A message may be lost or repeated. One without destinations only registers the sender's channel
// as the route to `source`.
struct BarrierMessage {
  SessionId source = 0;
  std::vector<SessionId> destinations;
  BarrierState state = BarrierState::kRequested;
  // A reply repeats the rest, except for the ranges.
  AttachmentId attachment_id = 0;  // Of the connection that waits.
  VolumeId volume_id = 0;
  MapVersion attach_version = 0;  // Its Attachment::since_version, if `sequence` is 0.
  NodeId relay_node = 0;          // Set by the controller that the requester is connected to.
  // 0 when the connection opens. Otherwise it announces writes of `ranges` (nbd/write_gate.hpp).
  uint64_t sequence = 0;
  std::vector<WriteRange> ranges;
};

}  // namespace symblock
