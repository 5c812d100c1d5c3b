// The wall time by which data expires. One machine's wrong clock must not end its protection.
#pragma once

#include <optional>
#include <span>

#include "admin/admin_messages.hpp"

namespace symblock {

// In nanoseconds since the Unix epoch. They differ only for an even number of clocks.
struct MedianTimes {
  uint64_t lower = 0;
  uint64_t upper = 0;
};

// Each address of `asked_ids` counts once, however many nodes it has. Returns nothing unless more
// than half of those addresses report a time.
std::optional<MedianTimes> find_median_times(const ClusterMap& map,
                                             std::span<const NodeId> asked_ids,
                                             std::span<const NodeMetrics> reports);

}  // namespace symblock
