// Tells other servers when this one has finished the writes that their connections wait for.
#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "frontend/session_context.hpp"
#include "frontend/write_order.hpp"

namespace symblock {

class BarrierResponder {
 public:
  BarrierResponder(const SessionContext& context, WriteOrder::Registry& write_orders)
      : context_(context), write_orders_(write_orders) {}

  void handle_request(const BarrierMessage& request);

 private:
  struct PendingRequest {
    BarrierMessage request;
    std::optional<BarrierListener> listener;
  };
  // The source, the attachment and the sequence.
  using RequestKey = std::tuple<SessionId, AttachmentId, uint64_t>;

  [[nodiscard]] bool can_write(const BarrierMessage& request) const;
  void send_reply(BarrierMessage request, BarrierState state) const;

  const SessionContext& context_;
  WriteOrder::Registry& write_orders_;
  std::map<RequestKey, PendingRequest> requests_;
};

}  // namespace symblock
