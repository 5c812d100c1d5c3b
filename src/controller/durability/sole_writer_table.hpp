// A shard's view of the volumes' sole writers, and its requests to change them.
#pragma once

#include <tsl/robin_map.h>

#include "base/hash.hpp"
#include "controller/request/request_router.hpp"
#include "map/sole_writers.hpp"

namespace symblock {

class SoleWriterTable {
 public:
  explicit SoleWriterTable(ShardContext& context) : context_(context) {}

  // Whether the volume has a sole writer, revoked or not, other than `session_id`. That one's
  // flushes would miss a write of `session_id` that is only in the caches.
  [[nodiscard]] bool is_excluded(VolumeId volume_id, SessionId session_id) const {
    if (sole_writers_.empty()) return false;
    const auto entry = sole_writers_.find(volume_id);
    return entry != sole_writers_.end() && entry->second != session_id;
  }

  // A home has received a write or a trim of `session_id`.
  void record_write(const RequestRouter::VolumeEntry& volume, SessionId session_id) const;
  // Whether a session other than `session_id` has written the volume in this shard recently.
  [[nodiscard]] bool has_other_writer(VolumeId volume_id, SessionId session_id) const;

  // Sent once, at the next tick.
  void request_grant(VolumeId volume_id, SessionId session_id) {
    merge_sole_writer_requests(requests_, {{volume_id, session_id}});
  }
  // Sent at each tick, until the volume's sole writer is revoked.
  void request_revocation(VolumeId volume_id) { requests_[volume_id] = 0; }

  void handle_map(const ClusterMap* previous);
  void handle_tick();

 private:
  ShardContext& context_;
  tsl::robin_map<VolumeId, SessionId, IntegerHash> sole_writers_;
  SoleWriterRequests requests_;
};

}  // namespace symblock
