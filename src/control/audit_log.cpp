#include "control/audit_log.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/units.hpp"
#include "control/admin_transition.hpp"
#include "map/volume_access.hpp"

namespace symblock {
namespace {

std::string_view get_grant_option(GrantMode mode) {
  if (mode == GrantMode::kExclusive) return "";
  return mode == GrantMode::kShared ? " --shared" : " --read-only";
}

// Returns the equivalent command line with escaped names, or "" for a request that is not logged.
std::string format_command(const AdminRequest& request) {
  const std::string names = fmt::format("{:?}", fmt::join(request.names, " "));
  switch (request.operation) {
    using enum AdminOperation;
    case kCloseSessions:
      return names.empty() ? "" : "session close " + names;
    case kCreateVolumes:
      return fmt::format("volume create {} --size {} --policy {}", names,
                         format_exact_size(request.size), get_policy_name(request.policy));
    case kSetVolumePolicy:
      return fmt::format("volume set {} --policy {}", names, get_policy_name(request.policy));
    case kResizeVolume:
      return fmt::format("volume resize {:?} --size {}", request.name,
                         format_exact_size(request.size));
    case kRenameVolume:
      return fmt::format("volume rename {:?} {:?}", request.name, request.new_name);
    case kDeleteVolumes:
    case kDeleteSealedVolumes:
      return "volume delete " + names;
    case kDetachClients:
      return "volume detach " + names;
    case kAcceptLoss:
      return "recover " + names;
    case kStopCluster:
      return "cluster stop";
    case kResumeCluster:
      return "cluster resume";
    case kDrainNode:
      return fmt::format("drain {:?}", request.name);
    case kResumeNode:
      return fmt::format("resume {:?}", request.name);
    case kRemoveNode:
      return fmt::format("remove {:?}", request.name);
    case kPauseBalancer:
      return "balancer pause";
    case kResumeBalancer:
      return "balancer resume";
    case kMoveSlice:
      return fmt::format("slice move {:016x}", fmt::join(request.ids, " "));
    case kCreateHost:
      return fmt::format("host create {:?}", request.host_name);
    case kRekeyHost:
      return fmt::format("host rekey {:?}", request.host_name);
    case kDeleteHost:
      return fmt::format("host delete {:?}", request.host_name);
    case kFenceHost:
      return fmt::format("host fence {:?}", request.host_name);
    case kUnfenceHost:
      return fmt::format("host unfence {:?}", request.host_name);
    case kGrantVolumes:
      return fmt::format("host grant {:?} {}{}", request.host_name, names,
                         get_grant_option(request.grant_mode));
    case kRevokeVolumes:
      return fmt::format("host revoke {:?} {}", request.host_name, names);
    // Without a default label, the compiler demands a decision for each new operation.
    case kFetchMap:
    case kGetMetrics:
    case kGetVolumeUsage:
    case kListOpenVolumes:
    case kOpenSessions:
    case kRenewSessions:
    case kReportOpenVolumes:
    case kScrubPool:
    case kSealVolumes:
    case kUnsealVolumes:
    case kUpdateAttachments:
      break;
  }
  return {};
}

}  // namespace

void AuditLog::record_request(const ClusterMap& map, std::string_view sender_name,
                              const AdminEnvelope& envelope) {
  if (map.find_receipt(envelope.token) != nullptr || format_command(envelope.request).empty()) {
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
        "audit: {}{}, from {:?}, at map version {}: {}", format_command(envelope.request),
        envelope.request.accept_data_loss ? " --accept-data-loss" : "", sender_name,
        receipt->version,
        receipt->error.code == 0 ? "done" : fmt::format("refused: {:?}", receipt->error.message));
    return true;
  });
}

}  // namespace symblock
