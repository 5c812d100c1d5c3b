// The map's part in drains. docs/operations.md describes the behavior.
#pragma once

#include <cstddef>
#include <string_view>

#include "map/map_editor.hpp"

namespace symblock {

// Returns "administrator", "shutdown" or "slow".
std::string_view get_drain_reason_name(DrainReason reason);

// Returns the number of cached copies or pool replicas on the node, in any state.
size_t count_node_copies(const ClusterMap& map, const Node& node);

// Returns the number of failure domains that have a node of `role` that is up.
size_t count_up_domains(const ClusterMap& map, NodeRole role);

// Fails unless other nodes that are up and not draining can hold both copies of every slice.
Result<void> check_drain_targets(const ClusterMap& map, const Node& node);

// An administrator's drain. Fails if check_drain_targets does.
Result<void> drain_node(MapEditor& editor, std::string_view name);

// `node` may be null.
bool is_drained_as_slow(const Node* node);
// Returns those of `ids` that are up and not draining.
std::vector<const Node*> list_undrained_nodes(const ClusterMap& map, std::span<const NodeId> ids);
// Fails if the node is draining, if check_drain_targets fails, or if an eighth of the nodes of its
// role, and at least one, are drained as slow.
Result<void> check_slow_drain(const ClusterMap& map, NodeId id);
// Drains the node with DrainReason::kSlow, unless check_slow_drain fails.
Result<void> drain_slow_node(MapEditor& editor, NodeId id, bool is_backoff_reset);
// Fails unless the node is draining with DrainReason::kSlow.
Result<void> resume_slow_node(MapEditor& editor, NodeId id);

}  // namespace symblock
