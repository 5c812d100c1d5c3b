// A node that cannot store a new map version has other nodes read it from the database. They store
// it, and then announce it to that node.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/control_context.hpp"

namespace symblock {

class PeerReads final : private MessageHandler {
 public:
  explicit PeerReads(ControlContext& context) : context_(context) {}

  // Asks a few random nodes. This node need not be admitted.
  void send_requests();
  void handle_request(Channel& channel);
  // Announces the map to the nodes whose reads are complete. Call it after each batch of events.
  void answer_requests();

 private:
  bool handle_message(Channel& /*channel*/, const Message& /*message*/) override { return false; }
  void handle_close(Channel& /*channel*/, int /*error*/) override {}
  void handle_map(const ClusterMap* /*previous*/) override {}

  ControlContext& context_;
  std::optional<Messenger> messenger_;            // Connects as a client.
  std::map<std::string, ChannelId> channel_ids_;  // Of messenger_, by endpoint.
  std::map<uint64_t, ChannelId> requester_ids_;   // By the sequence number of the read.
};

}  // namespace symblock
