#include "base/units.hpp"
#include "cli/command.hpp"
#include "management/command_error.hpp"
#include "management/replicator.hpp"

namespace symblock {
namespace {

struct ReplicateArguments {
  ReplicationOptions replication;
  std::filesystem::path target_config_path;
  bool runs_once = false;
};

void print_round(const Json& round) {
  print_message(fmt::format("the target has {}: copied {} in {:.1f} s, and the lag is {} s",
                            round.at("snapshot").get<std::string>(),
                            format_size(round.at("copied_bytes").get<uint64_t>()),
                            round.at("duration_seconds").get<double>(),
                            round.at("lag_seconds").get<uint64_t>()));
}

}  // namespace

void add_replicate_command(CLI::App& root, CommandOptions& client) {
  const auto options = std::make_shared<ReplicateArguments>();
  const auto replicate = [options, &client](ClusterConnection& connection) {
    if (options->target_config_path.empty()) throw UsageError("--target-config is empty");
    Replicator replicator(connection,
                          require_success(load_client_config(options->target_config_path)),
                          options->replication);
    if (!options->runs_once) replicator.run_continuously(print_round);
    print_object(replicator.run_once(), client.is_json);
  };
  CLI::App& command = add_client_command(
      root, "replicate", "Send a schedule's snapshots to another cluster", client, replicate);
  ReplicationOptions& replication = options->replication;
  command.add_option("SCHEDULE", replication.schedule_name, "The schedule")->required();
  command.add_option("--target-config", options->target_config_path, "The target's client file")
      ->type_name("FILE")
      ->required();
  CLI::Option* once =
      command.add_flag("--once", options->runs_once, "Send the newest snapshot, and exit");
  command
      .add_option("--snapshot", replication.snapshot_name,
                  "Send this snapshot of all the schedule's volumes instead")
      ->type_name("NAME")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; })
      ->needs(once);
  command
      .add_flag("--accept-data-loss", replication.accept_data_loss,
                "Overwrite copies of the volumes that have data which the source lacks")
      ->needs(once);
  command
      .add_flag("--switch", replication.switches,
                "Turn copies into replicas if they have no write since the last common snapshot")
      ->needs(once);
  command.add_flag("--detach", replication.detaches, "Overwrite them even if they are attached")
      ->needs(once);
  command
      .add_flag("--zero-lost-data", replication.zeroes_lost_data,
                "Also erase the data that the source's pool has lost")
      ->needs(once);
  command
      .add_option("--volume", replication.volume_names,
                  "Apply the last four options only to this volume; may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false)
      ->needs(once);
}

}  // namespace symblock
