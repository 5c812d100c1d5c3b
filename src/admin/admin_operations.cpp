#include "admin/admin_operations.hpp"

#include <cerrno>

namespace symblock {

AdminOperationTraits get_operation_traits(AdminOperation operation) {
  using enum AdminOperation;
  using enum AdminRole;
  using enum AdminSender;
  using enum Fencing;
  using enum Freshness;
  // Without a default label, the compiler demands a row for each new operation.
  // NOLINTBEGIN(bugprone-branch-clone): one row per operation.
  // clang-format off
  switch (operation) {
    case kFetchMap:            return {"", kViewer, kAnyHost, kUnfenced, kUnchecked};
    case kGetMetrics:          return {"", kViewer, kNoHost, kUnfenced, kUnchecked};
    case kOpenSessions:        return {"", kOperator, kAnyHost, kUnfenced, kUnchecked};
    case kCloseSessions:       return {"session close", kOperator, kAnyHost, kAwaited, kUnchecked};
    case kRenewSessions:       return {"", kOperator, kAnyHost, kUnfenced, kUnchecked};
    case kCreateVolumes:       return {"volume create", kOperator, kNoHost, kUnfenced, kUnchecked};
    case kCloneVolumes:        return {"volume clone", kOperator, kNoHost, kUnfenced, kUnchecked};
    case kResizeVolume:        return {"volume resize", kOperator, kNoHost, kUnfenced, kNamedVolumeId};
    case kRenameVolume:        return {"volume rename", kOperator, kNoHost, kUnfenced, kNamedVolumeId};
    case kDeleteVolumes:       return {"volume delete", kOperator, kNoHost, kAdopted, kVolumeIds};
    case kAcceptLoss:          return {"recover", kAdministrator, kNoHost, kEnclosed, kSendersMap};
    case kStopCluster:         return {"cluster stop", kAdministrator, kNoHost, kUnfenced, kUnchecked};
    case kResumeCluster:       return {"cluster resume", kAdministrator, kNoHost, kUnfenced, kFetchedMap};
    case kUpgradeCluster:      return {"cluster upgrade", kAdministrator, kNoHost, kUnfenced, kUnchecked};
    case kDrainNode:           return {"drain", kAdministrator, kNoHost, kUnfenced, kUnchecked};
    case kResumeNode:          return {"resume", kAdministrator, kNoHost, kUnfenced, kFetchedMap};
    case kRemoveNode:          return {"remove", kAdministrator, kNoHost, kUnfenced, kFetchedMap};
    case kScrubPool:           return {"pool scrub", kAdministrator, kNoHost, kUnfenced, kUnchecked};
    case kSetVolumePolicy:     return {"volume set", kOperator, kNoHost, kAwaited, kFetchedMap};
    case kSetVolumeLimits:     return {"volume set", kOperator, kNoHost, kUnfenced, kFetchedMap};
    case kReportOpenVolumes:   return {"", kOperator, kAnyHost, kUnfenced, kUnchecked};
    case kGetVolumeUsage:      return {"", kViewer, kNoHost, kUnfenced, kUnchecked};
    case kListOpenVolumes:     return {"", kViewer, kNoHost, kUnfenced, kUnchecked};
    case kSealVolumes:         return {"", kOperator, kNoHost, kAwaited, kVolumeIds};
    case kUnsealVolumes:       return {"", kOperator, kNoHost, kUnfenced, kUnchecked};
    case kDeleteSealedVolumes: return {"volume delete", kOperator, kNoHost, kAdopted, kVolumeIds};
    case kPauseBalancer:       return {"balancer pause", kAdministrator, kNoHost, kUnfenced, kUnchecked};
    case kResumeBalancer:      return {"balancer resume", kAdministrator, kNoHost, kUnfenced, kUnchecked};
    case kMoveSlice:           return {"slice move", kAdministrator, kNoHost, kUnfenced, kUnchecked};
    case kSetPoolReplicas:     return {"pool set", kAdministrator, kNoHost, kUnfenced, kFetchedMap};
    case kUndeleteVolume:      return {"volume undelete", kOperator, kNoHost, kEnclosed, kSendersMap};
    case kPurgeVolumes:        return {"volume purge", kAdministrator, kNoHost, kUnfenced, kSendersMap};
    case kCreateHost:          return {"host create", kOperator, kNoHost, kUnfenced, kUnchecked};
    case kRekeyHost:           return {"host rekey", kOperator, kNoHost, kAwaited, kFetchedMap};
    case kDeleteHost:          return {"host delete", kOperator, kNoHost, kAwaited, kFetchedMap};
    case kFenceHost:           return {"host fence", kOperator, kNoHost, kAwaited, kUnchecked};
    case kUnfenceHost:         return {"host unfence", kOperator, kNoHost, kUnfenced, kFetchedMap};
    case kGrantVolumes:        return {"host grant", kOperator, kNoHost, kAwaited, kFetchedMap};
    case kRevokeVolumes:       return {"host revoke", kOperator, kNoHost, kAwaited, kUnchecked};
    case kRecordDamageReport:  return {"", kAdministrator, kNoHost, kUnfenced, kUnchecked};
    case kUpdateAttachments:   return {"", kOperator, kAnyHost, kUnfenced, kUnchecked};
    case kDetachClients:       return {"volume detach", kOperator, kNoHost, kUnfenced, kUnchecked};
    case kPinVolume:           return {"volume attach", kOperator, kAnyHost, kUnfenced, kUnchecked};
    case kCreateSnapshots:     return {"snapshot create", kOperator, kAnyHost, kUnfenced, kUnchecked};
    case kFlushSnapshots:      return {"", kOperator, kAnyHost, kUnfenced, kUnchecked};
    case kDeleteSnapshots:     return {"snapshot delete", kOperator, kNoHost, kUnfenced, kUnchecked};
    case kHoldSnapshots:       return {"snapshot hold", kOperator, kNoHost, kUnfenced, kUnchecked};
    case kReleaseSnapshots:    return {"snapshot release", kOperator, kNoHost, kUnfenced, kSendersMap};
    case kBeginRollback:       return {"volume rollback", kOperator, kNoHost, kUnfenced, kSendersMap};
    case kFinishRollback:      return {"volume reopen", kOperator, kNoHost, kEnclosed, kUnchecked};
    case kCreateSchedule:      return {"schedule create", kOperator, kNoHost, kUnfenced, kVolumeIds};
    case kSetSchedule:         return {"schedule set", kOperator, kNoHost, kUnfenced, kFetchedMap};
    case kDeleteSchedule:      return {"schedule delete", kOperator, kNoHost, kUnfenced, kFetchedMap};
    case kHoldReplicatedSnapshots: return {"", kOperator, kNoHost, kUnfenced, kUnchecked};
    case kCreateReplicas:      return {"replicate", kOperator, kNoHost, kUnfenced, kUnchecked};
    case kBeginReplication:    return {"replicate", kOperator, kNoHost, kUnfenced, kSendersMap};
    case kSnapshotReplicas:    return {"", kOperator, kNoHost, kUnfenced, kSendersMap};
    case kCommitReplication:   return {"", kOperator, kNoHost, kUnfenced, kUnchecked};
    case kCreateAdministrator: return {"admin create", kAdministrator, kNoHost, kUnfenced, kUnchecked};
    case kDeleteAdministrator: return {"admin delete", kAdministrator, kNoHost, kAwaited, kFetchedMap};
    case kReadAuditLog:        return {"", kViewer, kNoHost, kUnfenced, kUnchecked};
  }
  // clang-format on
  // NOLINTEND(bugprone-branch-clone)
  return {"", kAdministrator, kNoHost, kUnfenced, kUnchecked};
}

AdminRole get_required_role(const AdminRequest& request) {
  // AdminClient tests each connection with an empty renewal.
  if (request.operation == AdminOperation::kRenewSessions && request.ids.empty()) {
    return AdminRole::kViewer;
  }
  if (request.purges) return AdminRole::kAdministrator;
  return get_operation_traits(request.operation).role;
}

tl::unexpected<Error> make_administrator_error(std::string_view host_name) {
  return make_error(
      EPERM, "the command needs an administrator's client file, not that of host {:?}", host_name);
}

// Agents and libraries close their own sessions without `names`.
bool is_command(const AdminRequest& request) {
  if (request.operation == AdminOperation::kCommitReplication) return true;
  return !get_operation_traits(request.operation).name.empty() &&
         (request.operation != AdminOperation::kCloseSessions || !request.names.empty());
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
