#include "etcd/compression.hpp"

#include <zlib.h>

#include <cerrno>

#include "base/byte_string.hpp"
#include "control/map_database.hpp"

namespace symblock {

std::string compress_value(ByteSpan value) {
  uLongf stream_size = compressBound(value.size());
  ByteVector output(sizeof(uint32_t) + stream_size);
  std::byte* stream = store_value(output.data(), static_cast<uint32_t>(value.size()));
  SYMBLOCK_CHECK(compress2(reinterpret_cast<Bytef*>(stream), &stream_size,
                           reinterpret_cast<const Bytef*>(value.data()), value.size(),
                           Z_BEST_SPEED) == Z_OK);
  output.resize(sizeof(uint32_t) + stream_size);
  return std::string(as_string_view(output));
}

Result<ByteVector> decompress_value(std::string_view stored_value) {
  ByteSpan stream = as_byte_span(stored_value);
  uLongf size = consume_value<uint32_t>(stream).value_or(UINT32_MAX);
  if (size <= kMaxMapValueSize) {
    ByteVector value(size);
    const int status = uncompress(reinterpret_cast<Bytef*>(value.data()), &size,
                                  reinterpret_cast<const Bytef*>(stream.data()), stream.size());
    if (status == Z_OK && size == value.size()) return value;
  }
  return make_error(EBADMSG, "etcd has a malformed map value of {} bytes", stored_value.size());
}

}  // namespace symblock
