// Checks that no node of a release before kFirstClusterVersion runs, before this process converts a
// file or the map.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "wire/messenger.hpp"

namespace symblock {

class ReleaseProbe final : private MessageHandler {
 public:
  // Connects to every node of `map` but the one named `node_name`.
  ReleaseProbe(Reactor& reactor, MapPointer map, const std::string& node_name,
               const Credential& credential);

  // Returns nothing while a node may still answer.
  [[nodiscard]] std::optional<Result<void>> get_result();

 private:
  bool handle_message(Channel& /*channel*/, const Message& /*message*/) override { return true; }
  void handle_close(Channel& channel, int error) override;
  void handle_map(const ClusterMap* /*previous*/) override {}

  MapPointer map_;
  std::map<ChannelId, const Node*> pending_nodes_;
  Result<void> refusal_;
  const Node* silent_node_ = nullptr;
  MapStore store_;
  Messenger messenger_;
};

}  // namespace symblock
