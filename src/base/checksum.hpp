#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace symblock {

// Returns the CRC32C (Castagnoli) of `bytes`, which must be shorter than 2 GiB.
uint32_t compute_checksum(ByteSpan bytes);

// Returns the XXH3-64 of `bytes`. All records that end with their own CRC32C have the same CRC32C,
// and one may replace another without changing that of the enclosing bytes. Only this hash tells
// them apart.
uint64_t compute_hash(ByteSpan bytes);

}  // namespace symblock
