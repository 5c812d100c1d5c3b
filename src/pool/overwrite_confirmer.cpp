#include "pool/overwrite_confirmer.hpp"

#include "base/test_hooks.hpp"
#include "pool/catch_up.hpp"

namespace symblock::pool {
namespace {

constexpr size_t kLargeBatchBlockCount = 4096;
constexpr size_t kMaxKeptBlockCount = size_t{1} << 20;  // Bounds the memory.

}  // namespace

void OverwriteConfirmer::start_tracking() {
  if (!is_rule_enabled("pool.keep_overwritten_blocks")) return;
  overwritten_.enable_tracking();
  if (!is_rule_enabled("pool.find_overwritten_blocks")) return;
  for (const auto& [base_index, replica] : context_.store.get_index().get_replicas()) {
    if (!replica.get_extents().empty()) overwritten_.add_untracked_replica(base_index);
  }
}

void OverwriteConfirmer::handle_map(const ClusterMap* previous) {
  for (const size_t index : context_.get_map().list_changed_bases(previous)) {
    const PoolReplica* own = context_.find_own_replica(index);
    if (own != nullptr && own->is_rolled_back) overwritten_.add_rolled_back_replica(index);
  }
}

void OverwriteConfirmer::handle_tick() {
  confirm_new_blocks();
  if (!context_.is_serving) return;
  const std::set<uint32_t>& base_indexes = overwritten_.get_untracked_replicas();
  for (auto position = base_indexes.begin(); position != base_indexes.end();) {
    const uint32_t base_index = *position++;
    const PoolReplica* own = context_.find_own_replica(base_index);
    if (own != nullptr && is_replaceable(base_index)) {
      if (context_.store.is_space_short()) unmarked_indexes_.insert(base_index);
    } else if (own == nullptr || own->state == ReplicaState::kInSync) {
      overwritten_.remove_untracked_replica(base_index);
    }
  }
  propose_marks();
}

bool OverwriteConfirmer::is_replaceable(uint32_t base_index) const {
  const BaseSlice& base = context_.get_base(base_index);
  const PoolReplica* own = context_.find_own_replica(base_index);
  return !base.may_use_sole_replica && own != nullptr && is_complete(*own) &&
         count_pool_replicas(base, ReplicaState::kInSync) < kMinPoolReplicaCount &&
         is_rule_enabled("pool.mark_before_release");
}

// Every other replica compares with this one in the current pool epoch before it is in sync.
bool OverwriteConfirmer::is_overwrite_final(uint32_t base_index, MapVersion map_version) const {
  const BaseSlice& base = context_.get_base(base_index);
  return base.may_use_sole_replica && base.pool_epoch > map_version &&
         context_.find_own_replica(base_index)->state == ReplicaState::kInSync &&
         count_pool_replicas(base, ReplicaState::kInSync) == 1 &&
         is_rule_enabled("pool.release_after_mark");
}

void OverwriteConfirmer::propose_marks() {
  const Timestamp now = context_.scheduler.get_time();
  if (now < next_proposal_time_) return;
  std::vector<ReplicaReport> replicas;
  for (const uint32_t base_index : std::exchange(unmarked_indexes_, {})) {
    if (is_replaceable(base_index)) {
      replicas.push_back({base_index, context_.get_base(base_index).pool_epoch});
    }
  }
  if (replicas.empty()) return;
  record_probe("pool.mark_before_release");
  next_proposal_time_ = now + context_.options.failure_timeout;
  context_.control.report_slices(
      {{.step = SliceStep::kConfirmation, .replicas = std::move(replicas)}});
}

void OverwriteConfirmer::confirm_urgent_batch() {
  if (overwritten_.get_new_block_count() >= (has_blocked_write() ? 1 : kLargeBatchBlockCount)) {
    confirm_new_blocks();
  }
}

bool OverwriteConfirmer::admit_write(const ReplacedBlockCounts& write,
                                     const ReplacedBlockCounts& pending) {
  const uint64_t kept_count = overwritten_.get_block_count();
  const bool is_within_limits =
      kept_count + pending.written_count + write.written_count <=
          context_.store.get_overwritten_block_limit() &&
      kept_count + pending.get_total() + write.get_total() <= kMaxKeptBlockCount;
  // One write at a time fits into the log's headroom. It does not wait for another slice's outage.
  const uint64_t ignored_count =
      is_rule_enabled("pool.ignore_inactive_overwrites") ? inactive_block_count_ : 0;
  const bool is_alone = pending.get_total() == 0 && kept_count <= ignored_count;
  if (is_within_limits || is_alone || write.get_total() == 0 ||
      !is_rule_enabled("pool.limit_overwrites")) {
    return true;
  }
  record_probe("pool.write_waits_for_confirmation");
  blocked_until_ = context_.scheduler.get_time() + 2 * context_.scheduler.get_tick_interval();
  return false;
}

bool OverwriteConfirmer::has_blocked_write() const {
  return context_.scheduler.get_time() < blocked_until_;
}

bool OverwriteConfirmer::is_inactive(const StoredBlock& block) const {
  const PoolReplica* own = context_.find_own_replica(block.base_index);
  return own == nullptr || !is_active(*own) ||
         count_pool_replicas(context_.get_base(block.base_index), ReplicaState::kInSync) == 0;
}

std::optional<std::vector<ShardId>> OverwriteConfirmer::list_confirming_peers(
    uint32_t base_index) const {
  const ClusterMap& map = context_.get_map();
  const BaseSlice& base = context_.get_base(base_index);
  if (is_replaceable(base_index) && count_active_replicas(base) < kMinPoolReplicaCount) {
    return std::nullopt;
  }
  // Any other replica copies from these before it is in sync.
  if (count_pool_replicas(base, ReplicaState::kInSync) != 0) {
    return list_active_peers(base, context_.get_shard_id());
  }
  // After a restart, collection keeps every recent overwrite, and the merge may need their space.
  if (!context_.store.is_space_short() || !is_rule_enabled("pool.confirm_before_merge")) {
    return std::nullopt;
  }
  // An undo returns only to the versions of a replica that can become in sync without this one.
  const bool skips_down_nodes = is_rule_enabled("pool.mark_before_release")
                                    ? is_complete(*context_.find_own_replica(base_index))
                                    : can_merge_without_down_nodes(map, base);
  std::vector<ShardId> peers = list_unmerged_replicas(context_, base_index);
  std::erase_if(peers, [&](ShardId peer) {
    const PoolReplica& replica = *std::ranges::find(base.pool_replicas, peer, &PoolReplica::shard);
    return is_partial(replica) || !is_trusted(replica) ||
           (skips_down_nodes && !map.is_node_up(peer.node));
  });
  return peers;
}

void OverwriteConfirmer::confirm_new_blocks() {
  context_.scheduler.add_task(confirm_batch(overwritten_.take_new_blocks()));
}

Task<> OverwriteConfirmer::confirm_batch(std::vector<StoredBlock> blocks) {
  Scheduler& scheduler = context_.scheduler;
  uint64_t inactive_count = 0;
  std::optional<MapVersion> first_map_version;
  for (Duration delay{0}; !blocks.empty();
       delay =
           std::clamp(2 * delay, scheduler.get_tick_interval(), context_.options.failure_timeout)) {
    co_await scheduler.wait_until(scheduler.get_time() + delay);
    if (!context_.is_serving) continue;
    // At the first attempt, the home's write is usually still on its way to the other replicas.
    first_map_version = first_map_version.value_or(context_.get_map().version);
    Attempt attempt{.first_map_version = *first_map_version,
                    .needs_copy = delay != Duration{0} && has_blocked_write()};
    co_await confirm_blocks(std::move(blocks), attempt);
    blocks = std::move(attempt.unconfirmed_blocks);
    inactive_block_count_ -= inactive_count;
    inactive_count =
        std::ranges::count_if(blocks, std::bind_front(&OverwriteConfirmer::is_inactive, this));
    inactive_block_count_ += inactive_count;
  }
}

Task<> OverwriteConfirmer::confirm_blocks(std::vector<StoredBlock> blocks, Attempt& attempt) {
  std::map<Query, std::vector<StoredBlock>> blocks_by_query;
  for (const StoredBlock& block : blocks) {
    // A replica that only promises to copy the overwrite could still be merged without this one.
    const bool needs_mark = attempt.needs_copy && is_replaceable(block.base_index);
    if (needs_mark) unmarked_indexes_.insert(block.base_index);
    if (context_.find_own_replica(block.base_index) == nullptr ||
        (context_.store.is_space_short() &&
         is_overwrite_final(block.base_index, attempt.first_map_version))) {
      overwritten_.release_block(block);
    } else if (auto peers = list_confirming_peers(block.base_index)) {
      blocks_by_query[{std::move(*peers), attempt.needs_copy && !needs_mark}].push_back(block);
    } else {
      attempt.unconfirmed_blocks.push_back(block);
    }
  }
  std::vector<Task<>> queries;
  queries.reserve(blocks_by_query.size());
  for (auto& [query, shared_blocks] : blocks_by_query) {
    queries.push_back(query_peers(query, std::move(shared_blocks), attempt));
  }
  for (Task<>& query : queries) co_await query;
  context_.scheduler.notify_change();
}

Task<> OverwriteConfirmer::query_peers(Query query, std::vector<StoredBlock> blocks,
                                       Attempt& attempt) {
  const ConfirmRequest request{.flags = query.needs_copy ? kConfirmBlocksWrites : 0};
  for (std::span<const StoredBlock> rest(blocks); !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), kMaxFetchedBlockCount));
    rest = rest.subspan(part.size());
    ByteVector confirmations(part.size(), std::byte{1});
    for (const ShardId peer : query.peers) {
      const ByteVector reply = co_await peers_.confirm_overwrites(peer, request, part);
      std::ranges::transform(confirmations, reply, confirmations.begin(), std::bit_and());
    }
    co_await context_.scheduler.acquire_cpu_time(std::ssize(part) * kConfirmationCost);
    std::vector<StoredBlock> refused_blocks;
    for (size_t index = 0; index < part.size(); ++index) {
      if (confirmations[index] == std::byte{0}) {
        refused_blocks.push_back(part[index]);
      } else {
        overwritten_.release_block(part[index]);
      }
    }
    // The overwrite may have been undone since.
    co_await context_.store.get_loader().load_block_extents(refused_blocks);
    for (const StoredBlock& block : refused_blocks) {
      if (context_.store.get_index().may_restore(block)) {
        attempt.unconfirmed_blocks.push_back(block);
      } else {
        overwritten_.release_block(block);
      }
    }
  }
}

}  // namespace symblock::pool
