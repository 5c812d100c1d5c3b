#include "map/map_schema.hpp"

#include "base/serialization.hpp"

namespace symblock {

const uint32_t kMaxClusterVersion = kClusterVersion5;

ByteVector encode_change_body(const MapChange& change) { return encode_value(change); }

Result<MapChange> decode_change_body(ByteSpan body) {
  return decode_value<MapChange>(body, "map change");
}

}  // namespace symblock
