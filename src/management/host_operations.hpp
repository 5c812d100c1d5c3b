// The changes of a host that affect interruption marks. Each returns those marks, erases them if
// AdminRequest::detaches_clients is set, and throws CommandError.
#pragma once

#include "management/interruption_marks.hpp"

namespace symblock {

// `request` is a kUnfenceHost or a kGrantVolumes. The marks are those that refuse the host's
// clients.
MarkList give_host_access(ClusterConnection& connection, const AdminRequest& request);

struct HostKey {
  ClientConfig config;  // The host's client file.
  MarkList marks;
};

// Returns the host's client file, if the connection's administrator has issued its key.
std::optional<ClientConfig> derive_host_config(const ClusterConnection& connection,
                                               const Host& host);

// `request` is a kCreateHost or a kRekeyHost.
HostKey issue_host_key(ClusterConnection& connection, const AdminRequest& request);

// `request` is a kDeleteHost. Without detaches_clients, it fails if the host has a volume attached.
// A connection that the deletion ends keeps its mark, because its client may well be running.
MarkList apply_host_deletion(ClusterConnection& connection, const AdminRequest& request);

}  // namespace symblock
