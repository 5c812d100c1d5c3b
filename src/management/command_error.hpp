// An operation ends at its first error, so within management and cli errors are exceptions, as they
// are in CLI11 and std::filesystem. docs/cli.md lists the codes.
#pragma once

#include <cerrno>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/result.hpp"
#include "management/description.hpp"

namespace symblock {

// Exit status 1.
class CommandError : public std::runtime_error {
 public:
  // `error_number` is an errno value, which selects the code.
  template <typename... Arguments>
  CommandError(int error_number, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)),
        error_number_(error_number) {}
  // Has the code "failed".
  template <typename... Arguments>
  explicit CommandError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : CommandError(0, format, std::forward<Arguments>(arguments)...) {}

  [[nodiscard]] int get_error_number() const { return error_number_; }

 private:
  int error_number_;
};

// Exit status 2.
class UsageError : public CommandError {
 public:
  using CommandError::CommandError;
};

// A guard has refused the operation.
class GuardError : public CommandError {
 public:
  // `options`, such as "--detach", would override the guard.
  template <typename... Arguments>
  GuardError(std::vector<std::string> options, fmt::format_string<Arguments...> format,
             Arguments&&... arguments)
      : CommandError(format, std::forward<Arguments>(arguments)...), options_(std::move(options)) {}

  [[nodiscard]] const std::vector<std::string>& get_options() const { return options_; }

 private:
  std::vector<std::string> options_;
};

// Returns the stable name of an errno value.
std::string_view get_error_code(int error_number);
// Returns an object with "code" and "message", and for a GuardError also "options".
Json describe_error(const std::exception& error);

[[noreturn]] inline void throw_error(const tl::unexpected<Error>& error) {
  throw CommandError(error.value().code, "{}", error.value().message);
}

// Returns the value of `result`, or throws its error as an `Exception`.
template <typename Exception = CommandError, typename Value>
Value require_success(Result<Value> result) {
  if (!result) throw Exception(result.error().code, "{}", result.error().message);
  if constexpr (!std::is_void_v<Value>) return *std::move(result);
}

}  // namespace symblock
