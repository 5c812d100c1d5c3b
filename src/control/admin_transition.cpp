#include "control/admin_transition.hpp"

#include <algorithm>
#include <cerrno>
#include <set>

#include "admin/admin_operations.hpp"
#include "admin/expected_objects.hpp"
#include "control/request_order.hpp"
#include "control/schedule_requests.hpp"
#include "map/administrators.hpp"
#include "map/catalog_transitions.hpp"
#include "map/clone_transitions.hpp"
#include "map/cluster_version.hpp"
#include "map/deleted_volumes.hpp"
#include "map/drain_transitions.hpp"
#include "map/loss_transitions.hpp"
#include "map/mark_transitions.hpp"
#include "map/move_transitions.hpp"
#include "map/node_transitions.hpp"
#include "map/nvme_transitions.hpp"
#include "map/pinned_name.hpp"
#include "map/pool_placement.hpp"
#include "map/shutdown_transitions.hpp"
#include "map/snapshot_transitions.hpp"
#include "map/volume_rollback.hpp"
#include "map/volume_seals.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxReceiptMessageSize = 400;

Result<void> check_change_known(const AdminEnvelope& envelope, MapVersion change_version,
                                std::string_view description) {
  if (envelope.base_version >= change_version) return {};
  return make_error(ESTALE,
                    "{} in map version {}, after the request was made in version {}; repeat the "
                    "command if it still applies",
                    description, change_version, envelope.base_version);
}

Result<void> check_volume_ids(const ClusterMap& map, const AdminRequest& request) {
  for (size_t index = 0; index < std::min(request.ids.size(), request.names.size()); ++index) {
    const Volume* volume = map.find_volume(request.names[index]);
    if (volume == nullptr || volume->id == request.ids[index]) continue;
    return make_error(ECANCELED, "volume {:?} now has ID {} instead of {}, and was not changed",
                      volume->name, volume->id, request.ids[index]);
  }
  return {};
}

Result<void> check_policies_known(const ClusterMap& map, const AdminEnvelope& envelope) {
  for (const std::string& name : envelope.request.names) {
    const Volume* volume = map.find_volume(name);
    if (volume == nullptr) continue;
    auto result = check_change_known(envelope, volume->policy_version,
                                     fmt::format("the policy of volume {:?} was set", name));
    if (!result) return result;
  }
  return {};
}

Result<void> check_limits_known(const ClusterMap& map, const AdminEnvelope& envelope) {
  for (const std::string& name : envelope.request.names) {
    const Volume* volume = map.find_volume(name);
    if (volume == nullptr) continue;
    auto result = check_change_known(envelope, volume->limits.version,
                                     fmt::format("the limits of volume {:?} were set", name));
    if (!result) return result;
  }
  return {};
}

Result<void> check_grants_known(const ClusterMap& map, const AdminEnvelope& envelope) {
  const Host* host = map.find_host(envelope.request.host_name);
  if (host == nullptr) return {};
  for (const std::string& name : envelope.request.names) {
    const Volume* volume = map.find_volume(name);
    if (volume == nullptr) continue;
    const auto revocation = std::ranges::find(volume->revocations, host->id, &Revocation::host_id);
    const MapVersion version = revocation != volume->revocations.end()
                                   ? revocation->version
                                   : volume->dropped_revocation_version;
    if (auto result =
            check_change_known(envelope, version, fmt::format("volume {:?} was revoked", name));
        !result) {
      return result;
    }
    const Grant* grant = host->find_grant(volume->id);
    if (grant == nullptr || grant->is_writable) continue;
    auto result = check_change_known(envelope, grant->since_version,
                                     fmt::format("volume {:?} was granted read-only", name));
    if (!result) return result;
  }
  return check_volume_ids(map, envelope.request);
}

Result<void> execute_drain(MapEditor& editor, std::string_view name) {
  return drain_node(editor, name).map([&] {
    Node node = *editor.get_map().find_node(name);
    node.drain_version = editor.get_map().version;
    editor.put_node(node);
    // The drain needs the rebuild that is postponed for this node's restart.
    if (!node.is_up && is_restart_awaited(node)) cancel_awaited_restarts(editor);
  });
}

// A request whose sender has timed out may arrive after that administrator's later commands. It
// must neither undo a newer policy, stop, drain or restriction of a host, nor destroy anything that
// has taken over a name.
Result<void> check_request_current(const ClusterMap& map, const AdminEnvelope& envelope) {
  const AdminRequest& request = envelope.request;
  const Freshness freshness = get_operation_traits(request.operation).freshness;
  if (freshness == Freshness::kVolumeIds || freshness == Freshness::kNamedVolumeId) {
    return check_volume_ids(map, request);
  }
  switch (request.operation) {
    case AdminOperation::kSetSchedule:
    case AdminOperation::kAcceptLoss:
      return check_volume_ids(map, request);
    case AdminOperation::kSetVolumePolicy:
      return check_volume_ids(map, request).and_then([&] {
        return check_policies_known(map, envelope);
      });
    case AdminOperation::kSetVolumeLimits:
      return check_volume_ids(map, request).and_then([&] {
        return check_limits_known(map, envelope);
      });
    case AdminOperation::kGrantVolumes:
      if (auto result = check_grants_known(map, envelope); !result) return result;
      [[fallthrough]];
    case AdminOperation::kUnfenceHost:
      if (const Host* host = map.find_host(request.host_name)) {
        return check_change_known(envelope, host->restriction_version,
                                  fmt::format("host {:?} was created or restricted", host->name));
      }
      return {};
    case AdminOperation::kRekeyHost:
    case AdminOperation::kDeleteHost:
      if (const Host* host = map.find_host(request.host_name)) {
        return check_change_known(envelope, host->key_version,
                                  fmt::format("host {:?} got its key", host->name));
      }
      return {};
    case AdminOperation::kDeleteAdministrator:
      if (const Administrator* administrator = find_administrator(map, request.name)) {
        return check_change_known(envelope, administrator->creation_version,
                                  fmt::format("administrator {:?} was created", request.name));
      }
      return {};
    case AdminOperation::kRemoveNode:
      if (const Node* node = map.find_node(request.name)) {
        return check_change_known(envelope, node->start_version,
                                  fmt::format("node {:?} started", node->name));
      }
      return {};
    case AdminOperation::kResumeNode:
      if (const Node* node = map.find_node(request.name); node != nullptr && node->is_draining) {
        return check_change_known(envelope, node->drain_version,
                                  fmt::format("node {:?} was drained", node->name));
      }
      return {};
    case AdminOperation::kResumeCluster:
      return check_change_known(envelope, map.settings.stop_version, "the cluster was stopped");
    default:
      return {};
  }
}

Result<SessionId> execute_session_opening(MapEditor& editor, const AdminRequest& request) {
  return open_sessions(editor, request.name, request.owner_node, request.count, request.host_name)
      .map([&](SessionId id) {
        for (uint32_t index = 0; index < request.count; ++index) {
          Session session = *editor.get_map().find_session(id + index);
          if (index == 0) session.library_id = request.library_id;
          session.administrator_id = request.sender_id;
          session.max_cluster_version = request.max_cluster_version;
          editor.put_session(session);
        }
        return id;
      });
}

Result<void> execute_attachment_update(MapEditor& editor, const AdminRequest& request) {
  if (request.ids.size() != 1) {
    return make_error(EINVAL, "attachments need 1 session, not {}", request.ids.size());
  }
  const Session* session = editor.get_map().find_session(request.ids.front());
  if (session != nullptr && !request.host_name.empty() &&
      get_unfenced_host_id(editor.get_map(), request.host_name) != session->host_id) {
    return make_error(EPERM, "session {:#x} does not belong to host {:?}", session->id,
                      request.host_name);
  }
  return update_attachments(editor, request.ids.front(), request.attachments);
}

Result<void> execute_volume_deletion(MapEditor& editor, const AdminRequest& request,
                                     uint64_t wall_time) {
  const ClusterMap& map = editor.get_map();
  return check_snapshots_deletable(map, request.names, request.includes_snapshots)
      .and_then([&]() -> Result<void> {
        if (request.operation == AdminOperation::kDeleteVolumes) return {};
        return check_volumes_sealed(map, request.names, request.seal_version,
                                    request.detaches_clients);
      })
      .and_then([&] {
        return request.purges ? delete_volumes(editor, request.names)
                              : mark_volumes_deleted(editor, request.names, wall_time);
      });
}

// Fails with ENOTSUP for any other operation.
Result<void> execute_replication_operation(MapEditor& editor, const AdminRequest& request,
                                           uint64_t& first_id) {
  const ReplicationRequest& replication = request.replication;
  const auto set_first_id = [&](uint64_t id) { first_id = id; };
  switch (request.operation) {
    case AdminOperation::kHoldReplicatedSnapshots:
      return hold_replicated_snapshots(editor, request.name,
                                       {replication.target_cluster_id, request.ids,
                                        replication.replicated_time, request.creation_time});
    case AdminOperation::kCreateReplicas:
      return create_replicas(editor, request.names, replication.replicas).map(set_first_id);
    case AdminOperation::kBeginReplication:
      return begin_replication(
                 editor, replication.replicas,
                 {replication.version, request.detaches_clients, request.creation_time},
                 request.accept_data_loss)
          .map(set_first_id);
    case AdminOperation::kSnapshotReplicas:
      return snapshot_replicas(editor, replication, request.name, request.creation_time)
          .map(set_first_id);
    case AdminOperation::kCommitReplication:
      return commit_replication(editor, replication.replicas, request.count, request.ids);
    default:
      return make_error(ENOTSUP, "admin operation {} is unknown",
                        static_cast<int>(request.operation));
  }
}

// Calls execute_replication_operation for any other operation.
Result<void> execute_snapshot_operation(MapEditor& editor, const AdminRequest& request,
                                        uint64_t& first_id) {
  switch (request.operation) {
    case AdminOperation::kCreateSnapshots:
      return create_snapshots(editor, request.host_name, request.names, request.creation_time)
          .map([&](SnapshotId id) { first_id = id; });
    case AdminOperation::kFlushSnapshots:
      return flush_snapshots(editor, request.host_name, request.names, request.ids);
    case AdminOperation::kDeleteSnapshots:
      return delete_snapshots(editor, request.names, request.ids, request.detaches_clients);
    case AdminOperation::kHoldSnapshots:
    case AdminOperation::kReleaseSnapshots:
      return set_snapshots_held(editor, request.names, request.ids,
                                request.operation == AdminOperation::kHoldSnapshots);
    default:
      return execute_replication_operation(editor, request, first_id);
  }
}

// Passes any other operation on.
Result<void> execute_host_operation(MapEditor& editor, const AdminRequest& request,
                                    uint64_t& first_id) {
  const AdministratorId issuer_id = std::max(request.sender_id, kFirstAdministratorId);
  switch (request.operation) {
    case AdminOperation::kCreateAdministrator:
      return create_administrator(editor, request.name, request.admin_role, request.sender_id)
          .map([&](AdministratorId id) { first_id = id; });
    case AdminOperation::kDeleteAdministrator:
      return delete_administrator(editor, request.name);
    case AdminOperation::kCreateHost:
      first_id = editor.get_map().version;
      return create_host(editor, request.host_name, request.nvme, issuer_id);
    case AdminOperation::kRekeyHost:
      first_id = editor.get_map().version;
      return rekey_host(editor, request.host_name, request.nvme, issuer_id);
    case AdminOperation::kDeleteHost:
      return delete_host(editor, request.host_name, request.detaches_clients);
    case AdminOperation::kFenceHost:
      return fence_host(editor, request.host_name);
    case AdminOperation::kUnfenceHost:
      return unfence_host(editor, request.host_name);
    case AdminOperation::kGrantVolumes:
      return grant_volumes(editor, request.host_name, request.names, request.grant_mode,
                           request.includes_snapshots);
    case AdminOperation::kRevokeVolumes:
      return revoke_volumes(editor, request.host_name, request.names);
    case AdminOperation::kRecordDamageReport:
      if (request.ids.size() != 2) {
        return make_error(EINVAL, "a damage report needs 2 IDs, not {}", request.ids.size());
      }
      record_damage_report(editor, request.host_name, request.ids.front(), request.ids.back());
      return {};
    case AdminOperation::kUpdateAttachments:
      return execute_attachment_update(editor, request);
    case AdminOperation::kDetachClients:
      erase_attachments(editor, request.ids);
      return {};
    case AdminOperation::kPinVolume:
      first_id = editor.get_map().version;
      if (request.max_cluster_version < kClusterVersion5 && request.ids.size() == 1) {
        record_untagged_pin(editor, request.ids.front());
      }
      return {};
    default:
      return execute_snapshot_operation(editor, request, first_id);
  }
}

Result<void> execute_operation(MapEditor& editor, const AdminEnvelope& envelope, uint64_t wall_time,
                               uint64_t& first_id) {
  const AdminRequest& request = envelope.request;
  const auto set_first_id = [&](uint64_t id) { first_id = id; };
  switch (request.operation) {
    case AdminOperation::kOpenSessions:
      return execute_session_opening(editor, request).map(set_first_id);
    case AdminOperation::kCloseSessions: {
      const std::set<SessionId> ids(request.ids.begin(), request.ids.end());
      const Host* host = editor.get_map().find_host(request.host_name);
      close_sessions(editor, [&](const Session& session) {
        if (request.host_name.empty() && ids.contains(session.id)) return true;
        const bool is_own = host != nullptr ? session.host_id == host->id
                                            : session.host_id == 0 && request.host_name.empty();
        return is_own && (ids.contains(session.id) || session.owner_name == request.name);
      });
      return {};
    }
    case AdminOperation::kCreateVolumes:
      return create_volumes(editor, request.names, request.size, request.policy).map(set_first_id);
    case AdminOperation::kCloneVolumes:
      return create_clones(editor, request.name, request.ids, request.names).map(set_first_id);
    case AdminOperation::kResizeVolume:
      return resize_volume(editor, request.name, request.size);
    case AdminOperation::kRenameVolume:
      return rename_volume(editor, request.name, request.new_name);
    case AdminOperation::kDeleteVolumes:
    case AdminOperation::kDeleteSealedVolumes:
      return execute_volume_deletion(editor, request, wall_time);
    case AdminOperation::kUndeleteVolume:
      if (request.ids.size() != 1) {
        return make_error(EINVAL, "an undeletion needs 1 volume ID, not {}", request.ids.size());
      }
      return undelete_volume(editor, request.ids.front(), request.new_name, envelope.base_version);
    case AdminOperation::kPurgeVolumes:
      return purge_volumes(editor, request.ids, envelope.base_version);
    case AdminOperation::kSealVolumes:
      first_id = editor.get_map().version;
      return seal_volumes(editor, request.names, request.detaches_clients);
    case AdminOperation::kUnsealVolumes:
      unseal_volumes(editor, request.ids, request.seal_version);
      return {};
    case AdminOperation::kSetVolumePolicy:
      return set_volume_policy(editor, request.names, request.policy);
    case AdminOperation::kSetVolumeLimits:
      return set_volume_limits(editor, request.names, request.limits);
    case AdminOperation::kAcceptLoss:
      return accept_loss(editor, request.names, envelope.base_version);
    case AdminOperation::kBeginRollback:
      return begin_rollback(editor, {request.names, request.ids, envelope.base_version,
                                     request.detaches_clients, request.creation_time})
          .map(set_first_id);
    case AdminOperation::kFinishRollback:
      return finish_rollback(editor, request.ids, request.rollback_version);
    case AdminOperation::kCreateSchedule:
    case AdminOperation::kSetSchedule:
    case AdminOperation::kDeleteSchedule:
      return execute_schedule_request(editor, envelope);
    case AdminOperation::kStopCluster:
      stop_cluster(editor);
      return {};
    case AdminOperation::kResumeCluster:
      editor.edit_settings().is_stopping = false;
      return {};
    case AdminOperation::kUpgradeCluster:
      return raise_cluster_version(editor, request.count);
    case AdminOperation::kDrainNode:
      return execute_drain(editor, request.name);
    case AdminOperation::kResumeNode:
      return set_node_draining(editor, request.name, false);
    case AdminOperation::kRemoveNode:
      return remove_node(editor, request.name, request.accept_data_loss, request.is_powered_off);
    case AdminOperation::kScrubPool:  // AdminService starts it. This gives it an audit entry.
      return {};
    case AdminOperation::kPauseBalancer:
    case AdminOperation::kResumeBalancer:
      editor.edit_settings().is_balancer_paused =
          request.operation == AdminOperation::kPauseBalancer;
      return {};
    case AdminOperation::kSetPoolReplicas:
      return set_pool_replica_count(editor, request.count);
    case AdminOperation::kMoveSlice:
      if (request.ids.size() != 1) {
        return make_error(EINVAL, "a move needs 1 routing key, not {}", request.ids.size());
      }
      return check_target(editor.get_map(), request.placement).and_then([&] {
        return start_move(editor, request.ids.front(), request.placement);
      });
    default:
      return execute_host_operation(editor, request, first_id);
  }
}

// A cluster that is restored from an older copy reuses volume IDs, but no `token`.
void assign_volume_origins(MapEditor& editor, VolumeId first_id, uint64_t token) {
  for (VolumeId id = first_id; id < editor.get_map().settings.next_volume_id; ++id) {
    Volume volume = *editor.get_map().find_volume(id);
    if (volume.origin.volume_id != 0) continue;
    volume.origin = {token, id};
    editor.put_volume(volume);
  }
}

// Keeps the receipts of this version, whose requests have not been answered yet.
void drop_oldest_receipt(MapEditor& editor) {
  const auto receipts = std::views::values(*editor.get_map().receipts);
  const Receipt oldest = std::ranges::min(receipts, {}, &Receipt::version);
  if (oldest.version == editor.get_map().version) return;
  editor.edit_settings().dropped_receipt_version = oldest.version;
  editor.erase_receipt(oldest.id);
}

}  // namespace

bool is_receipt_expired(const ClusterMap& map, const AdminEnvelope& envelope) {
  // The request can only have been executed by a version after its base_version.
  return envelope.base_version < map.settings.dropped_receipt_version;
}

bool execute_admin_request(MapEditor& editor, const AdminEnvelope& envelope,
                           const Result<void>& precondition, uint64_t wall_time) {
  const ClusterMap& map = editor.get_map();
  if (map.find_receipt(envelope.token) != nullptr || is_receipt_expired(map, envelope))
    return false;
  Receipt receipt{.id = envelope.token, .version = map.version};
  const VolumeId first_new_volume_id = map.settings.next_volume_id;
  RequestEffect effect = get_request_effect(map, envelope.request);
  const Result<void> result =
      check_admin_role(map, envelope.request.sender_id, get_required_role(envelope.request))
          .and_then([&] { return precondition; })
          .and_then([&] { return check_expected_objects(map, envelope.request.expected_objects); })
          .and_then([&] { return check_request_current(map, envelope); })
          .and_then([&] { return check_request_order(map, envelope, effect); })
          .and_then(
              [&] { return execute_operation(editor, envelope, wall_time, receipt.first_id); });
  if (result) {
    record_request_effect(std::move(effect), receipt);
  } else {
    receipt.error = {result.error().code, result.error().message.substr(0, kMaxReceiptMessageSize)};
  }
  assign_volume_origins(editor, first_new_volume_id, envelope.token);
  purge_excess_volumes(editor, wall_time);
  assign_namespace_ids(editor);
  editor.put_receipt(receipt);
  if (map.receipts->size() > kMaxReceiptCount) drop_oldest_receipt(editor);
  return true;
}

}  // namespace symblock
