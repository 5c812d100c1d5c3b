// Lists lost and offline ranges, and accepts their loss behind guards.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "management/cluster_connection.hpp"
#include "management/command_error.hpp"
#include "management/description.hpp"
#include "management/interruption_marks.hpp"

namespace symblock {

struct RecoveryOptions {
  std::vector<std::string> volume_names;  // Empty for all.
  bool selects_all = false;               // Confirms that the acceptance is meant for all.
  bool accept_data_loss = false;
  bool zeroes_lost_data = false;  // Accepts a loss of pool disks too.
  bool ignores_attached = false;
  // The clients from before the loss are stopped, so their marks are erased. Implies the above.
  bool detaches = false;
  std::optional<size_t> max_range_count;  // Per volume.
};

struct RecoveryReport {
  Json volumes;  // With their ranges and hosts, as they were before the acceptance.
  std::vector<std::string> accepted_names;
  MarkList
      marks;  // Of the clients that a loss, now or once it is accepted, keeps from reconnecting.
  std::optional<GuardError> refusal;  // Names the volumes that were skipped.
};

// Accepts the losses of all named volumes or of none. With selects_all, it skips the volumes that
// are still attached. Throws GuardError or CommandError if it accepts none.
RecoveryReport recover_volumes(ClusterConnection& connection, const RecoveryOptions& options);

// Escapes the names, because a process with an administrator's client file chooses its own.
std::string format_host_names(const std::set<std::string>& names);

}  // namespace symblock
