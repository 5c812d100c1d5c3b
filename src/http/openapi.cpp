#include <absl/strings/ascii.h>

#include "http/api_route.hpp"

namespace symblock {
namespace {

constexpr const char* kDocumentTemplate = R"({
  "openapi": "3.0.3",
  "info": {
    "title": "symblock",
    "description": "Objects have the fields that the commands print with --json."
  },
  "security": [{"token": []}],
  "components": {
    "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
    "schemas": {
      "Object": {"type": "object"},
      "Page": {
        "type": "object",
        "required": ["items", "next"],
        "properties": {
          "items": {"type": "array", "items": {"type": "object"}},
          "next": {
            "type": "string",
            "nullable": true,
            "description": "The cursor of the next page, or null after the last."
          }
        }
      },
      "Error": {
        "type": "object",
        "required": ["error"],
        "properties": {
          "error": {
            "type": "object",
            "required": ["code", "message"],
            "properties": {
              "code": {"type": "string"},
              "message": {"type": "string"},
              "parameters": {
                "type": "array",
                "items": {"type": "string"},
                "description": "With confirmation_required: the flags that override the guard."
              }
            }
          }
        }
      }
    }
  }
})";

Json describe_schema(const ApiParameter& parameter) {
  Json schema = {{"type", "string"}, {"description", parameter.description}};
  if (!parameter.choices.empty()) schema["enum"] = parameter.choices;
  if (parameter.type == ParameterType::kBoolean) schema["type"] = "boolean";
  if (parameter.type == ParameterType::kStrings) {
    schema.update({{"type", "array"}, {"items", {{"type", "string"}}}, {"minItems", 1}});
  }
  if (parameter.type == ParameterType::kInteger) {
    schema.update({{"type", "integer"}, {"format", "int64"}, {"minimum", parameter.min_value}});
    if (parameter.max_value != UINT64_MAX) schema["maximum"] = parameter.max_value;
  }
  return schema;
}

Json describe_content(const Json& schema) { return {{"application/json", {{"schema", schema}}}}; }

Json describe_response(std::string_view description, const std::string& schema_name) {
  return {{"description", description},
          {"content", describe_content({{"$ref", "#/components/schemas/" + schema_name}})}};
}

Json describe_operation(const ApiRoute& route) {
  Json operation = {{"operationId", route.operation_id},
                    {"summary", route.summary},
                    {"x-role", get_admin_role_name(route.role)},
                    {"parameters", Json::array()}};
  Json body = {{"type", "object"}, {"additionalProperties", false}, {"properties", Json::object()}};
  for (const ApiParameter& parameter : route.parameters) {
    if (route.is_in_path(parameter) || !route.has_body()) {
      operation["parameters"].push_back({{"name", parameter.name},
                                         {"in", route.is_in_path(parameter) ? "path" : "query"},
                                         {"required", parameter.is_required},
                                         {"schema", describe_schema(parameter)}});
      continue;
    }
    body["properties"][std::string(parameter.name)] = describe_schema(parameter);
    if (parameter.is_required) body["required"].push_back(parameter.name);
  }
  if (route.has_body()) {
    operation["requestBody"] = {{"required", body.contains("required")},
                                {"content", describe_content(body)}};
  }
  Json& responses = operation["responses"];
  if (route.response_kind == ResponseKind::kCreation) {
    responses["200"] = describe_response("It exists already with these arguments", "Object");
    responses["201"] = describe_response("Created", "Object");
  } else {
    responses["200"] =
        describe_response("Done", route.response_kind == ResponseKind::kPage ? "Page" : "Object");
  }
  responses["default"] = describe_response("An error", "Error");
  return operation;
}

}  // namespace

Json describe_openapi(const ApiRoutes& routes) {
  Json document = Json::parse(kDocumentTemplate);
  document["info"]["version"] = SYMBLOCK_VERSION;
  for (const ApiRoute& route : routes) {
    std::string method(route.method);
    std::ranges::transform(method, method.begin(), absl::ascii_tolower);
    document["paths"][std::string(route.path)][method] = describe_operation(route);
  }
  return document;
}

}  // namespace symblock
