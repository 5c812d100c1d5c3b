// Byte spans, and unaligned access to the little-endian structures of wire and stored formats.
#pragma once

#include <bit>
#include <cstddef>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>
#include <vector>

namespace symblock {

static_assert(std::endian::native == std::endian::little);

using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;
using ByteVector = std::vector<std::byte>;

// A type without padding, so that copying it never discloses uninitialized memory.
template <typename Value>
concept PackedValue = std::has_unique_object_representations_v<Value>;

// The span refers to `value`.
template <PackedValue Value>
ByteSpan get_value_bytes(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <PackedValue Value>
Value load_value(const std::byte* source) {
  Value value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

// Returns the address after the stored value.
template <PackedValue Value>
std::byte* store_value(std::byte* destination, const Value& value) {
  std::memcpy(destination, &value, sizeof value);
  return destination + sizeof value;
}

// Returns the address after the stored bytes.
std::byte* store_bytes(std::byte* destination, ByteSpan bytes);

inline void append_bytes(ByteVector& output, ByteSpan bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

template <PackedValue Value>
void append_value(ByteVector& output, const Value& value) {
  append_bytes(output, get_value_bytes(value));
}

// Removes a value from the front of `input`. Returns nothing if `input` is too short.
template <PackedValue Value>
std::optional<Value> consume_value(ByteSpan& input) {
  if (input.size() < sizeof(Value)) return std::nullopt;
  const auto value = load_value<Value>(input.data());
  input = input.subspan(sizeof(Value));
  return value;
}

}  // namespace symblock
