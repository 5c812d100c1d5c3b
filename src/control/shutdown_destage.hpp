// The destage that a node needs before it exits without a handover. It takes no map change: the
// node's own homes, or for a pool node those of every controller, store shutdown markers.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "control/control_context.hpp"

namespace symblock {

// From an exiting node to each node of the other role. To a pool node it is only a ping.
struct DestageRequest {
  uint64_t incarnation = 0;  // Of the sender.
};

struct DestageReply {
  uint64_t destaged_bytes = 0;
  // If not 0, each of the sender's homes in this map version has a valid marker.
  MapVersion complete_version = 0;
};

class ShutdownDestage {
 public:
  explicit ShutdownDestage(ControlContext& context) : context_(context) {}

  // Requests the destage for this node's exit. Returns true if it is complete, or cannot complete.
  bool advance_destage();

  void handle_request(Channel& channel, const DestageRequest& request);
  void handle_reply(NodeId peer, const DestageReply& reply);
  void handle_close(NodeId peer, int error);
  // Drops the requests that have ended, and tells the shards whether any is left.
  void update_requests();

 private:
  struct PeerState {
    DestageReply reply;
    bool has_exited = false;
  };

  [[nodiscard]] DestageReply make_reply() const;
  void send_requests(const std::vector<const Node*>& peers);

  ControlContext& context_;
  std::map<NodeId, uint64_t> requester_incarnations_;  // Of pool nodes.
  uint32_t request_count_ = 0;
  uint32_t request_number_ = 0;        // As in ShardMetrics.
  bool is_request_confirmed_ = false;  // A pool node was told that every home has a marker.

  // Of this node's own exit.
  std::map<NodeId, PeerState> peers_;
  std::optional<Timestamp> progress_time_;
  uint64_t destaged_bytes_ = 0;
  Timestamp next_request_time_{};
  bool is_failure_logged_ = false;
};

}  // namespace symblock
