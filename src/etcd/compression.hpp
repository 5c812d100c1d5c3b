// The stored form of deltas and snapshots: a 32-bit size and a zlib stream. etcd's gateway takes
// about 0.1 ms per KB, and a delta shrinks to a quarter. See journal/etcd-client.md.
#pragma once

#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace symblock {

std::string compress_value(ByteSpan value);
Result<ByteVector> decompress_value(std::string_view stored_value);

}  // namespace symblock
