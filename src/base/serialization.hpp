// MessagePack encoding of map versions and control messages.
//
// An aggregate is encoded as the array of its fields, and an enumeration as its integer. Decoding
// ignores extra fields and leaves missing ones at their defaults, so a format stays compatible if
// fields are only appended. Decoding does not check that an enumerator exists. An aggregate with
// a kRequiredFieldCount omits the later fields at its end that have their defaults.
#pragma once

#include <boost/preprocessor/repetition/enum_params.hpp>
#include <boost/preprocessor/repetition/repeat_from_to.hpp>
#include <msgpack.hpp>

#include <cerrno>
#include <exception>
#include <ranges>
#include <string_view>
#include <tuple>
#include <type_traits>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace symblock {

template <typename Value>
concept SerializedAsFields =
    std::is_class_v<Value> && std::is_aggregate_v<Value> && !std::ranges::range<Value>;

// Initializes a field of any type, in unevaluated expressions.
struct AnyField {
  template <typename Field>
  operator Field() const;  // NOLINT(google-explicit-constructor)
};

template <typename Value, typename... Fields>
consteval size_t count_fields() {
  if constexpr (requires { Value{Fields{}..., AnyField{}}; }) {
    return count_fields<Value, Fields..., AnyField>();
  } else {
    return sizeof...(Fields);
  }
}

// Returns a tuple of references to the fields of an aggregate, which has 1 to 63 of them.
template <typename Value>
auto tie_fields(Value& value) {
  constexpr size_t kFieldCount = count_fields<std::remove_const_t<Value>>();
#define SYMBLOCK_TIE_FIELDS(z, count, unused)            \
  if constexpr (kFieldCount == (count)) {                \
    auto& [BOOST_PP_ENUM_PARAMS(count, field)] = value;  \
    return std::tie(BOOST_PP_ENUM_PARAMS(count, field)); \
  }
  BOOST_PP_REPEAT_FROM_TO(1, 64, SYMBLOCK_TIE_FIELDS, )
#undef SYMBLOCK_TIE_FIELDS
}

template <typename Value>
size_t count_encoded_fields(const Value& value) {
  size_t count = count_fields<Value>();
  if constexpr (requires { Value::kRequiredFieldCount; }) {
    constexpr size_t kFirst = Value::kRequiredFieldCount;
    const Value defaults{};
    count = kFirst;
    [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
      ((count = std::get<kFirst + kIndex>(tie_fields(value)) ==
                        std::get<kFirst + kIndex>(tie_fields(defaults))
                    ? count
                    : kFirst + kIndex + 1),
       ...);
    }(std::make_index_sequence<count_fields<Value>() - kFirst>());
  }
  return count;
}

template <typename Value>
ByteVector encode_value(const Value& value) {
  msgpack::sbuffer buffer;
  msgpack::pack(buffer, value);
  const auto* first = reinterpret_cast<const std::byte*>(buffer.data());
  return {first, first + buffer.size()};
}

// Fails with EBADMSG, naming `description`, unless `bytes` is exactly one Value.
template <typename Value>
Result<Value> decode_value(ByteSpan bytes, std::string_view description) {
  // Every element takes at least a byte, which bounds what a declared length can allocate.
  constexpr size_t kMaxDepth = 12;
  const size_t size = bytes.size();
  const msgpack::unpack_limit limit(size, size, size, size, 0, kMaxDepth);
  try {
    size_t offset = 0;
    const msgpack::object_handle handle = msgpack::unpack(
        reinterpret_cast<const char*>(bytes.data()), size, offset, nullptr, nullptr, limit);
    if (offset != size) {
      return make_error(EBADMSG, "malformed {}: {} trailing bytes", description, size - offset);
    }
    Value value{};
    handle.get().convert(value);
    return value;
  } catch (const std::exception& exception) {
    return make_error(EBADMSG, "malformed {} of {} bytes: {}", description, size, exception.what());
  }
}

}  // namespace symblock

namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  template <typename Value>
  struct pack<Value, std::enable_if_t<symblock::SerializedAsFields<Value>>> {
    template <typename Stream>
    packer<Stream>& operator()(packer<Stream>& output, const Value& value) const {
      const size_t count = symblock::count_encoded_fields(value);
      output.pack_array(static_cast<uint32_t>(count));
      size_t index = 0;
      std::apply(
          [&](const auto&... fields) { ((index++ < count ? output.pack(fields) : output), ...); },
          symblock::tie_fields(value));
      return output;
    }
  };

  template <typename Value>
  struct convert<Value, std::enable_if_t<symblock::SerializedAsFields<Value>>> {
    const msgpack::object& operator()(const msgpack::object& input, Value& value) const {
      auto fields = symblock::tie_fields(value);
      input.convert(fields);
      return input;  // NOLINT(bugprone-return-const-ref-from-parameter): msgpack's signature.
    }
  };

  template <typename Value>
  struct pack<Value, std::enable_if_t<std::is_enum_v<Value>>> {
    template <typename Stream>
    packer<Stream>& operator()(packer<Stream>& output, Value value) const {
      return output.pack(static_cast<std::underlying_type_t<Value>>(value));
    }
  };

  template <typename Value>
  struct convert<Value, std::enable_if_t<std::is_enum_v<Value>>> {
    const msgpack::object& operator()(const msgpack::object& input, Value& value) const {
      value = static_cast<Value>(input.as<std::underlying_type_t<Value>>());
      return input;  // NOLINT(bugprone-return-const-ref-from-parameter): msgpack's signature.
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack
