// The map's part in planned shutdowns. docs/nodes.md describes the behavior.
#pragma once

#include <cstddef>
#include <string_view>

#include "map/map_editor.hpp"

namespace symblock {

enum class ShutdownAction : uint8_t {
  kBegin,        // Set is_shutting_down, and drain a controller.
  kWait,         // Exiting now would reduce redundancy or availability.
  kStopCluster,  // Every controller is shutting down, so the dirty data must go to the pool.
  kEvict,        // Other nodes have everything that they need to take over.
  kExit,
};

struct ShutdownStep {
  ShutdownAction action = ShutdownAction::kExit;
  // For kWait: what is awaited, as a plural noun phrase, and how many of those remain.
  std::string_view awaited_description;
  size_t awaited_count = 0;
  // For kEvict and kExit: no later destage may be possible, so shutdown markers come first.
  bool needs_destage = false;
  // For kWait: the node is evicted, and only its copies can become the homes of dirty slices.
  bool needs_admission = false;
};

// Returns the next step of a node that is to exit.
ShutdownStep plan_shutdown_step(const ClusterMap& map, const Node& node);
// Returns the other nodes that are up and serve a slice or a base slice together with `node`.
std::vector<NodeId> list_partner_nodes(const ClusterMap& map, const Node& node);
// Makes the map change of `action`. Fails with ESTALE unless that is the node's next step.
Result<void> apply_shutdown_step(MapEditor& editor, NodeId id, ShutdownAction action);

// Returns the newest map version at which a client is known to have used a stopped cluster, or 0.
// Returns the map's own version if a host is attached, or unless `pool_node` awaits a power-off.
MapVersion get_last_use_version(const ClusterMap& map, NodeId pool_node);
// Whether the sole replica of `base` need not confirm itself yet. Once it has, the other replicas
// cannot start without it, which matters if the machines are being shut down in turn.
bool is_confirmation_deferred(const BaseSlice& base, MapVersion last_use_version);

// Whether the node is a pool node that has shut down, and has time left to return and catch up.
bool is_restart_awaited(const Node& node);
// Whether `own` replaces the replica of such a node, and so takes writes but copies no old data.
// That does not apply while an in-sync replica's node waits for a second replica before its exit.
bool is_rebuild_postponed(const ClusterMap& map, const BaseSlice& base, const PoolReplica& own);
// Starts the postponed rebuilds. Returns false, without edits, if no restart is awaited.
bool cancel_awaited_restarts(MapEditor& editor);

}  // namespace symblock
