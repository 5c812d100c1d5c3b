// Answers a writer's challenges, by proving that its NBD client still has the connection open.
//
// On a Unix socket, `poll` is the proof. Over TCP, the close may be behind delayed data, so the
// proof is that the client's machine acknowledges new output. NBD has no message that a server may
// send unasked, so that output is the beginning of the next reply (journal/nbd-writers.md).
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "frontend/attached_volume.hpp"
#include "nbd/command.hpp"
#include "nbd/request.hpp"

namespace symblock::nbd {

class ClientProber {
 public:
  // `requests` are the connection's unfinished ones. `handle_exhaustion` runs if no byte is left
  // for a probe and no reply can follow. It may destroy the prober.
  ClientProber(Reactor& reactor, AttachedVolume& volume, ReplyOutput& output, const Export& target,
               RequestList& requests, std::function<void()> handle_exhaustion);

  // The handshake's last reply, which `send_reply` sends, is the probe for the first evidence.
  void probe_with_handshake(const std::function<void()>& send_reply);
  // Call it when a command has been added to the requests, before it is submitted.
  void handle_command() {
    if (is_handshake_unconfirmed_) poll_handshake();
    is_handshake_unconfirmed_ = false;
    if (is_suspended_) start_probe();
  }
  // Call it before the first write or trim of each piece of input, if there has been a sibling.
  void check_input_end();
  void handle_challenge();
  // After NBD_CMD_DISC, a client that has ended its output still waits for its replies.
  void handle_disconnect_request() { is_disconnecting_ = true; }

  // Whether writes wait, with their memory, until the rest of the ended input has been read.
  [[nodiscard]] bool is_awaiting_disconnect_request() const { return is_half_closed_; }
  // Whether writes wait for an answer of the client's machine, or for the rest of the input.
  [[nodiscard]] bool is_awaiting_client() const { return has_sent_probe_ || is_half_closed_; }
  [[nodiscard]] bool is_probing() const { return poll_timer_ != nullptr || is_suspended_; }
  // Whether is_awaiting_client has lasted longer than a delayed acknowledgement.
  [[nodiscard]] bool is_client_late() const;

 private:
  void poll_handshake();
  void start_probe();
  void poll_client();
  void stop_polling();
  bool is_probe_due();
  // Returns false if it has called handle_exhaustion_.
  bool send_probe();

  Reactor& reactor_;
  AttachedVolume& volume_;
  Writer& writer_;
  ReplyOutput& output_;
  const Export& export_;
  RequestList& requests_;
  const std::function<void()> handle_exhaustion_;
  bool is_handshake_unconfirmed_ = false;
  bool is_disconnecting_ = false;
  bool has_network_evidence_ = false;         // A challenge was answered over TCP.
  std::optional<Timestamp> trim_probe_time_;  // Set while a long trim's probe is delayed.

  // Of the current probe.
  bool is_suspended_ = false;  // Until the next command, because no reply is due.
  bool has_sent_probe_ = false;
  bool is_half_closed_ = false;
  uint32_t poll_count_ = 0;
  std::unique_ptr<Registration> poll_timer_;
};

}  // namespace symblock::nbd
