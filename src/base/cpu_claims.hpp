// The CPUs that controller shards have claimed for themselves (journal/cpu-placement.md).
#pragma once

#include <vector>

#include "base/file_descriptor.hpp"

namespace symblock {

// Of the calling thread, in ascending order.
std::vector<int> list_allowed_cpus();
void set_allowed_cpus(const std::vector<int>& cpus);

// Keeps the calling thread, and the threads and processes that it starts, off `cpus`.
void avoid_cpus(const std::vector<int>& cpus);

// Pins the calling thread to one of `cpus` that no other shard has claimed, even of another
// cluster. The claim lasts while the result is open. If all are claimed, the thread may use any
// CPU.
FileDescriptor claim_cpu(const std::vector<int>& cpus);

// As avoid_cpus for the CPUs that are claimed now, unless that leaves fewer than `min_count`.
void avoid_claimed_cpus(size_t min_count);

}  // namespace symblock
