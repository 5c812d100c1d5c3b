// Changes to the cluster's membership. Each edits nothing if it returns an error. None gives slices
// new homes or mirrors, which is the repair planner's job.
#pragma once

#include <string_view>

#include "map/map_editor.hpp"

namespace symblock {

// Fails if the map's node of the same name cannot become `node`.
Result<void> check_admission(const ClusterMap& map, const Node& node);

// What a starting process knows of its storage, besides the sequence numbers.
struct StorageEvidence {
  // If not 0, the cache is the final state of an earlier process, which had this map version.
  MapVersion exit_map_version = 0;
  // The predecessor's sequence numbers in the map cover every write that it acknowledged, or else
  // those from before the map version `recorded_version`.
  bool has_exact_record = false;
  MapVersion recorded_version = 0;
};

// Marks the process `node` up, after evicting an earlier incarnation. Only its name, role,
// failure_domain, control_endpoint, shard_count, incarnation, storage_id, cache_change_times,
// sequence_numbers, shard_capacity, marks_final_state and machine_id are used.
Result<void> admit_node(MapEditor& editor, Node node, const StorageEvidence& evidence = {});

// The node must be up.
void evict_node(MapEditor& editor, NodeId id, NodeId unreachable_peer = 0);

Result<void> set_node_draining(MapEditor& editor, std::string_view name, bool is_draining);

// The node must be down, or be drained of its copies. `is_powered_off` states that its process no
// longer runs (map/witnesses.hpp).
Result<void> remove_node(MapEditor& editor, std::string_view name, bool accept_data_loss,
                         bool is_powered_off = false);

// Removes every mirror, so that the homes destage everything and mark their slices clean.
void stop_cluster(MapEditor& editor);

}  // namespace symblock
