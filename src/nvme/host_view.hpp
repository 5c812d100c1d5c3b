#pragma once

#include "map/cluster_map.hpp"
#include "nvme/subsystem.hpp"

namespace symblock::nvme {

inline constexpr size_t kMaxListedPortCount = 8;

// Returns what `host` sees when it connects from `address` to the controller `node`, whose
// credential is `node_credential`. Fails with EACCES if it may not.
Result<HostView> make_host_view(const ClusterMap& map, const Node& node,
                                const Credential& node_credential, const Host& host,
                                const std::string& address);

}  // namespace symblock::nvme
