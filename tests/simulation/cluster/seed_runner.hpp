// Runs seeds in child processes, so that a crash or an endless loop fails only its own seed.
#pragma once

#include <chrono>
#include <functional>

#include "simulation/cluster/random_simulation.hpp"

namespace symblock::simulation {

struct RunnerOptions {
  SeedOptions first;  // The other seeds differ only in their number.
  uint64_t seed_count = 1;
  unsigned job_count = 1;
  std::chrono::seconds cpu_time_limit{120};  // Per seed.
};

// Returns false to start no more seeds.
using SeedCallback = std::function<bool(uint64_t seed, const SeedResult& result)>;

// Calls `callback` for each seed, in the order in which they finish. The caller has no other
// threads and no other child processes.
void run_seeds(const RunnerOptions& options, const SeedCallback& callback);

}  // namespace symblock::simulation
