#include "cli/program.hpp"

#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <filesystem>
#include <new>
#include <span>
#include <sstream>

#include "cli/output.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;

// Read from the arguments, because a usage error may precede the flag.
bool has_json_flag(std::span<char*> arguments) {
  const auto end = std::ranges::find(arguments, std::string_view("--"));
  return std::ranges::find(arguments.begin(), end, std::string_view("--json")) != end;
}

// A check that has printed its report, as `pool scrub` does, fails without a second JSON value.
int report_error(const std::exception& error, bool is_json) {
  const Json description = describe_error(error);
  print_message("symblock: " + description["message"].get<std::string>());
  if (is_json && !has_printed_json()) print_json({{"error", description}});
  return dynamic_cast<const UsageError*>(&error) != nullptr ? kUsageStatus : kFailureStatus;
}

// Prints the help or the version.
void print_requested_text(const CLI::App& root, const CLI::Success& request, bool is_json) {
  std::ostringstream text;
  root.exit(request, text);
  is_json ? print_json({{"text", text.str()}}) : fmt::print("{}", text.str());
}

// No thread can continue without memory, and unwinding its stack would allocate more.
[[noreturn]] void exit_without_memory() {
  std::fputs("symblock: out of memory (free RAM, ulimit -v, or MemoryMax in systemd)\n", stderr);
  std::_Exit(kFailureStatus);
}

// CLI11 reports a missing subcommand before the unknown word that was meant to be one.
UsageError make_usage_error(const CLI::App& root, const CLI::ParseError& error) {
  const std::vector<std::string> unknown_arguments = root.remaining(true);
  std::string command_name = root.get_name();
  for (const CLI::App* command = &root; !command->get_subcommands().empty();) {
    command = command->get_subcommands().front();
    command_name += " " + command->get_name();
  }
  const std::string cause = unknown_arguments.empty()
                                ? error.what()
                                : fmt::format("unknown argument '{}'", unknown_arguments.front());
  return UsageError("{}\nRun '{} --help' for usage.", cause, command_name);
}

// CLI11 would read "[a,b]" as two values, so that one name could select other volumes.
void refuse_bracketed_arguments(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (!argument.starts_with('[') || !argument.ends_with(']')) continue;
    throw UsageError("argument {:?} must not be enclosed in brackets", argument);
  }
}

// Gives --json to `command` and to each of its subcommands, unless they have it.
void add_json_flags(CLI::App& command, CommandOptions& client) {
  const bool is_option_group = command.get_name().empty();
  if (!is_option_group && command.get_option_no_throw("--json") == nullptr) {
    command.add_flag("--json", client.is_json, "Print one JSON value, also for an error");
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_json_flags(*subcommand, client);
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
  add_commands(root, client);
  add_json_flags(root, client);
  const std::span argument_list(arguments, argument_count);
  const bool is_json = has_json_flag(argument_list);
  try {
    refuse_bracketed_arguments(argument_list);
    root.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    print_requested_text(root, request, is_json);
  } catch (const CLI::ParseError& error) {
    return report_error(make_usage_error(root, error), is_json);
  } catch (const std::exception& error) {
    return report_error(error, is_json || client.is_json);
  }
  if (client.is_json && !has_printed_json()) print_json(Json::object());
  return std::fflush(stdout) == 0 ? 0 : report_error(CommandError("cannot write to stdout"), false);
}

}  // namespace symblock
