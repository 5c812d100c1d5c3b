// The output of `symblock bench`. docs/benchmarking.md describes the fields.
#pragma once

#include <nlohmann/json.hpp>

#include <string>
#include <string_view>

#include "bench/window_collector.hpp"

namespace symblock::bench {

using Json = nlohmann::ordered_json;

// Returns throughput, latency, stall and error fields, overall and for each class of request.
Json describe_window(const Window& window, Duration length);

// Prints one line on stderr. `format` is "text", "json" or "none".
void print_progress(std::string_view format, std::string_view phase_name, Duration elapsed,
                    const Json& window);

// Returns JSON text on one line, with invalid UTF-8 replaced.
std::string format_json(const Json& value);
// Returns the summary of a benchmark's report for a terminal.
std::string format_report(const Json& report);

}  // namespace symblock::bench
