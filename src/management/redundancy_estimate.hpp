#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "management/cluster_status.hpp"

namespace symblock {

struct RedundancyEstimate {
  // Until every slice has all its copies, at the current copy rates. Empty if that is unknown.
  std::optional<uint64_t> remaining_seconds;
  std::string description;     // Empty if no copy is missing.
  uint64_t blocked_bytes = 0;  // The space that the pool's rebuild lacks.
};

RedundancyEstimate estimate_redundancy(const ClusterStatus& status);

}  // namespace symblock
