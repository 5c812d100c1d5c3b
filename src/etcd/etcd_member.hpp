// Starting an etcd member so that it never votes with a log that it has lost part of, and never
// erases data that the other members lack. docs/etcd.md has the rules.
#pragma once

#include <functional>

#include "base/result.hpp"
#include "base/types.hpp"
#include "config/cluster_config.hpp"
#include "etcd/etcd_process.hpp"

namespace symblock {

class EtcdMapClient;

// Ensures that `quorum` has the history that a member has `stored`. Fails with EAGAIN if another
// attempt may succeed. After any other error, the member's data is kept for an operator.
using HistoryRestorer = std::function<Result<void>(EtcdMapClient& stored, EtcdMapClient& quorum)>;
// Returns the newest map version that a controller or a pool node provides, or 0.
using NodeVersionFetcher = std::function<MapVersion()>;

// Blocks until `member`, which must not be running, may start, and returns its command line.
//
// If the other members have a quorum, it joins them under a new ID and without its data. Otherwise
// it starts from its data, unless there is evidence that the data is old. Without data, it
// starts only if `is_bootstrap` is set or it is the only member.
Result<CommandLine> prepare_etcd_member(const ClusterConfig& config, const EtcdConfig& member,
                                        bool is_bootstrap, const HistoryRestorer& restore_history,
                                        const NodeVersionFetcher& fetch_node_version);

}  // namespace symblock
