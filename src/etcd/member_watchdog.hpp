// A process beside an etcd member, for two hangs that etcd does not end by itself: a leader whose
// heartbeats arrive but whose log entries do not, and an exit that waits for a hung member.
#pragma once

#include "base/result.hpp"
#include "config/cluster_config.hpp"

namespace symblock {

// Forks the watchdog, which is killed when the calling thread ends. The caller must have no other
// thread, and then replace itself with the etcd process of `member`.
Result<void> start_member_watchdog(const ClusterConfig& config, const EtcdConfig& member);

}  // namespace symblock
