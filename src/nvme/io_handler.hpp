// What a target needs for one association's I/O queues, and for its fence.
#pragma once

#include <functional>

#include "nvme/queue.hpp"
#include "nvme/subsystem.hpp"

namespace symblock::nvme {

// The association is one writer of hold and confirm (docs/protocol.md, "NVMe associations").
class IoHandler {
 public:
  // Neither runs after `end`.
  struct Callbacks {
    std::function<void()> request_probe;  // needs_probe has become true.
    std::function<void()> close_association;
  };

  virtual ~IoHandler() = default;
  // As in Queue::Handler. Each queue stays valid until `end`.
  virtual void handle_command(Queue& queue, const Command& command, ByteSpan data) = 0;
  virtual tl::expected<void, FatalError> handle_host_data(Queue& queue, const Pdu& pdu) = 0;
  virtual void handle_drain() = 0;
  virtual void update_view(const HostView& view) = 0;

  [[nodiscard]] virtual bool needs_probe() const = 0;
  // Whether a write waits for a probe.
  [[nodiscard]] virtual bool has_challenges() const = 0;
  // Call it just before each completion of the host's Asynchronous Event Request.
  virtual void start_probe() = 0;
  // Call it when the host's next such request arrives.
  virtual void confirm_probe() = 0;

  // The last call. No unfinished command gets a response.
  virtual void end() = 0;
};

}  // namespace symblock::nvme
