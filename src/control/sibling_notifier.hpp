// Announces a map version to the agents whose report an NBD connection waits for
// (frontend/connection_order.hpp). An idle agent otherwise asks for the map once per second.
#pragma once

#include <map>
#include <set>
#include <string>

#include "control/control_context.hpp"

namespace symblock {

// Returns the owners of the sessions that may have to report because of the changes since
// `previous`, except for controllers.
std::set<std::string> list_awaited_agents(const ClusterMap& previous, const ClusterMap& map);

class SiblingNotifier {
 public:
  explicit SiblingNotifier(ControlContext& context) : context_(context) {}

  // An agent sends admin requests at least once per second.
  void handle_admin_request(const Channel& channel);
  void handle_close(const Channel& channel) { peer_names_.erase(channel.get_id()); }
  void announce_map();

 private:
  ControlContext& context_;
  MapPointer announced_map_;
  std::map<ChannelId, std::string> peer_names_;
};

}  // namespace symblock
