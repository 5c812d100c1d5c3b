// What each fuzz target defines. docs/testing.md describes how to run them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/bytes.hpp"

namespace symblock::fuzz {

// What compute_checksum returns in a fuzz target, so that a mutated input stays valid.
inline constexpr uint32_t kConstantChecksum = 1;

// Returns whether the input got past the parsers, which every seed must.
bool run_input(ByteSpan input);
// Seeds come from the product's own encoders, so they follow its formats.
std::vector<ByteVector> generate_seeds();

template <PackedValue... Values>
ByteVector pack_values(const Values&... values) {
  ByteVector bytes;
  (append_bytes(bytes, std::as_bytes(std::span(&values, 1))), ...);
  return bytes;
}

// Removes `size` bytes from the front of `input`, or all that it has.
inline ByteSpan consume_bytes(ByteSpan& input, size_t size) {
  const ByteSpan bytes = input.first(std::min(size, input.size()));
  input = input.subspan(bytes.size());
  return bytes;
}

}  // namespace symblock::fuzz
