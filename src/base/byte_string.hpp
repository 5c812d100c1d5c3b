// Conversions between bytes and the strings that libraries use for binary data.
#pragma once

#include <string_view>

#include "base/bytes.hpp"

namespace symblock {

inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline ByteSpan as_byte_span(std::string_view text) { return std::as_bytes(std::span(text)); }

inline ByteVector copy_bytes(std::string_view text) {
  const ByteSpan bytes = as_byte_span(text);
  return {bytes.begin(), bytes.end()};
}

}  // namespace symblock
