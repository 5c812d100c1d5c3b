// A library user's connection to the control plane, with a thread of its own. Thread-safe.
#pragma once

#include <filesystem>
#include <memory>

#include "admin/admin_client.hpp"
#include "admin/open_volume_reporter.hpp"
#include "admin/snapshot_client.hpp"
#include "config/client_config.hpp"
#include "io/reactor_thread.hpp"
#include "map/map_store.hpp"

namespace symblock {

class ClusterHandle {
 public:
  // Returns once it has the map.
  static Result<std::unique_ptr<ClusterHandle>> open(const std::filesystem::path& config_path);
  ClusterHandle(const ClientConfig& config, std::unique_ptr<ReactorThread> thread);
  ~ClusterHandle();

  // Returns a map that includes every change that completed before the call.
  Result<MapPointer> fetch_map();
  SnapshotClient make_snapshot_client();
  // Reports a snapshot of `map` as open, and makes it durable.
  Result<OpenVolumePointer> open_snapshot(const ClusterMap& map, const VolumeSnapshot& snapshot);
  Result<SessionId> open_session();
  // After a success, no write of the session can take effect any more.
  Result<void> close_session(SessionId id);

  OpenVolumeReporter& get_open_volume_reporter() { return *open_volume_reporter_; }
  MapStore& get_store() { return store_; }
  [[nodiscard]] const Identity& get_identity() const { return identity_; }
  [[nodiscard]] const std::vector<Endpoint>& get_control_endpoints() const {
    return control_endpoints_;
  }

 private:
  Result<AdminReply> send_request(AdminRequest request, Duration timeout = kAdminTimeout);

  const Identity identity_;
  const std::vector<Endpoint> control_endpoints_;
  MapStore store_{MapSupport{.is_read_only = true}};
  WriterId library_id_ = 0;  // As in Session.
  std::unique_ptr<ReactorThread> thread_;
  std::unique_ptr<AdminClient> admin_client_;  // Belongs to the thread.
  std::unique_ptr<OpenVolumeReporter> open_volume_reporter_;
};

}  // namespace symblock
