// The planner's steps for schedules. Intervals begin at the multiples of their length since the
// Unix epoch. The version that closes a run's snapshot also records the run, so a run is due until
// then and never afterward, whichever planner looks. Times are in nanoseconds since that epoch.
#pragma once

#include <set>

#include "map/map_editor.hpp"

namespace symblock {

// In nanoseconds. Of two wall times that differ by more than this, one is from a wrong clock.
inline constexpr uint64_t kMaxClockSkew = 600 * std::nano::den;

// Returns a time that may have passed.
uint64_t get_next_run_time(const Schedule& schedule, uint64_t time);
// Whether a run has been due for the interval, or for at least 10 s and at most 5 minutes.
bool is_schedule_behind(const ClusterMap& map, const Schedule& schedule, uint64_t time);

// Whether a run is due, none is in progress, and every slice can take part in a cut.
bool can_begin_runs(const ClusterMap& map, uint64_t time);
// If so, adds waiting snapshots for as many due schedules as can share one cut. Each lacks the
// volumes that cannot have another snapshot.
void begin_runs(MapEditor& editor, uint64_t time);
// `snapshot` is being closed.
void record_run(MapEditor& editor, const Snapshot& snapshot);

enum class PoolPressure : uint8_t {
  kLow,       // A sweep reads a volume's whole history, so several expirations share one.
  kHigh,      // Each expiration starts a sweep.
  kCritical,  // Each schedule with FullPoolAction::kDeleteOldest also gives up one snapshot.
};

// Returns the results of make_snapshot_volume_id for the snapshots that have an NBD connection, are
// the target of a rollback or a failover, or are held for replication, and `open_ids`, which
// hosts report as open.
std::set<VolumeId> list_snapshots_in_use(const ClusterMap& map, std::span<const VolumeId> open_ids);

// A volume's snapshot expires once its schedule has keep_count newer ones of that volume, one of
// which is durable, unless it is held or in use.
void expire_snapshots(MapEditor& editor, PoolPressure pressure,
                      std::span<const VolumeId> open_ids = {});
// Starts the sweeps that the schedule has deferred. The caller stores or erases `schedule`.
void prune_expired_snapshots(MapEditor& editor, Schedule& schedule);

}  // namespace symblock
