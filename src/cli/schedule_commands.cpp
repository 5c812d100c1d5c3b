#include "base/units.hpp"
#include "cli/command.hpp"
#include "management/schedule_operations.hpp"
#include "map/schedule_transitions.hpp"

namespace symblock {
namespace {

// Returns the options that a new schedule requires.
std::array<CLI::Option*, 2> add_schedule_options(CLI::App& command, ScheduleOptions& options) {
  const auto set_interval = [&options](uint64_t nanoseconds) {
    const uint64_t seconds = nanoseconds / std::nano::den;
    if (nanoseconds % std::nano::den != 0 || seconds == 0 ||
        seconds > kMaxScheduleIntervalSeconds) {
      throw CLI::ValidationError(
          "--every",
          fmt::format("expected whole seconds from 1s to {}",
                      format_duration(std::chrono::seconds(kMaxScheduleIntervalSeconds))));
    }
    options.interval_seconds = seconds;
  };
  const auto set_action = [&options](const std::string& name) {
    options.full_pool_action = static_cast<FullPoolAction>(
        std::ranges::find(kFullPoolActionNames, name) - kFullPoolActionNames.begin());
  };
  const std::array required_options{
      accept_duration(command.add_option_function<uint64_t>("--every", set_interval,
                                                            "The interval, such as 15m or 24h")),
      accept_count(command.add_option_function<uint32_t>(
                       "--keep", [&options](uint32_t count) { options.keep_count = count; },
                       "The number of snapshots that each volume keeps"),
                   kMaxScheduleKeepCount)};
  command
      .add_option_function<std::string>("--when-full", set_action,
                                        "What happens to its snapshots once a pool shard is 95% "
                                        "full (default for new schedules: keep)")
      ->check(CLI::IsMember(
          std::vector<std::string>(kFullPoolActionNames.begin(), kFullPoolActionNames.end())));
  return required_options;
}

void add_schedule_create_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, change] = add_operation_command(
      noun, "create", "Take a group snapshot of volumes at intervals", client, create_schedule);
  command.add_option("NAME", change.name, "The new schedule")->required();
  command.add_option("VOLUME", change.volume_names, "Its volumes")->required();
  for (CLI::Option* option : add_schedule_options(command, change.options)) option->required();
}

void add_schedule_set_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, change] =
      add_operation_command(noun, "set", "Change a schedule", client, change_schedule);
  command.add_option("NAME", change.name, "The schedule")->required();
  add_schedule_options(command, change.options);
  command.add_option("--add", change.volume_names, "Volumes to add")->type_name("VOLUME");
  command
      .add_option("--remove", change.options.removed_names,
                  "Volumes to remove. Their snapshots remain, and no longer expire")
      ->type_name("VOLUME");
  command.add_flag("--end-replication", change.options.ends_replication,
                   "Release the snapshots that 'replicate' holds, for all targets");
}

void add_schedule_list_command(CLI::App& noun, CommandOptions& client) {
  add_client_command(noun, "list", "List the schedules", client,
                     [&client](ClusterConnection& connection) {
                       print_rows(describe_schedules(connection),
                                  {{"NAME", "name"},
                                   {"EVERY", "interval"},
                                   {"KEEP", "keep_count"},
                                   {"WHEN FULL", "when_full"},
                                   {"VOLUMES", "volume_count"},
                                   {"SNAPSHOTS", "snapshot_count"},
                                   {"LAST RUN", "last_run_time"},
                                   {"SKIPPED", "skipped_volume_count"},
                                   {"BEHIND", "is_behind"},
                                   {"LAG (s)", "replication_lag_seconds"}},
                                  client.is_json);
                     });
}

}  // namespace

void add_schedule_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "schedule", "Manage schedules of snapshots");
  add_schedule_create_command(noun, client);
  add_schedule_list_command(noun, client);
  add_schedule_set_command(noun, client);
  const auto [command, name] = add_operation_command(
      noun, "delete", "Delete a schedule, and keep its snapshots", client, delete_named_schedule);
  command.add_option("NAME", name, "The schedule")->required();
}

}  // namespace symblock
