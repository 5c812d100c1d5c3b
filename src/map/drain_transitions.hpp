// The map's part in drains. docs/operations.md describes the behavior.
#pragma once

#include <cstddef>
#include <string_view>

#include "map/map_editor.hpp"

namespace symblock {

// Returns "administrator", "shutdown", "slow" or "file_system_full".
std::string_view get_drain_reason_name(DrainReason reason);

// Returns the number of cached copies or pool replicas on the node, in any state.
size_t count_node_copies(const ClusterMap& map, const Node& node);

// Returns the number of failure domains that have a node of `role` that is up.
size_t count_up_domains(const ClusterMap& map, NodeRole role);

// The same without the nodes that are draining, and without `excluded_id`.
size_t count_target_domains(const ClusterMap& map, NodeRole role, NodeId excluded_id = 0);

// Fails unless other nodes that are up and not draining can hold `copy_count` copies of every
// slice.
Result<void> check_drain_targets(const ClusterMap& map, const Node& node, uint32_t copy_count = 2);

// An administrator's drain. Fails if check_drain_targets does for the cluster's number of copies.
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

// `node` may be null.
bool is_drained_as_full(const Node* node);
bool is_drained_by_administrator(const Node* node);
// Makes is_drained_as_full true. Fails if it is true already, or if the node is down.
Result<void> drain_full_node(MapEditor& editor, NodeId id);
// Fails unless is_drained_as_full. An administrator's drain continues.
Result<void> resume_full_node(MapEditor& editor, NodeId id);
// Makes those replicas of `shard` retained that have an in-sync peer, so that writes go to their
// replacements. Fails if there is none, the node is not draining, or check_drain_targets fails.
Result<void> retain_unwritable_replicas(MapEditor& editor, ShardId shard);

}  // namespace symblock
