// Purges deleted volumes, the oldest first, while this shard lacks space (docs/pool.md).
#pragma once

#include <vector>

#include "map/cluster_map.hpp"

namespace symblock::pool {

struct ShardContext;

class VolumePurger {
 public:
  explicit VolumePurger(ShardContext& context) : context_(context) {}

  void handle_map(const ClusterMap* previous);
  void handle_tick();

  // Whether a deleted or a purged volume has blocks here. A write then waits instead of failing.
  [[nodiscard]] bool can_free_space() const;
  // For a write that does not fit. Returns can_free_space.
  bool request_space();
  // Whether a home's request may be based on a space report from before the end of a purge.
  [[nodiscard]] bool has_purged_recently() const;
  // For a write or a copy that waits for space, which the end of a fault may free instead. Purges
  // only if such waits persist.
  void record_wait();
  // The same for a write, unless it would also wait for an absent controller after every purge.
  void record_deferred_write();

 private:
  struct Candidate {
    VolumeId id = 0;
    std::vector<VolumeId> ancestor_ids;  // Those of which only deleted clones keep a snapshot.
  };

  void list_candidates();
  [[nodiscard]] uint64_t count_blocks(VolumeId id) const;
  // Whether its purge, with those of the other candidates, may free a block of this shard.
  [[nodiscard]] bool is_holding_space(const Candidate& candidate) const;
  void measure_volumes();

  ShardContext& context_;
  std::vector<Candidate> candidates_;  // The deleted volumes, in the order of their purges.
  bool has_held_space_ = false;
  uint64_t freeable_block_count_ = 0;  // An upper bound for the purge of all candidates.
  Timestamp next_measurement_time_{};
  std::vector<VolumeId> proposed_ids_;  // Until one of them has changed, or the timeout.
  Timestamp proposal_timeout_{};
  Timestamp recent_purge_end_{};
  Timestamp first_wait_time_{};
  Timestamp last_wait_time_{};
};

}  // namespace symblock::pool
