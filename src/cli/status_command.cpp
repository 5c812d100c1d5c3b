#include <algorithm>

#include "base/units.hpp"
#include "cli/command.hpp"
#include "cli/node_commands.hpp"
#include "management/cluster_risks.hpp"
#include "management/command_error.hpp"
#include "management/status_description.hpp"

namespace symblock {
namespace {

// Keep the output on one screen.
constexpr size_t kMaxControllerRowCount = 8;
constexpr size_t kMaxPoolRowCount = 4;

// A truncated table starts with the nodes that are not up, then those in a risk, then the fullest.
void print_node_table(Json::array_t rows, NodeRole role, std::string_view noun,
                      const RiskList& risks) {
  const size_t row_count = rows.size();
  const auto is_up = [](const Json& row) { return row["state"] == "up"; };
  const auto up_count = std::ranges::count_if(rows, is_up);
  const size_t max_row_count = role == NodeRole::kPool ? kMaxPoolRowCount : kMaxControllerRowCount;
  if (row_count > max_row_count) {
    std::ranges::stable_sort(rows, std::greater(), [&](const Json& row) {
      const double used_fraction =
          row["used_bytes"].get<double>() / std::max(row["capacity_bytes"].get<double>(), 1.0);
      return std::tuple(!is_up(row), risks.has_node(row["name"]),
                        role == NodeRole::kPool ? used_fraction : 0);
    });
    rows.resize(max_row_count);
  }
  fmt::print("\n");
  print_table(rows, get_node_columns(role));
  if (rows.size() < row_count) {
    fmt::print("{} of {} are up. For the other {} rows, run 'symblock {} list'.\n", up_count,
               row_count, row_count - rows.size(), noun);
  }
}

void print_status(const Json& status, const RiskList& risks) {
  fmt::print("Health: {}\n", status["health"].get<std::string>());
  for (const Json& risk : status["risks"]) fmt::print("  {}\n", risk.get<std::string>());
  for (const Json& text : status["warnings"]) fmt::print("Warning: {}\n", text.get<std::string>());
  const auto volume_count = status["volume_count"].get<size_t>();
  fmt::print("Data:   {} volume{}, {} provisioned, {} dirty, {} with a single copy\n", volume_count,
             volume_count == 1 ? "" : "s", format_size(status["provisioned_bytes"]),
             format_size(status["dirty_bytes"]), format_size(status["single_copy_bytes"]));
  if (status["snapshot_bytes"] != 0) {
    fmt::print("        {} of the pool is held by snapshots\n",
               format_size(status["snapshot_bytes"]));
  }
  if (const auto count = status["deleted_volume_count"].get<size_t>(); count != 0) {
    fmt::print("        {} of the pool is held by {} deleted volume{}\n",
               format_size(status["deleted_bytes"]), count, count == 1 ? "" : "s");
  }
  fmt::print("Pool:   {} of {} used, with {} replicas{}\n", format_size(status["used_bytes"]),
             format_size(status["usable_bytes"]), status["pool_replicas"].get<uint32_t>(),
             status["overcommitment"] > 1 ? fmt::format(", overcommitted {:.1f} times",
                                                        status["overcommitment"].get<double>())
                                          : "");
  fmt::print("Map:    version {}, {} slices, {} sessions\n", status["map_version"].get<size_t>(),
             status["slices"]["total"].get<size_t>(), status["session_count"].get<size_t>());
  print_node_table(status["controllers"], NodeRole::kController, "controller", risks);
  print_node_table(status["pool_nodes"], NodeRole::kPool, "pool", risks);
}

}  // namespace

void add_status_command(CLI::App& root, CommandOptions& client) {
  add_client_command(root, "status", "Show the cluster's health and what is at risk", client,
                     [&client](ClusterConnection& connection) {
                       const ClusterStatus status = require_success(fetch_status(connection));
                       const Json description = describe_status(status, !client.is_json);
                       client.is_json ? print_json(description)
                                      : print_status(description, find_risks(status));
                     });
}

}  // namespace symblock
