#include "management/session_operations.hpp"

#include <fnmatch.h>

#include <algorithm>
#include <map>
#include <set>

#include "management/command_error.hpp"

namespace symblock {

Json::array_t describe_session_owners(const ClusterMap& map, std::optional<HostId> host_id) {
  std::map<std::pair<std::string_view, HostId>, size_t> counts;
  for (const auto& [id, session] : *map.sessions) {
    if (!host_id || session.host_id == host_id) ++counts[{session.owner_name, session.host_id}];
  }
  Json::array_t rows;
  for (const auto& [owner, count] : counts) {
    const Host* host = map.find_host(owner.second);
    rows.push_back({{"owner", owner.first},
                    {"host", host == nullptr ? Json() : Json(host->name)},
                    {"session_count", count}});
  }
  return rows;
}

Json describe_sessions(ClusterConnection& connection) {
  const MapPointer map = connection.fetch_map();
  std::optional<HostId> host_id;
  if (const std::string name = connection.get_host_name(); !name.empty()) {
    host_id = require_host(*map, name, name).id;
  }
  return describe_session_owners(*map, host_id);
}

Json close_owner_sessions(ClusterConnection& connection, const std::vector<std::string>& patterns) {
  const MapPointer map = connection.fetch_confirmed_map();
  std::set<SessionId> ids;
  for (const std::string& pattern : patterns) {
    // An owner's exact name selects no other owner, even if it has wildcard characters.
    const bool is_exact =
        std::ranges::count(std::views::values(*map->sessions), pattern, &Session::owner_name) != 0;
    bool has_match = false;
    for (const auto& [id, session] : *map->sessions) {
      if (is_exact ? session.owner_name == pattern
                   : fnmatch(pattern.c_str(), session.owner_name.c_str(), 0) == 0) {
        ids.insert(id);
        has_match = true;
      }
    }
    if (!has_match) {
      throw CommandError(ENOENT, "no session's owner matches {:?}; see 'symblock session list'",
                         pattern);
    }
  }
  const MapPointer new_map = connection.apply_change({.operation = AdminOperation::kCloseSessions,
                                                      .names = patterns,
                                                      .ids = {ids.begin(), ids.end()}});
  // A host can close only its own.
  std::erase_if(ids, [&](SessionId id) { return new_map->find_session(id) != nullptr; });
  return {{"closed_session_count", ids.size()}, {"map_version", new_map->version}};
}

}  // namespace symblock
