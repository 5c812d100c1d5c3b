// Self-describing, incompressible test data. A sector names its write and its address, and every
// other byte is derived from those, so torn, misplaced and invented data are recognized.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"
#include "base/types.hpp"

namespace symblock::history {

// Unique within a history, from 1 to kMaxWriteId. The other values describe sectors without a
// write.
using WriteId = uint64_t;
inline constexpr WriteId kZeroSector = 0;
inline constexpr WriteId kMaxWriteId = UINT64_MAX - 2;
inline constexpr WriteId kMisplacedSector = UINT64_MAX - 1;  // Intact, but for another address.
inline constexpr WriteId kCorruptSector = UINT64_MAX;

// Fills `data` with the contents that write `write_id` stores at byte `offset` of the volume.
// `offset` and the size of `data` are multiples of kSectorSize.
void generate_payload(WriteId write_id, VolumeId volume_id, uint64_t offset, MutableByteSpan data);

// Ends each sector of a generated payload with its own CRC32C, so all blocks have the same CRC32C.
void equalize_checksums(MutableByteSpan data);

// Checks all kSectorSize bytes at `sector`, which were read from byte `offset` of the volume.
// Returns the write that stored them, or one of the constants above.
WriteId identify_sector(const std::byte* sector, VolumeId volume_id, uint64_t offset);

}  // namespace symblock::history
