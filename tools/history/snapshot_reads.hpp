// Reduces the reads of snapshots to reads of their volumes, during the snapshots' creation.
#pragma once

#include <vector>

#include "history/check_state.hpp"

namespace symblock::history {

// Returns `history` with each read of a snapshot moved to the interval that must contain the
// snapshot's instant. That follows the invocation of every write that any of its volumes shows.
History move_snapshot_reads(const History& history);

// Returns the known contents of each volume of each snapshot, as ascending parts without overlap.
// `parts` are those of all reads of snapshots. Reports two reads that differ.
std::vector<std::vector<Access>> merge_snapshot_reads(CheckState& state,
                                                      const std::vector<Access>& parts);

}  // namespace symblock::history
