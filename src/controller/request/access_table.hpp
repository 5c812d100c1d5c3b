// A flat copy of the map's sessions, grants and seals, for the checks that each request needs.
#pragma once

#include <tsl/robin_map.h>
#include <tsl/robin_set.h>

#include "base/hash.hpp"
#include "base/prefetch_entry.hpp"
#include "base/test_hooks.hpp"
#include "map/cluster_map.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

class AccessTable {
 public:
  void handle_map(const ClusterMap& map, const ClusterMap* previous) {
    are_writes_held_ =
        map.settings.may_have_unstaged_writes && is_rule_enabled("await_unstaged_writes");
    map.sessions->for_each_change(find_table(previous, &ClusterMap::sessions),
                                  [&](SessionId id, const Session* session) {
                                    sessions_.erase(id);
                                    if (session == nullptr) return;
                                    sessions_[id] = session->host_id;
                                  });
    map.volumes->for_each_change(find_table(previous, &ClusterMap::volumes),
                                 [&](VolumeId id, const Volume* volume) {
                                   sealed_volumes_.erase(id);
                                   if (volume != nullptr && volume->seal_version != 0)
                                     sealed_volumes_.insert(id);
                                 });
    map.hosts->for_each_change(
        find_table(previous, &ClusterMap::hosts), [&](HostId id, const Host* host) {
          if (const Host* old_host = previous == nullptr ? nullptr : previous->find_host(id)) {
            for (const Grant& grant : old_host->grants) grants_.erase({grant.volume_id, id});
          }
          if (host == nullptr) return;
          for (const Grant& grant : host->grants) grants_[{grant.volume_id, id}] = grant;
        });
  }

  void prefetch_session(SessionId id) const { prefetch_entry(sessions_, id); }
  [[nodiscard]] bool is_session_open(SessionId id) const { return sessions_.contains(id); }

  // Whether the session is open and belongs to `host_id`.
  [[nodiscard]] bool is_session_of(SessionId id, HostId host_id) const {
    const auto entry = sessions_.find(id);
    return entry != sessions_.end() && entry->second == host_id;
  }

  // Returns kOk, kSessionClosed, kAccessDenied, or kRetry if the grant is newer than the frame's
  // `map_version`: since it was sent, the request may have been refused under a revocation.
  // `open_version` is that of a write's handle.
  [[nodiscard]] IoStatus check_request(SessionId session_id, VolumeId volume_id, bool is_mutation,
                                       MapVersion map_version,
                                       MapVersion open_version = UINT32_MAX) const {
    const auto session = sessions_.find(session_id);
    if (session == sessions_.end()) [[unlikely]] {
      return is_rule_enabled("refuse_closed_sessions") ? IoStatus::kSessionClosed : IoStatus::kOk;
    }
    const HostId host_id = session->second;
    // The write waits in its host until the hold ends, or the volume is unsealed or deleted.
    if (is_mutation &&
        (are_writes_held_ || (!sealed_volumes_.empty() && sealed_volumes_.contains(volume_id))))
        [[unlikely]] {
      return IoStatus::kRetry;
    }
    if (host_id == 0) return IoStatus::kOk;
    open_version = is_rule_enabled("refuse_before_grant")
                       ? std::max(open_version, get_opening_version(session_id))
                       : UINT32_MAX;
    const auto grant = grants_.find({volume_id, host_id});
    if (grant == grants_.end() || (is_mutation && !grant->second.allows_writes(open_version)))
        [[unlikely]] {
      return IoStatus::kAccessDenied;
    }
    if (grant->second.since_version > map_version && is_rule_enabled("refuse_before_grant")) {
      return IoStatus::kRetry;
    }
    return IoStatus::kOk;
  }

  // Whether the session may read the volume's snapshots. Requires kOk from check_request.
  [[nodiscard]] bool allows_snapshots(SessionId session_id, VolumeId volume_id) const {
    const auto session = sessions_.find(session_id);
    return session == sessions_.end() || session->second == 0 ||
           grants_.at({volume_id, session->second}).allows_snapshots;
  }

  // Whether a fence or a revocation must wait for an unfinished write of the session that began in
  // `map_version`. A newer grant does not cover it.
  [[nodiscard]] bool is_write_revoked(SessionId session_id, VolumeId volume_id,
                                      MapVersion map_version) const {
    return session_id != 0 &&
           (!is_session_open(session_id) ||
            check_request(session_id, volume_id, true, map_version) != IoStatus::kOk);
  }

 private:
  using GrantKey = std::pair<VolumeId, HostId>;
  struct GrantHash {
    size_t operator()(const GrantKey& key) const {
      return IntegerHash()(key.first ^ (uint64_t{key.second} << 32));
    }
  };

  tsl::robin_map<SessionId, HostId, IntegerHash> sessions_;
  tsl::robin_map<GrantKey, Grant, GrantHash> grants_;
  tsl::robin_set<VolumeId, IntegerHash> sealed_volumes_;
  bool are_writes_held_ = false;  // As if every volume were sealed.
};

}  // namespace symblock
