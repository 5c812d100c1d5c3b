#include "admin/snapshot_client.hpp"

#include <cerrno>
#include <map>

#include "admin/admin_client.hpp"
#include "admin/admin_operations.hpp"
#include "admin/expected_objects.hpp"
#include "base/serialization.hpp"
#include "base/wall_clock.hpp"
#include "map/map_check.hpp"
#include "map/snapshot_table.hpp"
#include "map/snapshot_transitions.hpp"
#include "wire/handshake_messages.hpp"

namespace symblock {
namespace {

// By then the planner has erased a snapshot that it could not cut.
constexpr Duration kSnapshotRequestTimeout = kSnapshotCreationTimeout + kAdminTimeout;
// The rest of a host's frame is for the envelope.
constexpr size_t kMaxHostSnapshotRequestSize = kMaxHostControlBodySize - 32;

}  // namespace

AdminRequest make_snapshot_request(AdminOperation operation,
                                   std::span<const VolumeSnapshot> snapshots) {
  AdminRequest request{.operation = operation};
  for (const VolumeSnapshot& entry : snapshots) {
    request.names.push_back(entry.get_name());
    request.ids.push_back(entry.snapshot->id);
    // The volumes of a group share that ID.
    request.expected_objects.push_back({ObjectKind::kVolume, entry.volume->name, entry.volume->id});
  }
  return request;
}

Result<MapPointer> SnapshotClient::fetch_map() {
  return send_request_({.operation = AdminOperation::kFetchMap}, kAdminTimeout)
      .map([this](const AdminReply& /*reply*/) { return store_.get_map(); });
}

Result<void> SnapshotClient::send_change(AdminRequest request, Duration timeout) {
  // A host only creates and flushes snapshots, so its largest groups do without that check.
  if (!host_name_.empty() && encode_value(request).size() > kMaxHostSnapshotRequestSize) {
    request.expected_objects.clear();
  }
  if (const size_t size = encode_value(request).size();
      !host_name_.empty() && size > kMaxHostSnapshotRequestSize) {
    return make_error(EMSGSIZE,
                      "the request for {} snapshots has {} bytes, and a host's limit is {}; use an "
                      "administrator's client file",
                      request.names.size(), size, kMaxHostSnapshotRequestSize);
  }
  return send_request_(request, timeout).map([](const AdminReply& /*reply*/) {});
}

Result<void> SnapshotClient::create_snapshots(const std::vector<std::string>& names,
                                              bool awaits_durability) {
  for (const std::string& name : names) {
    if (const auto parsed = parse_snapshot_name(name); !parsed)
      return tl::unexpected(parsed.error());
  }
  // The creation has a long timeout, so check first that the cluster answers.
  Result<void> result = fetch_map().and_then([&](const MapPointer& map) {
    AdminRequest request{.operation = AdminOperation::kCreateSnapshots,
                         .names = names,
                         .creation_time = read_wall_clock()};
    for (const std::string& name : names) {
      const std::string volume_name(parse_snapshot_name(name)->volume_name);
      expect_current_object(*map, ObjectKind::kVolume, volume_name, request);
    }
    return send_change(std::move(request), kSnapshotRequestTimeout);
  });
  if (!result || !awaits_durability) return result;
  const MapPointer map = store_.get_map();
  return get_named_snapshots(VolumeView(*map, host_name_), names)
      .and_then([this](const auto& snapshots) { return make_durable(snapshots); });
}

Result<void> SnapshotClient::make_durable(std::span<const VolumeSnapshot> snapshots) {
  const auto is_durable = [map = store_.get_map()](const VolumeSnapshot& entry) {
    return is_snapshot_durable(*map, entry.volume->id, entry.snapshot->cut_version);
  };
  if (std::ranges::all_of(snapshots, is_durable)) return {};
  Result<void> result = send_change(
      make_snapshot_request(AdminOperation::kFlushSnapshots, snapshots), kSnapshotRequestTimeout);
  if (result || result.error().code != ETIMEDOUT) return result;
  return make_error(ETIMEDOUT,
                    "snapshot '{}' exists, but has not become durable; see 'symblock status' ({})",
                    snapshots.front().get_name(), result.error().message);
}

// The map records NBD connections, but not a library's handles.
Result<void> SnapshotClient::check_handles_closed(std::span<const VolumeSnapshot> snapshots) {
  const OpenVolumeList list = fetch_open_volumes(send_request_);
  std::map<VolumeId, const VolumeSnapshot*> snapshots_by_id;
  for (const VolumeSnapshot& entry : snapshots) {
    if (is_closed(*entry.snapshot)) snapshots_by_id[entry.get_snapshot_volume_id()] = &entry;
  }
  for (const auto& [host_name, open_volume] : list.entries) {
    const auto entry = snapshots_by_id.find(open_volume.volume_id);
    if (entry == snapshots_by_id.end()) continue;
    return make_error(EBUSY, "snapshot '{}' is attached by {}", entry->second->get_name(),
                      host_name);
  }
  return list.completeness;
}

Result<void> SnapshotClient::delete_snapshots(const std::vector<std::string>& names,
                                              bool allows_attached) {
  if (!host_name_.empty()) return make_administrator_error(host_name_);
  const Result<MapPointer> map = fetch_map();
  if (!map) return tl::unexpected(map.error());
  const auto snapshots = get_named_snapshots(VolumeView(**map, ""), names);
  if (!snapshots) return tl::unexpected(snapshots.error());
  for (const VolumeSnapshot& entry : *snapshots) {
    if (auto result = check_snapshot_released(entry); !result) return result;
  }
  AdminRequest request = make_snapshot_request(AdminOperation::kDeleteSnapshots, *snapshots);
  request.detaches_clients = allows_attached;
  // A server records the end of an NBD connection before it reports it.
  const Result<void> detachment =
      allows_attached ? Result<void>()
                      : wait_for_detachment([&] { return check_handles_closed(*snapshots); });
  return detachment.and_then([&] { return send_change(request, kAdminTimeout); });
}

Result<AdminRequest> SnapshotClient::prepare_clones(const std::string& name,
                                                    std::vector<std::string> clone_names) {
  if (!host_name_.empty()) return make_administrator_error(host_name_);
  for (const std::string& clone_name : clone_names) {
    if (auto result = check_name(clone_name, "volume"); !result)
      return tl::unexpected(result.error());
  }
  const Result<MapPointer> map = fetch_map();
  if (!map) return tl::unexpected(map.error());
  const Result<VolumeSnapshot> parent = get_readable_snapshot(VolumeView(**map, ""), name);
  if (!parent) return tl::unexpected(parent.error());
  return make_durable({&*parent, 1}).map([&] {
    AdminRequest request = make_snapshot_request(AdminOperation::kCloneVolumes, {&*parent, 1});
    request.name = name;
    request.names = std::move(clone_names);
    return request;
  });
}

Result<void> SnapshotClient::create_clone(const std::string& name, const std::string& clone_name) {
  return prepare_clones(name, {clone_name}).and_then([this](const AdminRequest& request) {
    return send_change(request, kAdminTimeout);
  });
}

Result<void> SnapshotClient::set_snapshots_held(const std::vector<std::string>& names,
                                                bool is_held) {
  if (!host_name_.empty()) return make_administrator_error(host_name_);
  return fetch_map().and_then([&](const MapPointer& map) {
    return get_named_snapshots(VolumeView(*map, ""), names).and_then([&](const auto& snapshots) {
      return send_change(make_snapshot_request(is_held ? AdminOperation::kHoldSnapshots
                                                       : AdminOperation::kReleaseSnapshots,
                                               snapshots),
                         kAdminTimeout)
          // A loss of caches deletes a snapshot that is not durable, even a held one.
          .and_then([&] { return is_held ? make_durable(snapshots) : Result<void>(); });
    });
  });
}

}  // namespace symblock
