#include "management/volume_recovery.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "management/attached_hosts.hpp"
#include "management/cluster_status.hpp"
#include "management/command_error.hpp"
#include "management/polling.hpp"
#include "map/affected_ranges.hpp"
#include "map/attachments.hpp"
#include "map/data_loss.hpp"
#include "map/interim_homes.hpp"
#include "map/map_health.hpp"
#include "map/pool_replicas.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {
namespace {

// Longer than a recovery waits for another holder (ControlOptions::startup_timeout).
constexpr Duration kListingTimeout = std::chrono::seconds(3);

// Returns the named volumes or, without names, all volumes.
std::vector<const Volume*> select_volumes(const ClusterMap& map, const RecoveryOptions& options) {
  std::vector<const Volume*> volumes;
  volumes.reserve(map.volumes->size());
  for (const std::string& name : options.volume_names) {
    volumes.push_back(&require_volume(map, name));
  }
  if (!volumes.empty()) return volumes;
  for (const auto& [id, volume] : *map.volumes) {
    if (!volume.is_deleted()) volumes.push_back(&volume);
  }
  return volumes;
}

Json describe_range(const AffectedRange& range) {
  Json description = {
      {"offset", range.offset}, {"length", range.length}, {"state", "waiting"}, {"cause", nullptr}};
  if (range.state == RangeState::kWaiting) return description;
  description["state"] = range.state == RangeState::kAcceptedInPool ? "accepted" : "lost";
  description["cause"] = range.state == RangeState::kLostInCaches ? "cache" : "pool";
  return description;
}

Json describe_affected_volumes(const ClusterMap& map, const RecoveryOptions& options,
                               std::map<VolumeId, AttachedHosts> attached_hosts) {
  Json volumes = Json::array();
  const bool is_offline = summarize_health(map).health == Health::kOffline;
  const size_t max_count = options.max_range_count.value_or(options.volume_names.empty() ? 4 : 64);
  // The map also has the NBD clients of hosts that have crashed.
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.cut_version != 0) continue;
    attached_hosts[attachment.volume_id].names.insert(get_client_name(map, attachment));
  }
  for (const Volume* volume : select_volumes(map, options)) {
    std::vector<AffectedRange> ranges;
    if (is_offline) ranges = list_affected_ranges(map, *volume, max_count + 1);
    const bool has_loss = has_unaccepted_loss(map, *volume);
    const bool is_loss_unlisted = has_loss && ranges.empty();
    std::ranges::copy(list_accepted_ranges(map, *volume, max_count + 1),
                      std::back_inserter(ranges));
    if (ranges.empty() && !has_loss) continue;
    Json::array_t rows;
    std::ranges::transform(std::views::take(ranges, static_cast<ptrdiff_t>(max_count)),
                           std::back_inserter(rows), describe_range);
    volumes.push_back({{"name", volume->name},
                       {"ranges", rows},
                       {"is_truncated", ranges.size() > max_count || is_loss_unlisted},
                       {"has_lost_data", has_loss},
                       {"has_lost_pool_data", has_unaccepted_pool_loss(map, *volume)},
                       {"attached_hosts", attached_hosts[volume->id].names}});
  }
  return volumes;
}

// A clone has other keys than its ancestors, so its own ranges do not show their losses.
void report_inherited_losses(ClusterConnection& connection, const ClusterMap& map,
                             const RecoveryOptions& options) {
  const auto precedes_loss = [&map](const Ancestor& ancestor) {
    return ancestor.cut.cut_version <= map.newest_losses.pool &&
           std::ranges::any_of(map.base_slices, [&](const auto& base) {
             return is_snapshot_range_lost(*base, ancestor.cut.cut_version);
           });
  };
  std::vector<std::string> names;
  for (const Volume* volume : select_volumes(map, options)) {
    if (std::ranges::any_of(volume->ancestors, precedes_loss)) names.push_back(volume->name);
  }
  if (names.empty()) return;
  connection.report_warning(fmt::format(
      "these clones inherit from a snapshot that is older than a loss in the pool, so reads may "
      "fail outside of the listed ranges, even after the loss is accepted: {}",
      format_name_list(names)));
}

// Unlike a loss of caches, this one is no crash that a file system or a database survives.
void require_no_pool_loss(const ClusterMap& map, const std::set<VolumeId>& lost_ids) {
  std::vector<std::string> names;
  for (const VolumeId id : lost_ids) {
    const Volume& volume = *map.find_volume(id);
    if (has_unaccepted_pool_loss(map, volume)) names.push_back(volume.name);
  }
  if (names.empty()) return;
  throw GuardError(
      {"--zero-lost-data"},
      "no loss was accepted, because pool disks were lost, and not only caches: in {}, flushed "
      "data "
      "of any age is gone, and would read as zeros or as older contents. 'symblock recover' lists "
      "the ranges. To accept that, add --zero-lost-data, and then restore the volumes from a "
      "backup.",
      format_name_list(names));
}

// An old connection only gets errors, but a client that reconnects by itself would miss the
// rollback.
Result<void> check_detachment(const ClusterMap& map, const HostReports& reports,
                              std::string_view outcome = "no loss was accepted") {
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
      "{}, because these hosts have stayed attached since before it:\n{}"
      "Unmount and disconnect the volumes there, or run 'symblock host fence', and repeat the "
      "command. A host with an NQN counts as attached until it is fenced or its grant is revoked. "
      "If none of their clients reconnects by itself, you can add --ignore-attached instead.",
      outcome, lines);
}

// Returns the hosts of the volumes `lost_ids`, once they have detached or at a timeout.
HostReports fetch_lost_volume_hosts(ClusterConnection& connection, const ClusterMap& map,
                                    const std::set<VolumeId>& lost_ids, bool needs_detachment) {
  if (lost_ids.empty()) return {};
  // Another connection keeps this one at `map`, so that no later loss is accepted unseen.
  ClusterConnection query_connection(connection.get_config(), connection.get_notice_handler());
  HostReports reports;
  const Result<void> detachment = wait_for_detachment([&] {
    reports = fetch_host_reports(query_connection);
    std::erase_if(reports.attached_hosts,
                  [&](const auto& entry) { return !lost_ids.contains(entry.first); });
    return needs_detachment ? check_detachment(map, reports) : reports.completeness;
  });
  if (!detachment && !needs_detachment) connection.report_warning(detachment.error().message);
  return reports;
}

GuardError make_attachment_error(const Error& error) {
  return {{"--ignore-attached"}, "{}", error.message};
}

// Returns the volumes whose hosts prevent their acceptance. Throws if no other may be accepted.
std::set<VolumeId> select_skipped_volumes(const ClusterMap& map, const HostReports& reports,
                                          size_t lost_count, bool allows_skipping) {
  const Result<void> detachment = check_detachment(map, reports);
  if (detachment) return {};
  if (detachment.error().code != EBUSY) require_success(detachment);
  std::set<VolumeId> skipped_ids;
  for (const auto& [id, hosts] : reports.attached_hosts) {
    if (!hosts.pre_loss_names.empty()) skipped_ids.insert(id);
  }
  // Without all reports, the other volumes may be attached too.
  if (!allows_skipping || !reports.completeness || skipped_ids.size() == lost_count) {
    throw make_attachment_error(detachment.error());
  }
  return skipped_ids;
}

// Includes open attachments, because those of a host that has crashed stay open.
MarkList list_pre_loss_marks(const ClusterMap& map, const RecoveryOptions& options) {
  const std::vector<const Volume*> volumes = select_volumes(map, options);
  const std::set<const Volume*> selection(volumes.begin(), volumes.end());
  std::vector<const Attachment*> attachments;
  for (const auto& [id, attachment] : *map.attachments) {
    const Volume* volume = map.find_volume(attachment.volume_id);
    if (!selection.contains(volume) || is_pinned(attachment) || attachment.cut_version != 0)
      continue;
    if (has_unaccepted_loss(map, *volume) ||
        is_opened_before_recovery(*volume, get_open_version(attachment))) {
      attachments.push_back(&attachment);
    }
  }
  return list_marks(map, attachments);
}

// A client that some server still reports is not stopped, and must be refused if it reconnects.
void erase_marks_of_stopped_clients(ClusterConnection& connection, MarkList& marks) {
  HostReports reports;
  const auto is_stopped = [&reports](const InterruptionMark& mark) {
    return !mark.is_connected ||
           (reports.completeness && !reports.attached_hosts.contains(mark.volume_id));
  };
  if (std::ranges::any_of(marks, &InterruptionMark::is_connected)) {
    std::ignore = wait_for_detachment([&]() -> Result<void> {
      reports = fetch_host_reports(connection);
      if (!reports.completeness || std::ranges::all_of(marks, is_stopped))
        return reports.completeness;
      return make_error(EBUSY, "a client is still attached");
    });
  }
  MarkList stopped_marks;
  std::ranges::copy_if(marks, std::back_inserter(stopped_marks), is_stopped);
  erase_marks(connection, stopped_marks);
  for (InterruptionMark& mark : marks) mark.is_erased = is_stopped(mark);
}

// Counts the slices that may still be declared lost, in the caches or in the pool.
size_t count_undecided_slices(const ClusterMap& map) {
  size_t count = 0;
  for (const auto& base : map.base_slices) {
    const bool has_replica = count_pool_replicas(*base, ReplicaState::kInSync) != 0;
    for (const Slice& slice : base->slices) {
      count += !has_replica || (slice.may_be_dirty && !has_complete_home(slice));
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
  connection.report_warning(
      "some slices still wait for nodes, and may be lost too; "
      "'symblock status' names those nodes");
  return map;
}

}  // namespace

std::string format_host_names(const std::set<std::string>& names) {
  std::vector<std::string> escaped_names;
  escaped_names.reserve(names.size());
  for (const std::string& name : names) escaped_names.push_back(absl::CHexEscape(name));
  return names.empty() ? "-" : fmt::to_string(fmt::join(escaped_names, ", "));
}

RecoveryReport recover_volumes(ClusterConnection& connection, const RecoveryOptions& options) {
  if (options.accept_data_loss && options.volume_names.empty() && !options.selects_all) {
    throw UsageError("--accept-data-loss requires the names of the volumes, or --all");
  }
  connection.require_administrator();
  const MapPointer map =
      fetch_decided_map(connection, options.accept_data_loss ? kAdminTimeout : kListingTimeout);
  std::set<VolumeId> lost_ids;
  bool has_earlier_recovery = false;
  for (const Volume* volume : select_volumes(*map, options)) {
    if (has_unaccepted_loss(*map, *volume)) lost_ids.insert(volume->id);
    has_earlier_recovery |= volume->recovery_version != 0;
  }
  if (options.accept_data_loss && !options.zeroes_lost_data) require_no_pool_loss(*map, lost_ids);
  const bool needs_detachment =
      options.accept_data_loss && !options.ignores_attached && !options.detaches;
  const HostReports hosts = fetch_lost_volume_hosts(connection, *map, lost_ids, needs_detachment);
  std::set<VolumeId> skipped_ids;
  if (needs_detachment) {
    skipped_ids = select_skipped_volumes(*map, hosts, lost_ids.size(), options.selects_all);
  }
  RecoveryReport report{.volumes = describe_affected_volumes(*map, options, hosts.attached_hosts)};
  report.marks = list_pre_loss_marks(*map, options);
  std::erase_if(report.marks,
                [&](const InterruptionMark& mark) { return skipped_ids.contains(mark.volume_id); });
  report_inherited_losses(connection, *map, options);
  if (!options.accept_data_loss) return report;
  AdminRequest request{.operation = AdminOperation::kAcceptLoss};
  for (const VolumeId id : lost_ids) {
    if (skipped_ids.contains(id)) continue;
    request.names.push_back(map->find_volume(id)->name);
    request.ids.push_back(id);
  }
  // An earlier run may have timed out after its commit. An empty request also awaits every home.
  if (!request.ids.empty() || (lost_ids.empty() && has_earlier_recovery)) {
    connection.apply_change(request);
  }
  report.accepted_names = std::move(request.names);
  if (!skipped_ids.empty()) {
    report.refusal = make_attachment_error(
        check_detachment(*map, hosts, "the loss was not accepted in some volumes").error());
  }
  if (options.detaches) erase_marks_of_stopped_clients(connection, report.marks);
  return report;
}

}  // namespace symblock
