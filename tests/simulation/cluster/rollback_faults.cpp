// Rollbacks that overlap other faults, and so may leave no trusted copy.
#include "base/serialization.hpp"
#include "map/rollback.hpp"
#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {

FaultInjector::Undo FaultInjector::roll_back_slice_holders() {
  const MapPointer map = cluster_.get_map();
  const Slice& slice = map->get_slice(random_.draw_bits());
  std::vector<ShardId> holders;
  for (const auto& copy : {slice.home, slice.mirror}) {
    if (copy) holders.push_back(copy->shard);
  }
  return roll_back_or_erase_holders(holders);
}

FaultInjector::Undo FaultInjector::roll_back_pool_replicas() {
  const MapPointer map = cluster_.get_map();
  std::vector<ShardId> holders;
  for (const PoolReplica& replica : map->get_base_slice(random_.draw_bits()).pool_replicas) {
    holders.push_back(replica.shard);
  }
  return roll_back_or_erase_holders(holders);
}

// Takes the snapshots now. The holders crash when the fault ends, so other faults come in between.
FaultInjector::Undo FaultInjector::roll_back_or_erase_holders(const std::vector<ShardId>& holders) {
  std::vector<std::pair<SimulatedNode*, SimulatedNode::StorageSnapshot>> snapshots;
  for (const ShardId shard : holders) {
    SimulatedNode& node = cluster_.get_node(shard);
    snapshots.emplace_back(&node, node.take_storage_snapshot());
  }
  return [this, snapshots = std::move(snapshots)] {
    for (const auto& [node, snapshot] : snapshots) node->kill();
    cluster_.run_for(random_.draw_duration(10us, 2 * kFailureTimeout));
    for (const auto& [node, snapshot] : snapshots) {
      if (node->is_running() || random_.draw_chance(0.15)) continue;
      if (random_.draw_chance(0.3)) {
        node->erase_storage();
      } else {
        roll_back_with_evidence(*node, snapshot);
      }
    }
    restart_and_accept_losses();
  };
}

// A rollback that leaves no evidence is outside the promises, so such files stay as they are.
void FaultInjector::roll_back_with_evidence(SimulatedNode& node,
                                            const SimulatedNode::StorageSnapshot& snapshot) {
  const std::vector<SequenceNumber> recorded = list_recorded_sequence_numbers(node);
  const size_t file_count = std::min(recorded.size(), snapshot.max_sequence_numbers.size());
  for (size_t index = 0; index < file_count; ++index) {
    const bool is_detectable = snapshot.max_sequence_numbers[index] < recorded[index];
    if (!node.is_controller()) {
      if (is_detectable && random_.draw_chance(0.8)) node.roll_back_file(snapshot, index);
    } else if (is_detectable || !std::exchange(has_unrecorded_rollback_, true)) {
      node.roll_back_file(snapshot);
      if (!is_detectable || random_.draw_chance(0.5)) node.touch_cache();
    }
  }
}

std::vector<SequenceNumber> FaultInjector::list_recorded_sequence_numbers(
    const SimulatedNode& node) {
  const MapPointer map = cluster_.get_map();
  const Node* entry = map->find_node(node.get_name());
  // The admission of a later process may still commit, with the numbers that it has found.
  if (entry == nullptr || entry->incarnation != node.get_incarnation()) return {};
  // After a timeout, an older record may still replace the stored one.
  if (noisy_database_.timeout_probability != 0) return entry->sequence_numbers;
  const auto record = decode_value<SequenceRecord>(
      cluster_.get_environment().database.get_contents().node_records[node.get_name()], "record");
  MapEditor editor(map);
  if (record) raise_sequence_numbers(editor, entry->id, *record);
  return editor.get_map().find_node(entry->id)->sequence_numbers;
}

}  // namespace symblock::simulation
