#include "cli/attachment_commands.hpp"

#include <algorithm>

#include "management/command_error.hpp"

namespace symblock {
namespace {

void add_attach_command(CLI::App& noun, CommandOptions& client) {
  const auto name = std::make_shared<std::string>();
  const auto print_pinned_name = [name, &client](ClusterConnection& connection) {
    const std::string export_name = issue_pinned_name(connection, *name);
    if (client.is_json) return print_json({{"name", *name}, {"export_name", export_name}});
    fmt::print("{}\n", export_name);
  };
  add_client_command(noun, "attach", "Print a pinned export name for one NBD client", client,
                     print_pinned_name)
      .add_option("NAME", *name, "The volume")
      ->required();
}

void add_detach_command(CLI::App& noun, CommandOptions& client) {
  const auto names = std::make_shared<std::vector<std::string>>();
  const auto selects_deleted = std::make_shared<bool>();
  const auto detach_clients = [names, selects_deleted, &client](ClusterConnection& connection) {
    if (names->empty() && !*selects_deleted) throw UsageError("NAME or --deleted is required");
    const MarkList marks =
        *selects_deleted ? detach_deleted_volumes(connection) : detach_names(connection, *names);
    if (!client.is_json) {
      if (*selects_deleted) print_marks(marks);
      return;
    }
    print_json({{"map_version", connection.get_map()->version}, {"marks", describe_marks(marks)}});
  };
  CLI::App& command = add_client_command(
      noun, "detach", "Erase the marks of clients that were interrupted and have been stopped",
      client, detach_clients);
  command.add_flag("--deleted", *selects_deleted, "Select all deleted volumes and snapshots")
      ->excludes(
          command.add_option("NAME", *names, "The volumes, or the names that the clients used"));
}

}  // namespace

void add_attachment_commands(CLI::App& noun, CommandOptions& client) {
  add_attach_command(noun, client);
  add_detach_command(noun, client);
}

void print_marks(const MarkList& marks) {
  for (const InterruptionMark& mark : marks) {
    print_message(fmt::format("{} mark: export {:?}, host {:?}, opened in map version {}{}",
                              mark.is_erased ? "Erased" : "Remaining", mark.export_name,
                              mark.host_name, mark.open_version,
                              mark.is_connected ? ", still connected" : ""));
  }
  if (std::ranges::all_of(marks, &InterruptionMark::is_erased)) return;
  print_warning(
      "an export with a remaining mark is refused to that client's host, because the client may "
      "reconnect; stop it, and run 'symblock volume detach EXPORT'");
}

}  // namespace symblock
