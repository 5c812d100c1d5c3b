#include "pool/surplus_replicas.hpp"

#include "map/replica_planner.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {

void SurplusReplicas::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  for (const size_t index : map.list_changed_bases(previous)) {
    const PoolReplica* own = context_.find_own_replica(index);
    if (own != nullptr && !is_partial(*own)) {
      partial_indexes_.erase(index);
      complete_indexes_.insert(index);
    } else if (complete_indexes_.erase(index) != 0 || own != nullptr) {
      partial_indexes_.insert(index);
    }
    if (own == nullptr && partial_indexes_.contains(index)) {
      dropped_indexes_.insert(index);
    } else {
      dropped_indexes_.erase(index);
    }
  }
  const double balanced_count =
      estimate_balanced_replica_count(map, *map.find_node(context_.get_shard_id().node));
  permanent_share_ =
      balanced_count / std::max(balanced_count, static_cast<double>(complete_indexes_.size()));
}

void SurplusReplicas::handle_tick() {
  std::erase_if(dropped_indexes_, [this](uint32_t index) {
    if (!context_.store.get_index().get_replica(index).get_extents().empty()) return false;
    partial_indexes_.erase(index);
    return true;
  });
}

uint64_t SurplusReplicas::count_partial_blocks() const {
  uint64_t block_count = 0;
  for (const uint32_t index : partial_indexes_) {
    block_count += context_.store.get_index().get_replica(index).directory->data_block_count;
  }
  return block_count;
}

}  // namespace symblock::pool
