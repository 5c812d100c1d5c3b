#include "http/paging.hpp"

namespace symblock {

std::vector<ApiParameter> add_page_parameters(std::vector<ApiParameter> filters) {
  filters.push_back({"limit", ParameterType::kInteger, "The page's size, by default the maximum",
                     false, 1, kMaxPageSize});
  filters.push_back({"cursor", ParameterType::kString, "The field next of the previous page"});
  return filters;
}

std::vector<ApiParameter> add_name_page_parameters(std::vector<ApiParameter> filters) {
  filters.push_back({"prefix", ParameterType::kString, "Only names that start with this"});
  filters.push_back(
      {"search", ParameterType::kString, "Only names that contain this, in either case"});
  return add_page_parameters(std::move(filters));
}

NameSelection get_page_selection(const ApiCall& call) {
  return {.prefix = call.get_string("prefix"),
          .search_text = call.get_string("search"),
          .previous_name = call.get_string("cursor"),
          .max_count = call.find_argument<size_t>("limit").value_or(kMaxPageSize) + 1};
}

Json make_page(const ApiCall& call, Json::array_t rows, const char* key) {
  Json cursor;
  if (rows.size() == get_page_selection(call).max_count) {
    rows.pop_back();
    const Json& last_key = rows.back().at(key);
    cursor = last_key.is_string() ? last_key : Json(last_key.dump());
  }
  Json page = {{"items", nullptr}, {"next", cursor}};
  page["items"] = std::move(rows);
  return page;
}

Json select_page(const ApiCall& call, Json::array_t rows, const char* key) {
  get_page_selection(call).select_entries(rows, [key](const Json& row) -> const std::string& {
    return row.at(key).get_ref<const std::string&>();
  });
  return make_page(call, std::move(rows), key);
}

}  // namespace symblock
