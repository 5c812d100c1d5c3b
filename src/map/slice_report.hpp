// The map changes that many shards request at the same time, each from its own knowledge. Unlike a
// Transition, a report can be sent to another node.
#pragma once

#include <cstdint>
#include <vector>

#include "map/map_editor.hpp"
#include "map/pool_placement.hpp"

namespace symblock {

enum class SliceStep : uint8_t {
  kCopy,
  kSplit,
  kMerge,
  kCleaning,
  kResumption,
  kCatchUp,
  kSwap,
  kConfirmation,
  kSequenceNumber,
  kPoolUsage
};

struct SliceReport {
  SliceStep step{};
  RoutingKey first_key = 0;
  MapVersion epoch = 0;
  MapVersion next_epoch = 0;        // Of the next slice, for kMerge.
  WriteVersion marker_version = 0;  // For kResumption: the newest shutdown marker that it voids.
  // The steps that concern the pool have only these.
  ShardId pool_shard;
  std::vector<ReplicaReport> replicas;  // For kCatchUp and kConfirmation.
  SequenceNumber sequence_number;
  PoolUsage usage;
};

// Returns false, without an edit, if the report is obsolete.
bool apply_report(MapEditor& editor, const SliceReport& report);

// Applies the reports that are not obsolete, and fails if all are.
Transition make_report_transition(std::vector<SliceReport> reports);

}  // namespace symblock
