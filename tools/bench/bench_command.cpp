#include "bench/bench_command.hpp"

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <cerrno>
#include <csignal>

#include "bench/benchmark.hpp"
#include "cli/output.hpp"
#include "history/checker.hpp"

namespace symblock::bench {
namespace {

// The verifier's times are limited to 13 days.
constexpr double kMaxSeconds = 7 * 24 * 3600;
// A further signal terminates the process without cleaning up.
constexpr int kMaxHandledInterruptCount = 2;

// Unlike CLI::Range, rejects NaN.
CLI::Validator make_range_validator(double minimum, double maximum) {
  const auto check = [=](const std::string& text) {
    double value = 0;
    const bool is_valid =
        CLI::detail::lexical_cast(text, value) && value >= minimum && value <= maximum;
    return is_valid ? "" : fmt::format("expected {} to {}, not \"{}\"", minimum, maximum, text);
  };
  return {check, ""};
}

void handle_interrupt(int signal_number) {
  if (++interrupt_count >= kMaxHandledInterruptCount) std::signal(signal_number, SIG_DFL);
}

Result<void> check_history_file(const BenchOptions& options) {
  const auto history = history::load_history(options.check_history_path);
  if (!history) return tl::unexpected(history.error());
  const auto is_allowed = [&](const history::RecordedOperation&) { return options.allows_errors; };
  const auto violations = history::check_history(*history, {is_allowed, is_allowed});
  const size_t operation_count = history->get_operations().size();
  Json report{{"operations", operation_count}, {"violations", Json::array()}};
  for (const history::Violation& violation : violations) {
    report["violations"].push_back(
        {{"kind", get_violation_name(violation.kind)}, {"message", violation.message}});
    if (!options.prints_json) fmt::print("{}\n", violation.message);
  }
  options.prints_json
      ? print_json(report)
      : fmt::print("Checked {} operations: {} violations\n", operation_count, violations.size());
  if (violations.empty()) return {};
  return make_error(EIO, "{} violates the promises", options.check_history_path);
}

Result<Workload> load_selected_workload(const BenchOptions& options) {
  auto workload = load_workload(options.workload, options.workload_overrides);
  if (!workload) return workload;
  workload->host_count = options.host_count.value_or(workload->host_count);
  workload->volume_count = options.volume_count.value_or(workload->volume_count);
  if (options.warmup_seconds) workload->warmup = std::chrono::seconds(*options.warmup_seconds);
  return select_part(*workload, options.part.first, options.part.second,
                     !options.log_volume_name.empty());
}

void add_load_options(CLI::App& command, BenchOptions& options, CLI::Option* workload) {
  const auto add_option = [&](const char* name, auto& value, const char* type, const char* help) {
    return command.add_option(name, value, help)->type_name(type)->needs(workload);
  };
  CLI::Option* rate =
      add_option("--rate", options.rate, "OPS", "Offered requests per second (default: saturation)")
          ->check(make_range_validator(1, 1e9));
  add_option("--rate-change", options.rate_changes, "SECONDS OPS",
             "Offer another rate from that measured time on")
      ->needs(rate)
      ->check(make_range_validator(0, kMaxSeconds).application_index(0))
      ->check(make_range_validator(1, 1e9).application_index(1));
  add_option("--duration", options.duration_seconds, "SECONDS", "Measured time (default: 60)")
      ->check(make_range_validator(0.1, kMaxSeconds));
  add_option("--warmup", options.warmup_seconds, "SECONDS", "Unmeasured time before that")
      ->check(make_range_validator(0, 24 * 3600));
  add_option("--hosts", options.host_count, "N", "Hosts, each with its own session and connections")
      ->check(make_range_validator(1, kMaxWorkloadCount));
  add_option("--volumes", options.volume_count, "N", "Data volumes")
      ->check(make_range_validator(1, kMaxWorkloadCount));
  add_option("--set", options.workload_overrides, "KEY=VALUE", "Override a workload key");
  add_option("--seed", options.seed, "N", "Seed of the traffic (default: random)")
      ->check(make_range_validator(0, 0x1p64));
  add_option("--history", options.history_path, "FILE", "Record every request for --check-history");
  CLI::Option* keep = add_option("--keep", options.keep_path, "FILE",
                                 "Keep the volumes, and write a file for --verify");
  add_option("--part", options.part, "INDEX COUNT",
             "Run one process's share of the hosts, volumes, data and rate")
      ->check(make_range_validator(0, kMaxWorkloadCount));
  add_option("--log-volume", options.log_volume_name, "NAME",
             "Overwrite this existing volume as the log that all parts share")
      ->excludes(keep);
  add_option("--start-time", options.start_unix_seconds, "UNIX_SECONDS",
             "Start the warm-up at this time")
      ->check(make_range_validator(0, 4e9));
  command.add_flag("--read-back", options.reads_back, "Read and verify all data at the end")
      ->needs(workload);
  command
      .add_flag("--equal-checksums", options.has_equal_checksums,
                "End each sector with its own CRC32C, so all blocks have the same")
      ->needs(workload);
}

}  // namespace

void add_bench_options(CLI::App& command, BenchOptions& options) {
  CLI::App* modes = command.add_option_group("Mode");
  modes->require_option(1);
  const auto add_mode = [&](const char* name, std::string& value, const std::string& help) {
    return modes->add_option(name, value, help)
        ->type_name("FILE")
        ->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
  };
  CLI::Option* workload =
      add_mode("--workload", options.workload,
               fmt::format("Run a TOML file, or one of {}", fmt::join(list_workload_names(), ", ")))
          ->type_name("NAME|FILE");
  CLI::Option* verify =
      add_mode("--verify", options.verify_path, "Read and verify the volumes of a run with --keep");
  CLI::Option* check = add_mode("--check-history", options.check_history_path,
                                "Check a recorded history against the promises");

  add_load_options(command, options, workload);
  command
      .add_option("--threads", options.thread_count, "Threads (default: cores / 4, from 1 to 8)")
      ->type_name("N")
      ->check(make_range_validator(1, kMaxThreadCount));
  command
      .add_option("--queue-depth", options.queue_depth,
                  "Most requests in flight per thread (default: 4096)")
      ->type_name("N")
      ->check(make_range_validator(1, BenchOptions{}.queue_depth));
  command.add_option("--nbd", options.nbd_uris, "Use these NBD servers instead of the library")
      ->type_name("URI")
      ->excludes("--log-volume");
  command
      .add_option("--nvme", options.nvme_address,
                  "Use NVMe/TCP instead of the library, from this address of this machine")
      ->type_name("ADDRESS")
      ->excludes("--log-volume", "--nbd");
  command
      .add_option("--vhost-user-dir", options.vhost_user_directory,
                  "Use this agent's vhost-user-blk sockets instead of the library")
      ->type_name("DIR")
      ->excludes("--log-volume", "--nbd", "--nvme");
  command
      .add_option("--timeout", options.timeout_seconds,
                  "Longest wait for a response outside the traffic (default: 60)")
      ->type_name("SECONDS")
      ->check(make_range_validator(0.1, kMaxSeconds));
  command.add_option("--progress", options.progress_format, "Format of the progress on stderr")
      ->check(CLI::IsMember({"text", "json", "none"}));
  command
      .add_flag("--remove", options.removes_volumes, "Delete the volumes once they are verified")
      ->needs(verify);
  command
      .add_flag("--allow-errors", options.allows_errors, "Accept failed and unanswered requests")
      ->needs(check);
  command.add_flag("--json", options.prints_json, "Print the report as one line of JSON");
}

Result<void> run_bench(const BenchOptions& options, const std::filesystem::path& config_path) {
  if (!options.check_history_path.empty()) return check_history_file(options);
  const bool is_verification = !options.verify_path.empty();
  const auto workload = is_verification ? Workload() : load_selected_workload(options);
  if (!workload) return tl::unexpected(workload.error());
  const auto config = load_client_config(config_path);
  if (!config) return tl::unexpected(config.error());
  auto reactor = UringReactor::create(kControlReactorOptions);
  if (!reactor) return tl::unexpected(reactor.error());
  ClusterAdmin admin(std::move(*reactor), *config, convert_seconds(options.timeout_seconds));
  if (auto connected = admin.connect(); !connected) return connected;

  std::signal(SIGINT, handle_interrupt);
  std::signal(SIGTERM, handle_interrupt);
  Benchmark benchmark(options, admin);
  return is_verification ? benchmark.verify_kept_volumes() : benchmark.run_workload(*workload);
}

}  // namespace symblock::bench
