// The entry points of `symblock bench`.
#pragma once

#include <filesystem>

#include "base/result.hpp"
#include "bench/bench_options.hpp"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace symblock::bench {

// Adds every option except --config. `options` outlives the parsing.
void add_bench_options(CLI::App& command, BenchOptions& options);

// Prints the report on stdout and progress on stderr. Fails after a wrong answer too. An empty
// `config_path` means the value of SYMBLOCK_CONFIG. Handles SIGINT and SIGTERM itself.
Result<void> run_bench(const BenchOptions& options, const std::filesystem::path& config_path);

}  // namespace symblock::bench
