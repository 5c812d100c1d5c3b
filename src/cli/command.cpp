#include "cli/command.hpp"

#include "base/units.hpp"
#include "cli/output.hpp"
#include "config/cluster_config.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

// Replaces an option's text by the decimal form of the number that `parse` returns.
CLI::Validator make_number_transform(std::function<Result<uint64_t>(std::string_view)> parse) {
  const auto transform = [parse = std::move(parse)](std::string& text) {
    const Result<uint64_t> number = parse(text);
    if (!number) return number.error().message;
    text = std::to_string(*number);
    return std::string();
  };
  return {transform, ""};
}

}  // namespace

CLI::App& add_noun(CLI::App& root, const std::string& name, const std::string& description) {
  return *root.add_subcommand(name, description)->require_subcommand(1);
}

CLI::Option* add_cluster_file_option(CLI::App& command, std::filesystem::path& path) {
  return command.add_option("--cluster-file", path, "The cluster file")->type_name("FILE");
}

CLI::App& add_client_command(CLI::App& parent, const std::string& name,
                             const std::string& description, CommandOptions& client,
                             std::function<void(ClusterConnection&)> action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, client);
  command.callback([&client, action = std::move(action)] {
    ClusterConnection connection(require_success(load_client_config(client.config_path)),
                                 make_notice_printer());
    action(connection);
  });
  return command;
}

CLI::App& add_cluster_key_command(CLI::App& parent, const std::string& name,
                                  const std::string& description, CommandOptions& client,
                                  std::function<void(ClusterConnection&)> action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, client);
  const auto cluster_path = std::make_shared<std::filesystem::path>();
  add_cluster_file_option(command, *cluster_path)
      ->description("Use this cluster file's key instead of an administrator's");
  command.callback([cluster_path, &client, action = std::move(action)] {
    ClusterConnection connection(
        cluster_path->empty()
            ? require_success(load_client_config(client.config_path))
            : make_client_config(require_success(load_cluster_config(*cluster_path))),
        make_notice_printer());
    action(connection);
  });
  return command;
}

void print_map_version(const ClusterConnection& connection, const CommandOptions& client) {
  if (client.is_json) print_json({{"map_version", connection.get_map()->version}});
}

std::pair<CLI::App&, AdminRequest&> add_change_command(CLI::App& noun, const std::string& name,
                                                       const std::string& description,
                                                       CommandOptions& client,
                                                       AdminOperation operation,
                                                       ChangeAction action) {
  const auto request = std::make_shared<AdminRequest>();
  request->operation = operation;
  const auto apply_change = [request, &client,
                             action = std::move(action)](ClusterConnection& connection) {
    action(connection, *request);
    print_map_version(connection, client);
  };
  return {add_client_command(noun, name, description, client, apply_change), *request};
}

CLI::Option* accept_count(CLI::Option* option, uint32_t max_count) {
  return option->check(CLI::Range(1U, max_count).description(""));
}

CLI::Option* accept_size(CLI::Option* option) {
  return option->transform(make_number_transform(parse_size))->type_name("SIZE");
}

CLI::Option* accept_duration(CLI::Option* option) {
  const auto parse_nanoseconds = [](std::string_view text) {
    return parse_duration(text).map([](Duration value) -> uint64_t { return value.count(); });
  };
  return option->transform(make_number_transform(parse_nanoseconds))->type_name("DURATION");
}

}  // namespace symblock
