// One NBD client's socket, from the greeting until its last request has finished.
#pragma once

#include <boost/intrusive/list.hpp>

#include <memory>
#include <optional>

#include "frontend/attached_volume.hpp"
#include "io/byte_buffer.hpp"
#include "nbd/negotiation.hpp"
#include "nbd/transmission.hpp"

namespace symblock::nbd {

class NbdConnection;

using WaitingHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
using WaitingList =
    boost::intrusive::list<NbdConnection, boost::intrusive::constant_time_size<false>>;

// What the connections of one host on one thread share.
struct ThreadContext {
  Reactor& reactor;
  MapStore& store;
  const FrontEndOptions& options;
  ClusterAccess& cluster;
  RequestPool& pool;
  FrontEndMemoryBudget* host_budget;  // See RequestPool::Account.
  WaitingList& waiting_connections;   // Their owner calls resume after each batch.
  RequestMetrics& metrics;
  std::function<void(std::string reason)> record_refusal;
};

class NbdConnection final : public WaitingHook, private StreamHandler {
 public:
  NbdConnection(const ThreadContext& context, std::unique_ptr<Connection> socket);

  // Continues if the connection was waiting for something other than input.
  void resume();
  // Closes the connection if its handshake has timed out, or if it has stalled while it holds
  // memory that others wait for.
  void check_timeouts();

  // Whether the connection must be destroyed when the current session closes.
  [[nodiscard]] bool is_bound_to_session() const { return transmission_ || is_attached_; }
  // Whether the connection can be destroyed.
  [[nodiscard]] bool is_finished() const { return socket_ == nullptr && !is_attached_; }

 private:
  void handle_input(ByteSpan bytes) override;
  MutableByteSpan get_input_destination() override;
  void handle_close(int error) override;
  void handle_drain() override;

  // Each returns true if only more input lets the connection continue.
  bool consume_input(ByteSpan& input);
  bool negotiate(ByteSpan& input);
  bool finish_negotiation(ByteSpan& input);
  bool transmit(ByteSpan& input);

  void start_attachment();
  void start_transmission(size_t unconsumed_size);
  void end_attachment_if_closed();
  void end_attachment();

  void consume_backlog();
  void set_waiting(bool is_waiting);
  void close();

  const ThreadContext& context_;
  std::unique_ptr<Connection> socket_;  // Null once closed.
  Negotiation negotiation_;
  std::optional<AttachedVolume> volume_;
  std::optional<ConnectionOrder::Member> member_;  // Set once a writable attachment is committed.
  std::optional<Transmission> transmission_;
  ByteBuffer backlog_;  // Input that could not be handled on arrival.
  size_t backlog_position_ = 0;
  uint64_t fetch_number_ = 0;  // Of the negotiation's newest map fetch.
  bool is_attached_ = false;   // From the choice of an export until the last request's end.
  bool needs_map_ = false;
  bool is_input_paused_ = false;
  bool is_closing_ = false;  // Ignores input, and closes once everything is answered.
  Timestamp handshake_start_time_;
  Timestamp sibling_deadline_{};  // Until then, the handshake waits for the older siblings.
  Timestamp progress_time_;  // When it last drained its output, or held no memory for its client.
};

}  // namespace symblock::nbd
