// Messages between control loops, encoded with base/serialization.hpp.
#pragma once

#include <cstdint>
#include <vector>

#include "admin/admin_messages.hpp"
#include "map/rollback.hpp"
#include "map/slice_report.hpp"
#include "shard/link_latency.hpp"
#include "wire/encoded_message.hpp"

namespace symblock {

// A controller gets requests, but no replies to its heartbeats.
struct CongestionNotice {
  NodeId node = 0;
  uint64_t incarnation = 0;
  uint64_t sequence = 0;
};

struct Heartbeat {
  std::vector<NodeId> suspects;  // The receiver monitors them too, and replies with what it sees.
  int64_t send_nanoseconds = 0;  // The sender's running time.
  bool is_awaited = false;       // A shard of the sender has waited too long for the receiver.
  // The receiver sends these nodes a heartbeat at once, and replies with those that have left one
  // unanswered for min_silence_nanoseconds.
  std::vector<NodeId> late_nodes;
  int64_t min_silence_nanoseconds = 0;
  std::vector<CongestionNotice> congestion_notices;  // The recent ones of all nodes.
};

struct HeartbeatReply {
  // How long the sender's slowest shard has made no progress.
  uint32_t stall_microseconds = 0;
  // Of the suspects. One that the sender has not monitored for long enough is in neither list.
  std::vector<NodeId> failed_nodes;
  std::vector<NodeId> responsive_nodes;
  int64_t send_nanoseconds = 0;  // Of the heartbeat.
  uint32_t late_link_count = 0;  // The machines to which the sender's links were recently late.
  // Those of the suspects and the sender that have run out of a local resource.
  std::vector<NodeId> exhausted_nodes;
  SequenceRecord sequence_record;
  std::vector<NodeId> silent_nodes;  // Of the late nodes.
};

// A node's own work, in a unit that depends on its role.
struct WorkSummary {
  uint64_t amount = 0;
  uint64_t nanoseconds = 0;

  WorkSummary& operator+=(const WorkSummary& other) {
    amount += other.amount;
    nanoseconds += other.nanoseconds;
    return *this;
  }
  [[nodiscard]] double get_rate() const {
    return nanoseconds == 0 ? 0 : static_cast<double>(amount) / static_cast<double>(nanoseconds);
  }
};

// To the planner, which finds the slow nodes. It covers the time since the sender's last one.
struct LatencyReport {
  LinkLatencies latencies;
  WorkSummary work;
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  uint64_t host_operation_count = 0;
  uint64_t loss_count = 0;  // Of datagram requests to the sender, and of their replies.
  WorkSummary received_bytes;
  WorkSummary read_bytes;          // Only of a controller.
  WorkSummary paused_nanoseconds;  // In which the sender's control loop did not run.
  uint64_t datagram_request_count = 0;
  WorkSummary busy_nanoseconds;      // The CPU time of all shards, without idle polling.
  WorkSummary max_busy_nanoseconds;  // That of the busiest shard.
};

struct MetricsRequest {
  uint64_t round_id = 0;
  std::optional<LoadQuery> load_query;  // Only from the planner.
  bool is_proposer_stalled = false;
  bool needs_volume_usage = false;
  uint32_t max_open_volume_count = 0;  // The size of the page that follows last_open_volume.
  OpenVolumeKey last_open_volume;
  bool needs_revoked_writes = false;
  int64_t common_peak_latency_nanoseconds = 0;  // See ControlContext::common_peak_latency.
  // If not 0, the reply has no metrics, and is sent once the node has stored this map version.
  MapVersion saved_version = 0;
};

// The round_id of a reply that a flooded controller sends to the planner without a request.
inline constexpr uint64_t kFloodRoundId = 0;

struct MetricsReply {
  uint64_t round_id = 0;
  NodeMetrics metrics;
};

// Forwarded to the controller that expires sessions.
struct SessionRenewal {
  std::vector<SessionId> ids;
};

// Forwarded to the planner, which commits them.
struct SliceReports {
  std::vector<SliceReport> reports;
};

// Forwarded to the planner, which maintains the dirty marks and the sole writers.
struct WrittenVolumes {
  std::vector<VolumeId> ids{};
  std::map<VolumeId, SessionId> sole_writers{};  // See SoleWriterRequests.
};

}  // namespace symblock
