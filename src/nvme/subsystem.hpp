// What the cluster shows to NVMe hosts.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "map/nvme_transitions.hpp"

namespace symblock::nvme {

// One host's grant of a volume.
struct Namespace {
  VolumeId volume_id = 0;
  uint64_t size = 0;
  bool is_writable = false;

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
  // Must be equal on all ports for equal contents, and increase with each change of `ports`.
  uint64_t generation = 0;
};

}  // namespace symblock::nvme
