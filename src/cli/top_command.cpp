#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <thread>

#include "cli/command.hpp"
#include "management/cluster_status.hpp"
#include "management/command_error.hpp"
#include "management/load_description.hpp"
#include "management/slice_description.hpp"

namespace symblock {
namespace {

constexpr Duration kInterval = std::chrono::seconds(1);
constexpr uint32_t kMaxRowCount = 32;

struct TopOptions {
  uint32_t row_count = 8;
  bool is_once = false;
  std::string order = "load";
};

struct Reading {
  ClusterStatus status;
  std::chrono::steady_clock::time_point time = std::chrono::steady_clock::now();
};

// Omits a controller that did not answer both times, or restarted in between.
Json list_controllers(const Reading& first, const Reading& last) {
  const double seconds = std::chrono::duration<double>(last.time - first.time).count();
  Json::array_t rows;
  for (const Node* node : last.status.map->list_up_nodes(NodeRole::kController)) {
    const NodeMetrics* before = first.status.find_metrics(node->id);
    const NodeMetrics* after = last.status.find_metrics(node->id);
    if (before == nullptr || after == nullptr ||
        first.status.map->find_node(node->id)->incarnation != node->incarnation) {
      continue;
    }
    const auto get_rate = [&](uint64_t ShardSample::* counter) {
      return static_cast<double>(after->total.*counter - before->total.*counter) / seconds;
    };
    const double request_rate = get_rate(&ShardSample::request_count);
    rows.push_back(
        {{"name", node->name},
         {"ops_per_second", std::lround(get_rate(&ShardSample::host_operation_count))},
         {"mirrored_per_second", std::lround(get_rate(&ShardSample::mirrored_record_count))},
         {"forwarded_per_second", std::lround(get_rate(&ShardSample::forwarded_request_count))},
         {"busy_percent",
          std::round(get_rate(&ShardSample::busy_nanoseconds) / node->shard_count / 1e6) / 10},
         {"latency_microseconds",
          request_rate == 0
              ? Json()
              : Json(std::lround(get_rate(&ShardSample::request_microseconds) / request_rate))},
         {"dirty_bytes", after->total.dirty_bytes}});
  }
  std::ranges::stable_sort(rows, std::greater(),
                           [](const Json& row) { return row["ops_per_second"].get<int64_t>(); });
  return rows;
}

Json list_slices(const ClusterMap& map, const std::vector<SliceLoad>& slices) {
  Json rows = Json::array();
  for (const SliceLoad& slice : slices) {
    rows.push_back(describe_slice(map, map.get_slice(slice.first_key)));
    rows.back()["ops_per_second"] = std::lround(slice.load.operations);
  }
  return rows;
}

Json describe_load(const Reading& first, const Reading& last, std::string_view order) {
  const ClusterMap& map = *last.status.map;
  const NodeMetrics* node = last.status.find_balancer();
  const BalancerStatus balancer = node == nullptr ? BalancerStatus() : *node->balancer;
  const Json controllers = list_controllers(first, last);
  int64_t total_rate = 0;
  for (const Json& row : controllers) total_rate += row["ops_per_second"].get<int64_t>();
  return {{"ops_per_second", total_rate},
          {"controllers", controllers},
          {"volumes", describe_volume_loads(map, balancer, order)},
          {"hosts", describe_host_loads(map, balancer, order)},
          {"slices", list_slices(map, balancer.slices)}};
}

void print_load(const Json& load, uint32_t row_count) {
  const auto print_section = [&](const char* key, const std::vector<Column>& columns) {
    Json::array_t rows = load[key];
    rows.resize(std::min<size_t>(rows.size(), row_count));
    fmt::print("\n");
    print_table(rows, columns);
  };
  const Column rate{"OPS/S", "ops_per_second"};
  const Column latency{"LATENCY US", "latency_microseconds"};
  const Column bandwidth{"DATA/S", "per_second_bytes"};
  const Column throttled{"THROTTLED %", "throttled_percent"};
  fmt::print("{} host operations per second on {} controllers\n",
             load["ops_per_second"].get<int64_t>(), load["controllers"].size());
  print_section("controllers", {{"CONTROLLER", "name"},
                                rate,
                                {"MIRRORED/S", "mirrored_per_second"},
                                {"FORWARDED/S", "forwarded_per_second"},
                                {"BUSY %", "busy_percent"},
                                latency,
                                {"DIRTY", "dirty_bytes"}});
  print_section("volumes", {{"VOLUME", "name"}, rate, bandwidth, latency, throttled});
  print_section("hosts", {{"HOST", "name"}, rate, bandwidth, throttled});
  print_section("slices", {{"SLICE", "first_key"}, rate, {"HOME", "home"}, {"MIRROR", "mirrors"}});
}

void run_top(ClusterConnection& connection, const TopOptions& options, bool is_json) {
  const bool is_live = !is_json && !options.is_once && isatty(STDOUT_FILENO) != 0;
  Reading first{require_success(fetch_status(connection))};
  do {
    std::this_thread::sleep_for(kInterval);
    Reading last{require_success(fetch_status(connection))};
    const Json load = describe_load(first, last, options.order);
    // Moves the cursor to the top and clears the screen.
    if (is_live) fmt::print("\x1b[H\x1b[J");
    is_json ? print_json(load) : print_load(load, options.row_count);
    first = std::move(last);
  } while (is_live && std::fflush(stdout) == 0);
}

}  // namespace

void add_top_command(CLI::App& root, CommandOptions& client) {
  const auto options = std::make_shared<TopOptions>();
  CLI::App& command = add_client_command(
      root, "top", "Show the busiest controllers, volumes, hosts and slices, every second", client,
      [&client, options](ClusterConnection& connection) {
        run_top(connection, *options, client.is_json);
      });
  command.add_option("--rows", options->row_count, "Rows per table")
      ->check(CLI::Range(1U, kMaxRowCount))
      ->capture_default_str();
  command
      .add_option("--sort", options->order,
                  "Order of volumes and hosts; load is the larger share of operations or bytes")
      ->check(CLI::IsMember({"load", "ops", "bytes", "latency", "throttled"}))
      ->capture_default_str();
  command.add_flag("--once", options->is_once,
                   "Print one report, as with --json or when the output is not a terminal");
}

}  // namespace symblock
