#include "management/description.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace symblock {
namespace {

constexpr size_t kMaxListedNameCount = 6;

}  // namespace

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

Json::array_t sort_by_name(Json::array_t rows) {
  std::ranges::sort(
      rows, [](const Json& left, const Json& right) { return left["name"] < right["name"]; });
  return rows;
}

std::string format_name_list(const std::vector<std::string>& names) {
  const size_t listed_count = std::min(names.size(), kMaxListedNameCount);
  std::string text = fmt::format("{}", fmt::join(std::span(names).first(listed_count), ", "));
  if (listed_count < names.size()) text += fmt::format(" and {} more", names.size() - listed_count);
  return text;
}

}  // namespace symblock
