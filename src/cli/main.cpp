#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <exception>
#include <filesystem>
#include <new>
#include <span>

#include "base/resource_shortage.hpp"
#include "cli/command.hpp"
#include "cli/command_error.hpp"
#include "cli/output.hpp"

namespace symblock {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;

int report_error(std::string_view message, int exit_status) {
  print_message(fmt::format("symblock: {}", message));
  return exit_status;
}

// No thread can continue without memory, and unwinding its stack would allocate more.
[[noreturn]] void exit_without_memory() {
  std::fputs("symblock: out of memory (free RAM, ulimit -v, or MemoryMax in systemd)\n", stderr);
  std::_Exit(kFailureStatus);
}

// CLI11 reports a missing subcommand before the unknown word that was meant to be one.
int report_parse_error(const CLI::App& root, const CLI::ParseError& error) {
  const std::vector<std::string> unknown_arguments = root.remaining(true);
  std::string command_name = root.get_name();
  for (const CLI::App* command = &root; !command->get_subcommands().empty();) {
    command = command->get_subcommands().front();
    command_name += " " + command->get_name();
  }
  const std::string cause = unknown_arguments.empty()
                                ? error.what()
                                : fmt::format("unknown argument '{}'", unknown_arguments.front());
  return report_error(fmt::format("{}\nRun '{} --help' for usage.", cause, command_name),
                      kUsageStatus);
}

// With 600 hosts most accesses to the heap miss the TLB (journal/host-cost.md). glibc takes the
// option for huge pages only from the environment, so the process executes itself again.
void restart_with_huge_pages(char** arguments) {
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet.
  // glibc removes the variable for a binary with capabilities.
  if (std::getenv("GLIBC_TUNABLES") != nullptr || getauxval(AT_SECURE) != 0) return;
  setenv("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=0x4000000", 1);
  // NOLINTEND(concurrency-mt-unsafe)
  execv(std::filesystem::read_symlink("/proc/self/exe").c_str(), arguments);
}

// CLI11 would read "[a,b]" as two values, so that one name could select other volumes.
void refuse_bracketed_arguments(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (!argument.starts_with('[') || !argument.ends_with(']')) continue;
    throw UsageError("argument {:?} must not be enclosed in brackets", argument);
  }
}

int run_command_line(int argument_count, char** arguments) {
  CommandOptions client;
  CLI::App root("Symmetric active-active block storage", "symblock");
  root.require_subcommand(1);
  root.set_version_flag("--version", "symblock " SYMBLOCK_VERSION);
  add_config_option(root, client);
  add_json_flag(root, client);
  add_local_commands(root);
  add_init_command(root);
  add_run_commands(root);
  add_status_command(root, client);
  add_top_command(root, client);
  add_volume_commands(root, client);
  add_host_commands(root, client);
  add_session_commands(root, client);
  add_controller_commands(root, client);
  add_pool_commands(root, client);
  add_slice_commands(root, client);
  add_balancer_commands(root, client);
  add_cluster_commands(root, client);
  add_etcd_commands(root);
  add_recover_command(root, client);
  add_bench_command(root, client);
  for (const char* name : {"run", "bench"}) {
    root.get_subcommand(name)->preparse_callback(
        [arguments](size_t) { restart_with_huge_pages(arguments); });
  }
  try {
    refuse_bracketed_arguments(std::span(arguments, argument_count));
    root.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    return root.exit(request);
  } catch (const CLI::ParseError& error) {
    return report_parse_error(root, error);
  } catch (const UsageError& error) {
    return report_error(error.what(), kUsageStatus);
  } catch (const std::exception& error) {
    return report_error(describe_exception(error), kFailureStatus);
  }
  return std::fflush(stdout) == 0 ? 0 : report_error("cannot write to stdout", kFailureStatus);
}

}  // namespace
}  // namespace symblock

int main(int argument_count, char** arguments) {
  // By default glibc returns the buffer of almost every large request to the kernel, and the next
  // one faults its pages in again (journal/large-requests.md). These are its highest automatic
  // values.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  std::set_new_handler(symblock::exit_without_memory);
  // stdout is for results. `run` installs the logger of its role.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("command"));
  spdlog::set_level(spdlog::level::err);
  return symblock::run_command_line(argument_count, arguments);
}
