// Lists are ordered by a unique key, and a page's cursor is its last key. So a client that follows
// the cursors sees each object that exists all the while exactly once, from any API process.
#pragma once

#include "http/api_route.hpp"
#include "management/name_selection.hpp"

namespace symblock {

inline constexpr uint64_t kMaxPageSize = 1000;

// Returns `filters`, and the parameters limit and cursor.
std::vector<ApiParameter> add_page_parameters(std::vector<ApiParameter> filters);
// Also adds the filters prefix and search.
std::vector<ApiParameter> add_name_page_parameters(std::vector<ApiParameter> filters);

// Selects one more than the page's size, which tells whether another page follows.
NameSelection get_page_selection(const ApiCall& call);

// `rows` are in order, and at most one more than the page's size.
Json make_page(const ApiCall& call, Json::array_t rows, const char* key = "name");
// The same for all objects, in any order.
Json select_page(const ApiCall& call, Json::array_t rows, const char* key = "name");

}  // namespace symblock
