#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace symblock {

// Returns the CRC32C (Castagnoli) of `bytes`, which must be shorter than 2 GiB.
uint32_t compute_checksum(ByteSpan bytes);

}  // namespace symblock
