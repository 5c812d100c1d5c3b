#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "cli/command.hpp"
#include "management/attached_hosts.hpp"
#include "management/cluster_status.hpp"
#include "management/command_error.hpp"
#include "management/output.hpp"
#include "management/polling.hpp"
#include "map/attachments.hpp"
#include "map/data_loss.hpp"
#include "map/map_health.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

// Longer than a recovery waits for another holder (ControlOptions::startup_timeout).
constexpr Duration kListingTimeout = std::chrono::seconds(3);

struct RecoverOptions {
  std::vector<std::string> volume_names;
  bool selects_all = false;
  bool accept_data_loss = false;
  bool ignores_attached = false;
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

Json describe_affected_volumes(const ClusterMap& map, const RecoverOptions& options,
                               std::map<VolumeId, AttachedHosts> attached_hosts) {
  Json volumes = Json::array();
  if (summarize_health(map).health != Health::kOffline) return volumes;
  const size_t max_count = options.max_range_count.value_or(options.volume_names.empty() ? 4 : 64);
  // The map also has the NBD clients of hosts that have crashed.
  for (const auto& [id, attachment] : *map.attachments) {
    attached_hosts[attachment.volume_id].names.insert(get_client_name(map, attachment));
  }
  for (const Volume* volume : select_volumes(map, options)) {
    Json::array_t ranges;
    for (const auto& range : list_affected_ranges(map, *volume, max_count + 1)) {
      ranges.push_back({{"offset", range.offset},
                        {"length", range.length},
                        {"state", range.is_lost ? "lost" : "waiting"}});
    }
    const bool has_loss = has_unaccepted_loss(map, *volume);
    if (ranges.empty() && !has_loss) continue;
    const bool is_truncated = ranges.size() > max_count || ranges.empty();
    if (ranges.size() > max_count) ranges.pop_back();
    volumes.push_back({{"name", volume->name},
                       {"ranges", ranges},
                       {"is_truncated", is_truncated},
                       {"has_lost_data", has_loss},
                       {"attached_hosts", attached_hosts[volume->id].names}});
  }
  return volumes;
}

// A process with an administrator's client file chooses its own name.
std::string format_host_names(const std::set<std::string>& names) {
  std::vector<std::string> escaped_names;
  escaped_names.reserve(names.size());
  for (const std::string& name : names) escaped_names.push_back(absl::CHexEscape(name));
  return names.empty() ? "-" : fmt::to_string(fmt::join(escaped_names, ", "));
}

void print_hosts(const Json& volumes) {
  Json rows = Json::array();
  for (const Json& volume : volumes) {
    if (!volume["has_lost_data"] || volume["attached_hosts"].empty()) continue;
    rows.push_back(
        {{"name", volume["name"]}, {"hosts", format_host_names(volume["attached_hosts"])}});
  }
  if (rows.empty()) return;
  fmt::print("\nOnce a loss is accepted, attached hosts get I/O errors until they attach again.\n");
  print_table(rows, {{"VOLUME", "name"}, {"ATTACHED HOSTS", "hosts"}});
}

// An old connection only gets errors, but a client that reconnects by itself would miss the
// rollback.
Result<void> check_detachment(const ClusterMap& map, const HostReports& reports) {
  std::string lines;
  for (const auto& [id, hosts] : reports.attached_hosts) {
    if (hosts.pre_loss_names.empty()) continue;
    lines += fmt::format("  volume '{}': {}\n", map.find_volume(id)->name,
                         format_host_names(hosts.pre_loss_names));
  }
  if (lines.empty()) {
    if (reports.completeness) return {};
    return make_error(EAGAIN, "no loss was accepted, because {}; repeat the command",
                      reports.completeness.error().message);
  }
  return make_error(
      EBUSY,
      "no loss was accepted, because these hosts have stayed attached since before it:\n{}"
      "Unmount and disconnect the volumes there, or run 'symblock host fence', and repeat the "
      "command. If none of their clients reconnects by itself, you can add --ignore-attached "
      "instead.",
      lines);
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

// Counts the slices that may still be declared lost, in the caches or in the pool.
size_t count_undecided_slices(const ClusterMap& map) {
  size_t count = 0;
  for (const auto& base : map.base_slices) {
    const bool has_replica = count_pool_replicas(*base, ReplicaState::kInSync) != 0;
    for (const Slice& slice : base->slices) {
      count += !has_replica || (slice.may_be_dirty && !slice.home);
    }
  }
  return count;
}

// Waits until the map has every loss. After a restart, it first lists the former processes as up,
// and then awaits the new ones' reports. Each decided slice restarts `timeout`.
MapPointer fetch_decided_map(ClusterConnection& connection, Duration timeout) {
  MapPointer map;
  bool is_decided = false;
  size_t min_undecided_count = SIZE_MAX;
  const auto check_progress = [&] {
    const ClusterStatus status = require_success(fetch_status(connection));
    // Without etcd no loss is recorded, so an unconfirmed map would list none after a power loss.
    map = connection.apply_change({.operation = AdminOperation::kFetchMap});
    const size_t undecided_count = count_undecided_slices(*map);
    is_decided = status.list_nodes_in_state("unresponsive").empty() && undecided_count == 0;
    if (undecided_count == 0 || undecided_count >= min_undecided_count) return is_decided;
    min_undecided_count = undecided_count;
    return true;
  };
  while (wait_until(check_progress, timeout)) {
    if (is_decided) return map;
  }
  print_warning(
      "some slices still wait for nodes, and may be lost too; "
      "'symblock status' names those nodes");
  return map;
}

void recover_volumes(ClusterConnection& connection, const RecoverOptions& options, bool is_json) {
  if (options.accept_data_loss && options.volume_names.empty() && !options.selects_all) {
    throw UsageError("--accept-data-loss requires the names of the volumes, or --all");
  }
  if (const std::string host_name = connection.get_host_name(); !host_name.empty()) {
    throw CommandError("the command needs an administrator's client file, not that of host '{}'",
                       host_name);
  }
  const MapPointer map =
      fetch_decided_map(connection, options.accept_data_loss ? kAdminTimeout : kListingTimeout);
  std::set<VolumeId> lost_ids;
  AdminRequest request{.operation = AdminOperation::kAcceptLoss};
  for (const Volume* volume : select_volumes(*map, options)) {
    if (has_unaccepted_loss(*map, *volume) && lost_ids.insert(volume->id).second) {
      request.names.push_back(volume->name);
      request.ids.push_back(volume->id);
    }
  }
  const bool needs_detachment = options.accept_data_loss && !options.ignores_attached;
  // Another connection keeps this one at `map`, so that no later loss is accepted unseen.
  ClusterConnection query_connection(connection.get_config());
  HostReports reports;
  const Result<void> detachment = wait_for_detachment([&]() -> Result<void> {
    if (lost_ids.empty()) return {};
    reports = fetch_host_reports(query_connection);
    std::erase_if(reports.attached_hosts,
                  [&](const auto& entry) { return !lost_ids.contains(entry.first); });
    return needs_detachment ? check_detachment(*map, reports) : reports.completeness;
  });
  if (needs_detachment) require_success(detachment);
  if (!detachment) print_warning(detachment.error().message);
  const Json volumes = describe_affected_volumes(*map, options, reports.attached_hosts);
  const bool accepts_loss = options.accept_data_loss && !request.names.empty();
  if (accepts_loss) connection.apply_change(request);
  if (is_json) return print_json({{"volumes", volumes}, {"accepted", options.accept_data_loss}});
  if (accepts_loss) {
    fmt::print("Accepted the loss in {}. Check the file systems before use.\n",
               fmt::join(request.names, ", "));
  } else {
    print_affected_volumes(volumes);
  }
  print_hosts(volumes);
}

}  // namespace

void add_recover_command(CLI::App& root, CommandOptions& client) {
  const auto options = std::make_shared<RecoverOptions>();
  CLI::App& command =
      add_client_command(root, "recover", "List lost and offline ranges, or accept their loss",
                         client, [options, &client](ClusterConnection& connection) {
                           recover_volumes(connection, *options, client.is_json);
                         });
  CLI::Option* names =
      command.add_option("VOLUME", options->volume_names, "The volumes (default: list all)");
  command.add_flag("--all", options->selects_all, "Select every volume that has lost data")
      ->excludes(names);
  command.add_flag("--accept-data-loss", options->accept_data_loss,
                   "Bring the volumes online without their lost writes");
  command.add_flag("--ignore-attached", options->ignores_attached,
                   "Accept the loss even if hosts have stayed attached since before it");
  command
      .add_option("--max-ranges", options->max_range_count,
                  "Ranges to list per volume (default: 64 if volumes are named, otherwise 4)")
      ->check(CLI::Range(1, 1 << 20));
}

}  // namespace symblock
