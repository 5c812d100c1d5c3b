// Gives each controller shard of a machine a CPU that no other thread of the cluster uses. A thread
// that preempts a shard delays all of that shard's requests (journal/cpu-placement.md).
#pragma once

#include <string>
#include <vector>

#include "base/cpu_claims.hpp"
#include "config/cluster_config.hpp"

namespace symblock {

// Whether the calling thread is outside the machine's initial network namespace.
bool has_private_network();

// Every process at `address` derives the same CPUs, as long as all have the same affinity mask.
// Returns none if the shards would take more than half of the CPUs, or all with pins_shards, or if
// `is_network_private` and controllers have other addresses too: those may be containers that would
// derive the same CPUs.
std::vector<int> choose_shard_cpus(const ClusterConfig& config, const std::string& address,
                                   bool is_network_private = has_private_network());

}  // namespace symblock
