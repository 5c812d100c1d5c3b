#include "management/pool_settings.hpp"

#include <memory>

#include "management/cluster_status.hpp"
#include "management/command_error.hpp"
#include "management/node_drain.hpp"
#include "map/pool_placement.hpp"

namespace symblock {

void set_pool_replicas(ClusterConnection& connection, uint32_t replica_count) {
  require_success<UsageError>(check_pool_replica_count(replica_count));
  connection.fetch_confirmed_map();
  ClusterStatus status = require_success(fetch_status(connection));
  if (replica_count > status.map->settings.pool_replica_count) {
    // A dry run. Its new replicas are partial, so they do not count as stored data.
    MapEditor editor(status.map);
    require_success(set_pool_replica_count(editor, replica_count));
    status.map = std::make_shared<const ClusterMap>(editor.get_map());
    check_pool_space(status, {});
  }
  connection.apply_change({.operation = AdminOperation::kSetPoolReplicas, .count = replica_count});
}

}  // namespace symblock
