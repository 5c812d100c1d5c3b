#pragma once

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace symblock {

// Fails, without modifying it, if a shard's region holds what no killed process leaves behind.
// Recovery requires a region that passes.
Result<void> check_cache_region(MutableByteSpan region);

}  // namespace symblock
