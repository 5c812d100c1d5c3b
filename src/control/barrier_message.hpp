// The body of kWriteBarrier, by which one NBD server waits for the writes that others have
// received. Agents accept no native connections, so control loops relay it between sessions.
#pragma once

#include <cstdint>
#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

// Keeps a message within the limit of a host's frame.
inline constexpr size_t kMaxBarrierDestinationCount = 512;

enum class BarrierState : uint8_t { kRequested, kPending, kFinished };

// A message may be lost or repeated. One without destinations only registers the sender's channel
// as the route to `source`.
struct BarrierMessage {
  SessionId source = 0;
  std::vector<SessionId> destinations;
  BarrierState state = BarrierState::kRequested;
  // A reply repeats the rest.
  AttachmentId attachment_id = 0;  // Of the connection that waits.
  VolumeId volume_id = 0;
  MapVersion attach_version = 0;  // Its Attachment::since_version, or 0 if it is not recorded.
  NodeId relay_node = 0;          // Set by the controller that the requester is connected to.
};

}  // namespace symblock
