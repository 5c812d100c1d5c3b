// How a volume's rate limit affects a session's requests.
#pragma once

#include <cstdint>

namespace symblock {

enum class RateLimitState : uint8_t {
  kNone,         // The volume has no rate limit.
  kWithinLimit,  // No request is waiting for it.
  kThrottled,
};

}  // namespace symblock
