// Serves the admin requests that reach a controller.
#pragma once

#include <list>
#include <optional>
#include <vector>

#include "control/audit_log.hpp"
#include "control/audit_reader.hpp"
#include "control/control_context.hpp"
#include "control/fence_tracker.hpp"
#include "control/host_requests.hpp"
#include "control/map_maintainer.hpp"
#include "control/metrics_collector.hpp"
#include "control/seal_expiry.hpp"
#include "control/volume_expiry.hpp"

namespace symblock {

class AdminService {
 public:
  AdminService(ControlContext& context, MapMaintainer& maintainer, MetricsCollector& collector);

  void handle_request(Channel& channel, AdminEnvelope envelope);
  // Drops the channel's requests, which their client sends again.
  void handle_close(const Channel& channel);
  void handle_map(const ClusterMap* previous) { volume_expiry_.handle_map(previous); }
  void handle_tick();
  // Answers the requests that have completed.
  void answer_requests();

 private:
  struct PendingRequest {
    ChannelId channel_id = 0;
    AdminEnvelope envelope;
    uint64_t read_sequence = 0;  // For kFetchMap.
    bool is_proposed = false;    // A proposal has executed it, and may have been committed.
    // For kStopCluster, once every slice is clean: when the wait for the pool's records ends.
    std::optional<Timestamp> record_deadline{};
    MapVersion checked_version = 0;  // The last one in which a snapshot request was in progress.
    std::optional<Result<void>> precondition{std::in_place};  // Unset while it is being checked.
    MapVersion prior_fence_version = 0;    // If not 0, `precondition` waits for its adoption.
    std::shared_ptr<bool> is_announced{};  // For a deletion while a slice is offline.
  };

  Result<void> admit_request(const Identity& peer, AdminRequest& request);
  void refuse_request(Channel& channel, AdminEnvelope envelope, const Error& error);
  void enqueue_change(ChannelId channel_id, const Identity& sender, AdminEnvelope envelope);
  void reply_with_audit_entries(ChannelId channel_id, const AdminEnvelope& envelope);
  AdminReply make_key_reply(const AdminRequest& request, uint64_t id) const;
  void send_reply(ChannelId channel_id, const AdminReply& reply);
  void reply_with_metrics(ChannelId channel_id, uint64_t token, const std::vector<NodeId>& nodes);
  void reply_with_volume_usage(ChannelId channel_id, uint64_t token);
  void reply_with_open_volumes(ChannelId channel_id, const AdminEnvelope& envelope);
  // Returns false if it has refused the request.
  bool start_scrub(ChannelId channel_id, const AdminEnvelope& envelope);
  void check_pool_space(PendingRequest& request);
  void propose_requests();
  std::optional<AdminReply> find_outcome(PendingRequest& request);
  // Returns whether every home has adopted `version`, and otherwise has the next tick ask them.
  bool poll_adoption(MapVersion version);
  bool is_offline_deletion_announced(PendingRequest& request);
  void check_prior_fence(PendingRequest& request);
  void poll_sequence_records();
  void await_unstaged_writes();

  ControlContext& context_;
  MapMaintainer& maintainer_;
  MetricsCollector& collector_;
  AuditLog audit_log_;
  AuditReader audit_reader_{context_.proposer.get_database()};
  HostRequestFilter host_filter_;
  SealExpiry seal_expiry_{context_};
  VolumeExpiry volume_expiry_{context_, collector_};
  std::list<PendingRequest> requests_;
  bool is_proposing_ = false;
  bool needs_proposal_ = false;

  FenceTracker fence_tracker_;
  std::optional<MapVersion> awaited_fenced_version_;  // The oldest.
  bool is_collecting_ = false;
  bool is_polling_records_ = false;
  // A version that has ClusterSettings::may_have_unstaged_writes, or 0.
  MapVersion write_hold_version_ = 0;
  bool is_ending_write_hold_ = false;
};

}  // namespace symblock
