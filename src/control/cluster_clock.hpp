// The wall time by which data expires. One machine's wrong clock must not end its protection.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "admin/admin_messages.hpp"

namespace symblock {

// In nanoseconds since the Unix epoch. They differ only for an even number of clocks.
struct MedianTimes {
  uint64_t lower = 0;
  uint64_t upper = 0;
};

// Returns nothing unless more than half of the `node_count` nodes that were asked report a time.
inline std::optional<MedianTimes> find_median_times(std::span<const NodeMetrics> reports,
                                                    size_t node_count) {
  std::vector<uint64_t> times;
  for (const NodeMetrics& report : reports) {
    if (report.wall_time != 0) times.push_back(report.wall_time);
  }
  if (2 * times.size() <= node_count) return std::nullopt;
  std::ranges::sort(times);
  return MedianTimes{times[(times.size() - 1) / 2], times[times.size() / 2]};
}

}  // namespace symblock
