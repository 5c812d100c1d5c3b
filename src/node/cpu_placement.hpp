// Gives each controller shard of a machine a CPU that no other thread of the cluster uses. A thread
// that preempts a shard delays all of that shard's requests (journal/cpu-placement.md).
#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.hpp"
#include "config/cluster_config.hpp"

namespace symblock {

// Every process at `address` derives the same CPUs, as long as all have the same affinity mask.
// Returns none if the shards would take more than half of the CPUs.
std::vector<int> choose_shard_cpus(const ClusterConfig& config, const std::string& address);

// Keeps the calling thread, and the threads and processes that it starts, off `cpus`.
void avoid_cpus(const std::vector<int>& cpus);

// Pins the calling thread to one of `cpus` that no other shard has claimed, even of another
// cluster. The claim lasts while the result is open. If all are claimed, the thread may use any
// CPU.
FileDescriptor claim_cpu(const std::vector<int>& cpus);

}  // namespace symblock
