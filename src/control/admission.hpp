// Gets this process into the map, and back in after an eviction.
#pragma once

#include <optional>
#include <vector>

#include "control/control_context.hpp"
#include "control/release_probe.hpp"
#include "control/sequence_recorder.hpp"

namespace symblock {

// Fails if `node` has the storage ID of another node, whose copies it would discard.
Result<void> check_storage_owner(const ClusterMap& map, const Node& node);

// Tests connections to other nodes as a host, which needs no admission.
class PeerProbe final : private MessageHandler {
 public:
  enum class Outcome : uint8_t { kPending, kAccepted, kRefused, kUnreachable };

  explicit PeerProbe(ControlContext& context);

  // Starts a probe unless one is in progress, and returns the best outcome among `nodes`.
  Outcome poll_nodes(std::span<const NodeId> nodes);
  // Fetches newer map versions from other nodes. Returns true once that is complete or timed out.
  bool poll_peer_maps();

 private:
  bool handle_message(Channel& /*channel*/, const Message& /*message*/) override { return false; }
  void handle_close(Channel& channel, int error) override;
  void handle_map(const ClusterMap* /*previous*/) override {}
  void open_channels(std::span<const NodeId> nodes);
  void close_channels();

  ControlContext& context_;
  Messenger messenger_;
  std::vector<ChannelId> channel_ids_;
  Timestamp start_time_{};
  bool is_refused_ = false;
};

class Admission {
 public:
  Admission(ControlContext& context, const SequenceRecorder& recorder);

  // Returns an error if the process must stop.
  Result<void> update_state();

 private:
  Result<void> request_first_admission(const ClusterMap& map);
  bool is_map_foreign_to_cache(const ClusterMap& map);
  // Returns whether this process may now replace `entry`, which is up at another endpoint.
  Result<bool> probe_predecessor(const ClusterMap& map, const Node& entry);
  void request_readmission(const ClusterMap& map, const Node& entry);
  bool can_reach_peers(const ClusterMap& map, const Node& entry);
  void record_machine_id(const ClusterMap& map);
  void propose_admission();

  ControlContext& context_;
  const SequenceRecorder& recorder_;
  PeerProbe probe_;
  std::optional<ReleaseProbe> release_probe_;
  bool is_proposing_ = false;
  bool was_admitted_ = false;
  bool has_logged_foreign_map_ = false;
  bool is_probing_other_nodes_ = false;  // Because the predecessor is unreachable.
  bool has_checked_releases_ = false;
  bool has_fetched_peer_maps_ = false;
  Timestamp admission_time_{};
  std::optional<Timestamp> eviction_time_;
  Duration readmission_delay_{};
  uint32_t relapse_count_ = 0;  // Consecutive evictions that closely followed a readmission.
};

}  // namespace symblock
