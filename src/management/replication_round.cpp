#include "management/replication_round.hpp"

#include <absl/cleanup/cleanup.h>

#include "admin/open_volume_query.hpp"
#include "admin/snapshot_client.hpp"
#include "base/wall_clock.hpp"
#include "management/cluster_status.hpp"
#include "management/description.hpp"
#include "management/detachment_check.hpp"
#include "management/replica_copier.hpp"
#include "management/volume_allocation.hpp"
#include "management/volume_operations.hpp"
#include "map/affected_ranges.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {
namespace {

constexpr Duration kCutRequestTimeout = kSnapshotCreationTimeout + kAdminTimeout;

SnapshotClient create_snapshot_client(ClusterConnection& connection) {
  return {connection.get_request_sender(), connection.get_store(), ""};
}

void make_durable(ClusterConnection& connection, std::span<const VolumeSnapshot> snapshots) {
  require_success(create_snapshot_client(connection).make_durable(snapshots));
}

// Marks the blocks that have changed since `base` or, if that is null, those that are allocated.
RangeQuery make_query(const VolumeSnapshot& entry, const Snapshot* base, MapVersion open_version) {
  RangeQuery query{{.id = entry.volume->id,
                    .size = entry.get_size(),
                    .open_version = open_version,
                    .cut_version = entry.get_cut_version()}};
  if (base != nullptr) {
    query.handle.base_cut_version = base->cut_version;
    query.base_size = VolumeSnapshot{entry.volume, base}.get_size();
  }
  return query;
}

class ReplicationRound {
 public:
  ReplicationRound(ClusterConnection& source, ClusterConnection& target,
                   const ReplicationOptions& replication)
      : source_(source), target_(target), replication_(replication) {}

  Json run() {
    const Timestamp start_time = source_.get_reactor().get_time();
    update_plan();
    if (!plan_.warning.empty()) source_.report_warning(plan_.warning);
    require_detachment();
    hold_snapshots();
    if (prepare_replicas()) {
      update_plan();
      hold_snapshots();
    }
    require_unchanged_targets();
    copy_write_through_policies();
    try {
      write_replicas();
    } catch (const CommandError& error) {
      check_round_current();
      if (error.get_error_number() == EIO) check_inherited_losses(error);
      if (error.get_error_number() == ENOSPC) check_held_rollback_snapshots(error);
      throw;
    }
    commit_snapshot();
    send_hold({plan_.snapshot->id}, plan_.snapshot->creation_time);
    const uint64_t time = std::max(read_wall_clock(), plan_.snapshot->creation_time);
    const std::chrono::duration<double> duration = source_.get_reactor().get_time() - start_time;
    return {{"snapshot", plan_.snapshot->name},
            {"creation_time", format_wall_time(plan_.snapshot->creation_time)},
            {"lag_seconds", (time - plan_.snapshot->creation_time) / std::nano::den},
            {"volume_count", plan_.pairs.size()},
            {"copied_bytes", copied_bytes_},
            {"duration_seconds", duration.count()}};
  }

 private:
  void update_plan() {
    MapPointer target_map = fetch_current_map(target_, "target");
    plan_ =
        plan_replication(fetch_current_map(source_, "source"), std::move(target_map), replication_);
  }

  void require_detachment() {
    std::vector<const Volume*> volumes;
    for (const VolumePair& pair : plan_.pairs) {
      if (pair.target != nullptr && !pair.target->is_replica) volumes.push_back(pair.target);
    }
    if (volumes.empty() || replication_.detaches) return;
    if (const auto result = check_volumes_detached(target_, volumes, /*includes_snapshots=*/false);
        !result) {
      throw GuardError({"--detach"}, "in the target, {}; to overwrite it anyway, add --detach",
                       result.error().message);
    }
  }

  // A temporary snapshot shows the changes without failing the handles of the volumes' hosts.
  void require_unchanged_targets() {
    if (replication_.accept_data_loss) return;
    std::vector<const VolumePair*> pairs;
    std::vector<std::string> names;
    for (const VolumePair& pair : plan_.pairs) {
      if (pair.target == nullptr || pair.target->is_replica) continue;
      pairs.push_back(&pair);
      names.push_back(
          fmt::format("{}@switch-check-{}", pair.target->name, plan_.target_map->version));
    }
    if (pairs.empty()) return;
    SnapshotClient client = create_snapshot_client(target_);
    const absl::Cleanup delete_snapshots = [&] {
      std::ignore = client.delete_snapshots(names, /*allows_attached=*/true);
    };
    require_success(client.create_snapshots(names, /*awaits_durability=*/true));
    const MapPointer map = target_.get_map();
    const auto snapshots = require_success(get_named_snapshots(VolumeView(*map, ""), names));
    std::vector<RangeQuery> queries;
    for (size_t index = 0; index < pairs.size(); ++index) {
      if (snapshots[index].volume->id != pairs[index]->target->id) {
        throw CommandError(ECANCELED, "target volume '{}' was replaced meanwhile",
                           pairs[index]->target->name);
      }
      queries.push_back(make_query(snapshots[index], pairs[index]->target_base, map->version));
    }
    const auto changes = require_success(list_marked_ranges(target_, queries, 1));
    std::vector<std::string> changed_names;
    for (size_t index = 0; index < pairs.size(); ++index) {
      if (!changes[index].empty()) changed_names.push_back(pairs[index]->target->name);
    }
    if (changed_names.empty()) return;
    throw GuardError({"--accept-data-loss"},
                     "these target volumes have writes that their sources lack: {}; remove them "
                     "from the schedule or, to overwrite them anyway, add --accept-data-loss",
                     format_name_list(changed_names));
  }

  void send_hold(const std::set<SnapshotId>& ids, uint64_t replicated_time) {
    source_.apply_change(
        {.operation = AdminOperation::kHoldReplicatedSnapshots,
         .name = replication_.schedule_name,
         .ids = {ids.begin(), ids.end()},
         .creation_time = read_wall_clock(),
         .replication = {.target_cluster_id = plan_.target_map->settings.cluster_id,
                         .replicated_time = replicated_time}});
  }

  // This releases the earlier bases, so the new ones must first be safe from a loss of caches.
  void hold_snapshots() {
    std::set<SnapshotId> ids{plan_.snapshot->id};
    std::vector<VolumeSnapshot> target_bases;
    for (const VolumePair& pair : plan_.pairs) {
      if (pair.source_base == nullptr) continue;
      ids.insert(pair.source_base->id);
      target_bases.push_back({pair.target, pair.target_base});
    }
    make_durable(target_, target_bases);
    send_hold(ids, 0);
  }

  // Creates the missing replicas, and gives each its source's name. Returns false without a change.
  bool prepare_replicas() {
    std::vector<const VolumePair*> renamed_pairs;
    AdminRequest creation{.operation = AdminOperation::kCreateReplicas};
    for (const VolumePair& pair : plan_.pairs) {
      if (pair.target != nullptr) {
        if (pair.target->name != pair.source->name) renamed_pairs.push_back(&pair);
        continue;
      }
      creation.names.push_back(pair.source->name);
      // The target may have no batteries.
      const bool is_write_through = pair.source->policy == WritePolicy::kWriteThrough;
      creation.replication.replicas.push_back(
          {.size = VolumeSnapshot{pair.source, plan_.snapshot}.get_size(),
           .origin = get_volume_origin(*plan_.source_map, *pair.source),
           .policy = is_write_through ? WritePolicy::kWriteThrough : WritePolicy::kWriteBack});
    }
    rename_replicas(renamed_pairs);
    if (!creation.names.empty()) apply_naming_change(target_, creation);
    return !renamed_pairs.empty() || !creation.names.empty();
  }

  void rename_replicas(std::vector<const VolumePair*> pairs) {
    while (!pairs.empty()) {
      const MapPointer map = target_.get_map();
      const auto pair = std::ranges::find_if(pairs, [&](const VolumePair* entry) {
        return map->find_volume(entry->source->name) == nullptr;
      });
      if (pair == pairs.end()) {
        throw CommandError(EEXIST,
                           "target volume '{0}' must be renamed to '{1}', like its source; rename "
                           "'{1}' in the target to an unused name",
                           pairs.front()->target->name, pairs.front()->source->name);
      }
      apply_naming_change(target_, {.operation = AdminOperation::kRenameVolume,
                                    .name = (*pair)->target->name,
                                    .new_name = (*pair)->source->name,
                                    .names = {(*pair)->target->name},
                                    .ids = {(*pair)->target->id}});
      pairs.erase(pair);
    }
  }

  // A replica never becomes less durable, because the target's operator may have chosen its policy.
  void copy_write_through_policies() {
    AdminRequest request{.operation = AdminOperation::kSetVolumePolicy,
                         .policy = WritePolicy::kWriteThrough};
    for (const VolumePair& pair : plan_.pairs) {
      if (pair.target != nullptr && pair.source->policy == request.policy &&
          pair.target->policy != request.policy) {
        request.names.push_back(pair.target->name);
        request.ids.push_back(pair.target->id);
      }
    }
    if (!request.ids.empty()) require_success(target_.send_request(request, kCutRequestTimeout));
  }

  void write_replicas() {
    std::vector<VolumeSnapshot> sources;
    for (const VolumePair& pair : plan_.pairs) {
      if (pair.target == nullptr) {
        throw CommandError(ECANCELED, "volume '{}' was added meanwhile", pair.source->name);
      }
      if (plan_.needs_copy(pair)) sources.push_back({pair.source, plan_.snapshot});
      if (plan_.needs_copy(pair) || !pair.target->is_replica) written_pairs_.push_back(pair);
    }
    if (written_pairs_.empty()) return;
    make_durable(source_, sources);
    require_success(run_in_session(source_, "replicate", [&](SessionId source_session_id) {
      return run_in_session(target_, "replicate", [&](SessionId target_session_id) {
        ReplicaCopier copier(source_, source_session_id, target_, target_session_id);
        begin_round();
        keep_overwritten_data();
        copied_bytes_ = copier.copy_changes(list_copies(), [this] { delete_present_snapshots(); });
        if (sources.size() != written_pairs_.size()) delete_present_snapshots();
        if (!sources.empty()) snapshot_replicas();
        return Result<void>();
      });
    }));
  }

  void begin_round() {
    AdminRequest request{.operation = AdminOperation::kBeginReplication,
                         .accept_data_loss = replication_.accept_data_loss || replication_.switches,
                         .detaches_clients = replication_.detaches,
                         .creation_time = read_wall_clock(),
                         .replication = {.version = plan_.target_map->version}};
    for (const VolumePair& pair : written_pairs_) {
      request.names.push_back(pair.target->name);
      request.replication.replicas.push_back(
          {.id = pair.target->id,
           .cut_version = VolumeSnapshot{pair.target, pair.target_base}.get_cut_version(),
           .size = std::max(pair.target->size,
                            VolumeSnapshot{pair.source, plan_.snapshot}.get_size())});
    }
    const SnapshotId id =
        require_success(target_.send_request(request, kCutRequestTimeout)).first_id;
    round_map_ = target_.get_map();
    const Snapshot* snapshot = round_map_->find_snapshot(id);
    for (const VolumePair& pair : written_pairs_) {
      const Volume* volume = round_map_->find_live_volume(pair.target->id);
      if (snapshot == nullptr || volume == nullptr || !has_snapshot_volume(*snapshot, volume->id) ||
          snapshot->name != format_discarded_snapshot_name(volume->rollback_version)) {
        throw CommandError(ECANCELED, "another command has changed target volume '{}' meanwhile",
                           pair.target->name);
      }
      // The plan predates the losses that the round has accepted.
      if (pair.target_base != nullptr &&
          has_pool_loss_since(*round_map_, *volume, pair.target_base->cut_version)) {
        throw CommandError(EIO, "the target's pool has lost data of volume '{}'", volume->name);
      }
      present_snapshots_.push_back({volume, snapshot});
    }
    round_version_ = present_snapshots_.front().volume->rollback_version;
    make_durable(target_, present_snapshots_);
  }

  // The snapshot of a volume that has just become a replica stays held, unless it equals the base.
  void keep_overwritten_data() {
    std::vector<VolumeSnapshot> snapshots;
    std::vector<RangeQuery> queries;
    for (size_t index = 0; index < written_pairs_.size(); ++index) {
      const VolumePair& pair = written_pairs_[index];
      if (pair.target->is_replica) continue;
      snapshots.push_back(present_snapshots_[index]);
      queries.push_back(make_query(snapshots.back(), pair.target_base, round_version_));
    }
    if (snapshots.empty()) return;
    const auto changes = list_marked_ranges(target_, queries, 1);
    std::vector<std::string> kept_names;
    std::vector<std::string> released_names;
    for (size_t index = 0; index < snapshots.size(); ++index) {
      const bool is_kept = !changes || !(*changes)[index].empty();
      (is_kept ? kept_names : released_names).push_back(snapshots[index].get_name());
      if (is_kept) kept_ids_.insert(snapshots[index].volume->id);
    }
    SnapshotClient client = create_snapshot_client(target_);
    if (!released_names.empty()) require_success(client.set_snapshots_held(released_names, false));
    if (kept_names.empty()) return;
    // Controllers of release 0.4.0 have not held them.
    require_success(client.set_snapshots_held(kept_names, true));
    target_.report_warning(fmt::format(
        "the target keeps the overwritten data in {}; to free its space, run 'symblock snapshot "
        "release' and 'symblock snapshot delete' there",
        format_name_list(kept_names)));
  }

  [[nodiscard]] std::vector<ReplicaCopy> list_copies() const {
    std::map<VolumeId, std::set<uint64_t>> damaged_offsets;
    for (const NodeMetrics& node : require_success(fetch_status(target_)).metrics) {
      for (const BlockAddress& extent : node.damaged_extents) {
        damaged_offsets[extent.volume_id].insert(extent.block_index * kBlockSize);
      }
    }
    std::vector<ReplicaCopy> copies;
    for (size_t index = 0; index < written_pairs_.size(); ++index) {
      const VolumePair& pair = written_pairs_[index];
      if (!plan_.needs_copy(pair)) continue;
      ReplicaCopy copy{
          pair.source->name,
          make_query({pair.source, plan_.snapshot}, pair.source_base, plan_.source_map->version),
          make_query(present_snapshots_[index], pair.target_base, round_version_),
          damaged_offsets[pair.target->id]};
      // A former source's own snapshot may still inherit blocks that it has sent as zeros.
      if (pair.target_base != nullptr && !pair.target_base->is_replicated &&
          has_inherited_loss(*round_map_, *pair.target)) {
        for (uint64_t offset = 0; offset < pair.target->size; offset += kExtentSize) {
          if (is_inherited_extent_lost(*round_map_, *pair.target, offset))
            copy.damaged_offsets.insert(offset);
        }
      }
      if (zeroes_lost_data(pair) && has_inherited_loss(*plan_.source_map, *pair.source)) {
        copy.is_extent_lost = [this, source = pair.source](uint64_t offset) {
          return is_inherited_extent_lost(*plan_.source_map, *source, offset);
        };
      }
      copies.push_back(std::move(copy));
    }
    return copies;
  }

  [[nodiscard]] bool zeroes_lost_data(const VolumePair& pair) const {
    return replication_.zeroes_lost_data && replication_.applies_to(*pair.source);
  }

  // Adds the remedy to `error` if a clone's lost parent may have caused it.
  void check_inherited_losses(const CommandError& error) const {
    for (const VolumePair& pair : written_pairs_) {
      if (zeroes_lost_data(pair) || !has_inherited_loss(*plan_.source_map, *pair.source)) continue;
      throw CommandError(EIO,
                         "{}; source volume '{}' (ID {}) may inherit blocks that the pool has "
                         "lost, which --once --zero-lost-data sends as zeros",
                         error.what(), pair.source->name, pair.source->id);
    }
  }

  // Adds the remedy to `error` if this or an earlier round has kept overwritten data in the target.
  void check_held_rollback_snapshots(const CommandError& error) const {
    const MapPointer map = target_.get_map();
    std::vector<std::string> names;
    for (const VolumePair& pair : written_pairs_) {
      for (const SnapshotCut& cut : map->get_cuts(pair.target->id)) {
        const VolumeSnapshot entry = find_snapshot(*map, pair.target->id, cut.cut_version);
        if (entry.snapshot != nullptr && entry.is_held() &&
            entry.snapshot->name.starts_with("rollback-")) {
          names.push_back(entry.get_name());
        }
      }
    }
    if (names.empty()) return;
    throw CommandError(
        ENOSPC,
        "{}; the target holds overwritten data in {}, whose space 'symblock snapshot "
        "release' and 'symblock snapshot delete' free there",
        error.what(), format_name_list(names));
  }

  // The copy can then reuse the space of an interrupted round. Later rounds also delete them.
  void delete_present_snapshots() {
    std::erase_if(present_snapshots_, [this](const VolumeSnapshot& entry) {
      return kept_ids_.contains(entry.volume->id);
    });
    if (present_snapshots_.empty()) return;
    const auto reply = target_.send_request(make_snapshot_request(
        AdminOperation::kDeleteSnapshots, std::exchange(present_snapshots_, {})));
    if (!reply) {
      target_.report_warning("a temporary snapshot of the target remains: " +
                             reply.error().message);
    }
  }

  void snapshot_replicas() {
    const MapPointer source_map = fetch_current_map(source_, "source");
    AdminRequest request{.operation = AdminOperation::kSnapshotReplicas,
                         .name = plan_.snapshot->name,
                         .creation_time = plan_.snapshot->creation_time,
                         .replication = {.version = round_version_}};
    for (const VolumePair& pair : written_pairs_) {
      if (!plan_.needs_copy(pair)) continue;
      const Volume* volume = source_map->find_volume(pair.source->id);
      const MapVersion oldest_cut_version =
          (pair.source_base != nullptr ? pair.source_base : plan_.snapshot)->cut_version;
      if (volume == nullptr || has_pool_loss_since(*source_map, *volume, oldest_cut_version)) {
        throw CommandError(EIO, "source volume '{}' has lost data or was purged during the copy",
                           pair.source->name);
      }
      request.names.push_back(pair.target->name);
      request.replication.replicas.push_back({.id = pair.target->id});
    }
    snapshot_id_ = require_success(target_.send_request(request, kCutRequestTimeout)).first_id;
  }

  void commit_snapshot() {
    const MapPointer map = target_.get_map();
    AdminRequest request{.operation = AdminOperation::kCommitReplication,
                         .count = std::min(plan_.schedule->keep_count, kMaxReplicaKeepCount)};
    std::vector<VolumeSnapshot> snapshots;
    bool is_committed = true;
    for (const VolumePair& pair : plan_.pairs) {
      const VolumeSnapshot entry{
          map->find_live_volume(pair.target->id),
          map->find_snapshot(plan_.needs_copy(pair) ? snapshot_id_ : pair.target_base->id)};
      if (entry.volume == nullptr || entry.snapshot == nullptr) {
        throw CommandError(ECANCELED, "the target's snapshot '{}@{}' was deleted meanwhile",
                           pair.target->name, plan_.snapshot->name);
      }
      snapshots.push_back(entry);
      is_committed &= entry.volume->rollback_cut_version == entry.get_cut_version();
      request.replication.replicas.push_back({entry.volume->id, entry.get_cut_version()});
    }
    if (is_committed) return;
    make_durable(target_, snapshots);
    OpenVolumeList open_volumes;
    const Result<void> completeness = wait_for_detachment([&] {
      open_volumes = fetch_open_volumes(target_.get_request_sender());
      return open_volumes.completeness;
    });
    // Any snapshot may then be open, so a later round applies the retention.
    if (!completeness) request.count = kMaxReplicaKeepCount;
    for (const HostOpenVolume& entry : open_volumes.entries) {
      const VolumeId id = entry.open_volume.volume_id;
      if (id != get_base_volume_id(id)) request.ids.push_back(id);
    }
    target_.apply_change(request);
  }

  // The requests of a round that was stopped fail with EIO, which does not name the cause.
  void check_round_current() {
    if (round_version_ == 0 || !target_.send_request({.operation = AdminOperation::kFetchMap})) {
      return;
    }
    const MapPointer map = target_.get_map();
    for (const VolumePair& pair : written_pairs_) {
      const Volume* volume = map->find_live_volume(pair.target->id);
      if (volume == nullptr || volume->rollback_version == round_version_) continue;
      if (volume->is_replica) throw SupersededError(*volume);
      throw CommandError(ECANCELED, "the target has failed over to volume '{}'", volume->name);
    }
  }

  ClusterConnection& source_;
  ClusterConnection& target_;
  const ReplicationOptions& replication_;
  ReplicationPlan plan_;
  std::vector<VolumePair> written_pairs_;  // Those that need a copy, or become replicas.
  MapPointer round_map_;
  MapVersion round_version_ = 0;
  std::vector<VolumeSnapshot> present_snapshots_;  // In round_map_, for each of written_pairs_.
  std::set<VolumeId> kept_ids_;  // The volumes whose member of present_snapshots_ stays.
  SnapshotId snapshot_id_ = 0;   // In the target.
  uint64_t copied_bytes_ = 0;
};

}  // namespace

MapPointer fetch_current_map(ClusterConnection& connection, std::string_view side) {
  const Result<AdminReply> reply =
      connection.send_request({.operation = AdminOperation::kFetchMap});
  if (reply) return connection.get_map();
  throw CommandError(reply.error().code, "the {}: {}", side, reply.error().message);
}

Json run_replication_round(ClusterConnection& source, ClusterConnection& target,
                           const ReplicationOptions& replication) {
  return ReplicationRound(source, target, replication).run();
}

}  // namespace symblock
