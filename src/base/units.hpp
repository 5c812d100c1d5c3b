// Sizes and durations as users write them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.hpp"
#include "base/types.hpp"

namespace symblock {

// Parses a byte count with an optional binary suffix in either case: "4096", "512M", "1.5 GiB".
// "GB" and "G" both mean GiB. A fraction of a byte is an error with the suffixes B and K, and with
// the others is rounded up to a multiple of kBlockSize.
Result<uint64_t> parse_size(std::string_view text);
// Rounds for display: "512 B", "1.5 GiB".
std::string format_size(uint64_t size);
// Returns text that parse_size maps back to `size`: "1536MiB".
std::string format_exact_size(uint64_t size);

// Parses a non-negative duration with the units ns, us, ms, s, m and h: "500ms", "1m30s".
// 100 minutes or more need the unit "min".
Result<Duration> parse_duration(std::string_view text);
// Returns text that parse_duration maps back to `duration`.
std::string format_duration(Duration duration);

}  // namespace symblock
