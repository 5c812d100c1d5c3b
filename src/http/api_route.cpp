#include "http/api_route.hpp"

#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <charconv>

#include "management/command_error.hpp"
#include "map/administrators.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

// Unlike Json, it inserts a key in logarithmic time.
using InputJson = nlohmann::json;

std::vector<std::string> split_text(std::string_view text, char separator) {
  return absl::StrSplit(absl::string_view(text.data(), text.size()), separator);
}

std::string decode_percents(const std::string& text) {
  int size = 0;
  const std::unique_ptr<char, decltype(&curl_free)> decoded(
      curl_easy_unescape(nullptr, text.c_str(), 0, &size), curl_free);
  SYMBLOCK_CHECK(decoded != nullptr);
  return {decoded.get(), static_cast<size_t>(size)};
}

const ApiParameter& require_parameter(const ApiRoute& route, const std::string& name) {
  const auto parameter = std::ranges::find(route.parameters, name, &ApiParameter::name);
  if (parameter != route.parameters.end() && !route.is_in_path(*parameter)) return *parameter;
  throw CommandError(EINVAL, "{} {} has no parameter {:?}; see /v1/openapi.json", route.method,
                     route.path, name.substr(0, kMaxNameSize));
}

// Text that is not of the parameter's type stays a string, which the validation refuses.
InputJson convert_query_value(const ApiParameter& parameter, const std::string& text) {
  if (parameter.type == ParameterType::kBoolean && (text == "true" || text == "false")) {
    return text == "true";
  }
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const bool is_number = error == std::errc() && end == text.data() + text.size();
  return parameter.type == ParameterType::kInteger && is_number ? InputJson(number)
                                                                : InputJson(text);
}

InputJson parse_query(const ApiRoute& route, std::string_view query) {
  InputJson values = InputJson::object();
  for (std::string pair : split_text(query, '&')) {
    if (pair.empty()) continue;
    std::ranges::replace(pair, '+', ' ');
    const size_t name_size = std::min(pair.find('='), pair.size());
    const std::string name = decode_percents(pair.substr(0, name_size));
    const ApiParameter& parameter = require_parameter(route, name);
    if (values.contains(name)) throw CommandError(EINVAL, "the query has {:?} twice", name);
    values[name] = convert_query_value(parameter, decode_percents(pair.erase(0, name_size + 1)));
  }
  return values;
}

InputJson parse_body(std::string_view body) {
  constexpr size_t kMaxMessageSize = 300;
  InputJson values = InputJson::object();
  try {
    if (!body.empty()) values = InputJson::parse(body);
  } catch (const InputJson::exception& error) {
    throw CommandError(EINVAL, "the body is not JSON: {}",
                       std::string_view(error.what()).substr(0, kMaxMessageSize));
  }
  if (!values.is_object()) throw CommandError(EINVAL, "the body is not a JSON object");
  return values;
}

// An empty string is refused, because the admin protocol takes some empty names for "all".
bool is_valid_string(const ApiParameter& parameter, const InputJson& value) {
  if (!value.is_string()) return false;
  const auto& text = value.get_ref<const std::string&>();
  return !text.empty() &&
         (parameter.choices.empty() || std::ranges::count(parameter.choices, text) != 0);
}

void check_argument(const ApiParameter& parameter, const InputJson& value) {
  const auto require_type = [&](bool is_valid, const std::string& expectation) {
    if (!is_valid) throw CommandError(EINVAL, "{:?} must be {}", parameter.name, expectation);
  };
  switch (parameter.type) {
    case ParameterType::kString:
      return require_type(is_valid_string(parameter, value),
                          parameter.choices.empty()
                              ? "a string that is not empty"
                              : fmt::format("one of {}", fmt::join(parameter.choices, ", ")));
    case ParameterType::kInteger:
      return require_type(
          value.is_number_unsigned() && value.get<uint64_t>() >= parameter.min_value &&
              value.get<uint64_t>() <= parameter.max_value,
          fmt::format("an integer from {} to {}", parameter.min_value, parameter.max_value));
    case ParameterType::kBoolean:
      return require_type(value.is_boolean(), "true or false");
    case ParameterType::kStrings:
      return require_type(value.is_array() && !value.empty() &&
                              std::all_of(value.begin(), value.end(),
                                          std::bind_front(is_valid_string, std::cref(parameter))),
                          "an array of one or more strings that are not empty");
  }
}

}  // namespace

ApiParameter make_expected_id_parameter(ObjectKind kind, const char* name_parameter) {
  // Indexed by ObjectKind.
  constexpr std::array kNames{"expected_volume_id", "expected_snapshot_id", "expected_host_id",
                              "expected_schedule_id", "expected_administrator_id"};
  return {.name = kNames.at(static_cast<size_t>(kind)),
          .type = ParameterType::kInteger,
          .description = "Fail with a conflict if the name belongs to another object",
          .min_value = 1,
          .object_kind = kind,
          .name_parameter = name_parameter};
}

std::vector<ExpectedObject> list_expected_objects(const ApiRoute& route, const Json& arguments) {
  std::vector<ExpectedObject> objects;
  for (const ApiParameter& parameter : route.parameters) {
    const auto id = arguments.find(std::string(parameter.name));
    if (parameter.name_parameter == nullptr || id == arguments.end()) continue;
    // A string has the size 1, and is its own front.
    const Json names = arguments.value(parameter.name_parameter, Json());
    if (names.size() != 1) {
      throw CommandError(EINVAL, "{:?} needs exactly one name in {:?}", parameter.name,
                         parameter.name_parameter);
    }
    auto name = names.front().get<std::string>();
    if (parameter.object_kind == ObjectKind::kVolume) name = name.substr(0, name.find('@'));
    objects.push_back({parameter.object_kind, std::move(name), id->get<uint64_t>()});
  }
  return objects;
}

std::vector<std::string> ApiCall::get_names() const {
  if (has_argument("name") == has_argument("names")) {
    throw CommandError(EINVAL, R"(exactly one of "name" and "names" is required)");
  }
  return has_argument("name") ? std::vector{get_string("name")} : get_strings("names");
}

void ApiCall::create_or_match(const std::function<void()>& create,
                              const std::function<bool()>& has_same_arguments) {
  // A known repetition costs only a read, and no map version or audit entry.
  if (has_same_arguments() &&
      check_admin_role(*connection.apply_change({.operation = AdminOperation::kFetchMap}),
                       connection.get_config().credential.administrator_id, AdminRole::kOperator) &&
      has_same_arguments()) {
    return;
  }
  try {
    create();
    has_created = true;
  } catch (const CommandError& error) {
    if (error.get_error_number() != EEXIST || !has_same_arguments()) throw;
  }
}

const ApiRoutes& get_api_routes() {
  static const ApiRoutes table = [] {
    ApiRoutes routes;
    add_cluster_routes(routes);
    add_volume_routes(routes);
    add_snapshot_routes(routes);
    add_schedule_routes(routes);
    add_host_routes(routes);
    return routes;
  }();
  return table;
}

std::optional<std::map<std::string, std::string>> match_path(const ApiRoute& route,
                                                             std::string_view path) {
  const std::vector<std::string> patterns = split_text(route.path, '/');
  const std::vector<std::string> segments = split_text(path, '/');
  if (patterns.size() != segments.size()) return std::nullopt;
  std::map<std::string, std::string> arguments;
  for (size_t index = 0; index < patterns.size(); ++index) {
    const std::string& pattern = patterns[index];
    if (pattern.starts_with('{') && !segments[index].empty()) {
      arguments[pattern.substr(1, pattern.size() - 2)] = decode_percents(segments[index]);
    } else if (pattern != segments[index]) {
      return std::nullopt;
    }
  }
  return arguments;
}

Json parse_arguments(const ApiRoute& route, std::string_view path, std::string_view query,
                     std::string_view body) {
  if (!(route.has_body() ? query : body).empty()) {
    throw CommandError(EINVAL, "{} takes its parameters only in the {}", route.method,
                       route.has_body() ? "body" : "query");
  }
  Json arguments = match_path(route, path).value_or(std::map<std::string, std::string>());
  const InputJson values = route.has_body() ? parse_body(body) : parse_query(route, query);
  for (const auto& entry : values.items()) {
    check_argument(require_parameter(route, entry.key()), entry.value());
    arguments[entry.key()] = entry.value();
  }
  for (const ApiParameter& parameter : route.parameters) {
    if (parameter.is_required && !arguments.contains(std::string(parameter.name))) {
      throw CommandError(EINVAL, "{:?} is required", parameter.name);
    }
  }
  return arguments;
}

}  // namespace symblock
