#include "cli/command.hpp"
#include "cli/command_error.hpp"
#include "cli/output.hpp"
#include "map/map_health.hpp"

namespace symblock {
namespace {

struct RecoverOptions {
  std::vector<std::string> volume_names;
  bool accept_data_loss = false;
  std::optional<size_t> max_range_count;
};

// Returns the named volumes or, without names, all volumes.
std::vector<const Volume*> select_volumes(const ClusterMap& map, const RecoverOptions& options) {
  std::vector<const Volume*> volumes;
  volumes.reserve(map.volumes->size());
  for (const std::string& name : options.volume_names) {
    volumes.push_back(&require_volume(map, name));
  }
  if (!volumes.empty()) return volumes;
  for (const auto& [id, volume] : *map.volumes) volumes.push_back(&volume);
  return volumes;
}

Json describe_affected_volumes(const ClusterMap& map, const RecoverOptions& options) {
  Json volumes = Json::array();
  const std::vector<const Volume*> selection = select_volumes(map, options);
  if (summarize_health(map).health != Health::kOffline) return volumes;
  const size_t max_count = options.max_range_count.value_or(options.volume_names.empty() ? 4 : 64);
  for (const Volume* volume : selection) {
    Json::array_t ranges;
    for (const auto& range : list_affected_ranges(map, *volume, max_count + 1)) {
      ranges.push_back({{"offset", range.offset},
                        {"length", range.length},
                        {"state", range.is_lost ? "lost" : "waiting"}});
    }
    if (ranges.empty()) continue;
    const bool is_truncated = ranges.size() > max_count;
    if (is_truncated) ranges.pop_back();
    volumes.push_back({{"name", volume->name}, {"ranges", ranges}, {"is_truncated", is_truncated}});
  }
  return volumes;
}

void print_affected_volumes(const Json& volumes) {
  if (volumes.empty()) return fmt::print("No range is lost or offline.\n");
  Json rows = Json::array();
  for (const Json& volume : volumes) {
    for (Json range : volume["ranges"]) {
      range["name"] = volume["name"];
      rows.push_back(std::move(range));
    }
    if (!volume["is_truncated"]) continue;
    rows.push_back({{"name", volume["name"]},
                    {"offset", "..."},
                    {"length", "..."},
                    {"state", "more with --max-ranges"}});
  }
  print_table(rows,
              {{"VOLUME", "name"}, {"OFFSET", "offset"}, {"LENGTH", "length"}, {"STATE", "state"}});
  fmt::print(
      "\nlost:    recent writes may be gone. 'symblock recover VOLUME --accept-data-loss' serves\n"
      "         the pool's data instead of I/O errors.\n"
      "waiting: the data is on nodes that are down. 'symblock status' names them.\n");
}

void recover_volumes(ClusterConnection& connection, const RecoverOptions& options, bool is_json) {
  if (options.accept_data_loss && options.volume_names.empty()) {
    throw UsageError("--accept-data-loss requires the names of the volumes");
  }
  if (const std::string host_name = connection.get_host_name(); !host_name.empty()) {
    throw CommandError("the command needs an administrator's client file, not that of host '{}'",
                       host_name);
  }
  // Without etcd no loss is recorded, so an unconfirmed map would list none after a power loss.
  const MapPointer map = connection.apply_change({.operation = AdminOperation::kFetchMap});
  const Json volumes = describe_affected_volumes(*map, options);
  if (options.accept_data_loss) {
    connection.apply_change(
        {.operation = AdminOperation::kAcceptLoss, .names = options.volume_names});
  }
  if (is_json) return print_json({{"volumes", volumes}, {"accepted", options.accept_data_loss}});
  const bool has_loss = summarize_health(*map).lost_count != 0;
  if (!options.accept_data_loss || !has_loss) return print_affected_volumes(volumes);
  fmt::print("Accepted the loss in {}. Check the file systems before use.\n",
             format_name_list(options.volume_names));
}

}  // namespace

void add_recover_command(CLI::App& root, CommandOptions& client) {
  const auto options = std::make_shared<RecoverOptions>();
  CLI::App& command =
      add_client_command(root, "recover", "List lost and offline ranges, or accept their loss",
                         client, [options, &client](ClusterConnection& connection) {
                           recover_volumes(connection, *options, client.is_json);
                         });
  command.add_option("VOLUME", options->volume_names, "The volumes (default: list all)");
  command.add_flag("--accept-data-loss", options->accept_data_loss,
                   "Bring the volumes online without their lost writes");
  command
      .add_option("--max-ranges", options->max_range_count,
                  "Ranges to list per volume (default: 64 if volumes are named, otherwise 4)")
      ->check(CLI::Range(1, 1 << 20));
}

}  // namespace symblock
