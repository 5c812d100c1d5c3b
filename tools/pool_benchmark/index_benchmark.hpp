// Measures the index of more data than the disk holds.
#pragma once

#include <string>

#include "pool/pool_options.hpp"

namespace symblock::pool {

// Writes the pages of `extent_count` full extents, but not their blocks.
void run_index_benchmarks(const std::string& path, uint64_t capacity, uint64_t extent_count,
                          const PoolOptions& options);
// Omits the pages too, and measures only a restart after the longest checkpoint interval.
void run_directory_benchmark(const std::string& path, uint64_t capacity, uint64_t extent_count,
                             const PoolOptions& options);

}  // namespace symblock::pool
