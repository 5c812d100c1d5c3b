// One TCP connection, which carries a submission queue and its completion queue.
#pragma once

#include <memory>
#include <string_view>

#include "io/reactor.hpp"
#include "nvme/pdu_reader.hpp"

namespace symblock::nvme {

class Queue final : private StreamHandler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // `data` is the command's data in the capsule. The command's descriptor is valid.
    virtual void handle_command(Queue& queue, const Command& command, ByteSpan data) = 0;
    // Runs once, when the queue stops serving. It must not destroy the queue.
    virtual void handle_queue_end(Queue& queue) = 0;
  };

  Queue(std::unique_ptr<Connection> connection, Handler& handler);

  // Completes a Connect command, from which on the queue has an ID and a depth.
  void accept_connect(const Command& command, uint16_t queue_id, uint16_t depth,
                      uint16_t controller_id);
  // Does nothing once the queue has ended.
  void send_response(uint16_t command_id, const Response& response);
  // Discards unsent output.
  void close();

  // After a fatal error, it has ended but stays open, so that the host can read the reason.
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }
  [[nodiscard]] const Endpoint& get_remote_endpoint() const { return remote_endpoint_; }
  [[nodiscard]] uint16_t get_id() const { return id_; }
  // Returns nothing before a successful Connect command.
  [[nodiscard]] std::optional<uint16_t> get_controller_id() const { return controller_id_; }

 private:
  void handle_input(ByteSpan bytes) override;
  void handle_close(int /*error*/) override { close(); }

  tl::expected<void, FatalError> handle_pdu(const Pdu& pdu);
  tl::expected<void, FatalError> handle_initialize_request(const InitializeHeader& request);
  tl::expected<void, FatalError> handle_capsule(const Pdu& pdu);
  template <PackedValue Header>
  void send_pdu(PduType type, Header header, ByteSpan data = {});
  void terminate(const FatalError& error);
  void end();

  std::unique_ptr<Connection> connection_;
  Handler& handler_;
  const Endpoint remote_endpoint_;
  PduReader reader_;
  bool is_initialized_ = false;
  bool has_ended_ = false;
  uint8_t digest_flags_ = 0;
  uint32_t data_alignment_ = 4;
  std::optional<uint16_t> controller_id_;
  uint16_t id_ = 0;
  uint16_t depth_ = 1;
  uint16_t head_ = 0;
};

}  // namespace symblock::nvme
