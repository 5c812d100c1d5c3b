// The replies to the snapshot requests that take more than one map version.
#pragma once

#include <optional>

#include "admin/admin_messages.hpp"

namespace symblock {

// `request` is a kCreateSnapshots, a kFlushSnapshots or a kBeginRollback, whose transition has
// succeeded with `receipt`. Returns nothing while it is in progress.
std::optional<AdminReply> find_snapshot_outcome(const ClusterMap& map, const AdminRequest& request,
                                                const Receipt& receipt);

}  // namespace symblock
