// A home that is cut off together with its witnesses still answers requests. Its slice may serve
// elsewhere only once one of those processes has adopted its eviction or has exited, so the map
// never drops the last of them without that proof (docs/protocol.md).
#pragma once

#include "map/cluster_map.hpp"

namespace symblock {

// Whether the last home and the last mirror of `slice`, which has no mirror now, may both still run
// with a map in which they confirm each other's requests.
bool may_have_serving_pair(const Slice& slice);

// Returns a Node::machine_id: the low half is from `file_id`, the machine ID file's, and the high
// half from `data_directory_id`. A half is 0 if its argument is 0.
uint64_t make_machine_id(uint64_t file_id, uint64_t data_directory_id);

// Whether the start of the process `node` proves that `predecessor`, of the same name, has exited.
bool has_predecessor_exited(const ClusterMap& map, const Node& predecessor, const Node& node);

// Fails with EHOSTUNREACH if the copies of `node` may be dropped only once its process has exited.
Result<void> check_other_witnesses(const ClusterMap& map, const Node& node);

}  // namespace symblock
