#include "cli/command.hpp"
#include "management/balancer_description.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

// Keeps the output on one screen.
constexpr size_t kMaxDecisionRowCount = 16;

void print_balancer(const ClusterStatus& status, const Json& balancer) {
  const auto get_count = [&](const char* key) { return balancer[key].get<uint64_t>(); };
  fmt::print("Balancer: {}", balancer["state"].get<std::string>());
  if (balancer["controller"].is_null()) {
    fmt::print("; the controller with the lowest ID has not reported\n");
  } else {
    fmt::print(", on {}\n", balancer["controller"].get<std::string>());
    fmt::print("Busiest:  {:.2f} times the mean host operations, {:.2f} times the mean work\n",
               balancer["host_ops_ratio"].get<double>(), balancer["work_ratio"].get<double>());
    fmt::print("Totals:   {} swaps, {} moves, {} splits, {} merges\n", get_count("swaps_total"),
               get_count("moves_total"), get_count("splits_total"), get_count("merges_total"));
  }
  fmt::print("Slices:   {}, from {} base slices; {} are moving\n", get_count("slice_count"),
             get_count("base_slice_count"), get_count("moving_slice_count"));
  for (const std::string& risk : list_balance_risks(status)) fmt::print("{}\n", risk);
  Json::array_t rows = balancer["recent"];
  if (rows.empty()) return;
  rows.resize(std::min(rows.size(), kMaxDecisionRowCount));
  fmt::print("\n");
  print_table(rows, {{"AGE (S)", "age_seconds"},
                     {"ACTION", "action"},
                     {"FIRST KEY", "first_key"},
                     {"FROM (HOME,MIRROR)", "from"},
                     {"TO", "to"},
                     {"REASON", "reason"}});
}

}  // namespace

void add_balancer_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "balancer", "Inspect, pause or resume load balancing");
  add_client_command(noun, "status", "Show the balance, and recent moves with their reasons",
                     client, [&client](ClusterConnection& connection) {
                       const ClusterStatus status = require_success(fetch_status(connection));
                       const Json balancer = describe_balancer(status);
                       client.is_json ? print_json(balancer) : print_balancer(status, balancer);
                     });
  add_change_command(noun, "pause", "Start no more moves, except for repairs and drains", client,
                     AdminOperation::kPauseBalancer);
  add_change_command(noun, "resume", "Balance the load again", client,
                     AdminOperation::kResumeBalancer);
}

}  // namespace symblock
