// The order in which a client tries a sorted list of endpoints (journal/silent-endpoints.md).
#pragma once

#include <cstddef>
#include <numeric>

namespace symblock {

// Returns the distance between the indexes of consecutive attempts. `endpoint_count` attempts try
// every endpoint. Adjacent addresses, such as a rack's, fail together, so a long list is not tried
// in order. A whole round of a short one fits in a command's timeout.
constexpr size_t get_retry_stride(size_t endpoint_count) {
  constexpr size_t kMaxSequentialCount = 8;
  if (endpoint_count <= kMaxSequentialCount) return 1;
  size_t stride = endpoint_count * 3 / 8;
  while (std::gcd(stride, endpoint_count) != 1) ++stride;
  return stride;
}

}  // namespace symblock
