// The transmission phase of one NBD connection.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "base/request_metrics.hpp"
#include "client/client.hpp"
#include "nbd/negotiation.hpp"
#include "nbd/request_pool.hpp"
#include "nbd/write_order.hpp"

namespace symblock::nbd {

class Transmission final : private CompletionHandler {
 public:
  enum class Step : uint8_t {
    kContinue,    // Internal.
    kNeedsInput,  // All input was consumed.
    kBlocked,     // Call again after each batch, even without input.
    kClose,       // Close the connection once the requests are finished and the output is sent.
    kRevoked,     // As kAbort: a newer connection may have overtaken the next write.
    kAbort,       // Close the connection now.
  };

  // `handle_session_close` runs when a request fails because the client's session was closed.
  Transmission(Connection& output, const Export& target, Client& client, RequestPool& pool,
               std::shared_ptr<WriteOrder> order, std::function<void()> handle_session_close,
               const Reactor& reactor, RequestMetrics& metrics);
  // Requires that no request is unfinished, or that the client has been destroyed.
  ~Transmission() override;

  // Removes what it has handled from `input`.
  Step consume_input(ByteSpan& input);
  // Returns the bytes that a write's buffer lacks. The next input may be a prefix of them.
  [[nodiscard]] MutableByteSpan get_missing_payload() const;
  // Updates the memory that is accounted for unsent replies.
  void measure_output();
  // Sends nothing more. Started requests still run to completion.
  void close_output();

  // Returns the number of bytes that it has consumed.
  [[nodiscard]] uint64_t get_input_position() const { return input_position_; }
  [[nodiscard]] bool has_unfinished_requests() const { return !started_requests_.empty(); }
  // Whether memory is held until the client sends the rest of a write or reads its replies.
  [[nodiscard]] bool is_waiting_for_client() const {
    return payload_length_ != 0 || account_.output_bytes != 0;
  }

 private:
  [[nodiscard]] bool is_write_held() const;
  [[nodiscard]] InputState get_input_state(Step step) const;
  Step consume_header(ByteSpan& input);
  Step admit_request();
  Step consume_payload(ByteSpan& input);
  Step start_request();
  Result<void> submit_request(Request& request);
  void handle_completion(BlockRequest& block_request, int error) override;

  Connection* output_;  // Null once closed.
  const Export export_;
  Client& client_;
  RequestPool& pool_;
  RequestPool::Account account_{.volume_id = export_.volume.id};
  const std::shared_ptr<WriteOrder> order_;
  RequestList started_requests_;

  uint64_t input_position_ = 0;

  // The command that is being received.
  uint64_t command_position_ = 0;
  RequestHeader header_{};
  size_t header_size_ = 0;
  Request* request_ = nullptr;   // Set once the command is admitted.
  Result<void> check_result_;    // The payload of a refused write is discarded.
  uint32_t payload_length_ = 0;  // Still to be received.

  const std::function<void()> handle_session_close_;
  const Reactor& reactor_;
  RequestMetrics& metrics_;
};

}  // namespace symblock::nbd
