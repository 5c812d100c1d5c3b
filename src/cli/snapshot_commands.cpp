#include "cli/command.hpp"
#include "management/snapshot_operations.hpp"

namespace symblock {
namespace {

void add_snapshot_names_option(CLI::App& command, SnapshotSelection& selection) {
  command.add_option("SNAPSHOT", selection.names, "The snapshots, each as VOLUME@NAME")->required();
}

void add_snapshot_create_command(CLI::App& noun, CommandOptions& client) {
  const auto selection = std::make_shared<SnapshotSelection>();
  CLI::App& command =
      add_client_command(noun, "create", "Take snapshots of volumes, all at one instant", client,
                         [selection, &client](ClusterConnection& connection) {
                           const Json snapshots = create_snapshots(connection, *selection);
                           if (client.is_json) print_json(snapshots);
                         });
  add_snapshot_names_option(command, *selection);
  command.add_flag("--durable", selection->awaits_durability,
                   "Also wait until the snapshots are on two disks");
}

void add_snapshot_list_command(CLI::App& noun, CommandOptions& client) {
  const auto names = std::make_shared<std::vector<std::string>>();
  const auto print_snapshots = [names, &client](ClusterConnection& connection) {
    print_rows(describe_snapshots(connection, *names),
               {{"NAME", "name"},
                {"STATE", "state"},
                {"CREATED", "creation_time"},
                {"SIZE", "size_bytes"},
                {"HELD", "is_held"},
                {"ATTACHED", "attached_hosts"}},
               client.is_json);
  };
  add_client_command(noun, "list", "List snapshots, oldest first", client, print_snapshots)
      .add_option("VOLUME", *names, "Only these volumes");
}

void add_snapshot_diff_command(CLI::App& noun, CommandOptions& client) {
  const auto names = std::make_shared<std::pair<std::string, std::string>>();
  const auto print_changes = [names, &client](ClusterConnection& connection) {
    print_rows(describe_snapshot_changes(connection, names->first, names->second),
               {{"OFFSET", "offset"}, {"LENGTH", "length"}}, client.is_json);
  };
  CLI::App& command = add_client_command(
      noun, "diff", "List the byte ranges that changed between two snapshots of a volume", client,
      print_changes);
  command.add_option("BASE", names->first, "The earlier snapshot, as VOLUME@NAME")->required();
  command.add_option("SNAPSHOT", names->second, "The later one")->required();
}

std::pair<CLI::App&, SnapshotSelection&> add_snapshot_change_command(
    CLI::App& noun, const std::string& name, const std::string& description, CommandOptions& client,
    void (*operation)(ClusterConnection&, const SnapshotSelection&)) {
  const auto result = add_operation_command(noun, name, description, client, operation);
  add_snapshot_names_option(result.first, result.second);
  return result;
}

}  // namespace

void add_snapshot_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "snapshot", "Manage snapshots of volumes");
  add_snapshot_create_command(noun, client);
  add_snapshot_list_command(noun, client);
  add_snapshot_diff_command(noun, client);
  const auto [command, selection] = add_snapshot_change_command(
      noun, "delete", "Delete snapshots, all or none", client, delete_snapshots);
  command.add_flag("--detach", selection.detaches,
                   "Delete the snapshots even if they are attached, and erase their marks");
  add_snapshot_change_command(noun, "hold", "Protect snapshots from deletion", client,
                              hold_snapshots);
  add_snapshot_change_command(noun, "release", "End the holds of snapshots", client,
                              release_snapshots);
}

}  // namespace symblock
