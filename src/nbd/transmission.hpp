// The transmission phase of one NBD connection.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "frontend/attached_volume.hpp"
#include "nbd/client_prober.hpp"
#include "nbd/command.hpp"
#include "nbd/negotiation.hpp"
#include "nbd/request.hpp"
#include "nbd/write_barriers.hpp"

namespace symblock::nbd {

class Transmission final : private AttachedVolume::Handler, private WriteBarriers::Source {
 public:
  enum class Step : uint8_t {
    kContinue,    // Internal.
    kNeedsInput,  // All input was consumed.
    kBlocked,     // Call again after each batch, even without input.
    kClose,       // Close the connection once the requests are finished and the output is sent.
    kAbort,       // Close the connection now.
  };

  // `close_connection` runs if no correct reply is possible. Its argument is for the log, or empty.
  using CloseCallback = std::function<void(std::string_view reason)>;

  // Returns the number of bytes that this machine has received, and consume_input has not consumed.
  using InputMeasure = std::function<size_t()>;

  // Ends the handshake of `negotiation`. `volume` is open. `member` is null if it is read-only.
  Transmission(const SessionContext& context, Connection& output, Negotiation& negotiation,
               AttachedVolume& volume, ConnectionOrder::Member* member, RequestPool& pool,
               FrontEndMemoryBudget* host_budget, size_t early_input_size,
               InputMeasure measure_input, CloseCallback close_connection);
  // Requires that no request is unfinished, or that the client has been destroyed.
  ~Transmission() override;

  // Removes what it has handled from `input`.
  Step consume_input(ByteSpan& input);
  // Returns the bytes that a write's buffer lacks. The next input may be a prefix of them.
  [[nodiscard]] MutableByteSpan get_missing_payload() const;
  // Updates the memory that is accounted for unsent replies.
  void measure_output();
  // Sends nothing more. Submitted requests still complete, but challenged writes are dropped.
  void close_output();

  [[nodiscard]] bool has_unfinished_requests() const { return !started_requests_.empty(); }
  // Whether memory is held until the client sends the rest of a write, reads its replies or answers
  // a probe.
  [[nodiscard]] bool is_waiting_for_client() const {
    return payload_length_ != 0 || account_.output_bytes != 0 ||
           (prober_ && prober_->is_awaiting_client());
  }
  [[nodiscard]] bool is_memory_exhausted() const { return pool_.is_exhausted(account_); }

 private:
  Step consume_header(ByteSpan& input);
  Step admit_request();
  Request* acquire_request(uint32_t size);
  Step consume_payload(ByteSpan& input);
  Step start_request();
  Result<void> submit_request(Request& request);
  void finish_request(Request& request, Error error);
  void send_reply(Request& request);
  void drop_request(Request& request);
  void handle_completion(BlockRequest& block_request, int error) override;
  void handle_challenge() override;
  uint64_t measure_input_end() override { return input_position_ + measure_input_(); }
  [[nodiscard]] WriteBarriers::InputState get_input_state() const override;
  void close_overtaken_connection() override;
  void handle_supersession() override { volume_.handle_supersession(); }

  std::optional<ReplyOutput> output_;  // Empty once closed.
  const Export export_;
  AttachedVolume& volume_;
  RequestPool& pool_;
  RequestPool::Account account_;
  RequestList started_requests_;
  std::vector<Request*> deferred_requests_;  // Finished, and behind ReplyOutput::next_request.
  std::optional<ClientProber> prober_;       // Empty once closed.

  ConnectionOrder::Member* const member_;
  std::optional<WriteBarriers> barriers_;  // Empty if the connection is read-only.
  const InputMeasure measure_input_;
  const size_t early_input_size_;  // What had arrived before the end of the handshake.
  uint64_t input_position_ = 0;    // The bytes that have been consumed.
  Step last_step_ = Step::kNeedsInput;
  bool has_written_ = false;            // A write or trim has succeeded.
  bool has_checked_input_end_ = false;  // In this call of consume_input.

  // The command that is being received.
  uint64_t command_position_ = 0;
  RequestHeader header_{};
  size_t header_size_ = 0;
  Request* request_ = nullptr;   // Set once the command is admitted.
  Result<void> check_result_;    // The payload of a refused write is discarded.
  uint32_t payload_length_ = 0;  // Still to be received.

  const CloseCallback close_connection_;
  const Reactor& reactor_;
};

}  // namespace symblock::nbd
