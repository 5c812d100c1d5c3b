#include "config/toml_parser.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cerrno>
#include <string>

namespace symblock {
namespace {

// toml++ limits the nesting of values, but recurses once per part of a dotted key. No file of
// symblock has dotted keys, so outside of strings and comments only a few numbers have a dot.
constexpr size_t kMaxDotCount = 256;

// Returns the index of the last character of the string that starts at `index`.
size_t find_string_end(std::string_view text, size_t index) {
  const char quote = text[index];
  const bool is_multiline = text.substr(index, 3) == std::string(3, quote);
  const std::string delimiter(is_multiline ? 3 : 1, quote);
  index += delimiter.size();
  while (index < text.size() && !text.substr(index).starts_with(delimiter)) {
    index += quote == '"' && text[index] == '\\' ? 2 : 1;
  }
  // The contents of a multiline string may end with quotes.
  return is_multiline ? text.find_first_not_of(quote, index) - 1 : index;
}

// Returns the index of the first dot beyond kMaxDotCount, or npos.
size_t find_excess_dot(std::string_view text) {
  size_t dot_count = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '#') {
      index = std::min(text.find('\n', index), text.size());
    } else if (text[index] == '"' || text[index] == '\'') {
      index = find_string_end(text, index);
    } else if (text[index] == '.' && ++dot_count > kMaxDotCount) {
      return index;
    }
  }
  return std::string_view::npos;
}

bool has_unquoted_value(std::string_view text, size_t line_number) {
  for (; line_number > 1; --line_number) text.remove_prefix(text.find('\n') + 1);
  text = text.substr(0, text.find_first_of("\n#"));
  const size_t equals_index = text.find('=');
  if (equals_index == std::string_view::npos) return false;
  const size_t index = text.find_first_not_of(" \t[", equals_index + 1);
  return index != std::string_view::npos &&
         (absl::ascii_isalnum(text[index]) || text[index] == '/' || text[index] == '.');
}

std::string_view get_advice(std::string_view text, const toml::parse_error& error) {
  const auto has_phrase = [&](std::string_view phrase) {
    return error.description().find(phrase) != std::string_view::npos;
  };
  if (has_phrase("utf-8") || text.find('\0') != std::string_view::npos) {
    return "; the encoding must be UTF-8";
  }
  if (!has_phrase("redefine") && has_unquoted_value(text, error.source().begin.line)) {
    return R"(; sizes, durations, addresses, paths and names need quotes, as in "512GB")";
  }
  return {};
}

}  // namespace

Result<toml::table> parse_toml(std::string_view text, const std::filesystem::path& path) {
  if (const size_t index = find_excess_dot(text); index != std::string_view::npos) {
    return make_error(EINVAL, "{}:{}: keys and numbers have more than {} dots in total",
                      path.string(), std::ranges::count(text.substr(0, index), '\n') + 1,
                      kMaxDotCount);
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(EINVAL, "{}:{}: invalid TOML: {}{}", path.string(), error.source().begin.line,
                      error.description(), get_advice(text, error));
  }
}

}  // namespace symblock
