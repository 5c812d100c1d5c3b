// The load generator. `symblock bench` executes it with its own, unchanged command line.
#include "bench/bench_command.hpp"
#include "cli/program.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

int run_load_generator(int argument_count, char** arguments) {
  bench::BenchOptions options;
  return run_program(argument_count, arguments, [&](CLI::App& root, CommandOptions& client) {
    CLI::App& command = add_bench_command(root);
    add_config_option(command, client);
    bench::add_bench_options(command, options);
    command.preparse_callback([arguments](size_t) { restart_with_huge_pages(arguments); });
    command.callback([&options, &client] {
      options.prints_json |= client.is_json;
      require_success(bench::run_bench(options, client.config_path));
    });
  });
}

}  // namespace
}  // namespace symblock

int main(int argument_count, char** arguments) {
  return symblock::run_load_generator(argument_count, arguments);
}
