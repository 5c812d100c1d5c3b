// The steps of a move or a repair that only a slice's home can declare finished. Unlike a
// Transition, a report can be sent to another node.
#pragma once

#include <cstdint>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

enum class SliceStep : uint8_t { kCopy, kSplit };

struct SliceReport {
  SliceStep step{};
  RoutingKey first_key = 0;
  MapVersion epoch = 0;
};

// Applies the reports whose slices still have their epoch, and fails if none does.
Transition make_report_transition(std::vector<SliceReport> reports);

}  // namespace symblock
