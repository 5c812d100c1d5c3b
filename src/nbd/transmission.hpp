// The transmission phase of one NBD connection.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "frontend/attached_volume.hpp"
#include "nbd/command.hpp"
#include "nbd/negotiation.hpp"
#include "nbd/request.hpp"
#include "nbd/write_gate.hpp"

namespace symblock::nbd {

class Transmission final : private CompletionHandler, private WriteGate::Handler {
 public:
  enum class Step : uint8_t {
    kContinue,    // Internal.
    kNeedsInput,  // All input was consumed.
    kBlocked,     // Call again after each batch, even without input.
    kClose,       // Close the connection once the requests are finished and the output is sent.
    kAbort,       // Close the connection now.
  };

  // `close_connection` runs when the session was closed, or with `is_revoked` when a write of
  // another connection may have overtaken the next one of this connection.
  Transmission(Connection& output, const Export& target, const Attachment& attachment,
               AttachedVolume& volume, FrontEndSession& session, RequestPool& pool,
               MemoryBudget* host_budget, std::shared_ptr<WriteOrder> order,
               std::function<void(bool is_revoked)> close_connection);
  // Requires that no request is unfinished, or that the client has been destroyed.
  ~Transmission() override;

  // Removes what it has handled from `input`.
  Step consume_input(ByteSpan& input);
  // Returns the bytes that a write's buffer lacks. The next input may be a prefix of them.
  [[nodiscard]] MutableByteSpan get_missing_payload() const;
  // Updates the memory that is accounted for unsent replies.
  void measure_output();
  // Sends nothing more. Submitted requests still complete, but writes may be cancelled.
  void close_output();

  // Returns the number of bytes that it has consumed.
  [[nodiscard]] uint64_t get_input_position() const { return input_position_; }
  [[nodiscard]] bool has_unfinished_requests() const { return !started_requests_.empty(); }
  // Whether memory is held until the client sends the rest of a write or reads its replies.
  [[nodiscard]] bool is_waiting_for_client() const {
    return payload_length_ != 0 || account_.output_bytes != 0;
  }
  [[nodiscard]] bool is_memory_exhausted() const { return pool_.is_exhausted(account_); }

 private:
  [[nodiscard]] bool is_write_held() const;
  [[nodiscard]] InputState get_input_state(Step step) const;
  Step consume_header(ByteSpan& input);
  Step admit_request();
  Request* acquire_request(uint32_t size);
  Step consume_payload(ByteSpan& input);
  Step start_request();
  void submit_request(Request& request) override;
  void drop_request(Request& request) override;
  bool send_probe(size_t reserved_count) override;
  void revoke_connection() override { close_connection_(/*is_revoked=*/true); }
  void finish_request(Request& request, const Error& error);
  void handle_completion(BlockRequest& block_request, int error) override;
  bool is_abandoned() override;

  std::optional<ReplyOutput> output_;  // Empty once closed.
  const Export export_;
  AttachedVolume& volume_;
  RequestPool& pool_;
  RequestPool::Account account_;
  const std::shared_ptr<WriteOrder> order_;
  RequestList started_requests_;  // Includes the writes that wait in gate_.
  WriteGate gate_;

  uint64_t input_position_ = 0;

  // The command that is being received.
  uint64_t command_position_ = 0;
  RequestHeader header_{};
  size_t header_size_ = 0;
  Request* request_ = nullptr;   // Set once the command is admitted.
  Result<void> check_result_;    // The payload of a refused write is discarded.
  uint32_t payload_length_ = 0;  // Still to be received.

  const std::function<void(bool is_revoked)> close_connection_;
  const Reactor& reactor_;
};

}  // namespace symblock::nbd
