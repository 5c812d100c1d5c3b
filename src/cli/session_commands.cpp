#include "cli/session_commands.hpp"

#include <fnmatch.h>

#include <algorithm>
#include <map>
#include <set>

#include "cli/command.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

// A host sees only its own.
void print_sessions(ClusterConnection& connection, bool is_json) {
  const MapPointer map = connection.fetch_map();
  std::optional<HostId> host_id;
  if (const std::string name = connection.get_host_name(); !name.empty()) {
    host_id = require_host(*map, name, name).id;
  }
  print_rows(describe_session_owners(*map, host_id),
             {{"OWNER", "owner"}, {"HOST", "host"}, {"SESSIONS", "session_count"}}, is_json);
}

void close_owner_sessions(ClusterConnection& connection, const std::vector<std::string>& patterns,
                          bool is_json) {
  const MapPointer map = connection.fetch_map();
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
      throw CommandError("no session's owner matches {:?}; see 'symblock session list'", pattern);
    }
  }
  const MapPointer new_map = connection.apply_change({.operation = AdminOperation::kCloseSessions,
                                                      .names = patterns,
                                                      .ids = {ids.begin(), ids.end()}});
  // A host can close only its own.
  std::erase_if(ids, [&](SessionId id) { return new_map->find_session(id) != nullptr; });
  print_object({{"closed_session_count", ids.size()}, {"map_version", new_map->version}}, is_json);
}

}  // namespace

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

void add_session_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "session", "List and close the sessions of agents and libraries");
  add_client_command(
      noun, "list", "List the owners of the open sessions", client,
      [&client](ClusterConnection& connection) { print_sessions(connection, client.is_json); });
  const auto patterns = std::make_shared<std::vector<std::string>>();
  add_client_command(noun, "close", "Close sessions, and wait for their writes", client,
                     [patterns, &client](ClusterConnection& connection) {
                       close_owner_sessions(connection, *patterns, client.is_json);
                     })
      .add_option("OWNER", *patterns, "Owners, or patterns such as 'web-1/*'")
      ->required();
}

}  // namespace symblock
