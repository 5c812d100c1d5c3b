// A command ends at its first error, so within src/cli errors are exceptions, as they are in CLI11
// and std::filesystem. main prints them and sets the exit status.
#pragma once

#include <stdexcept>
#include <type_traits>
#include <utility>

#include "base/result.hpp"

namespace symblock {

// Exit status 1.
class CommandError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit CommandError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

// Exit status 2.
class UsageError : public CommandError {
 public:
  using CommandError::CommandError;
};

[[noreturn]] inline void throw_error(const tl::unexpected<Error>& error) {
  throw CommandError("{}", error.value().message);
}

// Returns the value of `result`, or throws its error as an `Exception`.
template <typename Exception = CommandError, typename Value>
Value require_success(Result<Value> result) {
  if (!result) throw Exception("{}", result.error().message);
  if constexpr (!std::is_void_v<Value>) return *std::move(result);
}

}  // namespace symblock
