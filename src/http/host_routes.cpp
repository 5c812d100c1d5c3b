#include "http/paging.hpp"
#include "management/command_error.hpp"
#include "management/host_description.hpp"
#include "management/host_operations.hpp"

namespace symblock {
namespace {

// Indexed by GrantMode.
constexpr std::array<std::string_view, 3> kGrantModeNames{"exclusive", "shared", "read-only"};

AdminRequest make_host_request(const ApiCall& call, AdminOperation operation) {
  if (call.has_argument("nvme_addresses") && !call.has_argument("nqn")) {
    throw CommandError(EINVAL, R"("nvme_addresses" needs "nqn")");
  }
  return {.operation = operation,
          .names = call.has_argument("volume") ? std::vector{call.get_string("volume")}
                                               : call.get_strings("volumes"),
          .host_name = call.get_string("name"),
          .grant_mode =
              call.find_choice<GrantMode>("mode", kGrantModeNames).value_or(GrantMode::kExclusive),
          .detaches_clients = call.get_flag("detach"),
          .includes_snapshots = call.get_flag("snapshots"),
          .nvme = {call.get_string("nqn"), call.get_strings("nvme_addresses")}};
}

Json describe_host_key(const HostKey& key) {
  return {{"name", key.config.host_name},
          {"client_file_text", format_client_config(key.config)},
          {"marks", describe_marks(key.marks)}};
}

Json handle_host_creation(ApiCall& call) {
  const AdminRequest request = make_host_request(call, AdminOperation::kCreateHost);
  const Host* host = nullptr;
  MapPointer map;
  HostKey key;
  call.create_or_match([&] { key = issue_host_key(call.connection, request); },
                       [&] {
                         map = call.connection.get_map();
                         host = map->find_host(request.host_name);
                         return host != nullptr && host->nvme == request.nvme;
                       });
  if (call.has_created) return describe_host_key(key);
  // The response to the creation may have been lost, and its sender can derive the key again.
  const std::optional<ClientConfig> config = derive_host_config(call.connection, *host);
  return {{"name", host->name},
          {"client_file_text", config ? Json(format_client_config(*config)) : Json()},
          {"marks", Json::array()}};
}

template <AdminOperation kOperation>
Json handle_host_change(ApiCall& call) {
  call.connection.apply_change(make_host_request(call, kOperation));
  return call.describe_change();
}

template <AdminOperation kOperation, auto kApplyChange>
Json handle_change_with_marks(ApiCall& call) {
  const MarkList marks = kApplyChange(call.connection, make_host_request(call, kOperation));
  Json result = call.describe_change();
  result["marks"] = describe_marks(marks);
  return result;
}

Json handle_grant_list(ApiCall& call) {
  return make_page(call, describe_grants(call.connection, get_page_selection(call),
                                         call.get_string("host"), call.get_string("volume")));
}

}  // namespace

void add_host_routes(ApiRoutes& routes) {
  using enum AdminOperation;
  using enum AdminRole;
  using enum ParameterType;
  using enum ResponseKind;
  const ApiParameter name{"name", kString, "The host", true};
  const ApiParameter id = make_expected_id_parameter(ObjectKind::kHost);
  const ApiParameter nqn{"nqn", kString, "The host's NVMe name"};
  const ApiParameter addresses{"nvme_addresses", kStrings,
                               "Admit that NQN only from these, and without authentication"};
  const ApiParameter detach{"detach", kBoolean,
                            "The host's old NBD clients are stopped: erase their marks"};
  // clang-format off
  routes.insert(routes.end(), {
      {"GET", "/v1/hosts", "listHosts", "List hosts", kViewer, kPage, add_name_page_parameters({}),
       [](ApiCall& call) {
         return make_page(call, describe_hosts(call.connection, get_page_selection(call)));
       }},
      {"POST", "/v1/hosts", "createHost", "Create a host, and return its client file", kOperator,
       kCreation, {name, nqn, addresses}, handle_host_creation},
      {"GET", "/v1/hosts/{name}", "getHost", "Show a host", kViewer, kObject, {name},
       [](ApiCall& call) { return describe_host(call.connection, call.get_string("name")); }},
      {"DELETE", "/v1/hosts/{name}", "deleteHost", "Delete a host with its key and its grants",
       kOperator, kObject, {name, id, {"detach", kBoolean, "Even if it has volumes attached"}},
       handle_change_with_marks<kDeleteHost, apply_host_deletion>},
      {"POST", "/v1/hosts/{name}/fence", "fenceHost", "Stop a host's I/O, and wait for its writes",
       kOperator, kObject, {name, id}, handle_host_change<kFenceHost>},
      {"POST", "/v1/hosts/{name}/unfence", "unfenceHost", "Let a host use its grants again",
       kOperator, kObject, {name, id, detach},
       handle_change_with_marks<kUnfenceHost, give_host_access>},
      {"POST", "/v1/hosts/{name}/rekey", "rekeyHost",
       "Revoke a host's key, and return a new client file", kOperator, kObject,
       {name, id, nqn, addresses, detach},
       [](ApiCall& call) {
         const AdminRequest request = make_host_request(call, kRekeyHost);
         return describe_host_key(issue_host_key(call.connection, request));
       }},
      {"GET", "/v1/grants", "listGrants", "List grants", kViewer, kPage,
       add_page_parameters({{"host", kString, "Only this host's"},
                            {"volume", kString, "Only this volume's"}}),
       handle_grant_list},
      {"POST", "/v1/hosts/{name}/grants", "grantVolumes",
       "Give a host access to volumes, or replace its grants of them, all or none", kOperator,
       kObject,
       {name, id, {"volumes", kStrings, "The volumes", true},
        make_expected_id_parameter(ObjectKind::kVolume, "volumes"),
        make_choice_parameter("mode", "By default the host is the only writer", kGrantModeNames),
        {"snapshots", kBoolean, "Also allow reading and, with writes, creating snapshots"}, detach},
       handle_change_with_marks<kGrantVolumes, give_host_access>},
      {"DELETE", "/v1/hosts/{name}/grants/{volume}", "revokeVolume",
       "End a host's access to a volume, and wait for its writes", kOperator, kObject,
       {name, id, {"volume", kString, "The volume", true},
        make_expected_id_parameter(ObjectKind::kVolume, "volume")},
       handle_host_change<kRevokeVolumes>}});
  // clang-format on
}

}  // namespace symblock
