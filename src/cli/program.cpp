#include "cli/program.hpp"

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
#include "management/command_error.hpp"
#include "management/output.hpp"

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

// CLI11 would read "[a,b]" as two values, so that one name could select other volumes.
void refuse_bracketed_arguments(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (!argument.starts_with('[') || !argument.ends_with(']')) continue;
    throw UsageError("argument {:?} must not be enclosed in brackets", argument);
  }
}

void configure_process() {
  // By default glibc returns the buffer of almost every large request to the kernel, and the next
  // one faults its pages in again (journal/large-requests.md). These are its highest automatic
  // values.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  std::set_new_handler(exit_without_memory);
  // stdout is for results. `run` installs the logger of its role.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("command"));
  spdlog::set_level(spdlog::level::err);
}

}  // namespace

void add_config_option(CLI::App& command, CommandOptions& client) {
  command.add_option("--config", client.config_path, "Client file (default: $SYMBLOCK_CONFIG)")
      ->type_name("FILE");
}

void add_json_flag(CLI::App& command, CommandOptions& client) {
  command.add_flag("--json", client.is_json, "Print JSON");
}

CLI::App& add_bench_command(CLI::App& root) {
  return *root.add_subcommand("bench", "Run a workload and verify every read");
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

int run_program(int argument_count, char** arguments,
                const std::function<void(CLI::App& root, CommandOptions& client)>& add_commands) {
  configure_process();
  CommandOptions client;
  CLI::App root("Symmetric active-active block storage", "symblock");
  root.require_subcommand(1);
  root.set_version_flag("--version", "symblock " SYMBLOCK_VERSION);
  add_config_option(root, client);
  add_json_flag(root, client);
  add_commands(root, client);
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

}  // namespace symblock
