// Limits a shard's intents to a share of the caches, because control blocks cannot be evicted.
#pragma once

#include <algorithm>
#include <cstddef>
#include <set>

#include "controller/request/request.hpp"

namespace symblock {

class IntentBudget {
 public:
  explicit IntentBudget(size_t slot_count) : slot_count_(slot_count) {}

  // The smallest cache may have a copy of every slice, and so the locks of all shards' intents.
  void handle_map(const ClusterMap& map) {
    size_t min_slot_count = slot_count_;
    size_t shard_count = 0;
    for (const auto& [id, node] : *map.nodes) {
      if (node.role != NodeRole::kController) continue;
      shard_count += node.shard_count;
      if (node.shard_capacity != 0 && is_rule_enabled("limit_intents_by_smallest_cache")) {
        min_slot_count = std::min(min_slot_count, node.shard_capacity / kBlockSize);
      }
    }
    max_count_ =
        1 + std::min(slot_count_ / kSlotsPerIntent,
                     min_slot_count / kSlotsPerForeignIntent / std::max<size_t>(shard_count, 1));
  }

  // Returns whether `request` may start an intent. The last free one is reserved for the oldest
  // request that was refused, or a busy home would take each that it frees. Intents that wait for
  // the pool must not stop other volumes, so a volume's only intent has twice the limit.
  bool try_reserve(const Request& request) {
    const bool is_oldest = reserving_request_ == nullptr ||
                           !reserving_request_->is_older_than(request) ||
                           !is_rule_enabled("reserve_intent");
    const VolumeId volume_id = request.header.volume_id;
    const bool is_next_of_idle_volume =
        !volume_ids_.contains(volume_id) &&
        (is_oldest || reserving_request_->header.volume_id != volume_id);
    const size_t limit = is_next_of_idle_volume ? 2 * max_count_ : max_count_;
    if (volume_ids_.size() + (is_oldest ? 0 : 1) < limit) return true;
    if (is_oldest) reserving_request_ = &request;
    return false;
  }
  void cancel_reservation(const Request& request) {
    if (reserving_request_ == &request) reserving_request_ = nullptr;
  }

  // Resumed intents may exceed the limit.
  void add_intent(VolumeId volume_id) { volume_ids_.insert(volume_id); }
  void remove_intent(VolumeId volume_id) { volume_ids_.erase(volume_ids_.find(volume_id)); }

 private:
  static constexpr size_t kSlotsPerIntent = 128;
  // With up to 36 cells each, twice the limit of intents takes less than a quarter of a cache.
  static constexpr size_t kSlotsPerForeignIntent = 5;

  size_t slot_count_;
  size_t max_count_ = 1;
  std::multiset<VolumeId> volume_ids_;  // One entry per intent.
  const Request* reserving_request_ = nullptr;
};

}  // namespace symblock
