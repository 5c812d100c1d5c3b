#include "cli/client_file_output.hpp"
#include "cli/command.hpp"
#include "management/administrator_operations.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

struct AdministratorArguments {
  std::string name;
  std::string role_name;
  std::filesystem::path output_path;
};

CLI::App& add_administrator_change(CLI::App& noun, const std::string& name,
                                   const std::string& description, CommandOptions& client,
                                   const std::shared_ptr<AdministratorArguments>& arguments,
                                   void (*action)(ClusterConnection&, const AdministratorArguments&,
                                                  bool is_json)) {
  CLI::App& command = add_cluster_key_command(
      noun, name, description, client, [arguments, action, &client](ClusterConnection& connection) {
        action(connection, *arguments, client.is_json);
      });
  command.add_option("NAME", arguments->name, "The administrator's name")->required();
  return command;
}

void run_administrator_creation(ClusterConnection& connection,
                                const AdministratorArguments& arguments, bool is_json) {
  const std::filesystem::path path =
      arguments.output_path.empty() ? arguments.name + ".toml" : arguments.output_path.string();
  require_new_client_file(path);
  const ClientConfig config = issue_administrator_key(
      connection, arguments.name, parse_admin_role(arguments.role_name).value());
  Json result = {{"name", arguments.name},
                 {"role", arguments.role_name},
                 {"token", format_token(config.credential)}};
  result.update(output_client_file(config, path, is_json,
                                   fmt::format("Give it to '{}'", arguments.name),
                                   "delete the administrator, and create it again"));
  if (is_json) print_json(result);
}

void run_administrator_deletion(ClusterConnection& connection,
                                const AdministratorArguments& arguments, bool is_json) {
  const IssuedKeys keys = apply_administrator_deletion(connection, arguments.name);
  if (is_json) {
    print_json({{"map_version", connection.get_map()->version},
                {"issued_host_keys", keys.host_names},
                {"issued_administrator_keys", keys.administrator_names}});
  }
  if (!keys.host_names.empty()) {
    print_warning(fmt::format(
        "{:?} has issued the keys of these hosts, and can use them until 'symblock host rekey': {}",
        arguments.name, format_name_list(keys.host_names)));
  }
  if (!keys.administrator_names.empty()) {
    print_warning(
        fmt::format("{:?} has created these administrators, and may have kept their keys: {}",
                    arguments.name, format_name_list(keys.administrator_names)));
  }
}

void add_token_command(CLI::App& noun, CommandOptions& client) {
  add_client_command(noun, "token", "Print the client file's token for the HTTP API", client,
                     [&client](ClusterConnection& connection) {
                       connection.require_administrator();
                       const std::string token = format_token(connection.get_config().credential);
                       if (client.is_json) return print_json({{"token", token}});
                       fmt::print("{}\n", token);
                     });
}

void add_audit_list_command(CLI::App& noun, CommandOptions& client) {
  const auto query = std::make_shared<AuditQuery>();
  const auto print_entries = [query, &client](ClusterConnection& connection) {
    Json::array_t rows = describe_audit_entries(connection, *query);
    std::ranges::reverse(rows);
    print_rows(rows,
               {{"ID", "id"},
                {"TIME", "time"},
                {"ADMINISTRATOR", "administrator"},
                {"OUTCOME", "outcome"},
                {"ERROR", "error_code"},
                {"REQUEST", "request"}},
               client.is_json);
  };
  CLI::App& command =
      add_client_command(noun, "list", "List the newest requests for changes, and their outcomes",
                         client, print_entries);
  accept_count(
      command.add_option("--limit", query->max_count, "The number of entries (default: 100)"),
      kMaxAuditEntryCount);
  command.add_option("--before", query->end_id, "Only entries with a lower ID")->type_name("ID");
  command.add_option("--administrator", query->administrator_name, "Only this one's requests")
      ->type_name("NAME");
  command.add_option("--outcome", query->outcome, "Only requests with this outcome")
      ->check(CLI::IsMember({"done", "refused"}));
  command.add_option("--request", query->request_text, "Only requests that contain this text");
}

}  // namespace

void add_administrator_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "admin", "Manage administrators and their keys");
  const auto arguments = std::make_shared<AdministratorArguments>();
  CLI::App& create =
      add_administrator_change(noun, "create", "Create an administrator, and write its client file",
                               client, arguments, run_administrator_creation);
  create.add_option("--role", arguments->role_name, "What it may do")
      ->check(
          CLI::IsMember(std::vector<std::string>(kAdminRoleNames.begin(), kAdminRoleNames.end())))
      ->required();
  create
      .add_option("-o,--output", arguments->output_path,
                  "The new client file, or - for stdout (default: NAME.toml)")
      ->type_name("FILE");
  add_client_command(noun, "list", "List the administrators", client,
                     [&client](ClusterConnection& connection) {
                       print_rows(describe_administrators(connection),
                                  {{"NAME", "name"},
                                   {"ROLE", "role"},
                                   {"CREATOR", "creator"},
                                   {"SESSIONS", "session_count"},
                                   {"HOST KEYS", "issued_host_key_count"}},
                                  client.is_json);
                     });
  add_administrator_change(noun, "delete", "Revoke an administrator's key, and wait for its writes",
                           client, arguments, run_administrator_deletion);
  add_token_command(noun, client);
  add_audit_list_command(add_noun(root, "audit", "Show who has changed what"), client);
}

}  // namespace symblock
