#include <algorithm>

#include "cli/attachment_commands.hpp"
#include "cli/command.hpp"
#include "management/deleted_volume_operations.hpp"
#include "management/snapshot_operations.hpp"
#include "management/volume_deletion.hpp"
#include "management/volume_operations.hpp"
#include "map/volume_access.hpp"

namespace symblock {
namespace {

void print_volumes(ClusterConnection& connection, bool is_json) {
  print_rows(describe_volumes(connection),
             {{"NAME", "name"},
              {"ID", "id"},
              {"SIZE", "size_bytes"},
              {"USED", "used_bytes"},
              {"POLICY", "policy"},
              {"LOST DATA", "has_lost_data"},
              {"READ-WRITE", "read_write_hosts"},
              {"READ-ONLY", "read_only_hosts"}},
             is_json);
}

void print_deleted_volumes(ClusterConnection& connection, bool is_json) {
  print_rows(describe_deleted_volumes(connection),
             {{"NAME", "name"},
              {"ID", "id"},
              {"SIZE", "size_bytes"},
              {"USED", "used_bytes"},
              {"SNAPSHOTS", "snapshot_count"},
              {"DELETED", "deletion_time"},
              {"EXPIRES", "expiry_time"}},
             is_json);
}

void add_list_command(CLI::App& noun, CommandOptions& client) {
  const auto lists_deleted = std::make_shared<bool>();
  const auto list_volumes = [lists_deleted, &client](ClusterConnection& connection) {
    (*lists_deleted ? print_deleted_volumes : print_volumes)(connection, client.is_json);
  };
  add_client_command(noun, "list", "List the volumes", client, list_volumes)
      .add_flag("--deleted", *lists_deleted, "List those that can be undeleted instead");
}

void add_size_option(CLI::App& command, uint64_t& size) {
  accept_size(
      command.add_option("--size", size, "A multiple of 512 bytes, such as 10G")->required());
}

// `policy` is a WritePolicy, or an optional one.
void add_policy_option(CLI::App& command, auto& policy) {
  const auto set_policy = [&policy](const std::string& name) {
    policy = static_cast<WritePolicy>(std::ranges::find(kPolicyNames, name) - kPolicyNames.begin());
  };
  command
      .add_option_function<std::string>(
          "--policy", set_policy,
          "What waits for the pool: flush and FUA (write-back, the default for new volumes), every "
          "write (write-through), or neither (battery-backed)")
      ->check(CLI::IsMember(std::vector<std::string>(kPolicyNames.begin(), kPolicyNames.end())));
}

void add_create_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, request] =
      add_change_command(noun, "create", "Create thin volumes, all or none", client,
                         AdminOperation::kCreateVolumes, apply_naming_change);
  command.add_option("NAME", request.names, "The new volumes")->required();
  add_size_option(command, request.size);
  add_policy_option(command, request.policy);
}

// Makes a rate option accept "none" for 0, which removes the limit.
void accept_none(CLI::Option* option) {
  option->transform([](const std::string& text) { return text == "none" ? "0" : text; });
}

void add_clone_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, creation] = add_operation_command(
      noun, "clone", "Create writable copies of a snapshot, all or none", client, create_clones);
  command.add_option("SNAPSHOT", creation.snapshot_name, "The snapshot, as VOLUME@NAME")
      ->required();
  command.add_option("NEW_NAME", creation.names, "The new volumes")->required();
}

void add_set_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, change] =
      add_operation_command(noun, "set", "Change the policy or the limits of volumes, all or none",
                            client, change_volumes);
  command.add_option("NAME", change.names, "The volumes")->required();
  CLI::App& settings = *command.add_option_group("Settings")->require_option();
  add_policy_option(settings, change.policy);
  LimitChange& limits = change.limits;
  accept_none(settings
                  .add_option("--max-iops", limits.max_iops,
                              "Reads, writes and trims per second, of all hosts together, or none")
                  ->check(CLI::Range(uint64_t{0}, kMaxIopsLimit).description("")));
  accept_none(
      accept_size(settings.add_option("--max-bandwidth", limits.max_bandwidth,
                                      "Bytes read and written per second, such as 100M, or none")));
  accept_duration(settings.add_option(
      "--burst", limits.burst_nanoseconds,
      "An idle volume saves up to this much time of its limits, such as 10s (default: 0s)"));
  accept_count(settings.add_option("--weight", limits.weight,
                                   "The volume's relative share of a saturated controller, from 1 "
                                   "to 10000 (default: 100)"),
               kMaxVolumeWeight);
}

void add_resize_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, growth] =
      add_operation_command(noun, "resize", "Grow a volume", client, grow_volume);
  command.add_option("NAME", growth.name, "The volume")->required();
  add_size_option(command, growth.size);
  command.add_flag("--allow-large-growth", growth.allows_large_growth,
                   "Grow it even to 100 times its size or more");
}

void add_rename_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, request] =
      add_change_command(noun, "rename", "Rename a volume", client, AdminOperation::kRenameVolume,
                         apply_naming_change);
  command.add_option("NAME", request.name, "The volume")->required();
  command.add_option("NEW_NAME", request.new_name, "Its new name")->required();
}

void add_delete_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, deletion] =
      add_operation_command(noun, "delete", "Delete volumes, all or none", client, delete_volumes);
  command.add_option("NAME", deletion.names, "The volumes")->required();
  command.add_flag("--accept-data-loss", deletion.accept_data_loss,
                   "Delete the volumes even if they hold data");
  command.add_flag("--detach", deletion.detaches,
                   "Delete the volumes even if they are attached, and erase their marks");
  command.add_flag("--with-snapshots", deletion.includes_snapshots,
                   "Delete the volumes' snapshots too");
  command.add_flag("--purge", deletion.purges,
                   "Free the space at once, instead of keeping the volumes for up to 24 hours");
}

void add_undelete_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, undeletion] = add_operation_command(
      noun, "undelete", "Restore a deleted volume and its snapshots", client, undelete_volume);
  command.add_option("NAME", undeletion.name, "The deleted volume")->required();
  command.add_option("--name", undeletion.new_name, "Its new name (default: NAME)");
  command.add_option("--id", undeletion.id, "Its ID (default: the last deleted one with NAME)")
      ->check(CLI::PositiveNumber);
}

void add_purge_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, purge] = add_operation_command(
      noun, "purge", "Free the space of deleted volumes, all or none", client, purge_volumes);
  command.add_option("NAME", purge.names, "The deleted volumes")->required();
  command.add_option("--id", purge.id, "The ID, if several deleted volumes have NAME")
      ->check(CLI::PositiveNumber);
  command.add_flag("--all", purge.includes_all, "Purge every deleted volume with these names");
}

void add_volume_show_command(CLI::App& noun, CommandOptions& client) {
  const auto name = std::make_shared<std::string>();
  const auto show_volume = [name, &client](ClusterConnection& connection) {
    print_object(describe_volume(connection, *name), client.is_json);
  };
  add_client_command(noun, "show", "Show one volume", client, show_volume)
      .add_option("NAME", *name, "The volume")
      ->required();
}

void add_locate_command(CLI::App& noun, CommandOptions& client) {
  struct Arguments {
    std::string name;
    uint64_t offset = 0;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto print_location = [arguments, &client](ClusterConnection& connection) {
    print_object(describe_location(connection, arguments->name, arguments->offset), client.is_json);
  };
  CLI::App& command = add_client_command(noun, "locate", "Show the nodes that hold an offset",
                                         client, print_location);
  command.add_option("NAME", arguments->name, "The volume")->required();
  accept_size(command.add_option("OFFSET", arguments->offset, "A byte offset, such as 4096 or 1G")
                  ->required());
}

}  // namespace

void add_volume_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "volume", "Manage volumes");
  add_create_command(noun, client);
  add_clone_command(noun, client);
  add_list_command(noun, client);
  add_volume_show_command(noun, client);
  add_set_command(noun, client);
  add_resize_command(noun, client);
  add_rename_command(noun, client);
  add_rollback_commands(noun, client);
  add_delete_command(noun, client);
  add_undelete_command(noun, client);
  add_purge_command(noun, client);
  add_attachment_commands(noun, client);
  add_locate_command(noun, client);
}

}  // namespace symblock
