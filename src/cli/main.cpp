#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "base/resource_shortage.hpp"
#include "cli/command.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

// The load generator is a separate program, so that nodes link neither it nor libnbd.
[[noreturn]] void execute_load_generator(char** arguments) {
  const std::filesystem::path path =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("symblock-bench");
  execv(path.c_str(), arguments);
  const int error = errno;
  throw CommandError(error, "cannot execute the load generator {}: {}", path.string(),
                     describe_system_error(error));
}

void add_commands(CLI::App& root, CommandOptions& client, char** arguments) {
  add_local_commands(root, client);
  add_init_command(root, client);
  add_run_commands(root);
  add_status_command(root, client);
  add_top_command(root, client);
  add_volume_commands(root, client);
  add_snapshot_commands(root, client);
  add_schedule_commands(root, client);
  add_replicate_command(root, client);
  add_host_commands(root, client);
  add_administrator_commands(root, client);
  add_session_commands(root, client);
  add_controller_commands(root, client);
  add_pool_commands(root, client);
  add_slice_commands(root, client);
  add_balancer_commands(root, client);
  add_cluster_commands(root, client);
  add_etcd_commands(root, client);
  add_recover_command(root, client);
  add_bench_command(root).preparse_callback(
      [arguments](size_t) { execute_load_generator(arguments); });
  root.get_subcommand("run")->preparse_callback(
      [arguments](size_t) { restart_with_huge_pages(arguments); });
}

}  // namespace
}  // namespace symblock

int main(int argument_count, char** arguments) {
  return symblock::run_program(argument_count, arguments, [arguments](auto& root, auto& client) {
    symblock::add_commands(root, client, arguments);
  });
}
