#include "bench/report.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <cstdio>

#include "base/units.hpp"

namespace symblock::bench {
namespace {

constexpr std::array<const char*, kRequestClassCount> kClassNames{"reads", "writes", "log_writes",
                                                                  "flushes"};

int64_t convert_to_microseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::microseconds>(duration).count();
}

Json describe_latency(const LatencyHistogram& histogram) {
  return {{"count", histogram.get_count()},
          {"p50_us", convert_to_microseconds(histogram.get_quantile(0.5))},
          {"p99_us", convert_to_microseconds(histogram.get_quantile(0.99))},
          {"p999_us", convert_to_microseconds(histogram.get_quantile(0.999))},
          {"max_us", convert_to_microseconds(histogram.get_maximum())},
          {"count_above_1ms", histogram.count_samples_above(std::chrono::milliseconds(1))}};
}

std::string format_field(const Json& object, const char* key) {
  const Json& value = object.at(key);
  return value.dump() == "null" ? "unknown" : value.dump();
}

std::string format_latency_row(std::string_view name, const Json& latency) {
  std::string row = fmt::format("  {:<12}", name);
  for (const char* key : {"count", "p50_us", "p99_us", "p999_us", "max_us"}) {
    row += fmt::format("{:>11}", format_field(latency, key));
  }
  return row + "\n";
}

}  // namespace

Json describe_window(const Window& window, Duration length) {
  const auto compute_rate = [&](uint64_t count) {
    const double seconds = std::chrono::duration<double>(length).count();
    return seconds > 0 ? std::llround(static_cast<double>(count) / seconds) : 0;
  };
  Json fields{{"ops_per_second", compute_rate(window.operation_count)},
              {"bytes_per_second", compute_rate(window.byte_count)}};
  fields.update(describe_latency(window.merge_latencies()));
  fields["longest_stall_us"] = convert_to_microseconds(window.longest_stall);
  fields["io_errors"] = window.error_count;
  fields["wrong_answers"] = window.wrong_answer_count;
  fields["retries"] = window.retry_count;
  fields["in_flight"] = window.in_flight_count;
  for (size_t index = 0; index < kRequestClassCount; ++index) {
    fields[kClassNames[index]] = describe_latency(window.latencies[index]);
  }
  fields["commits"] = describe_latency(window.commit_latencies);
  fields["commits_per_second"] = compute_rate(window.commit_latencies.get_count());
  return fields;
}

void print_progress(std::string_view format, std::string_view phase_name, Duration elapsed,
                    const Json& window) {
  const double seconds = std::chrono::duration<double>(elapsed).count();
  if (format == "json") {
    Json line{{"phase", phase_name}, {"elapsed_seconds", seconds}};
    line.update(window);
    fmt::print(stderr, "{}\n", format_json(line));
  } else if (format == "text") {
    const auto get_count = [&](const char* key) { return window.at(key).get<uint64_t>(); };
    fmt::print(stderr,
               "{:<9} {:>5.1f} s {:>8} ops/s {:>10}/s  p50 {:>6} us  p99 {:>6} us  stall {:>7} us  "
               "errors {}  wrong {}\n",
               phase_name, seconds, get_count("ops_per_second"),
               format_size(get_count("bytes_per_second")), get_count("p50_us"), get_count("p99_us"),
               get_count("longest_stall_us"), get_count("io_errors"), get_count("wrong_answers"));
  }
}

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string format_report(const Json& report) {
  const auto get = [&](const char* key) { return format_field(report, key); };
  const Json& cpu = report.at("cpu_us_per_op");
  const Json& balance = report.at("balance");
  std::string text = fmt::format(
      "Workload       {}: {} hosts on {} threads, {} volumes, {}, seed {}\n"
      "Throughput     {} ops/s, {}/s, over {} s\n"
      "{:<14}{:>11}{:>11}{:>11}{:>11}{:>11}\n",
      report.at("workload").get<std::string>(), get("hosts"), get("threads"), get("volumes"),
      format_size(report.at("data_bytes").get<uint64_t>()), get("seed"), get("ops_per_second"),
      format_size(report.at("bytes_per_second").get<uint64_t>()), get("duration_seconds"),
      "Latency (us)", "count", "p50", "p99", "p99.9", "max");
  text += format_latency_row("all", report);
  for (const char* name : kClassNames) {
    if (report.at(name).at("count") != 0) text += format_latency_row(name, report.at(name));
  }
  if (report.at("commits").at("count") != 0) {
    text += format_latency_row("commits", report.at("commits"));
    text += fmt::format("Commits        {}/s\n", get("commits_per_second"));
  }
  return text + fmt::format(
                    "Longest stall  {} us\n"
                    "Busiest/mean   {} in host operations, {} in busy time\n"
                    "CPU (us/op)    hosts {}, controllers {}, pool nodes {}; steal fraction {}\n"
                    "I/O errors     {}\n"
                    "Wrong answers  {}",
                    get("longest_stall_us"), format_field(balance, "host_ops"),
                    format_field(balance, "busy_time"), format_field(cpu, "hosts"),
                    format_field(cpu, "controllers"), format_field(cpu, "pool_nodes"),
                    get("steal_fraction"), get("io_errors"), get("wrong_answers"));
}

}  // namespace symblock::bench
