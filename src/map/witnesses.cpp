#include "map/witnesses.hpp"

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/interim_homes.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

constexpr uint64_t kFileIdMask = UINT32_MAX;

// Below version 5, the map cannot record a dropped witness.
bool can_record_witnesses(const ClusterMap& map) {
  return map.settings.cluster_version >= kClusterVersion5;
}

bool is_last_cache_witness(const ClusterMap& map, const Slice& slice, NodeId id) {
  const auto is_on_node = [id](const CacheCopy& copy) { return copy.shard.node == id; };
  return may_have_serving_pair(slice) &&
         (slice.has_dropped_witness || !can_record_witnesses(map)) &&
         ((slice.home && is_on_node(*slice.home)) ||
          std::ranges::any_of(slice.retained, is_on_node));
}

// A complete replica has been a witness of every former home, and a merge waits for it.
bool is_last_pool_witness(const ClusterMap& map, const BaseSlice& base, NodeId id) {
  const auto own = std::ranges::find_if(base.pool_replicas, make_node_predicate(id));
  if (own == base.pool_replicas.end() || !is_trusted(*own)) return false;
  if (is_data_lost_without(base, id) && (base.has_dropped_witness || !can_record_witnesses(map))) {
    return true;
  }
  return base.may_use_sole_replica && is_complete(*own) &&
         std::ranges::count_if(base.pool_replicas, is_complete) == 1;
}

}  // namespace

// A copy reports its shared version only once its shard has adopted the eviction. A home that is up
// may be cut off and not evicted yet.
bool may_have_serving_pair(const Slice& slice) {
  const auto unreported_count =
      std::ranges::count(slice.retained, WriteVersion{0}, &CacheCopy::shared_version);
  const bool has_serving_home = has_complete_home(slice) && !slice.is_recovering;
  return unreported_count + (has_serving_home ? 1 : 0) + (slice.has_dropped_witness ? 1 : 0) >= 2;
}

uint64_t make_machine_id(uint64_t file_id, uint64_t data_directory_id) {
  return (file_id & kFileIdMask) | (data_directory_id & ~kFileIdMask);
}

// A process locks its storage, its machine ID file and its data_dir, so each of them is a proof.
// Below version 5, the predecessor is assumed to have run on the same machine.
bool has_predecessor_exited(const ClusterMap& map, const Node& predecessor, const Node& node) {
  const auto is_half_equal = [&](uint64_t mask) {
    return (node.machine_id & mask) != 0 &&
           ((predecessor.machine_id ^ node.machine_id) & mask) == 0;
  };
  return predecessor.storage_id == node.storage_id || is_half_equal(kFileIdMask) ||
         is_half_equal(~kFileIdMask) || predecessor.machine_id == node.machine_id ||
         !can_record_witnesses(map);
}

Result<void> check_other_witnesses(const ClusterMap& map, const Node& node) {
  const auto slice_count =
      node.role == NodeRole::kPool
          ? std::ranges::count_if(
                map.base_slices,
                [&](const auto& base) { return is_last_pool_witness(map, *base, node.id); })
          : std::ranges::count_if(map.get_slices(), [&](const Slice& slice) {
              return is_last_cache_witness(map, slice, node.id);
            });
  if (slice_count == 0 || !is_rule_enabled("map.keep_last_witness")) return {};
  return make_error(EHOSTUNREACH,
                    "the last process of node {:?} may only be cut off, and may still serve {} "
                    "slices to other hosts: reconnect it, or power its machine off and run "
                    "'symblock {} remove {} --accept-data-loss --powered-off'",
                    node.name, slice_count, node.role == NodeRole::kPool ? "pool" : "controller",
                    node.name);
}

}  // namespace symblock
