#include <absl/strings/numbers.h>

#include "http/paging.hpp"
#include "management/administrator_operations.hpp"
#include "management/cluster_upgrade.hpp"
#include "management/command_error.hpp"
#include "management/load_description.hpp"
#include "management/status_description.hpp"

namespace symblock {
namespace {

constexpr std::array<std::string_view, 2> kAuditOutcomes{"done", "refused"};

Json handle_audit_list(ApiCall& call) {
  AuditQuery query{.max_count = get_page_selection(call).max_count,
                   .administrator_name = call.get_string("administrator"),
                   .outcome = call.get_string("outcome"),
                   .request_text = call.get_string("request")};
  if (call.has_argument("cursor") && !absl::SimpleAtoi(call.get_string("cursor"), &query.end_id)) {
    throw CommandError(EINVAL, R"("cursor" must be the field "next" of a page of this list)");
  }
  return make_page(call, describe_audit_entries(call.connection, query), "id");
}

Json handle_administrator_creation(ApiCall& call) {
  const ClientConfig config = issue_administrator_key(
      call.connection, call.get_string("name"), parse_admin_role(call.get_string("role")).value());
  call.has_created = true;
  return {{"name", call.get_string("name")},
          {"role", call.get_string("role")},
          {"token", format_token(config.credential)},
          {"client_file_text", format_client_config(config)}};
}

Json handle_administrator_deletion(ApiCall& call) {
  const IssuedKeys keys = apply_administrator_deletion(call.connection, call.get_string("name"));
  Json result = call.describe_change();
  result["issued_host_keys"] = keys.host_names;
  result["issued_administrator_keys"] = keys.administrator_names;
  return result;
}

}  // namespace

void add_cluster_routes(ApiRoutes& routes) {
  using enum AdminRole;
  using enum ParameterType;
  using enum ResponseKind;
  const ApiParameter name{"name", kString, "The administrator", true};
  // clang-format off
  routes.insert(routes.end(), {
      {"GET", "/v1/openapi.json", "getOpenApi", "This description", kViewer, kObject, {},
       [](ApiCall&) { return describe_openapi(get_api_routes()); }},
      {"GET", "/v1/status", "getStatus", "The cluster's health and nodes", kViewer, kObject, {},
       [](ApiCall& call) {
         return describe_status(require_success(fetch_status(call.connection)), false);
       }},
      {"POST", "/v1/cluster/upgrade", "upgradeCluster",
       "Finish a rolling upgrade, after which no node can be downgraded", kAdministrator, kObject,
       {}, [](ApiCall& call) { return upgrade_cluster(call.connection); }},
      {"GET", "/v1/load", "getLoad", "The nodes' counters, and the busiest volumes and hosts",
       kViewer, kObject, {},
       [](ApiCall& call) {
         return describe_load_counters(require_success(fetch_status(call.connection)));
       }},
      {"GET", "/v1/identity", "getIdentity", "The token's administrator and cluster", kViewer,
       kObject, {}, [](ApiCall& call) { return describe_identity(call.connection); }},
      {"GET", "/v1/audit", "listAuditEntries", "The audit log, newest first", kViewer, kPage,
       add_page_parameters({
           {"administrator", kString, "Only this one's requests"},
           make_choice_parameter("outcome", "Only requests with this outcome", kAuditOutcomes),
           {"request", kString, "Only requests that contain this text"}}),
       handle_audit_list},
      {"GET", "/v1/administrators", "listAdministrators", "List administrators", kViewer, kPage,
       add_name_page_parameters({}),
       [](ApiCall& call) { return select_page(call, describe_administrators(call.connection)); }},
      {"POST", "/v1/administrators", "createAdministrator",
       "Create an administrator. A key is issued only once, so a repetition is a conflict",
       kAdministrator, kCreation,
       {name, make_choice_parameter("role", "What it may do", kAdminRoleNames, true)},
       handle_administrator_creation},
      {"DELETE", "/v1/administrators/{name}", "deleteAdministrator",
       "Revoke an administrator's key, and wait for its writes", kAdministrator, kObject,
       {name, make_expected_id_parameter(ObjectKind::kAdministrator)},
       handle_administrator_deletion}});
  // clang-format on
}

}  // namespace symblock
