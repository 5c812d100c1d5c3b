#include "control/audit_log.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/admin_operations.hpp"
#include "base/units.hpp"
#include "control/admin_transition.hpp"
#include "map/volume_access.hpp"

namespace symblock {
namespace {

std::string_view get_grant_option(GrantMode mode) {
  if (mode == GrantMode::kExclusive) return "";
  return mode == GrantMode::kShared ? " --shared" : " --read-only";
}

// Returns the command's arguments, with escaped names and a space before each.
std::string format_arguments(const AdminRequest& request) {
  std::string text;
  for (const std::string* name : {&request.host_name, &request.name, &request.new_name}) {
    if (!name->empty()) text += fmt::format(" {:?}", *name);
  }
  if (request.name.empty() && !request.names.empty())
    text += fmt::format(" {:?}", fmt::join(request.names, " "));
  const AdminOperation operation = request.operation;
  if (operation == AdminOperation::kMoveSlice)
    text += fmt::format(" {:016x}", fmt::join(request.ids, " "));
  if (operation == AdminOperation::kSetPoolReplicas)
    text += fmt::format(" --replicas {}", request.count);
  if (request.size != 0) text += " --size " + format_exact_size(request.size);
  if (operation == AdminOperation::kCreateVolumes ||
      operation == AdminOperation::kSetVolumePolicy) {
    text += fmt::format(" --policy {}", get_policy_name(request.policy));
  }
  text += get_grant_option(request.grant_mode);
  if (!request.nvme.nqn.empty()) text += fmt::format(" --nqn {:?}", request.nvme.nqn);
  for (const std::string& address : request.nvme.addresses) {
    text += fmt::format(" --nvme-address {:?}", address);
  }
  if (request.accept_data_loss) text += " --accept-data-loss";
  if (request.detaches_clients) text += " --detach";
  if (request.includes_snapshots) {
    text += operation == AdminOperation::kGrantVolumes ? " --snapshots" : " --with-snapshots";
  }
  return text;
}

// Agents and libraries close their own sessions without `names`.
bool is_audited(const AdminRequest& request) {
  return !get_operation_traits(request.operation).name.empty() &&
         (request.operation != AdminOperation::kCloseSessions || !request.names.empty());
}

}  // namespace

void AuditLog::record_request(const ClusterMap& map, std::string_view sender_name,
                              const AdminEnvelope& envelope) {
  if (map.find_receipt(envelope.token) != nullptr || !is_audited(envelope.request)) {
    return;
  }
  entries_.try_emplace(envelope.token, Entry{std::string(sender_name), envelope});
}

void AuditLog::log_outcomes(const ClusterMap& map) {
  std::erase_if(entries_, [&](const auto& entry) {
    const auto& [sender_name, envelope] = entry.second;
    const Receipt* receipt = map.find_receipt(envelope.token);
    if (receipt == nullptr) return is_receipt_expired(map, envelope);
    spdlog::info(
        "audit: {}{}, from {:?}, at map version {}: {}",
        get_operation_traits(envelope.request.operation).name, format_arguments(envelope.request),
        sender_name, receipt->version,
        receipt->error.code == 0 ? "done" : fmt::format("refused: {:?}", receipt->error.message));
    return true;
  });
}

}  // namespace symblock
