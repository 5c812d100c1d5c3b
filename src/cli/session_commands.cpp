#include "cli/command.hpp"
#include "management/session_operations.hpp"

namespace symblock {
namespace {

void print_sessions(ClusterConnection& connection, bool is_json) {
  print_rows(describe_sessions(connection),
             {{"OWNER", "owner"}, {"HOST", "host"}, {"SESSIONS", "session_count"}}, is_json);
}

}  // namespace

void add_session_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "session", "List and close the sessions of agents and libraries");
  add_client_command(
      noun, "list", "List the owners of the open sessions", client,
      [&client](ClusterConnection& connection) { print_sessions(connection, client.is_json); });
  const auto patterns = std::make_shared<std::vector<std::string>>();
  add_client_command(noun, "close", "Close sessions, and wait for their writes", client,
                     [patterns, &client](ClusterConnection& connection) {
                       print_object(close_owner_sessions(connection, *patterns), client.is_json);
                     })
      .add_option("OWNER", *patterns, "Owners, or patterns such as 'web-1/*'")
      ->required();
}

}  // namespace symblock
