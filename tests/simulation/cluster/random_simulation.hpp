// One seed: a random cluster, workload and fault schedule, then recovery and the checks.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "simulation/cluster/tracing.hpp"

namespace symblock::simulation {

// A seed's range selects its kind of fault schedule, so a new kind changes no existing seed.
inline constexpr uint64_t kFirstIsolatedFaultSeed = 1'000'000'000;
inline constexpr uint64_t kFirstShutdownSeed = 2'000'000'000;
inline constexpr uint64_t kFirstPrefilledPoolSeed = 3'000'000'000;
// From this offset on, the seeds with isolated faults also have a guest with NBD or NVMe paths.
inline constexpr uint64_t kFrontEndSeedOffset = 300'000'000;
// The four ranges repeat from here on, with snapshots.
inline constexpr uint64_t kFirstSnapshotSeed = 4'000'000'000;
// From this offset on, the seeds of each range with snapshots also have clones.
inline constexpr uint64_t kCloneSeedOffset = 500'000'000;
// From this offset in each range with snapshots, there are also schedules and rollbacks.
inline constexpr uint64_t kBackupSeedOffset = 700'000'000;
// Those eight ranges repeat from here on, with three pool replicas.
inline constexpr uint64_t kFirstThreeReplicaSeed = 8'000'000'000;

struct SeedOptions {
  uint64_t seed = 1;
  TraceLevel trace_level = TraceLevel::kOff;
  bool has_faults = true;
  std::string disabled_rule;  // A name that the product passes to is_rule_enabled.
};

struct SeedResult {
  std::string failure;  // Empty if every check passed.
  uint64_t event_hash = 0;
  uint64_t event_count = 0;
  uint64_t operation_count = 0;
  uint64_t simulated_milliseconds = 0;
  std::map<std::string, uint64_t> probe_counts;
};

SeedResult run_seed(const SeedOptions& options);

}  // namespace symblock::simulation
