#include "map/rollback.hpp"

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/data_loss.hpp"
#include "map/interim_homes.hpp"

namespace symblock {
namespace {

bool is_copy_rolled_back(const ClusterMap& map, const CacheCopy& copy) {
  return copy.since_epoch < map.find_node(copy.shard.node)->rollback_version;
}

}  // namespace

bool raise_sequence_numbers(MapEditor& editor, NodeId id, const SequenceRecord& record) {
  const Node* known = editor.get_map().find_node(id);
  if (known == nullptr || known->incarnation != record.incarnation) return false;
  Node node = *known;
  std::vector<SequenceNumber>& numbers = node.sequence_numbers;
  for (size_t index = 0; index < std::min(numbers.size(), record.numbers.size()); ++index) {
    numbers[index] = std::max(numbers[index], record.numbers[index]);
  }
  if (numbers == known->sequence_numbers) return false;
  editor.put_node(node);
  return true;
}

Transition make_sequence_number_transition(ShardId shard, SequenceNumber number) {
  return [=](MapEditor& editor) -> Result<void> {
    const Node* node = editor.get_map().find_node(shard.node);
    if (node != nullptr && node->start_version == number.start_version &&
        shard.index < node->shard_count) {
      SequenceRecord record{node->incarnation, std::vector<SequenceNumber>(shard.index + 1)};
      record.numbers.back() = number;
      if (raise_sequence_numbers(editor, shard.node, record)) return {};
    }
    return make_error(ESTALE, "sequence number {} of shard {} of node {} is obsolete",
                      number.counter, shard.index, shard.node);
  };
}

std::vector<uint32_t> list_rolled_back_indexes(const Node& known, const Node& node) {
  std::vector<uint32_t> indexes;
  const size_t count = std::min(known.sequence_numbers.size(), node.sequence_numbers.size());
  for (uint32_t index = 0; index < count; ++index) {
    if (node.sequence_numbers[index] < known.sequence_numbers[index] &&
        is_rule_enabled("map.compare_sequence_numbers")) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

bool is_copy_distrusted(const ClusterMap& map, const CacheCopy& copy) {
  return is_copy_rolled_back(map, copy) ||
         (copy.since_epoch < map.find_node(copy.shard.node)->cache_modified_version &&
          is_rule_enabled("map.compare_change_times"));
}

// Files of 0.2.0 or earlier that were copied after their controllers had stopped have only new
// change times. For both to be old, they would have to be from one moment after the last record of
// either.
bool is_copy_current(const ClusterMap& map, const Slice& slice, const CacheCopy& copy) {
  if (!is_copy_distrusted(map, copy)) return true;
  const auto is_agreeing = [&](const CacheCopy& other) {
    return other.shared_version == copy.shared_version && !is_copy_rolled_back(map, other);
  };
  return slice.retained.size() >= 2 && std::ranges::all_of(slice.retained, is_agreeing) &&
         is_rule_enabled("map.trust_agreeing_copies");
}

bool may_store_record(const ClusterMap& map, const Slice& slice, const BlockAddress& address) {
  if (slice.is_recovering && slice.interim_version != 0 &&
      is_rule_enabled("pool.filter_records_after_interim_home")) {
    const Volume* volume = map.find_volume(address.volume_id);
    if (volume == nullptr || !needs_retained_copy(slice.interim_version, *volume)) return false;
  }
  if (!slice.is_recovering || !is_copy_older_than_loss(slice, *slice.home) ||
      !is_rule_enabled("pool.filter_distrusted_records")) {
    return true;
  }
  const Volume* volume = map.find_volume(address.volume_id);
  return volume != nullptr && slice.loss_version > get_last_clear_version(*volume) &&
         !is_auxiliary_block(address.block_index);
}

}  // namespace symblock
