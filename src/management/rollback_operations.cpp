#include "management/rollback_operations.hpp"

#include <fmt/format.h>

#include "admin/snapshot_client.hpp"
#include "base/units.hpp"
#include "base/wall_clock.hpp"
#include "client/range_copier.hpp"
#include "management/command_error.hpp"
#include "management/detachment_check.hpp"
#include "management/interruption_marks.hpp"
#include "management/volume_allocation.hpp"
#include "map/data_loss.hpp"
#include "map/snapshot_table.hpp"
#include "map/volume_rollback.hpp"

namespace symblock {
namespace {

constexpr Duration kCopyProgressInterval = std::chrono::seconds(5);

// Names every guard that refuses, so that one repetition of the command is enough.
void enforce_rollback_guards(ClusterConnection& connection, const VolumeRollback& rollback,
                             std::span<const VolumeSnapshot> targets) {
  std::string causes;
  std::vector<std::string> options;
  // The clients of a closed volume have been cut off already.
  std::vector<const Volume*> open_volumes;
  for (const VolumeSnapshot& target : targets) {
    if (target.volume->rollback_version == 0) open_volumes.push_back(target.volume);
  }
  if (!rollback.detaches && !open_volumes.empty()) {
    if (const auto result =
            check_volumes_detached(connection, open_volumes, /*includes_snapshots=*/false);
        !result) {
      causes += result.error().message + "; ";
      options.emplace_back("--detach");
    }
  }
  if (!rollback.accept_data_loss) {
    causes += "a rollback discards every write since the snapshot; ";
    if (std::ranges::any_of(
            targets, [](const VolumeSnapshot& target) { return target.volume->is_replica; })) {
      causes += "it makes a replica writable, which ends its replication; ";
    }
    options.emplace_back("--accept-data-loss");
  }
  if (options.empty()) return;
  throw GuardError(options, "{}to roll back anyway, add {}", causes, fmt::join(options, " and "));
}

// Returns the ID of the snapshot of the discarded contents.
Result<SnapshotId> request_closing(ClusterConnection& connection,
                                   std::span<const VolumeSnapshot> targets, bool allows_attached) {
  AdminRequest request = make_snapshot_request(AdminOperation::kBeginRollback, targets);
  request.detaches_clients = allows_attached;
  request.creation_time = read_wall_clock();
  return connection.send_request(request, kSnapshotCreationTimeout + kAdminTimeout)
      .map([](const AdminReply& reply) { return reply.first_id; });
}

// Returns the members of the snapshot of the discarded contents.
std::vector<VolumeSnapshot> require_discarded_snapshots(const ClusterMap& map,
                                                        std::span<const VolumeSnapshot> targets,
                                                        SnapshotId discarded_id) {
  const Snapshot* snapshot = map.find_snapshot(discarded_id);
  std::vector<VolumeSnapshot> discarded;
  for (const VolumeSnapshot& target : targets) {
    const Volume* volume = map.find_volume(target.volume->id);
    if (snapshot == nullptr || volume == nullptr ||
        snapshot->name != format_discarded_snapshot_name(volume->rollback_version)) {
      throw CommandError(ECANCELED, "another command has changed volume '{}' meanwhile",
                         target.volume->name);
    }
    discarded.push_back({volume, snapshot});
  }
  return discarded;
}

std::vector<CopyJob> plan_copies(ClusterConnection& connection,
                                 std::span<const VolumeSnapshot> targets,
                                 std::span<const VolumeSnapshot> discarded) {
  std::vector<RangeQuery> queries;
  std::vector<CopyJob> jobs;
  for (size_t index = 0; index < targets.size(); ++index) {
    const VolumeSnapshot& target = targets[index];
    const Volume& volume = *discarded[index].volume;
    const VolumeHandle handle{volume.id, discarded[index].get_size(), volume.rollback_version};
    queries.push_back({handle, target.get_size()});
    queries.back().handle.cut_version = discarded[index].get_cut_version();
    queries.back().handle.base_cut_version = target.get_cut_version();
    jobs.push_back({.source = handle, .target = handle});
    jobs.back().source.size = target.get_size();
    jobs.back().source.cut_version = target.get_cut_version();
  }
  require_success(SnapshotClient(connection.get_request_sender(), connection.get_store(), "")
                      .make_durable(discarded));
  auto ranges = require_success(list_marked_ranges(connection, queries));
  for (size_t index = 0; index < jobs.size(); ++index)
    jobs[index].ranges = std::move(ranges[index]);
  return jobs;
}

void delete_discarded_snapshots(ClusterConnection& connection,
                                std::span<const VolumeSnapshot> discarded) {
  AdminRequest deletion = make_snapshot_request(AdminOperation::kDeleteSnapshots, discarded);
  if (const auto reply = connection.send_request(deletion); !reply) {
    connection.report_warning(fmt::format("the snapshots '{}' of the discarded data remain: {}",
                                          discarded.front().snapshot->name, reply.error().message));
  }
}

// Like any I/O, it waits for as long as a slice is offline. With `handle_range` it is a dry run.
Result<void> copy_ranges(ClusterConnection& connection, SessionId session_id,
                         std::vector<CopyJob> jobs,
                         const RangeCopier::RangeHandler& handle_range = {}) {
  uint64_t total_bytes = 0;
  for (const CopyJob& job : jobs) {
    for (const ByteRange& range : job.ranges) total_bytes += range.length;
  }
  UringReactor& reactor = connection.get_reactor();
  Client client(reactor, connection.get_store(), make_client_identity(connection.get_config()),
                session_id);
  std::optional<Result<void>> outcome;
  RangeCopier copier(client, client, std::move(jobs),
                     [&](const Result<void>& result) { outcome = result; });
  copier.set_dry_run(handle_range);
  if (auto result = copier.start(); !result) return result;
  const auto timer = reactor.add_timer(kCopyProgressInterval, [&] {
    connection.report_progress(fmt::format("{} {} of {}", handle_range ? "checked" : "restored",
                                           format_size(copier.get_copied_bytes()),
                                           format_size(total_bytes)));
  });
  while (!outcome) reactor.run_once(kCopyProgressInterval);
  return *outcome;
}

// Reads all that `jobs` copy. Returns equivalent jobs whose trims come first, because they free the
// space for the writes.
Result<std::vector<CopyJob>> verify_copies(ClusterConnection& connection,
                                           std::vector<CopyJob> jobs) {
  const size_t count = jobs.size();
  std::vector<CopyJob> ordered_jobs(2 * count);
  for (size_t index = 0; index < count; ++index) {
    ordered_jobs[index].target = ordered_jobs[count + index].target = jobs[index].target;
    ordered_jobs[count + index].source = jobs[index].source;
  }
  const auto add_range = [&](size_t index, ByteRange range, bool is_hole) {
    ordered_jobs[is_hole ? index : count + index].ranges.push_back(range);
  };
  return run_in_session(connection, "volume-rollback",
                        [&](SessionId session_id) {
                          return copy_ranges(connection, session_id, std::move(jobs), add_range);
                        })
      .map([&] { return std::move(ordered_jobs); });
}

// `targets` belong to `previous_map`, which precedes the closing.
void restore_volumes(ClusterConnection& connection, const ClusterMap& previous_map,
                     std::span<const VolumeSnapshot> targets, SnapshotId discarded_id) {
  const MapPointer map = connection.get_map();
  const auto discarded = require_discarded_snapshots(*map, targets, discarded_id);
  AdminRequest reopening{.operation = AdminOperation::kFinishRollback,
                         .rollback_version = discarded.front().volume->rollback_version};
  bool were_servable = true;
  for (const VolumeSnapshot& target : targets) {
    reopening.names.push_back(target.volume->name);
    reopening.ids.push_back(target.volume->id);
    were_servable &=
        target.volume->rollback_version == 0 && !has_unaccepted_loss(previous_map, *target.volume);
  }
  auto jobs = verify_copies(connection, plan_copies(connection, targets, discarded));
  if (!jobs) {
    // Hosts must not get contents that are half written, or whose loss only the closing accepted.
    if (were_servable && connection.get_map()->newest_losses == previous_map.newest_losses) {
      connection.apply_change(reopening);
      delete_discarded_snapshots(connection, discarded);
    }
    throw CommandError(jobs.error().code, "{}; the rollback has changed no block",
                       jobs.error().message);
  }
  // The copy can then reuse their space.
  delete_discarded_snapshots(connection, discarded);
  require_success(run_in_session(connection, "volume-rollback", [&](SessionId session_id) {
    return copy_ranges(connection, session_id, *std::move(jobs));
  }));
  connection.apply_change(reopening);
}

// `map` precedes the rollback, so a client that it has cut off keeps its mark.
void handle_marks(ClusterConnection& connection, const ClusterMap& map,
                  std::span<const VolumeId> ids, bool detaches) {
  if (detaches) {
    MarkList marks = list_volume_marks(map, ids);
    std::erase_if(marks,
                  [&](const InterruptionMark& mark) { return is_snapshot_name(mark.export_name); });
    erase_marks(connection, marks);
  }
  const MapPointer current_map = connection.get_map();
  for (const auto& [id, attachment] : *current_map->attachments) {
    if (is_pinned(attachment) || attachment.cut_version != 0 ||
        std::ranges::count(ids, attachment.volume_id) == 0 || map.find_attachment(id) == nullptr) {
      continue;
    }
    connection.report_warning(fmt::format(
        "{} has a client of '{}' from before the rollback; before it attaches again, {}",
        get_client_name(*current_map, attachment), attachment.export_name,
        describe_detachment(*current_map, attachment)));
  }
}

}  // namespace

void roll_back_volumes(ClusterConnection& connection, const VolumeRollback& rollback) {
  connection.require_administrator();
  const MapPointer map = connection.apply_change({.operation = AdminOperation::kFetchMap});
  const std::vector<VolumeSnapshot> targets =
      require_success(get_named_snapshots(VolumeView(*map, ""), rollback.names));
  require_success(check_rollback_targets(*map, targets));
  // The flush may take long, so the check for clients follows it.
  if (rollback.accept_data_loss) {
    require_success(SnapshotClient(connection.get_request_sender(), connection.get_store(), "")
                        .make_durable(targets));
  }
  enforce_rollback_guards(connection, rollback, targets);
  std::vector<VolumeId> ids;
  ids.reserve(targets.size());
  for (const VolumeSnapshot& target : targets) ids.push_back(target.volume->id);
  try {
    restore_volumes(connection, *map, targets,
                    require_success(request_closing(connection, targets, rollback.detaches)));
  } catch (const CommandError& error) {
    const bool is_closed = std::ranges::any_of(ids, [map = connection.get_map()](VolumeId id) {
      return map->find_volume(id) != nullptr && map->find_volume(id)->is_rolling_back();
    });
    if (!is_closed) throw;
    throw CommandError(error.get_error_number(),
                       "{}; the volumes stay closed until a rollback of them succeeds",
                       error.what());
  }
  handle_marks(connection, *map, ids, rollback.detaches);
}

void reopen_volumes(ClusterConnection& connection, const VolumeRollback& rollback) {
  connection.require_administrator();
  const MapPointer map = connection.fetch_confirmed_map();
  AdminRequest request{.operation = AdminOperation::kFinishRollback,
                       .names = rollback.names,
                       .rollback_version = map->version};
  bool has_replica = false;
  for (const std::string& name : rollback.names) {
    const Volume& volume = require_volume(*map, name);
    has_replica |= volume.is_replica;
    if (volume.rollback_version != 0) request.ids.push_back(volume.id);
  }
  if (!rollback.accept_data_loss && !request.ids.empty()) {
    throw GuardError({"--accept-data-loss"},
                     "the volumes may have blocks from both before and after their snapshots; {}to "
                     "reopen them anyway, add --accept-data-loss",
                     has_replica ? "reopening a replica ends its replication, and 'symblock volume "
                                   "rollback' is the failover; "
                                 : "");
  }
  connection.apply_change(request);
}

void add_rollback_risks(const ClusterMap& map, RiskList& risks) {
  std::vector<std::string> names;
  for (const auto& [id, volume] : *map.volumes) {
    if (volume.is_rolling_back() && !volume.is_deleted()) names.push_back(volume.name);
  }
  if (names.empty()) return;
  risks.add_risk(Health::kDegraded,
                 fmt::format("Volumes are closed for a rollback: {}. If 'symblock volume rollback' "
                             "has ended, repeat it.",
                             format_name_list(names)));
}

}  // namespace symblock
