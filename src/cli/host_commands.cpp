#include <filesystem>

#include "cli/attachment_commands.hpp"
#include "cli/client_file_output.hpp"
#include "cli/command.hpp"
#include "cli/output.hpp"
#include "management/command_error.hpp"
#include "management/host_description.hpp"
#include "management/host_operations.hpp"
#include "nvme/authentication.hpp"

namespace symblock {
namespace {

namespace fs = std::filesystem;

void print_hosts(ClusterConnection& connection, bool is_json) {
  print_rows(describe_hosts(connection),
             {{"NAME", "name"},
              {"STATE", "state"},
              {"SESSIONS", "session_count"},
              {"READ-WRITE", "read_write_volumes"},
              {"READ-ONLY", "read_only_volumes"}},
             is_json);
}

void add_host_show_command(CLI::App& noun, CommandOptions& client) {
  const auto name = std::make_shared<std::string>();
  const auto show_host = [name, &client](ClusterConnection& connection) {
    print_object(describe_host(connection, *name), client.is_json);
  };
  add_client_command(noun, "show", "Show one host, its grants and its connections", client,
                     show_host)
      .add_option("HOST", *name, "The host's name")
      ->required();
}

void print_nvme_secrets(ClusterConnection& connection, const std::string& name, bool is_json) {
  const MapPointer map = connection.fetch_map();
  const Host& host = require_host(*map, name, connection.get_host_name());
  if (host.nvme.nqn.empty() || !host.nvme.addresses.empty()) {
    throw CommandError(EINVAL, "host {:?} has no NVMe secrets, because it {}", name,
                       host.nvme.nqn.empty() ? "has no --nqn" : "is bound to its --nvme-address");
  }
  const Credential& credential = connection.get_config().credential;
  if (credential.administrator_id != host.key_issuer_id) {
    throw CommandError(EPERM,
                       "another administrator has issued the key of host {:?}; pass the host's own "
                       "client file as --config, or run 'symblock host rekey'",
                       name);
  }
  const nvme::ChapSecrets secrets =
      nvme::derive_chap_secrets(credential.role == CredentialRole::kHost
                                    ? credential
                                    : derive_host_credential(credential, name, host.key_version));
  print_object({{"dhchap_secret", nvme::format_chap_secret(secrets.host)},
                {"dhchap_ctrl_secret", nvme::format_chap_secret(secrets.controller)}},
               is_json);
}

void add_host_secrets_command(CLI::App& noun, CommandOptions& client) {
  const auto name = std::make_shared<std::string>();
  add_client_command(noun, "secrets", "Print the secrets with which a host connects over NVMe",
                     client,
                     [name, &client](ClusterConnection& connection) {
                       print_nvme_secrets(connection, *name, client.is_json);
                     })
      .add_option("HOST", *name, "The host's name")
      ->required();
}

void add_host_option(CLI::App& command, AdminRequest& request) {
  command.add_option("HOST", request.host_name, "The host's name")->required();
}

void add_host_detach_flag(CLI::App& command, AdminRequest& request) {
  command.add_flag("--detach", request.detaches_clients,
                   "The host's old clients are stopped: erase the marks that refuse new ones");
}

void write_client_file(ClusterConnection& connection, const AdminRequest& request,
                       const fs::path& path, bool is_json) {
  require_new_client_file(path);
  const auto [config, marks] = issue_host_key(connection, request);
  Json result = {{"name", request.host_name}};
  result.update(output_client_file(
      config, path, is_json, fmt::format("Copy it to host '{}'", request.host_name),
      fmt::format("'symblock host rekey {}' issues another key", request.host_name)));
  result["marks"] = describe_marks(marks);
  if (is_json) print_json(result);
  print_marks(marks);
}

void add_key_command(CLI::App& noun, const std::string& name, const std::string& description,
                     CommandOptions& client, AdminOperation operation) {
  const auto request = std::make_shared<AdminRequest>(AdminRequest{.operation = operation});
  const auto path = std::make_shared<fs::path>();
  CLI::App& command = add_client_command(
      noun, name, description, client, [request, path, &client](ClusterConnection& connection) {
        write_client_file(connection, *request,
                          path->empty() ? fs::path(request->host_name + ".toml") : *path,
                          client.is_json);
      });
  add_host_option(command, *request);
  command
      .add_option("-o,--output", *path,
                  "The host's new client file, or - for stdout (default: HOST.toml)")
      ->type_name("FILE");
  CLI::Option* nqn =
      command
          .add_option("--nqn", request->nvme.nqn, "The host's NVMe name, from /etc/nvme/hostnqn")
          ->type_name("NQN");
  command
      .add_option("--nvme-address", request->nvme.addresses,
                  "Admit that NQN only from these IP addresses, and without authentication")
      ->type_name("ADDRESS")
      ->needs(nqn);
  if (operation == AdminOperation::kRekeyHost) add_host_detach_flag(command, *request);
}

std::pair<CLI::App&, AdminRequest&> add_host_command(CLI::App& noun, const std::string& name,
                                                     const std::string& description,
                                                     CommandOptions& client,
                                                     AdminOperation operation) {
  const auto result = add_change_command(noun, name, description, client, operation);
  add_host_option(result.first, result.second);
  return result;
}

// Adds a command whose `action` returns the marks that it affects.
std::pair<CLI::App&, AdminRequest&> add_marks_command(
    CLI::App& noun, const std::string& name, const std::string& description, CommandOptions& client,
    AdminOperation operation, MarkList (*action)(ClusterConnection&, const AdminRequest&)) {
  const auto request = std::make_shared<AdminRequest>(AdminRequest{.operation = operation});
  CLI::App& command = add_client_command(
      noun, name, description, client, [request, action, &client](ClusterConnection& connection) {
        const MarkList marks = action(connection, *request);
        if (client.is_json) {
          print_json(
              {{"map_version", connection.get_map()->version}, {"marks", describe_marks(marks)}});
        }
        print_marks(marks);
      });
  add_host_option(command, *request);
  add_host_detach_flag(command, *request);
  return {command, *request};
}

void add_grant_command(CLI::App& noun, CommandOptions& client) {
  const auto [command, request] =
      add_marks_command(noun, "grant", "Give a host access to volumes, as their only writer",
                        client, AdminOperation::kGrantVolumes, give_host_access);
  command.add_option("VOLUME", request.names, "The volumes")->required();
  GrantMode& mode = request.grant_mode;
  CLI::Option* read_only = command.add_flag_callback(
      "--read-only", [&mode] { mode = GrantMode::kReadOnly; }, "Allow only reads");
  command
      .add_flag_callback(
          "--shared", [&mode] { mode = GrantMode::kShared; },
          "Allow writes although other hosts can write too, as in a live migration")
      ->excludes(read_only);
  command.add_flag("--snapshots", request.includes_snapshots,
                   "Also allow reading the volumes' snapshots and, with writes, creating them");
}

}  // namespace

void add_host_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "host", "Manage hosts and their access to volumes");
  add_key_command(noun, "create", "Create a host, and write its client file", client,
                  AdminOperation::kCreateHost);
  add_client_command(
      noun, "list", "List the hosts and their grants", client,
      [&client](ClusterConnection& connection) { print_hosts(connection, client.is_json); });
  add_host_show_command(noun, client);
  add_host_secrets_command(noun, client);
  add_grant_command(noun, client);
  const auto [revoke, request] =
      add_host_command(noun, "revoke", "End a host's access to volumes, and wait for its writes",
                       client, AdminOperation::kRevokeVolumes);
  revoke.add_option("VOLUME", request.names, "The volumes")->required();
  add_host_command(noun, "fence", "Stop all I/O of a host, and wait for its writes", client,
                   AdminOperation::kFenceHost);
  add_marks_command(noun, "unfence", "Let a fenced host use its grants again", client,
                    AdminOperation::kUnfenceHost, give_host_access);
  add_key_command(noun, "rekey", "Revoke a host's key, and write a new client file", client,
                  AdminOperation::kRekeyHost);
  add_marks_command(noun, "delete", "Delete a host with its key and its grants", client,
                    AdminOperation::kDeleteHost, apply_host_deletion)
      .first.get_option("--detach")
      ->description(
          "Delete the host even if it has volumes attached, and erase the marks that it had");
}

}  // namespace symblock
