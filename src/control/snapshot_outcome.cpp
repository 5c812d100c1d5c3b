#include "control/snapshot_outcome.hpp"

#include <cerrno>

#include "map/snapshot_names.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {
namespace {

std::optional<AdminReply> find_creation_outcome(const ClusterMap& map, const AdminRequest& request,
                                                SnapshotId first_id) {
  size_t created_count = 0;
  for (SnapshotId id = first_id; id < first_id + request.names.size(); ++id) {
    const Snapshot* snapshot = map.find_snapshot(id);
    if (snapshot == nullptr || snapshot->first_id != first_id) continue;
    if (!is_closed(*snapshot)) return std::nullopt;
    created_count += snapshot->volume_ids.size();
  }
  if (created_count == request.names.size()) return AdminReply{.first_id = first_id};
  return AdminReply{
      .error = make_error(ECANCELED,
                          "{} of the {} snapshots exist: the others were deleted, their volumes "
                          "have lost data, or a slice did not serve writes for {} s; see 'symblock "
                          "status'",
                          created_count, request.names.size(),
                          kSnapshotCreationTimeout / std::chrono::seconds(1))
                   .value()};
}

std::optional<AdminReply> find_flush_outcome(const ClusterMap& map, const AdminRequest& request,
                                             MapVersion request_version) {
  const auto snapshots = get_named_snapshots(VolumeView(map, request.host_name), request.names);
  if (!snapshots) return AdminReply{.error = snapshots.error()};
  for (const VolumeSnapshot& entry : *snapshots) {
    if (!is_closed(*entry.snapshot) || entry.snapshot->close_version > request_version) {
      return AdminReply{
          .error = make_error(ECANCELED, "snapshot '{}' was replaced meanwhile", entry.get_name())
                       .value()};
    }
    if (!is_snapshot_durable(map, entry.volume->id, entry.snapshot->cut_version)) {
      return std::nullopt;
    }
  }
  return AdminReply{};
}

}  // namespace

std::optional<AdminReply> find_snapshot_outcome(const ClusterMap& map, const AdminRequest& request,
                                                const Receipt& receipt) {
  return request.operation == AdminOperation::kFlushSnapshots
             ? find_flush_outcome(map, request, receipt.version)
             : find_creation_outcome(map, request, receipt.first_id);
}

}  // namespace symblock
