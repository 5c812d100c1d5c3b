#include "simulation/cluster/promise_checker.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "base/test_hooks.hpp"
#include "history/checker.hpp"
#include "map/data_loss.hpp"
#include "map/interim_homes.hpp"
#include "map/map_check.hpp"
#include "map/map_health.hpp"
#include "map/pool_placement.hpp"
#include "map/snapshot_names.hpp"
#include "map/snapshot_table.hpp"

namespace symblock::simulation {
namespace {

using history::OperationKind;
using history::Outcome;
using history::RecordedOperation;

auto get_touched_blocks(uint64_t offset, uint64_t length) {
  return std::views::iota(offset / kBlockSize, (offset + length + kBlockSize - 1) / kBlockSize);
}

OperationKind get_operation_kind(RequestType type) {
  if (type == RequestType::kWrite) return OperationKind::kWrite;
  if (type == RequestType::kFlush) return OperationKind::kFlush;
  return type == RequestType::kTrim ? OperationKind::kTrim : OperationKind::kRead;
}

std::pair<std::string, uint64_t> get_incarnation(const ClusterMap& map, ShardId shard) {
  const Node& node = *map.find_node(shard.node);
  return {node.name, node.incarnation};
}

// Whether `map` counts more destroyed replicas than it has found.
bool has_sole_replica_mark(const ClusterMap& previous, const ClusterMap& map, size_t base_index) {
  const BaseSlice& base = *previous.base_slices[base_index];
  const auto found_count =
      std::ranges::count_if(base.pool_replicas, [&](const PoolReplica& replica) {
        const Node* node = map.find_node(replica.shard.node);
        const PoolReplica* next = find_pool_replica(*map.base_slices[base_index], replica.shard);
        return !replica.is_rolled_back &&
               (node == nullptr || node->storage_id != previous.find_node(node->id)->storage_id ||
                (next != nullptr && next->is_rolled_back));
      });
  return map.base_slices[base_index]->destroyed_replica_count >
         base.destroyed_replica_count + found_count;
}

// Returns the newest invocation of a write of `block` that completed before `request`, or 0 if a
// trim or a loss can have followed it.
history::EventTime find_last_write_time(const history::History& history, const HostRequest& request,
                                        uint64_t block) {
  history::EventTime write_time = 0;
  history::EventTime deletion_time = 0;
  for (const RecordedOperation& operation : history.get_operations()) {
    if (operation.volume_id != request.volume.id || operation.kind == OperationKind::kRead ||
        &operation == &history.get_operations()[request.history_index] ||
        !std::ranges::binary_search(get_touched_blocks(operation.offset, operation.length),
                                    block)) {
      continue;
    }
    if (operation.kind != OperationKind::kWrite) {
      if (operation.outcome != Outcome::kOk) return 0;
      deletion_time = std::max(deletion_time, operation.response_time);
    } else if (operation.outcome == Outcome::kOk &&
               operation.response_time < request.invocation_time) {
      write_time = std::max(write_time, operation.invocation_time);
    }
  }
  return write_time > deletion_time ? write_time : 0;
}

// Counts the repeated writes and trims that homes have recognized.
uint64_t count_duplicates() {
  return test_hooks.probe_counts["controller.duplicate"] +
         test_hooks.probe_counts["controller.duplicate_rewritten"];
}

uint64_t count_covered_writes() { return test_hooks.probe_counts["controller.write_covered"]; }

// A trim of part of a block writes that block.
bool is_block_written(const HostRequest& request, uint64_t block) {
  return request.type == RequestType::kWrite ||
         (request.type == RequestType::kTrim &&
          (request.offset > block * kBlockSize ||
           request.offset + request.length < (block + 1) * kBlockSize));
}

}  // namespace

bool is_block_lost(const ClusterMap& map, VolumeId volume_id, uint64_t block_index) {
  const Volume* volume = map.find_volume(volume_id);
  const RoutingKey key = get_routing_key(volume_id, block_index);
  return volume != nullptr && is_range_lost(map, key, *volume);
}

void PromiseChecker::add_map(const MapPointer& map) {
  SYMBLOCK_CHECK(map->version == maps_.size() + 1);
  maps_.push_back(map);
  map_times_.push_back(++event_time_);
  if (const auto result = check_map(*map); !result) {
    return environment_.report_failure("invalid map: version {}: {}", map->version,
                                       result.error().message);
  }
  check_cache_losses(*map);
  check_pool_losses(*map);
  if (map->version == 1) return;
  const ClusterMap& previous = *maps_[map->version - 2];
  check_removed_snapshots(previous, *map);
  if (previous.snapshots != map->snapshots) {
    record_scheduled_snapshots(previous, *map);
    schedule_checker_.check_runs(previous, *map);
  }
  if (previous.volumes == map->volumes) return;
  for (const auto& [id, volume] : *map->volumes) {
    if (!volume.ancestors.empty() && !clone_ancestors_.contains(id)) record_clone(volume);
  }
  for (const auto& [id, volume] : *previous.volumes) {
    const Volume* successor = map->find_volume(id);
    if (successor != nullptr && successor->accepted_loss_version != volume.accepted_loss_version &&
        has_unaccepted_loss(previous, volume)) {
      record_accepted_loss(previous, volume);
    }
    if (successor != nullptr) record_rollback_step(volume, *successor);
    if (successor != nullptr && volume.is_deleted() && !successor->is_deleted()) {
      record_probe("simulation.volume_undeleted");
      acceptance_times_[id] = ++event_time_;
    }
  }
}

// The creation lasts from the version that adds the snapshot to the one that closes or removes it.
void PromiseChecker::record_scheduled_snapshots(const ClusterMap& previous, const ClusterMap& map) {
  map.snapshots->for_each_change(
      previous.snapshots.get(), [&](SnapshotId id, const auto* snapshot) {
        const Snapshot* earlier = previous.find_snapshot(id);
        if (earlier == nullptr && snapshot != nullptr && snapshot->schedule_id != 0) {
          scheduled_history_ids_[id] = begin_snapshot_creation();
        } else if (earlier != nullptr && earlier->schedule_id != 0 && !is_closed(*earlier) &&
                   (snapshot == nullptr || is_closed(*snapshot))) {
          end_snapshot_creation(scheduled_history_ids_.at(id));
        }
      });
}

void PromiseChecker::record_rollback_step(const Volume& volume, const Volume& successor) {
  if (successor.rollback_version == volume.rollback_version) return;
  if (successor.rollback_version != 0) {
    acceptance_times_[volume.id] = ++event_time_;
  } else if (restored_versions_[volume.id] != volume.rollback_version) {
    record_discarded_blocks(volume.id);
  }
}

void PromiseChecker::record_discarded_blocks(VolumeId volume_id) {
  ++event_time_;
  // Only the written blocks can have changed.
  const std::set<uint64_t> blocks = list_written_blocks(volume_id);
  for (auto first = blocks.begin(); first != blocks.end();) {
    uint64_t end_block = *first + 1;
    while (end_block % kBlocksPerExtent != 0 && blocks.contains(end_block)) ++end_block;
    const size_t index =
        history_.add_operation({.kind = OperationKind::kPoolLoss,
                                .outcome = Outcome::kOk,
                                .length = static_cast<uint32_t>((end_block - *first) * kBlockSize),
                                .volume_id = volume_id,
                                .offset = *first * kBlockSize,
                                .invocation_time = event_time_,
                                .response_time = event_time_});
    spdlog::info("rollback: {}", history_.describe_operation(index));
    first = blocks.lower_bound(end_block);
  }
}

// The copy has ended with a flush, which a battery-backed volume ignores.
void PromiseChecker::record_restored_volume(VolumeId volume_id) {
  const MapVersion version = get_map()->find_volume(volume_id)->rollback_version;
  restored_versions_[volume_id] = version;
  record_discarded_blocks(volume_id);
  if (std::ranges::any_of(get_maps_since(version), [&](const MapPointer& map) {
        return map->find_volume(volume_id)->policy == WritePolicy::kBatteryBacked;
      })) {
    return;
  }
  ++event_time_;
  history_.add_operation({.kind = OperationKind::kFlush,
                          .outcome = Outcome::kOk,
                          .is_durable = 1,
                          .volume_id = volume_id,
                          .invocation_time = event_time_,
                          .response_time = event_time_});
}

bool PromiseChecker::was_volume_closed(VolumeId volume_id, MapVersion version) const {
  const Volume* volume =
      version <= maps_.size() ? maps_[version - 1]->find_volume(volume_id) : nullptr;
  return volume != nullptr && volume->rollback_version != 0;
}

// Without a deletion or an expiration, only a loss of caches removes a closed snapshot, and none
// that is durable.
void PromiseChecker::check_removed_snapshots(const ClusterMap& previous, const ClusterMap& map) {
  for (const auto& [volume_id, cuts] : *previous.volume_cuts) {
    for (const SnapshotCut& cut : cuts) {
      if (cut.close_version == kOpenCloseVersion ||
          (deleted_volumes_.contains(volume_id) && map.find_volume(volume_id) == nullptr) ||
          find_cut(map.get_cuts(volume_id), cut.cut_version) != nullptr ||
          deleted_snapshots_.contains({volume_id, cut.cut_version}) ||
          ScheduleChecker::may_expire(map, previous, volume_id, cut.cut_version) ||
          find_snapshot(previous, volume_id, cut.cut_version)
              .snapshot->name.starts_with("rollback-")) {
        continue;
      }
      record_probe("simulation.snapshot_lost");
      if (map.newest_losses.cache != map.version ||
          is_snapshot_durable(previous, volume_id, cut.cut_version)) {
        environment_.report_failure("lost snapshot: version {} removes the cut {} of volume {}",
                                    map.version, cut.cut_version, volume_id);
      }
    }
  }
}

// The ID is that of the operation, counted from 1.
history::WriteId PromiseChecker::begin_snapshot_creation() {
  const history::WriteId id = history_.get_operations().size() + 1;
  history_.add_operation(
      {.kind = OperationKind::kCreateSnapshot, .write_id = id, .invocation_time = ++event_time_});
  spdlog::info("invoke {}", history_.describe_operation(id - 1));
  return id;
}

void PromiseChecker::end_snapshot_creation(history::WriteId snapshot_id) {
  history_.complete_operation(snapshot_id - 1, ++event_time_, Outcome::kOk, 0);
  spdlog::info("complete {}", history_.describe_operation(snapshot_id - 1));
}

void PromiseChecker::record_clone(const Volume& clone) {
  record_probe(clone.ancestors.size() == 1 ? "simulation.clone" : "simulation.clone_of_clone");
  clone_ancestors_[clone.id] = clone.ancestors;
  const Ancestor& parent = clone.ancestors.front();
  const history::EventTime time = ++event_time_;
  const size_t index = history_.add_operation(
      {.kind = OperationKind::kCreateClone,
       .outcome = Outcome::kOk,
       .volume_id = clone.id,
       .offset = parent.volume_id,
       .write_id = snapshot_ids_.at({parent.volume_id, parent.cut.cut_version}),
       .invocation_time = time,
       .response_time = time});
  spdlog::info(history_.describe_operation(index));
}

// Whether the request reads a block that an ancestor has lost. A change reads only its edge blocks.
bool PromiseChecker::has_unreadable_ancestor(const HostRequest& request) const {
  const auto entry = clone_ancestors_.find(request.volume.id);
  if (entry == clone_ancestors_.end() || request.type == RequestType::kQueryAllocation)
    return false;
  const uint64_t end = request.offset + request.length;
  return std::ranges::any_of(get_touched_blocks(request.offset, request.length), [&](auto block) {
    const auto is_unreadable = [&](const Ancestor& ancestor) {
      const RoutingKey key = get_routing_key(ancestor.volume_id, block);
      return damaged_blocks_.contains({ancestor.volume_id, block}) ||
             is_snapshot_range_lost(get_map()->get_base_slice(key), ancestor.cut.cut_version);
    };
    const bool is_edge = block * kBlockSize < request.offset || (block + 1) * kBlockSize > end;
    return (request.type == RequestType::kRead || is_edge) &&
           std::ranges::any_of(entry->second, is_unreadable);
  });
}

// No loss of caches and no acceptance affects a durable snapshot.
bool PromiseChecker::is_snapshot_error_justified(const HostRequest& request) const {
  const MapPointer map = get_map();
  const VolumeHandle& handle = request.volume;
  if (request.error == ENODEV) {
    return !is_snapshot_durable(*map, handle.id, handle.cut_version) || was_volume_deleted(request);
  }
  const auto invalidates_handle = [&](const MapPointer& later_map) {
    const Volume* volume = later_map->find_volume(handle.id);
    return volume != nullptr && is_opened_before_undeletion(*volume, handle.open_version);
  };
  if (std::ranges::any_of(get_maps_since(request.host_map_version), invalidates_handle))
    return true;
  return std::ranges::any_of(get_touched_blocks(request.offset, request.length), [&](auto block) {
    return damaged_blocks_.contains({handle.id, block}) ||
           is_snapshot_range_lost(map->get_base_slice(get_routing_key(handle.id, block)),
                                  handle.cut_version);
  });
}

// Only the modified blocks of the lost ranges matter. All others stay linearizable.
void PromiseChecker::record_accepted_loss(const ClusterMap& lost_map, const Volume& volume) {
  std::set<uint64_t> blocks;
  for (const RecordedOperation& operation : history_.get_operations()) {
    if (!operation.is_modification() || operation.volume_id != volume.id) continue;
    for (const uint64_t block : get_touched_blocks(operation.offset, operation.length)) {
      if (surviving_blocks_.contains({volume.id, block})) continue;
      if (is_block_lost(lost_map, volume.id, block)) blocks.insert(block);
    }
  }
  acceptance_times_[volume.id] = ++event_time_;
  for (auto first = blocks.begin(); first != blocks.end();) {
    uint64_t end_block = *first + 1;
    while (end_block % kBlocksPerExtent != 0 && blocks.contains(end_block)) ++end_block;
    const bool is_in_pool =
        is_pool_data_lost(lost_map.get_base_slice(get_routing_key(volume.id, *first)), volume);
    record_probe(is_in_pool ? "simulation.pool_loss_accepted" : "simulation.cache_loss_accepted");
    const size_t index = history_.add_operation(
        {.kind = is_in_pool ? OperationKind::kPoolLoss : OperationKind::kCacheLoss,
         .outcome = Outcome::kOk,
         .length = static_cast<uint32_t>((end_block - *first) * kBlockSize),
         .volume_id = volume.id,
         .offset = *first * kBlockSize,
         .invocation_time = event_time_,
         .response_time = event_time_});
    spdlog::info(history_.describe_operation(index));
    first = blocks.lower_bound(end_block);
  }
}

size_t PromiseChecker::count_destroyed(const Incarnations& incarnations) const {
  return static_cast<size_t>(std::ranges::count_if(incarnations, [&](const auto& incarnation) {
    return is_storage_destroyed_(incarnation.first, incarnation.second);
  }));
}

void PromiseChecker::check_cache_losses(const ClusterMap& map) {
  std::map<RoutingKey, Incarnations> next_holders;
  for (const Slice& slice : map.get_slices()) {
    const auto previous = cache_holders_.lower_bound(slice.first_key);
    Incarnations holders = previous == cache_holders_.end() ? Incarnations() : previous->second;
    if (slice.loss_version == map.version) {
      record_probe("simulation.cache_loss");
      if (holders.empty() || count_destroyed(holders) < holders.size()) {
        environment_.report_failure(
            "false loss: version {} declares slice {:016x} lost, with {} of {} copies destroyed",
            map.version, slice.first_key, count_destroyed(holders), holders.size());
      }
    }
    Incarnations listed;
    for (const auto& copy : {slice.home, slice.mirror}) {
      if (copy && !has_interim_home(slice)) listed.insert(get_incarnation(map, copy->shard));
    }
    for (const CacheCopy& copy : slice.retained) listed.insert(get_incarnation(map, copy.shard));
    // One version may both make a copy the mirror and evict a holder.
    const bool has_new_holder = std::ranges::any_of(listed, [&](const auto& holder) {
      return std::ranges::count(holders, holder.first, &Incarnations::value_type::first) == 0;
    });
    if (!slice.may_be_dirty) {
      holders.clear();
    } else if (slice.mirror || has_new_holder) {
      holders = std::move(listed);
    }
    next_holders[slice.last_key] = std::move(holders);
  }
  cache_holders_ = std::move(next_holders);
}

void PromiseChecker::check_pool_losses(const ClusterMap& map) {
  pool_holders_.resize(map.base_slices.size());
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    const BaseSlice& base = *map.base_slices[index];
    Incarnations& holders = pool_holders_[index];
    if (map.version > 1 && has_sole_replica_mark(*maps_[map.version - 2], map, index)) {
      sole_replica_bases_.insert(index);
      if (count_pool_replicas(base, ReplicaState::kInSync) > 1) {
        environment_.report_failure(
            "false mark: version {} marks a sole replica of base slice {}, which has two in sync",
            map.version, index);
      }
    }
    const size_t min_destroyed_count = sole_replica_bases_.contains(index) ? 1 : 2;
    const BaseSlice& previous =
        map.version > 1 ? *maps_[map.version - 2]->base_slices[index] : base;
    if (count_pool_replicas(previous, ReplicaState::kInSync) == 0) {
      merged_holders_[index] = {holders, min_destroyed_count};
    }
    if (base.pool_loss_version == map.version && !damaged_bases_.contains(index)) {
      record_probe("simulation.pool_loss");
      // A controller that returns may prove that the merged disks were old.
      const auto& [merged_holders, min_merged_count] = merged_holders_[index];
      const bool is_merge_lost = min_merged_count != 0 &&
                                 base.merge_destroyed_count > previous.merge_destroyed_count &&
                                 count_destroyed(merged_holders) >= min_merged_count;
      if (count_destroyed(holders) < min_destroyed_count && !is_merge_lost) {
        environment_.report_failure(
            "false loss: version {} declares base slice {} lost, with {} replicas destroyed",
            map.version, index, count_destroyed(holders));
      }
    }
    if (base.merge_sources.empty()) merged_holders_.erase(index);
    if (count_pool_replicas(base, ReplicaState::kInSync) >= 2) holders.clear();
    if (base.destroyed_replica_count == 0 ||
        count_pool_replicas(base, ReplicaState::kInSync) >= 2) {
      sole_replica_bases_.erase(index);
    }
    for (const PoolReplica& replica : base.pool_replicas) {
      holders.insert(get_incarnation(map, replica.shard));
    }
  }
}

void PromiseChecker::begin_request(HostRequest& request) {
  request.invocation_time = ++event_time_;
  request.initial_duplicate_count = count_duplicates();
  request.initial_covered_count = count_covered_writes();
  const auto change = policy_changes_.find(request.volume.id);
  request.policy_version =
      change == policy_changes_.end() ? get_map()->version : change->second.first_version;
  if (request.type == RequestType::kQueryAllocation) return;
  RecordedOperation operation{.kind = get_operation_kind(request.type),
                              .length = static_cast<uint32_t>(request.length),
                              .volume_id = request.volume.id,
                              .offset = request.offset,
                              .session_id = request.session_id,
                              .write_id = request.snapshot_id,
                              .invocation_time = request.invocation_time};
  // Until its host knows of an acceptance, a write may start at a home that does not know either.
  // The acceptance then interrupts it like a write that was invoked just before.
  if (const Volume* volume = get_map()->find_volume(request.volume.id);
      operation.is_modification() && volume != nullptr &&
      std::max(request.host_map_version, request.volume.open_version) < volume->recovery_version) {
    operation.invocation_time = acceptance_times_.at(volume->id);
  }
  if (request.type == RequestType::kWrite) {
    operation.write_id = ++last_write_id_;
    history::generate_payload(operation.write_id, operation.volume_id, operation.offset,
                              request.data);
    // Only distinct checksums reveal one that is stale or belongs to another block.
    if (environment_.options.seed % 2 == 1) history::equalize_checksums(request.data);
  }
  request.history_index = history_.add_operation(operation);
  if (spdlog::should_log(spdlog::level::info)) {
    spdlog::info("invoke {}{} (slice {:016x})", history_.describe_operation(request.history_index),
                 request.is_fua ? ", FUA" : "",
                 get_map()
                     ->get_slice(get_routing_key(request.volume.id, request.offset / kBlockSize))
                     .first_key);
  }
}

void PromiseChecker::end_request(const HostRequest& request) {
  ++event_time_;
  if (request.error != 0 && !is_error_justified(request)) {
    environment_.report_failure("unexpected error: errno {} for volume {} offset {} length {}",
                                request.error, request.volume.id, request.offset, request.length);
  }
  if (const Volume* volume = maps_[request.host_map_version - 1]->find_volume(request.volume.id);
      request.error == 0 && volume != nullptr && request.snapshot_id == 0 &&
      request.volume.open_version < volume->recovery_version) {
    environment_.report_failure(
        "hidden loss: a handle of version {} was served, although version {} accepted a loss of "
        "volume {}",
        request.volume.open_version, volume->recovery_version, volume->id);
  }
  if (request.type == RequestType::kQueryAllocation) return record_unallocated_blocks(request);
  const size_t index = request.history_index;
  if (request.error == 0) history_.set_invocation_time(index, request.invocation_time);
  history_.complete_operation(index, event_time_,
                              request.error == 0 ? Outcome::kOk : Outcome::kUnknown, request.error,
                              request.data);
  if (request.error == 0 && request.type != RequestType::kRead) record_durability(request);
  if (spdlog::should_log(spdlog::level::info)) {
    spdlog::info("complete {}", history_.describe_operation(index));
  }
}

// P4, P7 and the write-through policy.
void PromiseChecker::record_durability(const HostRequest& request) {
  const std::set<WritePolicy> policies = list_policies(request);
  const bool is_flush = request.type == RequestType::kFlush;
  if ((is_flush || request.is_fua) && !policies.contains(WritePolicy::kBatteryBacked)) {
    ++durable_response_count_;
    history_.mark_durable(request.history_index);
  } else if (!is_flush &&
             (policies == std::set{WritePolicy::kWriteThrough} || was_never_mirrored(request))) {
    history_.mark_durable(request.history_index);
  }
}

std::set<WritePolicy> PromiseChecker::list_policies(const HostRequest& request) const {
  std::set<WritePolicy> policies;
  for (const MapPointer& map : get_maps_since(request.policy_version)) {
    if (const Volume* volume = map->find_volume(request.volume.id)) policies.insert(volume->policy);
  }
  return policies;
}

void PromiseChecker::begin_policy_change(VolumeId volume_id) {
  PolicyChange& change =
      policy_changes_.try_emplace(volume_id, PolicyChange{get_map()->version}).first->second;
  change.invocation_time = ++event_time_;
}

// A change to write-through is also a flush, unless it had to wait for the acceptance of a loss.
void PromiseChecker::end_policy_change(VolumeId volume_id) {
  record_probe("simulation.policy_changed");
  const PolicyChange change = policy_changes_.extract(volume_id).mapped();
  const Volume* volume = get_map()->find_volume(volume_id);
  if (volume == nullptr || volume->policy != WritePolicy::kWriteThrough ||
      was_volume_lost(volume_id, change.first_version)) {
    return;
  }
  history_.add_operation({.kind = OperationKind::kFlush,
                          .outcome = Outcome::kOk,
                          .is_durable = 1,
                          .volume_id = volume_id,
                          .invocation_time = change.invocation_time,
                          .response_time = ++event_time_});
}

// Whether `recover` would have named the volume.
bool PromiseChecker::was_volume_lost(VolumeId volume_id, MapVersion first_version) const {
  return std::ranges::any_of(get_maps_since(first_version), [&](const MapPointer& map) {
    return std::ranges::count(summarize_health(*map).lost_volumes, volume_id) != 0;
  });
}

// A block that the query reports as unallocated counts as a read of zeros.
void PromiseChecker::record_unallocated_blocks(const HostRequest& request) {
  if (request.error != 0) return;
  size_t bit_index = 0;
  for (const uint64_t block_index : get_touched_blocks(request.offset, request.length)) {
    if (((request.data[bit_index / 8] >> (bit_index % 8)) & std::byte{1}) == std::byte{0}) {
      const history::SectorRun zeros{history::kZeroSector, kBlockSize / kSectorSize};
      history_.add_operation({.outcome = Outcome::kOk,
                              .length = kBlockSize,
                              .volume_id = request.volume.id,
                              .offset = block_index * kBlockSize,
                              .session_id = request.session_id,
                              .write_id = request.snapshot_id,
                              .invocation_time = request.invocation_time,
                              .response_time = event_time_},
                             {&zeros, 1});
    }
    ++bit_index;
  }
}

bool PromiseChecker::is_error_justified(const HostRequest& request) const {
  if (request.error == EIO && has_unreadable_ancestor(request)) return true;
  if (request.snapshot_id != 0 && (request.error == ENODEV || request.error == EIO)) {
    return is_snapshot_error_justified(request);
  }
  switch (request.error) {
    case ENODEV:
      return was_volume_deleted(request);
    case EACCES:
      return request.may_be_denied;
    case ECANCELED:
      return request.has_ended_writer;
    case ESHUTDOWN:
      return closed_sessions_.contains(request.session_id);
    case ENOSPC:
      return is_space_error_justified(request);
    case EIO:
      return is_io_error_justified(request);
    default:
      return false;
  }
}

bool PromiseChecker::was_volume_deleted(const HostRequest& request) const {
  return deleted_volumes_.contains(request.volume.id) &&
         std::ranges::any_of(get_maps_since(request.host_map_version), [&](const MapPointer& map) {
           return map->find_live_volume(request.volume.id) == nullptr;
         });
}

bool PromiseChecker::is_space_error_justified(const HostRequest& request) const {
  const auto blocks = get_touched_blocks(request.offset, request.length);
  if (environment_.options.may_fill_file_system) {
    // A repeated FUA trim is answered by a flush, which also destages its slice's other blocks.
    const bool may_be_repeated = count_duplicates() != request.initial_duplicate_count;
    // So is a trim that a write has covered, if it needs the disks.
    const bool may_be_covered = request.type == RequestType::kTrim &&
                                count_covered_writes() != request.initial_covered_count;
    return request.type == RequestType::kFlush || (request.is_fua && may_be_repeated) ||
           may_be_covered ||
           std::ranges::any_of(blocks, std::bind_front(is_block_written, std::cref(request)));
  }
  // It may copy an inherited block, or add a tombstone.
  if (request.type == RequestType::kTrim && clone_ancestors_.contains(request.volume.id)) {
    return environment_.options.may_fill_pool;
  }
  const history::EventTime cut_time = get_last_cut_time(request);
  // A trim writes no block that is unallocated.
  if (!environment_.options.may_fill_pool ||
      (request.type == RequestType::kTrim && cut_time == 0)) {
    return false;
  }
  return std::ranges::any_of(blocks, [&](uint64_t block) {
    return is_block_written(request, block) &&
           find_last_write_time(history_, request, block) <= cut_time;
  });
}

// Returns the time after which no write is in a snapshot that the volume has had during `request`,
// or 0 if it has had none.
history::EventTime PromiseChecker::get_last_cut_time(const HostRequest& request) const {
  history::EventTime time = 0;
  for (const MapPointer& map : get_maps_since(request.host_map_version)) {
    for (const SnapshotCut& cut : map->get_retained_cuts(request.volume.id)) {
      time = std::max(time, cut.close_version == kOpenCloseVersion
                                ? event_time_
                                : map_times_[cut.close_version - 1]);
    }
  }
  return time;
}

bool PromiseChecker::is_io_error_justified(const HostRequest& request) const {
  const auto invalidates_handle = [&](const MapPointer& map) {
    const Volume* volume = map->find_volume(request.volume.id);
    return volume != nullptr && is_opened_before_recovery(*volume, request.volume.open_version);
  };
  if (std::ranges::any_of(get_maps_since(request.host_map_version), invalidates_handle))
    return true;
  const bool has_damage =
      std::ranges::count(damaged_blocks_, request.volume.id, &BlockAddress::volume_id) != 0;
  if (!has_damage && !was_volume_lost(request.volume.id, request.host_map_version)) return false;
  return request.type == RequestType::kFlush ||
         std::ranges::any_of(get_maps_since(request.host_map_version),
                             [&](const MapPointer& map) { return is_range_lost(*map, request); });
}

// The blocks of a write that spans slices stay locked, and fail, if its intent is lost.
bool PromiseChecker::is_range_lost(const ClusterMap& map, const HostRequest& request) const {
  const auto has_lost_block = [&](uint64_t offset, uint64_t length) {
    return std::ranges::any_of(get_touched_blocks(offset, length), [&](uint64_t block) {
      return is_block_lost(map, request.volume.id, block) ||
             damaged_blocks_.contains({request.volume.id, block});
    });
  };
  const auto has_lost_intent = [&](const RecordedOperation& operation) {
    const auto blocks = get_touched_blocks(operation.offset, operation.length);
    const auto request_blocks = get_touched_blocks(request.offset, request.length);
    return operation.is_modification() && operation.volume_id == request.volume.id &&
           blocks.front() <= request_blocks.back() && request_blocks.front() <= blocks.back() &&
           has_lost_block(operation.offset, kSectorSize);
  };
  return has_lost_block(request.offset, request.length) ||
         std::ranges::any_of(history_.get_operations(), has_lost_intent);
}

bool PromiseChecker::was_never_mirrored(const HostRequest& request) const {
  for (const MapPointer& map : get_maps_since(request.host_map_version)) {
    for (const uint64_t block_index : get_touched_blocks(request.offset, request.length)) {
      if (map->get_slice(get_routing_key(request.volume.id, block_index)).mirror) return false;
    }
  }
  return true;
}

size_t PromiseChecker::begin_session_close(SessionId session_id) {
  closed_sessions_.insert(session_id);
  return history_.add_operation({.kind = OperationKind::kCloseSession,
                                 .session_id = session_id,
                                 .invocation_time = ++event_time_});
}

void PromiseChecker::end_session_close(size_t history_index) {
  history_.complete_operation(history_index, ++event_time_, Outcome::kOk, 0);
  spdlog::info("complete {}", history_.describe_operation(history_index));
}

void PromiseChecker::check_history() {
  // end_request has checked the errors.
  const auto violations = history::check_history(
      history_, {.is_error_allowed = [](const RecordedOperation&) { return true; },
                 .max_violation_count = 1});
  for (const history::Violation& violation : violations) {
    environment_.report_failure("{}: {}", history::get_violation_name(violation.kind),
                                violation.message);
  }
}

std::set<uint64_t> PromiseChecker::list_written_blocks(VolumeId volume_id) const {
  std::set<uint64_t> blocks;
  for (const RecordedOperation& operation : history_.get_operations()) {
    if (operation.kind != OperationKind::kWrite ||
        (operation.volume_id != volume_id &&
         std::ranges::count(history_.get_ancestor_ids(volume_id), operation.volume_id) == 0)) {
      continue;
    }
    for (const uint64_t block : get_touched_blocks(operation.offset, operation.length)) {
      blocks.insert(block);
    }
  }
  return blocks;
}

}  // namespace symblock::simulation
