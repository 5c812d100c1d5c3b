#include "map/replica_verification.hpp"

#include <algorithm>
#include <cerrno>
#include <vector>

#include "base/test_hooks.hpp"
#include "map/pool_placement.hpp"

namespace symblock {
namespace {

struct ReplicaAddress {
  size_t base_index = 0;
  ShardId shard;
};

bool is_below(SequenceNumber found, SequenceNumber number) {
  return found.start_version == number.start_version && found.counter < number.counter &&
         is_rule_enabled("map.compare_sequence_numbers");
}

bool has_older_replica(const BaseSlice& base, ShardId shard, SequenceNumber number) {
  const PoolReplica* replica = find_pool_replica(base, shard);
  return replica != nullptr && replica->unverified && is_below(replica->unverified->found, number);
}

auto make_older_source_predicate(ShardId shard, SequenceNumber number) {
  return [=](const MergeSource& source) {
    return source.shard == shard && is_below(source.found, number);
  };
}

// Returns the unverified replicas of offline base slices that also have one on a down node, if the
// controllers' caches have every reply that the records may lack.
std::vector<ReplicaAddress> list_verifiable_replicas(const ClusterMap& map) {
  const auto is_down = [&](const PoolReplica& replica) {
    return !map.is_node_up(replica.shard.node);
  };
  std::vector<ReplicaAddress> addresses;
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    const BaseSlice& base = *map.base_slices[index];
    if (count_pool_replicas(base, ReplicaState::kInSync) != 0 ||
        std::ranges::none_of(base.pool_replicas, is_down)) {
      continue;
    }
    for (const PoolReplica& replica : base.pool_replicas) {
      if (replica.unverified && !is_down(replica) &&
          (replica.unverified->recorded_version >= map.settings.cache_loss_version ||
           !is_rule_enabled("map.verification_needs_all_caches"))) {
        addresses.push_back({index, replica.shard});
      }
    }
  }
  return addresses;
}

bool is_checked_by_all_controllers(const ClusterMap& map, NodeId pool_node) {
  const MapVersion start_version = map.find_node(pool_node)->start_version;
  return std::ranges::all_of(std::views::values(*map.nodes), [=](const Node& node) {
    return node.role != NodeRole::kController || node.checked_version >= start_version;
  });
}

bool is_verification_due(const ClusterMap& map, NodeId id, MapVersion checked_version) {
  const Node* controller = map.find_node(id);
  return controller != nullptr &&
         std::ranges::any_of(list_verifiable_replicas(map), [&](const ReplicaAddress& address) {
           const MapVersion start_version = map.find_node(address.shard.node)->start_version;
           return controller->checked_version < start_version
                      ? checked_version >= start_version
                      : is_checked_by_all_controllers(map, address.shard.node);
         });
}

}  // namespace

void mark_unverified_replicas(MapEditor& editor, const Node& predecessor, const Node& node,
                              MapVersion recorded_version) {
  const auto& bases = editor.get_map().base_slices;
  for (size_t index = 0; index < bases.size(); ++index) {
    const auto& replicas = bases[index]->pool_replicas;
    const auto replica = std::ranges::find_if(replicas, make_node_predicate(node.id));
    if (replica == replicas.end() || replica->unverified || !is_trusted(*replica) ||
        replica->retained_epoch <= predecessor.start_version) {
      continue;
    }
    const ShardId shard = replica->shard;
    SequenceNumber found{predecessor.start_version, 0};
    if (shard.index < node.sequence_numbers.size()) {
      found = std::max(found, node.sequence_numbers[shard.index]);
    }
    edit_pool_replica(editor, index, shard).unverified = {found, recorded_version};
  }
}

void record_merge_sources(const ClusterMap& map, BaseSlice& base) {
  const bool has_three = base.has_three_complete_replicas;
  base.merge_sources.clear();
  base.merge_destroyed_count = base.destroyed_replica_count;
  // The merge has skipped the nodes that are down, and the third holder makes up for one of them.
  if (has_three) {
    base.merge_destroyed_count += count_down_domains(map, base);
    base.merge_destroyed_count -= std::min(base.merge_destroyed_count, 1U);
  }
  for (const PoolReplica& replica : base.pool_replicas) {
    if (!is_trusted(replica) || (has_three && !map.is_node_up(replica.shard.node))) continue;
    if (replica.unverified) {
      base.merge_sources.push_back({replica.shard, replica.unverified->found});
    } else if (has_three ? !is_partial(replica) : is_complete(replica)) {
      base.merge_sources.clear();
      return;
    }
  }
}

bool is_rollback_proven(const ClusterMap& map, ShardId shard, SequenceNumber number) {
  return std::ranges::any_of(map.base_slices, [=](const auto& base) {
    return has_older_replica(*base, shard, number) ||
           (std::ranges::any_of(base->merge_sources, make_older_source_predicate(shard, number)) &&
            is_rule_enabled("map.check_merge_sources"));
  });
}

Transition make_rollback_transition(ShardId shard, SequenceNumber number) {
  return [=](MapEditor& editor) -> Result<void> {
    const ClusterMap& map = editor.get_map();
    if (!is_rollback_proven(map, shard, number)) {
      return make_error(ESTALE, "the rollback of shard {} of node {} is recorded", shard.index,
                        shard.node);
    }
    const auto is_older_source = make_older_source_predicate(shard, number);
    for (size_t index = 0; index < map.base_slices.size(); ++index) {
      if (has_older_replica(*map.base_slices[index], shard, number)) {
        distrust_pool_replica(editor, index, shard);
      }
      if (std::ranges::none_of(map.base_slices[index]->merge_sources, is_older_source)) continue;
      BaseSlice& base = editor.edit_pool_placement(index);
      std::erase_if(base.merge_sources, is_older_source);
      if (++base.merge_destroyed_count >= kMinPoolReplicaCount) declare_pool_loss(editor, index);
    }
    return {};
  };
}

Transition plan_replica_verification(const ClusterMap& map, NodeId id, MapVersion checked_version) {
  if (!is_verification_due(map, id, checked_version) || !is_rule_enabled("map.verify_replicas")) {
    return nullptr;
  }
  return [=](MapEditor& editor) -> Result<void> {
    const ClusterMap& edited_map = editor.get_map();
    if (!is_verification_due(edited_map, id, checked_version)) {
      return make_error(ESTALE, "no replica awaits the check of controller {}", id);
    }
    Node controller = *edited_map.find_node(id);
    controller.checked_version = std::max(controller.checked_version, checked_version);
    editor.put_node(controller);
    for (const auto& [base_index, shard] : list_verifiable_replicas(edited_map)) {
      if (!is_checked_by_all_controllers(edited_map, shard.node)) continue;
      record_probe("pool.replica_verified");
      edit_pool_replica(editor, base_index, shard).unverified.reset();
    }
    return {};
  };
}

}  // namespace symblock
