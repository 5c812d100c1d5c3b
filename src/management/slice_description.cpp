#include "management/slice_description.hpp"

#include "map/move_transitions.hpp"

namespace symblock {
namespace {

Json list_copy_nodes(const ClusterMap& map, const std::vector<CacheCopy>& copies) {
  Json names = Json::array();
  for (const CacheCopy& copy : copies) names.push_back(map.find_node(copy.shard.node)->name);
  return names;
}

Json list_copy_nodes(const ClusterMap& map, const std::optional<CacheCopy>& copy) {
  return copy ? list_copy_nodes(map, std::vector{*copy}) : Json::array();
}

Json list_replica_nodes(const ClusterMap& map, const Slice& slice, ReplicaState state) {
  Json names = Json::array();
  for (const PoolReplica& replica : map.get_base_slice(slice.first_key).pool_replicas) {
    if (replica.state == state) names.push_back(map.find_node(replica.shard.node)->name);
  }
  return names;
}

}  // namespace

Json describe_slice(const ClusterMap& map, const Slice& slice) {
  // Keys are text, because many JSON parsers round integers above 2^53.
  return {{"first_key", fmt::format("{:016x}", slice.first_key)},
          {"last_key", fmt::format("{:016x}", slice.last_key)},
          {"epoch", slice.epoch},
          {"home", slice.home ? Json(map.find_node(slice.home->shard.node)->name) : Json()},
          {"home_shard", slice.home ? Json(slice.home->shard.index) : Json()},
          {"mirrors", list_copy_nodes(map, slice.mirror)},
          {"mirror_shard", slice.mirror ? Json(slice.mirror->shard.index) : Json()},
          {"is_moving", is_moving(slice)},
          {"syncing", list_copy_nodes(map, slice.syncing)},
          {"retained", list_copy_nodes(map, slice.retained)},
          {"may_be_dirty", slice.may_be_dirty},
          {"pool_nodes", list_replica_nodes(map, slice, ReplicaState::kInSync)},
          {"syncing_pool_nodes", list_replica_nodes(map, slice, ReplicaState::kSyncing)},
          {"retained_pool_nodes", list_replica_nodes(map, slice, ReplicaState::kRetained)}};
}

}  // namespace symblock
