#include "nbd/transmission.hpp"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock::nbd {

Transmission::Transmission(const SessionContext& context, Connection& output,
                           Negotiation& negotiation, AttachedVolume& volume,
                           ConnectionOrder::Member* member, RequestPool& pool,
                           FrontEndMemoryBudget* host_budget, size_t early_input_size,
                           InputMeasure measure_input, CloseCallback close_connection)
    : output_(ReplyOutput{output}),
      export_(negotiation.get_export()),
      volume_(volume),
      pool_(pool),
      account_{.volume_id = export_.volume.id, .host_budget = host_budget},
      member_(member),
      measure_input_(std::move(measure_input)),
      early_input_size_(early_input_size),
      close_connection_(std::move(close_connection)),
      reactor_(context.reactor) {
  if (member != nullptr) {
    barriers_.emplace(context, *member, started_requests_,
                      static_cast<WriteBarriers::Source&>(*this));
  }
  volume_.create_writer(*this);
  prober_.emplace(context.reactor, volume_, *output_, export_, started_requests_, [this] {
    close_connection_("a write was challenged more often than its reply has bytes for probes");
  });
  prober_->probe_with_handshake([&] { negotiation.accept_export(); });
}

Transmission::~Transmission() {
  close_output();
  while (!started_requests_.empty()) drop_request(started_requests_.front());
}

void Transmission::measure_output() {
  if (output_) pool_.set_output_size(account_, output_->connection.get_unsent_size());
}

void Transmission::close_output() {
  if (!output_) return;
  prober_.reset();
  output_.reset();
  if (request_ != nullptr) pool_.release_request(account_, *std::exchange(request_, nullptr));
  payload_length_ = 0;
  for (Request* request : std::exchange(deferred_requests_, {})) drop_request(*request);
  pool_.close_account(account_);
}

Transmission::Step Transmission::consume_input(ByteSpan& input) {
  has_checked_input_end_ = false;
  Step step = Step::kContinue;
  while (step == Step::kContinue) {
    if (header_size_ != sizeof header_) {
      step = consume_header(input);
    } else if (request_ == nullptr) {
      step = admit_request();
    } else if (payload_length_ != 0) {
      step = consume_payload(input);
    } else {
      step = start_request();
    }
  }
  if (step == Step::kClose) {
    prober_->handle_disconnect_request();
    volume_.handle_disconnect_request();
  }
  return last_step_ = step;
}

WriteBarriers::InputState Transmission::get_input_state() const {
  const bool is_write_held = request_ != nullptr && last_step_ == Step::kBlocked;
  return {.command_position = command_position_,
          .input_position = input_position_,
          .is_closed = !output_,
          .has_ended = !output_ || last_step_ == Step::kClose,
          .needs_input = last_step_ == Step::kNeedsInput,
          .is_write_held = is_write_held,
          .is_probing = prober_ && prober_->is_probing(),
          .is_probe_late = prober_ && prober_->is_client_late()};
}

void Transmission::close_overtaken_connection() {
  record_probe("nbd.overtaken_connection_closed");
  close_connection_("a stalled write could replace one of a newer connection");
}

Transmission::Step Transmission::consume_header(ByteSpan& input) {
  const size_t size = std::min(input.size(), sizeof header_ - header_size_);
  store_bytes(reinterpret_cast<std::byte*>(&header_) + header_size_, input.first(size));
  input = input.subspan(size);
  input_position_ += size;
  header_size_ += size;
  if (header_size_ != sizeof header_) return Step::kNeedsInput;
  if (header_.magic != kRequestMagic) return Step::kAbort;
  if (header_.command == kCommandDisconnect) return Step::kClose;
  check_result_ = check_command(header_, export_);
  return Step::kContinue;
}

// Refused commands are admitted too, which bounds the memory of their replies.
Transmission::Step Transmission::admit_request() {
  if (is_mutation(header_.command) && check_result_ && !volume_.prepare_write()) {
    member_->hold_write();  // The two waits for a silent server are concurrent.
    return Step::kBlocked;
  }
  const uint32_t size = check_result_ ? get_buffer_size(header_, export_) : 0;
  account_.is_limited = !prober_->is_awaiting_disconnect_request();
  pool_.set_rate_limit_state(account_, volume_.get_rate_limit_state());
  request_ = acquire_request(size);
  if (request_ == nullptr) {
    record_probe("nbd.memory_limit_reached");
    measure_output();
    request_ = acquire_request(size);
    if (request_ == nullptr) return Step::kBlocked;
  }
  payload_length_ = header_.command == kCommandWrite ? header_.length.value() : 0;
  return Step::kContinue;
}

Request* Transmission::acquire_request(uint32_t size) {
  return static_cast<Request*>(pool_.acquire_request(account_, size));
}

MutableByteSpan Transmission::get_missing_payload() const {
  if (payload_length_ == 0 || !check_result_) return {};
  return MutableByteSpan(request_->buffer, header_.length).last(payload_length_);
}

Transmission::Step Transmission::consume_payload(ByteSpan& input) {
  const size_t size = std::min<size_t>(input.size(), payload_length_);
  if (check_result_) store_bytes(get_missing_payload().data(), input.first(size));
  input = input.subspan(size);
  input_position_ += size;
  payload_length_ -= size;
  return payload_length_ == 0 ? Step::kContinue : Step::kNeedsInput;
}

Transmission::Step Transmission::start_request() {
  if (is_mutation(header_.command) && check_result_) {
    // No newer connection has waited for it, and the client may have given up the handshake.
    if (command_position_ < early_input_size_ && is_rule_enabled("nbd.refuse_early_writes")) {
      close_connection_("a write arrived before the end of the handshake");
      return Step::kAbort;
    }
    // The payload has been received first, so that the stalls of several clients are concurrent.
    if (member_->hold_write()) return Step::kBlocked;
    if (member_->has_had_siblings() && !std::exchange(has_checked_input_end_, true)) {
      prober_->check_input_end();
    }
  }
  Request& request = *std::exchange(request_, nullptr);
  request.header = header_;
  request.input_position = std::exchange(command_position_, input_position_);
  request.context_index = 0;
  request.start_time = reactor_.get_time();
  header_size_ = 0;
  started_requests_.push_back(request);
  prober_->handle_command();
  const Result<void> submission = check_result_.and_then([&] {
    translate_command(request.header, request);
    return submit_request(request);
  });
  if (!submission) finish_request(request, submission.error());
  return output_ ? Step::kContinue : Step::kAbort;
}

Result<void> Transmission::submit_request(Request& request) {
  if (request.header.command != kCommandBlockStatus) return volume_.submit(request);
  return volume_.submit(request, export_.contexts[request.context_index].base_cut_version);
}

void Transmission::handle_completion(BlockRequest& block_request, int error) {
  finish_request(static_cast<Request&>(block_request),
                 error == 0 ? Error{} : Error{error, describe_completion_error(error)});
}

// A closed connection's writer has ended, and gets no challenges.
void Transmission::handle_challenge() {
  if (barriers_->has_overtaken_writes()) return close_overtaken_connection();
  prober_->handle_challenge();
}

void Transmission::finish_request(Request& request, Error error) {
  // The write may still take effect, so the client must not take it as failed and go on.
  if (error.code == ESHUTDOWN) close_connection_({});
  if (is_mutation(request.header.command)) {
    // As the destination of a migration, whose source has reconnected. Its client's next connection
    // is the newest.
    if (error.code == EACCES && !has_written_ && volume_.is_superseded()) {
      close_connection_(
          "a newer connection with the pinned name wrote before this one's first write");
    }
    has_written_ |= error.code == 0;
  }
  if (output_ && output_->next_request == &request && error.code != 0) {
    close_connection_("a write failed after its reply had begun: " + error.message);
  }
  if (!output_) return drop_request(request);
  request.result = std::move(error);
  if (output_->next_request != nullptr && output_->next_request != &request) {
    return deferred_requests_.push_back(&request);
  }
  output_->next_request = nullptr;
  send_reply(request);
  for (Request* deferred_request : deferred_requests_) send_reply(*deferred_request);
  deferred_requests_.clear();
}

void Transmission::send_reply(Request& request) {
  if (request.result.code == 0) {
    send_result(*output_, export_, request);
    if (request.header.command == kCommandBlockStatus &&
        ++request.context_index < export_.contexts.size()) {
      const Result<void> submission = submit_request(request);
      if (submission) return measure_output();
      request.result = submission.error();
    }
  }
  if (request.result.code != 0) send_failure(*output_, request.header, export_, request.result);
  measure_output();
  drop_request(request);
}

void Transmission::drop_request(Request& request) {
  started_requests_.erase(RequestList::s_iterator_to(request));
  pool_.release_request(account_, request);
}

}  // namespace symblock::nbd
