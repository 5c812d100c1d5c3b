// The steps that only a slice's home or pool replica can declare finished. Unlike a Transition, a
// report can be sent to another node.
#pragma once

#include <cstdint>
#include <vector>

#include "map/map_editor.hpp"
#include "map/pool_placement.hpp"

namespace symblock {

enum class SliceStep : uint8_t { kCopy, kSplit, kMerge, kCleaning, kResumption, kCatchUp, kSwap };

struct SliceReport {
  SliceStep step{};
  RoutingKey first_key = 0;
  MapVersion epoch = 0;
  MapVersion next_epoch = 0;        // Of the next slice, for kMerge.
  WriteVersion marker_version = 0;  // For kResumption: the newest shutdown marker that it voids.
  // kCatchUp has only these.
  ShardId pool_shard;
  std::vector<ReplicaReport> replicas;
};

// Returns false, without an edit, if the slice no longer has the report's epoch.
bool apply_report(MapEditor& editor, const SliceReport& report);

// Applies the reports whose slices still have their epoch, and fails if none does.
Transition make_report_transition(std::vector<SliceReport> reports);

}  // namespace symblock
