#include <fmt/format.h>

#include <array>

#include "cli/attachment_commands.hpp"
#include "cli/command.hpp"
#include "management/volume_recovery.hpp"

namespace symblock {
namespace {

// Each state and cause of a range, with its consequence.
constexpr std::array<std::pair<std::string_view, std::string_view>, 4> kRangeExplanations{{
    {"lost (cache)",
     "The caches were lost, so recent writes may be gone. Flushed data is intact, unless the\n"
     "  policy is battery-backed. 'symblock recover VOLUME --accept-data-loss' serves the pool's\n"
     "  data instead of I/O errors."},
    {"lost (pool)",
     "Every pool disk with this range was destroyed or is an old copy, so flushed data of any age\n"
     "  is gone. 'symblock recover VOLUME --accept-data-loss --zero-lost-data' serves zeros or "
     "older\n"
     "  contents instead of I/O errors. Then restore the volume from a backup."},
    {"accepted (pool)",
     "The loss of this range's pool disks was accepted. Blocks that have not been written since\n"
     "  read as zeros or older contents."},
    {"waiting", "The data is on nodes that are down. 'symblock status' names them."},
}};

void print_hosts(const Json& volumes) {
  Json rows = Json::array();
  for (const Json& volume : volumes) {
    if (!volume["has_lost_data"] || volume["attached_hosts"].empty()) continue;
    rows.push_back(
        {{"name", volume["name"]}, {"hosts", format_host_names(volume["attached_hosts"])}});
  }
  if (rows.empty()) return;
  fmt::print("\nOnce a loss is accepted, attached hosts get I/O errors until they attach again.\n");
  print_table(rows, {{"VOLUME", "name"}, {"ATTACHED HOSTS", "hosts"}});
}

void print_affected_volumes(const Json& volumes) {
  if (volumes.empty()) return fmt::print("No range is lost or offline.\n");
  Json rows = Json::array();
  std::set<std::string, std::less<>> states;
  for (const Json& volume : volumes) {
    for (Json range : volume["ranges"]) {
      std::string state = range["state"];
      if (!range["cause"].is_null())
        state += fmt::format(" ({})", range["cause"].get<std::string>());
      range.update({{"name", volume["name"]}, {"state", state}});
      rows.push_back(std::move(range));
      states.insert(std::move(state));
    }
    if (volume["has_lost_pool_data"]) states.insert("lost (pool)");
    if (!volume["is_truncated"]) continue;
    rows.push_back({{"name", volume["name"]},
                    {"offset", "..."},
                    {"length", "..."},
                    {"state", "more with --max-ranges"}});
  }
  print_table(rows,
              {{"VOLUME", "name"}, {"OFFSET", "offset"}, {"LENGTH", "length"}, {"STATE", "state"}});
  for (const auto& [state, explanation] : kRangeExplanations) {
    if (states.contains(state)) fmt::print("\n{}:\n  {}\n", state, explanation);
  }
}

void print_acceptance(const RecoveryReport& report) {
  fmt::print("Accepted the loss in {}. Check the file systems before use.\n",
             fmt::join(report.accepted_names, ", "));
  std::vector<std::string> zeroed_names;
  for (const Json& volume : report.volumes) {
    if (volume["has_lost_pool_data"] &&
        std::ranges::count(report.accepted_names, volume["name"].get<std::string>()) != 0) {
      zeroed_names.push_back(volume["name"]);
    }
  }
  if (zeroed_names.empty()) return;
  fmt::print(
      "Restore {} from a backup: flushed data now reads as zeros or older contents.\n"
      "'symblock recover VOLUME' keeps listing those ranges.\n",
      format_name_list(zeroed_names));
}

void print_recovery(const RecoveryReport& report, const RecoveryOptions& options, bool is_json) {
  if (is_json) {
    Json result = {{"volumes", report.volumes},
                   {"accepted", options.accept_data_loss && !report.refusal},
                   {"accepted_volumes", report.accepted_names},
                   {"marks", describe_marks(report.marks)}};
    if (report.refusal) result["error"] = describe_error(*report.refusal);
    return print_json(result);
  }
  report.accepted_names.empty() ? print_affected_volumes(report.volumes) : print_acceptance(report);
  print_hosts(report.volumes);
  if (options.accept_data_loss) print_marks(report.marks);
}

}  // namespace

void add_recover_command(CLI::App& root, CommandOptions& client) {
  const auto options = std::make_shared<RecoveryOptions>();
  CLI::App& command =
      add_client_command(root, "recover", "List lost and offline ranges, or accept their loss",
                         client, [options, &client](ClusterConnection& connection) {
                           const RecoveryReport report = recover_volumes(connection, *options);
                           print_recovery(report, *options, client.is_json);
                           if (report.refusal) throw GuardError(*report.refusal);
                         });
  CLI::Option* names =
      command.add_option("VOLUME", options->volume_names, "The volumes (default: list all)");
  command
      .add_flag("--all", options->selects_all,
                "Select every volume that has lost data, and skip attached ones")
      ->excludes(names);
  CLI::Option* acceptance = command.add_flag("--accept-data-loss", options->accept_data_loss,
                                             "Bring the volumes online without their lost writes");
  command
      .add_flag("--zero-lost-data", options->zeroes_lost_data,
                "Also accept a loss of pool disks, after which flushed data reads as zeros")
      ->needs(acceptance);
  command
      .add_flag("--detach", options->detaches,
                "The clients from before the loss are stopped: erase their marks, and ignore "
                "attached hosts")
      ->needs(acceptance);
  command.add_flag("--ignore-attached", options->ignores_attached,
                   "Accept the loss even if hosts have stayed attached since before it");
  command
      .add_option("--max-ranges", options->max_range_count,
                  "Ranges to list per volume (default: 64 if volumes are named, otherwise 4)")
      ->check(CLI::Range(1, 1 << 20));
}

}  // namespace symblock
