// Passes barrier messages between the sessions of NBD servers.
#pragma once

#include <map>

#include "admin/barrier_message.hpp"
#include "control/control_context.hpp"

namespace symblock {

class BarrierRelay {
 public:
  explicit BarrierRelay(ControlContext& context) : context_(context) {}

  void handle_message(const Channel& channel, BarrierMessage message);
  void handle_close(const Channel& channel);

 private:
  void deliver_message(BarrierMessage message);

  ControlContext& context_;
  std::map<SessionId, ChannelId> routes_;
};

}  // namespace symblock
