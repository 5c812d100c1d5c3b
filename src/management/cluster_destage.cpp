#include "management/cluster_destage.hpp"

#include <fmt/format.h>

#include "base/units.hpp"
#include "management/cluster_status.hpp"
#include "management/command_error.hpp"
#include "management/polling.hpp"
#include "map/data_loss.hpp"
#include "map/drain_transitions.hpp"

namespace symblock {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kDestagePollInterval = std::chrono::milliseconds(250);
constexpr Duration kDestageProgressTimeout = std::chrono::seconds(30);

std::vector<std::string> list_stall_causes(const ClusterStatus& status) {
  std::vector<std::string> causes = status.list_risks();
  if (const size_t count = count_up_domains(*status.map, NodeRole::kPool); count < 2) {
    causes.insert(causes.begin(),
                  fmt::format("A destage needs pool nodes in 2 failure domains, but has {}. Start "
                              "another: after a power-off, at most one disk would have the data.",
                              count));
  }
  return causes;
}

std::vector<std::string> list_damaged_volumes(const ClusterMap& map) {
  std::vector<std::string> names;
  for (const auto& [id, volume] : *map.volumes) {
    if (volume.is_deleted()) continue;
    // A flush during the destage has cleared has_unreported_damage.
    if (volume.has_unreported_damage || volume.damage_version > map.settings.stop_version ||
        has_unaccepted_loss(map, volume)) {
      names.push_back(volume.name);
    }
  }
  return names;
}

}  // namespace

std::vector<std::string> destage_cluster(ClusterConnection& connection) {
  const auto reply = connection.submit_request({.operation = AdminOperation::kStopCluster},
                                               AdminClient::kNoTimeout);
  std::pair<uint64_t, uint32_t> last_counts;
  auto progress_time = Clock::now();
  while (!connection.wait_for_reply(reply, kDestagePollInterval)) {
    Result<ClusterStatus> fetched_status = fetch_status(connection, kDestageProgressTimeout);
    if (reply->has_value()) break;
    const ClusterStatus status = require_success(std::move(fetched_status));
    const uint64_t dirty_bytes =
        status.sum_metric(NodeRole::kController, &ShardSample::dirty_bytes);
    const std::string state = fmt::format("{} in {} slices left to destage",
                                          format_size(dirty_bytes), status.summary.dirty_count);
    connection.report_progress(state);
    const std::pair counts(dirty_bytes, status.summary.dirty_count);
    if (std::exchange(last_counts, counts) != counts) progress_time = Clock::now();
    if (Clock::now() - progress_time > kDestageProgressTimeout) {
      throw CommandError(ETIMEDOUT, "no progress for {}, with {}\n  {}",
                         format_duration(kDestageProgressTimeout), state,
                         fmt::join(list_stall_causes(status), "\n  "));
    }
  }
  require_success(**reply);
  return list_damaged_volumes(*connection.get_map());
}

}  // namespace symblock
