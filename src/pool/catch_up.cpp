#include "pool/catch_up.hpp"

#include "base/test_hooks.hpp"
#include "map/drain_transitions.hpp"
#include "map/shutdown_transitions.hpp"

namespace symblock::pool {
namespace {

// Fewer than the pulls that may copy at once, so that a kPoolRecover never waits for a rebuild.
constexpr uint32_t kMaxWorkerCount = 12;
constexpr uint32_t kPreparedReplicasPerCommit = 128;
constexpr int kTicksPerProposal = 5;

}  // namespace

std::vector<ShardId> list_unmerged_replicas(const ShardContext& context, uint32_t base_index) {
  const BaseSlice& base = context.get_base(base_index);
  // This disk may be an old one, but it has all that a replica retained before its own epoch has.
  const Replica& stored = context.store.get_index().get_replica(base_index);
  std::vector<ShardId> shards;
  for (const PoolReplica& replica : base.pool_replicas) {
    if (replica.shard == context.get_shard_id() || replica.state != ReplicaState::kRetained ||
        replica.retained_epoch <= stored.state.in_sync_epoch) {
      continue;
    }
    // An old or outdated replica may have an interrupted write that hosts have since seen as
    // absent.
    if (!is_trusted(replica) && are_trusted_replicas_sufficient(base)) continue;
    shards.push_back(replica.shard);
  }
  return shards;
}

void CatchUp::handle_map(const ClusterMap* previous) {
  const auto& bases = context_.get_map().base_slices;
  const uint64_t deleted_count = context_.store.get_index().get_deleted_volume_count();
  const bool has_new_purge = std::exchange(deleted_volume_count_, deleted_count) != deleted_count;
  for (uint32_t index = 0; index < bases.size(); ++index) {
    const bool has_new_epoch =
        previous == nullptr ||
        (previous->base_slices[index] != bases[index] &&
         previous->base_slices[index]->pool_epoch != bases[index]->pool_epoch);
    // A new epoch may void a renewal, or bring a digest from before the purge.
    if ((has_new_purge || (has_new_epoch && deleted_count != 0)) &&
        can_renew_digest(*bases[index], context_.get_shard_id())) {
      purged_indexes_.insert(index);
    }
    if (!has_new_epoch) continue;
    unprepared_indexes_.insert(index);
    update_job(index);
    const PoolReplica* own = context_.find_own_replica(index);
    if (own != nullptr && own->state == ReplicaState::kInSync &&
        is_placement_unconfirmed(*bases[index])) {
      unconfirmed_indexes_.insert(index);
    } else {
      unconfirmed_indexes_.erase(index);
    }
  }
  if (!unconfirmed_indexes_.empty()) confirm_sole_replicas();
  if (!is_preparing_) context_.scheduler.add_task(prepare_replicas());
  if (!purged_indexes_.empty() && !is_renewing_) context_.scheduler.add_task(renew_digests());
  for (JobQueue* queue : {&merge_queue_, &copy_queue_}) {
    while (queue->worker_count < std::min<size_t>(kMaxWorkerCount, queue->base_indexes.size())) {
      context_.scheduler.add_task(run_worker(*queue));
    }
  }
}

void CatchUp::confirm_sole_replicas() {
  const MapVersion last_use_version =
      get_last_use_version(context_.get_map(), context_.get_shard_id().node);
  std::vector<ReplicaReport> replicas;
  std::erase_if(unconfirmed_indexes_, [&](uint32_t index) {
    const BaseSlice& base = context_.get_base(index);
    if (is_confirmation_deferred(base, last_use_version)) return false;
    replicas.push_back({index, base.pool_epoch});
    return true;
  });
  if (replicas.empty()) return;
  context_.control.report_slices(
      {{.step = SliceStep::kConfirmation, .replicas = std::move(replicas)}});
}

Task<> CatchUp::renew_digests() {
  is_renewing_ = true;
  std::map<uint32_t, ReplicaReport> reports;
  while (!purged_indexes_.empty()) {
    const uint32_t index = purged_indexes_.extract(purged_indexes_.begin()).value();
    if (!can_renew_digest(context_.get_base(index), context_.get_shard_id())) continue;
    const MapVersion pool_epoch = context_.get_base(index).pool_epoch;
    const std::optional<uint64_t> digest = co_await context_.compute_swept_digest(index);
    if (digest && digest != context_.get_base(index).sole_replica_digest) {
      reports[index] = {index, pool_epoch, *digest};
    }
  }
  is_renewing_ = false;
  if (reports.empty()) co_return;
  const auto values = std::views::values(reports);
  context_.control.propose(make_renewed_digest_transition({values.begin(), values.end()}));
}

void CatchUp::handle_tick() {
  if (!is_discarding_ && context_.store.get_loader().has_failed_pages() &&
      is_rule_enabled("pool.discard_replicas_from_reserve")) {
    context_.scheduler.add_task(discard_obsolete_replicas());
  }
  if (!is_dropping_ && context_.store.get_loader().has_failed_pages() &&
      is_rule_enabled("pool.drop_lost_extents_at_tick")) {
    context_.scheduler.add_task(drop_lost_extents());
  }
  const Timestamp now = context_.scheduler.get_time();
  const bool has_worker = merge_queue_.worker_count + copy_queue_.worker_count != 0;
  if (caught_up_replicas_.empty() || (has_worker && now < next_proposal_time_)) return;
  next_proposal_time_ = now + kTicksPerProposal * context_.scheduler.get_tick_interval();
  context_.control.report_slices({{.step = SliceStep::kCatchUp,
                                   .pool_shard = context_.get_shard_id(),
                                   .replicas = std::exchange(caught_up_replicas_, {})}});
}

bool CatchUp::repeat_comparison(uint32_t base_index) {
  const auto job = jobs_.find(base_index);
  const BaseSlice& base = context_.get_base(base_index);
  if (job == jobs_.end() || (base.sole_replica_digest && !base.loads_without_replacement))
    return false;
  ++job->second.repeat_count;
  return true;
}

Task<PoolStatus> CatchUp::check_marked_digest(uint32_t base_index, MapVersion map_version) {
  const PoolReplica* own = context_.find_own_replica(base_index);
  if (own == nullptr || own->state != ReplicaState::kInSync ||
      !needs_digest_check_at_load(context_.get_base(base_index))) {
    co_return PoolStatus::kOk;
  }
  const std::optional<uint64_t> digest = co_await context_.compute_swept_digest(base_index);
  if (context_.find_own_replica(base_index, map_version) == nullptr) co_return PoolStatus::kStale;
  const BaseSlice& base = context_.get_base(base_index);
  if (digest == base.sole_replica_digest) co_return PoolStatus::kOk;
  if (digest) {
    context_.control.propose(
        make_changed_digest_transition({base_index, base.pool_epoch, *digest}));
  }
  co_return PoolStatus::kUnavailable;
}

void CatchUp::update_job(uint32_t base_index) {
  const PoolReplica* replica = context_.find_own_replica(base_index);
  if (replica == nullptr ||
      (replica->state == ReplicaState::kInSync &&
       !can_confirm_drop(context_.get_map(), context_.get_base(base_index), replica->shard))) {
    jobs_.erase(base_index);
    return;
  }
  jobs_[base_index].pool_epoch = context_.get_base(base_index).pool_epoch;
  // A replica that has been a member before needs little, and restores redundancy soonest.
  // Writes wait for the replacement of a replica on a full file system.
  const auto is_unwritable = [this](const PoolReplica& other) {
    return is_active(other) && is_drained_as_full(context_.get_map().find_node(other.shard.node));
  };
  if (is_active(*replica) && is_partial(*replica) &&
      std::ranges::none_of(context_.get_base(base_index).pool_replicas, is_unwritable)) {
    enqueue_job(copy_queue_, base_index);
  } else {
    const bool is_merge =
        replica == find_merging_replica(context_.get_map(), context_.get_base(base_index)) &&
        is_rule_enabled("pool.merge_queue");
    jobs_[base_index].is_queued = true;
    (is_merge ? merge_queue_ : copy_queue_).base_indexes.push_front(base_index);
  }
}

void CatchUp::enqueue_job(JobQueue& queue, uint32_t base_index) {
  if (!std::exchange(jobs_[base_index].is_queued, true)) queue.base_indexes.push_back(base_index);
}

Task<> CatchUp::prepare_replicas() {
  is_preparing_ = true;
  while (!unprepared_indexes_.empty()) {
    co_await context_.store.wait_for_space(
        estimate_slot_count(0, uint64_t{kPreparedReplicasPerCommit} * kStateOperationCount),
        kPreparedReplicasPerCommit * kLookupCost);
    std::vector<uint32_t> indexes;
    while (!unprepared_indexes_.empty() && indexes.size() < kPreparedReplicasPerCommit) {
      indexes.push_back(unprepared_indexes_.extract(unprepared_indexes_.begin()).value());
      context_.prepare_replica(indexes.back());
    }
    const int error = co_await context_.store.get_log().commit();
    if (error == 0) continue;
    unprepared_indexes_.insert(indexes.begin(), indexes.end());
    co_await context_.scheduler.wait_for_tick();
  }
  is_preparing_ = false;
}

// This uses the log's reserve: prepare_replicas may wait for space that collection cannot free
// while one of these replicas has a failed page.
Task<> CatchUp::discard_obsolete_replicas() {
  LogWriter& log = context_.store.get_log();
  uint32_t replica_count = 0;
  for (const uint32_t base_index : unprepared_indexes_) {
    if (replica_count == kPreparedReplicasPerCommit ||
        log.get_free_slot_count() < estimate_slot_count(0, kStateOperationCount)) {
      break;
    }
    if (context_.is_replica_obsolete(base_index) &&
        !context_.store.get_index().get_replica(base_index).get_extents().empty()) {
      context_.prepare_replica(base_index);
      ++replica_count;
    }
  }
  if (replica_count == 0) co_return;
  is_discarding_ = true;
  co_await log.commit();
  is_discarding_ = false;
}

// All workers may wait for space that collection cannot free until these extents are empty.
Task<> CatchUp::drop_lost_extents() {
  std::set<uint32_t> base_indexes;
  for (const ExtentId& id : context_.store.get_loader().list_lost_pages()) {
    const auto job = jobs_.find(id.base_index);
    if (job != jobs_.end() &&
        context_.can_drop_lost_extents(id.base_index, job->second.pool_epoch)) {
      base_indexes.insert(id.base_index);
    }
  }
  if (base_indexes.empty()) co_return;
  is_dropping_ = true;
  for (const uint32_t base_index : base_indexes) {
    // A running comparison may have passed the extent.
    ++jobs_.at(base_index).repeat_count;
    context_.store.drop_lost_extents(base_index);
  }
  co_await context_.store.get_log().commit();
  is_dropping_ = false;
}

Task<> CatchUp::run_worker(JobQueue& queue) {
  ++queue.worker_count;
  while (!queue.base_indexes.empty()) {
    const uint32_t base_index = queue.base_indexes.front();
    queue.base_indexes.pop_front();
    auto job = jobs_.find(base_index);
    if (job == jobs_.end() || !std::exchange(job->second.is_queued, false)) continue;
    const Job started = job->second;
    PoolStatus status = co_await catch_up_replica(base_index, started.pool_epoch);
    std::optional<uint64_t> digest;
    if (status == PoolStatus::kOk && context_.get_base(base_index).sole_replica_digest) {
      digest = co_await context_.compute_swept_digest(base_index);
      if (!digest) status = PoolStatus::kUnavailable;
    }
    if (status == PoolStatus::kOk) co_await context_.wait_for_saved_assignment(base_index);
    if (status == PoolStatus::kOk) co_await context_.wait_for_sequence_record();
    if (status == PoolStatus::kNoSpace) handle_blocked_copy(base_index);
    if (status != PoolStatus::kOk && status != PoolStatus::kStale) {
      co_await context_.scheduler.wait_for_tick();
    }
    job = jobs_.find(base_index);
    if (status == PoolStatus::kStale || job == jobs_.end() ||
        job->second.pool_epoch != started.pool_epoch) {
      continue;
    }
    if (status == PoolStatus::kOk && job->second.repeat_count == started.repeat_count) {
      caught_up_replicas_.push_back({base_index, started.pool_epoch, digest.value_or(0)});
      jobs_.erase(job);
    } else {
      enqueue_job(queue, base_index);
    }
  }
  --queue.worker_count;
}

void CatchUp::handle_blocked_copy(uint32_t base_index) {
  if (context_.find_own_replica(base_index) == nullptr) return;
  const BaseSlice& base = context_.get_base(base_index);
  if (!is_fully_redundant(context_.get_map(), base)) {
    context_.usage_reporter.record_blocked_copy();
    context_.purger.record_wait();
  } else if (!context_.store.can_grow(kBlocksPerExtent, false) &&
             !context_.store.get_index().get_replica(base_index).get_extents().empty()) {
    // Hosts' writes keep filling the target of a move, and would wait once it has no space.
    context_.control.propose(make_move_cancellation_transition({base_index, base.pool_epoch}));
  }
}

// Returns kStale if nothing can be done before the next pool epoch.
Task<PoolStatus> CatchUp::catch_up_replica(uint32_t base_index, MapVersion pool_epoch) {
  PoolStatus status = co_await context_.synchronize_replica(base_index, pool_epoch);
  // An in-sync replica only confirms a drop.
  if (status != PoolStatus::kOk ||
      context_.find_own_replica(base_index)->state == ReplicaState::kInSync) {
    co_return status;
  }
  const std::optional<std::vector<ShardId>> sources = list_sources(base_index);
  if (!sources) {
    // The node is resumed without a new pool epoch.
    const Node* node = context_.get_map().find_node(context_.get_shard_id().node);
    co_return is_drained_as_full(node) ? PoolStatus::kUnavailable : PoolStatus::kStale;
  }
  const bool has_in_sync =
      count_pool_replicas(context_.get_base(base_index), ReplicaState::kInSync) != 0;
  const bool is_retained = context_.find_own_replica(base_index)->state == ReplicaState::kRetained;
  if (has_in_sync && is_rebuild_postponed(context_.get_map(), context_.get_base(base_index),
                                          *context_.find_own_replica(base_index))) {
    record_probe("pool.rebuild_postponed");
    co_return PoolStatus::kStale;
  }
  // Writes wait for this replica, and the whole copy may not fit. It has nothing to revert, since
  // no home has loaded the base slice without it: that would have set the mark of a sole replica.
  if (has_in_sync && is_retained && is_partial(*context_.find_own_replica(base_index)) &&
      context_.get_base(base_index).destroyed_replica_count == 0 &&
      is_rule_enabled("pool.resume_partial_replica")) {
    record_probe("pool.partial_replica_resumed");
    co_return status;
  }
  if (needs_digest_before_merge(context_.get_base(base_index))) co_return status;
  if (!has_in_sync) record_probe("pool.merge");
  const PullOptions options{
      .base_index = base_index,
      .pool_epoch = pool_epoch,
      .is_reverting = has_in_sync && is_retained && is_rule_enabled("pool.revert"),
      .is_throttled = has_in_sync};
  if (!is_rule_enabled("pool.catch_up")) co_return status;
  for (const ShardId source : *sources) {
    status = co_await pull_replica(resources_, options, source);
    if (status != PoolStatus::kOk) break;
  }
  // A merge of all replicas has the same result on each.
  if (status == PoolStatus::kNoSpace && !has_in_sync &&
      sources->size() + 1 == context_.get_base(base_index).pool_replicas.size()) {
    context_.report_unwritable_replica({base_index, pool_epoch});
  }
  co_return status;
}

std::optional<std::vector<ShardId>> CatchUp::list_sources(uint32_t base_index) const {
  const ClusterMap& map = context_.get_map();
  const BaseSlice& base = context_.get_base(base_index);
  const PoolReplica* own = context_.find_own_replica(base_index);
  std::vector<ShardId> sources = list_active_peers(base, own->shard);
  const PoolReplica* merging = find_merging_replica(map, base);
  if (merging == nullptr) {
    if (is_active(*own)) return sources;
    if (!can_rejoin(map, base, *own)) return std::nullopt;
    return std::vector{sources.front()};
  }
  if (merging != own) return std::nullopt;
  const bool skips_down_nodes = can_merge_without_down_nodes(map, base);
  for (const ShardId shard : list_unmerged_replicas(context_, base_index)) {
    if (map.is_node_up(shard.node)) {
      sources.push_back(shard);
    } else if (!skips_down_nodes) {
      return std::nullopt;
    }
  }
  return sources;
}

}  // namespace symblock::pool
