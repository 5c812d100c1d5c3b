// The result type for operating errors, and the check for programming errors.
#pragma once

#include <fmt/core.h>
#include <tl/expected.hpp>

#include <string>
#include <utility>

namespace symblock {

struct Error {
  int code = 0;  // A positive errno value.
  std::string message;
};

template <typename Value>
using Result = tl::expected<Value, Error>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(int code, fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

[[noreturn]] void fail_check(const char* condition, const char* file, int line);

}  // namespace symblock

// Aborts if an invariant does not hold, in every build. Never use it to validate input.
#define SYMBLOCK_CHECK(condition) \
  ((condition) ? void() : ::symblock::fail_check(#condition, __FILE__, __LINE__))
