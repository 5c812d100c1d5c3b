// Parses TOML text without exceptions, with a bound on its depth.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string_view>

#include "base/result.hpp"

namespace symblock {

// An error names `path` and the line.
Result<toml::table> parse_toml(std::string_view text, const std::filesystem::path& path);

}  // namespace symblock
