// Helpers for the values and messages that operations return.
#pragma once

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <string>
#include <vector>

namespace symblock {

using Json = nlohmann::ordered_json;

// Returns one line, in which invalid UTF-8 is replaced.
[[nodiscard]] std::string format_json(const Json& value);

// Each of `rows` is an object with the key "name".
[[nodiscard]] Json::array_t sort_by_name(Json::array_t rows);

// Joins the first few names, and counts the others.
std::string format_name_list(const std::vector<std::string>& names);

}  // namespace symblock
