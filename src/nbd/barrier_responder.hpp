// Tells other servers when this one has finished the writes that it had received when they asked.
#pragma once

#include <map>
#include <memory>
#include <utility>

#include "nbd/session_context.hpp"
#include "nbd/write_order.hpp"

namespace symblock::nbd {

class BarrierResponder {
 public:
  BarrierResponder(const SessionContext& context, WriteOrder::Registry& write_orders)
      : context_(context), write_orders_(write_orders) {}

  void handle_request(const BarrierMessage& request);

 private:
  struct PendingRequest {
    BarrierMessage request;
    AwaitedBarrier barrier;
  };

  [[nodiscard]] bool can_write(const BarrierMessage& request) const;
  void send_reply(BarrierMessage request, BarrierState state) const;
  // Returns whether the barrier has finished.
  [[nodiscard]] bool reply_if_finished(const PendingRequest& pending) const;

  const SessionContext& context_;
  WriteOrder::Registry& write_orders_;
  std::map<std::pair<SessionId, AttachmentId>, PendingRequest> requests_;
  std::unique_ptr<Registration> timer_;
};

}  // namespace symblock::nbd
