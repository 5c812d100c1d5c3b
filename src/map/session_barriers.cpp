#include "map/session_barriers.hpp"

#include <set>
#include <vector>

namespace symblock {
namespace {

// Returns the hosts that may write a volume that `host_id` may write. 0 stands for administrators.
std::set<HostId> list_sharing_hosts(const ClusterMap& map, HostId host_id) {
  const Host* own_host = map.find_host(host_id);
  const auto is_shared = [own_host](const Grant& grant) {
    if (!grant.is_writable || own_host == nullptr) return grant.is_writable;
    const Grant* own_grant = own_host->find_grant(grant.volume_id);
    return own_grant != nullptr && own_grant->is_writable;
  };
  std::set<HostId> ids{0, host_id};
  for (const auto& [id, host] : *map.hosts) {
    if (std::ranges::any_of(host.grants, is_shared)) ids.insert(id);
  }
  return ids;
}

void raise_barriers_if(MapEditor& editor, const auto& predicate) {
  const ClusterMap& map = editor.get_map();
  std::vector<Session> sessions;
  for (const auto& [id, session] : *map.sessions) {
    if (predicate(session)) sessions.emplace_back(session).barrier_version = map.version;
  }
  for (const Session& session : sessions) editor.put_session(session);
}

}  // namespace

void raise_session_barriers(MapEditor& editor, SessionId id, std::span<const SessionId> own_ids) {
  const ClusterMap& map = editor.get_map();
  const std::set<HostId> host_ids = list_sharing_hosts(map, map.find_session(id)->host_id);
  const std::set<SessionId> excluded_ids(own_ids.begin(), own_ids.end());
  raise_barriers_if(editor, [&](const Session& session) {
    return session.id == id ||
           (session.barrier_version != 0 && host_ids.contains(session.host_id) &&
            !excluded_ids.contains(session.id));
  });
}

void raise_barriers_of_other_writers(MapEditor& editor, HostId host_id) {
  const std::set<HostId> host_ids = list_sharing_hosts(editor.get_map(), host_id);
  raise_barriers_if(editor, [&](const Session& session) {
    return session.barrier_version != 0 && session.host_id != host_id &&
           host_ids.contains(session.host_id);
  });
}

}  // namespace symblock
