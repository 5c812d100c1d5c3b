// Starting an etcd member so that it never votes with a log that it has lost part of.
#pragma once

#include <string>
#include <vector>

#include "base/result.hpp"
#include "config/cluster_config.hpp"

namespace symblock {

// Writes the certificates of `member`, which must not be running, and returns its command line.
//
// A member cannot tell whether its data directory is current. So if the other members have a
// quorum, this removes the member, erases its data and adds it under a new ID. Otherwise it starts
// from its data. If it has none, this blocks until the others have a quorum, unless `is_bootstrap`
// is set or it is the only member.
Result<std::vector<std::string>> prepare_etcd_member(const ClusterConfig& config,
                                                     const EtcdConfig& member, bool is_bootstrap);

}  // namespace symblock
