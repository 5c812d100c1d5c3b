// Recovery of an etcd that has rolled back or lost its data.
#pragma once

#include <string>
#include <vector>

#include "base/result.hpp"
#include "config/cluster_config.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

class EtcdMapClient;

struct ReseedOptions {
  bool ignores_unreachable = false;
  bool accept_data_loss = false;
};

struct ReseedReport {
  MapVersion previous_version = 0;  // etcd's; 0 if it was empty.
  MapVersion version = 0;
  bool has_changed = false;  // False if etcd already had the nodes' newest map.
  std::vector<std::string> unreachable_nodes;
};

// Writes the newest map of the controllers and pool nodes to etcd, unless etcd has that map or a
// successor. A node's map comes from its process, or from its data directory on this machine.
// Throws CommandError, or GuardError in two cases that `options` can override:
// - Some node has neither, or an etcd member is outside the quorum. Those may have a newer map.
// - No controller is known to have its cache. With etcd's sequence records, that was the last
//   evidence of a rollback of the pool's disks (journal/undecidable-histories.md).
ReseedReport reseed_map_database(const ClusterConfig& config, const ReseedOptions& options);

// The HistoryRestorer of a starting etcd member: writes the member's stored map to a quorum that is
// behind it. The nodes' newest map takes its place if it is the next version, or if all nodes
// provide theirs. Also restores the nodes' sequence records. Fails if the histories have forked.
Result<void> restore_member_history(const ClusterConfig& config, EtcdMapClient& stored,
                                    EtcdMapClient& quorum);

// Returns etcd's map, or null if it cannot be read.
MapPointer fetch_database_map(const ClusterConfig& config);

// The NodeVersionFetcher of a starting etcd member.
MapVersion fetch_newest_node_version(const ClusterConfig& config);

}  // namespace symblock
