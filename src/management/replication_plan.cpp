#include "management/replication_plan.hpp"

#include <fmt/format.h>

#include <map>

#include "management/command_error.hpp"
#include "management/description.hpp"
#include "map/schedule_transitions.hpp"
#include "map/snapshot_table.hpp"
#include "map/volume_replication.hpp"

namespace symblock {
namespace {

// The closed snapshots of each volume, newest first.
using SnapshotLists = std::map<VolumeId, std::vector<const Snapshot*>>;

SnapshotLists list_closed_snapshots(const ClusterMap& map) {
  SnapshotLists lists;
  for (const Snapshot& snapshot : std::views::values(*map.snapshots)) {
    if (!is_closed(snapshot)) continue;
    for (const VolumeId id : snapshot.volume_ids) lists[id].push_back(&snapshot);
  }
  for (auto& list : std::views::values(lists)) {
    std::ranges::sort(list, std::greater(), &Snapshot::cut_version);
  }
  return lists;
}

// For snapshots of volumes with one origin. Only replication copies a time in nanoseconds.
bool are_copies(const Snapshot& first, const Snapshot& second) {
  return (first.is_replicated || second.is_replicated) &&
         first.creation_time == second.creation_time && first.name == second.name;
}

// A target volume that may have data which its source lacks.
struct Divergence {
  const VolumePair* pair = nullptr;
  std::string conflict;  // Why it may have other writes, or empty.
  bool has_source_loss = false;
  const Snapshot* common_snapshot = nullptr;  // The source's newest that both have, or null.
};

class ReplicationPlanner {
 public:
  ReplicationPlanner(ReplicationPlan& plan, const ReplicationOptions& replication)
      : plan_(plan),
        replication_(replication),
        source_map_(*plan.source_map),
        target_map_(*plan.target_map),
        source_snapshots_(list_closed_snapshots(source_map_)),
        target_snapshots_(list_closed_snapshots(target_map_)) {}

  void complete_plan() {
    plan_.schedule = &require_schedule(source_map_, replication_.schedule_name);
    pair_volumes();
    check_other_schedules();
    for (VolumePair& pair : plan_.pairs) {
      if (pair.target != nullptr) choose_base(pair);
    }
    for (const Divergence& divergence : divergences_) enforce_guards(divergence);
    choose_snapshot();
    for (const VolumePair& pair : plan_.pairs) {
      if (plan_.needs_copy(pair)) {
        check_copy(pair);
      } else {
        check_base_current(pair);
      }
    }
  }

 private:
  void pair_volumes() {
    std::multimap<VolumeOrigin, const Volume*> targets;
    for (const Volume& volume : std::views::values(*target_map_.volumes)) {
      if (!volume.is_deleted()) targets.emplace(get_volume_origin(target_map_, volume), &volume);
    }
    std::map<VolumeOrigin, const Volume*> sources;
    for (const VolumeId id : plan_.schedule->volume_ids) {
      const Volume* source = source_map_.find_live_volume(id);
      if (source == nullptr) continue;
      if (source->is_replica) {
        throw CommandError(EPERM,
                           "source volume '{}' is itself a replica; replicate in the other "
                           "direction, or fail over to it first",
                           source->name);
      }
      const VolumeOrigin origin = get_volume_origin(source_map_, *source);
      const auto [first, end] = targets.equal_range(origin);
      if (const auto [other, is_new] = sources.emplace(origin, source); !is_new) {
        throw CommandError(EEXIST,
                           "source volumes '{}' and '{}' are copies of one volume; remove one from "
                           "the schedule",
                           other->second->name, source->name);
      }
      if (std::distance(first, end) > 1) {
        throw CommandError(EEXIST,
                           "target volumes '{}' and '{}' are both copies of '{}'; delete one",
                           first->second->name, std::next(first)->second->name, source->name);
      }
      plan_.pairs.push_back({source, first != end ? first->second : nullptr});
    }
    if (plan_.pairs.empty()) {
      throw CommandError(EAGAIN, "schedule '{}' has no volume", plan_.schedule->name);
    }
    for (const std::string& name : replication_.volume_names) {
      const auto get_name = [](const VolumePair& pair) { return pair.source->name; };
      if (std::ranges::count(plan_.pairs, name, get_name) != 0) continue;
      throw CommandError(ENOENT, "schedule '{}' has no volume {:?}", plan_.schedule->name, name);
    }
    for (const VolumePair& pair : plan_.pairs) {
      const Volume* owner = target_map_.find_volume(pair.source->name);
      if (owner == nullptr || sources.contains(get_volume_origin(target_map_, *owner))) continue;
      throw CommandError(EEXIST,
                         "target volume '{}' is not a copy of the source's present volume of that "
                         "name; rename or delete it",
                         owner->name);
    }
  }

  // Their rounds would stop each other, and mix their groups.
  void check_other_schedules() const {
    for (const Schedule& other : std::views::values(*source_map_.schedules)) {
      if (&other == plan_.schedule ||
          std::ranges::count(other.replication_holds, target_map_.settings.cluster_id,
                             &ReplicationHold::target_cluster_id) == 0) {
        continue;
      }
      for (const VolumePair& pair : plan_.pairs) {
        if (!std::ranges::binary_search(other.volume_ids, pair.source->id)) continue;
        throw CommandError(EEXIST, "schedule '{}' already replicates volume '{}' to this target",
                           other.name, pair.source->name);
      }
    }
  }

  // Volumes that share their last common snapshot have diverged in one event, such as a failover.
  // An option without names confirms only one event.
  [[nodiscard]] bool is_selected(const Divergence& divergence) const {
    if (!replication_.volume_names.empty())
      return replication_.applies_to(*divergence.pair->source);
    return std::ranges::all_of(divergences_, [&](const Divergence& other) {
      return other.common_snapshot == divergence.common_snapshot;
    });
  }

  [[nodiscard]] std::string describe_divergences() const {
    std::map<std::string, std::vector<std::string>> names_by_snapshot;
    for (const Divergence& divergence : divergences_) {
      const Snapshot* snapshot = divergence.common_snapshot;
      names_by_snapshot[snapshot != nullptr ? fmt::format("since '{}'", snapshot->name)
                                            : "without a common snapshot"]
          .push_back(divergence.pair->source->name);
    }
    std::vector<std::string> groups;
    groups.reserve(names_by_snapshot.size());
    for (const auto& [text, names] : names_by_snapshot) {
      groups.push_back(fmt::format("{} {}", format_name_list(names), text));
    }
    return fmt::to_string(fmt::join(groups, "; "));
  }

  // Each guard needs its own option, and one refusal names all that are missing.
  void enforce_guards(const Divergence& divergence) const {
    const VolumePair& pair = *divergence.pair;
    const std::string& conflict = divergence.conflict;
    std::vector<std::string> causes;
    std::vector<std::string> options;
    // The round checks that such a volume is unchanged.
    const bool is_switched =
        replication_.switches && !pair.target->is_replica && pair.target_base != nullptr;
    if (!conflict.empty()) {
      causes.push_back(conflict);
      if (!replication_.accept_data_loss && !is_switched)
        options.emplace_back("--accept-data-loss");
    }
    if (divergence.has_source_loss) {
      causes.emplace_back("may have data that the source's pool has lost");
      if (!replication_.zeroes_lost_data) options.emplace_back("--zero-lost-data");
    }
    const bool needs_name = !is_selected(divergence);
    if (needs_name) options.emplace_back("--volume");
    if (!options.empty()) {
      const std::string subject =
          divergences_.size() == 1
              ? ""
              : fmt::format(
                    "these target volumes may differ from their sources: {}. Remove those "
                    "that must stay as they are from the schedule: ",
                    describe_divergences());
      throw GuardError(options,
                       "{}target volume '{}' {}; {}to overwrite it anyway, add --once {}{}",
                       subject, pair.target->name, fmt::join(causes, ", and "),
                       divergence.has_source_loss ? "fail over to it or, " : "",
                       fmt::join(options, " "), needs_name ? " " + pair.source->name : "");
    }
    // The option applies to the names that the operator knows from the schedule. A source that was
    // restored from an older copy reuses volume IDs, so the two volumes may be unrelated.
    if (conflict.empty() || pair.target->name == pair.source->name) return;
    throw CommandError(EEXIST,
                       "target volume '{0}' has the origin of source volume '{1}', but {2}; to "
                       "overwrite it anyway, rename it to '{1}'",
                       pair.target->name, pair.source->name, conflict);
  }

  void choose_base(VolumePair& pair) {
    const Volume& target = *pair.target;
    std::string conflict =
        target.is_replica ? "" : "is not a replica, so hosts may have written it";
    const auto& sources = source_snapshots_[pair.source->id];
    const Snapshot* source_base = nullptr;
    const Snapshot* target_base = nullptr;
    for (const Snapshot* candidate : target_snapshots_[target.id]) {
      const auto source = std::ranges::find_if(
          sources, [&](const Snapshot* snapshot) { return are_copies(*snapshot, *candidate); });
      if (source != sources.end()) {
        source_base = *source;
        target_base = candidate;
        break;
      }
      if (target.is_replica && candidate->cut_version == target.rollback_cut_version) {
        conflict = fmt::format("has the snapshot '{}', which the source lacks", candidate->name);
      }
    }
    // Without a common snapshot, any loss may be newer than the target's data.
    const bool has_source_loss =
        (source_base != nullptr || !conflict.empty()) &&
        has_pool_loss_since(source_map_, *pair.source,
                            source_base != nullptr ? source_base->cut_version : 1);
    if (!conflict.empty() || has_source_loss) {
      divergences_.push_back({&pair, conflict, has_source_loss, source_base});
    }
    // A diff does not list the blocks that a pool has lost.
    if (source_base != nullptr && !has_source_loss &&
        !has_pool_loss_since(target_map_, target, target_base->cut_version)) {
      pair.source_base = source_base;
      pair.target_base = target_base;
    }
  }

  [[nodiscard]] const Volume* find_missing_volume(const Snapshot& snapshot) const {
    for (const VolumePair& pair : plan_.pairs) {
      if (!has_snapshot_volume(snapshot, pair.source->id)) return pair.source;
    }
    return nullptr;
  }

  // A former source has such snapshots if both clusters have run a schedule of one name.
  [[nodiscard]] const Volume* find_name_collision(const Snapshot& snapshot) {
    const auto is_colliding = [&](const Snapshot* other) {
      return !other->is_replicated && other->name == snapshot.name && !are_copies(*other, snapshot);
    };
    for (const VolumePair& pair : plan_.pairs) {
      if (pair.target != nullptr &&
          std::ranges::any_of(target_snapshots_[pair.target->id], is_colliding)) {
        return pair.target;
      }
    }
    return nullptr;
  }

  // Takes the newest group with all volumes, but none that is older than the target's.
  void choose_snapshot() {
    const std::string& name = replication_.snapshot_name;
    const Snapshot* newest_base = nullptr;
    for (const VolumePair& pair : plan_.pairs) {
      if (pair.source_base != nullptr &&
          (newest_base == nullptr || pair.source_base->cut_version > newest_base->cut_version)) {
        newest_base = pair.source_base;
      }
    }
    for (const Snapshot* snapshot : source_snapshots_[plan_.pairs.front().source->id]) {
      if (newest_base != nullptr && snapshot->cut_version < newest_base->cut_version) break;
      const bool is_candidate =
          name.empty() ? snapshot->schedule_id == plan_.schedule->id || snapshot == newest_base
                       : snapshot->name == name;
      if (!is_candidate || find_missing_volume(*snapshot) != nullptr) continue;
      const Volume* owner = name.empty() ? find_name_collision(*snapshot) : nullptr;
      if (owner == nullptr) {
        plan_.snapshot = snapshot;
        break;
      }
      if (!plan_.warning.empty()) continue;
      plan_.warning = fmt::format(
          "target volume '{}' has another snapshot named '{}', so that one is not replicated",
          owner->name, snapshot->name);
    }
    if (!name.empty()) {
      if (plan_.snapshot != nullptr) return;
      throw CommandError(ENOENT,
                         "the source has no snapshot {:?} that has all volumes of schedule '{}' at "
                         "one instant, and is not older than the target's",
                         name, plan_.schedule->name);
    }
    const Snapshot* newest = find_newest_snapshot(source_map_, *plan_.schedule);
    if (const Volume* missing = newest != nullptr ? find_missing_volume(*newest) : nullptr) {
      plan_.warning = fmt::format("snapshot '{}' lacks volume '{}', so it is not replicated",
                                  newest->name, missing->name);
    }
    if (plan_.snapshot != nullptr) return;
    throw CommandError(EAGAIN, "schedule '{}' has no new snapshot of all its volumes{}{}",
                       plan_.schedule->name, plan_.warning.empty() ? "" : ": ", plan_.warning);
  }

  // A replica's snapshot for a failover never moves to an older one.
  void check_base_current(const VolumePair& pair) const {
    const Volume& target = *pair.target;
    if (!target.is_replica || pair.target_base->cut_version >= target.rollback_cut_version) return;
    throw CommandError(EAGAIN,
                       "target volume '{}' already has the snapshot '{}', and a newer one; send a "
                       "new snapshot",
                       target.name, plan_.snapshot->name);
  }

  void check_copy(const VolumePair& pair) {
    const VolumeSnapshot source{pair.source, plan_.snapshot};
    if (has_pool_loss_since(source_map_, *pair.source, source.get_cut_version())) {
      throw CommandError(EIO, "the source's pool has lost data of snapshot '{}'",
                         source.get_name());
    }
    if (pair.target == nullptr) return;
    if (pair.target->size > source.get_size()) {
      throw CommandError(EAGAIN,
                         "target volume '{}' has {} bytes, and snapshot '{}' only {}; resize the "
                         "source volume, and wait for its next snapshot",
                         pair.target->name, pair.target->size, source.get_name(),
                         source.get_size());
    }
    for (const Snapshot* snapshot : target_snapshots_[pair.target->id]) {
      if (snapshot->name != plan_.snapshot->name) continue;
      throw CommandError(EAGAIN,
                         "the target's snapshot '{}@{}' is not an intact copy of the source's; "
                         "delete it, or wait for the next snapshot",
                         pair.target->name, snapshot->name);
    }
  }

  ReplicationPlan& plan_;
  const ReplicationOptions& replication_;
  const ClusterMap& source_map_;
  const ClusterMap& target_map_;
  SnapshotLists source_snapshots_;
  SnapshotLists target_snapshots_;
  std::vector<Divergence> divergences_;
};

}  // namespace

const Snapshot* find_newest_snapshot(const ClusterMap& map, const Schedule& schedule) {
  const Snapshot* newest = nullptr;
  for (const Snapshot& snapshot : std::views::values(*map.snapshots)) {
    if (snapshot.schedule_id == schedule.id && is_closed(snapshot)) newest = &snapshot;
  }
  return newest;
}

const Schedule& require_schedule(const ClusterMap& map, const std::string& name) {
  return *map.schedules->find_value(require_success(get_schedule(map, name)).id);
}

ReplicationPlan plan_replication(MapPointer source_map, MapPointer target_map,
                                 const ReplicationOptions& replication) {
  ReplicationPlan plan{.source_map = std::move(source_map), .target_map = std::move(target_map)};
  ReplicationPlanner(plan, replication).complete_plan();
  return plan;
}

}  // namespace symblock
