// The token buckets of the volumes with rate limits. It is soft state: after a failover, another
// shard starts with empty buckets (journal/volume-limits.md).
#pragma once

#include <map>
#include <vector>

#include "wire/token_messages.hpp"

namespace symblock {

class TokenServer {
 public:
  // The smallest bucket. It absorbs the delays of the sessions' requests and timers.
  static constexpr Duration kMinBurst = std::chrono::milliseconds(100);

  // A grant may overdraw the bucket, which delays the next one. So grants are in arrival order.
  TokenGrant grant_tokens(const ClusterMap& map, ShardId own_shard, VolumeId volume_id,
                          SessionId session_id, const TokenRequest& request, Timestamp now);
  void handle_map(const ClusterMap& map, const ClusterMap* previous, Timestamp now);

 private:
  struct Buckets {
    MapVersion limits_version = 0;
    // Otherwise this shard serves only hosts that cannot reach the primary one, without a burst.
    bool is_primary = false;
    // By TokenKind, the time at which the balance was 0, or will be.
    std::array<Timestamp, kTokenKinds.size()> empty_times{};
    std::map<SessionId, Timestamp> due_times;  // Of each active session's last grant.
    Timestamp sweep_time{};
  };

  Buckets& get_buckets(const ClusterMap& map, ShardId own_shard, VolumeId volume_id,
                       const VolumeLimits& limits, Timestamp now);

  std::map<VolumeId, Buckets> buckets_;
  // The controllers that are up, and their last change. Another shard may have served until then.
  std::vector<NodeId> controller_ids_;
  MapVersion membership_version_ = 0;
  Timestamp membership_time_{};
};

}  // namespace symblock
