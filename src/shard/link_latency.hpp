// The latencies of a controller's own requests to other nodes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>

#include "base/types.hpp"

namespace symblock {

// Only requests of one kind are compared. None of them waits for a third node.
enum class LinkRequestKind : uint8_t { kMirror, kPoolRead, kPoolWrite };

// A mean over time: a sample's weight is the period that it stands for. Serialized in reports.
struct LatencySummary {
  double weighted_sum = 0;  // In square seconds.
  double weight_seconds = 0;
  double max_seconds = 0;

  LatencySummary& operator+=(const LatencySummary& other) {
    weighted_sum += other.weighted_sum;
    weight_seconds += other.weight_seconds;
    max_seconds = std::max(max_seconds, other.max_seconds);
    return *this;
  }
};

// By kind and receiver.
using LinkLatencies = std::map<std::pair<LinkRequestKind, NodeId>, LatencySummary>;

inline void add_latencies(LinkLatencies& sum, const LinkLatencies& latencies) {
  for (const auto& [key, summary] : latencies) sum[key] += summary;
}

}  // namespace symblock
