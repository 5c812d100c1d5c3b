#include "bench/bench_command.hpp"
#include "cli/command.hpp"
#include "cli/command_error.hpp"

namespace symblock {

void add_bench_command(CLI::App& root, CommandOptions& client) {
  const auto options = std::make_shared<bench::BenchOptions>();
  CLI::App& command = *root.add_subcommand("bench", "Run a workload and verify every read");
  add_config_option(command, client);
  bench::add_bench_options(command, *options);
  command.callback([options, &client] {
    options->prints_json |= client.is_json;
    require_success(bench::run_bench(*options, client.config_path));
  });
}

}  // namespace symblock
