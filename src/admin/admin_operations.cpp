#include "admin/admin_operations.hpp"

#include <cerrno>

namespace symblock {

AdminOperationTraits get_operation_traits(AdminOperation operation) {
  using enum AdminOperation;
  using enum AdminSender;
  using enum Fencing;
  using enum Freshness;
  // Without a default label, the compiler demands a row for each new operation.
  // NOLINTBEGIN(bugprone-branch-clone): one row per operation.
  // clang-format off
  switch (operation) {
    case kFetchMap:            return {"", kAnyHost, kUnfenced, kUnchecked};
    case kGetMetrics:          return {"", kAdministrator, kUnfenced, kUnchecked};
    case kOpenSessions:        return {"", kAnyHost, kUnfenced, kUnchecked};
    case kCloseSessions:       return {"session close", kAnyHost, kAwaited, kUnchecked};
    case kRenewSessions:       return {"", kAnyHost, kUnfenced, kUnchecked};
    case kCreateVolumes:       return {"volume create", kAdministrator, kUnfenced, kUnchecked};
    case kResizeVolume:        return {"volume resize", kAdministrator, kUnfenced, kNamedVolumeId};
    case kRenameVolume:        return {"volume rename", kAdministrator, kUnfenced, kNamedVolumeId};
    case kDeleteVolumes:       return {"volume delete", kAdministrator, kUnfenced, kVolumeIds};
    case kAcceptLoss:          return {"recover", kAdministrator, kUnfenced, kSendersMap};
    case kStopCluster:         return {"cluster stop", kAdministrator, kUnfenced, kUnchecked};
    case kResumeCluster:       return {"cluster resume", kAdministrator, kUnfenced, kFetchedMap};
    case kDrainNode:           return {"drain", kAdministrator, kUnfenced, kUnchecked};
    case kResumeNode:          return {"resume", kAdministrator, kUnfenced, kFetchedMap};
    case kRemoveNode:          return {"remove", kAdministrator, kUnfenced, kFetchedMap};
    case kScrubPool:           return {"", kAdministrator, kUnfenced, kUnchecked};
    case kSetVolumePolicy:     return {"volume set", kAdministrator, kAwaited, kFetchedMap};
    case kReportOpenVolumes:   return {"", kAnyHost, kUnfenced, kUnchecked};
    case kGetVolumeUsage:      return {"", kAdministrator, kUnfenced, kUnchecked};
    case kListOpenVolumes:     return {"", kAdministrator, kUnfenced, kUnchecked};
    case kSealVolumes:         return {"", kAdministrator, kAwaited, kVolumeIds};
    case kUnsealVolumes:       return {"", kAdministrator, kUnfenced, kUnchecked};
    case kDeleteSealedVolumes: return {"volume delete", kAdministrator, kUnfenced, kVolumeIds};
    case kPauseBalancer:       return {"balancer pause", kAdministrator, kUnfenced, kUnchecked};
    case kResumeBalancer:      return {"balancer resume", kAdministrator, kUnfenced, kUnchecked};
    case kMoveSlice:           return {"slice move", kAdministrator, kUnfenced, kUnchecked};
    case kSetPoolReplicas:     return {"pool set", kAdministrator, kUnfenced, kFetchedMap};
    case kCreateHost:          return {"host create", kAdministrator, kUnfenced, kUnchecked};
    case kRekeyHost:           return {"host rekey", kAdministrator, kAwaited, kFetchedMap};
    case kDeleteHost:          return {"host delete", kAdministrator, kAwaited, kFetchedMap};
    case kFenceHost:           return {"host fence", kAdministrator, kAwaited, kUnchecked};
    case kUnfenceHost:         return {"host unfence", kAdministrator, kUnfenced, kFetchedMap};
    case kGrantVolumes:        return {"host grant", kAdministrator, kAwaited, kFetchedMap};
    case kRevokeVolumes:       return {"host revoke", kAdministrator, kAwaited, kUnchecked};
    case kRecordDamageReport:  return {"", kAdministrator, kUnfenced, kUnchecked};
    case kUpdateAttachments:   return {"", kAnyHost, kUnfenced, kUnchecked};
    case kDetachClients:       return {"volume detach", kAdministrator, kUnfenced, kUnchecked};
    case kPinVolume:           return {"volume attach", kAnyHost, kUnfenced, kUnchecked};
    case kCreateSnapshots:     return {"snapshot create", kAnyHost, kUnfenced, kUnchecked};
    case kFlushSnapshots:      return {"", kAnyHost, kUnfenced, kUnchecked};
    case kDeleteSnapshots:     return {"snapshot delete", kAdministrator, kUnfenced, kUnchecked};
    case kHoldSnapshots:       return {"snapshot hold", kAdministrator, kUnfenced, kUnchecked};
    case kReleaseSnapshots:    return {"snapshot release", kAdministrator, kUnfenced, kUnchecked};
  }
  // clang-format on
  // NOLINTEND(bugprone-branch-clone)
  return {};
}

tl::unexpected<Error> make_administrator_error(std::string_view host_name) {
  return make_error(
      EPERM, "the command needs an administrator's client file, not that of host {:?}", host_name);
}

bool needs_fencing(const AdminRequest& request) {
  if (request.operation == AdminOperation::kGrantVolumes &&
      request.grant_mode != GrantMode::kReadOnly) {
    return false;
  }
  return get_operation_traits(request.operation).fencing == Fencing::kAwaited &&
         !request.returns_at_commit;
}

}  // namespace symblock
