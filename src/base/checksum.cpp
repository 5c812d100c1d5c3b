#include "base/checksum.hpp"

#include <isa-l/crc.h>

namespace symblock {

uint32_t compute_checksum(ByteSpan bytes) {
  // ISA-L only reads the buffer, although its parameter is not const.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), UINT32_MAX);
}

}  // namespace symblock
