#pragma once

#include "base/types.hpp"

namespace symblock {

// A home's timeout for the confirmation of a small write. IoRequest::timeout_count doubles it.
inline constexpr Duration kChallengeTimeout = std::chrono::milliseconds(250);

}  // namespace symblock
