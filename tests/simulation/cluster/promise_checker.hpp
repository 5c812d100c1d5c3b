// Records what hosts send and get back, follows every map version, and checks the promises.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "history/history.hpp"
#include "simulation/cluster/environment.hpp"
#include "simulation/cluster/schedule_checker.hpp"

namespace symblock::simulation {

struct HostRequest : BlockRequest {
  ByteVector data;
  SessionId session_id = 0;
  MapVersion host_map_version = 0;   // At the invocation.
  bool may_be_denied = false;        // Whether the host may lack a grant for it.
  bool has_ended_writer = false;     // ECANCELED is a correct answer.
  bool is_part_of_rollback = false;  // It may use a volume that is closed.
  std::function<void(const HostRequest&)> callback;
  history::WriteId snapshot_id = 0;  // From begin_snapshot_creation, if it reads a snapshot.

  history::EventTime invocation_time = 0;
  MapVersion policy_version = 0;  // The oldest map version whose policy may apply to it.
  size_t history_index = 0;
  uint64_t initial_duplicate_count = 0;  // In the whole cluster, at the invocation.
  uint64_t initial_covered_count = 0;    // Likewise.
  bool is_complete = false;
  int error = 0;
};

// Whether requests to the block fail until an operator accepts a loss.
bool is_block_lost(const ClusterMap& map, VolumeId volume_id, uint64_t block_index);

class PromiseChecker {
 public:
  // Whether the storage that an incarnation of the named node used has been destroyed since.
  using DestructionQuery = std::function<bool(const std::string& name, uint64_t incarnation)>;

  PromiseChecker(Environment& environment, DestructionQuery is_storage_destroyed)
      : environment_(environment), is_storage_destroyed_(std::move(is_storage_destroyed)) {}

  // Takes every version, in order. Checks its invariants, and that each loss it declares is real.
  // Adds the losses that it accepts to the history.
  void add_map(const MapPointer& map);
  // Returns null unless `head` has been committed.
  [[nodiscard]] MapPointer find_map(MapHead head) const {
    const MapPointer map = head.version <= maps_.size() ? maps_.at(head.version - 1) : nullptr;
    return map != nullptr && map->get_head() == head ? map : nullptr;
  }
  // Returns null before the first version.
  [[nodiscard]] MapPointer get_map() const { return maps_.empty() ? nullptr : maps_.back(); }

  // Also generates a write's data.
  void begin_request(HostRequest& request);
  // Checks that `request.error` has a cause.
  void end_request(const HostRequest& request);
  // Returns the argument for end_session_close.
  size_t begin_session_close(SessionId session_id);
  void end_session_close(size_t history_index);
  // Either policy may apply in between. A volume has one change at a time, and one that fails has
  // no end.
  void begin_policy_change(VolumeId volume_id);
  void end_policy_change(VolumeId volume_id);
  void begin_volume_deletion(VolumeId volume_id) { deleted_volumes_.insert(volume_id); }
  // Returns the snapshot's ID in the history.
  history::WriteId begin_snapshot_creation();
  void end_snapshot_creation(history::WriteId snapshot_id);
  // Must precede the snapshot's clones, which add_map adds to the history.
  void record_snapshot_cut(history::WriteId snapshot_id, VolumeId volume_id,
                           MapVersion cut_version) {
    snapshot_ids_[{volume_id, cut_version}] = snapshot_id;
  }
  void begin_snapshot_deletion(VolumeId volume_id, MapVersion cut_version) {
    deleted_snapshots_.emplace(volume_id, cut_version);
  }
  // The rollback of the volume has copied its last block. The history counts that as a loss, after
  // which the first reads decide the contents.
  void record_restored_volume(VolumeId volume_id);
  // Whether a rollback kept users from opening the volume in that map version.
  [[nodiscard]] bool was_volume_closed(VolumeId volume_id, MapVersion version) const;
  // Returns the ID in the history of a snapshot that a schedule has taken.
  [[nodiscard]] history::WriteId get_scheduled_history_id(SnapshotId id) const {
    return scheduled_history_ids_.at(id);
  }
  ScheduleChecker& get_schedule_checker() { return schedule_checker_; }
  // For a script that removes stored data of the base slice of `key` without destroying a disk.
  void allow_pool_loss(RoutingKey key) { damaged_bases_.insert(get_map()->get_base_index(key)); }
  // For a script whose losses must not change the block, although it is in their range.
  void require_block_survival(const BlockAddress& address) { surviving_blocks_.insert(address); }
  // For a script that corrupts every copy of the block.
  void allow_block_damage(const BlockAddress& address) { damaged_blocks_.insert(address); }

  // Reports the first violation of linearizability, atomicity or exactly-once.
  void check_history();
  [[nodiscard]] const history::History& get_history() const { return history_; }
  // Also returns those of a clone's ancestors.
  [[nodiscard]] std::set<uint64_t> list_written_blocks(VolumeId volume_id) const;
  // Counts the flushes and FUA requests that have promised durability.
  [[nodiscard]] uint64_t get_durable_response_count() const { return durable_response_count_; }

 private:
  using Incarnations = std::set<std::pair<std::string, uint64_t>>;
  struct PolicyChange {
    MapVersion first_version = 0;
    history::EventTime invocation_time = 0;
  };

  [[nodiscard]] std::span<const MapPointer> get_maps_since(MapVersion version) const {
    return std::span(maps_).subspan(version - 1);
  }
  void record_accepted_loss(const ClusterMap& lost_map, const Volume& volume);
  void record_scheduled_snapshots(const ClusterMap& previous, const ClusterMap& map);
  void record_rollback_step(const Volume& volume, const Volume& successor);
  void record_discarded_blocks(VolumeId volume_id);
  [[nodiscard]] bool was_volume_lost(VolumeId volume_id, MapVersion first_version) const;
  [[nodiscard]] std::set<WritePolicy> list_policies(const HostRequest& request) const;
  void record_durability(const HostRequest& request);
  void check_removed_snapshots(const ClusterMap& previous, const ClusterMap& map);
  [[nodiscard]] bool is_snapshot_error_justified(const HostRequest& request) const;
  void record_clone(const Volume& clone);
  [[nodiscard]] bool has_unreadable_ancestor(const HostRequest& request) const;
  void check_cache_losses(const ClusterMap& map);
  void check_pool_losses(const ClusterMap& map);
  [[nodiscard]] size_t count_destroyed(const Incarnations& incarnations) const;
  [[nodiscard]] bool is_error_justified(const HostRequest& request) const;
  [[nodiscard]] bool was_volume_deleted(const HostRequest& request) const;
  [[nodiscard]] bool is_space_error_justified(const HostRequest& request) const;
  [[nodiscard]] history::EventTime get_last_cut_time(const HostRequest& request) const;
  [[nodiscard]] bool is_io_error_justified(const HostRequest& request) const;
  [[nodiscard]] bool is_range_lost(const ClusterMap& map, const HostRequest& request) const;
  [[nodiscard]] bool was_never_mirrored(const HostRequest& request) const;
  void record_unallocated_blocks(const HostRequest& request);

  Environment& environment_;
  DestructionQuery is_storage_destroyed_;
  std::vector<MapPointer> maps_;               // Version i is at index i - 1.
  std::vector<history::EventTime> map_times_;  // Of their commits.
  // By a slice's last key: its home and mirror when it last had both, unless it is clean since.
  std::map<RoutingKey, Incarnations> cache_holders_;
  // By base slice: the replicas that it has had since it last had two in sync.
  std::vector<Incarnations> pool_holders_;
  // By base index: the holders at the last merge, and how many destroyed ones justified a loss.
  std::map<size_t, std::pair<Incarnations, size_t>> merged_holders_;
  // The base slices in which a home has since loaded its state from a single replica.
  std::set<size_t> sole_replica_bases_;
  std::set<size_t> damaged_bases_;
  std::set<BlockAddress> damaged_blocks_;
  std::set<BlockAddress> surviving_blocks_;

  history::History history_;
  history::EventTime event_time_ = 0;
  history::WriteId last_write_id_ = 0;
  uint64_t durable_response_count_ = 0;
  std::map<VolumeId, PolicyChange> policy_changes_;
  std::set<SessionId> closed_sessions_;
  std::set<VolumeId> deleted_volumes_;
  std::set<std::pair<VolumeId, MapVersion>> deleted_snapshots_;
  std::map<std::pair<VolumeId, MapVersion>, history::WriteId> snapshot_ids_;
  std::map<VolumeId, std::vector<Ancestor>> clone_ancestors_;
  std::map<VolumeId, history::EventTime> acceptance_times_;  // Of the newest accepted loss.
  std::map<SnapshotId, history::WriteId> scheduled_history_ids_;
  std::map<VolumeId, MapVersion> restored_versions_;  // The Volume::rollback_version of each.
  ScheduleChecker schedule_checker_{environment_};
};

}  // namespace symblock::simulation
