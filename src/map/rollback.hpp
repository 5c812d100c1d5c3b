// The evidence that a node's storage is an old copy, and which cached copies it leaves trusted.
//
// A sequence number below a recorded one proves a rollback. A cache that another program has
// modified may have been rolled back to a moment after the last record.
#pragma once

#include <cstdint>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

// Sequence numbers that the storage of one process has reached, as in Node::sequence_numbers.
struct SequenceRecord {
  uint64_t incarnation = 0;
  std::vector<SequenceNumber> numbers;
  bool is_exact = false;       // The process acknowledges no write beyond the numbers.
  MapVersion map_version = 0;  // The process had adopted it before it read the numbers.

  friend bool operator==(const SequenceRecord&, const SequenceRecord&) = default;
};

// Raises the sequence numbers of node `id`, if the map lists it with the record's incarnation.
// Returns whether that changed any.
bool raise_sequence_numbers(MapEditor& editor, NodeId id, const SequenceRecord& record);

// Raises the sequence number of a pool shard to `number`, which its current process has reached.
// Fails with ESTALE if that changes nothing.
Transition make_sequence_number_transition(ShardId shard, SequenceNumber number);

// Returns the indexes at which `node` has a lower sequence number than `known`, its entry in the
// map. Both have the same storage_id.
std::vector<uint32_t> list_rolled_back_indexes(const Node& known, const Node& node);

// Whether there is evidence of a rollback of the cache of `copy` since the copy was added.
bool is_copy_distrusted(const ClusterMap& map, const CacheCopy& copy);

// Whether `copy`, a retained copy of `slice` that has reported, has every acknowledged write that
// the pool lacks. That holds for a trusted copy, and for two that agree although both were
// modified, if their processes could not mark them as final.
bool is_copy_current(const ClusterMap& map, const Slice& slice, const CacheCopy& copy);

// Whether `slice` was declared lost in spite of `copy`, which was distrusted.
constexpr bool is_copy_older_than_loss(const Slice& slice, const CacheCopy& copy) {
  return copy.since_epoch < slice.loss_version;
}

// Whether the pool takes a record for `address` from the home of `slice`. From a distrusted copy it
// takes only the data of the volumes that the loss affects, of which it keeps the newer versions.
// Locks and intents may belong to writes that finished long ago, and would replace newer data.
// From the copy that follows an interim home it takes only the volumes that have waited for it.
bool may_store_record(const ClusterMap& map, const Slice& slice, const BlockAddress& address);

}  // namespace symblock
