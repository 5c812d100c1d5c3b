// The table of routes, from which come the dispatch, the validation of arguments and the OpenAPI
// description. A handler calls src/management with its caller's connection, so the guards and the
// controllers' checks of roles are those of the commands.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"

namespace symblock {

enum class ParameterType : uint8_t { kString, kInteger, kBoolean, kStrings };

// It is in the path if that has {NAME}. Otherwise it is in the query for GET and DELETE, and a
// field of the JSON body for the other methods.
struct ApiParameter {
  std::string_view name;
  ParameterType type;
  std::string_view description;
  bool is_required = false;
  uint64_t min_value = 0;
  uint64_t max_value = UINT64_MAX;
  std::vector<std::string_view> choices{};  // Empty if any string is valid.
  // Only for the ID that an object must have: its kind, and the parameter with its name.
  ObjectKind object_kind{};
  const char* name_parameter = nullptr;
};

// Returns the parameter expected_KIND_id. For a volume, `name_parameter` may name its snapshot.
ApiParameter make_expected_id_parameter(ObjectKind kind, const char* name_parameter = "name");

ApiParameter make_choice_parameter(std::string_view name, std::string_view description,
                                   const auto& choices, bool is_required = false) {
  return {.name = name,
          .type = ParameterType::kString,
          .description = description,
          .is_required = is_required,
          .choices = {choices.begin(), choices.end()}};
}

// One request, whose arguments have the types and ranges of their parameters.
struct ApiCall {
  ClusterConnection& connection;
  Json arguments = Json::object();
  bool has_created = false;  // The status is then 201.

  [[nodiscard]] bool has_argument(const char* name) const { return arguments.contains(name); }
  // These return an empty value, 0 or false for an omitted argument.
  [[nodiscard]] std::string get_string(const char* name) const { return arguments.value(name, ""); }
  [[nodiscard]] std::vector<std::string> get_strings(const char* name) const {
    return arguments.value(name, std::vector<std::string>());
  }
  [[nodiscard]] uint64_t get_integer(const char* name) const {
    return arguments.value(name, uint64_t{0});
  }
  [[nodiscard]] bool get_flag(const char* name) const { return arguments.value(name, false); }

  template <typename Value>
  [[nodiscard]] std::optional<Value> find_argument(const char* name) const {
    return has_argument(name) ? std::optional(arguments.at(name).get<Value>()) : std::nullopt;
  }

  // `choices` are the parameter's, in the order of the enumerators.
  template <typename Enumeration>
  [[nodiscard]] std::optional<Enumeration> find_choice(const char* name,
                                                       const auto& choices) const {
    if (!has_argument(name)) return std::nullopt;
    return static_cast<Enumeration>(std::ranges::find(choices, get_string(name)) - choices.begin());
  }

  // Returns the argument `names`, or `name` as its only element. Exactly one of them is required.
  [[nodiscard]] std::vector<std::string> get_names() const;
  // Calls `create`. If the name exists, that is no error as long as `has_same_arguments` holds.
  void create_or_match(const std::function<void()>& create,
                       const std::function<bool()>& has_same_arguments);
  // Returns `rows`, which describe get_names(): one object, or for `names` an object with items.
  [[nodiscard]] Json describe_named_objects(const Json& rows) const {
    return has_argument("name") ? rows.at(0) : Json{{"items", rows}};
  }
  // The result of a change that returns nothing else.
  [[nodiscard]] Json describe_change() const {
    return {{"map_version", connection.get_map()->version}};
  }
};

enum class ResponseKind : uint8_t { kObject, kPage, kCreation };

struct ApiRoute {
  std::string_view method;
  std::string_view path;
  std::string_view operation_id;
  std::string_view summary;
  AdminRole role;  // For the description. The controllers enforce it.
  ResponseKind response_kind;
  std::vector<ApiParameter> parameters;
  Json (*handle_call)(ApiCall& call);

  [[nodiscard]] bool has_body() const { return method != "GET" && method != "DELETE"; }
  [[nodiscard]] bool is_in_path(const ApiParameter& parameter) const {
    return path.find(fmt::format("{{{}}}", parameter.name)) != std::string_view::npos;
  }
};

using ApiRoutes = std::vector<ApiRoute>;

const ApiRoutes& get_api_routes();
void add_volume_routes(ApiRoutes& routes);
void add_snapshot_routes(ApiRoutes& routes);
void add_schedule_routes(ApiRoutes& routes);
void add_host_routes(ApiRoutes& routes);
void add_cluster_routes(ApiRoutes& routes);

// Returns the path's arguments, if `path` matches the route's.
std::optional<std::map<std::string, std::string>> match_path(const ApiRoute& route,
                                                             std::string_view path);
// Throws CommandError for an unknown, missing or invalid argument.
Json parse_arguments(const ApiRoute& route, std::string_view path, std::string_view query,
                     std::string_view body);

// Returns the objects for which `arguments` has a parameter of make_expected_id_parameter.
std::vector<ExpectedObject> list_expected_objects(const ApiRoute& route, const Json& arguments);

Json describe_openapi(const ApiRoutes& routes);

}  // namespace symblock
