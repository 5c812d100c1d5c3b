// Tells ConnectionOrder when a connection has finished the writes that its machine had received
// before a newer sibling opened.
//
// A wait that depends on the client ends after FrontEndOptions::sibling_client_timeout without
// progress. Those writes are then *overtaken*: the connection is closed if any write is challenged
// before they finish.
#pragma once

#include <deque>
#include <memory>

#include "frontend/connection_order.hpp"
#include "nbd/request.hpp"

namespace symblock::nbd {

class WriteBarriers {
 public:
  // Positions count the bytes of input since the end of the handshake.
  struct InputState {
    uint64_t command_position = 0;  // Every command before it has been started.
    uint64_t input_position = 0;    // The input before it has been consumed.
    bool is_closed = false;
    bool has_ended = false;  // No further command will start.
    bool needs_input = false;
    bool is_write_held = false;  // The next command waits for older siblings.
    bool is_probing = false;
    bool is_probe_late = false;  // Challenged writes wait for the client.
  };

  class Source {
   public:
    virtual ~Source() = default;
    // Returns the position at which the input that the machine has received ends.
    virtual uint64_t measure_input_end() = 0;
    [[nodiscard]] virtual InputState get_input_state() const = 0;
    virtual void close_overtaken_connection() = 0;
    // As in AttachedVolume.
    virtual void handle_supersession() = 0;
  };

  // `requests` are the connection's unfinished ones, in the order of their input.
  WriteBarriers(const SessionContext& context, ConnectionOrder::Member& member,
                const RequestList& requests, Source& source);

  [[nodiscard]] bool has_overtaken_writes() const;

 private:
  struct Barrier {
    MapVersion version = 0;
    uint64_t end_position = 0;
    uint64_t progress_position = 0;  // The input_position at which stall_time was last 0.
    Duration stall_time{};
    Duration total_stall_time{};
  };
  enum class Wait : uint8_t { kNone, kServer, kStall };

  void add_barrier(MapVersion version);
  void advance_barriers();
  [[nodiscard]] Wait classify_wait(const Barrier& barrier, const InputState& state) const;

  const SessionContext& context_;
  ConnectionOrder::Member& member_;
  const RequestList& requests_;
  Source& source_;
  std::deque<Barrier> barriers_;
  uint64_t overtaken_position_ = 0;
  Timestamp check_time_{};
  std::unique_ptr<Registration> timer_;  // Set while there are barriers.
};

}  // namespace symblock::nbd
