// The blocking operations on snapshots that commands and the library share. `names` are
// VOLUME@NAME.
#pragma once

#include <string>
#include <vector>

#include "admin/open_volume_query.hpp"
#include "map/map_store.hpp"
#include "map/snapshot_names.hpp"

namespace symblock {

// Sets the request's names and ids.
AdminRequest make_snapshot_request(AdminOperation operation,
                                   std::span<const VolumeSnapshot> snapshots);

class SnapshotClient {
 public:
  // `store` has the map of each reply. `host_name` is empty for an administrator.
  SnapshotClient(RequestSender send_request, const MapStore& store, std::string host_name)
      : send_request_(std::move(send_request)), store_(store), host_name_(std::move(host_name)) {}

  // After ETIMEDOUT, the snapshots may exist or still appear.
  Result<void> create_snapshots(const std::vector<std::string>& names, bool awaits_durability);
  // Returns once the snapshots, which belong to a current map, can be read.
  Result<void> make_durable(std::span<const VolumeSnapshot> snapshots);
  // Unless `allows_attached`, fails with EBUSY if one is attached, or with EAGAIN if that is
  // unknown. Fails with ETXTBSY if one is held.
  Result<void> delete_snapshots(const std::vector<std::string>& names, bool allows_attached);
  Result<void> set_snapshots_held(const std::vector<std::string>& names, bool is_held);
  // Makes the snapshot durable, and returns the request that creates the volumes `clone_names`.
  Result<AdminRequest> prepare_clones(const std::string& name,
                                      std::vector<std::string> clone_names);
  Result<void> create_clone(const std::string& name, const std::string& clone_name);

 private:
  Result<MapPointer> fetch_map();
  Result<void> send_change(AdminRequest request, Duration timeout);
  Result<void> check_handles_closed(std::span<const VolumeSnapshot> snapshots);

  RequestSender send_request_;
  const MapStore& store_;
  std::string host_name_;
};

}  // namespace symblock
