// Asks the controllers which volumes and snapshots the hosts have reported as open.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "admin/admin_messages.hpp"

namespace symblock {

// Blocks until the request has an outcome, or until the timeout.
using RequestSender = std::function<Result<AdminReply>(AdminRequest, Duration timeout)>;

struct OpenVolumeList {
  std::vector<HostOpenVolume> entries;
  Result<void> completeness;       // An error if the report of an attached host may be missing.
  std::set<WriterId> library_ids;  // As in OpenVolumePage.
};

OpenVolumeList fetch_open_volumes(const RequestSender& send_request);

// Repeats `check` while it fails with EBUSY, for as long as the report of a host that has detached
// or crashed may remain, or with the error of incomplete reports, for up to kAdminTimeout.
Result<void> wait_for_detachment(const std::function<Result<void>()>& check);

}  // namespace symblock
