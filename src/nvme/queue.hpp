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
    virtual tl::expected<void, FatalError> handle_host_data(Queue& queue, const Pdu& pdu) = 0;
    // All output has been passed to the kernel.
    virtual void handle_drain(Queue& queue) = 0;
    virtual void report_warning(const std::string& message) = 0;
    // Runs once, when the queue stops serving. It must not destroy the queue.
    virtual void handle_queue_end(Queue& queue) = 0;
  };

  Queue(std::unique_ptr<Connection> connection, Handler& handler);

  // Call it before the response to a successful Connect command.
  void join_association(uint16_t controller_id, uint16_t queue_id, uint16_t depth);
  // These three do nothing once the queue has ended.
  void send_response(uint16_t command_id, const Response& response);
  // Sends all of a command's data, before its response.
  void send_data(uint16_t command_id, ByteSpan data);
  // Asks the host for all of a command's data.
  void request_transfer(uint16_t command_id, uint16_t transfer_tag, uint32_t size);
  // Discards unsent output.
  void close();

  // After a fatal error, it has ended but stays open, so that the host can read the reason.
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }
  [[nodiscard]] size_t get_unsent_size() const {
    return is_open() ? connection_->get_unsent_size() : 0;
  }
  [[nodiscard]] const std::string& get_remote_address() const { return remote_address_; }
  [[nodiscard]] uint16_t get_id() const { return id_; }
  // Returns nothing before a successful Connect command.
  [[nodiscard]] std::optional<uint16_t> get_controller_id() const { return controller_id_; }

 private:
  void handle_input(ByteSpan bytes) override;
  void handle_close(int /*error*/) override { close(); }
  void handle_drain() override;

  tl::expected<void, FatalError> handle_pdu(const Pdu& pdu);
  tl::expected<void, FatalError> handle_initialize_request(const InitializeHeader& request);
  tl::expected<void, FatalError> handle_capsule(const Pdu& pdu);
  template <PackedValue Header>
  void send_pdu(PduType type, Header header, ByteSpan data = {});
  void terminate(const FatalError& error);
  void end();

  std::unique_ptr<Connection> connection_;
  Handler& handler_;
  const std::string remote_address_;
  PduReader reader_;
  bool is_initialized_ = false;
  bool has_ended_ = false;
  uint8_t digest_flags_ = 0;
  uint32_t data_alignment_ = 4;
  std::optional<uint16_t> controller_id_;
  uint16_t id_ = 0;
  uint16_t depth_ = 1;
  uint16_t head_ = 0;
  uint16_t unanswered_count_ = 0;
};

}  // namespace symblock::nvme
