// What the cluster shows to NVMe hosts.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "map/nvme_transitions.hpp"
#include "nvme/authentication.hpp"

namespace symblock::nvme {

// One host's grant of a volume.
struct Namespace {
  VolumeId volume_id = 0;
  uint64_t size = 0;
  bool is_writable = false;
  // The map version that assigned the ID. A host's device outlasts its associations, so all of them
  // use this as VolumeHandle::open_version.
  MapVersion open_version = 0;
  uint64_t uuid_tag = 0;                   // The part of the UUID that is not the volume's ID.
  MapVersion reported_damage_version = 0;  // As in Grant.

  friend bool operator==(const Namespace&, const Namespace&) = default;
};

struct Port {
  uint16_t id = 0;
  Endpoint endpoint;  // With an IP address.

  friend bool operator==(const Port&, const Port&) = default;
};

struct HostView {
  std::map<uint32_t, Namespace> namespaces;  // By ID. At most kMaxNamespaceCount.
  std::vector<Port> ports;                   // In the order of the host's discovery log.
  MapVersion map_version = 0;
  std::string host_name;
  MapVersion key_version = 0;          // An association ends when it changes.
  std::optional<ChapSecrets> secrets;  // Unless the host is bound to its addresses.
  bool is_accessible = true;           // False once the controller is about to exit.
};

}  // namespace symblock::nvme
