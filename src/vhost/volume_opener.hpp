// Attaches the volume of one connection, and keeps trying after a refusal.
#pragma once

#include <optional>
#include <string>

#include "frontend/attached_volume.hpp"
#include "vhost/inflight_table.hpp"

namespace symblock::vhost {

// What a socket stands for.
struct SocketTarget {
  std::string export_name;
  VolumeId volume_id = 0;
  VolumeLineage lineage{};
};

class VolumeOpener {
 public:
  VolumeOpener(Reactor& reactor, ClusterAccess& cluster, MapStore& store, RequestMetrics& metrics,
               SocketTarget target)
      : reactor_(reactor),
        cluster_(cluster),
        store_(store),
        metrics_(metrics),
        target_(std::move(target)),
        fetch_number_(cluster.request_fetch()) {}

  // Continues as far as possible. Returns the volume once it is open, and null before.
  AttachedVolume* try_open();
  // Requires that the volume is drained. The last call.
  void close(AttachedVolume::CloseReason reason);

  [[nodiscard]] const SocketTarget& get_target() const { return target_; }
  // Returns why the last attempt has failed, or "".
  [[nodiscard]] const std::string& get_refusal() const { return refusal_; }
  // Before the volume is open, it is a forecast from the newest known map.
  [[nodiscard]] AttachedVolume::Status get_status() const;
  // Volume::recovery_version when it was attached, or before that in the newest known map.
  [[nodiscard]] MapVersion get_recovery_version() const;
  [[nodiscard]] bool is_writable() const { return is_writable_; }
  // Whether it must be destroyed when the current session closes.
  [[nodiscard]] bool is_bound_to_session() const { return volume_.has_value(); }

 private:
  Result<void> start_attachment(const ClusterMap& map);
  void record_refusal(const Error& error);

  const Reactor& reactor_;
  ClusterAccess& cluster_;
  MapStore& store_;
  RequestMetrics& metrics_;
  const SocketTarget target_;
  MapVersion recovery_version_ = 0;
  const uint64_t fetch_number_;
  std::optional<AttachedVolume> volume_;
  bool is_writable_ = false;
  std::string refusal_;
  Timestamp retry_time_{};
};

}  // namespace symblock::vhost
