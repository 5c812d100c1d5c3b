#include "controller/request/token_server.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "map/volume_limits.hpp"

namespace symblock {
namespace {

using Seconds = std::chrono::duration<double>;

// The sessions of a throttled volume get one grant each in this time.
constexpr Duration kRoundTime = std::chrono::milliseconds(20);
// Bounds the grants per second of a volume with many sessions, whose rounds are then longer.
constexpr Duration kMinGrantTime = std::chrono::milliseconds(1);
constexpr Duration kSessionIdleTime = std::chrono::milliseconds(200);
// The clock of a session that asks this much too early may be fast.
constexpr Duration kClockTolerance = std::chrono::milliseconds(10);
constexpr TokenCounts kMaxRequestTokens{1, kMaxRequestSize};

}  // namespace

TokenServer::Buckets& TokenServer::get_buckets(const ClusterMap& map, ShardId own_shard,
                                               VolumeId volume_id, const VolumeLimits& limits,
                                               Timestamp now) {
  const bool is_primary =
      choose_token_server(map, volume_id, [](ShardId) { return true; }) == own_shard;
  Buckets& buckets = buckets_[volume_id];
  if (buckets.limits_version != limits.version || buckets.is_primary != is_primary) {
    const bool may_have_been_used =
        limits.version <= membership_version_ && is_rule_enabled("empty_buckets_after_failover");
    buckets = {.limits_version = limits.version, .is_primary = is_primary, .sweep_time = now};
    buckets.empty_times.fill(may_have_been_used ? membership_time_ : now - kMaxBurst);
  }
  if (now - buckets.sweep_time >= kSessionIdleTime) {
    buckets.sweep_time = now;
    std::erase_if(buckets.due_times,
                  [now](const auto& entry) { return now - entry.second >= kSessionIdleTime; });
  }
  return buckets;
}

TokenGrant TokenServer::grant_tokens(const ClusterMap& map, ShardId own_shard, VolumeId volume_id,
                                     SessionId session_id, const TokenRequest& request,
                                     Timestamp now) {
  const VolumeLimits* limits = map.find_limits(volume_id);
  // The reply brings the map version that has removed the limit.
  if (limits == nullptr || !limits->has_rate_limit()) {
    return {.tokens = request.desired, .limits_version = map.version};
  }
  Buckets& buckets = get_buckets(map, own_shard, volume_id, *limits, now);
  Timestamp& due_time = buckets.due_times.try_emplace(session_id, now).first->second;
  TokenGrant grant{.limits_version = limits->version};
  // One session must not reserve the future of the others.
  if (due_time - now <= kClockTolerance) {
    const auto session_count = static_cast<int64_t>(buckets.due_times.size());
    const Duration burst =
        std::max(Duration(buckets.is_primary ? limits->burst_nanoseconds : 0), kMinBurst);
    due_time = now;
    for (const TokenKind kind : kTokenKinds) {
      const auto rate = static_cast<double>(get_token_rate(*limits, kind));
      if (rate == 0 || request.desired[kind] <= 0) continue;
      Timestamp& empty_time = buckets.empty_times[kind];
      empty_time = std::max(empty_time, now - burst);
      const Duration balance = std::max(now - empty_time, Duration());
      const Seconds share = std::max((kRoundTime + balance) / session_count, kMinGrantTime);
      const int64_t max_count =
          std::max(static_cast<int64_t>(rate * share.count()),
                   std::clamp<int64_t>(request.required[kind], 1, kMaxRequestTokens[kind]));
      grant.tokens[kind] = std::min(request.desired[kind], max_count);
      due_time = std::max(due_time, empty_time);
      empty_time +=
          std::chrono::ceil<Duration>(Seconds(static_cast<double>(grant.tokens[kind]) / rate));
    }
  }
  grant.delay_nanoseconds = (due_time - now).count();
  return grant;
}

void TokenServer::handle_map(const ClusterMap& map, const ClusterMap* previous, Timestamp now) {
  if (previous != nullptr && previous->volume_limits != map.volume_limits) {
    std::erase_if(buckets_,
                  [&](const auto& entry) { return map.find_limits(entry.first) == nullptr; });
  }
  if (previous != nullptr && previous->nodes == map.nodes) return;
  std::vector<NodeId> ids;
  for (const Node* node : map.list_up_nodes(NodeRole::kController)) ids.push_back(node->id);
  if (ids == controller_ids_) return;
  controller_ids_ = std::move(ids);
  membership_version_ = map.version;
  membership_time_ = now;
}

}  // namespace symblock
