// Measures the index of more data than the disk holds.
#pragma once

#include <string>

#include "pool/pool_options.hpp"

namespace symblock::pool {

// With `is_synthetic`, the initial index pages are generated instead of stored.
void run_index_benchmarks(const std::string& path, uint64_t capacity, uint64_t extent_count,
                          const PoolOptions& options, bool is_synthetic);
// Each of the snapshots is followed by overwrites of 4 blocks in each extent.
void run_snapshot_benchmarks(const std::string& path, uint64_t capacity, uint64_t extent_count,
                             const PoolOptions& options, uint32_t snapshot_count);

}  // namespace symblock::pool
