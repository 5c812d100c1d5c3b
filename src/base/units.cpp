#include "base/units.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <array>
#include <cerrno>
#include <optional>

namespace symblock {
namespace {

constexpr std::array<std::string_view, 7> kSizeUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
constexpr unsigned kBitsPerUnit = 10;
constexpr size_t kMinRoundedUnitIndex = 2;
// From here on, "m" is more likely a truncated "ms" than minutes.
constexpr absl::Duration kMinAmbiguousMinutes = absl::Minutes(100);

// Returns the index in kSizeUnits of the lowercase `suffix`.
std::optional<size_t> find_size_unit(std::string_view suffix) {
  if (suffix.empty() || suffix == "b") return 0;
  const size_t prefix_index = std::string_view("kmgtpe").find(suffix.front());
  suffix.remove_prefix(1);
  if (prefix_index == std::string_view::npos) return std::nullopt;
  if (!suffix.empty() && suffix != "i" && suffix != "b" && suffix != "ib") return std::nullopt;
  return prefix_index + 1;
}

std::string normalize_quantity(std::string_view text) {
  std::string result(text);
  absl::StripAsciiWhitespace(&result);
  absl::AsciiStrToLower(&result);
  return result;
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const std::string normalized = normalize_quantity(text);
  std::string_view rest = normalized;
  // The number is numerator / denominator. Both stay below 2^68, so the shift cannot overflow.
  __uint128_t numerator = 0;
  __uint128_t denominator = 1;
  bool has_digit = false;
  bool has_point = false;
  for (; !rest.empty(); rest.remove_prefix(1)) {
    if (rest.front() == '.' && !has_point) {
      has_point = true;
      continue;
    }
    if (!absl::ascii_isdigit(rest.front())) break;
    has_digit = true;
    numerator = (numerator * 10) + static_cast<unsigned>(rest.front() - '0');
    if (has_point) denominator *= 10;
    if (numerator > UINT64_MAX || denominator > UINT64_MAX) {
      return make_error(ERANGE, "size '{}' has too many digits", text);
    }
  }
  while (rest.starts_with(' ')) rest.remove_prefix(1);
  const auto unit_index = find_size_unit(rest);
  if (!has_digit || !unit_index) {
    return make_error(EINVAL,
                      "invalid size '{}': expected a number with an optional binary suffix "
                      "K, M, G, T, P or E, such as 512M or 10GiB",
                      text);
  }
  numerator <<= kBitsPerUnit * *unit_index;
  __uint128_t size = numerator / denominator;
  if (numerator % denominator != 0) {
    if (*unit_index < kMinRoundedUnitIndex) {
      return make_error(EINVAL, "size '{}' is not a whole number of bytes", text);
    }
    size = (size / kBlockSize + 1) * kBlockSize;
  }
  if (size > UINT64_MAX) return make_error(ERANGE, "size '{}' is 16 EiB or more", text);
  return static_cast<uint64_t>(size);
}

std::string format_size(uint64_t size) {
  if (size < 1024) return fmt::format("{} B", size);
  auto value = static_cast<double>(size);
  size_t unit_index = 0;
  for (; value >= 1023.95; ++unit_index) value /= 1024;
  std::string number = fmt::format("{:.1f}", value);
  if (number.ends_with(".0")) number.resize(number.size() - 2);
  return fmt::format("{} {}", number, kSizeUnits.at(unit_index));
}

std::string format_exact_size(uint64_t size) {
  size_t unit_index = 0;
  for (; size != 0 && size % 1024 == 0; ++unit_index) size /= 1024;
  return fmt::format("{}{}", size, kSizeUnits.at(unit_index));
}

Result<Duration> parse_duration(std::string_view text) {
  const std::string normalized =
      absl::StrReplaceAll(normalize_quantity(text), {{" ", ""}, {"min", "m"}, {"sec", "s"}});
  absl::Duration duration;
  if (!absl::ParseDuration(normalized, &duration) || duration < absl::ZeroDuration() ||
      duration >= absl::FromChrono(Duration::max())) {
    return make_error(EINVAL,
                      "invalid duration '{}': expected a non-negative number with the unit "
                      "us, ms, s, m or h, such as 500ms or 30s",
                      text);
  }
  if (normalize_quantity(text).ends_with('m') && normalized.find('h') == std::string::npos &&
      duration >= kMinAmbiguousMinutes) {
    return make_error(
        EINVAL, "ambiguous duration '{}': write ms for milliseconds, or min for minutes", text);
  }
  for (size_t index = text.find('M'); index != text.npos; index = text.find('M', index + 1)) {
    if (index + 1 < text.size() && absl::ascii_isalpha(text[index + 1])) continue;
    return make_error(EINVAL, "ambiguous duration '{}': write min for minutes, or 720h for 30 days",
                      text);
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace symblock
