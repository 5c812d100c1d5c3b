// The part of the map's format that differs between cluster versions. tests/next_release links
// another definition.
#pragma once

#include "map/map_format.hpp"

namespace symblock {

// The MapChangeHeader::min_reader_version of this program's changes.
inline constexpr uint32_t kMinReaderVersion = kFirstClusterVersion;

ByteVector encode_change_body(const MapChange& change);
// Ignores the fields that later cluster versions have appended.
Result<MapChange> decode_change_body(ByteSpan body);

}  // namespace symblock
