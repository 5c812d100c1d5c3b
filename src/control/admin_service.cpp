#include "control/admin_service.hpp"

#include <algorithm>
#include <cerrno>
#include <set>

#include "admin/admin_operations.hpp"
#include "base/test_hooks.hpp"
#include "control/admin_transition.hpp"
#include "control/node_selection.hpp"
#include "control/snapshot_outcome.hpp"
#include "map/administrators.hpp"
#include "map/cluster_version.hpp"
#include "map/cut_transitions.hpp"
#include "map/data_loss.hpp"
#include "map/map_health.hpp"

namespace symblock {
namespace {

// A query must be answered within AdminClientOptions::attempt_timeout, even if a node is silent.
constexpr Duration kMaxQueryWait = std::chrono::milliseconds(800);
// A silent pool node counts as not full.
constexpr Duration kMaxPoolCheckWait = std::chrono::milliseconds(200);

// An evicted pool node reports whether its disk is the reason.
std::vector<NodeId> list_reporting_nodes(const ClusterMap& map) {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : *map.nodes) {
    if (node.is_up || node.role == NodeRole::kPool) ids.push_back(id);
  }
  return ids;
}

// A repetition of the grant finds the same revocation, and so waits too.
bool has_ended_snapshot_access(const ClusterMap& map, const AdminRequest& grant_request) {
  const Host* host = map.find_host(grant_request.host_name);
  return host != nullptr && std::ranges::any_of(grant_request.names, [&](const std::string& name) {
           const Volume* volume = map.find_volume(name);
           const Grant* grant = volume == nullptr ? nullptr : host->find_grant(volume->id);
           return grant != nullptr && !grant->allows_snapshots &&
                  std::ranges::any_of(volume->revocations, [&](const Revocation& revocation) {
                    return revocation.host_id == host->id &&
                           revocation.version >= grant->since_version;
                  });
         });
}

// Whether the reply to `request`, which `map` includes, waits until every home has adopted it.
bool needs_adoption(const ClusterMap& map, const AdminRequest& request) {
  const Fencing fencing = get_operation_traits(request.operation).fencing;
  return fencing == Fencing::kAdopted || fencing == Fencing::kEnclosed ||
         (request.operation == AdminOperation::kGrantVolumes &&
          has_ended_snapshot_access(map, request));
}

// Returns nothing while a volume that has become write-through may still be dirty.
std::optional<AdminReply> find_policy_outcome(const ClusterMap& map, const AdminRequest& request) {
  bool is_destaging = false;
  std::string_view damaged_name;
  for (const std::string& name : request.names) {
    const Volume* volume = map.find_volume(name);
    if (volume == nullptr || volume->policy != request.policy) {
      return AdminReply{
          .error = make_error(ECANCELED, "another command has changed volume {:?} meanwhile", name)
                       .value()};
    }
    if (volume->policy != WritePolicy::kWriteThrough) continue;
    if (volume->mark == DirtyMark::kClear) {
      if (volume->has_unreported_damage) damaged_name = name;
      continue;
    }
    if (has_unaccepted_loss(map, *volume)) {
      return AdminReply{.error = make_error(EIO,
                                            "the policy is set, but volume {:?} has lost earlier "
                                            "writes; see 'symblock recover'",
                                            name)
                                     .value()};
    }
    is_destaging = true;
  }
  if (is_destaging) return std::nullopt;
  if (damaged_name.empty()) return AdminReply{};
  return AdminReply{
      .error =
          make_error(
              EIO,
              "the policy is set, but an earlier write to volume {:?} was damaged in every cache",
              damaged_name)
              .value()};
}

}  // namespace

AdminService::AdminService(ControlContext& context, MapMaintainer& maintainer,
                           MetricsCollector& collector)
    : context_(context), maintainer_(maintainer), collector_(collector) {}

void AdminService::handle_request(Channel& channel, AdminEnvelope envelope) {
  const ChannelId channel_id = channel.get_id();
  if (const auto admitted = admit_request(channel.get_peer(), envelope.request); !admitted) {
    send_reply(channel_id, {.token = envelope.token, .error = admitted.error()});
    return;
  }
  envelope.request.sender_id = channel.get_peer().get_administrator_id();
  if (const auto allowed = check_admin_role(*context_.get_map(), envelope.request.sender_id,
                                            get_required_role(envelope.request));
      !allowed) {
    return refuse_request(channel, std::move(envelope), allowed.error());
  }
  const bool is_map_confirmed = context_.proposer.get_database_error().empty();
  switch (envelope.request.operation) {
    case AdminOperation::kGetMetrics:
      reply_with_metrics(channel_id, envelope.token, list_reporting_nodes(*context_.get_map()));
      break;
    case AdminOperation::kGetVolumeUsage:
      reply_with_volume_usage(channel_id, envelope.token);
      break;
    case AdminOperation::kListOpenVolumes:
      reply_with_open_volumes(channel_id, envelope);
      break;
    case AdminOperation::kReadAuditLog:
      reply_with_audit_entries(channel_id, envelope);
      break;
    case AdminOperation::kScrubPool:
      if (start_scrub(channel_id, envelope)) {
        enqueue_change(0, channel.get_peer(), std::move(envelope));
      }
      break;
    case AdminOperation::kRenewSessions:
      maintainer_.renew_sessions(std::move(envelope.request.ids));
      send_reply(channel_id, {.token = envelope.token, .is_map_confirmed = is_map_confirmed});
      break;
    case AdminOperation::kReportOpenVolumes:
      context_.open_volumes.record_report(channel_id, *context_.get_map(), channel.get_peer(),
                                          envelope.request, context_.get_running_time());
      send_reply(channel_id, {.token = envelope.token, .is_map_confirmed = is_map_confirmed});
      break;
    case AdminOperation::kFetchMap:
      requests_.push_back({channel_id, std::move(envelope), context_.proposer.request_read()});
      break;
    default:
      enqueue_change(channel_id, channel.get_peer(), std::move(envelope));
  }
}

// With a `channel_id` of 0, the request gets no reply.
void AdminService::enqueue_change(ChannelId channel_id, const Identity& sender,
                                  AdminEnvelope envelope) {
  audit_log_.record_request(*context_.get_map(), sender, envelope);
  requests_.push_back({channel_id, std::move(envelope)});
  const AdminRequest& request = requests_.back().envelope.request;
  // The map may already list this process's successor, and so not show what this one can encode.
  if (request.operation == AdminOperation::kUpgradeCluster &&
      is_rule_enabled("control.check_proposer_version")) {
    requests_.back().precondition = check_node_version(context_.node, request.count);
  }
  if (request.operation == AdminOperation::kCreateSnapshots &&
      is_rule_enabled("control.refuse_snapshot_in_full_pool")) {
    return check_pool_space(requests_.back());
  }
  if (get_operation_traits(request.operation).fencing == Fencing::kEnclosed &&
      check_admin_role(*context_.get_map(), request.sender_id, get_required_role(request)) &&
      is_rule_enabled("control.fence_before_opening")) {
    requests_.back().precondition.reset();
    requests_.back().prior_fence_version = context_.get_map()->version;
    return;
  }
  needs_proposal_ = true;
  propose_requests();
}

// execute_admin_request repeats the check of the role, and its refusal gets an audit entry. That
// costs a map version, so refusals beyond a rate are only counted. A request that has a receipt is
// not enqueued, because its sender may have copied the token from the map.
void AdminService::refuse_request(Channel& channel, AdminEnvelope envelope, const Error& error) {
  const ClusterMap& map = *context_.get_map();
  if (map.find_receipt(envelope.token) == nullptr && !is_receipt_expired(map, envelope) &&
      audit_log_.admit_refusal(envelope.request.sender_id, context_.reactor.get_time())) {
    return enqueue_change(channel.get_id(), channel.get_peer(), std::move(envelope));
  }
  send_reply(channel.get_id(), {.token = envelope.token, .error = error});
}

void AdminService::reply_with_audit_entries(ChannelId channel_id, const AdminEnvelope& envelope) {
  const auto send_entries = [this, channel_id,
                             token = envelope.token](Result<std::vector<AuditEntry>> entries) {
    if (!entries) return send_reply(channel_id, {.token = token, .error = entries.error()});
    send_reply(channel_id, {.token = token, .audit_entries = *std::move(entries)});
  };
  audit_reader_.read_entries(envelope.request.ids, send_entries);
}

// Tokens of receipts are public, so only the creator gets the key, whoever repeats its request.
AdminReply AdminService::make_key_reply(const AdminRequest& request, uint64_t id) const {
  const Administrator* created = find_administrator(*context_.get_map(), request.name);
  if (created == nullptr || created->id != id || created->creator_id != request.sender_id) {
    return {.error =
                make_error(ECANCELED, "administrator {:?} has been deleted meanwhile", request.name)
                    .value()};
  }
  const Credential& node = context_.options.credential;
  const Credential creator =
      request.sender_id == 0 ? node : derive_administrator_credential(node, request.sender_id);
  const Secret key = derive_administrator_credential(node, created->id).key;
  return {.first_id = id, .masked_key = mask_administrator_key(key, created->id, creator.key)};
}

// In a full pool, a new snapshot would make its volumes' overwrites fail at once.
void AdminService::check_pool_space(PendingRequest& request) {
  request.precondition.reset();
  const auto set_precondition =
      [this, token = request.envelope.token](const std::vector<NodeMetrics>& metrics) {
        Result<void> precondition;
        if (std::ranges::any_of(
                metrics, [](const auto& node) { return node.total.pool_full_shard_count != 0; })) {
          precondition = make_error(ENOSPC,
                                    "the pool is full, so overwrites would fail after a "
                                    "snapshot; see 'symblock status'");
        }
        for (PendingRequest& pending : requests_) {
          if (pending.envelope.token == token) pending.precondition = precondition;
        }
        needs_proposal_ = true;
        propose_requests();
      };
  collector_.collect_metrics(list_up_node_ids(*context_.get_map(), NodeRole::kPool),
                             set_precondition, {}, kMaxPoolCheckWait);
}

Result<void> AdminService::admit_request(const Identity& peer, AdminRequest& request) {
  const ClusterMap& map = *context_.get_map();
  if (peer.host_id != 0) {
    const size_t pending_count = std::ranges::count_if(requests_, [&](const auto& pending) {
      return pending.envelope.request.host_name == peer.name;
    });
    auto result =
        host_filter_.admit_request(map, peer, pending_count, context_.reactor.get_time(), request);
    if (!result) return result;
  }
  if (request.operation != AdminOperation::kOpenSessions) return {};
  // The transition checks this too, but a fenced host's retries must not cost map versions.
  return get_unfenced_host_id(map, request.host_name).map([](HostId) {});
}

void AdminService::handle_close(const Channel& channel) {
  context_.open_volumes.handle_close(channel.get_id());
  std::erase_if(requests_, [&](const PendingRequest& request) {
    return request.channel_id == channel.get_id();
  });
}

void AdminService::send_reply(ChannelId channel_id, const AdminReply& reply) {
  Channel* channel = context_.messenger.find_channel(channel_id);
  if (channel == nullptr) return;
  ByteVector bytes = encode_value(reply);
  if (bytes.size() > kMaxFrameBodySize) {
    const auto error = make_error(EMSGSIZE, "the reply has {} bytes, and the limit is {}",
                                  bytes.size(), kMaxFrameBodySize);
    bytes = encode_value(AdminReply{.token = reply.token, .error = error.value()});
  }
  store_bytes(channel->append_frame(MessageType::kAdminReply, bytes.size()), bytes);
}

void AdminService::reply_with_metrics(ChannelId channel_id, uint64_t token,
                                      const std::vector<NodeId>& nodes) {
  collector_.collect_metrics(
      nodes,
      [=, this](std::vector<NodeMetrics> metrics) {
        send_reply(channel_id, {.token = token, .metrics = std::move(metrics)});
      },
      {}, kMaxQueryWait);
}

void AdminService::reply_with_volume_usage(ChannelId channel_id, uint64_t token) {
  const auto send_sums = [=, this](std::vector<NodeMetrics> metrics) {
    AdminReply reply{.token = token, .metrics = std::move(metrics)};
    for (NodeMetrics& node : reply.metrics) {
      for (const auto& [id, count] : std::exchange(node.stored_block_counts, {})) {
        reply.stored_block_counts[id] += count;
      }
    }
    send_reply(channel_id, reply);
  };
  collector_.collect_metrics(list_up_node_ids(*context_.get_map()), send_sums,
                             {.needs_volume_usage = true}, kMaxQueryWait);
}

void AdminService::reply_with_open_volumes(ChannelId channel_id, const AdminEnvelope& envelope) {
  const auto send_page = [this, channel_id, token = envelope.token](OpenVolumePage page) {
    AdminReply reply{.token = token, .open_volumes = std::move(page)};
    // An isolated controller would stay incomplete for as long as the command polls it.
    if (!reply.open_volumes.has_all_reports) {
      reply.is_map_confirmed = context_.proposer.get_database_error().empty();
    }
    send_reply(channel_id, reply);
  };
  collector_.collect_open_volumes(envelope.request.last_open_volume, kMaxQueryWait, send_page);
}

bool AdminService::start_scrub(ChannelId channel_id, const AdminEnvelope& envelope) {
  const std::string& name = envelope.request.name;
  const ClusterMap& map = *context_.get_map();
  std::vector<NodeId> nodes = list_up_node_ids(map, NodeRole::kPool);
  if (!name.empty())
    std::erase_if(nodes, [&](NodeId id) { return map.find_node(id)->name != name; });
  if (nodes.empty() && !name.empty()) {
    const auto error = make_error(ENOENT, "{:?} is not a pool node that is up", name);
    send_reply(channel_id, {.token = envelope.token, .error = error.value()});
    return false;
  }
  // The metrics come first, so that the caller sees the counters as they were before the scrub.
  reply_with_metrics(channel_id, envelope.token, nodes);
  for (const NodeId node : nodes) {
    context_.get_channel(node).append_frame(MessageType::kScrubRequest, 0);
  }
  return true;
}

// One transition executes all requests, so none is queued for a client that has disconnected.
void AdminService::propose_requests() {
  if (is_proposing_ || !needs_proposal_) return;
  is_proposing_ = true;
  const auto transition = [this](MapEditor& editor) -> Result<void> {
    needs_proposal_ = false;
    bool has_executed = false;
    // A pinned name consists of the volume and the version, so a version pins each volume once.
    std::set<std::vector<uint64_t>> pinned_volume_ids;
    for (PendingRequest& request : requests_) {
      const AdminRequest& change = request.envelope.request;
      const bool is_pin = change.operation == AdminOperation::kPinVolume;
      if (is_pin && pinned_volume_ids.contains(change.ids)) {
        needs_proposal_ = true;
        continue;
      }
      if (request.read_sequence != 0 || !request.precondition ||
          !execute_admin_request(editor, request.envelope, *request.precondition,
                                 context_.reactor.get_wall_time()))
        continue;
      audit_log_.add_entry(editor, request.envelope, context_.reactor.get_wall_time());
      if (is_pin) pinned_volume_ids.insert(change.ids);
      request.is_proposed = true;
      has_executed = true;
    }
    if (!has_executed) return make_error(EALREADY, "no admin request is waiting");
    if (editor.get_map().snapshots != editor.get_predecessor().snapshots &&
        context_.cut_limiter.allows_cut(context_.get_running_time())) {
      begin_cut(editor);
    }
    return {};
  };
  context_.proposer.propose(transition, Urgency::kImmediate, [this](const Result<void>&) {
    is_proposing_ = false;
    propose_requests();
  });
}

void AdminService::answer_requests() {
  audit_log_.log_outcomes(*context_.get_map());
  fence_tracker_.handle_map(context_.get_map());
  awaited_fenced_version_.reset();
  std::erase_if(requests_, [&](PendingRequest& request) {
    std::optional<AdminReply> reply = find_outcome(request);
    if (!reply) return false;
    reply->token = request.envelope.token;
    if (reply->error.code == 0 && is_command(request.envelope.request) &&
        context_.hooks.try_save_map) {
      // The change must survive the loss of etcd together with this node
      // (journal/lost-map-versions.md).
      collector_.await_saved_map(
          std::bind_front(&AdminService::send_reply, this, request.channel_id, *std::move(reply)));
    } else {
      send_reply(request.channel_id, *reply);
    }
    return true;
  });
}

std::optional<AdminReply> AdminService::find_outcome(PendingRequest& request) {
  const ClusterMap& map = *context_.get_map();
  if (request.read_sequence != 0) {
    if (!context_.proposer.is_read_complete(request.read_sequence)) return std::nullopt;
    // The reply carries the adopted version, which must include what the read returned.
    if (map.version < context_.store.get_map()->version) return std::nullopt;
    return AdminReply{};
  }
  const Receipt* receipt = map.find_receipt(request.envelope.token);
  if (receipt == nullptr) {
    check_prior_fence(request);
    if (!is_receipt_expired(map, request.envelope)) return std::nullopt;
    record_probe("control.receipt_expired");
    return AdminReply{.error = {ESTALE, "the outcome of the request is no longer known"},
                      .is_base_version_expired = !request.is_proposed};
  }
  const AdminOperation operation = request.envelope.request.operation;
  // An earlier deletion may have timed out while it waited for the administrator's writes.
  const bool may_repeat_deletion =
      operation == AdminOperation::kDeleteAdministrator && receipt->error.code == ENOENT;
  if (needs_fencing(request.envelope.request) &&
      (receipt->error.code == 0 || may_repeat_deletion) &&
      !fence_tracker_.has_taken_effect(request.envelope.request, receipt->version) &&
      is_rule_enabled("control.close_barrier")) {
    awaited_fenced_version_ =
        std::min(awaited_fenced_version_.value_or(map.version), receipt->version);
    return std::nullopt;
  }
  if (receipt->error.code == 0 && needs_adoption(map, request.envelope.request) &&
      is_rule_enabled("control.fence_old_handles") && !poll_adoption(receipt->version) &&
      !is_offline_deletion_announced(request)) {
    return std::nullopt;
  }
  if (operation == AdminOperation::kCreateAdministrator && receipt->error.code == 0) {
    return make_key_reply(request.envelope.request, receipt->first_id);
  }
  if (operation == AdminOperation::kSetVolumePolicy && receipt->error.code == 0) {
    return find_policy_outcome(map, request.envelope.request);
  }
  if ((operation == AdminOperation::kCreateSnapshots ||
       operation == AdminOperation::kFlushSnapshots ||
       operation == AdminOperation::kBeginRollback ||
       operation == AdminOperation::kBeginReplication ||
       operation == AdminOperation::kSnapshotReplicas) &&
      receipt->error.code == 0 && !request.envelope.request.returns_at_commit) {
    if (std::exchange(request.checked_version, map.version) == map.version) return std::nullopt;
    return find_snapshot_outcome(map, request.envelope.request, *receipt);
  }
  if (operation == AdminOperation::kStopCluster && receipt->error.code == 0) {
    if (!map.settings.is_stopping) {
      return AdminReply{.error = {ECANCELED, "the cluster was resumed before it had stopped"}};
    }
    if (std::ranges::any_of(map.get_slices(), &Slice::may_be_dirty)) return std::nullopt;
    const Timestamp now = context_.get_running_time();
    request.record_deadline = request.record_deadline.value_or(now + kMaxQueryWait);
    if (now < *request.record_deadline) return std::nullopt;
  }
  return AdminReply{.error = receipt->error, .first_id = receipt->first_id};
}

bool AdminService::poll_adoption(MapVersion version) {
  if (fence_tracker_.is_adopted(version)) return true;
  awaited_fenced_version_ = std::min(awaited_fenced_version_.value_or(version), version);
  return false;
}

// A deletion does not wait for an offline slice, because it may be what frees a full pool, and an
// undeletion waits instead. A full pool shard refuses writes until it knows that it can purge a
// volume. A node adopts the sender's map version before it answers a query.
bool AdminService::is_offline_deletion_announced(PendingRequest& request) {
  const ClusterMap& map = *context_.get_map();
  if (get_operation_traits(request.envelope.request.operation).fencing != Fencing::kAdopted ||
      summarize_health(map).without_home_count == 0 ||
      !is_rule_enabled("control.delete_beside_offline_slice")) {
    return false;
  }
  if (request.is_announced == nullptr) {
    request.is_announced = std::make_shared<bool>(false);
    collector_.collect_metrics(
        list_up_node_ids(map),
        [is_announced = request.is_announced](const auto&) { *is_announced = true; }, {},
        kMaxQueryWait);
  }
  return *request.is_announced;
}

void AdminService::check_prior_fence(PendingRequest& request) {
  if (request.prior_fence_version == 0 || !poll_adoption(request.prior_fence_version)) return;
  request.prior_fence_version = 0;
  request.precondition.emplace();
  needs_proposal_ = true;
  propose_requests();
}

// A pool node without an exact record may have to wait for the others after a power failure.
void AdminService::poll_sequence_records() {
  if (is_polling_records_ || std::ranges::none_of(requests_, [](const PendingRequest& request) {
        return request.record_deadline.has_value();
      })) {
    return;
  }
  is_polling_records_ = true;
  const auto end_wait_if_recorded = [this](const std::vector<NodeMetrics>& metrics) {
    is_polling_records_ = false;
    if (std::ranges::any_of(metrics, &NodeMetrics::has_unrecorded_writes)) return;
    for (PendingRequest& request : requests_) {
      if (request.record_deadline) request.record_deadline = context_.get_running_time();
    }
  };
  collector_.collect_metrics(list_up_node_ids(*context_.get_map(), NodeRole::kPool),
                             end_wait_if_recorded, {}, kMaxQueryWait);
}

// While the flag is set, every unfinished write counts as forbidden, so a fence covers them all.
void AdminService::await_unstaged_writes() {
  const MapPointer map = context_.get_map();
  if (map == nullptr || !map->settings.may_have_unstaged_writes || is_ending_write_hold_ ||
      context_.node.role != NodeRole::kController || context_.get_admitted_id(*map) == 0 ||
      context_.can_rely_on_planner()) {
    return;
  }
  if (write_hold_version_ == 0) write_hold_version_ = map->version;
  if (!fence_tracker_.has_taken_effect({}, write_hold_version_)) {
    awaited_fenced_version_ =
        std::min(awaited_fenced_version_.value_or(map->version), write_hold_version_);
    return;
  }
  is_ending_write_hold_ = true;
  const auto transition = [](MapEditor& editor) {
    editor.edit_settings().may_have_unstaged_writes = false;
    return Result<void>();
  };
  context_.proposer.propose(transition, Urgency::kBatched,
                            [this](const Result<void>&) { is_ending_write_hold_ = false; });
}

void AdminService::handle_tick() {
  poll_sequence_records();
  await_unstaged_writes();
  context_.open_volumes.erase_expired_reports(context_.get_running_time());
  seal_expiry_.handle_tick();
  volume_expiry_.handle_tick();
  if (is_collecting_ || !awaited_fenced_version_) return;
  is_collecting_ = true;
  const auto add_reports =
      [this, version = *awaited_fenced_version_](const std::vector<NodeMetrics>& metrics) {
        is_collecting_ = false;
        fence_tracker_.add_reports(*context_.get_map(), metrics, version);
      };
  collector_.collect_metrics(list_up_node_ids(*context_.get_map(), NodeRole::kController),
                             add_reports, {.needs_revoked_writes = true});
}

}  // namespace symblock
