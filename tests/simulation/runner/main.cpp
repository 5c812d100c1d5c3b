// Runs random cluster simulations. docs/testing.md has examples.
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include <chrono>
#include <cstdio>
#include <thread>

#include "simulation/cluster/seed_runner.hpp"

namespace symblock::simulation {
namespace {

constexpr uint64_t kProgressInterval = 1000;

struct Totals {
  struct Probe {
    uint64_t seed_count = 0;
    uint64_t execution_count = 0;
    uint64_t first_seed = 0;
  };

  void add_result(uint64_t seed, const SeedResult& result) {
    ++seed_count;
    if (!result.failure.empty()) ++failure_count;
    event_count += result.event_count;
    operation_count += result.operation_count;
    simulated_milliseconds += result.simulated_milliseconds;
    for (const auto& [name, count] : result.probe_counts) {
      Probe& probe = probes[name];
      probe.first_seed = probe.seed_count++ == 0 ? seed : std::min(probe.first_seed, seed);
      probe.execution_count += count;
    }
  }

  void print_probes() const {
    fmt::print("{:52} {:>8} {:>12} {:>10}\n", "probe", "seeds", "executions", "first seed");
    for (const auto& [name, probe] : probes) {
      fmt::print("{:52} {:8} {:12} {:10}\n", name, probe.seed_count, probe.execution_count,
                 probe.first_seed);
    }
  }

  uint64_t seed_count = 0;
  uint64_t failure_count = 0;
  uint64_t event_count = 0;
  uint64_t operation_count = 0;
  uint64_t simulated_milliseconds = 0;
  std::map<std::string, Probe> probes;
};

int run_command(int argument_count, char** arguments) {
  RunnerOptions options{.job_count = std::thread::hardware_concurrency()};
  uint64_t max_failure_count = 20;
  int trace_count = 0;
  bool prints_probes = false;
  CLI::App app("Runs seeded simulations of a whole cluster and checks its promises.");
  app.add_option("--seed", options.first.seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of seeds; 1 runs in this process");
  app.add_option("--jobs", options.job_count, "Seeds that run at once")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", max_failure_count, "Stop after this many failed seeds");
  app.add_option("--disable-rule", options.first.disabled_rule, "A safety rule to switch off");
  app.add_flag("!--no-faults", options.first.has_faults, "Run only the workload");
  app.add_flag("--probes", prints_probes, "Print how often each rare branch ran");
  app.add_flag("-t,--trace", trace_count, "Print events; given twice, also every frame");
  CLI11_PARSE(app, argument_count, arguments);
  options.first.trace_level = static_cast<TraceLevel>(std::min(trace_count, 2));

  Totals totals;
  const auto handle_result = [&](uint64_t seed, const SeedResult& result) {
    totals.add_result(seed, result);
    if (!result.failure.empty()) fmt::print("seed {}: {}\n", seed, result.failure);
    if (totals.seed_count % kProgressInterval == 0)
      fmt::print("{} seeds so far, {} failed\n", totals.seed_count, totals.failure_count);
    return totals.failure_count < max_failure_count;
  };
  const auto start_time = std::chrono::steady_clock::now();
  if (options.seed_count == 1) {
    const SeedResult result = run_seed(options.first);
    handle_result(options.first.seed, result);
    fmt::print("event hash {:016x}\n", result.event_hash);
  } else {
    run_seeds(options, handle_result);
  }
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  if (prints_probes) totals.print_probes();
  fmt::print("{} seeds, {} failed: {} operations, {} events and {} simulated s in {:.1f} s\n",
             totals.seed_count, totals.failure_count, totals.operation_count, totals.event_count,
             totals.simulated_milliseconds / 1000, elapsed.count());
  return totals.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace symblock::simulation

int main(int argument_count, char** arguments) {
  return symblock::simulation::run_command(argument_count, arguments);
}
