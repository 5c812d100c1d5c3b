#include "pool/overwrite_confirmer.hpp"

#include <numeric>

#include "base/test_hooks.hpp"
#include "pool/replica_pull.hpp"

namespace symblock::pool {
namespace {

constexpr size_t kLargeBatchBlockCount = 4096;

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
    if (own == nullptr || own->state == ReplicaState::kInSync) {
      overwritten_.remove_untracked_replica(base_index);
    }
  }
}

void OverwriteConfirmer::confirm_large_batch() {
  if (overwritten_.get_new_block_count() >= kLargeBatchBlockCount) confirm_new_blocks();
}

void OverwriteConfirmer::confirm_new_blocks() {
  context_.scheduler.add_task(confirm_batch(overwritten_.take_new_blocks()));
}

Task<> OverwriteConfirmer::confirm_batch(std::vector<StoredBlock> blocks) {
  Scheduler& scheduler = context_.scheduler;
  const auto count = unconfirmed_counts_.insert(unconfirmed_counts_.end(), 0);
  for (Duration delay{0}; !blocks.empty();
       delay =
           std::clamp(2 * delay, scheduler.get_tick_interval(), context_.options.failure_timeout)) {
    co_await scheduler.wait_until(scheduler.get_time() + delay);
    if (!context_.is_serving) continue;
    std::vector<StoredBlock> unconfirmed_blocks;
    co_await confirm_blocks(std::move(blocks), unconfirmed_blocks);
    blocks = std::move(unconfirmed_blocks);
    // Two full shards would otherwise each wait for space for the writes that the other has stored.
    const uint64_t limit = context_.store.get_overwritten_block_limit();
    const size_t older_count = std::reduce(unconfirmed_counts_.begin(), count);
    for (; !blocks.empty() && older_count + blocks.size() > limit; blocks.pop_back()) {
      overwritten_.release_block(blocks.back());
    }
    *count = blocks.size();
  }
  unconfirmed_counts_.erase(count);
}

Task<> OverwriteConfirmer::confirm_blocks(std::vector<StoredBlock> blocks,
                                          std::vector<StoredBlock>& unconfirmed_blocks) {
  std::map<std::vector<ShardId>, std::vector<StoredBlock>> blocks_by_peers;
  for (const StoredBlock& block : blocks) {
    const BaseSlice& base = context_.get_base(block.base_index);
    if (context_.find_own_replica(block.base_index) == nullptr) {
      overwritten_.release_block(block);
    } else if (count_pool_replicas(base, ReplicaState::kInSync) == 0) {
      unconfirmed_blocks.push_back(block);
    } else {
      // Any other replica copies from these before it is in sync.
      blocks_by_peers[list_active_peers(base, context_.get_shard_id())].push_back(block);
    }
  }
  std::vector<Task<>> queries;
  queries.reserve(blocks_by_peers.size());
  for (auto& [peers, shared_blocks] : blocks_by_peers) {
    queries.push_back(query_peers(peers, std::move(shared_blocks), unconfirmed_blocks));
  }
  for (Task<>& query : queries) co_await query;
}

Task<> OverwriteConfirmer::query_peers(std::vector<ShardId> peers, std::vector<StoredBlock> blocks,
                                       std::vector<StoredBlock>& unconfirmed_blocks) {
  for (std::span<const StoredBlock> rest(blocks); !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), kMaxFetchedBlockCount));
    rest = rest.subspan(part.size());
    ByteVector confirmations(part.size(), std::byte{1});
    for (const ShardId peer : peers) {
      const ByteVector reply = co_await peers_.confirm_overwrites(peer, part);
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
        unconfirmed_blocks.push_back(block);
      } else {
        overwritten_.release_block(block);
      }
    }
  }
}

}  // namespace symblock::pool
