// The cores, memory and file descriptors that this process can use.
#pragma once

#include <cstdint>

namespace symblock {

// Returns 1 to `max_count` threads: one for every `cores_per_thread` cores that the affinity mask
// and the cgroup allow.
uint32_t choose_thread_count(uint32_t cores_per_thread, uint32_t max_count);

// Returns the bytes that this process can allocate within its cgroup's limits and without swapping,
// by the kernel's estimate.
uint64_t get_available_memory();

// Returns the machine's memory in bytes, or the cgroup's limit if that is lower.
uint64_t get_memory_limit();

// Raises the soft limit to the hard limit, and returns the latter.
uint64_t raise_open_file_limit();

}  // namespace symblock
